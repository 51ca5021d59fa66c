package io.spotline.format.sink;

import io.spotline.api.OutputOptions;
import io.spotline.protocol.message.TsvColumns;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Optional;

/** Writes one line per record. */
public final class PartFileWriter<T> implements PartWriter<T> {
    private static final int FLUSH_BYTES = 128 << 10;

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
        this.file = new HashingOutput(outputFile);
        this.content = CompressedOutput.openStream(options.compression(), file, true);
        LineEncoder.appendHeader(options, partIndex, buffer);
    }

    @Override
    public void writeRecord(T record) throws IOException {
        format.appendLine(record, buffer);
        recordCount++;
        if (buffer.getLength() >= FLUSH_BYTES) {
            buffer.drainTo(content);
        }
    }

    @Override
    public Summary finishFile() throws IOException {
        buffer.drainTo(content);
        close();
        return file.createSummary(recordCount);
    }

    @Override
    public Optional<TsvColumns> describeColumns() {
        return format.tracksValues() ? Optional.of(buffer.takeColumns()) : Optional.empty();
    }

    @Override
    public void close() throws IOException {
        content.close();
    }
}
