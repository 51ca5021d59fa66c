package io.spotline.format.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.spotline.api.CsvOptions;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.OutputOptions;
import io.spotline.format.sink.LineFormat;
import io.spotline.format.sink.PartFileWriter;
import io.spotline.protocol.message.InputSplit;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvSplitsTest {
    private record Pair(String a, String b) {}

    private static final CsvFormat<Pair> FORMAT = new CsvFormat<>(Pair.class, CsvOptions.DEFAULT);
    private static final String[] TOKENS = {
        "x", "é", " ", ",", ",", "\"", "\"", "\n", "\n", "\r\n", "\r"
    };

    @Test
    void agreesWithFastCsvOnRandomTextAtEverySplitSize() throws IOException {
        Random random = new Random(1);
        int validCount = 0;
        for (int index = 0; index < 4000; index++) {
            String text =
                    (index % 10 == 0 ? "\n" : "")
                            + "a,b\n"
                            + generateText(random, random.nextInt(12));
            Optional<List<Pair>> expected = parseWithFastCsv(text);
            validCount += expected.filter(rows -> !rows.isEmpty()).isPresent() ? 1 : 0;
            for (int splitBytes : new int[] {1, 2, 3, 7, Integer.MAX_VALUE}) {
                assertThat(tryRead(text, splitBytes))
                        .as("splitBytes=%d %s", splitBytes, text)
                        .isEqualTo(expected);
            }
        }
        assertThat(validCount).isGreaterThan(200);
    }

    /** The files exceed the first two windows, so that both hypotheses are probed. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "1,2\n",
                "\"\",x\n",
                "5\",6\"\n",
                "\"1,2\n3,4\n\",\"\n5,6\"\r\n",
                "\"first\nsecond\",1\n",
                "\"\n\",\"\n\"\n",
                "\",\n\",\",\n\"\n",
                "x,\"\n,\"\n"
            })
    void readsRepeatedRowOfLargeFile(String row) throws IOException {
        String text = "a,b\n" + row.repeat(500_000 / row.length());

        assertSplitsMatchFastCsv(text, 20_011);
    }

    @Test
    void readsRandomRowsOfLargeFileAndRejectsDamagedOnes() throws IOException {
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(seed);
            StringBuilder text = new StringBuilder(generateFile(random, 300_000));
            assertSplitsMatchFastCsv(text.toString(), 9_001 + seed);

            text.insert(4 + random.nextInt(text.length() - 4), seed % 2 == 0 ? '"' : ',');
            assertThat(tryRead(text.toString(), 9_001).equals(parseWithFastCsv(text.toString())))
                    .as("seed=%d", seed)
                    .isTrue();
        }
    }

    /** Rows that are valid under both hypotheses alternate with long ranges without quotes. */
    @Test
    void readsSparseAmbiguousQuotes() throws IOException {
        List<String> rowFormats =
                List.of(
                        "%s",
                        "1,\",\"\n%s",
                        "x,\"\n%s\"\n",
                        "\",\n%s\",\",\n\"\n",
                        "\"\n%s,\",x\n",
                        "5\",6\n%s");
        for (int seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            StringBuilder text = new StringBuilder("a,b\n");
            while (text.length() < 2_000_000) {
                String line = "1," + "2".repeat(1 << random.nextInt(3, 20)) + "\n";
                String table =
                        line.repeat(random.nextInt(1 << random.nextInt(10, 21)) / line.length());
                text.append(rowFormats.get(random.nextInt(rowFormats.size())).formatted(table));
            }
            assertSplitsMatchFastCsv(text.toString(), random.nextInt(10_000, 300_000));
        }
    }

    @Test
    void splitsBgzfFile(@TempDir Path directory) throws IOException {
        String table =
                new Random(2)
                        .ints(100_000)
                        .mapToObj(value -> value + ",1\n")
                        .collect(Collectors.joining());
        String text = generateFile(new Random(1), 3_000_000) + "x,\"" + table + "\"\n" + table;
        Path file = directory.resolve("rows.gz");
        OutputOptions options =
                OutputOptions.DEFAULT.withCompression(OutputOptions.Compression.BGZF);
        try (PartFileWriter<String> writer =
                new PartFileWriter<>(file, LineFormat.createTextFormat(line -> line), options, 0)) {
            writer.writeRecord(text);
            writer.finishFile();
        }

        List<Pair> rows = new InMemoryObject(Files.readAllBytes(file)).readRecords(FORMAT, 10_007);

        assertThat(rows.equals(parseWithFastCsv(text).orElseThrow())).isTrue();
    }

    @Test
    void readsValuesThatSpanSeveralSplits() throws IOException {
        String prose = "1,\"" + "a line, of \"\"prose\"\", with commas\n".repeat(20_000) + "\"\n";
        String longLine = "2," + "x".repeat(600_000) + "\n";

        assertSplitsMatchFastCsv("a,b\n" + prose + longLine + prose + "3,4", 50_021);
    }

    @ParameterizedTest
    @ValueSource(strings = {"x,\"%s3,4\"\n", "\"%s\",x\n", "1,2\r\"\"\"%s\",x\n"})
    void splitsLateLongValueThatResemblesRows(String rowFormat) throws IOException {
        for (String line : List.of("1,2\n", "\"\",2\n")) {
            String table = line.repeat(128 << 10);
            assertSplitsMatchFastCsv(
                    "a,b\n".repeat(20_000) + rowFormat.formatted(table) + table, 50_021);
        }
    }

    /** Each run of quotes is at each position around the boundary between two blocks. */
    @ParameterizedTest
    @ValueSource(strings = {",\"%s\"\n", ",\"\"\"%s\"\n", ",\"\"\n%s"})
    void findsAnOpeningQuoteAtABlockBoundary(String rowFormat) throws IOException {
        String table = ("1," + "2".repeat(97) + "\n").repeat(6000);
        for (int shift = -3; shift <= 1; shift++) {
            int paddingBytes = QuoteSummaryCache.MAX_BLOCK_BYTES + shift - "a,b\n,".length();
            assertSplitsMatchFastCsv(
                    "a,b\n" + "x".repeat(paddingBytes) + rowFormat.formatted(table),
                    QuoteSummaryCache.MAX_BLOCK_BYTES + 400_000);
        }
    }

    @Test
    void splitsRowsWithoutQuotesBeyondTheRowLimit() throws IOException {
        int rowCount = LineReader.MAX_LINE_BYTES / 800;
        // The last quote could also open a value.
        String text = "a,b\n1,\"2,\"\n" + ("1," + "2".repeat(997) + "\n").repeat(rowCount);

        ObservedObject object = new ObservedObject(text);

        assertThat(object.readRecords(FORMAT, text.length() - 5000).size()).isEqualTo(rowCount + 1);
        // The search ends at the row limit, before it reaches this block.
        assertThat(object.openedOffsets).doesNotContain((long) QuoteSummaryCache.MAX_BLOCK_BYTES);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"1,2\n|1,%s\n", "1,\"2,\"\n|1,%s\n", "1,2\n|\"\",%s\n", "1,\",\"\n|1,%s\n"})
    void readsRowsWithoutQuotesABoundedNumberOfTimes(String firstRowAndRowFormat)
            throws IOException {
        String[] rows = firstRowAndRowFormat.formatted("2".repeat(997)).split("\\|", 2);
        String text = "a,b\n" + rows[0] + rows[1].repeat(20_000);
        ObservedObject object = new ObservedObject(text);

        assertThat(object.readRecords(FORMAT, 1 << 20).size()).isEqualTo(20_001);
        assertThat(object.readBytes).isLessThan(4L * text.length());
    }

    /** Each object has another ETag, so like two workers they share no cache of this process. */
    @Test
    void readsNoBlockThatAnotherWorkerHasSummarized() throws IOException {
        String table = ("1," + "2".repeat(997) + "\n").repeat(10_000);
        String text = "a,b\n" + table + "x,\"" + table + "\"\n" + table;
        ObservedObject first = new ObservedObject(text);
        ObservedObject second = new ObservedObject(text);
        first.readRecords(FORMAT, 1 << 20);
        second.annotationsByGroup.putAll(first.annotationsByGroup);

        assertThat(second.readRecords(FORMAT, 1 << 20).equals(parseWithFastCsv(text).orElseThrow()))
                .isTrue();
        assertThat(second.readBytes).isLessThan(first.readBytes - text.length() / 2);
    }

    private static final class ObservedObject extends InMemoryObject implements InputAnnotations {
        final Map<String, List<String>> annotationsByGroup = new HashMap<>();
        final List<Long> openedOffsets = new ArrayList<>();
        long readBytes;

        ObservedObject(String text) {
            super(text);
        }

        @Override
        public InputAnnotations getInputAnnotations() {
            return this;
        }

        @Override
        public List<String> listAnnotations(InputSplit object, String group) {
            return annotationsByGroup.getOrDefault(group, List.of());
        }

        @Override
        public void addAnnotation(InputSplit object, String group, String annotation) {
            annotationsByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(annotation);
        }

        @Override
        public InputStream openSource(InputSplit split, long offset) throws IOException {
            openedOffsets.add(offset);
            return new FilterInputStream(super.openSource(split, offset)) {
                @Override
                public int read(byte[] target, int targetOffset, int length) throws IOException {
                    int byteCount = super.read(target, targetOffset, length);
                    readBytes += Math.max(byteCount, 0);
                    return byteCount;
                }
            };
        }
    }

    @Test
    void splitsLongValueThatResemblesRows() throws IOException {
        String table = "1,2\n".repeat(128 << 10);
        assertSplitsMatchFastCsv("a,b\nx,\"" + table + "3,4\"\n", 50_021);
    }

    @ParameterizedTest
    @ValueSource(strings = {"|", "\t", "§", "||", "<->"})
    void readsAnySeparatorWithoutHeader(String separator) throws IOException {
        InMemoryObject object =
                new InMemoryObject("1;<©-;\n\"a;\nb\";NA\n;\"NA\";\n".replace(";", separator));
        CsvOptions options =
                CsvOptions.DEFAULT.withSeparator(separator).withoutHeader().withNullMarker("NA");

        for (int splitBytes = 1; splitBytes < 50; splitBytes++) {
            assertThat(object.readRecords(new CsvFormat<>(Pair.class, options), splitBytes))
                    .containsExactly(
                            new Pair("1", "<©-"),
                            new Pair("a" + separator + "\nb", null),
                            new Pair("", "NA"));
        }
    }

    @Test
    void keepsRowsOfEmptyValuesWithNullMarker() throws IOException {
        record Name(String a) {}
        CsvOptions options = CsvOptions.DEFAULT.withNullMarker("NA");

        assertThat(
                        new InMemoryObject("a,b\n,\n\n\"\",\"\"\nNA,NA\n")
                                .readRecords(new CsvFormat<>(Pair.class, options), 3))
                .containsExactly(new Pair("", ""), new Pair("", ""), new Pair(null, null));
        assertThat(
                        new InMemoryObject("a\n\"\"\n\nx\n")
                                .readRecords(new CsvFormat<>(Name.class, options), 3))
                .containsExactly(new Name(""), new Name("x"));
    }

    @Test
    void keepsQuotedEmptyValueOfSingleColumnWithoutHeader() throws IOException {
        record Name(String a) {}

        assertThat(
                        new InMemoryObject("\"\"\n\nx\n")
                                .readRecords(
                                        new CsvFormat<>(
                                                Name.class, CsvOptions.DEFAULT.withoutHeader())))
                .containsExactly(new Name(null), new Name("x"));
    }

    @Test
    void parsesDoublesAsTheJdkDoes() throws IOException {
        record Measurement(double value) {}
        Random random = new Random(1);
        List<String> numbers =
                new ArrayList<>(List.of("-0", "-0.0", "1.", ".5", "+1.5", "1e3", "1.5e3"));
        for (int index = 0; index < 50_000; index++) {
            String digits = Long.toString(random.nextLong() >> random.nextInt(64));
            numbers.add(
                    new StringBuilder(digits)
                            .insert(1 + random.nextInt(digits.length()), '.')
                            .toString());
        }

        assertThat(
                        new InMemoryObject("value\n" + String.join("\n", numbers))
                                .readRecords(
                                        new CsvFormat<>(Measurement.class, CsvOptions.DEFAULT)))
                .isEqualTo(
                        numbers.stream()
                                .map(text -> new Measurement(Double.parseDouble(text)))
                                .toList());
    }

    private static void assertSplitsMatchFastCsv(String text, int splitBytes) throws IOException {
        List<Pair> expected = parseWithFastCsv(text).orElseThrow();
        List<Pair> actual = new InMemoryObject(text).readRecords(FORMAT, splitBytes);

        assertThat(actual).hasSameSizeAs(expected);
        assertThat(actual.equals(expected)).as("splitBytes=%d", splitBytes).isTrue();
    }

    private static String generateFile(Random random, int length) {
        StringBuilder text = new StringBuilder("a,b\n");
        int quotePeriod = 1 << (3 * random.nextInt(5));
        while (text.length() < length) {
            for (String terminator : List.of(",", random.nextInt(20) == 0 ? "\r" : "\n")) {
                text.append(
                                random.nextInt(quotePeriod) == 0
                                        ? '"'
                                                + generateText(random, random.nextInt(9))
                                                        .replace("\"", "\"\"")
                                                + '"'
                                        : random.nextInt(1000)
                                                + (random.nextInt(10 * quotePeriod) == 0
                                                        ? "\""
                                                        : ""))
                        .append(terminator);
            }
        }
        return text.toString();
    }

    private static String generateText(Random random, int tokenCount) {
        StringBuilder text = new StringBuilder();
        random.ints(tokenCount, 0, TOKENS.length).forEach(index -> text.append(TOKENS[index]));
        return text.toString();
    }

    private static Optional<List<Pair>> tryRead(String text, int splitBytes) throws IOException {
        try {
            return Optional.of(
                    new InMemoryObject(text.getBytes(UTF_8)).readRecords(FORMAT, splitBytes));
        } catch (MalformedRecordException _) {
            return Optional.empty();
        }
    }

    /** Returns the rows as releases up to 0.2.0 read them, or empty for an invalid file. */
    private static Optional<List<Pair>> parseWithFastCsv(String text) {
        List<Pair> rows = new ArrayList<>();
        try {
            for (CsvRecord record :
                    CsvReader.builder()
                            .allowUnclosedQuote(false)
                            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                            .ofCsvRecord(text)) {
                List<String> values = record.getFields();
                if (values.stream().allMatch(String::isEmpty)
                        || (values.size() == 1 && values.getFirst().isBlank())) {
                    continue;
                }
                if (values.size() != 2) {
                    return Optional.empty();
                }
                rows.add(
                        new Pair(
                                values.get(0).isEmpty() ? null : values.get(0),
                                values.get(1).isEmpty() ? null : values.get(1)));
            }
        } catch (CsvParseException _) {
            return Optional.empty();
        }
        return Optional.of(rows.subList(1, rows.size()));
    }
}
