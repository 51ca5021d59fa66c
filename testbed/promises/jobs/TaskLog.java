package promises;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.PartitionProcessor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import promises.CheckedJob.Row;

/**
 * Appends the start and end of each task attempt to {@code task-log} in the worker's working
 * directory. An environment variable that differs between workers would prevent reuse.
 */
final class TaskLog {
    // Transient, because the clients set both after the job is planned, and neither affects a row.
    private final transient String tag;
    private final transient long delayMillis;

    TaskLog(String tag, long delayMillis) {
        this.tag = tag;
        this.delayMillis = delayMillis;
    }

    String getTag() {
        return tag;
    }

    /** From 0.25 to 5 ms, so a task of {@link SlowJobs} takes up to 6 s. */
    long getRowDelayMicros() {
        return delayMillis * 25;
    }

    /** Logs {@code step}, and then crashes the JVM if the checker has asked for that. */
    void logStep(String operatorName, int partitionIndex, String step) {
        appendLine(operatorName, partitionIndex, step);
        Crashes.takeTrigger(tag).ifPresent(method -> crashProcess(operatorName, method));
    }

    void crashProcess(String operatorName, String method) {
        appendLine(operatorName, 0, "crash_" + method);
        Crashes.crashProcess(method);
    }

    /** Returns {@code rows} unchanged, after an operator that logs and sleeps per partition. */
    Dataset<Row> addProbe(Dataset<Row> rows, String name) {
        return addProbe(rows, name, 0);
    }

    /** Adds {@code firstIndex} to the logged partition indexes, which tells branches apart. */
    Dataset<Row> addProbe(Dataset<Row> rows, String name, int firstIndex) {
        String operatorName = "probe-" + name;
        return rows.mapPartitions(Row.class, index -> createProbe(operatorName, firstIndex + index))
                .named(operatorName);
    }

    private PartitionProcessor<Row, Row> createProbe(String operatorName, int partitionIndex) {
        logStep(operatorName, partitionIndex, "start");
        return new PartitionProcessor<>() {
            @Override
            public void process(Row row, Emitter<Row> output) {
                output.emit(row);
            }

            @Override
            public void finish(Emitter<Row> output) {
                try {
                    Thread.sleep(delayMillis);
                } catch (InterruptedException exception) {
                    Thread.currentThread().interrupt();
                    throw new IllegalStateException(exception);
                }
                appendLine(operatorName, partitionIndex, "end");
            }
        };
    }

    /** Uses the monotonic clock, which injected clock steps do not affect. */
    private void appendLine(String operatorName, int partitionIndex, String step) {
        String line =
                "%s %s %s %s %s\n"
                        .formatted(tag, operatorName, partitionIndex, step, System.nanoTime());
        try {
            Files.writeString(
                    Path.of("task-log"),
                    line,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
