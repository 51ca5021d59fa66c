package io.spotline.format.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;

/** Encodes text, and refuses unpaired surrogates, which {@link String#getBytes} replaces by '?'. */
public final class Utf8 {
    private Utf8() {}

    /** Throws {@link IllegalArgumentException} if {@code text} has an unpaired surrogate. */
    public static byte[] encodeText(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        if (findUnpairedSurrogate(text, bytes) >= 0) {
            throw new IllegalArgumentException(
                    "text=\"%.80s\" has an unpaired surrogate, which UTF-8 cannot encode"
                            .formatted(new String(bytes, UTF_8)));
        }
        return bytes;
    }

    /** Returns its index in {@code text}, whose encoding is {@code bytes}, or -1. */
    static int findUnpairedSurrogate(String text, byte[] bytes) {
        // A word of bytes takes less time than one character (journal/writer-speed.md).
        if (ByteArrays.findByte(bytes, 0, bytes.length, (byte) '?') == bytes.length) {
            return -1;
        }
        for (int index = 0; index < text.length(); index++) {
            if (Character.isSurrogate(text.charAt(index))) {
                if (!Character.isSupplementaryCodePoint(text.codePointAt(index))) {
                    return index;
                }
                index++;
            }
        }
        return -1;
    }
}
