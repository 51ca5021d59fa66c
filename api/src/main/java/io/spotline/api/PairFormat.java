package io.spotline.api;

import java.io.IOException;

/**
 * Parses two files in step, whose records correspond by their index. Implementations are stateless.
 *
 * @see Pipeline#readPairs
 */
public interface PairFormat<T> {
    Class<T> getRecordType();

    /** Returns a new scanner for either file. It must stop at the end of any record. */
    RecordScanner createRecordScanner();

    /**
     * Emits the pairs in file order. Both splits start after the same {@linkplain
     * FileSplit#countPrecedingRecords number of records}. They have equally many, or extend to the
     * ends of their files.
     *
     * @throws MalformedRecordException if the content violates the format, or the files disagree
     */
    void readPairs(FileSplit first, FileSplit second, Emitter<T> output) throws IOException;
}
