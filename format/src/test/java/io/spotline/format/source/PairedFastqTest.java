package io.spotline.format.source;

import static io.spotline.format.source.SequentialFiles.MATE_URI;
import static io.spotline.format.source.SequentialFiles.URI;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.InputFormat;
import io.spotline.api.MalformedRecordException;
import io.spotline.genomics.FastqFormat;
import io.spotline.genomics.FastqPair;
import io.spotline.genomics.FastqPairFormat;
import io.spotline.genomics.FastqRecord;
import io.spotline.protocol.message.InputSplit;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The two files have different codecs, members and read lengths. */
class PairedFastqTest {
    private static final InputFormat<FastqPair> FORMAT =
            new PairInputFormat<>(new FastqPairFormat());
    private static final int PAIR_COUNT = 200;
    private static final int RANGE_BYTES = 400;

    private Random random = new Random(1);

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("spotline.seedCount", 24));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void readsTheRecordsOfBothFilesInStep(int seed) throws IOException {
        random = new Random(seed);
        String first = generateReads(PAIR_COUNT, "/1");
        String second = (seed % 2 == 0 ? "\uFEFF" : "") + generateReads(PAIR_COUNT, "/2 a comment");
        second = seed % 3 == 0 ? second.substring(0, second.length() - 1) : second;
        SequentialFiles files = compressFiles(first, second);
        List<List<InputSplit>> tasks = files.planTasks(RANGE_BYTES);

        List<FastqPair> pairs =
                files.readTasksWithLosses(FORMAT, tasks).stream().flatMap(List::stream).toList();

        assertThat(pairs)
                .map(FastqPair::index)
                .isEqualTo(LongStream.range(0, PAIR_COUNT).boxed().toList());
        assertThat(pairs).map(pair -> formatRead(pair.first())).isEqualTo(formatReads(first));
        assertThat(pairs).map(pair -> formatRead(pair.second())).isEqualTo(formatReads(second));
        assertThat(files.readWholeFile(FORMAT)).hasSize(PAIR_COUNT);
    }

    private static List<String> formatReads(String text) throws IOException {
        return new InMemoryObject(text)
                .readRecords(new FastqFormat()).stream().map(PairedFastqTest::formatRead).toList();
    }

    private static String formatRead(FastqRecord read) {
        return new String(
                TestCompression.concatenate(read.title(), read.bases(), read.qualities()), UTF_8);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void namesTheShorterFile(int seed) throws IOException {
        random = new Random(seed);
        int shortCount = seed % 4 == 0 ? PAIR_COUNT - 1 : 50 + random.nextInt(PAIR_COUNT - 50);
        String longer = generateReads(PAIR_COUNT, "");
        String shorter = generateReads(shortCount, "");

        assertFailure(
                compressFiles(longer, shorter),
                "the file has more than %d reads, but its mate file %s ends"
                        .formatted(shortCount, MATE_URI));
        assertFailure(
                compressFiles(shorter, longer),
                "the file ends after %d reads, but its mate file %s has more"
                        .formatted(shortCount, MATE_URI));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void namesTheFirstReadThatIsMissingInTheMateFile(int seed) throws IOException {
        random = new Random(seed);
        int missingIndex = random.nextInt(PAIR_COUNT);
        String second =
                TestReads.generateReads(
                        random,
                        PAIR_COUNT,
                        index -> "r" + (index < missingIndex ? index : index + 1));

        assertFailure(
                compressFiles(generateReads(PAIR_COUNT, ""), second),
                "FASTQ record %d is \"r%d\", but \"r%d\" in its mate file %s"
                        .formatted(missingIndex + 1, missingIndex, missingIndex + 1, MATE_URI));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void namesATruncatedMateFile(int seed) throws IOException {
        random = new Random(seed);
        byte[] mate = TestCompression.compressGzip(generateReads(PAIR_COUNT, "").getBytes(UTF_8));
        int length = mate.length - 1 - random.nextInt(seed % 2 == 0 ? 8 : mate.length - 4);
        SequentialFiles files =
                new SequentialFiles(
                        random,
                        compressText(generateReads(PAIR_COUNT, "")),
                        Arrays.copyOf(mate, length));

        assertThatThrownBy(() -> files.readRecords(FORMAT, RANGE_BYTES))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageEndingWith(
                        MATE_URI + ": corrupt gzip member at byte offset 0: the file is truncated");
    }

    @ParameterizedTest
    @CsvSource({
        "a 1:N:0:AC, a 2:N:0:AC, true",
        "a/1, a/3, true",
        "a, a/2, true",
        "SRR1.7.1 length=2, SRR1.7.2 length=2, true",
        "a_1, a_2, true",
        "a1, a2, false",
        "SRR1.2, SRR1.3, false",
        "a/1, b/2, false",
        "a, ab, false"
    })
    void comparesNamesWithoutTheNumberOfTheMate(String first, String second, boolean isPair)
            throws IOException {
        SequentialFiles files =
                compressFiles("@" + first + "\nA\n+\nI\n", "@" + second + "\nC\n+\nI\n");

        if (isPair) {
            assertThat(files.readWholeFile(FORMAT)).hasSize(1);
        } else {
            assertThatThrownBy(() -> files.readWholeFile(FORMAT))
                    .hasMessageEndingWith("in the same order");
        }
    }

    private static void assertFailure(SequentialFiles files, String expectedCause) {
        assertThatThrownBy(() -> files.readRecords(FORMAT, RANGE_BYTES))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageStartingWith(URI + ": " + expectedCause);
    }

    private String generateReads(int readCount, String titleSuffix) {
        return TestReads.generateReads(random, readCount, index -> "r" + index + titleSuffix);
    }

    private SequentialFiles compressFiles(String first, String second) throws IOException {
        return new SequentialFiles(random, compressText(first), compressText(second));
    }

    private byte[] compressText(String text) throws IOException {
        return TestCompression.compressRandomly(text.getBytes(UTF_8), random);
    }
}
