package io.spotline.sql.runtime;

import io.spotline.api.CsvOptions;
import io.spotline.api.Dataset;
import io.spotline.api.KeyedDataset;
import io.spotline.api.OutputOptions;
import io.spotline.api.ParquetOptions;
import io.spotline.api.Pipeline;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The steps of a generated job that are more than one call of the API. */
public final class Steps {
    private Steps() {}

    public static Dataset<Record> readParquet(
            Pipeline pipeline, String glob, Class<Record> type, Object[] conditions) {
        return pipeline.readParquet(
                glob,
                type,
                new ParquetOptions(
                        Arrays.stream(conditions)
                                .map(ParquetOptions.Condition.class::cast)
                                .toList(),
                        /* allowsMissingColumns= */ true));
    }

    public static ParquetOptions.Condition selectRange(
            String componentName, Object min, Object max) {
        return new ParquetOptions.Range(componentName, min, max);
    }

    public static ParquetOptions.Condition selectValues(String componentName, Object[] values) {
        return new ParquetOptions.Values(componentName, List.of(values));
    }

    public static ParquetOptions.Condition selectKeys(
            String componentName, Dataset<Object> rows, ToLongFunction<Object> getKey) {
        return new ParquetOptions.Keys<>(componentName, rows, getKey);
    }

    /** Without a {@code nullMarker}, a row of only separators is skipped. */
    public static CsvOptions createCsvOptions(
            String separator,
            boolean hasHeader,
            @Nullable String nullMarker,
            boolean mayLackQuoting) {
        CsvOptions options = CsvOptions.DEFAULT.withSeparator(separator);
        options = hasHeader ? options : options.withoutHeader();
        options = mayLackQuoting ? options.withoutStrayQuotes() : options;
        return nullMarker == null ? options : options.withNullMarker(nullMarker);
    }

    /** Applies {@code convert} to each record of {@code textType}. Its errors name the line. */
    public static Dataset<Object> readCsv(
            Pipeline pipeline,
            String glob,
            CsvOptions options,
            Class<Record> textType,
            Class<Object> resultType,
            Function<Object, Object> convert) {
        return pipeline.read(
                glob,
                new ConvertingFormat(
                        pipeline.createCsvFormat(textType, options), resultType, convert));
    }

    public static OutputOptions createOutputOptions(
            String extension, String header, String compression) {
        return OutputOptions.DEFAULT
                .withExtension(extension)
                .withHeaderInEveryPart(header)
                .withCompression(OutputOptions.Compression.valueOf(compression));
    }

    /**
     * Returns one row, which {@code copyOrNull} makes of the only one of {@code rows}, or of null.
     */
    public static Dataset<Object> requireOneRow(
            Pipeline pipeline,
            Dataset<Object> rows,
            Class<Object> resultType,
            Function<@Nullable Object, Object> copyOrNull) {
        return pipeline.range(1)
                .flatMapWithLookup(
                        rows.keyByLong(_ -> 0),
                        resultType,
                        (_, table, output) -> output.emit(copyOrNull.apply(table.getFirst(0L))));
    }

    /** {@code combine} receives the row, and an array of the element and its ordinal. */
    public static Dataset<Object> unnestLists(
            Dataset<Object> rows,
            Function<Object, @Nullable List<?>> getList,
            Class<Object> resultType,
            BiFunction<Object, Object, Object> combine) {
        return rows.flatMap(
                resultType,
                (row, output) -> {
                    List<?> list = getList.apply(row);
                    for (int index = 0; list != null && index < list.size(); index++) {
                        output.emit(combine.apply(row, new Object[] {list.get(index), index + 1L}));
                    }
                });
    }

    /** Like {@code aggregateByKey}, but in value order, and {@code merge} may modify a state. */
    public static Dataset<Object> foldGroups(
            KeyedDataset<Object, Object> rows,
            Function<Object, Object> createState,
            BinaryOperator<Object> merge,
            Class<Object> resultType,
            BiFunction<Object, Object, Object> createResult) {
        return rows.groupByKey(
                resultType,
                (key, values, output) -> {
                    Iterator<Object> iterator = values.iterator();
                    Object state = createState.apply(iterator.next());
                    while (iterator.hasNext()) {
                        state = merge.apply(state, createState.apply(iterator.next()));
                    }
                    output.emit(createResult.apply(key, state));
                });
    }
}
