package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;
import io.spotline.api.FileEncoder;
import io.spotline.api.MalformedRecordException;
import java.util.Arrays;
import java.util.List;

/** Formats VCF lines, and indexes them. */
final class VcfEncoder implements FileEncoder<VcfRecord> {
    private static final int POSITION_COLUMN = 1;
    private static final int REFERENCE_COLUMN = 3;
    private static final int ALTERNATES_COLUMN = 4;
    private static final int INFO_COLUMN = 7;

    private final VcfHeader header;
    private final int columnCount;

    VcfEncoder(VcfHeader header) {
        this.header = header;
        columnCount =
                header.getSamples().isEmpty()
                        ? VcfColumns.FIXED_COLUMN_COUNT
                        : VcfColumns.FIRST_SAMPLE_INDEX + header.getSamples().size();
    }

    @Override
    public byte[] encodeRecord(VcfRecord record) {
        if (record.samples().size() != header.getSamples().size()) {
            throw createException(
                    record,
                    "it has %d samples, but the header has %d"
                            .formatted(record.samples().size(), header.getSamples().size()));
        }
        if (record.position() < 0 || record.position() > Integer.MAX_VALUE) {
            throw createException(record, "position is not between 0 and " + Integer.MAX_VALUE);
        }
        byte[] line =
                record.appendLine(new StringBuilder(128)).append('\n').toString().getBytes(UTF_8);
        int tabCount = 0;
        for (byte character : line) {
            tabCount += character == '\t' ? 1 : 0;
        }
        if (tabCount != columnCount - 1
                || ByteArrays.findAnyByte(line, 0, line.length, (byte) '\n', (byte) '\r', (byte) 0)
                        != line.length - 1) {
            throw createException(record, "a value contains a tab, a line break or NUL");
        }
        return line;
    }

    @Override
    public long getSortKey(VcfRecord record) {
        return ((long) header.getDictionary().getIndex(record.contig()) << 32) | record.position();
    }

    @Override
    public SectionWriter openSection(SectionOutput output) {
        return new IndexingWriter(output) {
            // Column i is followed by the byte at ends[i].
            private final int[] ends = new int[INFO_COLUMN + 1];
            private byte[] lastContig = {0};
            private int contigIndex;

            @Override
            void indexRecord(RegionIndex index, byte[] line, long recordOffset, long nextOffset) {
                for (int column = 0, start = 0; column < ends.length; start = ends[column++] + 1) {
                    ends[column] = ByteArrays.findByte(line, start, line.length - 1, (byte) '\t');
                }
                if (!Arrays.equals(line, 0, ends[0], lastContig, 0, lastContig.length)) {
                    lastContig = Arrays.copyOf(line, ends[0]);
                    contigIndex = header.getDictionary().getIndex(new String(lastContig, UTF_8));
                }
                long start = parseMagnitude(line, ends[POSITION_COLUMN - 1] + 1) - 1;
                index.addRecord(
                        contigIndex,
                        start,
                        computeEnd(line, ends, start),
                        true,
                        recordOffset,
                        nextOffset);
            }
        };
    }

    @Override
    public byte[] encodeHeader(int partIndex) {
        return header.getText().getBytes(UTF_8);
    }

    @Override
    public List<IndexFile> encodeIndexes(List<Section> sections) {
        return List.of(RegionIndex.mergeSections(sections).encodeVcfIndex(header.getContigs()));
    }

    /**
     * Returns the largest end that REF, END or, for a symbolic allele, SVLEN or FORMAT/LEN gives.
     * Readers differ in which they use, and each filters the records that the index finds.
     */
    private static long computeEnd(byte[] line, int[] ends, long start) {
        long end = start + ends[REFERENCE_COLUMN] - ends[REFERENCE_COLUMN - 1] - 1;
        boolean isSymbolic =
                ByteArrays.findByte(
                                line,
                                ends[ALTERNATES_COLUMN - 1],
                                ends[ALTERNATES_COLUMN],
                                (byte) '<')
                        < ends[ALTERNATES_COLUMN];
        int infoEnd = ends[INFO_COLUMN];
        for (int entry = ends[INFO_COLUMN - 1] + 1; entry < infoEnd; ) {
            int entryEnd = ByteArrays.findByte(line, entry, infoEnd, (byte) ';');
            if (hasPrefix(line, entry, "END=")) {
                end = Math.max(end, parseMagnitude(line, entry + "END=".length()));
            } else if (hasPrefix(line, entry, "SVLEN=") && isSymbolic) {
                for (int value = entry + "SVLEN=".length();
                        value < entryEnd;
                        value = ByteArrays.findByte(line, value, entryEnd, (byte) ',') + 1) {
                    end = Math.max(end, start + 1 + parseMagnitude(line, value));
                }
            }
            entry = entryEnd + 1;
        }
        return isSymbolic ? Math.max(end, start + findMaxBlockLength(line, infoEnd + 1)) : end;
    }

    /** Returns the largest LEN of the samples, with which VCF 4.5 ends a reference block, or 0. */
    private static long findMaxBlockLength(byte[] line, int formatStart) {
        int lineEnd = line.length - 1;
        if (formatStart >= lineEnd) {
            return 0;
        }
        int columnEnd = ByteArrays.findByte(line, formatStart, lineEnd, (byte) '\t');
        int keyIndex =
                List.of(
                                new String(line, formatStart, columnEnd - formatStart, UTF_8)
                                        .split(":", -1))
                        .indexOf("LEN");
        long maxLength = 0;
        while (keyIndex >= 0 && columnEnd < lineEnd) {
            int valueStart = columnEnd + 1;
            columnEnd = ByteArrays.findByte(line, valueStart, lineEnd, (byte) '\t');
            for (int index = 0; index < keyIndex && valueStart < columnEnd; index++) {
                valueStart = ByteArrays.findByte(line, valueStart, columnEnd, (byte) ':') + 1;
            }
            if (valueStart < columnEnd) {
                maxLength = Math.max(maxLength, parseMagnitude(line, valueStart));
            }
        }
        return maxLength;
    }

    /** The line ends with a line feed, which ends the comparison too. */
    private static boolean hasPrefix(byte[] line, int offset, String prefix) {
        int index = 0;
        while (index < prefix.length() && line[offset + index] == prefix.charAt(index)) {
            index++;
        }
        return index == prefix.length();
    }

    /** Returns the absolute value of the digits at {@code offset}; 0 without any. */
    private static long parseMagnitude(byte[] line, int offset) {
        long value = 0;
        for (int index = line[offset] == '-' ? offset + 1 : offset;
                line[index] >= '0' && line[index] <= '9';
                index++) {
            value = Math.min(10 * value + (line[index] - '0'), Integer.MAX_VALUE);
        }
        return value;
    }

    private static MalformedRecordException createException(VcfRecord record, String cause) {
        return new MalformedRecordException(
                "cannot write the record at %.80s:%d to VCF: %s"
                        .formatted(record.contig(), record.position(), cause));
    }
}
