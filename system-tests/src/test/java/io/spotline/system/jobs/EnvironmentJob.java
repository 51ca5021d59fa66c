package io.spotline.system.jobs;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/** Runs {@code script} once in each of the comma-separated {@code environments}, in sequence. */
public final class EnvironmentJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        Command command = Command.create("bash", "-ec", "cat; " + pipeline.getArgument("script"));
        Dataset<String> lines = pipeline.range(1).map(String.class, String::valueOf);
        for (String uri : pipeline.getArgument("environments").split(",", -1)) {
            lines = lines.pipe(command.withEnvironment(uri), line -> line).repartition();
        }
        lines.writeText("lines", line -> line);
    }
}
