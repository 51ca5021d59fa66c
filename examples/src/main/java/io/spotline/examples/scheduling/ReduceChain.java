package io.spotline.examples.scheduling;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.examples.Hashing;
import java.util.HexFormat;

/**
 * {@link HashChain} with its hashing in {@code map} and a combiner at the end of each stage. It has
 * the same arguments, work and bytes.
 *
 * <p>In each stage a row keeps its key, and sends an amount to a second key that its hash selects
 * with Zipf's law: the most frequent key gets about 4% of all amounts. {@code reduceByKey} adds
 * them up. A payload depends only on the row's earlier payload, so a sample can be checked without
 * the other rows. The balances of all rows add up to 0 if each amount has reached its key once.
 *
 * <p>Each line of the output {@code keys} has 32 bits of a row's last hash and 32 of its balance.
 */
public final class ReduceChain implements Job {
    /** The words by which a payload is shorter than in HashChain, to offset the amounts' bytes. */
    private static final int OFFSET_WORD_COUNT = 2;

    private static final long[] NO_PAYLOAD = {};

    /** Either a row, or an amount for the row with this key. */
    record Row(long key, int balance, int receivedAmount, long[] payload) {}

    @Override
    public void define(Pipeline pipeline) {
        ChainArguments arguments = ChainArguments.parseArguments(pipeline);
        long rowCount = arguments.rowCount();
        int roundCount = arguments.roundCount();
        int[] wordCounts = HashChain.chooseWordCounts(arguments.stageCount());
        Dataset<Row> rows = pipeline.range(rowCount).map(Row.class, ReduceChain::createSourceRow);
        for (int stage = 1; stage <= wordCounts.length; stage++) {
            int wordCount = wordCounts[stage - 1];
            rows =
                    rows.flatMap(
                                    Row.class,
                                    (row, output) -> {
                                        long target = chooseTarget(row, rowCount);
                                        int amount = (int) row.payload()[1] | 1;
                                        output.emit(
                                                new Row(
                                                        row.key(),
                                                        row.balance() - weighAmount(amount, target),
                                                        0,
                                                        row.payload()));
                                        output.emit(new Row(target, 0, amount, NO_PAYLOAD));
                                    })
                            .keyByLong(Row::key)
                            .reduceByKey(ReduceChain::mergeRows)
                            .named("stage " + stage)
                            .map(Row.class, row -> hashRow(row, roundCount, wordCount));
        }
        rows.writeText("keys", row -> formatHash(row) + HexFormat.of().toHexDigits(row.balance()));
    }

    /** Computes the first half of the output line of row {@code rowIndex} without the engine. */
    static String computeLastHash(long rowIndex, int roundCount, int stageCount) {
        Row row = createSourceRow(rowIndex);
        for (int wordCount : HashChain.chooseWordCounts(stageCount)) {
            row = hashRow(row, roundCount, wordCount);
        }
        return formatHash(row);
    }

    private static String formatHash(Row row) {
        return HexFormat.of().toHexDigits((int) row.payload()[0]);
    }

    private static Row createSourceRow(long rowIndex) {
        return new Row(rowIndex, 0, 0, createPayload(rowIndex, HashChain.SOURCE_WORD_COUNT));
    }

    private static long[] createPayload(long seed, int wordCount) {
        return HashChain.createRow(seed, wordCount - OFFSET_WORD_COUNT).payload();
    }

    /** Returns a key below {@code rowCount}, with a probability of about 1 / (key + 1) / ln n. */
    private static long chooseTarget(Row row, long rowCount) {
        double fraction = (row.payload()[0] >>> 11) * 0x1p-53;
        return Math.min(rowCount, (long) StrictMath.pow(rowCount + 1.0, fraction)) - 1;
    }

    /** An odd factor for each key, so that an amount at the wrong key changes the total. */
    private static int weighAmount(int amount, long key) {
        return amount * ((int) Hashing.mixBits(key) | 1);
    }

    private static Row mergeRows(Row left, Row right) {
        return new Row(
                left.key(),
                left.balance() + right.balance(),
                left.receivedAmount() + right.receivedAmount(),
                left.payload().length > 0 ? left.payload() : right.payload());
    }

    private static Row hashRow(Row row, int roundCount, int wordCount) {
        long hash = HashChain.hashRow(new HashChain.Row(row.key(), row.payload()), roundCount);
        return new Row(
                row.key(),
                row.balance() + weighAmount(row.receivedAmount(), row.key()),
                0,
                createPayload(hash, wordCount));
    }
}
