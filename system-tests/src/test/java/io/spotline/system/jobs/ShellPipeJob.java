package io.spotline.system.jobs;

import io.spotline.api.Command;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/** Pipes the numbers below {@code count} through {@code script}, whose $0 is {@code control}. */
public final class ShellPipeJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        Command command =
                Command.create(
                        "sh",
                        "-c",
                        pipeline.getArgument("script"),
                        pipeline.getArgument("control"));
        pipeline.range(Long.parseLong(pipeline.getArgument("count")))
                .pipe(command, String::valueOf)
                .writeText("numbers", line -> line);
    }
}
