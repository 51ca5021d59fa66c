package io.spotline.api;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The part of an input file that one task reads. The splits of a file partition its decompressed
 * content at arbitrary bytes; {@link LineReader} turns that into a partition of its lines.
 */
public interface FileSplit {
    /** Returns the file's name without its directory. */
    String getFileName();

    /**
     * Returns the file's full path, as {@code s3://bucket/key} or {@code file:///path}, without
     * percent-encoding.
     */
    default String getFileUri() {
        return getFileName();
    }

    /** Describes the file for an error message, usually by its URI. */
    default String describeFile() {
        return getFileUri();
    }

    /** Returns whether the split starts at the first byte of the file. */
    boolean isFirst();

    /**
     * Returns whether the split covers the file. Always true for a format that is not splittable.
     */
    boolean isWholeFile();

    /**
     * Returns the number of records before the split, if it is the whole file or a {@linkplain
     * InputFormat#createRecordScanner scanner} has found its ends. Its lines are then whole
     * records.
     */
    default OptionalLong countPrecedingRecords() {
        return isWholeFile() ? OptionalLong.of(0) : OptionalLong.empty();
    }

    /** Returns the number of line feeds before the split, if that is known. */
    default OptionalLong countPrecedingLineFeeds() {
        return isFirst() ? OptionalLong.of(0) : OptionalLong.empty();
    }

    /** Returns a split that covers the same file, for example to read its header. */
    FileSplit getWholeFile();

    /**
     * Returns the whole first non-empty file of the same source, so that a format can compare the
     * headers of all files with one header. Empty for that file itself and for a command's output.
     */
    default Optional<FileSplit> findFirstFile() {
        return Optional.empty();
    }

    /**
     * For the source's first non-empty file, returns the other non-empty files, whole, so that one
     * task can compare their headers with each other. Otherwise returns none.
     */
    default List<FileSplit> listLaterFiles() {
        return List.of();
    }

    /**
     * Reports that a header of this file defines {@code name}, such as {@code contig chr1}, as
     * {@code value}. The job fails after it has read the source if a name that was reported with
     * {@code isInLaterHeader} has two values.
     */
    default void reportDefinition(String name, String value, boolean isInLaterHeader) {}

    /** Opens the decompressed content from the start of the split to the end of the file. */
    SplitInputStream openContent() throws IOException;

    /** Returns the offset in the stored file at which the split starts. */
    default long getStartOffset() {
        throw new UnsupportedOperationException(describeFile() + " has no stored offsets");
    }

    /** Returns the offset in the stored file at which the next split starts, or its length. */
    default long getEndOffset() {
        throw new UnsupportedOperationException(describeFile() + " has no stored offsets");
    }

    /** Returns the split's own file, whose stored bytes {@link #openPinnedRange} reads. */
    default PinnedObject getStoredFile() {
        throw new UnsupportedOperationException(describeFile() + " has no stored offsets");
    }

    /** Reads a file that the format depends on; see {@link PinnedObject.Reader#openRange}. */
    default InputStream openPinnedRange(PinnedObject file, long offset, long byteCount)
            throws IOException {
        throw new UnsupportedOperationException(describeFile() + " cannot open " + file.uri());
    }

    /** Returns whether {@link #rejectRecord} can return. */
    default boolean allowsBadRecords() {
        return false;
    }

    /**
     * Reports a bad record of this split, after which the format can continue with the next one.
     * Throws {@code cause} unless the job {@linkplain Pipeline#allowBadRecords allows} bad records.
     *
     * @param record the bytes of the record in the file
     */
    default void rejectRecord(byte[] record, MalformedRecordException cause) {
        throw cause;
    }
}
