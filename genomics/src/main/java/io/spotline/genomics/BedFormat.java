package io.spotline.genomics;

import io.spotline.api.LineReader;
import io.spotline.api.TabFields;
import java.util.regex.Pattern;

/** Tab-separated BED with three or more columns. Comment, track and browser lines are skipped. */
public final class BedFormat extends TabularFormat<BedRecord> {
    private static final Pattern DIRECTIVE = Pattern.compile("(track|browser)( |$)");

    public BedFormat() {
        super(BedRecord.class, 3, 7);
    }

    @Override
    boolean isHeaderLine(LineReader lines) {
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
