package io.spotline.examples;

/** Parses argument values, with errors that name the argument. */
public final class Arguments {
    private Arguments() {}

    public static long parseLong(String name, String value) {
        try {
            return Long.parseLong(value);
        } catch (NumberFormatException exception) {
            throw new IllegalArgumentException(name + " must be an integer: " + value, exception);
        }
    }
}
