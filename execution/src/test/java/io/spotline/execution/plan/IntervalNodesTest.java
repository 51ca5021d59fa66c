package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.format.codec.Codecs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IntervalNodesTest {
    record Interval(long start, long end, String text) {}

    /** Rounding is exact for the least range, and merges most bounds of the greatest. */
    @ParameterizedTest
    @CsvSource({
        "1, 3, 0",
        "17, 8, 0",
        "256, 15, 0",
        "257, 16, 0",
        "3000, 24, 0",
        "3000, 64, 0",
        "70000, 40, 0",
        "300, 20, 500",
        "40, 20, 70000"
    })
    void visitsTheOverlapsOfAScanInItsOrder(int rowCount, int boundBitCount, int maxTextLength) {
        Random random = new Random(rowCount + boundBitCount);
        List<Interval> rows =
                Stream.generate(() -> generateInterval(random, boundBitCount, maxTextLength))
                        .limit(rowCount)
                        .sorted(Comparator.comparingLong(Interval::start))
                        .toList();
        List<byte[]> nodes = new ArrayList<>();
        IntervalNodes.TreeBuilder builder = new IntervalNodes.TreeBuilder(nodes::add);
        IntervalNodes.cutLeaves(
                rows,
                new OverlapJoin.Side<>(Interval.class, Interval::start, Interval::end),
                Codecs.getCodec(Interval.class),
                builder::emitLeaf);
        builder.finishTree();

        for (byte[] node : nodes) {
            assertThat(
                            EmbeddedRecords.decodeRecord(
                                    Interval.class, IntervalNodes.copyKeyRow(node), 0))
                    .isIn(rows);
        }
        for (int probeIndex = 0; probeIndex < 500; probeIndex++) {
            Interval row = rows.get(random.nextInt(rowCount));
            long bound = (random.nextBoolean() ? row.start : row.end) + random.nextInt(-2, 3);
            Interval probe =
                    switch (probeIndex % 10) {
                        case 0 -> generateInterval(random, boundBitCount, 0);
                        case 1 -> new Interval(Long.MIN_VALUE, bound, "");
                        case 2 -> new Interval(bound, Long.MAX_VALUE, "");
                        default -> new Interval(bound, bound + random.nextInt(-1, 3), "");
                    };
            List<Interval> matches = new ArrayList<>();
            IntervalNodes.visitOverlaps(
                    nodes,
                    nodes.getLast(),
                    0,
                    probe.start,
                    probe.end,
                    (leaf, offset) ->
                            matches.add(
                                    EmbeddedRecords.decodeRecord(Interval.class, leaf, offset)));
            assertThat(matches)
                    .isEqualTo(
                            rows.stream()
                                    .filter(
                                            other ->
                                                    other.start < probe.end
                                                            && probe.start < other.end)
                                    .toList());
        }
    }

    /** The length has any magnitude, and its sum with the start can overflow. */
    private static Interval generateInterval(Random random, int boundBitCount, int maxTextLength) {
        long start = random.nextLong() >> (Long.SIZE - boundBitCount);
        long length = random.nextLong() >>> random.nextInt(1, Long.SIZE);
        return new Interval(start, start + length, "x".repeat(random.nextInt(maxTextLength + 1)));
    }
}
