package io.spotline.format.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spotline.api.CsvOptions;
import io.spotline.api.InputFormat;
import io.spotline.genomics.FastqFormat;
import io.spotline.protocol.message.AccessPoint;
import io.spotline.protocol.message.DecoderState;
import io.spotline.protocol.message.InputSplit;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever is guessed, the access points must be those of the exact scan. */
class SpeculativeScanTest {
    private static final int RANGE_BYTES = 48 << 10;
    private static final int READ_COUNT = 5000;

    public record Row(String text) {}

    /** Connects scans that run one after the other. */
    private static final class TestRelay implements ScanRelay {
        UnaryOperator<DecoderState> editState = state -> state;
        private @Nullable DecoderState sentState;

        @Override
        public Optional<DecoderState> awaitDecoderState() {
            DecoderState state = sentState;
            sentState = null;
            return Optional.ofNullable(state).map(editState);
        }

        @Override
        public void awaitAccessPoint() {}

        @Override
        public void sendDecoderState(DecoderState endState) {
            sentState = endState;
        }

        @Override
        public void sendAccessPoint(AccessPoint end) {}
    }

    private final TestRelay relay = new TestRelay();
    private Random random = new Random(1);

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("spotline.seedCount", 18));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void findsTheExactAccessPointsForAnyLevelsAndMembers(int seed) throws IOException {
        random = new Random(seed);
        String text = TestReads.generateReads(random, READ_COUNT, index -> "read" + index);
        InputFormat<?> format = new FastqFormat();
        if (seed % 3 == 1) {
            format = new TextFormat();
        } else if (seed % 3 == 2) {
            format = new CsvFormat<>(Row.class, CsvOptions.DEFAULT);
            text = "\"" + text.replace("\n@read", "\"\n\"") + "\"\n";
        }
        Compression compression = seed % 7 == 0 ? Compression.BGZF : Compression.GZIP;

        compareScans(
                TestCompression.compressRandomly(compression, text.getBytes(UTF_8), random),
                format);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void guessesEveryRangeOfOrdinaryReads(int memberCount) throws IOException {
        byte[] member = compressReads();
        byte[] file =
                memberCount == 1 ? member : TestCompression.concatenate(member, member, member);

        assertThat(compareScans(file, new FastqFormat())).isEqualTo(file.length / RANGE_BYTES - 2);
    }

    /** With a larger range, the transfer continues in one pass. */
    @ParameterizedTest
    @CsvSource({"4, machine", "18, machine", "18, m\u00e4chine\u2014"})
    void transfersTheWindowWithoutInflatingTheRangeAgain(int endIndex, String titlePrefix)
            throws IOException {
        SequentialFiles file =
                new SequentialFiles(random, compressReads(2 * READ_COUNT, titlePrefix));
        InputSplit split = file.planTasks(RANGE_BYTES).getFirst().getFirst();
        GzipRange range =
                new GzipRange(
                        split.toBuilder()
                                .setStartOffset(RANGE_BYTES)
                                .setEndOffset((long) endIndex * RANGE_BYTES)
                                .build(),
                        new TrackingOpener(file::openSource),
                        () -> {});
        DecoderState start =
                range.inflateTo(DecoderState.getDefaultInstance(), RANGE_BYTES).orElseThrow();

        DecoderState end =
                WindowTransfer.guessTransfer(range)
                        .orElseThrow()
                        .applyTo(start, range)
                        .orElseThrow();

        assertThat(end.getMember().getDeflate())
                .isEqualTo(range.inflateToEnd(start).orElseThrow().getMember().getDeflate());
    }

    @Test
    void ignoresAWrongWindow() throws IOException {
        relay.editState =
                state -> {
                    DecoderState.Builder wrong = state.toBuilder();
                    ByteString window = state.getMember().getDeflate().getWindow();
                    wrong.getMemberBuilder()
                            .getDeflateBuilder()
                            .setWindow(
                                    ByteString.copyFromUtf8(
                                            window.toStringUtf8().replace('A', 'C')));
                    return wrong.build();
                };
        byte[] file = compressReads();

        assertThat(compareScans(file, new FastqFormat())).isLessThan(file.length / RANGE_BYTES - 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 8})
    void failsAtAWrongTrailerInsideARange(int distanceFromEnd) throws IOException {
        byte[] member = compressReads();
        byte[] file = TestCompression.concatenate(member, member);
        file[member.length - distanceFromEnd] ^= 1;
        SequentialFiles files = new SequentialFiles(random, file);
        AccessPointStore store = new InMemoryAccessPoints();

        assertThatThrownBy(
                        () -> {
                            for (List<InputSplit> task : files.planTasks(RANGE_BYTES)) {
                                new SpeculativeScan(
                                                createChain(files, task, new FastqFormat(), store),
                                                relay)
                                        .scanSplit();
                            }
                        })
                .hasMessageEndingWith("byte offset 0: " + MemberInflater.CHECKSUM_MESSAGE);
    }

    private byte[] compressReads() throws IOException {
        return compressReads(READ_COUNT, "machine");
    }

    private byte[] compressReads(int readCount, String titlePrefix) throws IOException {
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < readCount; index++) {
            text.append(
                    "@"
                            + titlePrefix
                            + ":1:"
                            + index
                            + "\n"
                            + TestReads.generateText(random, "ACGT", 150));
            text.append("\n+\n" + TestReads.generateText(random, "@@+FFFFF", 150) + "\n");
        }
        return TestCompression.compressGzip(text.toString().getBytes(UTF_8));
    }

    /** Returns the number of ranges whose guesses were right. */
    private int compareScans(byte[] bytes, InputFormat<?> format) throws IOException {
        SequentialFiles file = new SequentialFiles(random, bytes);
        AccessPointStore exactPoints = new InMemoryAccessPoints();
        AccessPointStore points = new InMemoryAccessPoints();
        int verifiedCount = 0;
        for (List<InputSplit> task : file.planTasks(RANGE_BYTES)) {
            AccessPointChain chain = createChain(file, task, format, points);
            verifiedCount += new SpeculativeScan(chain, relay).scanSplit();
            long endOffset = task.getFirst().getEndOffset();
            assertThat(chain.resolveAccessPoint(endOffset))
                    .isEqualTo(
                            createChain(file, task, format, exactPoints)
                                    .resolveAccessPoint(endOffset));
        }
        return verifiedCount;
    }

    private static AccessPointChain createChain(
            SequentialFiles file,
            List<InputSplit> task,
            InputFormat<?> format,
            AccessPointStore store) {
        return new AccessPointChain(
                task,
                format,
                /* allowsBadRecords= */ false,
                new TrackingOpener(file::openSource),
                store,
                () -> {});
    }
}
