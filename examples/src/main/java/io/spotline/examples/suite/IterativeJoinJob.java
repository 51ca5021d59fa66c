package io.spotline.examples.suite;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;

/**
 * Runs 10 rounds of integer PageRank, each of which joins the ranks with the same table of edges.
 * Every node has eight edges, whose targets have a Zipf distribution.
 */
public final class IterativeJoinJob implements Job {
    private static final int ROUND_COUNT = 10;

    @Override
    public void define(Pipeline pipeline) {
        KeyedDataset<Long, KeyValue> edges =
                KeyValue.readTable(pipeline, "edges").keyByLong(KeyValue::key);
        Dataset<KeyValue> ranks = KeyValue.readRows(pipeline);
        for (int round = 0; round < ROUND_COUNT; round++) {
            ranks =
                    KeyValue.sumByKey(
                            edges.join(
                                    ranks.keyByLong(KeyValue::key),
                                    KeyValue.class,
                                    (edge, node) ->
                                            new KeyValue(
                                                    edge.value(), 20 + node.value() * 7 / 64)));
        }
        ranks.sortByLong(KeyValue::key).writeTsv("result");
    }
}
