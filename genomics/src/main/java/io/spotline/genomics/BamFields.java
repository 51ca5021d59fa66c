package io.spotline.genomics;

import io.spotline.api.ByteArrays;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The fields of an encoded BAM record, which starts with its length. Positions are zero-based. */
final class BamFields {
    static final int FIXED_BYTES = 36;
    static final String OPERATIONS = "MIDNSHP=X";
    // One bit for each of the operations above.
    static final int READ_OPERATIONS = 0b1_1001_0011;
    static final int REFERENCE_OPERATIONS = 0b1_1000_1101;

    final byte[] bytes;
    private final ByteBuffer fields;

    BamFields(byte[] bytes) {
        this.bytes = bytes;
        fields = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /**
     * Returns the length of a packed CIGAR operation if {@code operationMask} has it, or else 0.
     */
    static int measureOperation(int operation, int operationMask) {
        return ((operationMask >> (operation & 0xF)) & 1) * (operation >>> 4);
    }

    int getContigIndex() {
        return fields.getInt(4);
    }

    int getStart() {
        return fields.getInt(8);
    }

    /** Without the terminating NUL; the name starts at {@link #FIXED_BYTES}. */
    int getNameLength() {
        return Byte.toUnsignedInt(bytes[12]) - 1;
    }

    int getMappingQuality() {
        return Byte.toUnsignedInt(bytes[13]);
    }

    int getOperationCount() {
        return Short.toUnsignedInt(fields.getShort(16));
    }

    int getFlags() {
        return Short.toUnsignedInt(fields.getShort(18));
    }

    boolean isMapped() {
        return (getFlags() & SamFlags.UNMAPPED) == 0;
    }

    int getBaseCount() {
        return fields.getInt(20);
    }

    int getMateContigIndex() {
        return fields.getInt(24);
    }

    int getMateStart() {
        return fields.getInt(28);
    }

    int getTemplateLength() {
        return fields.getInt(32);
    }

    int getCigarOffset() {
        return FIXED_BYTES + getNameLength() + 1;
    }

    int getBasesOffset() {
        return getCigarOffset() + Integer.BYTES * getOperationCount();
    }

    int getQualitiesOffset() {
        return getBasesOffset() + (getBaseCount() + 1) / 2;
    }

    int getTagsOffset() {
        return getQualitiesOffset() + getBaseCount();
    }

    int getInteger(int offset) {
        return fields.getInt(offset);
    }

    long readIntegerTag(int offset) {
        return BamDecoder.readInteger(fields.position(offset + 3), (char) bytes[offset + 2]);
    }

    /** Returns the position after the alignment. A record covers at least one base. */
    long computeEnd() {
        long length = 0;
        if (isMapped()) {
            for (int offset = getCigarOffset();
                    offset < getBasesOffset();
                    offset += Integer.BYTES) {
                length += measureOperation(fields.getInt(offset), REFERENCE_OPERATIONS);
            }
        }
        return getStart() + Math.max(length, 1);
    }

    /** Returns the offset after the tag at {@code offset}. */
    int findTagEnd(int offset) {
        int valueOffset = offset + 3;
        return switch (bytes[offset + 2]) {
            case 'Z', 'H' -> ByteArrays.findByte(bytes, valueOffset, bytes.length, (byte) 0) + 1;
            case 'B' ->
                    valueOffset
                            + 1
                            + Integer.BYTES
                            + measureValue(bytes[valueOffset]) * fields.getInt(valueOffset + 1);
            default -> valueOffset + measureValue(bytes[offset + 2]);
        };
    }

    static int measureValue(byte type) {
        return switch (type) {
            case 'A', 'c', 'C' -> Byte.BYTES;
            case 's', 'S' -> Short.BYTES;
            case 'd' -> Double.BYTES;
            default -> Integer.BYTES;
        };
    }
}
