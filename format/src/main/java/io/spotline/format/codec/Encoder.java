package io.spotline.format.codec;

import org.jspecify.annotations.Nullable;

/** Appends values to a buffer. */
@FunctionalInterface
public interface Encoder<T> {
    void encode(ByteWriter writer, T value);

    default void encodeNullable(ByteWriter writer, @Nullable T value) {
        writer.writeBoolean(value != null);
        if (value != null) {
            encode(writer, value);
        }
    }
}
