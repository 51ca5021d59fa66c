package io.spotline.format.source;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.CsvOptions;
import io.spotline.api.InputFormat;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.TsvOptions;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that resemble valid tables give their rows, or an error that names the cause. */
class MisreadTablesTest {
    record Row(String sample, String group) {}

    record Sample(String sample) {}

    record Numbers(float narrow, double wide) {}

    private static final InputFormat<Row> TSV =
            TsvFormat.createHeaderFormat(Row.class, TsvOptions.DEFAULT);
    private static final InputFormat<Row> SHEET =
            new CsvFormat<>(Row.class, CsvOptions.DEFAULT.withSection("Data"));

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\n\n", "\nS2\tnormal\t2\n"})
    void refusesCarriageReturnLinesBeforeLineFeed(String suffix) {
        assertRefused(TSV, "sample\tgroup\tlane\rS1\ttumor\t1" + suffix, "CR");
    }

    @Test
    void refusesCarriageReturnsOnlyInSingleLineOfText() throws IOException {
        assertRefused(new TextFormat(), "a\rb\n", "lines end with CR");
        assertThat(readRecords(new TextFormat(), "1%\r2%\ndone\n"))
                .containsExactly("1%\r2%", "done");
        assertThat(readRecords(new TextFormat(), "1%\r2%\n\ndone\n"))
                .containsExactly("1%\r2%", "", "done");
        assertRefused(new TextFormat(), "a\rb\n\r\n\n", "lines end with CR");
    }

    @Test
    void refusesNulBytes() {
        String text = "sample\tgroup\nS1\ttumor";
        for (InputFormat<?> format :
                List.of(TSV, new TextFormat(), new CsvFormat<>(Row.class, CsvOptions.DEFAULT))) {
            for (byte[] bytes :
                    List.of(text.getBytes(UTF_16LE), text.getBytes(UTF_16BE), new byte[22])) {
                assertRefused(format, new String(bytes, UTF_8), "UTF-16, zero-filled or binary");
            }
        }
    }

    @Test
    void refusesQuotedNameOfComponent() throws IOException {
        assertRefused(TSV, "\t\"sample\"\t\"group\"\n1\t\"S1\"\t\"tumor\"\n", "names are quoted");
        assertThat(readRecords(TSV, "sample\t\"group,\"\t\"note\"\nS1\ttumor\t\"a\"\n"))
                .containsExactly(new Row("S1", "tumor"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "[Header]\nDate,2024\n"})
    void refusesRepeatedSection(String otherSection) {
        String table = "[Data]\nsample,group\nS1,tumor\n";
        assertRefused(SHEET, table + otherSection + table, "a second section [Data]");
    }

    @Test
    void endsSectionAtQuotedTitleOnlyIfTitlesAreQuoted() throws IOException {
        String rows = "sample,group\n\"[blank]\",\nS1,tumor\n";
        assertThat(readRecords(SHEET, "[Data]\n" + rows)).hasSize(2);
        assertThat(readRecords(SHEET, "\"[Data]\"\n" + rows)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"[Notes, old]\",\nk,v\n",
                "\"[5\"\" disks]\",\nk,v\n",
                "[Notes],\"\"\nk,v\n",
                "[Notes],\nk,\"Run 5\" rerun\n",
                "[Notes],\nk,\"unclosed\n"
            })
    void ignoresLaterSectionWithQuotes(String laterSection) throws IOException {
        assertThat(readRecords(SHEET, "[Data],\nsample,group\nS1,tumor\n" + laterSection))
                .containsExactly(new Row("S1", "tumor"));
    }

    @Test
    void refusesRepeatedQuotedSection() {
        String table = "\"[Data]\",\"\"\nsample,group\nS1,tumor\n";
        assertRefused(SHEET, table + "[Notes]\n\"unclosed\n" + table, "a second section [Data]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"\",\"\"", "\"\""})
    void skipsQuotedPaddingInSectionOfOneColumn(String padding) throws IOException {
        InputFormat<Sample> format =
                new CsvFormat<>(Sample.class, CsvOptions.DEFAULT.withSection("Data"));
        assertThat(
                        readRecords(
                                format,
                                "\"[Data]\"\n\"sample\"\n\"S1\"\n" + padding + "\n\"[Notes]\"\n"))
                .containsExactly(new Sample("S1"));
    }

    @Test
    void refusesNumberBeyondRangeOfColumn() throws IOException {
        InputFormat<Numbers> format = new TsvFormat<>(Numbers.class, TsvOptions.DEFAULT);
        assertRefused(format, "1e50\t1\n", "the range of float");
        assertRefused(format, "1\t-1e999\n", "the range of double");
        assertThat(readRecords(format, "Infinity\t-inf\n"))
                .containsExactly(new Numbers(Float.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY));
    }

    private static void assertRefused(InputFormat<?> format, String text, String expectedMessage) {
        assertThatThrownBy(() -> readRecords(format, text))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static <T> List<T> readRecords(InputFormat<T> format, String text) throws IOException {
        return new InMemoryObject(text).readRecords(format);
    }
}
