package io.spotline.genomics;

import io.spotline.api.FileEncoder;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.OutputFormat;
import io.spotline.api.OutputOptions;
import io.spotline.api.PinnedObject;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A sorted and indexed format for records of type {@code T}, with headers of type {@code H}. */
abstract class IndexedOutput<T, H> implements OutputFormat<T> {
    final @Nullable Function<String, H> getHeader;

    IndexedOutput(@Nullable Function<String, H> getHeader) {
        this.getHeader = getHeader;
    }

    abstract H parseHeader(String text);

    abstract H mergeHeaders(List<H> headers);

    abstract FileEncoder<T> createHeaderEncoder(H header, PinnedObject.Reader files);

    @Override
    public OutputOptions.Compression getCompression() {
        return OutputOptions.Compression.BGZF;
    }

    @Override
    public final boolean isSorted() {
        return true;
    }

    @Override
    public final FileEncoder<T> createEncoder(String key, List<String> headers) {
        return createEncoder(
                key,
                headers,
                (file, _, _) -> {
                    throw new UnsupportedOperationException(
                            "reading "
                                    + file.uri()
                                    + " needs the createEncoder method with a reader");
                });
    }

    @Override
    public final FileEncoder<T> createEncoder(
            String key, List<String> headers, PinnedObject.Reader files) {
        List<H> allHeaders = new ArrayList<>();
        if (getHeader != null) {
            allHeaders.add(getHeader.apply(key));
        }
        headers.forEach(text -> allHeaders.add(parseHeader(text)));
        if (allHeaders.isEmpty()) {
            throw new MalformedRecordException(
                    "key=\"%.80s\" has no header; pass one to %s, or use withHeaders"
                            .formatted(key, getClass().getSimpleName()));
        }
        return createHeaderEncoder(
                allHeaders.size() == 1 ? allHeaders.getFirst() : mergeHeaders(allHeaders), files);
    }
}
