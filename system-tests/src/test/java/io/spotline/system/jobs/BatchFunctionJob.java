package io.spotline.system.jobs;

import io.spotline.api.Command;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.api.PythonFunction;
import java.time.Duration;

/** Passes the numbers below {@code count} through {@code run} of the file {@code module}. */
public final class BatchFunctionJob implements Job {
    public static final int BATCH_ROW_COUNT = 10;

    @Override
    public void define(Pipeline pipeline) {
        Command python =
                Command.create(pipeline.getArgument("python"))
                        .withSideFiles(pipeline.getArgument("module"))
                        .withTimeout(Duration.parse(pipeline.getArgument("timeout")));
        String environment = pipeline.getArgument("environment");
        PythonFunction function =
                PythonFunction.create(
                        "function:run",
                        environment.isEmpty() ? python : python.withEnvironment(environment));
        pipeline.range(Long.parseLong(pipeline.getArgument("count")))
                .mapBatches(Long.class, function.withBatchRows(BATCH_ROW_COUNT))
                .named("function")
                .repartition()
                .writeText("numbers", String::valueOf);
    }
}
