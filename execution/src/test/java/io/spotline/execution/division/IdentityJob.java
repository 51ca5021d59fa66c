package io.spotline.execution.division;

import io.spotline.api.Job;
import io.spotline.api.PartitionProcessor;
import io.spotline.api.Pipeline;
import java.time.DayOfWeek;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Emits one record many times, and compares it by reference behind the cut. */
public final class IdentityJob implements Job {
    record Row(DayOfWeek day) {}

    @Override
    @SuppressWarnings({"ReferenceEquality", "IdentityHashMapUsage"})
    public void define(Pipeline pipeline) {
        DayOfWeek day = DayOfWeek.MONDAY;
        Row sentinel = new Row(day);
        Set<Row> markers = Collections.newSetFromMap(new IdentityHashMap<>());
        markers.add(sentinel);
        Predicate<Row> isSentinel =
                switch (pipeline.getArgument("comparison")) {
                    case "operator" -> row -> row == sentinel;
                    case "map" ->
                            row -> new IdentityHashMap<>(Map.of(sentinel, 1)).containsKey(row);
                    case "captured" -> markers::contains;
                    case "library" ->
                            row -> new AtomicReference<>(sentinel).compareAndSet(row, row);
                    default ->
                            row ->
                                    row.day() == day
                                            && row.day() == List.of(day).get(0)
                                            && row.day() != DayOfWeek.FRIDAY;
                };
        pipeline.range(1)
                .mapPartitions(
                        Long.class,
                        _ ->
                                (PartitionProcessor<Long, Long>)
                                        (_, output) ->
                                                LongStream.range(0, 1000).forEach(output::emit))
                .map(Row.class, _ -> sentinel)
                .filter(row -> row == sentinel)
                .writeText("rows", row -> String.valueOf(isSentinel.test(row)));
    }
}
