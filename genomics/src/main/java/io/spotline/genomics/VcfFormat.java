package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.TabFields;
import java.io.IOException;
import java.util.List;

/** Text VCF. Every record must have the columns of the {@code #CHROM} line. */
public final class VcfFormat extends TabularFormat<VcfRecord> {
    private static final int FIXED_COLUMN_COUNT = 8;
    private static final int FIRST_SAMPLE_INDEX = 9;

    public VcfFormat() {
        super(VcfRecord.class, FIXED_COLUMN_COUNT, Integer.MAX_VALUE);
    }

    @Override
    public void readRecords(FileSplit split, Emitter<VcfRecord> output) throws IOException {
        int columnCount = readColumnCount(split.getWholeFile());
        readRecords(split, columnCount, columnCount, output);
    }

    @Override
    boolean isHeaderLine(LineReader lines) {
        return lines.startsWith('#');
    }

    @Override
    VcfRecord parseRecord(TabFields fields, int fieldCount) {
        String[] samples = new String[Math.max(0, fieldCount - FIRST_SAMPLE_INDEX)];
        for (int index = 0; index < samples.length; index++) {
            samples[index] = fields.decodeString(FIRST_SAMPLE_INDEX + index);
        }
        return new VcfRecord(
                fields.decodeString(0),
                fields.parseInteger(1, 0, Long.MAX_VALUE),
                decodeOptional(fields, 2),
                fields.decodeString(3),
                fields.isNull(4) ? List.of() : List.of(fields.decodeString(4).split(",", -1)),
                fields.isNull(5) ? null : fields.parseDouble(5),
                decodeOptional(fields, 6),
                decodeOptional(fields, 7),
                decodeOptional(fields, 8),
                List.of(samples));
    }

    private static int readColumnCount(FileSplit file) throws IOException {
        try (LineReader lines = LineReader.open(file)) {
            TabFields fields = new TabFields(lines);
            while (lines.readNonBlankLine() && lines.startsWith('#')) {
                int columnCount = fields.splitLine();
                if (columnCount >= FIXED_COLUMN_COUNT && fields.decodeString(0).equals("#CHROM")) {
                    return columnCount;
                }
            }
        }
        throw new MalformedRecordException(
                "the VCF header lacks a #CHROM line with at least 8 tab-separated columns");
    }
}
