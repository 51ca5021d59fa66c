package io.spotline.format.codec;

/** A record cannot be encoded. A retry would fail in the same way. */
public final class UnsupportedDataException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    UnsupportedDataException(String message) {
        super(message);
    }
}
