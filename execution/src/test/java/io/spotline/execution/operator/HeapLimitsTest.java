package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.LARGE_BUDGET;
import static io.spotline.execution.TestJobs.TINY_BUDGET;
import static io.spotline.execution.TestJobs.runJob;
import static io.spotline.execution.operator.OperatorFixtures.createNumbers;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import io.spotline.execution.TestJobs.Result;
import io.spotline.execution.local.LocalRunner.Options;
import io.spotline.format.partition.Compression;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Operators bound the heap that large or unevenly sized records occupy. */
class HeapLimitsTest {
    private static final Options ONE_SLOT = new Options(1, 10 << 20, Compression.NONE);

    record Words(long key, List<String> words) {}

    record Blob(long id, byte[] bytes) {}

    record Text(long id, String text) {}

    @Test
    @SuppressWarnings({
        "ReferenceEquality",
        "IdentityBinaryExpression"
    }) // Only a table on the heap returns one instance twice.
    void mapsATableWhoseDecodedRowsExceedTheBudget() throws Exception {
        Job job =
                pipeline ->
                        pipeline.range(1)
                                .flatMapWithLookup(
                                        pipeline.range(4)
                                                .map(
                                                        Words.class,
                                                        key ->
                                                                new Words(
                                                                        key,
                                                                        Collections.nCopies(
                                                                                200, "a")))
                                                .keyByLong(Words::key),
                                        Boolean.class,
                                        (key, lookup, output) ->
                                                output.emit(
                                                        lookup.getAll(key).getFirst()
                                                                == lookup.getAll(key).getFirst()))
                                .writeTsv("isOnHeap");

        assertThat(runJob(job, TINY_BUDGET).getLines("isOnHeap")).containsExactly("false");
    }

    @Test
    void mapsTheTablesOfAStageThatExceedTheWorkersBudgetTogether() throws Exception {
        Job job =
                pipeline -> {
                    Dataset<String> locations = pipeline.range(1).map(String.class, _ -> "");
                    for (int index = 0; index < 4; index++) {
                        locations = addLookup(pipeline, locations);
                    }
                    locations.writeText("locations", text -> text);
                };

        assertThat(runJob(job, ONE_SLOT).getLines("locations").getFirst().strip().split(" ", -1))
                .containsExactlyInAnyOrder("heap", "heap", "disk", "disk");
    }

    @Test
    void keepsTheTablesOfConsecutiveStagesOnTheHeap() throws Exception {
        Job job =
                pipeline -> {
                    Dataset<String> locations = pipeline.range(1).map(String.class, _ -> "");
                    for (int index = 0; index < 4; index++) {
                        locations = addLookup(pipeline, locations).repartition();
                    }
                    locations.writeText("locations", text -> text);
                };

        assertThat(runJob(job, ONE_SLOT).getLines("locations"))
                .containsExactly("heap heap heap heap ");
    }

    @Test
    void countsAJoinFilterInTheBudgetOfTheTables() throws Exception {
        // The tables have 440 kB, of which the filter takes 300 and the lookup table 200.
        Options options = new Options(1, 660_000, Compression.NONE);
        Job job =
                pipeline ->
                        addLookup(
                                        pipeline,
                                        createNumbers(pipeline, 1, 1).map(String.class, _ -> ""),
                                        10)
                                .keyByLong(_ -> 0)
                                .join(
                                        createNumbers(pipeline, 200_000, 1)
                                                .keyByLong(number -> number),
                                        String.class,
                                        (location, _) -> location)
                                .writeText("locations", text -> text);

        assertThat(runJob(job, options).getLines("locations")).containsExactly("disk ");
    }

    /** Appends the location of a table that counts as 0.3 of the budget of {@link #ONE_SLOT}. */
    private static Dataset<String> addLookup(Pipeline pipeline, Dataset<String> locations) {
        return addLookup(pipeline, locations, 150);
    }

    @SuppressWarnings({"ReferenceEquality", "IdentityBinaryExpression"})
    private static Dataset<String> addLookup(
            Pipeline pipeline, Dataset<String> locations, int rowCount) {
        return locations.flatMapWithLookup(
                pipeline.range(rowCount)
                        .map(Blob.class, id -> new Blob(id, new byte[10_000]))
                        .keyByLong(Blob::id),
                String.class,
                (text, lookup, output) ->
                        output.emit(
                                text
                                        + (lookup.getAll(0L).getFirst()
                                                        == lookup.getAll(0L).getFirst()
                                                ? "heap "
                                                : "disk ")));
    }

    @Test
    void splitsTheAccumulatorsOfASharedCombinerThatExceedTheRecordLimit() throws Exception {
        int recordCount = 20_000;
        Job job =
                pipeline -> {
                    // The samples of the sizes, at every 64th record, miss the large ones.
                    KeyedDataset<Long, Blob> blobs =
                            createNumbers(pipeline, recordCount, 1)
                                    .map(
                                            Blob.class,
                                            id ->
                                                    new Blob(
                                                            id,
                                                            new byte[id % 128 == 1 ? 500_000 : 1]))
                                    .keyByLong(_ -> 0);
                    blobs.countByKey(Long.class, (_, count) -> count).writeTsv("count");
                    blobs.topByKey(200, Comparator.comparingInt(blob -> -blob.bytes.length))
                            .map(Long.class, Blob::id)
                            .writeTsv("longest");
                };

        Result result = runJob(job, LARGE_BUDGET);

        assertThat(result.getLines("count")).containsExactly("20000");

        assertThat(result.getLines("longest"))
                .isEqualTo(
                        LongStream.range(0, recordCount)
                                .boxed()
                                .sorted(Comparator.comparing(id -> id % 128 != 1))
                                .limit(200)
                                .map(Object::toString)
                                .toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void spillsTheTopRecordsOfAKeyAndKeepsTiesInOrder(boolean sharesCombiner) throws Exception {
        // A record counts as 1.1 MB of heap, but is too small for any other buffer to spill.
        Job job =
                pipeline -> {
                    KeyedDataset<Long, Words> records =
                            createNumbers(pipeline, 300, 2)
                                    .map(
                                            Words.class,
                                            key -> new Words(key, Collections.nCopies(20_000, "a")))
                                    .keyByLong(_ -> 0);
                    records.topByKey(100, Comparator.comparingLong(words -> words.key * 7 % 10))
                            .map(Long.class, Words::key)
                            .writeTsv("top");
                    if (sharesCombiner) {
                        records.countByKey(Long.class, (_, count) -> count).writeTsv("count");
                    }
                };

        Result result = runJob(job, LARGE_BUDGET);

        assertThat(result.getLines("top"))
                .isEqualTo(
                        LongStream.range(0, 300)
                                .boxed()
                                .sorted(Comparator.comparingLong(key -> key * 7 % 10))
                                .limit(100)
                                .map(Object::toString)
                                .toList());
        assertThat(result.getSpilledBytes()).isPositive();
    }

    @Test
    void flushesACombinerWhoseSamplesMissTheLargeKeys() throws Exception {
        int keyCount = 500;
        Job job =
                pipeline ->
                        createNumbers(pipeline, 4 * keyCount, 1)
                                .map(
                                        String.class,
                                        index ->
                                                index % 2 == 0
                                                        ? ">"
                                                        : "A".repeat(160_000)
                                                                + index / 2 % keyCount)
                                .distinct()
                                .map(Integer.class, String::length)
                                .writeTsv("lengths");

        Result result = runJob(job, LARGE_BUDGET);

        assertThat(result.getLines("lengths")).hasSize(1 + keyCount);
        assertThat(result.partitions().getFirst().getRecordCount()).isGreaterThan(1 + keyCount);
    }

    @Test
    void flushesACombinerWhoseMergesRetainLargeValues() throws Exception {
        Job job =
                pipeline ->
                        createNumbers(pipeline, 40, 1)
                                .map(
                                        Blob.class,
                                        id -> new Blob(id, new byte[id >= 20 ? 4 << 20 : 1]))
                                .keyByLong(blob -> blob.id % 20)
                                .reduceByKey((_, last) -> last)
                                .map(Long.class, Blob::id)
                                .writeTsv("ids");

        Result result = runJob(job, LARGE_BUDGET);

        assertThat(result.getLines("ids")).hasSize(20);
        assertThat(result.partitions().getFirst().getRecordCount()).isGreaterThan(20);
    }

    @Test
    void defersFewLargeValuesOfLongKeys() throws Exception {
        int smallCount = 20_000;
        AtomicInteger pendingCount = new AtomicInteger();
        AtomicInteger maxPendingCount = new AtomicInteger();
        Job job =
                pipeline ->
                        createNumbers(pipeline, smallCount + 64, 1)
                                .map(
                                        Text.class,
                                        index -> {
                                            if (index < smallCount) {
                                                return new Text(index / 4, "");
                                            }
                                            maxPendingCount.accumulateAndGet(
                                                    pendingCount.incrementAndGet(), Math::max);
                                            return new Text(0, "A".repeat(600_000));
                                        })
                                .keyByLong(Text::id)
                                .reduceByKey(
                                        (first, last) -> {
                                            pendingCount.addAndGet(last.text.isEmpty() ? 0 : -1);
                                            return first;
                                        })
                                .map(Long.class, Text::id)
                                .writeTsv("ids");

        assertThat(runJob(job, LARGE_BUDGET).getLines("ids")).hasSize(smallCount / 4);
        // Two values wait, and one that becomes an accumulator is never merged.
        assertThat(maxPendingCount.get()).isBetween(1, 3);
    }

    @Test
    void mergesRunsOfLargeRecordsInStablePasses() throws Exception {
        int recordCount = 300;
        int recordBytes = 10_000;
        Job job =
                pipeline ->
                        createNumbers(pipeline, recordCount, 1)
                                .map(Blob.class, id -> new Blob(id, new byte[recordBytes]))
                                .keyByLong(_ -> 0)
                                .groupByKey(
                                        Long.class,
                                        (_, blobs, output) ->
                                                blobs.forEach(blob -> output.emit(blob.id)))
                                .writeTsv("ids");

        Result result = runJob(job, TINY_BUDGET);

        assertThat(result.getLines("ids"))
                .isEqualTo(LongStream.range(0, recordCount).mapToObj(Long::toString).toList());
        assertThat(result.getSpilledBytes()).isGreaterThan(5L * recordCount * recordBytes);
    }

    @Test
    void bypassesASharedCombinerWithALargeRecord() throws Exception {
        Job job =
                pipeline -> {
                    KeyedDataset<Long, Blob> blobs =
                            createNumbers(pipeline, 3, 1)
                                    .map(
                                            Blob.class,
                                            id -> new Blob(id, new byte[id == 1 ? 24 << 20 : 1]))
                                    .keyByLong(blob -> blob.id / 2);
                    for (String name : List.of("a", "b", "c")) {
                        blobs.reduceByKey((_, last) -> last)
                                .map(Long.class, Blob::id)
                                .writeTsv(name);
                    }
                };

        assertThat(runJob(job, LARGE_BUDGET).getLines("c")).containsExactlyInAnyOrder("1", "2");
    }
}
