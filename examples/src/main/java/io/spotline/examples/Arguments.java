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

    public static int parsePositiveInt(String name, String value) {
        long number = parseLong(name, value);
        if (number < 1 || number > Integer.MAX_VALUE) {
            throw new IllegalArgumentException(
                    "%s must be from 1 to %d: %s".formatted(name, Integer.MAX_VALUE, value));
        }
        return (int) number;
    }
}
