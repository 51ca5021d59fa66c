package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Counter;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import io.spotline.execution.TestJobs;
import io.spotline.protocol.message.PartitionInfo;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A counter in a key function counts each record once, whichever operators read the dataset. */
class KeyCallsTest {
    private static final long RECORD_COUNT = 100;
    private static final List<String> NAMES = List.of("a", "b", "c");

    enum Reader {
        COUNT,
        JOIN,
        BROADCAST_JOIN,
        DISTINCT_ESTIMATE,
        QUANTILES,
        ORDERED_VALUES,
        ORDERED_QUANTILES,
        UNCHANGED_KEYS,
        OVERLAP_LEFT,
        BROADCAST_OVERLAP_LEFT,
        OVERLAP_RIGHT,
        BROADCAST_OVERLAP_RIGHT;

        Dataset<Long> addOperator(Pipeline pipeline, KeyedDataset<Long, Long> keyed) {
            KeyedDataset<Long, Long> other = pipeline.range(5).keyByLong(number -> number);
            return switch (this) {
                case COUNT -> keyed.countByKey(Long.class, (_, count) -> count);
                case JOIN -> other.join(keyed, Long.class, Long::sum);
                case BROADCAST_JOIN -> keyed.join(other.broadcast(), Long.class, Long::sum);
                case DISTINCT_ESTIMATE ->
                        keyed.estimateDistinctCountByKey(
                                Long.class, number -> number, Long.class, (_, count) -> count);
                case QUANTILES ->
                        keyed.estimateQuantilesByKey(
                                Long::doubleValue, List.of(0.5), Long.class, (key, _) -> key);
                case ORDERED_VALUES -> orderValues(keyed).getValues();
                case ORDERED_QUANTILES -> QUANTILES.addOperator(pipeline, orderValues(keyed));
                case UNCHANGED_KEYS -> COUNT.addOperator(pipeline, keyed.withUnchangedKeys());
                case OVERLAP_LEFT -> OverlapJoinTest.joinPoints(keyed, other, Long::sum);
                case BROADCAST_OVERLAP_LEFT ->
                        OverlapJoinTest.joinPoints(keyed, other.broadcast(), Long::sum);
                case OVERLAP_RIGHT -> OverlapJoinTest.joinPoints(other, keyed, Long::sum);
                case BROADCAST_OVERLAP_RIGHT ->
                        OverlapJoinTest.joinPoints(other, keyed.broadcast(), Long::sum);
            };
        }
    }

    @ParameterizedTest
    @EnumSource
    void countsOnceForSeveralReaders(Reader reader) throws Exception {
        assertCountsOnce(
                (pipeline, keyed) -> {
                    Dataset<Long> _ = reader.addOperator(pipeline, keyed);
                    NAMES.forEach(name -> reader.addOperator(pipeline, keyed).writeTsv(name));
                });
    }

    @ParameterizedTest
    @EnumSource
    void countsOnceBesideAShuffle(Reader reader) throws Exception {
        assertCountsOnce(
                (pipeline, keyed) -> {
                    reader.addOperator(pipeline, keyed).writeTsv("results");
                    keyed.getValues().writeTsv("values");
                });
    }

    @ParameterizedTest
    @EnumSource
    void countsOnceForAllBranches(Reader reader) throws Exception {
        assertCountsOnce((pipeline, keyed) -> readInBranches(pipeline, keyed, reader::addOperator));
        assertCountsOnce(
                (pipeline, keyed) -> {
                    readInBranches(pipeline, keyed, reader::addOperator);
                    reader.addOperator(pipeline, keyed).writeTsv("outer");
                });
    }

    @ParameterizedTest
    @EnumSource
    void countsOnceIfBranchesReadTheDatasetAndItsOrderedValues(Reader reader) throws Exception {
        assertCountsOnce(
                (pipeline, keyed) -> {
                    KeyedDataset<Long, Long> ordered = orderValues(keyed);
                    readInBranches(
                            pipeline,
                            keyed,
                            (_, shared) ->
                                    reader.addOperator(pipeline, shared)
                                            .union(reader.addOperator(pipeline, ordered)));
                });
    }

    @Test
    void countsOnceIfBranchesOrderTheValues() throws Exception {
        assertCountsOnce(
                (pipeline, keyed) ->
                        readInBranches(
                                pipeline,
                                keyed,
                                (_, shared) ->
                                        shared.orderValuesBy(Long.class, number -> -number)
                                                .getValues()));
    }

    @Test
    void countsALargeRecordOnceInASharedCombiner() throws Exception {
        Job job =
                pipeline -> {
                    Counter calls = pipeline.getCounter("calls");
                    KeyedDataset<Long, byte[]> keyed =
                            pipeline.range(3)
                                    .map(byte[].class, _ -> new byte[2 << 20])
                                    .keyByLong(_ -> countCall(calls, 0));
                    keyed.countByKey(Long.class, (_, count) -> count).writeTsv("a");
                    keyed.countByKey(Long.class, (key, _) -> key).writeTsv("b");
                };

        assertThat(countCalls(job)).isEqualTo(3);
    }

    private static KeyedDataset<Long, Long> orderValues(KeyedDataset<Long, Long> keyed) {
        return keyed.orderValuesBy(Long.class, number -> -number);
    }

    private static void readInBranches(
            Pipeline pipeline,
            KeyedDataset<Long, Long> keyed,
            BiFunction<Pipeline, KeyedDataset<Long, Long>, Dataset<Long>> addReader) {
        pipeline.scatter(NAMES, name -> name, Long.class, _ -> addReader.apply(pipeline, keyed))
                .writeTsv("gathered");
    }

    private static void assertCountsOnce(BiConsumer<Pipeline, KeyedDataset<Long, Long>> addReaders)
            throws Exception {
        Job job =
                pipeline -> {
                    Counter calls = pipeline.getCounter("calls");
                    addReaders.accept(
                            pipeline,
                            pipeline.range(RECORD_COUNT)
                                    .keyByLong(number -> countCall(calls, number % 10)));
                };
        assertThat(countCalls(job)).isEqualTo(RECORD_COUNT);
    }

    private static long countCall(Counter calls, long key) {
        calls.increment();
        return key;
    }

    private static long countCalls(Job job) throws Exception {
        return TestJobs.runJob(job, TestJobs.LARGE_BUDGET).partitions().stream()
                .map(PartitionInfo::getSideOutput)
                .mapToLong(output -> output.getCountersOrDefault("calls", 0))
                .sum();
    }
}
