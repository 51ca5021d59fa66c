package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.LineReader;
import io.spotline.api.TabFields;
import java.io.IOException;
import java.util.regex.Pattern;

/**
 * BED with three or more columns, which tabs or, in a line without a tab, spaces separate. Comment,
 * track and browser lines are skipped.
 */
public final class BedFormat extends TabularFormat<BedRecord> {
    private static final int MIN_FIELD_COUNT = 3;
    private static final int MAX_FIELD_COUNT = 7;
    private static final Pattern DIRECTIVE = Pattern.compile("(track|browser)( |$)");

    public BedFormat() {
        super(BedRecord.class, MAX_FIELD_COUNT);
    }

    @Override
    public void readRecords(FileSplit split, Emitter<BedRecord> output) throws IOException {
        readRecords(split, MIN_FIELD_COUNT, MAX_FIELD_COUNT, BedFormat::isHeaderLine, output);
    }

    @Override
    int splitLine(TabFields fields, int maxFieldCount) {
        int fieldCount = fields.splitLine(maxFieldCount);
        return fieldCount > 1 ? fieldCount : fields.splitLineAtSpaces(maxFieldCount);
    }

    private static boolean isHeaderLine(LineReader lines) {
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
