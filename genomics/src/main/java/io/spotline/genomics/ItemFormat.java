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
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Emits each header of a file, and the records after it, as items of one type. */
record ItemFormat<T, I>(
        HeaderFormat<T> format,
        RecordReader<T> reader,
        Class<I> itemType,
        BiFunction<@Nullable String, @Nullable T, I> createItem)
        implements InputFormat<I> {
    /** Reads a split, and passes each of its header lines to {@code visitHeaderLine}. */
    @FunctionalInterface
    interface RecordReader<T> {
        void readRecords(FileSplit split, Consumer<LineReader> visitHeaderLine, Emitter<T> output)
                throws IOException;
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
            output.emit(createHeaderItem(firstHeader));
        }
        Set<String> firstLines = new HashSet<>(firstHeader);
        List<String> pendingLines = new ArrayList<>();
        Runnable emitLaterHeader =
                () -> {
                    if (!split.usesLegacyRules() && !firstLines.containsAll(pendingLines)) {
                        output.emit(createHeaderItem(pendingLines));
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

    private I createHeaderItem(List<String> lines) {
        return createItem.apply(String.join("\n", lines) + "\n", null);
    }
}
