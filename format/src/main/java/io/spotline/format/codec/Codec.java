package io.spotline.format.codec;

import org.jspecify.annotations.Nullable;

/** A reversible, self-delimiting encoding. */
public interface Codec<T> extends Encoder<T> {
    T decode(ByteReader reader);

    default @Nullable T decodeNullable(ByteReader reader) {
        return reader.readBoolean() ? decode(reader) : null;
    }
}
