package io.spotline.system.jobs;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/**
 * Appends the time to two numbers, and writes the lines to two outputs. The second output waits for
 * the file {@code gate}.
 */
public final class DatedToolJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        Command date = Command.create("sh", "-c", "sed \"s/$/ $(date +%s%N)/\"");
        Command gate =
                Command.create(
                        "sh",
                        "-c",
                        "until [ -e \"$0\" ]; do sleep 0.1; done; cat",
                        pipeline.getArgument("gate"));
        Dataset<String> lines =
                pipeline.range(2)
                        .pipe(
                                Boolean.parseBoolean(pipeline.getArgument("declared"))
                                        ? date.withNondeterministicOutput()
                                        : date,
                                String::valueOf);
        lines.writeText("first", line -> line);
        lines.pipe(gate, line -> line).writeText("second", line -> line);
    }
}
