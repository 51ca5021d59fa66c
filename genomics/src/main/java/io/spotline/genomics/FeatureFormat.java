package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.LineReader;
import io.spotline.api.TabFields;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/** The nine columns of GTF and GFF3, which differ in the syntax of the last one. */
abstract class FeatureFormat extends TabularFormat<FeatureRecord> {
    static final int ATTRIBUTES_INDEX = 8;

    private static final int FIELD_COUNT = 9;

    FeatureFormat() {
        super(FeatureRecord.class, FIELD_COUNT);
    }

    /** Returns a test for the lines of one split that are no features. */
    abstract Predicate<LineReader> createHeaderTest();

    abstract String decodeText(TabFields fields, int index);

    /** {@code text} is the last column, without the spaces and tabs around it. */
    abstract List<FeatureRecord.Attribute> parseAttributes(TabFields fields, String text);

    @Override
    public final void readRecords(FileSplit split, Emitter<FeatureRecord> output)
            throws IOException {
        readRecords(split, FIELD_COUNT, FIELD_COUNT, createHeaderTest(), _ -> {}, output);
    }

    @Override
    final FeatureRecord parseRecord(TabFields fields, int fieldCount) {
        long start = fields.parseInteger(3, 1, Long.MAX_VALUE);
        String strand = decodeOptional(fields, 6);
        if (strand != null && (strand.length() != 1 || !"+-?".contains(strand))) {
            throw fields.createException(6, "a strand: + - ? or .");
        }
        String attributes = fields.decodeString(ATTRIBUTES_INDEX).strip();
        return new FeatureRecord(
                decodeName(fields, 0, "a contig"),
                fields.isNull(1) ? null : decodeText(fields, 1),
                decodeName(fields, 2, "a feature type"),
                start,
                fields.parseInteger(4, start, Long.MAX_VALUE),
                fields.isNull(5) ? null : fields.parseDouble(5),
                strand,
                fields.isNull(7) ? null : (int) fields.parseInteger(7, 0, 2),
                attributes.equals(".")
                        ? List.of()
                        : List.copyOf(parseAttributes(fields, attributes)));
    }

    private String decodeName(TabFields fields, int index, String description) {
        if (fields.getLength(index) == 0 || fields.startsWith(index, (byte) '"')) {
            throw fields.createException(index, description + " without quotes");
        }
        return decodeText(fields, index);
    }
}
