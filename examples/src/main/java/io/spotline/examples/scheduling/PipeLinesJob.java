package io.spotline.examples.scheduling;

import io.spotline.api.Command;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.examples.Arguments;

/**
 * Pipes {@code input} through the shell command {@code command}, in batches of {@code batch-bytes}.
 */
public final class PipeLinesJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        Command command =
                Command.create("sh", "-c", pipeline.getArgument("command"))
                        .withBatchBytes(
                                Arguments.parseLong(
                                        "batch-bytes", pipeline.getArgument("batch-bytes")));
        pipeline.readText(pipeline.getArgument("input"))
                .pipe(command, line -> line)
                .writeText("hashes", line -> line);
    }
}
