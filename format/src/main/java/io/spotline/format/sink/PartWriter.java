package io.spotline.format.sink;

import io.spotline.protocol.message.TsvColumns;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Writes the records of one task to a part file, which is incomplete until it is finished. */
public interface PartWriter<T> extends Closeable {
    @FunctionalInterface
    interface Factory<T> {
        /**
         * Creates or truncates {@code outputFile}, which is part {@code partIndex} of its output.
         */
        PartWriter<T> openWriter(Path outputFile, int partIndex) throws IOException;
    }

    /** A finished part file; {@code digest} is the XXH3-64 of its {@code length} bytes. */
    record Summary(long length, long recordCount, long digest) {}

    /** Throws an unchecked exception for a value that the format cannot represent. */
    void writeRecord(T record) throws IOException;

    /** Writes the remaining bytes and closes the file. */
    Summary finishFile() throws IOException;

    /** Describes the values written so far, if the file is TSV without a null marker. */
    default Optional<TsvColumns> describeColumns() {
        return Optional.empty();
    }
}
