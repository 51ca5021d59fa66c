package io.spotline.protocol;

import java.util.HexFormat;

/** The text form of job, worker and object ids: 16 hexadecimal digits. */
public final class Identifiers {
    private Identifiers() {}

    public static String formatId(long id) {
        return HexFormat.of().toHexDigits(id);
    }

    /** Throws {@link IllegalArgumentException} unless {@code text} is hexadecimal. */
    public static long parseId(String text) {
        return HexFormat.fromHexDigitsToLong(text);
    }
}
