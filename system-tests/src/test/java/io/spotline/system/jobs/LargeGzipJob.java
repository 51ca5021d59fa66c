package io.spotline.system.jobs;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Writes the number before the tab in each line of {@code input}. Each line takes a while as long
 * as the file {@code slow} exists in {@code control}.
 */
public final class LargeGzipJob implements Job {
    private static final Duration LINE_DELAY = Duration.ofMillis(100);

    @Override
    public void define(Pipeline pipeline) {
        Path slowFile = Path.of(pipeline.getArgument("control")).resolve("slow");
        pipeline.readText(pipeline.getArgument("input"))
                .map(
                        String.class,
                        line -> {
                            if (Files.exists(slowFile)) {
                                LockSupport.parkNanos(LINE_DELAY.toNanos());
                            }
                            return line.substring(0, line.indexOf('\t'));
                        })
                .writeText("numbers", number -> number);
    }
}
