package io.spotline.coordinator.metadata;

/** A later release has written the data, so it must be kept although it cannot be read. */
public final class NewerFormatException extends UnusableStateException {
    private static final long serialVersionUID = 1;

    NewerFormatException(String message) {
        super(message);
    }
}
