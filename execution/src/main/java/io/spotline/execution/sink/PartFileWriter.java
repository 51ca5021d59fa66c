package io.spotline.execution.sink;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.spotline.api.OutputOptions;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes the records of one task to a part file. */
public final class PartFileWriter<T> implements Closeable {
    private static final int FLUSH_BYTES = 128 << 10;

    /** A finished part file; {@code digest} is the XXH3-64 of its {@code length} bytes. */
    public record Summary(long length, long recordCount, long digest) {}

    private final LineFormat<T> format;
    private final LineBuffer buffer = new LineBuffer();
    private final HashingOutput file;
    private final OutputStream content;
    private long recordCount;

    /** Creates or truncates {@code outputFile}, which is part {@code partIndex} of its output. */
    public PartFileWriter(
            Path outputFile, LineFormat<T> format, OutputOptions options, int partIndex)
            throws IOException {
        this.format = format;
        this.file = new HashingOutput(Files.newOutputStream(outputFile));
        this.content =
                switch (options.compression()) {
                    case NONE -> file;
                    case GZIP -> GzipMemberOutput.createGzipOutput(file);
                    case BGZF -> GzipMemberOutput.createBgzfOutput(file);
                    case ZSTD -> new ZstdOutputStreamNoFinalizer(file).setChecksum(true);
                };
        if (partIndex == 0 || options.repeatsHeader()) {
            options.header().lines().forEach(buffer::appendLine);
        }
    }

    /** Throws {@link IllegalArgumentException} for a value that the format cannot represent. */
    public void writeRecord(T record) throws IOException {
        format.appendLine(record, buffer);
        recordCount++;
        if (buffer.getLength() >= FLUSH_BYTES) {
            buffer.drainTo(content);
        }
    }

    /** Writes the remaining bytes and closes the file. */
    public Summary finishFile() throws IOException {
        buffer.drainTo(content);
        close();
        return new Summary(file.length, recordCount, file.hash.getAsLong());
    }

    /** Closes the file, which is incomplete unless {@link #finishFile} has returned. */
    @Override
    public void close() throws IOException {
        content.close();
    }

    private static final class HashingOutput extends OutputStream {
        private final OutputStream output;
        private final HashStream64 hash = Hashing.xxh3_64().hashStream();
        private long length;

        HashingOutput(OutputStream output) {
            this.output = output;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int byteCount) throws IOException {
            output.write(bytes, offset, byteCount);
            hash.putBytes(bytes, offset, byteCount);
            length += byteCount;
        }

        @Override
        public void close() throws IOException {
            output.close();
        }
    }
}
