package io.spotline.execution.plan;

import static io.spotline.execution.TestJobs.createDataset;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.MalformedRecordException;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.TestJobs;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.local.LocalRunner;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageInput;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverlapJoinTest {
    record Interval(int id, String contig, long start, long end) {}

    record Visit(long userId, String note) {}

    @Test
    void broadcastsNoRightRecordOfAShuffledJoin(@TempDir Path directory) throws Exception {
        int visitCount = 2000;
        Job job =
                pipeline ->
                        pipeline.range(10)
                                .keyByLong(id -> id)
                                .overlapJoin(
                                        pipeline.range(visitCount)
                                                .map(
                                                        Visit.class,
                                                        id -> new Visit(id, "x".repeat(500)))
                                                .keyByLong(Visit::userId),
                                        _ -> 0,
                                        _ -> 1,
                                        _ -> 0,
                                        _ -> 1,
                                        Long.class,
                                        (_, visit) -> visit.userId)
                                .writeTsv("users");

        List<LocalRunner.StageResult> stages;
        List<Stage> plans;
        try (LoadedJob loadedJob = JobLoader.loadJob(job, Map.of())) {
            plans = loadedJob.getStageGraph().getStagesList();
            stages = LocalRunner.runJob(loadedJob, TestJobs.LARGE_BUDGET, directory);
        }

        assertThat(
                        plans.stream()
                                .flatMap(plan -> plan.getInputsList().stream())
                                .filter(input -> input.getKind() == InputKind.INPUT_KIND_BROADCAST)
                                .map(StageInput::getStageIndex)
                                .distinct()
                                .flatMap(index -> stages.get(index).partitions().stream())
                                .mapToLong(PartitionInfo::getRawBytes)
                                .sum())
                .isBetween(1L, 100L * visitCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsThePairsOfANestedLoop(boolean isBroadcast) throws Exception {
        List<Interval> reads = generateIntervals(1, "abc");
        List<Interval> genes = generateIntervals(2, "abd");
        List<String> expected = new ArrayList<>();
        for (Interval read : reads) {
            genes.stream()
                    .filter(
                            gene ->
                                    gene.contig.equals(read.contig)
                                            && read.start < gene.end
                                            && gene.start < read.end)
                    .forEach(gene -> expected.add(read.id + " " + gene.id));
        }

        TestJobs.Result result =
                TestJobs.runAtBothBudgets(
                        pipeline -> {
                            KeyedDataset<String, Interval> right =
                                    createDataset(pipeline, Interval.class, genes, 3)
                                            .keyBy(String.class, Interval::contig);
                            createDataset(pipeline, Interval.class, reads, 3)
                                    .keyBy(String.class, Interval::contig)
                                    .overlapJoin(
                                            isBroadcast ? right.broadcast() : right,
                                            Interval::start,
                                            Interval::end,
                                            Interval::start,
                                            Interval::end,
                                            String.class,
                                            (read, gene) -> read.id + " " + gene.id)
                                    .writeText("pairs", pair -> pair);
                        });

        assertThat(result.getLines("pairs").stream().sorted().toList())
                .isNotEmpty()
                .isEqualTo(expected.stream().sorted().toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsThePairsInATreeOfThreeLevels(boolean isBroadcast) throws Exception {
        TestJobs.Result result =
                TestJobs.runAtBothBudgets(
                        pipeline -> {
                            KeyedDataset<Long, Long> right =
                                    pipeline.range(70_000).keyByLong(_ -> 0);
                            createDataset(pipeline, Long.class, List.of(0L, 255L, 65_535L), 1)
                                    .keyByLong(_ -> 0)
                                    .overlapJoin(
                                            isBroadcast ? right.broadcast() : right,
                                            start -> start,
                                            start -> start + 2,
                                            start -> start,
                                            start -> start == 7 ? 70_000 : start + 1,
                                            String.class,
                                            (left, match) -> left + " " + match)
                                    .writeText("pairs", pair -> pair);
                        });

        assertThat(result.getLines("pairs"))
                .containsExactlyInAnyOrder(
                        "0 0",
                        "0 1",
                        "255 7",
                        "255 255",
                        "255 256",
                        "65535 7",
                        "65535 65535",
                        "65535 65536");
    }

    @Test
    void fullJoinKeepsTheUnmatchedRecordsOfBothSides() throws Exception {
        TestJobs.Result result =
                TestJobs.runAtBothBudgets(
                        pipeline ->
                                createDataset(pipeline, String.class, List.of("a1", "b1", "b2"), 2)
                                        .keyBy(Character.class, text -> text.charAt(0))
                                        .fullJoin(
                                                createDataset(
                                                                pipeline,
                                                                String.class,
                                                                List.of("b3", "b4", "c1"),
                                                                2)
                                                        .keyBy(
                                                                Character.class,
                                                                text -> text.charAt(0)),
                                                String.class,
                                                (left, right) -> left + " " + right)
                                        .writeText("pairs", pair -> pair));

        assertThat(result.getLines("pairs"))
                .containsExactlyInAnyOrder(
                        "a1 null", "b1 b3", "b1 b4", "b2 b3", "b2 b4", "null c1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsForABadPairInsteadOfSkippingItsNeighbors(boolean isBroadcast) {
        Job job =
                pipeline -> {
                    pipeline.allowBadRecords(10, "rejects");
                    KeyedDataset<Long, Long> right = pipeline.range(10).keyByLong(_ -> 0);
                    joinPoints(
                                    pipeline.range(10)
                                            .filter(number -> number == 7)
                                            .keyByLong(_ -> 0),
                                    isBroadcast ? right.broadcast() : right,
                                    (_, _) -> {
                                        throw new MalformedRecordException("bad pair");
                                    })
                            .writeTsv("pairs");
                };

        Failure failure =
                catchThrowableOfType(
                                TaskFailedException.class,
                                () -> TestJobs.runJob(job, TestJobs.LARGE_BUDGET))
                        .getFailure();

        assertThat(failure.getMessage()).isEqualTo("bad pair");
        assertThat(failure.getOperatorName()).startsWith("overlapJoin at OverlapJoinTest");
        assertThat(failure.getInput()).endsWith("7");
    }

    @Test
    void shufflesItsResultsAgainDespiteUnchangedKeys() throws Exception {
        TestJobs.Result result =
                TestJobs.runAtBothBudgets(
                        pipeline ->
                                joinPoints(
                                                pipeline.range(900).keyByLong(n -> n % 3 + 100),
                                                pipeline.range(900).keyByLong(n -> n % 3 + 100),
                                                (left, _) -> left)
                                        .keyByLong(n -> n % 3 + 100)
                                        .withUnchangedKeys()
                                        .countByKey(Long.class, (_, count) -> count)
                                        .writeTsv("counts"));

        assertThat(result.getLines("counts")).containsExactly("300", "300", "300");
    }

    /** Joins the equal numbers of each key. */
    static Dataset<Long> joinPoints(
            KeyedDataset<Long, Long> left,
            KeyedDataset<Long, Long> right,
            BinaryOperator<Long> function) {
        return left.overlapJoin(
                right, n -> n, n -> n + 1, n -> n, n -> n + 1, Long.class, function);
    }

    /** Has empty, reversed, unbounded and equal intervals. */
    private static List<Interval> generateIntervals(long seed, String contigs) {
        Random random = new Random(seed);
        return IntStream.range(0, 1500)
                .mapToObj(
                        id -> {
                            long start = id % 10 == 0 ? 500 : random.nextInt(-100, 5000);
                            long end =
                                    id % 200 == 0 ? Long.MAX_VALUE : start + random.nextInt(-2, 30);
                            return new Interval(
                                    id,
                                    "" + contigs.charAt(id % 3),
                                    id % 301 == 0 ? Long.MIN_VALUE : start,
                                    end);
                        })
                .toList();
    }
}
