package io.spotline.sql.plan;

/** The format of the files with the rows of a SELECT. */
public enum ResultEncoding {
    /** One array per line. */
    JSON,
    /** The columns are named c0, c1 and so on, because a SELECT can repeat a name. */
    PARQUET
}
