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
import io.spotline.sql.function.ScalarFunctions;
import io.spotline.sql.function.TextTypes;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.SqlType.Scalar;
import io.spotline.sql.plan.Table;
import io.spotline.sql.runtime.TextValues;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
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
    private static final int MAX_FIELD_COUNT = 1 << 20;

    // Where semicolons separate fields, 1.200 can mean 1200.
    private static final Pattern GROUPED_DIGITS = Pattern.compile("-?[1-9]\\d{0,2}\\.\\d{3}");
    private static final Pattern DECIMAL_COMMA =
            Pattern.compile("[-+]?(0|[1-9]\\d*+(\\.\\d{3})*+),\\d++([eE][-+]?\\d++)?");
    // 2310009E13 is the name of a gene, 1E2 that of a well, and +15555550100 a telephone number.
    private static final Pattern NUMERIC_IDENTIFIER =
            Pattern.compile("[1-9](\\d+[eE]|E)\\d+|\\+[1-9]\\d{7,14}");

    record Sample(String text, boolean isComplete) {
        boolean hasRows() {
            return !isComplete || text.strip().lines().skip(1).findAny().isPresent();
        }
    }

    private final Table.Format.Csv format;
    private final Map<String, SqlType> typesByName = new LinkedHashMap<>();
    // The values that are numbers only if their column has other numbers, by column.
    private final Map<String, List<String>> ambiguousValuesByName = new HashMap<>();
    // Why a column is unreadable if it is numeric: it has a null marker or a decimal comma.
    private final Map<String, String> refusalsByName = new HashMap<>();
    private final Map<String, TextSample> textSamplesByName = new HashMap<>();
    private long sampledRowCount;
    // Of the names or, without them, of all sampled values.
    private boolean hasUnquotedField;
    private boolean hasOptionalQuotes;
    private boolean hasEmptyRow;

    private CsvTables(Table.Format.Csv format) {
        this.format = format;
    }

    static Supplier<Plan.Project> inspectFiles(InputFiles files, TableArguments arguments) {
        List<Sample> samples = readSamples(files);
        String firstLine =
                samples.stream()
                        .flatMap(sample -> sample.text.lines())
                        .filter(line -> !line.isBlank())
                        .findFirst()
                        .orElseThrow(() -> new QueryException(files.glob() + " is empty"));
        boolean hasHeader = arguments.getFlag("header", true);
        String separator =
                arguments
                        .findText("delim")
                        .map(text -> text.replace("\\t", "\t"))
                        .orElseGet(
                                () ->
                                        hasHeader
                                                ? CsvSeparators.detectInHeader(firstLine)
                                                : CsvSeparators.detectInRows(
                                                        samples.stream()
                                                                .filter(
                                                                        sample ->
                                                                                !sample.text
                                                                                        .isBlank())
                                                                .findFirst()
                                                                .orElseThrow()));
        if (!separator.matches("[^\"\r\n]+")) {
            throw new QueryException("delim must not be empty, a quote or a line break");
        }
        Optional<String> nullMarker = arguments.findText("nullstr");

        boolean skipsEmptyRows = arguments.getFlag("skip_empty_rows", false);
        if (skipsEmptyRows && (nullMarker.isPresent() || !hasHeader)) {
            throw new QueryException("skip_empty_rows requires a header, and excludes nullstr");
        }
        CsvTables tables =
                new CsvTables(
                        new Table.Format.Csv(
                                separator,
                                hasHeader,
                                nullMarker.orElse(""),
                                skipsEmptyRows,
                                separator.equals("\t") && !firstLine.startsWith("\"")));
        samples.forEach(tables::addSample);
        tables.addAmbiguousValues();
        tables.applyRefusals();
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
        if (hasHeader) {
            tables.compareHeaders(
                    files.selectNonEmpty(Integer.MAX_VALUE).skipFiles(samples.size()));
        }
        if (arguments.getFlag("all_varchar", false)) {
            tables.typesByName.replaceAll((_, _) -> Scalar.VARCHAR);
            tables.textSamplesByName.clear();
        }
        double rowCount =
                files.estimateRowCount(
                        samples.stream().mapToDouble(sample -> sample.text.length()).sum()
                                / (double) Math.max(1, tables.sampledRowCount));
        return () -> tables.planScan(files.glob(), rowCount);
    }

    /** Returns whether there are named columns other than text, and none could hold its name. */
    private boolean hasEvidentHeader() {
        boolean hasTypedColumn = false;
        for (Map.Entry<String, SqlType> column : typesByName.entrySet()) {
            String name = column.getKey().strip();
            SqlType type = column.getValue();
            if (name.isEmpty()
                    || name.equals(format.nullMarker())
                    || type == Scalar.VARCHAR
                    || type == Scalar.UNKNOWN
                    || type instanceof SqlType.Unreadable) {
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
     * Writers that quote everything write null as {@code ""}. The reader decides for one column.
     */
    private boolean hasQuotedNulls() {
        return format.nullMarker().isEmpty()
                && typesByName.size() > 1
                && hasOptionalQuotes
                && !hasUnquotedField;
    }

    private void addQuoting(List<String> markedFields) {
        for (String field : markedFields) {
            String text = field.substring(1);
            hasUnquotedField |= !isQuoted(field);
            hasOptionalQuotes |=
                    isQuoted(field)
                            && !text.isEmpty()
                            && Stream.of(format.separator(), "\"", "\n", "\r")
                                    .noneMatch(text::contains);
        }
    }

    /** Spreadsheets save columns that were once used. They would repeat the empty name. */
    private static void removeUnusedColumns(List<List<String>> rows) {
        List<String> header = rows.getFirst();
        int[] indexes =
                IntStream.range(0, header.size())
                        .filter(index -> isBlank(header.get(index)))
                        .toArray();
        boolean areUnused =
                rows.stream()
                        .allMatch(
                                row ->
                                        IntStream.of(indexes)
                                                .allMatch(
                                                        index ->
                                                                index >= row.size()
                                                                        || isBlank(
                                                                                row.get(index))));
        if (indexes.length > 1 && areUnused) {
            rows.replaceAll(
                    row ->
                            IntStream.range(0, Math.min(row.size(), header.size()))
                                    .filter(index -> !isBlank(header.get(index)))
                                    .mapToObj(row::get)
                                    .toList());
        }
    }

    private static boolean isBlank(String markedField) {
        return markedField.substring(1).isBlank();
    }

    private static boolean isQuoted(String markedField) {
        return markedField.charAt(0) == '"';
    }

    /** Returns the start of each of the first files. Those with only a header do not count. */
    static List<Sample> readSamples(InputFiles files) {
        List<Sample> samples = new ArrayList<>();
        InputFiles remaining = files.selectNonEmpty(Integer.MAX_VALUE);
        for (int missingCount = SAMPLED_FILE_COUNT;
                missingCount > 0 && !remaining.objects().isEmpty(); ) {
            int batchCount =
                    samples.isEmpty() ? SAMPLED_FILE_COUNT : InputFiles.MAX_CONCURRENT_READ_COUNT;
            for (Sample sample :
                    remaining.selectNonEmpty(batchCount).inspectFiles(CsvTables::readSample)) {
                if (missingCount > 0) {
                    samples.add(sample);
                    missingCount -= sample.hasRows() ? 1 : 0;
                }
            }
            remaining = remaining.skipFiles(batchCount);
        }
        return samples;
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

    private CsvReader.CsvReaderBuilder configureReader() {
        return CsvReader.builder()
                .fieldSeparator(format.separator())
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(true);
    }

    /** The reader would ignore a column that the sampled files lack. */
    private void compareHeaders(InputFiles files) {
        files.inspectFiles(
                file -> {
                    try (InputStream input = file.openContent();
                            CsvReader<CsvRecord> reader =
                                    configureReader()
                                            .detectBomHeader(true)
                                            .build(
                                                    CsvRecordHandler.of(
                                                            builder ->
                                                                    builder.maxFields(
                                                                            MAX_FIELD_COUNT)),
                                                    input)) {
                        List<String> names =
                                reader.stream()
                                        .map(CsvRecord::getFields)
                                        .filter(
                                                fields ->
                                                        !fields.stream().allMatch(String::isBlank))
                                        .findFirst()
                                        .orElse(List.copyOf(typesByName.keySet()));
                        checkNames(names, " of " + file.getFileUri());
                        return names.size();
                    } catch (CsvParseException exception) {
                        throw new MalformedRecordException("cannot parse the header: " + exception);
                    }
                });
    }

    private void checkNames(List<String> names, String origin) {
        Set<String> usedNames = new HashSet<>(names);
        if (names.stream().filter(String::isBlank).count() > 1) {
            usedNames.removeIf(String::isBlank);
        }
        if (!typesByName.isEmpty() && !typesByName.keySet().equals(usedNames)) {
            throw new QueryException(
                    "the files have different columns: %.200s and %.200s%s"
                            .formatted(typesByName.keySet(), names, origin));
        }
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
                configureReader()
                        .build(
                                CsvRecordHandler.of(
                                        builder ->
                                                builder.fieldModifier(markQuotes)
                                                        .maxFields(MAX_FIELD_COUNT)),
                                sample.text)) {
            for (CsvRecord record : reader) {
                List<String> row = record.getFields();
                if (row.stream().anyMatch(field -> !isBlank(field))) {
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
        if (format.hasHeader()) {
            removeUnusedColumns(rows);
            addQuoting(typesByName.isEmpty() ? rows.getFirst() : List.of());
        } else {
            rows.forEach(this::addQuoting);
        }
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
        }
        checkNames(names, "");
        names.forEach(name -> typesByName.putIfAbsent(name, Scalar.UNKNOWN));
        sampledRowCount += rows.size();
        for (List<String> row : rows) {
            for (int index = 0; index < Math.min(row.size(), names.size()); index++) {
                addValue(names.get(index), row.get(index));
            }
        }
    }

    private void addValue(String name, String markedField) {
        String text = markedField.substring(1).strip();
        if (text.isEmpty() || markedField.equals(" " + format.nullMarker())) {
            return;
        }
        textSamplesByName.computeIfAbsent(name, _ -> new TextSample()).addValue(text);
        if (TextValues.isNullMarker(text)) {
            refusalsByName.computeIfAbsent(name, _ -> describeNullMarker(markedField));
        } else if (format.separator().equals(";") && DECIMAL_COMMA.matcher(text).matches()) {
            refusalsByName.computeIfAbsent(
                    name,
                    _ ->
                            "%.80s has a decimal comma; add all_varchar => true, and write replace(value, ',', '.')::DOUBLE"
                                    .formatted(text));
            typesByName.computeIfPresent(name, (_, type) -> TextTypes.widenType(type, "0.5"));
        } else if (hasGroupedDigits(text) || NUMERIC_IDENTIFIER.matcher(text).matches()) {
            ambiguousValuesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(text);
        } else {
            typesByName.computeIfPresent(name, (_, type) -> TextTypes.widenType(type, text));
        }
    }

    /** There is one {@code nullstr}, and it applies to no quoted field. */
    private String describeNullMarker(String markedField) {
        String marker = markedField.substring(1);
        return isQuoted(markedField) || !format.nullMarker().isEmpty()
                ? "it has numbers and %s%s; add all_varchar => true, and cast it"
                        .formatted(isQuoted(markedField) ? "a quoted " : "", marker)
                : "it has numbers and %1$s; add nullstr => '%1$s' if that is null, and otherwise all_varchar => true"
                        .formatted(marker);
    }

    private boolean hasGroupedDigits(String text) {
        return format.separator().equals(";") && GROUPED_DIGITS.matcher(text).matches();
    }

    /** Only another fraction shows that a point is decimal. */
    private void addAmbiguousValues() {
        ambiguousValuesByName.forEach(
                (name, texts) ->
                        typesByName.computeIfPresent(
                                name,
                                (_, type) ->
                                        type == Scalar.DOUBLE
                                                        || (type.isNumeric()
                                                                && texts.stream()
                                                                        .noneMatch(
                                                                                this
                                                                                        ::hasGroupedDigits))
                                                ? texts.stream()
                                                        .reduce(
                                                                type,
                                                                TextTypes::widenType,
                                                                (first, _) -> first)
                                                : Scalar.VARCHAR));
    }

    /**
     * As text, numbers would sort wrongly, and as null, a marker could lose its meaning. A column
     * of only markers stays UNKNOWN, so that a later number is an error.
     */
    private void applyRefusals() {
        refusalsByName.forEach(
                (name, cause) ->
                        typesByName.computeIfPresent(
                                name,
                                (_, type) ->
                                        type.isNumeric()
                                                ? new SqlType.Unreadable(cause)
                                                : type == Scalar.UNKNOWN ? type : Scalar.VARCHAR));
    }

    private static Expression replaceEmptyText(Expression text) {
        return ScalarFunctions.createCall("nullif", List.of(text, Literal.createText("")));
    }

    private Plan.Project planScan(String glob, double rowCount) {
        List<Table.StoredColumn> stored = new ArrayList<>();
        List<Column> columns = new ArrayList<>();
        List<Assignment> outputs = new ArrayList<>();
        typesByName.forEach(
                (name, storedType) -> {
                    SqlType type = storedType == Scalar.UNKNOWN ? Scalar.VARCHAR : storedType;
                    Column column = new Column(name, type);
                    stored.add(new Table.StoredColumn(name, storedType, true));
                    columns.add(column);
                    Expression value = column;
                    if (type == Scalar.VARCHAR && hasQuotedNulls()) {
                        value = replaceEmptyText(column);
                    }
                    String outputName = name.isBlank() ? "column" + columns.size() : name.strip();
                    TextSample sample = textSamplesByName.getOrDefault(name, new TextSample());
                    outputs.add(new Assignment(sample.createColumn(outputName, type), value));
                });
        return new Plan.Project(
                new Plan.Scan(new Table(glob, format, stored, rowCount), columns, List.of()),
                outputs);
    }
}
