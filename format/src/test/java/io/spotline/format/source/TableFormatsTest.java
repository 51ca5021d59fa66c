package io.spotline.format.source;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.CsvOptions;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.TsvOptions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableFormatsTest {
    private record Sample(int sampleId, String name) {}

    private record Scalars(
            long a, short b, Byte c, double d, Float e, boolean f, char g, DayOfWeek h, byte[] i) {}

    private record Longs(long first, long second) {}

    private record Integers(long first, int second) {}

    private record BoxedIntegers(long first, Integer second) {}

    private record Texts(byte[] first, byte[] second, byte[] third) {}

    private record Nested(List<String> names) {}

    @Test
    void parsesEveryScalarType() throws IOException {
        String line = "-9223372036854775808\t+7\t.\t1e-3\t0.5\tTRUE\té\tMONDAY\tACGT\n";

        assertThat(
                        new InMemoryObject(line)
                                .readRecords(new TsvFormat<>(Scalars.class, TsvOptions.DEFAULT)))
                .usingRecursiveFieldByFieldElementComparator()
                .containsExactly(
                        new Scalars(
                                Long.MIN_VALUE,
                                (short) 7,
                                null,
                                0.001,
                                0.5f,
                                true,
                                'é',
                                DayOfWeek.MONDAY,
                                new byte[] {'A', 'C', 'G', 'T'}));
    }

    @ParameterizedTest
    @CsvSource({"int, 253", "int, 252", "String, 253", "long, 127", "double, 127", "int, 1"})
    void parsesTheWidestRecords(String typeName, int componentCount, @TempDir Path directory)
            throws Exception {
        String components =
                IntStream.range(1, componentCount)
                        .mapToObj(index -> ", " + typeName + " c" + index)
                        .collect(joining());
        Path source =
                Files.writeString(
                        directory.resolve("Row.java"), "record Row(int c0" + components + ") {}");
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString()))
                .isZero();
        String line =
                IntStream.range(0, componentCount)
                        .mapToObj(Integer::toString)
                        .collect(joining("\t", "", "\n"));
        List<String> expectedFields =
                IntStream.range(0, componentCount)
                        .mapToObj(index -> "c" + index + "=" + index)
                        .toList();

        try (var loader = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
            var format =
                    new TsvFormat<>(
                            loader.loadClass("Row").asSubclass(Record.class), TsvOptions.DEFAULT);

            assertThat(new InMemoryObject(line.repeat(3)).readRecords(format))
                    .hasSize(3)
                    .allSatisfy(row -> assertThat(row.toString()).contains(expectedFields));
        }
    }

    @Property(tries = 20)
    void splitsRowsOfAnyLengthAndBytes(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        // The neighbors of tab and line feed, also with the high bit.
        byte[] alphabet = {0, 8, 11, 'a', 'b', 'c', (byte) 0x89, (byte) 0x8a, (byte) 0xff};
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        // Control bytes at the start would identify a binary file.
        content.writeBytes("\n".repeat(10_000).getBytes(US_ASCII));
        List<Texts> expected = new ArrayList<>();
        while (content.size() < 70_000) {
            byte[][] fields = new byte[3][];
            for (int index = 0; index < fields.length; index++) {
                fields[index] = new byte[1 + random.nextInt(40)];
                for (int offset = 0; offset < fields[index].length; offset++) {
                    fields[index][offset] = alphabet[random.nextInt(alphabet.length)];
                }
                content.writeBytes(fields[index]);
                String end = List.of("\n", "\r\n", "\n\n", "\n  \r\n").get(random.nextInt(4));
                content.writeBytes((index < 2 ? "\t" : end).getBytes(US_ASCII));
            }
            expected.add(new Texts(fields[0], fields[1], fields[2]));
        }

        List<Texts> rows =
                new InMemoryObject(content.toByteArray())
                        .readRecords(
                                new TsvFormat<>(Texts.class, TsvOptions.DEFAULT),
                                500 + random.nextInt(100_000));

        Function<Texts, String> formatRow =
                row -> Arrays.deepToString(new byte[][] {row.first, row.second, row.third});
        assertThat(rows.stream().map(formatRow).toList())
                .isEqualTo(expected.stream().map(formatRow).toList());
    }

    /** The padding keeps the rows away from the end of the buffer, where no fast path applies. */
    @Property(tries = 300)
    void parsesRowsOfOnlyIntegersLikeOtherRows(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        List<String> prefixes = List.of("", "", "", "", "-", "-", "+", " ", "--", "\"");
        List<String> suffixes = List.of("", "", "", "", "", "", "", "", " ", "\r", "\t", ":", "é");
        StringBuilder text = new StringBuilder();
        for (String separator : List.of("\t", random.nextBoolean() ? "\n" : "\r\n")) {
            text.append(prefixes.get(random.nextInt(prefixes.size())));
            random.ints(separator.equals("\t") ? random.nextInt(21) : 1 + random.nextInt(11), 0, 10)
                    .forEach(text::append);
            text.append(suffixes.get(random.nextInt(suffixes.size()))).append(separator);
        }
        InMemoryObject object = new InMemoryObject(text + "1\t-2\n".repeat(10));

        assertThat(describeRows(object, Integers.class))
                .isEqualTo(describeRows(object, BoxedIntegers.class).replace("Boxed", ""));
    }

    private static String describeRows(InMemoryObject object, Class<?> type) throws IOException {
        try {
            return object.readRecords(new TsvFormat<>(type, TsvOptions.DEFAULT)).toString();
        } catch (MalformedRecordException exception) {
            return String.valueOf(exception.getMessage());
        }
    }

    @Test
    void parsesIntegersOfEveryLengthAndRejectsEveryOtherByte() throws IOException {
        for (int length = 1; length <= 19; length++) {
            String digits = "9081726354453627180".substring(0, length);
            long value = Long.parseLong(digits);
            String line = digits + "\t" + digits;
            assertThat(
                            new InMemoryObject(line + "\n" + line)
                                    .readRecords(new TsvFormat<>(Longs.class, TsvOptions.DEFAULT)))
                    .containsExactly(new Longs(value, value), new Longs(value, value));
            for (int index = 0; index < length; index++) {
                for (char other : "/:a\u007fé".toCharArray()) {
                    StringBuilder invalid = new StringBuilder(digits);
                    invalid.setCharAt(index, other);
                    InMemoryObject object = new InMemoryObject("1234567890\t" + invalid);
                    assertThatThrownBy(
                                    () ->
                                            object.readRecords(
                                                    new TsvFormat<>(
                                                            Longs.class, TsvOptions.DEFAULT)))
                            .hasMessageContaining("expected an integer");
                }
            }
        }
    }

    @Test
    void skipsRowsOfOnlySeparatorsBelowHeader() throws IOException {
        String text = "name,sample_id\n,\n,1\n,\n";

        assertThat(
                        new InMemoryObject(text)
                                .readRecords(new CsvFormat<>(Sample.class, CsvOptions.DEFAULT)))
                .containsExactly(new Sample(1, null));
        assertThat(
                        new InMemoryObject(text.replace(',', '\t'))
                                .readRecords(
                                        TsvFormat.createHeaderFormat(
                                                Sample.class, TsvOptions.DEFAULT)))
                .containsExactly(new Sample(1, null));
    }

    @Test
    void rejectsQuotedTsvHeader() {
        InMemoryObject object = new InMemoryObject("\"sample_id\"\t\"name\"\n1\t\"x\"\n");

        assertThatThrownBy(
                        () ->
                                object.readRecords(
                                        TsvFormat.createHeaderFormat(
                                                Sample.class, TsvOptions.DEFAULT)))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageContaining("readCsv");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"liver, left lobe\"", "\"a;b\"", "\"5\"\" disk\""})
    void rejectsTsvCellThatSpreadsheetQuoted(String cell) throws IOException {
        InMemoryObject object = new InMemoryObject("sample_id\tname\n1\t" + cell + "\n");

        assertThatThrownBy(
                        () ->
                                object.readRecords(
                                        TsvFormat.createHeaderFormat(
                                                Sample.class, TsvOptions.DEFAULT)))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageContainingAll("line 2: column 2", "loadCsv");
        assertThat(
                        object.readRecords(
                                TsvFormat.createHeaderFormat(
                                        Sample.class, TsvOptions.DEFAULT.withLiteralQuotes())))
                .containsExactly(new Sample(1, cell));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"", "\"a\"", "\"a\", \"b\"", "\"a, b", "5\", 6\""})
    void keepsOtherQuotesInTsv(String cell) throws IOException {
        InMemoryObject object =
                new InMemoryObject("sample_id\tname\tunused\n1\t" + cell + "\t\"a, b\"");

        assertThat(
                        object.readRecords(
                                TsvFormat.createHeaderFormat(Sample.class, TsvOptions.DEFAULT)))
                .containsExactly(new Sample(1, cell));
    }

    @Test
    void readsHeaderAndRowsAtEverySplitSize() throws IOException {
        String text = "\uFEFFName\tunused\tSample ID\r\nx\t\t1\r\n\r\n.\t\t2\r\n\t\t3\r\n\r\n";

        for (int splitBytes = 1; splitBytes < 60; splitBytes++) {
            assertThat(
                            new InMemoryObject(text)
                                    .readRecords(
                                            TsvFormat.createHeaderFormat(
                                                    Sample.class, TsvOptions.DEFAULT),
                                            splitBytes))
                    .containsExactly(new Sample(1, "x"), new Sample(2, null), new Sample(3, null));
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    2>a>b        | line 2: found 3 tab-separated columns, expected 2
                    2            | line 2: found 1 tab-separated columns, expected 2
                    .>a          | line 2: column 1 is ".", expected an integer
                    1.0>a        | line 2: column 1 is "1.0", expected an integer
                    2147483648>a | expected an integer from -2147483648 to 2147483647
                    """)
    void rejectsBadTsvRow(String row, String expectedMessage) {
        InMemoryObject object = new InMemoryObject("1\ta\n" + row.replace('>', '\t'));

        assertThatThrownBy(
                        () -> object.readRecords(new TsvFormat<>(Sample.class, TsvOptions.DEFAULT)))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void rejectsComponentThatIsNoScalar() {
        assertThatThrownBy(() -> new TsvFormat<>(Nested.class, TsvOptions.DEFAULT))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("component names");
    }

    @Test
    void readsQuotedCsvByColumnName() throws IOException {
        String text = "\uFEFF\"name\";sample_id\r\n\"a;\"\"b\"\"\nc\";1\r\n;2\r\n.;3\r\n \r\n\r\n";

        assertThat(
                        new InMemoryObject(text)
                                .readRecords(
                                        new CsvFormat<>(
                                                Sample.class,
                                                CsvOptions.DEFAULT.withSeparator(";"))))
                .containsExactly(
                        new Sample(1, "a;\"b\"\nc"), new Sample(2, null), new Sample(3, "."));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    sampleId;name/1;a       | the header has no column "sampleId"
                    sampleId,name,NAME      | more than one column "name"
                    sampleId,name/1,a/2,b,c | line 3: found 3 columns, expected 2
                    sampleId,name/x,a       | line 2: column 1 is "x"
                    sampleId,name/1,"a/2,b  | line 2: the quote that opens column 2 is not closed
                    sampleId,name/1,"a"b    | line 2: column 2 has text after its closing quote
                    """)
    void rejectsBadCsv(String text, String expectedMessage) {
        InMemoryObject object = new InMemoryObject(text.replace('/', '\n'));

        assertThatThrownBy(
                        () -> object.readRecords(new CsvFormat<>(Sample.class, CsvOptions.DEFAULT)))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Property(tries = 500)
    void failsOnRandomRowsOnlyAsMalformed(
            @ForAll @Chars({'1', '-', '.', 'e', '"', ',', '\t', '\r', '\n'}) @StringLength(max = 12)
                    String rows)
            throws IOException {
        try {
            assertThat(
                            new InMemoryObject("sampleId,name\n" + rows)
                                    .readRecords(new CsvFormat<>(Sample.class, CsvOptions.DEFAULT)))
                    .hasSizeLessThanOrEqualTo(rows.length());
            assertThat(
                            new InMemoryObject(rows)
                                    .readRecords(
                                            new TsvFormat<>(Sample.class, TsvOptions.DEFAULT), 3))
                    .hasSizeLessThanOrEqualTo(rows.length());
        } catch (MalformedRecordException exception) {
            assertThat(exception).hasMessageStartingWith(InMemoryObject.URI);
        }
    }
}
