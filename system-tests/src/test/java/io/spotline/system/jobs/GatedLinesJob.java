package io.spotline.system.jobs;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.nio.file.Path;

/** Writes the first character of each line of {@code input}, behind gate 0 of {@link GatedJob}. */
public final class GatedLinesJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        Path control = Path.of(pipeline.getArgument("control"));
        pipeline.readText(pipeline.getArgument("input"))
                .<String>mapPartitions(
                        String.class,
                        _ -> {
                            GatedJob.passGate(control, 0);
                            return (line, output) -> output.emit(line.substring(0, 1));
                        })
                .writeText("characters", character -> character);
    }
}
