package io.spotline.format.column;

/** Rows that do not match their schema, or columns that no encoder has written. */
public final class MalformedBlockException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MalformedBlockException(String problem) {
        super(problem);
    }

    static void check(boolean isValid, String problem) {
        if (!isValid) {
            throw new MalformedBlockException(problem);
        }
    }
}
