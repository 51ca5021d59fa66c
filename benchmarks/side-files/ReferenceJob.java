import io.spotline.api.Command;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.time.Duration;
import java.util.stream.LongStream;

/**
 * Runs {@code tasks} tasks, each with {@code commands} processes beside {@code reference}. A
 * process writes its machine, its network namespace and its start time. It then sleeps for {@code
 * hold_seconds}, so that its worker takes no task of a worker that is still downloading.
 */
public final class ReferenceJob implements Job {
    private static final String SCRIPT =
            """
            cat >/dev/null
            echo "$(cat /proc/sys/kernel/random/boot_id)$(readlink /proc/self/ns/net) $(date +%s.%N)"
            sleep "$0"
            """;

    @Override
    public void define(Pipeline pipeline) {
        long commandCount = Long.parseLong(pipeline.getArgument("commands"));
        Command command =
                Command.create("sh", "-c", SCRIPT, pipeline.getArgument("hold_seconds"))
                        .withSideFiles(pipeline.getArgument("reference"))
                        .withTimeout(Duration.ofHours(1))
                        .withNondeterministicOutput()
                        .withBatchBytes(1);
        pipeline.range(Long.parseLong(pipeline.getArgument("tasks")))
                .flatMap(
                        Long.class,
                        (_, output) -> LongStream.range(0, commandCount).forEach(output::emit))
                .pipe(command, String::valueOf)
                .writeText("starts", line -> line);
    }
}
