package io.spotline.sql.parse;

/** A refused script. The message starts with the line and the column of the cause. */
public final class SqlException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    SqlException(String message) {
        super(message);
    }
}
