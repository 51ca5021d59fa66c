package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.LARGE_BUDGET;
import static io.spotline.execution.TestJobs.TINY_BUDGET;
import static io.spotline.execution.TestJobs.runAtBothBudgets;
import static io.spotline.execution.TestJobs.runJob;
import static io.spotline.execution.operator.OperatorFixtures.assertLines;
import static io.spotline.execution.operator.OperatorFixtures.createNumbers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.execution.RandomRunsJob;
import io.spotline.execution.TestJobs.Result;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HashJoinTest {
    private record Blob(long key, byte[] bytes) {}

    private record Share(long key, double value) {}

    @Test
    void sortsNothingInRepeatedJoinsWithSmallRightBuckets() throws Exception {
        Job job =
                pipeline -> {
                    KeyedDataset<Long, Long> left =
                            createNumbers(pipeline, 40_000, 4).keyByLong(number -> number % 3);
                    for (int round = 0; round < 3; round++) {
                        left.join(
                                        pipeline.range(round).keyByLong(key -> key),
                                        Long.class,
                                        Long::sum)
                                .filter(sum -> sum < 10)
                                .writeTsv("round" + round);
                    }
                };

        Result result = runJob(job, TINY_BUDGET);

        assertThat(result.getLines("round0")).isEmpty();
        assertThat(result.getLines("round2"))
                .containsExactlyInAnyOrder("0", "3", "6", "9", "2", "5", "8");
        assertThat(result.partitions())
                .filteredOn(info -> info.getKey().getStageIndex() > 0)
                .allMatch(info -> info.getSpilledBytes() == 0);
    }

    @Test
    void mergesOnlyTheRightBucketsAboveTheLimit() throws Exception {
        int blobBytes = HashJoin.MAX_TABLE_BYTES / 2;
        Result result =
                runAtBothBudgets(
                        pipeline ->
                                createNumbers(pipeline, 9000, 3)
                                        .keyByLong(number -> number % 3000)
                                        .leftJoin(
                                                createNumbers(pipeline, 4000, 2)
                                                        .map(
                                                                Blob.class,
                                                                number ->
                                                                        createBlob(
                                                                                number, blobBytes))
                                                        .keyByLong(Blob::key),
                                                String.class,
                                                (number, blob) -> number + " " + (blob != null))
                                        .writeTsv("result"));

        assertLines(
                result,
                "result",
                LongStream.range(0, 9000)
                        .boxed()
                        .flatMap(
                                number ->
                                        (number % 3000 < 2000
                                                        ? List.of(true, true)
                                                        : List.of(false))
                                                .stream()
                                                        .map(
                                                                isMatched ->
                                                                        number + " " + isMatched)));
        assertThat(result.getSpilledBytes()).isPositive();
    }

    /** The two blobs of one key in 1,000 exceed the limit together. */
    private static Blob createBlob(long number, int largeBytes) {
        return new Blob(number / 2, new byte[number / 2 % 1000 == 7 ? largeBytes : 1]);
    }

    /** A shuffle that 512 tasks write has twice as many buckets as the others. */
    @ParameterizedTest
    @CsvSource({"3, 2", "512, 2", "3, 512"})
    void givesTheSameSumsWhereverRunsEnd(int leftTaskCount, int rightTaskCount) throws Exception {
        Job job =
                pipeline ->
                        createNumbers(pipeline, 30_000, leftTaskCount)
                                .keyByLong(number -> number % 4 == 0 ? 0 : number % 5000)
                                .leftJoin(
                                        createNumbers(pipeline, 4000, rightTaskCount)
                                                .keyByLong(number -> number),
                                        Share.class,
                                        (number, match) ->
                                                new Share(
                                                        match == null ? -1 : number % 7,
                                                        1.0 / (double) (number + 1)))
                                .keyByLong(Share::key)
                                .reduceByKey(
                                        (left, right) ->
                                                new Share(left.key, left.value + right.value))
                                .writeTsv("sums");

        List<String> expected = runWithRuns(job, 0);

        assertThat(expected).hasSize(8);
        assertThat(
                        expected.stream()
                                .mapToDouble(line -> Double.parseDouble(line.split("\t", 2)[1]))
                                .sum())
                .isCloseTo(
                        LongStream.rangeClosed(1, 30_000)
                                .mapToDouble(number -> 1.0 / (double) number)
                                .sum(),
                        within(1e-9));
        assertThat(runWithRuns(job, 2)).isEqualTo(expected);
        assertThat(runWithRuns(job, 7)).isEqualTo(expected);
    }

    /** The steps are smaller than a bucket. */
    private static List<String> runWithRuns(Job job, int columnCount) throws Exception {
        try (LoadedJob runs =
                new RandomRunsJob(JobLoader.loadJob(job, Map.of()), 1, 1L << 19, columnCount)) {
            return runJob(runs, LARGE_BUDGET).getLines("sums");
        }
    }
}
