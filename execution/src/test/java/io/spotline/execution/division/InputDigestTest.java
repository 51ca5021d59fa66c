package io.spotline.execution.division;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.Job;
import io.spotline.api.PartitionProcessor;
import io.spotline.api.Pipeline;
import io.spotline.execution.RandomlyDividedJob;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.TestJobs;
import io.spotline.execution.plan.JobLoader;
import io.spotline.format.source.TextFormat;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.FailureKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The job code before a gate gives other records in each execution. */
class InputDigestTest {
    private static final int ROW_COUNT = 1000;

    @TempDir private Path directory;
    private final AtomicInteger executionCount = new AtomicInteger();

    private void emitRotatedRows(Emitter<String> output) {
        List<String> rows =
                new ArrayList<>(
                        IntStream.range(0, ROW_COUNT).mapToObj(index -> "row" + index).toList());
        Collections.rotate(rows, executionCount.incrementAndGet());
        rows.forEach(output::emit);
    }

    @Test
    void detectsAnotherOrderFromMapPartitions() throws Exception {
        assertInputMismatch(
                pipeline ->
                        pipeline.range(1)
                                .mapPartitions(
                                        String.class,
                                        _ ->
                                                (PartitionProcessor<Long, String>)
                                                        (_, output) -> emitRotatedRows(output))
                                .map(String.class, row -> row));
    }

    @Test
    void detectsAnotherOrderBeforeAPipe() throws Exception {
        assertInputMismatch(
                pipeline ->
                        pipeline.range(1)
                                .flatMap(String.class, (_, output) -> emitRotatedRows(output))
                                .pipe(Command.create("cat").withBatchBytes(1000), row -> row));
    }

    @Test
    void detectsAnotherOrderFromTheFunctionOfASource() throws Exception {
        Path file = Files.writeString(directory.resolve("input.txt"), "line\n");
        assertInputMismatch(
                pipeline ->
                        pipeline.read(
                                        file.toString(),
                                        new TextFormat(),
                                        String.class,
                                        _ -> (_, output) -> emitRotatedRows(output))
                                .map(String.class, row -> row));
    }

    @Test
    void neverEquatesRecordsWithoutAnEncoding() throws Exception {
        assertInputMismatch(
                pipeline ->
                        pipeline.range(1)
                                .mapPartitions(
                                        String.class,
                                        _ ->
                                                (PartitionProcessor<Long, String>)
                                                        (_, output) ->
                                                                emitRotatedRows(
                                                                        row ->
                                                                                output.emit(
                                                                                        "\ud800"
                                                                                                + row)))
                                .map(String.class, row -> row.substring(1)));
    }

    private static void assertInputMismatch(Function<Pipeline, Dataset<String>> createRows)
            throws Exception {
        Job job = pipeline -> createRows.apply(pipeline).writeText("rows", row -> row);
        assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("rows"))
                .hasSize(ROW_COUNT)
                .doesNotHaveDuplicates();

        try (RandomlyDividedJob divided =
                new RandomlyDividedJob(JobLoader.loadJob(job, Map.of()), 1)) {
            assertThatThrownBy(() -> TestJobs.runJob(divided, TestJobs.LARGE_BUDGET))
                    .hasMessage(Positions.INPUT_MISMATCH_REASON)
                    .isInstanceOfSatisfying(
                            TaskFailedException.class,
                            failure ->
                                    assertThat(failure.getKind())
                                            .isEqualTo(FailureKind.FAILURE_KIND_INDIVISIBLE));
        }
    }
}
