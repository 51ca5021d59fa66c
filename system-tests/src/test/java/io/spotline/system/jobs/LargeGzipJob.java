package io.spotline.system.jobs;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;

/**
 * Writes the number before the tab in each line of {@code input}. Each line takes a while as long
 * as the file {@code slow} exists in {@code control}.
 */
public final class LargeGzipJob implements Job {
    private static final Duration LINE_DELAY = Duration.ofMillis(100);

    @Override
    public void define(Pipeline pipeline) {
        readNumbers(pipeline).writeText("numbers", number -> number);
    }

    private static Dataset<String> readNumbers(Pipeline pipeline) {
        Path slowFile = Path.of(pipeline.getArgument("control")).resolve("slow");
        return pipeline.readText(pipeline.getArgument("input"))
                .map(
                        String.class,
                        line -> {
                            if (Files.exists(slowFile)) {
                                LockSupport.parkNanos(LINE_DELAY.toNanos());
                            }
                            return line.substring(0, line.indexOf('\t'));
                        });
    }

    /** Reads the numbers in a branch, and looks each up in a table of those below {@code count}. */
    public static final class BranchWithLookup implements Job {
        @Override
        public void define(Pipeline pipeline) {
            KeyedDataset<Long, Long> table =
                    pipeline.range(Long.parseLong(pipeline.getArgument("count")))
                            .keyByLong(number -> number);
            pipeline.scatter(
                            List.of("sample"),
                            name -> name,
                            Long.class,
                            _ -> lookUpNumbers(readNumbers(pipeline), table))
                    .writeText("numbers", String::valueOf);
        }

        private static Dataset<Long> lookUpNumbers(
                Dataset<String> numbers, KeyedDataset<Long, Long> table) {
            return numbers.flatMapWithLookup(
                    table,
                    Long.class,
                    (number, lookup, output) ->
                            output.emit(
                                    Objects.requireNonNullElse(
                                            lookup.getFirst(Long.valueOf(number)), -1L)));
        }
    }
}
