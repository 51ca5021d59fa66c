package io.spotline.system.jobs;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.time.Duration;

/** One stage of {@code count} tasks that each hold a slot for {@code millis} milliseconds. */
public final class SleepingJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        Duration duration = Duration.ofMillis(Long.parseLong(pipeline.getArgument("millis")));
        pipeline.range(Long.parseLong(pipeline.getArgument("count")))
                .map(
                        Long.class,
                        number -> {
                            sleepThread(duration);
                            return number;
                        })
                .writeText("numbers", String::valueOf);
    }

    private static void sleepThread(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            throw new IllegalStateException("interrupted", e);
        }
    }
}
