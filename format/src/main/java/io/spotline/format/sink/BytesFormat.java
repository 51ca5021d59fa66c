package io.spotline.format.sink;

import io.spotline.api.FileEncoder;
import io.spotline.api.OutputFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** A file that is the concatenation of its records' bytes. */
public record BytesFormat<T>(String extension, Function<? super T, byte[]> getBytes)
        implements OutputFormat<T> {
    @Override
    public String getExtension() {
        return extension;
    }

    @Override
    public FileEncoder<T> createEncoder(String key, List<String> headers) {
        return record -> Objects.requireNonNull(getBytes.apply(record), "getBytes returned null");
    }
}
