package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.LARGE_BUDGET;
import static io.spotline.execution.TestJobs.runJob;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.PartitionProcessor;
import io.spotline.api.Pipeline;
import io.spotline.execution.TestJobs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Functions that emit from several threads, or that reuse the objects that they emit. */
class EmittedRecordsTest {
    private static final int THREAD_COUNT = 4;
    private static final int ROW_COUNT = 200_000;

    record Sample(long key, long[] values, List<int[]> parts) {}

    @TempDir private Path directory;

    /** The calling thread takes part, as it does in a parallel stream. */
    private static void emitConcurrently(Consumer<Long> output) {
        List<CompletableFuture<Void>> threads = new ArrayList<>();
        for (int index = THREAD_COUNT - 1; index >= 0; index--) {
            LongStream numbers =
                    LongStream.iterate(
                            index, number -> number < ROW_COUNT, number -> number + THREAD_COUNT);
            threads.add(
                    CompletableFuture.runAsync(
                            () -> numbers.forEach(output::accept),
                            index == 0 ? Runnable::run : Thread.ofPlatform()::start));
        }
        threads.forEach(CompletableFuture::join);
    }

    private static final class ConcurrentFormat implements InputFormat<Long> {
        @Override
        public Class<Long> getRecordType() {
            return Long.class;
        }

        @Override
        public boolean isSplittable() {
            return false;
        }

        @Override
        public void readRecords(FileSplit split, Emitter<Long> output) {
            emitConcurrently(output::emit);
        }
    }

    @Test
    void keepsEveryRowThatThreadsEmitConcurrently() throws Exception {
        Path file = Files.writeString(directory.resolve("input.txt"), "line\n");
        Job job =
                pipeline -> {
                    Dataset<Long> single = pipeline.range(1);
                    KeyedDataset<Long, Long> keyed = single.keyByLong(number -> number);
                    KeyedDataset<String, Long> table =
                            pipeline.range(ROW_COUNT).keyBy(String.class, String::valueOf);
                    single.flatMap(Long.class, (_, output) -> emitConcurrently(output::emit))
                            .flatMap(Long.class, (number, output) -> output.emit(number))
                            .writeTsv("flatMap");
                    single.mapPartitions(
                                    Long.class,
                                    _ ->
                                            (PartitionProcessor<Long, Long>)
                                                    (_, output) -> emitConcurrently(output::emit))
                            .writeTsv("mapPartitions");
                    keyed.groupByKey(Long.class, (_, _, output) -> emitConcurrently(output::emit))
                            .writeTsv("groupByKey");
                    keyed.coGroup(
                                    keyed,
                                    Long.class,
                                    (_, _, _, output) -> emitConcurrently(output::emit))
                            .writeTsv("coGroup");
                    single.flatMapWithLookup(
                                    table,
                                    Long.class,
                                    (_, lookup, output) ->
                                            emitConcurrently(
                                                    number ->
                                                            lookup.getAll("" + number)
                                                                    .forEach(output::emit)))
                            .writeTsv("lookup");
                    pipeline.setBroadcastLimit(1000);
                    single.flatMapWithLookup(
                                    table,
                                    (_, keys) -> emitConcurrently(number -> keys.emit("" + number)),
                                    Long.class,
                                    (_, lookup, output) ->
                                            emitConcurrently(
                                                    number ->
                                                            lookup.getAll("" + number)
                                                                    .forEach(output::emit)))
                            .writeTsv("declaredLookup");
                    pipeline.read(file.toString(), new ConcurrentFormat()).writeTsv("format");
                };

        assertThat(runJob(job, LARGE_BUDGET).outputs())
                .hasSize(7)
                .allSatisfy(
                        (name, lines) ->
                                assertThat(
                                                lines.stream()
                                                        .mapToLong(Long::parseLong)
                                                        .sorted()
                                                        .toArray())
                                        .as(name)
                                        .isEqualTo(LongStream.range(0, ROW_COUNT).toArray()));
    }

    @Test
    void failsIfAThreadEmitsAfterTheFunctionHasReturned() {
        AtomicReference<Emitter<Long>> emitter = new AtomicReference<>(_ -> {});
        Job job =
                pipeline ->
                        pipeline.range(1)
                                .flatMap(Long.class, (_, output) -> emitter.set(output))
                                .mapPartitions(
                                        Long.class,
                                        _ ->
                                                new PartitionProcessor<Long, Long>() {
                                                    @Override
                                                    public void process(
                                                            Long number, Emitter<Long> output) {}

                                                    @Override
                                                    public void finish(Emitter<Long> output) {
                                                        CompletableFuture.runAsync(
                                                                        () ->
                                                                                emitter.get()
                                                                                        .emit(1L))
                                                                .exceptionally(_ -> null)
                                                                .join();
                                                    }
                                                })
                                .writeTsv("rows");

        assertThatThrownBy(() -> runJob(job, LARGE_BUDGET))
                .hasMessageContaining("after the call that received it had returned");
    }

    /** Emits the values 5, 9, 7, 8 and 1 in one array and in one list. */
    private static Dataset<Sample> createReusedSamples(Pipeline pipeline) {
        return pipeline.range(1)
                .flatMap(
                        Sample.class,
                        (_, output) -> {
                            Sample sample = new Sample(0, new long[1], new ArrayList<>());
                            int[] part = new int[1];
                            for (int value : List.of(5, 9, 7, 8, 1)) {
                                sample.values[0] = value;
                                part[0] = value;
                                sample.parts.add(part);
                                output.emit(sample);
                            }
                        });
    }

    private static String formatSample(Sample sample) {
        return sample.values[0] + "/" + sample.parts.getFirst()[0] + "/" + sample.parts.size();
    }

    @Test
    void copiesAReusedListThatOverridesToString() throws Exception {
        Job job =
                pipeline ->
                        pipeline.range(1)
                                .flatMap(Sample.class, (_, output) -> emitThroughOneList(output))
                                .keyByLong(Sample::key)
                                .reduceByKey((left, _) -> left)
                                .map(String.class, row -> row.key + " " + row.parts.get(0)[0])
                                .writeTsv("rows");

        assertThat(runJob(job, LARGE_BUDGET).getLines("rows"))
                .containsExactlyInAnyOrder("0 0", "1 1", "2 2");
    }

    private static void emitThroughOneList(Emitter<Sample> output) {
        List<int[]> parts =
                new ArrayList<>() {
                    @Override
                    public String toString() {
                        return "parts";
                    }
                };
        for (int key = 0; key < 3; key++) {
            parts.clear();
            parts.add(new int[] {key});
            output.emit(new Sample(key, new long[0], parts));
        }
    }

    @Test
    void copiesAReusedResultOfAMergeFunction() throws Exception {
        ThreadLocal<long[]> buffer = ThreadLocal.withInitial(() -> new long[1]);
        BinaryOperator<long[]> addInBuffer =
                (left, right) -> {
                    long[] sum = buffer.get();
                    sum[0] = right[0];
                    sum[0] += left[0];
                    return sum;
                };
        Job job =
                pipeline -> {
                    Dataset<Long> numbers = OperatorFixtures.createNumbers(pipeline, 90, 3);
                    numbers.keyByLong(number -> number % 3)
                            .aggregateByKey(
                                    long[].class,
                                    number -> new long[] {number},
                                    addInBuffer,
                                    Long.class,
                                    (_, sum) -> sum[0])
                            .writeTsv("sums");
                };

        assertThat(runJob(job, LARGE_BUDGET).getLines("sums"))
                .containsExactlyInAnyOrder("1305", "1335", "1365");
    }

    @Test
    void spillsRowsThatOtherThreadsEmit() throws Exception {
        Job job =
                pipeline ->
                        pipeline.range(1)
                                .flatMap(
                                        Long.class,
                                        (_, output) ->
                                                CompletableFuture.runAsync(
                                                                () ->
                                                                        emitConcurrently(
                                                                                output::emit))
                                                        .join())
                                .keyByLong(number -> number)
                                .groupByKey(Long.class, (key, _, output) -> output.emit(key))
                                .writeTsv("rows");

        TestJobs.Result result = runJob(job, TestJobs.TINY_BUDGET);

        assertThat(result.getSpilledBytes()).isPositive();
        assertThat(result.getLines("rows")).hasSize(ROW_COUNT);
    }

    @Test
    void retainsTheValuesThatReusedObjectsHadWhenEmitted() throws Exception {
        Comparator<Sample> largestFirst = Comparator.comparingLong(sample -> -sample.values[0]);
        Job job =
                pipeline -> {
                    createReusedSamples(pipeline)
                            .keyByLong(Sample::key)
                            .topByKey(3, largestFirst)
                            .writeText("top", EmittedRecordsTest::formatSample);
                    createReusedSamples(pipeline)
                            .keyByLong(Sample::key)
                            .reduceByKey(
                                    (left, right) ->
                                            largestFirst.compare(left, right) < 0 ? left : right)
                            .writeText("reduce", EmittedRecordsTest::formatSample);
                    createReusedSamples(pipeline)
                            .keyByLong(Sample::key)
                            .aggregateByKey(
                                    long[].class,
                                    Sample::values,
                                    (left, right) -> new long[] {left[0] + right[0]},
                                    Long.class,
                                    (_, sum) -> sum[0])
                            .writeTsv("aggregate");
                    createReusedSamples(pipeline)
                            .mapPartitions(
                                    Sample.class,
                                    _ ->
                                            new PartitionProcessor<Sample, Sample>() {
                                                private final List<Sample> samples =
                                                        new ArrayList<>();

                                                @Override
                                                public void process(
                                                        Sample sample, Emitter<Sample> output) {
                                                    samples.add(sample);
                                                }

                                                @Override
                                                public void finish(Emitter<Sample> output) {
                                                    samples.forEach(output::emit);
                                                }
                                            })
                            .writeText("buffer", EmittedRecordsTest::formatSample);
                };

        var result = runJob(job, LARGE_BUDGET);

        assertThat(result.getLines("top")).containsExactly("9/9/2", "8/8/4", "7/7/3");
        assertThat(result.getLines("reduce")).containsExactly("9/9/2");
        assertThat(result.getLines("aggregate")).containsExactly("30");
        assertThat(result.getLines("buffer"))
                .containsExactly("5/5/1", "9/9/2", "7/7/3", "8/8/4", "1/1/5");
    }
}
