package io.spotline.api;

import java.io.IOException;
import java.util.Optional;

/** Parses the files of a source. Implementations are stateless. */
public interface InputFormat<T> {
    Class<T> getRecordType();

    /** Returns whether {@link #readRecords} can start in the middle of a file. */
    boolean isSplittable();

    /** Returns whether a task reads only some ranges of its split, so that none is prefetched. */
    default boolean readsSparsely() {
        return false;
    }

    /**
     * Returns the format that reads {@code glob}, after it has {@linkplain Pipeline#pinFiles
     * pinned} files such as their indexes. The {@code read} methods of {@link Pipeline} call this.
     */
    default InputFormat<T> pinRelatedFiles(Pipeline pipeline, String glob) {
        return this;
    }

    /**
     * Returns a new scanner, for a format whose records span lines. Where splits are found by a
     * pass over the file, as for gzip, each then starts at the line feed that ends a record. Such
     * splits are used even if the format is not {@linkplain #isSplittable splittable}.
     */
    default Optional<RecordScanner> createRecordScanner(boolean allowsBadRecords) {
        return Optional.empty();
    }

    /**
     * Emits each record that belongs to {@code split}, in file order.
     *
     * @throws MalformedRecordException if the content violates the format
     * @throws IOException is retried if a stream of {@code split} has failed, and otherwise fails
     *     the job like a {@link MalformedRecordException}
     */
    void readRecords(FileSplit split, Emitter<T> output) throws IOException;
}
