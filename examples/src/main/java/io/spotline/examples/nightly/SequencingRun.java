package io.spotline.examples.nightly;

import io.spotline.examples.SplitMix64;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The samples of a generated input, and the division of their pairs into chunks. */
record SequencingRun(List<Sample> samples, List<Chunk> chunks) {
    private static final int[] SAMPLE_PERCENTAGES = {22, 14, 11, 9, 8, 7, 6, 6, 5, 5, 4, 3};
    private static final int LANE_COUNT = 4;
    private static final int MAX_PAIRS_PER_CHUNK = 100_000;

    record Sample(
            int id,
            long pairCount,
            String barcode,
            int meanInsertLength,
            int duplicatePerMille,
            int foreignPerMille) {
        /** Returns the sample's line of samples.tsv. */
        String formatLine() {
            return String.format(
                    Locale.ROOT, "%d\tDV%04d\t%s", id, id, id % 2 == 1 ? "case" : "control");
        }
    }

    /** Consecutive pairs of one sample and lane. Chunks can be generated in any order. */
    record Chunk(Sample sample, int lane, int number, long firstPairIndex, int pairCount) {}

    static SequencingRun planRun(long seed, long pairCount) {
        if (pairCount < 1000 || pairCount > 100_000_000_000L) {
            throw new IllegalArgumentException("pairs must be 1000 to 10^11: " + pairCount);
        }
        List<Sample> samples = new ArrayList<>();
        List<Chunk> chunks = new ArrayList<>();
        long remainingPairCount = pairCount;
        for (int id = 1; id <= SAMPLE_PERCENTAGES.length; id++) {
            long samplePairCount =
                    id == SAMPLE_PERCENTAGES.length
                            ? remainingPairCount
                            : pairCount * SAMPLE_PERCENTAGES[id - 1] / 100;
            remainingPairCount -= samplePairCount;
            SplitMix64 random = RandomStream.SAMPLE.createGenerator(seed, id, 0);
            Sample sample =
                    new Sample(
                            id,
                            samplePairCount,
                            SyntheticGenome.formatBases(
                                    SyntheticGenome.generateBases(random, 8), 0, 8),
                            320 + random.nextInt(100),
                            60 + random.nextInt(100),
                            5 + random.nextInt(30));
            samples.add(sample);
            for (int lane = 1; lane <= LANE_COUNT; lane++) {
                addChunks(sample, lane, chunks);
            }
        }
        return new SequencingRun(samples, chunks);
    }

    private static void addChunks(Sample sample, int lane, List<Chunk> chunks) {
        long laneStart = sample.pairCount() * (lane - 1) / LANE_COUNT;
        long lanePairCount = sample.pairCount() * lane / LANE_COUNT - laneStart;
        long chunkCount = Math.ceilDiv(lanePairCount, MAX_PAIRS_PER_CHUNK);
        for (int number = 1; number <= chunkCount; number++) {
            long start = lanePairCount * (number - 1) / chunkCount;
            long end = lanePairCount * number / chunkCount;
            chunks.add(new Chunk(sample, lane, number, laneStart + start, (int) (end - start)));
        }
    }
}
