package io.spotline.system.jobs;

import io.spotline.api.Command;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.nio.file.Path;
import java.util.List;

/** Two branches search the file {@code table} for their names. The second waits for gate 0. */
public final class SharedTableJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        Path control = Path.of(pipeline.getArgument("control"));
        Command command =
                Command.create(
                        "sh", "-c", "read name; grep $name $0", pipeline.getArgument("table"));
        pipeline.scatter(
                        List.of("first", "second"),
                        name -> name,
                        String.class,
                        name ->
                                pipeline.range(1)
                                        .map(
                                                String.class,
                                                _ -> {
                                                    if (name.equals("second")) {
                                                        GatedJob.passGate(control, 0);
                                                    }
                                                    return name;
                                                })
                                        .pipe(command, line -> line))
                .writeText("lines", line -> line);
    }
}
