import io.spotline.api.Command;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.util.stream.LongStream;

/**
 * Runs a task on each of {@code workers}, with {@code commands} processes beside {@code reference}.
 * A process ends once every worker's network namespace is listed in the directory {@code barrier}.
 */
public final class ReferenceJob implements Job {
    private static final String SCRIPT =
            """
            cat
            worker_count=$1
            : >"$0/$(readlink /proc/self/ns/net)"
            until set -- "$0"/* && [ $# -ge "$worker_count" ]; do sleep 0.2; done
            """;

    @Override
    public void define(Pipeline pipeline) {
        String workerCount = pipeline.getArgument("workers");
        long commandCount = Long.parseLong(pipeline.getArgument("commands"));
        Command command =
                Command.create("sh", "-c", SCRIPT, pipeline.getArgument("barrier"), workerCount)
                        .withSideFiles(pipeline.getArgument("reference"))
                        .withBatchBytes(1);
        pipeline.range(Long.parseLong(workerCount))
                .flatMap(
                        Long.class,
                        (_, output) -> LongStream.range(0, commandCount).forEach(output::emit))
                .pipe(command, String::valueOf)
                .writeText("numbers", line -> line);
    }
}
