package io.spotline.cli.sql;

import com.google.gson.JsonElement;
import com.google.gson.JsonPrimitive;
import io.spotline.cli.display.Table;
import io.spotline.sql.runtime.Formats;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How the rows of a SELECT are printed. */
public enum ResultFormat {
    TABLE,
    CSV,
    /** One object per line. */
    JSON;

    public static ResultFormat parseName(String name) {
        try {
            return valueOf(name.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(
                    "--format " + name + " must be table, csv or json", exception);
        }
    }

    String formatRows(List<String> names, List<List<JsonElement>> rows, boolean hasHeader) {
        if (this == TABLE) {
            Table table = hasHeader ? new Table().addRow(names.toArray()) : new Table();
            rows.forEach(
                    row ->
                            table.addRow(
                                    row.stream()
                                            .map(
                                                    value ->
                                                            Objects.requireNonNullElse(
                                                                    getText(value), "NULL"))
                                            .toArray()));
            return table.formatTable();
        }
        StringBuilder text =
                new StringBuilder(
                        this == CSV && hasHeader ? Formats.formatCsvRow(names, ",") + "\n" : "");
        List<String> keys = createUniqueKeys(names);
        for (List<JsonElement> row : rows) {
            text.append(this == CSV ? formatCsvRow(row) : formatObject(keys, row)).append('\n');
        }
        return text.toString();
    }

    /** As in PostgreSQL, a lone null is a blank line, so that it differs from the empty string. */
    private static String formatCsvRow(List<JsonElement> row) {
        List<?> values = row.stream().map(ResultFormat::getText).toList();
        if (values.size() == 1 && values.getFirst() == null) {
            return "";
        }
        return values.equals(List.of("")) ? "\"\"" : Formats.formatCsvRow(values, ",");
    }

    /** A parser would keep one value of a repeated key, so a later one gets a suffix such as _1. */
    private static List<String> createUniqueKeys(List<String> names) {
        Set<String> keys = new LinkedHashSet<>();
        for (String name : names) {
            String key = name;
            for (int number = 1;
                    keys.contains(key) || (number > 1 && names.contains(key));
                    number++) {
                key = name + "_" + number;
            }
            keys.add(key);
        }
        return List.copyOf(keys);
    }

    private static String formatObject(List<String> names, List<JsonElement> row) {
        return IntStream.range(0, names.size())
                .mapToObj(index -> new JsonPrimitive(names.get(index)) + ":" + row.get(index))
                .collect(Collectors.joining(",", "{", "}"));
    }

    private static @Nullable String getText(JsonElement value) {
        return value.isJsonNull()
                ? null
                : value.isJsonPrimitive() ? value.getAsString() : value.toString();
    }
}
