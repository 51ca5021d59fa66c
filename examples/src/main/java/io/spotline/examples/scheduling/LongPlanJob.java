package io.spotline.examples.scheduling;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.examples.Arguments;

/** Increments one number in each of {@code stages} - 1 shuffles, and writes it to {@code count}. */
public final class LongPlanJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        int stageCount = Arguments.parsePositiveInt("stages", pipeline.getArgument("stages"));
        Dataset<Long> counts = pipeline.range(1).map(Long.class, _ -> 1L);
        for (int stage = 1; stage < stageCount; stage++) {
            counts =
                    counts.keyByLong(count -> count)
                            .groupByKey(Long.class, (count, _, output) -> output.emit(count + 1));
        }
        counts.writeText("count", String::valueOf);
    }
}
