package io.spotline.sql.plan;

/** A query that is invalid or unsupported. The front end adds the position. */
public final class QueryException extends RuntimeException {
    public static final String NESTING_MESSAGE = "the query is nested too deeply";
    private static final long serialVersionUID = 1L;

    public QueryException(String message) {
        super(message);
    }
}
