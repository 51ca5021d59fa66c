package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.HeaderFormat;
import io.spotline.api.InputFormat;
import io.spotline.api.LineReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Emits each header of a file, and the records after it, as items of one type.
 *
 * @param findUniqueKey returns a key that at most one line of a header has, so that its repetition
 *     separates two headers without a record between them
 */
record ItemFormat<T, I>(
        HeaderFormat<T> format,
        RecordReader<T> reader,
        Function<String, Optional<String>> findUniqueKey,
        Class<I> itemType,
        BiFunction<@Nullable String, @Nullable T, I> createItem)
        implements InputFormat<I> {
    /** Reads a split, and passes each of its header lines to {@code visitHeaderLine}. */
    @FunctionalInterface
    interface RecordReader<T> {
        void readRecords(FileSplit split, Consumer<LineReader> visitHeaderLine, Emitter<T> output)
                throws IOException;
    }

    /** Wraps BAM or CRAM, whose files have one header and no header lines among their records. */
    static InputFormat<SamItem> wrapBinaryFormat(HeaderFormat<SamRecord> format) {
        return new ItemFormat<>(
                format,
                (split, _, output) -> format.readRecords(split, output),
                _ -> Optional.empty(),
                SamItem.class,
                SamItem::new);
    }

    @Override
    public Class<I> getRecordType() {
        return itemType;
    }

    @Override
    public boolean isSplittable() {
        return format.isSplittable();
    }

    @Override
    public void readRecords(FileSplit split, Emitter<I> output) throws IOException {
        List<String> firstHeader = format.readHeader(split.getWholeFile());
        if (split.isFirst() && !firstHeader.isEmpty()) {
            splitHeaders(firstHeader).forEach(header -> output.emit(createHeaderItem(header)));
        }
        Set<String> firstLines = new HashSet<>(firstHeader);
        List<String> pendingLines = new ArrayList<>();
        Runnable emitLaterHeader =
                () -> {
                    if (!firstLines.containsAll(pendingLines)) {
                        splitHeaders(pendingLines).stream()
                                .filter(header -> !firstLines.containsAll(header))
                                .forEach(header -> output.emit(createHeaderItem(header)));
                    }
                    pendingLines.clear();
                };
        reader.readRecords(
                split,
                lines -> {
                    lines.stripTrailingSpaces();
                    pendingLines.add(lines.decodeLine());
                },
                record -> {
                    emitLaterHeader.run();
                    output.emit(createItem.apply(null, record));
                });
        emitLaterHeader.run();
    }

    private List<List<String>> splitHeaders(List<String> lines) {
        List<List<String>> headers = new ArrayList<>();
        Set<String> keys = new HashSet<>();
        for (String line : lines) {
            Optional<String> key = findUniqueKey.apply(line);
            if (headers.isEmpty() || key.filter(keys::contains).isPresent()) {
                headers.add(new ArrayList<>());
                keys.clear();
            }
            key.ifPresent(keys::add);
            headers.getLast().add(line);
        }
        return headers;
    }

    private I createHeaderItem(List<String> lines) {
        return createItem.apply(String.join("\n", lines) + "\n", null);
    }
}
