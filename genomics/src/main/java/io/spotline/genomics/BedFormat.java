package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.LineReader;
import io.spotline.api.TabFields;
import java.io.IOException;
import java.util.regex.Pattern;

/**
 * BED with three or more columns, which tabs separate, or any spaces and tabs if tabs do not
 * separate the first three. Comment, track and browser lines are skipped.
 */
public final class BedFormat extends TabularFormat<BedRecord> {
    private static final int MIN_FIELD_COUNT = 3;
    private static final int MAX_FIELD_COUNT = 7;
    private static final int SCORE_INDEX = 4;
    private static final Pattern COORDINATE = Pattern.compile(" *[^ ]+ *");
    private static final Pattern SCORE = Pattern.compile("[-+0-9.eE]+");
    private static final Pattern DIRECTIVE = Pattern.compile("(track|browser)( |$)");

    public BedFormat() {
        super(BedRecord.class, MAX_FIELD_COUNT);
    }

    @Override
    public void readRecords(FileSplit split, Emitter<BedRecord> output) throws IOException {
        readRecords(
                split, MIN_FIELD_COUNT, MAX_FIELD_COUNT, BedFormat::isHeaderLine, _ -> {}, output);
    }

    @Override
    int splitLine(TabFields fields, int maxFieldCount) {
        int fieldCount = fields.splitLine(maxFieldCount);
        if (fieldCount >= MIN_FIELD_COUNT && hasSeparateCoordinates(fields)) {
            return fieldCount;
        }
        boolean hasTab = fieldCount > 1;
        fieldCount = fields.splitLineAtSpaces(maxFieldCount);
        // A space inside a name would shift the columns.
        if (hasTab
                && !fields.isNull(SCORE_INDEX)
                && !SCORE.matcher(fields.decodeString(SCORE_INDEX)).matches()) {
            throw fields.createException(
                    SCORE_INDEX,
                    "a numeric score; the line mixes tabs and spaces as separators, so its values cannot contain spaces");
        }
        return fieldCount;
    }

    private static boolean hasSeparateCoordinates(TabFields fields) {
        if (!fields.containsSpace(MIN_FIELD_COUNT)) {
            return fields.getLength(1) > 0 && fields.getLength(2) > 0;
        }
        return COORDINATE.matcher(fields.decodeString(1)).matches()
                && COORDINATE.matcher(fields.decodeString(2)).matches();
    }

    static boolean isHeaderLine(LineReader lines) {
        return lines.startsWith('#')
                || ((lines.startsWith('t') || lines.startsWith('b'))
                        && DIRECTIVE.matcher(lines.decodeLine()).lookingAt());
    }

    @Override
    BedRecord parseRecord(TabFields fields, int fieldCount) {
        long start = fields.parseInteger(1, 0, Long.MAX_VALUE);
        return new BedRecord(
                fields.decodeString(0),
                start,
                fields.parseInteger(2, start, Long.MAX_VALUE),
                decodeOptional(fields, 3),
                decodeOptional(fields, 4),
                decodeOptional(fields, 5),
                decodeOptional(fields, 6));
    }
}
