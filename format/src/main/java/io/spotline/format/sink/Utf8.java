package io.spotline.format.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Encodes text that leaves the engine. */
public final class Utf8 {
    private Utf8() {}

    /** Throws {@link IllegalArgumentException} if {@code text} has an unpaired surrogate. */
    public static byte[] encodeText(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        // getBytes replaces an unpaired surrogate by '?'.
        if (hasSurrogate(text) && !new String(bytes, UTF_8).equals(text)) {
            throw new IllegalArgumentException(
                    "text=\"%.80s\" has an unpaired surrogate, which UTF-8 cannot encode"
                            .formatted(new String(bytes, UTF_8)));
        }
        return bytes;
    }

    /** Faster than searching the bytes for a replacement (journal/silent-input-loss.md). */
    private static boolean hasSurrogate(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (Character.isSurrogate(text.charAt(index))) {
                return true;
            }
        }
        return false;
    }
}
