package io.spotline.format.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.spotline.api.CsvOptions;
import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.TsvOptions;
import io.spotline.genomics.BedFormat;
import io.spotline.genomics.FastaFormat;
import io.spotline.genomics.FastqBatchFormat;
import io.spotline.genomics.FastqBlock;
import io.spotline.genomics.FastqFormat;
import io.spotline.genomics.SamFormat;
import io.spotline.genomics.VcfFormat;
import io.spotline.protocol.message.InputSplit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The splits of a compressed file must give what one reader of the whole file gives. */
class SequentialSplitsTest {
    private static final int RECORD_COUNT = 300;

    public record Row(int id, String first, String second) {}

    private Random random = new Random(1);

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("spotline.seedCount", 16));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void readsEveryLineFormat(int seed) throws IOException {
        random = new Random(seed);
        checkRecords(
                new TextFormat(),
                joinRecords(index -> generateText("ab \r\n", index % 50 == 0 ? 5000 : 40) + "c\n"));
        checkRecords(
                TsvFormat.createHeaderFormat(Row.class, TsvOptions.DEFAULT),
                "second\tid\tfirst\n"
                        + joinRecords(
                                index -> "x" + generateText("abc", 30) + "\t" + index + "\ty\n"));
        checkRecords(
                new FastaFormat(),
                joinRecords(index -> ">s" + index + "\n" + generateText("ACGTACGT\n", 400) + "\n"));
        checkRecords(
                new BedFormat(),
                "track name=a\n" + joinRecords(index -> "chr1\t" + index + "\t999\n"));
        checkRecords(
                new SamFormat(),
                "@SQ\tSN:chr1\tLN:999\n"
                        + joinRecords(
                                index ->
                                        "r\t0\tchr1\t"
                                                + (index + 1)
                                                + "\t9\t2M\t*\t0\t0\tAC\tII\n"));
        checkRecords(
                new VcfFormat(),
                "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n"
                        + joinRecords(index -> "chr1\t" + (index + 1) + "\t.\tA\tC\t9\t.\t.\n"));
    }

    /** No guess can find these rows: the values have quotes, separators and lines like rows. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void readsCsvWithExactQuoteState(int seed) throws IOException {
        random = new Random(seed);
        String separator = List.of(",", "||", "\uFF0C", "aab").get(seed % 4);
        String header = String.join(separator, "\"x\ny\"", "id", "first", "second") + "\n";
        IntFunction<String> createRow =
                index ->
                        String.join(
                                        separator,
                                        generateCsvField(separator),
                                        "" + index,
                                        generateCsvField(separator),
                                        generateCsvField(separator))
                                + List.of("\n", "\r\n", "\r", "\n\n").get(random.nextInt(4));

        checkRecords(
                new CsvFormat<>(Row.class, CsvOptions.DEFAULT.withSeparator(separator)),
                header + joinRecords(createRow));
    }

    @Test
    void readsCsvThroughAFormatThatLacksItsScanner() throws IOException {
        InputFormat<Row> csv = new CsvFormat<>(Row.class, CsvOptions.DEFAULT);
        InputFormat<Row> wrapper =
                new InputFormat<>() {
                    @Override
                    public Class<Row> getRecordType() {
                        return Row.class;
                    }

                    @Override
                    public boolean isSplittable() {
                        return true;
                    }

                    @Override
                    public void readRecords(FileSplit split, Emitter<Row> output)
                            throws IOException {
                        csv.readRecords(split, output);
                    }
                };
        String text =
                "id,first,second\n"
                        + joinRecords(index -> index + ",a,\"" + "\n1,b,c".repeat(9) + "\n\"\n");
        SequentialFiles file =
                new SequentialFiles(random, TestCompression.compressGzip(text.getBytes(UTF_8)));

        assertThat(file.readRecords(wrapper, 50)).isEqualTo(file.readWholeFile(csv));
    }

    private String generateCsvField(String separator) {
        if (random.nextBoolean()) {
            return "z" + separator.substring(1) + generateText("z\"", 6) + "z";
        }
        String value = generateText("\n\n\r\",,1", random.nextInt(20) == 0 ? 3000 : 20);
        return "\"z" + value.replace("\"", "\"\"").replace(",", separator) + "\"";
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void readsFastqWithExactLineState(int seed) throws IOException {
        random = new Random(seed);
        String text =
                TestReads.generateReads(random, RECORD_COUNT, index -> "read" + index)
                        + "@x\nAAAAAAAAAA\n+\n@I\nAAA\n+\nIIII\n";

        checkRecords(new FastqFormat(), text);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void numbersFastqBatchesAcrossSplits(int seed) throws IOException {
        random = new Random(seed);
        SequentialFiles file =
                compressText(
                        TestReads.generateReads(random, RECORD_COUNT, index -> "read" + index));
        FastqBatchFormat format = new FastqBatchFormat(7);

        assertThat(joinBatches(file.readRecords(format, 300)))
                .isEqualTo(joinBatches(file.readWholeFile(format)));
    }

    private static Map<Long, String> joinBatches(List<FastqBlock> blocks) {
        return blocks.stream()
                .collect(
                        Collectors.toMap(
                                FastqBlock::batchIndex,
                                block -> new String(block.text(), UTF_8),
                                String::concat));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void rejectsTheSameRecordsWithTheSameLineNumbers(int seed) throws IOException {
        random = new Random(seed);
        List<String> qualities = List.of("@III", "IIII", "II", "@", "", "IIIIII", "I I");
        checkRejects(
                new FastqFormat(),
                joinRecords(
                        index ->
                                "@r"
                                        + index
                                        + "\nACGT\n+\n"
                                        + qualities.get(random.nextInt(7))
                                        + "\n"));
        checkRejects(
                new CsvFormat<>(Row.class, CsvOptions.DEFAULT, /* mayHaveBadRows= */ true),
                "id,first,second\n"
                        + joinRecords(
                                index ->
                                        index
                                                + ",\"a\nb\""
                                                + ",c".repeat(random.nextInt(3))
                                                + "\n"));
    }

    private <T> void checkRejects(InputFormat<T> format, String text) throws IOException {
        SequentialFiles file = compressText(text);
        List<String> expectedRejects = new ArrayList<>();
        file.rejects = expectedRejects;
        List<T> expected = file.readWholeFile(format);
        file.rejects = new ArrayList<>();

        assertThat(file.readRecords(format, 50)).usingRecursiveComparison().isEqualTo(expected);
        assertThat(file.rejects).isNotEmpty().isEqualTo(expectedRejects);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void reportsAMissingFastqLineAsOneReaderDoes(int seed) throws IOException {
        random = new Random(seed);
        List<String> lines =
                new ArrayList<>(
                        joinRecords(index -> "@r" + index + "\nACGTA\n+\nII#II\n")
                                .lines()
                                .toList());
        lines.remove(random.nextInt(lines.size()));
        SequentialFiles file = compressText(String.join("\n", lines));
        Throwable expected = catchThrowable(() -> file.readWholeFile(new FastqFormat()));

        assertThatThrownBy(() -> file.readRecords(new FastqFormat(), 50))
                .isInstanceOf(MalformedRecordException.class)
                // A split does not know the title before its first record.
                .hasMessageStartingWith(expected.getMessage().replaceFirst(" \\(after read.*", ""));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void failsOnATruncatedFile(int seed) throws IOException {
        random = new Random(seed);
        Compression compression = TestCompression.CODECS.get(1 + seed % 3);
        byte[] content = joinRecords(_ -> generateText("abc", 50) + "\n").getBytes(UTF_8);
        byte[] bytes = TestCompression.compressRandomly(compression, content, random);
        // The end of a BGZF file is a block of 28 bytes.
        int removedByteCount = compression == Compression.BGZF ? 28 : 1 + random.nextInt(8);
        SequentialFiles file =
                new SequentialFiles(random, Arrays.copyOf(bytes, bytes.length - removedByteCount));

        assertThatThrownBy(() -> file.readRecords(new TextFormat(), 200))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageStartingWith(SequentialFiles.URI)
                .hasMessageContaining("truncated");
    }

    @Test
    void failsInTheLastSplitForAChangedByteInTheFirst() throws IOException {
        byte[] bytes = TestCompression.compressGzip("abc\n".repeat(1000).getBytes(UTF_8), 0);
        bytes[100] ^= 1;
        SequentialFiles file = new SequentialFiles(random, bytes);
        List<List<InputSplit>> tasks = file.planTasks(200);

        assertThat(file.readTasks(new TextFormat(), tasks.subList(0, tasks.size() - 2)))
                .isNotEmpty();
        assertThatThrownBy(() -> file.readTasks(new TextFormat(), List.of(tasks.getLast())))
                .hasMessageEndingWith(MemberInflater.CHECKSUM_MESSAGE);
    }

    private <T> void checkRecords(InputFormat<T> format, String text) throws IOException {
        String savedText =
                (random.nextBoolean() ? "\uFEFF" : "")
                        + (random.nextBoolean() ? text : text.substring(0, text.length() - 1));
        List<T> expected = new InMemoryObject(savedText).readRecords(format);
        byte[] bytes = compressBytes(savedText);
        SequentialFiles file = new SequentialFiles(random, bytes);
        List<List<InputSplit>> tasks = file.planTasks(bytes.length / (6 + random.nextInt(60)));

        List<List<T>> results = file.readTasks(format, tasks);

        assertThat(expected).hasSizeGreaterThanOrEqualTo(RECORD_COUNT);
        assertThat(results.stream().flatMap(List::stream).toList())
                .usingRecursiveComparison()
                .isEqualTo(expected);
        assertThat(file.readTasksWithLosses(format, tasks).stream().map(List::size))
                .containsExactlyElementsOf(results.stream().map(List::size).toList());
        if (Compression.identifyCompression(bytes) != Compression.ZSTD) {
            assertThat(results).allMatch(records -> records.size() < expected.size());
        }
    }

    private SequentialFiles compressText(String text) throws IOException {
        return new SequentialFiles(random, compressBytes(text));
    }

    private byte[] compressBytes(String text) throws IOException {
        return TestCompression.compressRandomly(text.getBytes(UTF_8), random);
    }

    private static String joinRecords(IntFunction<String> createRecord) {
        return IntStream.range(0, RECORD_COUNT)
                .mapToObj(createRecord)
                .collect(Collectors.joining());
    }

    private String generateText(String alphabet, int maxLength) {
        return TestReads.generateText(random, alphabet, random.nextInt(maxLength));
    }
}
