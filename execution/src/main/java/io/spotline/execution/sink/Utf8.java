package io.spotline.execution.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;

/** Encodes text that leaves the engine. */
public final class Utf8 {
    private Utf8() {}

    /** Throws {@link IllegalArgumentException} if {@code text} has an unpaired surrogate. */
    public static byte[] encodeText(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        // getBytes replaces an unpaired surrogate by '?'.
        if (ByteArrays.findByte(bytes, 0, bytes.length, (byte) '?') < bytes.length
                && !new String(bytes, UTF_8).equals(text)) {
            throw new IllegalArgumentException(
                    "text=\"%.80s\" has an unpaired surrogate, which UTF-8 cannot encode"
                            .formatted(new String(bytes, UTF_8)));
        }
        return bytes;
    }
}
