package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.MalformedRecordException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HeadersTest {
    private static final String COLUMNS = "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO";

    @ParameterizedTest
    @CsvSource({"1 3|1 2 3, 1 2 3", "2|1 2|2 X, 1 2 X", "b|a, b a", "1 2|2 1 3, 1 2 3"})
    void keepsEachFilesContigOrderWherePossible(String orders, String expected) {
        assertThat(
                        ContigDictionary.mergeOrders(
                                Stream.of(orders.split("\\|", -1))
                                        .map(order -> List.of(order.split(" ", -1)))
                                        .toList()))
                .containsExactly(expected.split(" ", -1));
    }

    @Test
    void emitsWholeLaterHeaderAtEverySplitSize() throws IOException {
        String header = formatLines("@SQ SN:a LN:9|@SQ SN:b LN:9");
        String laterHeader = formatLines("@HD VN:1.6|@SQ SN:a LN:9|@CO note|@SQ SN:b LN:9");
        String read = formatLines("r 0 a 1 0 1M * 0 0 A I");
        String text = header + read + laterHeader + read + laterHeader;
        for (int splitBytes = 1; splitBytes <= text.length(); splitBytes++) {
            assertThat(InMemorySplit.readRecords(new SamFormat().includeHeader(), text, splitBytes))
                    .extracting(SamItem::header)
                    .containsExactly(header, null, laterHeader, null, laterHeader);
        }
    }

    @Test
    void findsAReadOfAConflictingLaterProgramAtEverySplitSize() throws IOException {
        String read = formatLines("r 4 * 0 0 * * 0 0 A I");
        String taggedRead = read.replace("\n", "\tPG:Z:bwa\n");
        String first = formatLines("@PG ID:bwa VN:1") + taggedRead;
        String later = formatLines("@HD VN:1.6|@PG ID:bwa VN:2|@CO note") + read + read;
        for (int splitBytes : IntStream.range(1, 200).toArray()) {
            checkLaterHeaders(first + later + first, splitBytes);
            assertThatThrownBy(
                            () -> checkLaterHeaders(first + later + taggedRead + first, splitBytes))
                    .hasMessageContaining("PG:Z:bwa");
        }
    }

    private static void checkLaterHeaders(String text, int splitBytes) throws IOException {
        byte[] bytes = text.getBytes(UTF_8);
        for (int start = 0; start < bytes.length; start += splitBytes) {
            InMemorySplit split =
                    new InMemorySplit(bytes, start, Math.min(start + splitBytes, bytes.length));
            LaterHeaderCheck check = new LaterHeaderCheck(split, Map.of("program bwa", "VN:0"));
            new SamFormat().readRecords(split, check::checkHeaderLine, _ -> {});
            check.checkProgramTags();
        }
    }

    @Test
    void mergesSamLinesOnceAndRenamesProgramChains() {
        SamHeader merged =
                mergeSam(
                        "@HD VN:1.6 SO:coordinate|@SQ SN:a LN:9|@RG ID:1 SM:s|@PG ID:sort PP:bwa|@PG ID:bwa CL:x|@CO note",
                        "@SQ SN:a LN:9 M5:ab|@RG SM:s ID:1|@PG ID:sort PP:bwa|@PG ID:bwa CL:y|@CO note",
                        "@PG ID:bwa CL:y");

        assertThat(merged.getText())
                .isEqualTo(
                        formatLines(
                                "@HD VN:1.6|@SQ SN:a LN:9 M5:ab|@RG ID:1 SM:s|@PG ID:sort PP:bwa|@PG ID:bwa CL:x|@CO note|@PG ID:sort-2 PP:bwa-2|@PG ID:bwa-2 CL:y"));
    }

    @ParameterizedTest
    @CsvSource({
        "@SQ SN:a LN:9, @SQ SN:a LN:8, contig a has LN:8 in header 2",
        "@SQ SN:a LN:9 M5:ab, @SQ SN:a LN:9 M5:cd, different assemblies",
        "@RG ID:1 SM:s, @RG ID:1 SM:t, MergedAlignments.readFiles",
        "@CO, @SQ SN:a LN:9|@SQ SN:a LN:9, lists contig a twice",
        "@CO, @SQ SN:a LN:2147483648, at most 2147483647",
        "@CO, @RG SM:s, lacks a tab and ID:value",
        "@CO, chr1 9, is not a SAM header line"
    })
    void refusesContradictorySamHeaders(String first, String second, String message) {
        assertThatThrownBy(() -> mergeSam(first, second))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s\tPL:x", "s\n@SQ\tSN:x\tLN:1"})
    void refusesASampleNameThatWouldAddFields(String sample) {
        assertThatThrownBy(() -> SamHeader.parseHeader("").addReadGroup("id", sample))
                .isInstanceOf(MalformedRecordException.class);
    }

    /** An unfinished job of 0.3.0 repeats its functions and its definition after an upgrade. */
    @Test
    void listsContigsBeforeOtherSamLines() {
        SamHeader header = SamHeader.parseHeader("@RG\tID:1\n@SQ\tSN:1\tLN:9\n");

        assertThat(header.getLines())
                .containsExactly("@HD\tVN:1.6", "@SQ\tSN:1\tLN:9", "@RG\tID:1");
        assertThat(header.getText()).isEqualTo("@HD\tVN:1.6\n@SQ\tSN:1\tLN:9\n@RG\tID:1\n");
    }

    @Test
    void mergesVcfDefinitions() {
        String depth = "##INFO=<ID=DP,Number=1,Type=Integer,Description=\"a, Type=b \\\"c\\\"\">";
        VcfHeader merged =
                mergeVcf(
                        "##fileformat=VCFv4.1|##contig=<ID=2>|"
                                + depth
                                + "|##source=x|"
                                + COLUMNS
                                + "\tFORMAT\ts",
                        "##fileformat=VCFv4.3|##source=x|##contig=<ID=1,length=7>|##contig=<ID=2,length=9>|##INFO=<ID=DP,Type=Integer,Number=1,Description=\"other\">");

        assertThat(merged.getLines())
                .containsExactly(
                        "##fileformat=VCFv4.3",
                        "##contig=<ID=1,length=7>",
                        depth,
                        "##source=x",
                        "##contig=<ID=2,length=9>",
                        COLUMNS + "\tFORMAT\ts");
        assertThat(merged.getContigs()).containsExactly(new Contig("1", 7), new Contig("2", 9));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "##contig=<ID=1,length=7>; ##contig=<ID=1,length=8>; header 2: contig 1 has length=8",
                "##INFO=<ID=AF,Number=A>; ##INFO=<ID=AF,Number=1>; INFO AF has Number=1",
                COLUMNS
                        + "\tFORMAT\ta\tb;"
                        + COLUMNS
                        + "\tFORMAT\tb\ta; the same samples in the same order",
                "##source=x;" + COLUMNS + "\tFORMAT\ta\ta; is repeated"
            })
    void refusesContradictoryVcfHeaders(String first, String second, String message) {
        assertThatThrownBy(() -> mergeVcf(first, second))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageContaining(message);
    }

    private static SamHeader mergeSam(String... headers) {
        return SamHeader.mergeHeaders(
                Stream.of(headers).map(text -> SamHeader.parseHeader(formatLines(text))).toList());
    }

    private static VcfHeader mergeVcf(String... headers) {
        return VcfHeader.mergeHeaders(
                Stream.of(headers)
                        .map(text -> VcfHeader.parseHeader(text.replace('|', '\n')))
                        .toList());
    }

    private static String formatLines(String text) {
        return text.replace(' ', '\t').replace('|', '\n') + "\n";
    }
}
