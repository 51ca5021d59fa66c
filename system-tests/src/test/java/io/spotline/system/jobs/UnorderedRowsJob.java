package io.spotline.system.jobs;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.Job;
import io.spotline.api.PartitionProcessor;
import io.spotline.api.Pipeline;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * One task emits its rows in an order that differs on each JVM. The argument {@code step} selects
 * the slow operator that follows: {@code map} or {@code pipe}.
 */
public final class UnorderedRowsJob implements Job {
    public static final int ROW_COUNT = 500;
    private static final long ROW_NANOS = 10_000_000;

    @Override
    public void define(Pipeline pipeline) {
        Dataset<String> rows =
                pipeline.range(1)
                        .mapPartitions(
                                String.class,
                                _ ->
                                        (PartitionProcessor<Long, String>)
                                                (_, output) -> emitRows(output));
        Dataset<String> results =
                pipeline.getArgument("step").equals("map")
                        ? rows.map(String.class, UnorderedRowsJob::delayRow)
                        : rows.pipe(
                                Command.create("sh", "-c", "sleep 0.1; cat").withBatchBytes(70),
                                row -> row);
        results.writeText("rows", row -> row);
    }

    private static void emitRows(Emitter<String> output) {
        Set.copyOf(IntStream.range(0, ROW_COUNT).mapToObj(index -> "row" + index).toList())
                .forEach(output::emit);
    }

    private static String delayRow(String row) {
        LockSupport.parkNanos(ROW_NANOS);
        return row;
    }
}
