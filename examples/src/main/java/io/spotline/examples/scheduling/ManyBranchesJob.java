package io.spotline.examples.scheduling;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.examples.SplitMix64;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * One branch of {@code stages} stages for each line of the file {@code sheet}, which names a text
 * file. Each task sleeps for {@code millis}, so the job measures the leader's cost per branch.
 */
public final class ManyBranchesJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        int stageCount = Integer.parseInt(pipeline.getArgument("stages", "15"));
        Duration taskTime = Duration.ofMillis(Long.parseLong(pipeline.getArgument("millis", "20")));
        pipeline.scatter(
                        pipeline.loadText(pipeline.getArgument("sheet")),
                        path -> path.substring(path.lastIndexOf('/') + 1),
                        Long.class,
                        path -> {
                            Dataset<Long> values =
                                    pipeline.readText(path).map(Long.class, Long::valueOf);
                            for (int stageIndex = 0; stageIndex < stageCount; stageIndex++) {
                                values =
                                        (stageIndex == 0
                                                        ? values
                                                        : values.keyByLong(value -> value)
                                                                .getValues())
                                                .map(
                                                        Long.class,
                                                        value -> hashAfterSleep(value, taskTime))
                                                .named("hash " + stageIndex);
                            }
                            return values;
                        })
                .writeText("values", String::valueOf);
    }

    private static long hashAfterSleep(long value, Duration taskTime) {
        LockSupport.parkNanos(taskTime.toNanos());
        return SplitMix64.mixBits(value);
    }
}
