package io.spotline.system.jobs;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Passes files by path. The branch "sample" copies {@code directory/sample.txt} and emits the
 * copy's path. The branch "joint" reads that copy, and a file with the argument {@code label} that
 * a worker's {@code define} writes.
 */
public final class JointCallsJob implements Job {
    private static final long DEFINE_DELAY_NANOS = 500_000_000;

    @Override
    public void define(Pipeline pipeline) {
        String directory = pipeline.getArgument("directory");
        if (ProcessHandle.current().pid() != Long.parseLong(pipeline.getArgument("clientPid"))) {
            writeLabel(Path.of(directory, "label.txt"), pipeline.getArgument("label"));
        }
        Command call = Command.create("sh", "-c", "cat >$0 && echo $0", directory + "/calls.txt");
        Dataset<String> paths =
                pipeline.scatter(
                                List.of("sample"),
                                name -> name,
                                String.class,
                                _ ->
                                        pipeline.readText(directory + "/sample.txt")
                                                .pipe(call, line -> line)
                                                .named("call"))
                        .sortBy(String.class, path -> path);
        // A job can be resumed only if it has a stage outside branches.
        Dataset<String> empty =
                pipeline.range(1)
                        .filter(_ -> false)
                        .map(String.class, String::valueOf)
                        .repartition();
        Command join = Command.create("xargs", "cat", directory + "/label.txt");
        pipeline.scatter(
                        List.of("joint"),
                        name -> name,
                        String.class,
                        _ -> paths.pipe(join, path -> path).named("join"))
                .union(empty)
                .writeText("joint", line -> line);
    }

    /** The delay lets a check that does not wait for {@code define} find the earlier file. */
    private static void writeLabel(Path file, String label) {
        LockSupport.parkNanos(DEFINE_DELAY_NANOS);
        try {
            Files.writeString(file, label + "\n");
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
