package io.spotline.examples.suite;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.examples.Arguments;

/**
 * Runs 100 rounds of integer PageRank, each with one shuffle. The argument {@code rows} is the node
 * count, and each node has two edges, which are computed from its id.
 */
public final class IterativeJob implements Job {
    private static final int ROUND_COUNT = 100;

    @Override
    public void define(Pipeline pipeline) {
        long nodeCount = Arguments.parseLong("rows", pipeline.getArgument("rows"));
        Dataset<KeyValue> ranks = KeyValue.readRows(pipeline);
        for (int round = 0; round < ROUND_COUNT; round++) {
            ranks =
                    KeyValue.sumByKey(
                            ranks.flatMap(
                                    KeyValue.class,
                                    (node, output) -> emitShares(node, nodeCount, output)));
        }
        ranks.sortByLong(KeyValue::key).writeTsv("result");
    }

    private static void emitShares(KeyValue node, long nodeCount, Emitter<KeyValue> output) {
        long share = 75 + (node.value() * 7 / 16);
        output.emit(new KeyValue((node.key() + 1) % nodeCount, share));
        output.emit(new KeyValue((node.key() * node.key() + 7) % nodeCount, share));
    }
}
