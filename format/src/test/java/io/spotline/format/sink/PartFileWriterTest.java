package io.spotline.format.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.api.OutputOptions;
import io.spotline.api.TsvOptions;
import io.spotline.format.source.InMemoryObject;
import io.spotline.format.source.TextFormat;
import io.spotline.format.source.TsvFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartFileWriterTest {
    private static final LineFormat<String> TEXT = LineFormat.createTextFormat(line -> line);

    private record Row(
            int a, Long b, String c, byte[] d, double e, float f, boolean g, char h, DayOfWeek i) {}

    @TempDir Path directory;

    @Test
    void formatsEveryColumnType() throws IOException {
        List<Row> rows =
                List.of(
                        new Row(
                                -5,
                                7L,
                                "é",
                                new byte[] {'A'},
                                0.25,
                                0.1f,
                                true,
                                'x',
                                DayOfWeek.MONDAY),
                        new Row(0, null, null, null, 1, 2, false, 'y', null));

        assertThat(
                        writePart(
                                LineFormat.createTsvFormat(Row.class, TsvOptions.DEFAULT),
                                OutputOptions.DEFAULT,
                                0,
                                rows))
                .asString()
                .isEqualTo(
                        "-5\t7\té\tA\t0.25\t0.1\ttrue\tx\tMONDAY\n0\t.\t.\t.\t1.0\t2.0\tfalse\ty\t.\n");
    }

    @Test
    void formatsIntegersOfEveryLength() throws IOException {
        List<Long> values = new ArrayList<>(List.of(Long.MIN_VALUE, Long.MAX_VALUE));
        for (int exponent = 0; exponent <= 18; exponent++) {
            long power = Math.powExact(10L, exponent);
            values.addAll(List.of(power - 1, power, 1 - power, -power));
        }

        assertThat(
                        writePart(
                                LineFormat.createTsvFormat(Long.class, TsvOptions.DEFAULT),
                                OutputOptions.DEFAULT,
                                0,
                                values))
                .isEqualTo(
                        writePart(
                                LineFormat.createTextFormat(String::valueOf),
                                OutputOptions.DEFAULT,
                                0,
                                values));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a\tb", "é 0123456789\n", "\r"})
    void rejectsSeparatorInTsvValue(String value) {
        LineFormat<String> format = LineFormat.createTsvFormat(String.class, TsvOptions.DEFAULT);

        assertThatThrownBy(() -> writePart(format, OutputOptions.DEFAULT, 0, List.of(value)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("tab or line break");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ".", " ", "   ", "\uFEFFa"})
    void writesTsvValueUnchanged(String value) throws IOException {
        LineFormat<String> format = LineFormat.createTsvFormat(String.class, TsvOptions.DEFAULT);

        assertThat(writePart(format, OutputOptions.DEFAULT, 0, List.of("a", value)))
                .asString(UTF_8)
                .isEqualTo("a\n" + value + "\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "NA", " ", "   ", "\uFEFFa"})
    void rejectsValueThatWouldNotReadBackWithNullMarker(String value) {
        LineFormat<String> format =
                LineFormat.createTsvFormat(String.class, TsvOptions.DEFAULT.withNullMarker("NA"));

        assertThatThrownBy(() -> writePart(format, OutputOptions.DEFAULT, 0, List.of("DNA", value)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("the TSV value \"" + value + "\"");
    }

    @Test
    void readsEveryValueBackWithNullMarker() throws IOException {
        record Pair(String first, String second) {}
        TsvOptions options = TsvOptions.DEFAULT.withNullMarker("\\N").withLiteralQuotes();
        List<String> values = Arrays.asList(null, "", ".", " ", "a\\N", "\\n", "\"a, b\"");
        List<Pair> pairs = new ArrayList<>();
        values.forEach(first -> values.forEach(second -> pairs.add(new Pair(first, second))));

        byte[] part =
                writePart(
                        LineFormat.createTsvFormat(Pair.class, options),
                        OutputOptions.DEFAULT.withHeader("first\tsecond"),
                        0,
                        pairs);

        assertThat(
                        new InMemoryObject(part)
                                .readRecords(TsvFormat.createHeaderFormat(Pair.class, options)))
                .isEqualTo(pairs);
    }

    @Test
    void writesTsvValuesThatReadBack() throws IOException {
        record Pair(String first, String second) {}
        List<Pair> pairs =
                List.of(
                        new Pair(" ", " "),
                        new Pair(null, null),
                        new Pair("..", " ."),
                        new Pair("é?", "\"😀\""));

        byte[] part =
                writePart(
                        LineFormat.createTsvFormat(Pair.class, TsvOptions.DEFAULT),
                        OutputOptions.DEFAULT,
                        0,
                        pairs);

        assertThat(
                        new InMemoryObject(part)
                                .readRecords(new TsvFormat<>(Pair.class, TsvOptions.DEFAULT)))
                .isEqualTo(pairs);
    }

    @Test
    void rejectsUnpairedSurrogate() {
        List<String> values = List.of("a😀".substring(0, 2));

        for (LineFormat<String> format :
                List.of(TEXT, LineFormat.createTsvFormat(String.class, TsvOptions.DEFAULT))) {
            assertThatThrownBy(() -> writePart(format, OutputOptions.DEFAULT, 0, values))
                    .hasMessageContaining("unpaired surrogate");
        }
    }

    @ParameterizedTest
    @EnumSource
    void writesPartsThatReadBackWithOneHeader(OutputOptions.Compression compression)
            throws IOException {
        OutputOptions options =
                OutputOptions.DEFAULT.withCompression(compression).withHeader("#a\n#b\n");
        List<String> lines = new Random(1).longs(100_000).mapToObj(Long::toString).toList();

        byte[] emptyPart = writePart(TEXT, options, 2, List.of());
        assertThat(new InMemoryObject(emptyPart).readRecords(new TextFormat())).isEmpty();
        assertThat(
                        new InMemoryObject(writePart(TEXT, options, 0, List.of("c")))
                                .readRecords(new TextFormat()))
                .containsExactly("#a", "#b", "c");
        int splitBytes = compression == OutputOptions.Compression.BGZF ? 50_000 : Integer.MAX_VALUE;
        assertThat(
                        new InMemoryObject(writePart(TEXT, options, 1, lines))
                                .readRecords(new TextFormat(), splitBytes))
                .isEqualTo(lines);
    }

    @Test
    void repeatsHeaderOnRequest() throws IOException {
        assertThat(
                        writePart(
                                TEXT,
                                OutputOptions.DEFAULT.withHeaderInEveryPart("h"),
                                3,
                                List.of("a")))
                .asString()
                .isEqualTo("h\na\n");
    }

    /** Returns the file's bytes, after checking the writer's summary against them. */
    private <T> byte[] writePart(
            LineFormat<T> format, OutputOptions options, int partIndex, List<T> records)
            throws IOException {
        Path file = directory.resolve("part");
        try (PartFileWriter<T> writer = new PartFileWriter<>(file, format, options, partIndex)) {
            for (T record : records) {
                writer.writeRecord(record);
            }
            PartWriter.Summary summary = writer.finishFile();
            byte[] bytes = Files.readAllBytes(file);
            long digest = Hashing.xxh3_64().hashBytesToLong(bytes);
            assertThat(summary)
                    .isEqualTo(new PartWriter.Summary(bytes.length, records.size(), digest));
            return bytes;
        }
    }
}
