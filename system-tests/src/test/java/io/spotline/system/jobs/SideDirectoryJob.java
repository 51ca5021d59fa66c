package io.spotline.system.jobs;

import io.spotline.api.Command;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/** Writes the path and the size of each file in {@code directory}, and a random line. */
public final class SideDirectoryJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        Command command =
                Command.create(
                                "sh",
                                "-c",
                                "cat >/dev/null; find ref -type f -printf '%p %s\\n'; echo random=$(cat /proc/sys/kernel/random/uuid)")
                        .withSideDirectory(pipeline.getArgument("directory"), "ref")
                        .withNondeterministicOutput();
        pipeline.range(1).pipe(command, String::valueOf).writeText("lines", line -> line);
    }
}
