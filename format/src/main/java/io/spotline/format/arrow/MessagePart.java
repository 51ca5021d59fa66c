package io.spotline.format.arrow;

/** The first {@code length} bytes of {@code array}. */
@SuppressWarnings("ArrayRecordComponent")
public record MessagePart(byte[] array, int length) {
    public MessagePart(byte[] array) {
        this(array, array.length);
    }
}
