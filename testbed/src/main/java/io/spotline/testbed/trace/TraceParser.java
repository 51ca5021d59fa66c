package io.spotline.testbed.trace;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.spotline.testbed.trace.TraceEvent.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** Parses a trace in RFC 4180 form. Columns are found by name, and others are ignored. */
final class TraceParser {
    private static final List<String> COLUMN_NAMES = List.of(Trace.HEADER.split(","));

    private final List<TraceEvent> events = new ArrayList<>();
    private List<String> header = List.of();

    private TraceParser() {}

    /** Throws {@link IllegalArgumentException}, naming the line, if {@code text} is malformed. */
    static List<TraceEvent> parseEvents(String text, String sourceName) {
        TraceParser parser = new TraceParser();
        long lineNumber = 1;
        try {
            for (CsvRecord row :
                    CsvReader.builder()
                            .allowUnclosedQuote(false)
                            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                            .ofCsvRecord(text.replaceFirst("^\\uFEFF", ""))) {
                lineNumber = row.getStartingLineNumber();
                parser.addRow(row.getFields().stream().map(String::strip).toList());
            }
            if (parser.header.isEmpty()) {
                throw new IllegalArgumentException(
                        "the file is empty; expected the header '" + Trace.HEADER + "'");
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    sourceName + ", line " + lineNumber + ": " + e.getMessage(), e);
        } catch (CsvParseException e) {
            throw new IllegalArgumentException(
                    sourceName + ", after line " + lineNumber + ": invalid CSV; check the quotes",
                    e);
        }
        return parser.events;
    }

    private void addRow(List<String> fields) {
        if (fields.stream().allMatch(String::isEmpty)) {
            return;
        }
        if (header.isEmpty()) {
            header = parseHeader(fields);
            return;
        }
        if (fields.size() != header.size()) {
            throw new IllegalArgumentException(
                    "expected %d fields as in the header, found %d"
                            .formatted(header.size(), fields.size()));
        }
        TraceEvent event =
                parseEvent(COLUMN_NAMES.stream().map(header::indexOf).map(fields::get).toList());
        if (!events.isEmpty() && event.timeSeconds() < events.getLast().timeSeconds()) {
            throw new IllegalArgumentException(
                    "time_s=%s precedes the previous row's %s; sort the rows by time_s"
                            .formatted(event.timeSeconds(), events.getLast().timeSeconds()));
        }
        events.add(event);
    }

    private static List<String> parseHeader(List<String> fields) {
        List<String> names = fields.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
        if (COLUMN_NAMES.stream().anyMatch(name -> Collections.frequency(names, name) != 1)) {
            throw new IllegalArgumentException(
                    "expected a comma-separated header that has each of %s once, found '%.200s'"
                            .formatted(COLUMN_NAMES, String.join(",", fields)));
        }
        return names;
    }

    /** {@code fields} are in the order of {@link #COLUMN_NAMES}. */
    private static TraceEvent parseEvent(List<String> fields) {
        Kind kind = parseKind(fields.get(1));
        int target = kind.hasTarget() ? parseTarget(fields.get(2)) : 0;
        if (kind == Kind.PRICE && target >= Trace.POOL_COUNT) {
            throw new IllegalArgumentException(
                    "target=" + target + " is not a pool; expected 0 to " + (Trace.POOL_COUNT - 1));
        }
        double value = kind.hasValue() ? parseNumber("value", fields.get(3)) : 0;
        return new TraceEvent(parseNumber("time_s", fields.get(0)), kind, target, value);
    }

    private static Kind parseKind(String name) {
        for (Kind kind : Kind.values()) {
            if (kind.getName().equals(name)) {
                return kind;
            }
        }
        throw new IllegalArgumentException(
                "unknown event '%s'; expected one of %s"
                        .formatted(name, Arrays.stream(Kind.values()).map(Kind::getName).toList()));
    }

    private static int parseTarget(String text) {
        // pandas writes the integers of a column with empty cells as "3.0".
        if (!text.matches("\\d{1,9}(\\.0*)?")) {
            throw new IllegalArgumentException(
                    "target='" + text + "' is not a non-negative integer");
        }
        return (int) Double.parseDouble(text);
    }

    private static double parseNumber(String columnName, String text) {
        if (!text.matches("(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,2})?")) {
            throw new IllegalArgumentException(
                    columnName + "='" + text + "' is not a non-negative number");
        }
        return Double.parseDouble(text);
    }
}
