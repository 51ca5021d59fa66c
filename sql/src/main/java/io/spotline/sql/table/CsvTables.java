package io.spotline.sql.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import io.spotline.api.BinarySignatures;
import io.spotline.api.FileSplit;
import io.spotline.api.MalformedRecordException;
import io.spotline.sql.function.Casts;
import io.spotline.sql.function.ScalarFunctions;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.SqlType.Scalar;
import io.spotline.sql.plan.Table;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * {@code read_csv}. The types come from a sample, and a later value of another type is an error.
 */
final class CsvTables {
    private static final int SAMPLED_FILE_COUNT = 8;
    private static final int SAMPLE_BYTES = 1 << 20;

    // Where semicolons separate fields, 1.200 can mean 1200.
    private static final Pattern GROUPED_DIGITS = Pattern.compile("-?[1-9]\\d{0,2}\\.\\d{3}");

    private record Sample(String text, boolean isComplete) {}

    private final Table.Format.Csv format;
    private final Map<String, Scalar> typesByName = new LinkedHashMap<>();
    // The columns with a blank or a quoted value. A blank one is null for every type but text.
    private final Set<String> blankValueNames = new HashSet<>();
    private long sampledRowCount;
    private List<String> firstRow = List.of();
    private boolean hasEmptyRow;

    private CsvTables(Table.Format.Csv format) {
        this.format = format;
    }

    static Supplier<Plan.Project> inspectFiles(InputFiles files, TableArguments arguments) {
        List<Sample> samples =
                files.selectNonEmpty(SAMPLED_FILE_COUNT).inspectFiles(CsvTables::readSample);
        String firstLine =
                samples.stream()
                        .flatMap(sample -> sample.text.lines())
                        .filter(line -> !line.isBlank())
                        .findFirst()
                        .orElseThrow(() -> new QueryException(files.glob() + " is empty"));
        String separator =
                arguments
                        .findText("delim")
                        .map(text -> text.replace("\\t", "\t"))
                        .orElseGet(() -> detectSeparator(firstLine));
        if (!separator.matches("[^\"\r\n]+")) {
            throw new QueryException("delim must not be empty, a quote or a line break");
        }
        Optional<String> nullMarker = arguments.findText("nullstr");
        boolean hasHeader = arguments.getFlag("header", true);
        boolean skipsEmptyRows = arguments.getFlag("skip_empty_rows", false);
        if (skipsEmptyRows && (nullMarker.isPresent() || !hasHeader)) {
            throw new QueryException("skip_empty_rows requires a header, and excludes nullstr");
        }
        CsvTables tables =
                new CsvTables(
                        new Table.Format.Csv(
                                separator, hasHeader, nullMarker.orElse(""), skipsEmptyRows));
        samples.forEach(tables::addSample);
        if (!arguments.options().containsKey("header") && !tables.hasEvidentHeader()) {
            throw new QueryException(
                    "the first line could be data: %.100s; add header => true if it has the column names, and otherwise header => false"
                            .formatted(firstLine));
        } else if (tables.hasEmptyRow
                && hasHeader
                && nullMarker.isEmpty()
                && !arguments.options().containsKey("skip_empty_rows")) {
            throw new QueryException(
                    "a line has only separators; add skip_empty_rows => true if it is padding, or skip_empty_rows => false if it is a row of nulls");
        }
        boolean isAllText = arguments.getFlag("all_varchar", false);
        tables.typesByName.replaceAll(
                (_, type) -> isAllText || type == Scalar.UNKNOWN ? Scalar.VARCHAR : type);
        double rowCount =
                files.estimateRowCount(
                        samples.stream().mapToDouble(sample -> sample.text.length()).sum()
                                / (double) Math.max(1, tables.sampledRowCount));
        return () -> tables.planScan(files.glob(), rowCount);
    }

    /** Returns whether there are named columns other than text, and none could hold its name. */
    private boolean hasEvidentHeader() {
        boolean hasTypedColumn = false;
        for (Map.Entry<String, Scalar> column : typesByName.entrySet()) {
            String name = column.getKey().strip();
            Scalar type = column.getValue();
            if (name.isEmpty()
                    || name.equals(format.nullMarker())
                    || type == Scalar.VARCHAR
                    || type == Scalar.UNKNOWN) {
                continue;
            }
            if (TextTypes.widenType(type, name) != Scalar.VARCHAR) {
                return false;
            }
            hasTypedColumn = true;
        }
        return hasTypedColumn;
    }

    /**
     * Writers that quote everything write null as {@code ""}, as all do in a file of one column.
     */
    private boolean hasQuotedNulls() {
        return format.nullMarker().isEmpty()
                && (firstRow.size() == 1 || firstRow.stream().allMatch(CsvTables::isQuoted));
    }

    private static boolean isQuoted(String markedField) {
        return markedField.charAt(0) == '"';
    }

    private static Sample readSample(FileSplit file) throws IOException {
        try (InputStream input = file.openContent()) {
            byte[] bytes = input.readNBytes(SAMPLE_BYTES);
            BinarySignatures.rejectBinaryContent(bytes, bytes.length);
            return new Sample(
                    new String(bytes, UTF_8).replaceFirst("^\uFEFF", ""),
                    bytes.length < SAMPLE_BYTES);
        }
    }

    private static String detectSeparator(String line) {
        String unquoted = line.replaceAll("\"[^\"]*\"", "");
        return unquoted.contains("\t")
                ? "\t"
                : Stream.of(",", ";", "|")
                        .min(
                                Comparator.comparingInt(
                                        separator -> unquoted.replace(separator, "").length()))
                        .orElseThrow();
    }

    private void addSample(Sample sample) {
        List<List<String>> rows = new ArrayList<>();
        // Marks each field with whether it is quoted.
        FieldModifier markQuotes =
                new FieldModifier() {
                    @Override
                    public String modify(long line, int index, boolean isQuoted, String field) {
                        return (isQuoted ? '"' : ' ') + field;
                    }
                };
        try (CsvReader<CsvRecord> reader =
                CsvReader.builder()
                        .fieldSeparator(format.separator())
                        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                        .allowUnclosedQuote(true)
                        .build(
                                CsvRecordHandler.of(builder -> builder.fieldModifier(markQuotes)),
                                sample.text)) {
            for (CsvRecord record : reader) {
                List<String> row = record.getFields();
                if (row.stream().anyMatch(field -> !field.substring(1).isBlank())) {
                    rows.add(row);
                } else {
                    hasEmptyRow |= row.size() > 1 && !rows.isEmpty();
                }
            }
        } catch (CsvParseException | IOException exception) {
            throw new MalformedRecordException("cannot parse the start of a file: " + exception);
        }
        if (!sample.isComplete && rows.size() > 1) {
            rows.removeLast();
        }
        if (rows.isEmpty()) {
            return;
        }
        firstRow = firstRow.isEmpty() ? rows.getFirst() : firstRow;
        List<String> names =
                format.hasHeader()
                        ? rows.removeFirst().stream().map(field -> field.substring(1)).toList()
                        : IntStream.rangeClosed(1, rows.getFirst().size())
                                .mapToObj(number -> "column" + number)
                                .toList();
        if (new HashSet<>(names).size() < names.size()) {
            throw new QueryException(
                    "the header repeats a name: %.300s; if it is data, add header => false"
                            .formatted(names));
        } else if (!typesByName.isEmpty() && !typesByName.keySet().equals(new HashSet<>(names))) {
            throw new QueryException(
                    "the files have different columns: %.200s and %.200s"
                            .formatted(typesByName.keySet(), names));
        }
        names.forEach(name -> typesByName.putIfAbsent(name, Scalar.UNKNOWN));
        sampledRowCount += rows.size();
        for (List<String> row : rows) {
            for (int index = 0; index < Math.min(row.size(), names.size()); index++) {
                addValue(names.get(index), row.get(index));
            }
        }
    }

    private void addValue(String name, String markedField) {
        String text = markedField.substring(1);
        if (isQuoted(markedField) || firstRow.size() == 1) {
            blankValueNames.add(name);
        }
        if (markedField.equals(" " + format.nullMarker())) {
            return;
        } else if (text.isBlank()) {
            blankValueNames.add(name);
        } else if (format.separator().equals(";") && GROUPED_DIGITS.matcher(text).matches()) {
            typesByName.put(name, Scalar.VARCHAR);
        } else {
            typesByName.computeIfPresent(
                    name, (_, type) -> TextTypes.widenType(type, text.strip()));
        }
    }

    private static Expression replaceEmptyText(Expression text) {
        return ScalarFunctions.createCall("nullif", List.of(text, Literal.createText("")));
    }

    private Plan.Project planScan(String glob, double rowCount) {
        List<Table.StoredColumn> stored = new ArrayList<>();
        List<Column> columns = new ArrayList<>();
        List<Assignment> outputs = new ArrayList<>();
        typesByName.forEach(
                (name, type) -> {
                    boolean isCast =
                            type != Scalar.VARCHAR
                                    && (type == Scalar.TIMESTAMP || blankValueNames.contains(name));
                    SqlType storedType = isCast ? Scalar.VARCHAR : type.toExternal();
                    Column column = new Column(name, storedType);
                    stored.add(new Table.StoredColumn(name, storedType, true));
                    columns.add(column);
                    Expression value = Casts.fromExternal(column);
                    if (isCast) {
                        value =
                                Casts.castValue(
                                        replaceEmptyText(
                                                ScalarFunctions.createCall(
                                                        "btrim", List.of(column))),
                                        type);
                    } else if (type == Scalar.VARCHAR && hasQuotedNulls()) {
                        value = replaceEmptyText(column);
                    }
                    outputs.add(
                            new Assignment(
                                    new Column(
                                            name.isBlank()
                                                    ? "column" + columns.size()
                                                    : name.strip(),
                                            type),
                                    value));
                });
        return new Plan.Project(
                new Plan.Scan(new Table(glob, format, stored, rowCount), columns, List.of()),
                outputs);
    }
}
