package io.spotline.genomics;

import static io.spotline.genomics.InMemorySplit.WHOLE_FILE;
import static io.spotline.genomics.InMemorySplit.readRecords;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.InputFormat;
import io.spotline.api.MalformedRecordException;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextFormatsTest {
    private static final String SAM_LINE =
            "r1\t99\tchr1\t7\t60\t4M\t=\t9\t-6\tACGT\t@III\tNM:i:0\tRG:Z:a b";
    private static final String UNMAPPED_SAM_LINE = "r2\t4\t*\t0\t0\t*\t*\t0\t0\t*\t*";
    private static final String VCF_HEADER =
            "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\ta\tb\n";

    record Example<T>(
            InputFormat<T> format, Function<T, ?> describe, String text, List<?> expected) {
        List<?> readDescriptions(byte[] bytes, int splitBytes) throws IOException {
            return readRecords(format, bytes, splitBytes).stream().map(describe).toList();
        }

        @Override
        public String toString() {
            return format.getClass().getSimpleName();
        }
    }

    static List<Example<?>> createExamples() {
        return List.of(
                new Example<>(
                        new FastqFormat(),
                        record ->
                                decode(record.title())
                                        + "|"
                                        + decode(record.bases())
                                        + "|"
                                        + decode(record.qualities()),
                        "@a 1\nACGTNacgtn\n+\n@+IIIIIII~\n@b\nAC\n+b\n+@\n\n@c\n\n+\n\n@d\nA\n+\n@\n@e\n\n+\n\n",
                        List.of("a 1|ACGTNacgtn|@+IIIIIII~", "b|AC|+@", "c||", "d|A|@", "e||")),
                new Example<>(
                        FastaFormat.createWindowFormat(4),
                        record ->
                                record.getName()
                                        + "|"
                                        + record.offset()
                                        + "|"
                                        + decode(record.bases()),
                        "\n>a first\nACG \n\nTacgt\n>b\n>c\nNNNNN\n",
                        List.of("a|0|ACGT", "a|4|acgt", "b|0|", "c|0|NNNN", "c|4|N")),
                new Example<>(
                        new BedFormat(),
                        record -> record,
                        "#c\ntrack name=x\ntrack\t0\t5\nchr1\t3\t3\tg\t.\t-\t3\t4\n",
                        List.of(
                                new BedRecord("track", 0, 5, null, null, null, null),
                                new BedRecord("chr1", 3, 3, "g", null, "-", "3\t4"))),
                new Example<>(
                        new SamFormat(),
                        SamRecord::formatLine,
                        "@HD\tVN:1.6\n" + SAM_LINE + "\n" + UNMAPPED_SAM_LINE + "\n",
                        List.of(SAM_LINE, UNMAPPED_SAM_LINE)),
                new Example<>(
                        new VcfFormat(),
                        record -> record,
                        VCF_HEADER
                                + "1\t5\t.\tA\tC,T\t9.5\tPASS\tDP=3\tGT\t0/1\t.\n2\t6\tx\tG\t.\t.\t.\t.\tGT\t0\t1\n",
                        List.of(
                                new VcfRecord(
                                        "1",
                                        5,
                                        null,
                                        "A",
                                        List.of("C", "T"),
                                        9.5,
                                        "PASS",
                                        "DP=3",
                                        "GT",
                                        List.of("0/1", ".")),
                                new VcfRecord(
                                        "2",
                                        6,
                                        "x",
                                        "G",
                                        List.of(),
                                        null,
                                        null,
                                        null,
                                        "GT",
                                        List.of("0", "1")))));
    }

    @ParameterizedTest
    @MethodSource("createExamples")
    void readsEachRecordOnceHoweverSavedAndSplit(Example<?> example) throws IOException {
        String text = example.text();
        for (String variant :
                List.of(
                        text,
                        "\uFEFF" + text,
                        text.replace("\n", "\r\n"),
                        text + "\n  \n\n",
                        text.substring(0, text.length() - 1))) {
            byte[] bytes = variant.getBytes(UTF_8);
            for (int splitBytes = 1;
                    splitBytes <= bytes.length;
                    splitBytes += 1 + splitBytes / 20) {
                assertThat(example.readDescriptions(bytes, splitBytes))
                        .as("splitBytes=%d of %s", splitBytes, variant)
                        .isEqualTo(example.expected());
            }
        }
    }

    @Test
    void comparesLaterHeadersAtEverySplitSize() throws IOException {
        String lane = "@RG\tID:%s\tSM:%s\nr\t4\t*\t0\t0\t*\t*\t0\t0\tA\tI\n";
        String valid = lane.repeat(3).formatted(1, "a", 2, "a", 2, "a");
        String conflicting = lane.repeat(3).formatted(1, "a", 2, "a", 2, "b");
        for (int size = 1; size <= valid.length(); size++) {
            int splitBytes = size;
            assertThat(InMemorySplit.readRecords(new SamFormat(), valid, splitBytes)).hasSize(3);
            assertThatThrownBy(
                            () ->
                                    InMemorySplit.readRecords(
                                            new SamFormat(), conflicting, splitBytes))
                    .hasMessageContaining("read group 2");
        }
    }

    @Test
    void readsWrappedFastqAtEverySplitSize() throws IOException {
        String text = "@a\nAC\n+\nII\n@b\nAC\nGT\n+\n@I\n+I\n".repeat(3);
        for (int splitBytes = 1; splitBytes < text.length(); splitBytes++) {
            assertThat(InMemorySplit.readRecords(new FastqFormat(), text, splitBytes))
                    .extracting(record -> new String(record.qualities(), UTF_8))
                    .containsExactly("II", "@I+I", "II", "@I+I", "II", "@I+I");
        }
    }

    @Test
    void readsFastqThatIsFirstWrappedAfter64KiB() throws IOException {
        String prefix = "@a\n%s\n+\n%s\n".formatted("A".repeat(40_000), "I".repeat(40_000));
        String wrapped = "@b\nAC\nGT\nAC\nGT\n+\n@I\nII\n+F\nII\n".repeat(9);
        String text = prefix + (wrapped + "@c\nAC\n+\n@I\n").repeat(9) + wrapped;
        List<byte[]> expected =
                InMemorySplit.readRecords(new FastqFormat(), text, WHOLE_FILE).stream()
                        .map(FastqRecord::qualities)
                        .toList();
        for (int splitBytes = 200; splitBytes < 220; splitBytes++) {
            assertThat(InMemorySplit.readRecords(new FastqFormat(), text, splitBytes))
                    .extracting(FastqRecord::qualities)
                    .containsExactlyElementsOf(expected);
        }
    }

    @Test
    void refusesToSplitWrappedQualitiesThatFormARecord() {
        String text = "@a\nAC\n+\nII\n".repeat(20_000) + "@b\nACGTACGT\n+\n@I\nII\n+I\nII\n";
        assertThatThrownBy(() -> InMemorySplit.readRecords(new FastqFormat(), text, 100_000))
                .hasMessageContaining("createUnsplitFormat");
    }

    /** Splits may reject more than one reader does (wrapped FASTQ), but never read differently. */
    @ParameterizedTest
    @MethodSource("createExamples")
    void acceptsMutatedFileInSplitsOnlyWithRecordsOfWholeFile(Example<?> example)
            throws IOException {
        byte[] alphabet = "@+>#\n\n\r\tA1-. \0é".getBytes(UTF_8);
        for (int seed = 0; seed < 1500; seed++) {
            Random random = new Random(seed);
            byte[] bytes = example.text().getBytes(UTF_8);
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                bytes[random.nextInt(bytes.length)] = alphabet[random.nextInt(alphabet.length)];
            }
            List<?> records;
            try {
                records = example.readDescriptions(bytes, 1 + random.nextInt(30));
            } catch (MalformedRecordException exception) {
                continue;
            }
            assertThat(records)
                    .as("seed=%d", seed)
                    .isEqualTo(example.readDescriptions(bytes, WHOLE_FILE));
        }
    }

    @Test
    void ignoresTrailingSpacesInBedAndVcf() throws IOException {
        assertThat(readRecords(new BedFormat(), "chr1\t1\t2\tg h\t0\t+  \r\n", WHOLE_FILE))
                .containsExactly(new BedRecord("chr1", 1, 2, "g h", "0", "+", null));
        String vcf = VCF_HEADER + "1\t5\t.\tA\tC\t.\t.\t.\tGT\t0/0\t0/1 \n";
        assertThat(readRecords(new VcfFormat(), vcf, WHOLE_FILE).getFirst().samples())
                .containsExactly("0/0", "0/1");
    }

    @Test
    void cutsFastqIntoBatchesByReadCountAndBlocksBySize() throws IOException {
        String longRead = "@c\n" + "A".repeat(200_000) + "\n+\n" + "I".repeat(200_000) + "\n";
        String text =
                "@a x\r\nA\r\nC\r\n+a x\r\nII\r\n@b\nG\n+\nI\n"
                        + longRead
                        + "@d\nT\n+\nI\n@e\nT\n+\nI";

        assertThat(readRecords(new FastqBatchFormat(2), text, WHOLE_FILE))
                .extracting(
                        block ->
                                block.batchIndex()
                                        + " "
                                        + block.readCount()
                                        + " "
                                        + decode(block.text()))
                .containsExactly(
                        "0 2 @a x\nAC\n+\nII\n@b\nG\n+\nI\n",
                        "1 1 " + longRead,
                        "1 1 @d\nT\n+\nI\n",
                        "2 1 @e\nT\n+\nI\n");
    }

    @ParameterizedTest
    @CsvSource({"2S3M1I2D4N1=1X5H,20", "*,10"})
    void computesEndOfAlignmentOnReference(String cigar, int expectedPosition) {
        assertThat(
                        new SamRecord(
                                        "r",
                                        0,
                                        "c",
                                        10,
                                        0,
                                        cigar,
                                        "*",
                                        0,
                                        0,
                                        new byte[0],
                                        new byte[0],
                                        "")
                                .computeEndPosition())
                .isEqualTo(expectedPosition);
    }

    @Test
    void ignoresTrailingSpacesInFastq() throws IOException {
        assertThat(readRecords(new FastqFormat(), "@a\nAC \n+ \nII  \n".repeat(3), 7))
                .extracting(read -> decode(read.bases()) + "|" + decode(read.qualities()))
                .containsExactly("AC|II", "AC|II", "AC|II");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"chr1 1\t2 g 0", "chr1\t1 2\tg\t0", "chr1\t1\t2 g 0", "chr1\t\t1 \t2\tg\t0"})
    void readsBedWithMixedSeparators(String line) throws IOException {
        assertThat(readRecords(new BedFormat(), line, WHOLE_FILE))
                .containsExactly(new BedRecord("chr1", 1, 2, "g", "0", null, null));
    }

    @Test
    void rejectsSpaceInNameAmongMixedSeparators() {
        assertRejected(new BedFormat(), "chr1 1 2\tmy gene\t0\n", "mixes tabs and spaces");
    }

    @Test
    void readsSpaceSeparatedBed() throws IOException {
        assertThat(readRecords(new BedFormat(), "chr1 1 2\n chr1  3 4 g 0 + 5  6 \n", 5))
                .containsExactly(
                        new BedRecord("chr1", 1, 2, null, null, null, null),
                        new BedRecord("chr1", 3, 4, "g", "0", "+", "5\t6"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "R",
                "RG:Z",
                "NM:i:",
                "NM:i:99999999999",
                "XH:H:A",
                "XB:B:",
                "XB:B:q,1",
                "XB:B:c1",
                "XQ:q:1",
                "\tAS:i:1"
            })
    void rejectsIncompleteSamTag(String tag) {
        assertRejected(new SamFormat(), SAM_LINE + "\t" + tag, "expected complete tags");
    }

    @ParameterizedTest
    @ValueSource(strings = {"9M", "4", "M", "", "4Q", "4M1", "2M2D"})
    void rejectsCigarThatContradictsBases(String cigar) {
        assertRejected(new SamFormat(), SAM_LINE.replace("4M", cigar), "a CIGAR for 4 bases");
    }

    @Test
    void readsUnusualSamLinesThatSamtoolsAccepts() throws IOException {
        List<String> lines =
                List.of(
                        SAM_LINE + "\tXZ:Z:\tXB:B:c\tXI:i:4294967295\t",
                        SAM_LINE.replace("4M", "2H1S1=1X5N1I"),
                        SAM_LINE.replace("ACGT\t@III", "*\t*"),
                        "@read" + SAM_LINE);

        assertThat(readRecords(new SamFormat(), String.join("\n", lines), WHOLE_FILE))
                .map(SamRecord::formatLine)
                .isEqualTo(lines);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "1/", "1|", "x", "1//1", "1/1:3"})
    void rejectsIncompleteVcfSample(String sample) {
        assertRejected(
                new VcfFormat(),
                VCF_HEADER + "1\t5\t.\tA\tC\t.\t.\t.\tGT\t0/0\t" + sample,
                "line 3: column 11");
    }

    @Test
    void acceptsConcatenatedVcfFilesOnlyWithSameSamples() throws IOException {
        String vcf = VCF_HEADER + "1\t5\t.\tA\tC\t.\t.\t.\tGT:DP\t|0|1\t./.:3\n";

        assertThat(readRecords(new VcfFormat(), vcf + vcf, 20)).hasSize(2);
        assertRejected(
                new VcfFormat(), vcf + vcf.replace("a\tb", "b\ta"), "line 5: the samples differ");
    }

    @Test
    void namesReadOfBadFastqRecordInLaterSplit() {
        String record = "@a 1\nACGT\n+\nIIII\n";

        assertThatThrownBy(
                        () ->
                                readRecords(
                                        new FastqFormat(),
                                        record.repeat(5) + "@b 2\nACGT\n+\nIII\n" + record,
                                        30))
                .hasMessageEndingWith("found 3 qualities for 4 bases (read \"b 2\")");
    }

    @Test
    void readsFastqRecordLongerThanSplits() throws IOException {
        String record = "@r\n" + "A".repeat(200_000) + "\n+\n" + "@".repeat(200_000) + "\n";

        assertThat(readRecords(new FastqFormat(), record.repeat(3), 70_000))
                .extracting(read -> read.qualities().length)
                .containsExactly(200_000, 200_000, 200_000);
    }

    @Test
    void namesCauseOfBadRecord() {
        assertRejected(new FastqFormat(), ">a\nACGT\n", "line 1: FASTQ record 1: expected a title");
        assertRejected(new FastaFormat(), ">a\rACGT\r", "lines end with CR");
        assertRejected(new FastaFormat(), "ACGT\n>a\n", "line 1: expected a FASTA title");
        assertRejected(new FastaFormat(), ">a\nAC1T\n", "line 2: invalid base '1' in column 3");
        assertRejected(
                new FastaFormat(),
                ">a\n" + "A".repeat(FastaFormat.MAX_BASE_COUNT + 1),
                "createWindowFormat");
        assertRejected(
                new BedFormat(),
                "chr1,0,5\n",
                "found 1 tab-separated columns, expected at least 3");
        assertRejected(
                new BedFormat(), "chr1\t9\t5\n", "column 3 is \"5\", expected an integer from 9");
        assertRejected(
                new SamFormat(), SAM_LINE.replace("@III", "II"), "expected * or 4 qualities");
        assertRejected(new VcfFormat(), "1\t5\t.\tA\tC\t.\t.\t.\n", "lacks a #CHROM line");
        assertRejected(
                new VcfFormat(),
                VCF_HEADER + "1\t5\t.\tA\tC\t.\t.\t.\tGT\t0\n",
                "line 3: found 10");
    }

    private static void assertRejected(InputFormat<?> format, String text, String expectedMessage) {
        assertThatThrownBy(() -> readRecords(format, text, WHOLE_FILE))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static String decode(byte[] bytes) {
        return new String(bytes, UTF_8);
    }
}
