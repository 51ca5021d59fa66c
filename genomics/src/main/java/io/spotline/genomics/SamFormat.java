package io.spotline.genomics;

import io.spotline.api.LineReader;
import io.spotline.api.TabFields;

/** The alignments of a text SAM file. Header lines are skipped. */
public final class SamFormat extends TabularFormat<SamRecord> {
    private static final int MANDATORY_COLUMN_COUNT = 11;

    public SamFormat() {
        super(SamRecord.class, MANDATORY_COLUMN_COUNT, MANDATORY_COLUMN_COUNT + 1);
    }

    /** A string tag can end with a space. */
    @Override
    boolean keepsTrailingSpaces() {
        return true;
    }

    @Override
    boolean isHeaderLine(LineReader lines) {
        return lines.startsWith('@');
    }

    @Override
    SamRecord parseRecord(TabFields fields, int fieldCount) {
        byte[] bases = fields.copyBytes(9);
        byte[] qualities = fields.copyBytes(10);
        boolean hasQualities = qualities.length != 1 || qualities[0] != '*';
        if (hasQualities && qualities.length != bases.length) {
            throw fields.createException(10, "* or " + bases.length + " qualities");
        }
        return new SamRecord(
                fields.decodeString(0),
                (int) fields.parseInteger(1, 0, 0xFFFF),
                fields.decodeString(2),
                (int) fields.parseInteger(3, 0, Integer.MAX_VALUE),
                (int) fields.parseInteger(4, 0, 0xFF),
                fields.decodeString(5),
                fields.decodeString(6),
                (int) fields.parseInteger(7, 0, Integer.MAX_VALUE),
                (int) fields.parseInteger(8, -Integer.MAX_VALUE, Integer.MAX_VALUE),
                bases,
                qualities,
                fieldCount > MANDATORY_COLUMN_COUNT ? fields.decodeString(11) : "");
    }
}
