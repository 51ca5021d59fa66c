package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.spotline.api.ByteArrays;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Converts binary alignments to their SAM values. htsjdk's codec is slower and reorders tags
 * (journal/input-splits.md); the tests use it as the reference encoder.
 */
@SuppressWarnings("ByteBufferBackingArray") // BamScanner's slices are backed by an array.
final class BamDecoder {
    private static final int QUALITY_OFFSET = 33;
    private static final int MAX_QUALITY = 93;
    private static final byte[] BASES = "=ACMGRSVTWYHKDBN".getBytes(US_ASCII);

    private final List<String> contigs;

    private final StringBuilder text = new StringBuilder();
    private final StringBuilder integerTypes = new StringBuilder();
    private String cigar = "";

    BamDecoder(List<String> contigs) {
        this.contigs = contigs;
    }

    /**
     * Decodes a little-endian record whose fixed fields {@link BamScanner} has validated. Throws an
     * unchecked exception if the rest is corrupt.
     */
    SamRecord decodeRecord(ByteBuffer bytes) {
        int contigIndex = bytes.position(Integer.BYTES).getInt();
        int position = bytes.getInt();
        int nameBytes = Byte.toUnsignedInt(bytes.get());
        int mappingQuality = Byte.toUnsignedInt(bytes.get());
        bytes.position(bytes.position() + Short.BYTES); // The index bin.
        int operationCount = Short.toUnsignedInt(bytes.getShort());
        int flags = Short.toUnsignedInt(bytes.getShort());
        int baseCount = bytes.getInt();
        int mateContigIndex = bytes.getInt();
        int matePosition = bytes.getInt();
        int templateLength = bytes.getInt();
        String readName = decodeString(bytes, nameBytes - 1);
        cigar = decodeCigar(bytes, operationCount);
        byte[] bases = decodeBases(bytes, baseCount);
        byte[] qualities = decodeQualities(bytes, baseCount);
        String tags = decodeTags(bytes, baseCount);
        if ((flags & SamFlags.UNMAPPED) == 0
                && baseCount > 0
                && operationCount > 0
                && Cigars.countReadBases(cigar) != baseCount) {
            throw new IllegalArgumentException(
                    "CIGAR %.80s of read %s is not for %d bases"
                            .formatted(cigar, readName, baseCount));
        }
        return new SamRecord(
                readName,
                flags,
                getContig(contigIndex),
                position + 1,
                mappingQuality,
                cigar,
                getMateContig(contigIndex, mateContigIndex),
                matePosition + 1,
                templateLength,
                bases,
                qualities,
                tags);
    }

    String getMateContig(int contigIndex, int mateContigIndex) {
        return contigIndex >= 0 && mateContigIndex == contigIndex
                ? "="
                : getContig(mateContigIndex);
    }

    String getContig(int contigIndex) {
        return contigIndex < 0 ? "*" : contigs.get(contigIndex);
    }

    private static String decodeCigar(ByteBuffer bytes, int operationCount) {
        StringBuilder operations = new StringBuilder();
        for (int index = 0; index < operationCount; index++) {
            int operation = bytes.getInt();
            operations.append(operation >>> 4).append(BamFields.OPERATIONS.charAt(operation & 0xF));
        }
        return operationCount == 0 ? "*" : operations.toString();
    }

    private static byte[] decodeBases(ByteBuffer bytes, int baseCount) {
        byte[] bases =
                unpackBases(bytes.array(), bytes.arrayOffset() + bytes.position(), baseCount);
        bytes.position(bytes.position() + (baseCount + 1) / 2);
        return baseCount == 0 ? new byte[] {'*'} : bases;
    }

    static byte[] unpackBases(byte[] packed, int offset, int baseCount) {
        byte[] bases = new byte[baseCount];
        for (int index = 0; index < baseCount / 2; index++) {
            bases[2 * index] = BASES[(packed[offset + index] >> 4) & 0xF];
            bases[2 * index + 1] = BASES[packed[offset + index] & 0xF];
        }
        if (baseCount % 2 == 1) {
            bases[baseCount - 1] = BASES[(packed[offset + baseCount / 2] >> 4) & 0xF];
        }
        return bases;
    }

    private byte[] decodeQualities(ByteBuffer bytes, int baseCount) {
        byte[] qualities = new byte[baseCount];
        bytes.get(qualities);
        return convertQualities(qualities);
    }

    /** Converts Phred scores to the text of the column, in place if possible. */
    static byte[] convertQualities(byte[] qualities) {
        int baseCount = qualities.length;
        if (baseCount == 0 || qualities[0] == (byte) 0xFF) {
            return new byte[] {'*'};
        }
        if (ByteArrays.findByteOutside(qualities, 0, baseCount, '\0', (char) MAX_QUALITY)
                < baseCount) {
            throw new IllegalArgumentException("a quality exceeds " + MAX_QUALITY);
        }
        for (int index = 0; index < baseCount; index++) {
            qualities[index] = (byte) (qualities[index] + QUALITY_OFFSET);
        }
        return baseCount == 1 && qualities[0] == '*' ? new byte[] {'*', '*'} : qualities;
    }

    /** Returns the constructor's {@code tags} for tags that have no CIGAR. */
    String decodeTags(ByteBuffer bytes) {
        cigar = "";
        return decodeTags(bytes, 0);
    }

    /** Also replaces a placeholder {@link #cigar}: over 65,535 operations are stored in tag CG. */
    private String decodeTags(ByteBuffer bytes, int baseCount) {
        text.setLength(0);
        integerTypes.setLength(0);
        while (bytes.hasRemaining()) {
            char first = decodeCharacter(bytes);
            char second = decodeCharacter(bytes);
            char type = decodeCharacter(bytes);
            if (first == 'C' && second == 'G' && type == 'B' && cigar.startsWith(baseCount + "S")) {
                bytes.get();
                cigar = decodeCigar(bytes, bytes.getInt());
                continue;
            }
            if (!text.isEmpty()) {
                text.append('\t');
            }
            text.append(first).append(second).append(':');
            if ("cCsSiI".indexOf(type) < 0) {
                appendTagValue(bytes, type);
                continue;
            }
            long value = readInteger(bytes, type);
            text.append("i:").append(value);
            if (type != BamTagEncoder.chooseIntegerType(value)) {
                integerTypes.append(first).append(second).append(type);
            }
        }
        return SamRecord.attachIntegerTypes(text.toString(), integerTypes.toString());
    }

    private void appendTagValue(ByteBuffer bytes, char type) {
        switch (type) {
            case 'A' -> text.append("A:").append(decodeCharacter(bytes));
            case 'Z', 'H' -> {
                int start = bytes.arrayOffset() + bytes.position();
                int end =
                        ByteArrays.findByte(
                                bytes.array(), start, start + bytes.remaining(), (byte) 0);
                text.append(type).append(':').append(decodeString(bytes, end - start));
            }
            case 'B' -> {
                char elementType = decodeCharacter(bytes);
                text.append("B:").append(elementType);
                for (long count = Integer.toUnsignedLong(bytes.getInt()); count > 0; count--) {
                    text.append(',');
                    appendNumber(bytes, elementType);
                }
            }
            // Not in the specification, but htslib reads and writes it.
            case 'd' -> text.append("d:").append(bytes.getDouble());
            case 'f' -> text.append("f:").append(bytes.getFloat());
            default -> throw new IllegalArgumentException("unknown tag type " + (int) type);
        }
    }

    private void appendNumber(ByteBuffer bytes, char type) {
        if (type == 'f') {
            text.append(bytes.getFloat());
        } else {
            text.append(readInteger(bytes, type));
        }
    }

    static long readInteger(ByteBuffer bytes, char type) {
        return switch (type) {
            case 'c' -> bytes.get();
            case 'C' -> Byte.toUnsignedInt(bytes.get());
            case 's' -> bytes.getShort();
            case 'S' -> Short.toUnsignedInt(bytes.getShort());
            case 'i' -> bytes.getInt();
            case 'I' -> Integer.toUnsignedLong(bytes.getInt());
            default -> throw new IllegalArgumentException("unknown tag type " + (int) type);
        };
    }

    /** Decodes {@code length} bytes and skips their terminating NUL. */
    private static String decodeString(ByteBuffer bytes, int length) {
        int start = bytes.position();
        bytes.position(start + length + 1);
        int offset = bytes.arrayOffset() + start;
        return Sequences.decodeText(bytes.array(), offset, offset + length, "a read name or tag");
    }

    private static char decodeCharacter(ByteBuffer bytes) {
        byte value = bytes.get();
        if (value < 0) {
            throw new IllegalArgumentException(
                    "a tag has the byte 0x%02X, which is not ASCII".formatted(value));
        }
        return (char) value;
    }
}
