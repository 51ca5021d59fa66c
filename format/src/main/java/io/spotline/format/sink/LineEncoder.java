package io.spotline.format.sink;

import io.spotline.api.FileEncoder;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.OutputFormat;
import io.spotline.api.OutputOptions;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Text and TSV as an {@link OutputFormat}. */
public final class LineEncoder<T> implements FileEncoder<T> {
    private final LineFormat<T> format;
    private final OutputOptions options;
    private LineBuffer buffer = new LineBuffer();

    private LineEncoder(LineFormat<T> format, OutputOptions options) {
        this.format = format;
        this.options = options;
    }

    public static <T> OutputFormat<T> createFormat(
            LineFormat<T> format, OutputOptions options, String defaultExtension) {
        return new Format<>(format, options, defaultExtension);
    }

    public static boolean isLineFormat(OutputFormat<?> format) {
        return format instanceof Format;
    }

    private record Format<T>(LineFormat<T> format, OutputOptions options, String defaultExtension)
            implements OutputFormat<T> {
        @Override
        public String getExtension() {
            return options.getFileSuffix(defaultExtension);
        }

        @Override
        public OutputOptions.Compression getCompression() {
            return options.compression();
        }

        @Override
        public FileEncoder<T> createEncoder(String key, List<String> headers) {
            return new LineEncoder<>(format, applyHeaders(options, key, headers));
        }
    }

    private static OutputOptions applyHeaders(
            OutputOptions options, String key, List<String> headers) {
        if (headers.isEmpty()) {
            return options;
        }
        if (headers.size() > 1) {
            throw new MalformedRecordException(
                    "key=\"%s\" has different headers, which a text file cannot merge: \"%.200s\" and \"%.200s\""
                            .formatted(key, headers.get(0), headers.get(1)));
        }
        String header =
                Stream.concat(options.header().lines(), headers.getFirst().lines())
                        .collect(Collectors.joining("\n"));
        return options.repeatsHeader()
                ? options.withHeaderInEveryPart(header)
                : options.withHeader(header);
    }

    static void appendHeader(OutputOptions options, int partIndex, LineBuffer buffer) {
        if (partIndex == 0 || options.repeatsHeader()) {
            options.header().lines().forEach(buffer::appendLine);
        }
    }

    /** Adds the TSV values of later records to {@code values}. */
    public void trackValues(TsvValueTracker values) {
        buffer = new LineBuffer(values);
    }

    @Override
    public byte[] encodeRecord(T record) {
        format.appendLine(record, buffer);
        return buffer.takeBytes();
    }

    @Override
    public byte[] encodeHeader(int partIndex) {
        appendHeader(options, partIndex, buffer);
        return buffer.takeBytes();
    }
}
