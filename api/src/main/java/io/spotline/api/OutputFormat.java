package io.spotline.api;

import java.util.List;

/**
 * A file format for {@link FileSink#write}. Implementations are stateless.
 *
 * <p>A file consists of a header, <em>sections</em> and a trailer, which are compressed separately
 * and concatenated. Each section holds the consecutive records that one task has written.
 */
public interface OutputFormat<T> {
    /** Returns the end of a file's name, such as {@code .vcf.gz}. */
    String getExtension();

    default OutputOptions.Compression getCompression() {
        return OutputOptions.Compression.NONE;
    }

    /** Returns whether a file's records are sorted, stably, by {@link FileEncoder#getSortKey}. */
    default boolean isSorted() {
        return false;
    }

    /**
     * Called in each task that has data of {@code key}.
     *
     * @param key the output's name for {@link Dataset#toFile}
     * @param headers the key's distinct {@linkplain FileSink#withHeaders headers}, in text order
     */
    FileEncoder<T> createEncoder(String key, List<String> headers);

    /** The engine calls this method, which a format that reads pinned files overrides. */
    default FileEncoder<T> createEncoder(
            String key, List<String> headers, PinnedObject.Reader files) {
        return createEncoder(key, headers);
    }
}
