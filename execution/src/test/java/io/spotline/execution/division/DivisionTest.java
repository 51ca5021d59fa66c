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
import io.spotline.execution.TestJobs.Result;
import io.spotline.execution.plan.JobLoader;
import io.spotline.execution.task.PositionGate;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.PositionRange;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DivisionTest {
    record Row(long key, double value) {}

    /** Each result depends on the order or on the grouping of its input. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum OrderedStep {
        FLOATING_POINT_SUM(
                rows ->
                        rows.keyByLong(Row::key)
                                .reduceByKey(
                                        (left, right) ->
                                                new Row(left.key, left.value + right.value))),
        TIES(
                rows ->
                        rows.keyByLong(Row::key)
                                .topByKey(
                                        3, Comparator.comparingLong(row -> (long) row.value % 2))),
        SAMPLE(rows -> rows.sample(0.3, 5).map(Row.class, row -> row)),
        INDEX(
                rows ->
                        rows.mapWithIndex(Row.class, (index, row) -> new Row(index, row.value))
                                .filter(row -> row.key % 3 > 0)),
        REPARTITION(rows -> rows.repartition().map(Row.class, row -> row)),
        SORT(rows -> rows.sortByLong(Row::key).map(Row.class, row -> row)),
        RUNNING_TOTAL(
                rows ->
                        rows.mapPartitions(Row.class, RunningTotal::new)
                                .map(Row.class, row -> row)),
        GROUP(
                rows ->
                        rows.keyBy(String.class, row -> "k" + row.key)
                                .groupByKey(
                                        Row.class,
                                        (_, values, output) -> values.forEach(output::emit))
                                .sample(0.5, 1)),
        JOIN(
                rows ->
                        rows.keyByLong(Row::key)
                                .join(
                                        rows.sample(0.01, 2).keyByLong(Row::key),
                                        Row.class,
                                        (left, right) ->
                                                new Row(left.key, left.value - right.value))),
        PIPE_BATCHES(
                rows ->
                        rows.pipe(Command.create("wc", "-c").withBatchBytes(30_000), Row::toString)
                                .map(Row.class, line -> new Row(Long.parseLong(line.strip()), 0)));

        final Function<Dataset<Row>, Dataset<Row>> addStep;

        OrderedStep(Function<Dataset<Row>, Dataset<Row>> addStep) {
            this.addStep = addStep;
        }
    }

    private static final class RunningTotal implements PartitionProcessor<Row, Row> {
        private double total;

        RunningTotal(int partitionIndex) {
            total = partitionIndex;
        }

        @Override
        public void process(Row row, Emitter<Row> output) {
            total += row.value;
            output.emit(new Row(row.key, total));
        }

        @Override
        public void finish(Emitter<Row> output) {
            output.emit(new Row(-1, total));
        }
    }

    /** The stored partitions have many records each, which one position of a range would not. */
    private static Dataset<Row> createRows(Pipeline pipeline) {
        return pipeline.range(4)
                .flatMap(
                        Long.class,
                        (index, output) -> {
                            for (long number = 0; number < 30_000; number++) {
                                output.emit(4 * number + index);
                            }
                        })
                .repartition()
                .map(
                        Row.class,
                        number -> new Row(number % 997, Math.pow(1.7, (double) (number % 61)) / 3));
    }

    @ParameterizedTest
    @EnumSource
    void givesTheSameBytesForEveryDivision(OrderedStep step) throws Exception {
        Job job =
                pipeline ->
                        step.addStep.apply(createRows(pipeline)).writeText("rows", Row::toString);
        Result expected = TestJobs.runJob(job, TestJobs.LARGE_BUDGET);

        for (long seed = 1; seed <= 4; seed++) {
            try (RandomlyDividedJob divided =
                    new RandomlyDividedJob(JobLoader.loadJob(job, Map.of()), seed << 20)) {
                Result actual =
                        TestJobs.runJob(
                                divided,
                                seed % 2 == 0 ? TestJobs.LARGE_BUDGET : TestJobs.TINY_BUDGET);

                assertThat(divided.getPieceCount()).isPositive();
                assertThat(actual.getDigestsAndSizes())
                        .as("seed=%d", seed)
                        .isEqualTo(expected.getDigestsAndSizes());
            }
        }
    }

    @Test
    void refusesToDivideRecordsWithoutAnEncoding() throws Exception {
        Job job =
                pipeline ->
                        createRows(pipeline)
                                .map(String.class, _ -> "\ud800")
                                .writeText("lengths", text -> "" + text.length());
        assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("lengths"))
                .hasSize(120_000);

        try (RandomlyDividedJob divided =
                new RandomlyDividedJob(JobLoader.loadJob(job, Map.of()), 1)) {
            assertThatThrownBy(() -> TestJobs.runJob(divided, TestJobs.LARGE_BUDGET))
                    .isInstanceOfSatisfying(
                            TaskFailedException.class,
                            failure ->
                                    assertThat(failure.getKind())
                                            .isEqualTo(FailureKind.FAILURE_KIND_INDIVISIBLE));
        }
    }

    @Test
    void admitsExactlyTheRangeThatAConcurrentSplitLeaves() {
        for (int round = 0; round < 2000; round++) {
            PositionGate gate = new PositionGate(Positions.WHOLE_TASK);
            CompletableFuture<PositionRange> released =
                    CompletableFuture.supplyAsync(() -> gate.lowerEnd(0));
            long admittedCount = 0;
            while (gate.admitPosition(admittedCount)) {
                admittedCount++;
            }

            long firstReleased = released.join().getFirst();
            assertThat(gate.closeRange())
                    .isEqualTo(admittedCount == firstReleased ? firstReleased : -1);
        }
    }
}
