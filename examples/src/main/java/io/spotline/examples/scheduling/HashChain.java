package io.spotline.examples.scheduling;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.examples.Hashing;
import java.util.SplittableRandom;

/**
 * The simulator's default scenario as a real job. A source of {@code rows} rows is followed by
 * {@code stages} - 1 all-to-all stages. Each hashes every row {@code rounds} times, and emits a row
 * with a new key and 64 to 448 incompressible bytes. The output {@code keys} has the last keys.
 */
public final class HashChain implements Job {
    static final int SOURCE_WORD_COUNT = 60;

    record Row(long key, long[] payload) {}

    @Override
    public void define(Pipeline pipeline) {
        ChainArguments arguments = ChainArguments.parseArguments(pipeline);
        long rowCount = arguments.rowCount();
        int roundCount = arguments.roundCount();
        int[] wordCounts = chooseWordCounts(arguments.stageCount());
        Dataset<Row> rows =
                pipeline.range(rowCount)
                        .map(Row.class, index -> createRow(index, SOURCE_WORD_COUNT));
        for (int stage = 1; stage <= wordCounts.length; stage++) {
            int wordCount = wordCounts[stage - 1];
            rows =
                    rows.keyByLong(Row::key)
                            .groupByKey(
                                    Row.class,
                                    (_, values, output) -> {
                                        for (Row row : values) {
                                            output.emit(
                                                    createRow(hashRow(row, roundCount), wordCount));
                                        }
                                    })
                            .named("stage " + stage);
        }
        rows.writeText("keys", row -> Long.toHexString(row.key()));
    }

    /** Computes the output key of row {@code rowIndex} without the engine. */
    static long computeLastKey(long rowIndex, int roundCount, int stageCount) {
        Row row = createRow(rowIndex, SOURCE_WORD_COUNT);
        for (int wordCount : chooseWordCounts(stageCount)) {
            row = createRow(hashRow(row, roundCount), wordCount);
        }
        return row.key();
    }

    /** Returns the payload length of each stage after the source. */
    static int[] chooseWordCounts(int stageCount) {
        SplittableRandom random = new SplittableRandom(20270108);
        int[] wordCounts = new int[stageCount - 1];
        for (int index = 0; index < wordCounts.length; index++) {
            wordCounts[index] = random.nextInt(8, 57);
        }
        return wordCounts;
    }

    static long hashRow(Row row, int roundCount) {
        long state = row.key();
        for (long word : row.payload()) {
            state = Hashing.mixBits(state ^ word);
        }
        return Hashing.hashRepeatedly(state, roundCount);
    }

    static Row createRow(long seed, int wordCount) {
        long key = Hashing.mixBits(seed);
        long[] payload = new long[wordCount];
        for (int index = 0; index < wordCount; index++) {
            payload[index] = Hashing.mixBits(key + index);
        }
        return new Row(key, payload);
    }
}
