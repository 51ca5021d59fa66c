package io.spotline.system.jobs;

import io.spotline.api.Command;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.util.stream.LongStream;

/**
 * Pipes each number below {@code count} through a command of its own. The command sleeps unless the
 * file {@code fast} exists in {@code control}, and then appends its number to {@code finished}.
 */
public final class SlowPipeJob implements Job {
    private static final String SCRIPT =
            "read number; [ -e \"$0/fast\" ] || sleep 0.5; echo $number >> \"$0/finished\"; echo $number";

    @Override
    public void define(Pipeline pipeline) {
        Command command =
                Command.create("sh", "-c", SCRIPT, pipeline.getArgument("control"))
                        .withBatchBytes(1);
        long count = Long.parseLong(pipeline.getArgument("count"));
        // One record makes one task, which the pipe's batches divide.
        pipeline.range(1)
                .flatMap(
                        Long.class, (_, output) -> LongStream.range(0, count).forEach(output::emit))
                .pipe(command, String::valueOf)
                .writeText("numbers", line -> line);
    }
}
