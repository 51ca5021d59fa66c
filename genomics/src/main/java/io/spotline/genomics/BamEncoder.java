package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;
import io.spotline.api.FileEncoder;
import io.spotline.api.MalformedRecordException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Converts SAM values to the bytes that htslib gives them, and indexes the records. */
@SuppressWarnings("ByteBufferBackingArray") // BinaryBuffer's buffer is backed by an array.
final class BamEncoder implements FileEncoder<SamRecord> {
    private static final int MAX_NAME_LENGTH = 254;
    private static final int MAX_OPERATION_COUNT = 0xFFFF;
    private static final int MAX_OPERATION_LENGTH = (1 << 28) - 1;
    private static final String BASES = "=ACMGRSVTWYHKDBN";
    private static final byte[] CODES_BY_BASE = createBaseCodes();

    private final SamHeader header;
    private final String formatName;

    private final BinaryBuffer buffer = new BinaryBuffer();
    private final BamTagEncoder tags;
    private int[] operations = new int[16];
    private int operationCount;

    /** {@code formatName} is for errors. */
    BamEncoder(SamHeader header, String formatName) {
        this.formatName = formatName;
        this.header = header;
        tags = new BamTagEncoder(buffer, header.getReadGroupIds());
    }

    @Override
    public byte[] encodeRecord(SamRecord record) {
        try {
            appendRecord(record);
        } catch (MalformedRecordException exception) {
            throw new MalformedRecordException(
                    "cannot write read \"%.80s\" to %s: %s"
                            .formatted(record.readName(), formatName, exception.getMessage()));
        }
        return buffer.copyBytes();
    }

    @Override
    public long getSortKey(SamRecord record) {
        // Records without a contig come last.
        long contigRank = getContigIndex(record.contig()) & Integer.MAX_VALUE;
        return (contigRank << 32)
                | ((long) record.position() << 1)
                | ((record.flags() & SamFlags.REVERSE) == 0 ? 0 : 1);
    }

    @Override
    public SectionWriter openSection(SectionOutput output) {
        return new IndexingWriter(output) {
            @Override
            void indexRecord(RegionIndex index, byte[] record, long recordOffset, long nextOffset) {
                BamFields fields = new BamFields(record);
                index.addRecord(
                        fields.getContigIndex(),
                        fields.getStart(),
                        fields.computeEnd(),
                        fields.isMapped(),
                        recordOffset,
                        nextOffset);
            }
        };
    }

    @Override
    public byte[] encodeHeader(int partIndex) {
        buffer.clearBuffer();
        buffer.putBytes("BAM\1".getBytes(UTF_8));
        buffer.putSizedBytes(
                SamHeader.joinLines(header.markSorted().getFileLines()).getBytes(UTF_8));
        buffer.putInt(header.getContigs().size());
        for (Contig contig : header.getContigs()) {
            buffer.putSizedBytes((contig.name() + '\0').getBytes(UTF_8));
            buffer.putInt((int) contig.length());
        }
        return buffer.copyBytes();
    }

    @Override
    public List<IndexFile> encodeIndexes(List<Section> sections) {
        return List.of(RegionIndex.mergeSections(sections).encodeBamIndex(header.getContigs()));
    }

    private void appendRecord(SamRecord record) {
        byte[] name = record.readName().getBytes(UTF_8);
        if (name.length == 0
                || name.length > MAX_NAME_LENGTH
                || ByteArrays.findByteOutside(name, 0, name.length, ' ', '~') < name.length) {
            throw new MalformedRecordException(
                    "readName must have 1 to " + MAX_NAME_LENGTH + " printable ASCII characters");
        }
        int baseCount = record.countBases();
        parseCigar(record.cigar());
        boolean isMapped = (record.flags() & SamFlags.UNMAPPED) == 0;
        if (isMapped
                && baseCount > 0
                && operationCount > 0
                && measureCigar(BamFields.READ_OPERATIONS) != baseCount) {
            throw new MalformedRecordException(
                    "cigar=%.80s is not for %d bases".formatted(record.cigar(), baseCount));
        }
        long referenceLength = measureCigar(BamFields.REFERENCE_OPERATIONS);
        int start = checkRange("position", record.position(), Integer.MAX_VALUE) - 1;
        int contigIndex = getContigIndex(record.contig());
        boolean hasLongCigar = operationCount > MAX_OPERATION_COUNT;

        buffer.clearBuffer();
        buffer.reserveBytes(BamFields.FIXED_BYTES)
                .putInt(0)
                .putInt(contigIndex)
                .putInt(start)
                .put((byte) (name.length + 1))
                .put((byte) checkRange("mappingQuality", record.mappingQuality(), 0xFF))
                .putShort(
                        (short)
                                ContigIndex.computeBin(
                                        start,
                                        start + (isMapped ? Math.max(referenceLength, 1) : 1),
                                        ContigIndex.STANDARD_DEPTH))
                .putShort((short) (hasLongCigar ? 2 : operationCount))
                .putShort((short) checkRange("flags", record.flags(), 0xFFFF))
                .putInt(baseCount)
                .putInt(
                        record.mateContig().equals("=")
                                ? contigIndex
                                : getContigIndex(record.mateContig()))
                .putInt(checkRange("matePosition", record.matePosition(), Integer.MAX_VALUE) - 1)
                .putInt(record.templateLength());
        buffer.putBytes(name);
        buffer.putByte(0);
        if (hasLongCigar) {
            buffer.putInt(packOperation(baseCount, 'S'));
            buffer.putInt(packOperation(referenceLength, 'N'));
        } else {
            appendOperations();
        }
        appendBases(record.bases(), baseCount);
        appendQualities(record, baseCount);
        tags.appendTags(record.tags(), record.getIntegerTypes());
        if (hasLongCigar) {
            buffer.putBytes("CGBI".getBytes(UTF_8));
            buffer.putInt(operationCount);
            appendOperations();
        }
        buffer.setInt(0, buffer.getLength() - Integer.BYTES);
    }

    private int getContigIndex(String contig) {
        return contig.equals("*") ? -1 : header.getDictionary().getIndex(contig);
    }

    private void parseCigar(String cigar) {
        operationCount = 0;
        if (cigar.equals("*")) {
            return;
        }
        if (Cigars.countReadBases(cigar) < 0) {
            throw new MalformedRecordException("cigar=\"%.80s\" is malformed".formatted(cigar));
        }
        long length = 0;
        for (int index = 0; index < cigar.length(); index++) {
            char character = cigar.charAt(index);
            if (character >= '0' && character <= '9') {
                length = 10 * length + (character - '0');
                continue;
            }
            if (operationCount == operations.length) {
                operations = Arrays.copyOf(operations, 2 * operationCount);
            }
            operations[operationCount++] = packOperation(length, character);
            length = 0;
        }
    }

    private static int packOperation(long length, char operation) {
        int code = BamFields.OPERATIONS.indexOf(operation);
        if (code < 0 || length > MAX_OPERATION_LENGTH) {
            throw new MalformedRecordException(
                    "BAM cannot hold the CIGAR operation " + length + operation);
        }
        return ((int) length << 4) | code;
    }

    private long measureCigar(int operationMask) {
        long length = 0;
        for (int index = 0; index < operationCount; index++) {
            length += BamFields.measureOperation(operations[index], operationMask);
        }
        return length;
    }

    private void appendOperations() {
        for (int index = 0; index < operationCount; index++) {
            buffer.putInt(operations[index]);
        }
    }

    private void appendBases(byte[] bases, int baseCount) {
        ByteBuffer target = buffer.reserveBytes((baseCount + 1) / 2);
        byte[] packed = target.array();
        int offset = target.position();
        for (int index = 0; index < baseCount / 2; index++) {
            packed[offset + index] =
                    (byte)
                            ((CODES_BY_BASE[bases[2 * index] & 0xFF] << 4)
                                    | CODES_BY_BASE[bases[2 * index + 1] & 0xFF]);
        }
        if (baseCount % 2 == 1) {
            packed[offset + baseCount / 2] =
                    (byte) (CODES_BY_BASE[bases[baseCount - 1] & 0xFF] << 4);
        }
        target.position(offset + (baseCount + 1) / 2);
    }

    private void appendQualities(SamRecord record, int baseCount) {
        byte[] qualities = record.qualities();
        ByteBuffer target = buffer.reserveBytes(baseCount);
        byte[] scores = target.array();
        int offset = target.position();
        if (qualities.length == 0 || (qualities.length == 1 && qualities[0] == '*')) {
            Arrays.fill(scores, offset, offset + baseCount, (byte) 0xFF);
        } else if ((qualities.length != baseCount && !record.hasEscapedQuality())
                || ByteArrays.findByteOutside(qualities, 0, baseCount, '!', '~') < baseCount) {
            throw new MalformedRecordException(
                    "qualities must be * or " + baseCount + " characters from '!' to '~'");
        } else {
            for (int index = 0; index < baseCount; index++) {
                scores[offset + index] = (byte) (qualities[index] - '!');
            }
        }
        target.position(offset + baseCount);
    }

    private static int checkRange(String name, int value, int maxValue) {
        if (value < 0 || value > maxValue) {
            throw new MalformedRecordException(
                    name + "=" + value + " is not between 0 and " + maxValue);
        }
        return value;
    }

    /** Replaces each base with the one that BAM would store, and returns {@code bases}. */
    static byte[] normalizeBases(byte[] bases) {
        for (int index = 0; index < bases.length; index++) {
            bases[index] = (byte) BASES.charAt(CODES_BY_BASE[bases[index] & 0xFF]);
        }
        return bases;
    }

    /** As in htslib, case is dropped, and an unknown character other than U becomes N. */
    private static byte[] createBaseCodes() {
        byte[] codes = new byte[256];
        Arrays.fill(codes, (byte) BASES.indexOf('N'));
        for (byte code = 0; code < BASES.length(); code++) {
            codes[BASES.charAt(code)] = code;
            codes[Character.toLowerCase(BASES.charAt(code))] = code;
        }
        codes['U'] = codes['T'];
        codes['u'] = codes['T'];
        return codes;
    }
}
