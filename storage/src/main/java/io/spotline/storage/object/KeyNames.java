package io.spotline.storage.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;

/** Turns a key into one name in a path. Different keys get different names. */
public final class KeyNames {
    // Leaves room for the extensions in the 255 bytes that file systems allow.
    private static final int MAX_NAME_BYTES = 200;
    private static final String PLAIN_CHARACTERS = " +,-.=@_";
    // A hidden file, a marker, an option, or an invisible space.
    private static final String SPECIAL_FIRST_CHARACTERS = " -._";
    private static final String SPECIAL_LAST_CHARACTERS = " .";
    private static final HexFormat PERCENT_ENCODING =
            HexFormat.of().withPrefix("%").withUpperCase();

    private KeyNames() {}

    /** Percent-encodes the UTF-8 bytes of unsafe characters. The empty key gets the name "%". */
    public static String encodeKey(String key) {
        if (!UTF_8.newEncoder().canEncode(key)) {
            throw new IllegalArgumentException(
                    "key=\"%.80s\" has an unpaired surrogate".formatted(key));
        }
        StringBuilder name = new StringBuilder();
        // Globs would take such a name, as in "run.tmp", for a temporary file.
        boolean encodesPeriods = InputNames.isAuxiliaryName(key);
        for (int index = 0; index < key.length(); index = key.offsetByCodePoints(index, 1)) {
            int character = key.codePointAt(index);
            boolean isPlain =
                    (character >= 0x80
                                    ? isVisible(character)
                                    : Character.isLetterOrDigit(character))
                            || PLAIN_CHARACTERS.indexOf(character) >= 0;
            boolean isSpecial =
                    (index == 0 && SPECIAL_FIRST_CHARACTERS.indexOf(character) >= 0)
                            || (index == key.length() - 1
                                    && SPECIAL_LAST_CHARACTERS.indexOf(character) >= 0)
                            || (encodesPeriods && character == '.');
            String text = Character.toString(character);
            name.append(
                    isPlain && !isSpecial
                            ? text
                            : PERCENT_ENCODING.formatHex(text.getBytes(UTF_8)));
        }
        int nameBytes = name.toString().getBytes(UTF_8).length;
        if (nameBytes > MAX_NAME_BYTES) {
            throw new IllegalArgumentException(
                    "key=\"%.80s\" gives a file name of %d bytes, which exceeds the limit of %d"
                            .formatted(key, nameBytes, MAX_NAME_BYTES));
        }
        return key.isEmpty() ? "%" : name.toString();
    }

    /** Uses fixed ranges, because the JDK's character classes change with its Unicode version. */
    private static boolean isVisible(int character) {
        return character > 0xAD
                && !(character >= 0x2000 && character <= 0x206F)
                && character != 0xFEFF
                && !(character >= 0xFFF0 && character <= 0xFFFF);
    }
}
