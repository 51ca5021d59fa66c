package io.spotline.system.jobs;

import io.spotline.api.Command;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/** Pipes the numbers 0 to 3 through the shell command {@code script}, between other operators. */
public final class ShellToolJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        pipeline.range(4)
                .map(String.class, Object::toString)
                .pipe(Command.create("sh", "-c", pipeline.getArgument("script")), line -> line)
                .named("shell-tool")
                .map(String.class, String::strip)
                .named("strip")
                .sortBy(String.class, line -> line)
                .writeText("lines", line -> line);
    }
}
