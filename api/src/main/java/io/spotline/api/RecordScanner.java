package io.spotline.api;

/**
 * Finds the ends of records that span lines, in consecutive bytes of a file, without parsing them.
 * A scanner starts before a record, and after the file's byte order mark. Its results must not
 * depend on how the bytes are divided among its calls.
 */
public interface RecordScanner {
    /**
     * The result for content that violates the format. One split then reads the rest of the file.
     */
    int MALFORMED = -1;

    /**
     * Consumes the bytes from {@code start} to {@code end}, but stops at a line feed that ends a
     * record if {@link #getRecordCount} is then {@code maxRecordCount} or more.
     *
     * @return the index of that line feed, {@code end} without one, or {@link #MALFORMED}
     */
    int scanBytes(byte[] bytes, int start, int end, long maxRecordCount);

    /** Returns the number of records that have ended. */
    long getRecordCount();
}
