package io.spotline.system.jobs;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.Job;
import io.spotline.api.PartitionProcessor;
import io.spotline.api.Pipeline;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * Fits a worker only as long as the engine adds little. The argument {@code kind} selects the job.
 */
public final class ResourceBoundJob implements Job {
    public static final int SEED_COUNT = 400;
    public static final int VALUES_PER_SEED = 25_000;
    public static final int STATEFUL_TASK_COUNT = 9;
    public static final int GATED_TASK_COUNT = 4;
    public static final int ACCUMULATOR_KEY_COUNT = 12_000;
    private static final int ACCUMULATOR_LENGTH = 4096;
    private static final long SEED_NANOS = 15_000_000;

    @Override
    public void define(Pipeline pipeline) {
        Dataset<Long> counts =
                switch (pipeline.getArgument("kind")) {
                    case "expansion" -> countExpandedSeeds(pipeline);
                    case "state-before-gate" -> countWithLargeStateBeforeGate(pipeline);
                    case "state" -> countWithLargeState(pipeline);
                    default -> countInGrowingAccumulators(pipeline);
                };
        counts.writeText("counts", String::valueOf);
    }

    /** One task has 80 MB of incompressible records before its combiner, and 16 after it. */
    private static Dataset<Long> countExpandedSeeds(Pipeline pipeline) {
        return createSeeds(pipeline, 1)
                .flatMap(
                        Long.class,
                        (seed, output) ->
                                new SplittableRandom(delaySeed(seed))
                                        .longs(VALUES_PER_SEED)
                                        .forEach(output::emit))
                .keyByLong(value -> value & 15)
                .countByKey(Long.class, (_, count) -> count);
    }

    /** Each range of a divided task creates the processor again. */
    private static Dataset<Long> countWithLargeStateBeforeGate(Pipeline pipeline) {
        return pipeline.range(GATED_TASK_COUNT)
                .mapPartitions(Long.class, _ -> new LargeProcessor(SEED_COUNT))
                .map(Long.class, ResourceBoundJob::delaySeed)
                .keyByLong(_ -> 0)
                .countByKey(Long.class, (_, count) -> count);
    }

    /** The processor is behind the cut, so a head keeps it while it waits for pieces. */
    private static Dataset<Long> countWithLargeState(Pipeline pipeline) {
        return createSeeds(pipeline, STATEFUL_TASK_COUNT)
                .map(Long.class, ResourceBoundJob::delaySeed)
                .mapPartitions(Long.class, _ -> new LargeProcessor(1))
                .keyByLong(_ -> 0)
                .countByKey(Long.class, (_, count) -> count);
    }

    /** Two values of 8 bytes merge to 32 KiB. */
    private static Dataset<Long> countInGrowingAccumulators(Pipeline pipeline) {
        return pipeline.range(1)
                .flatMap(
                        Long.class,
                        (_, output) ->
                                LongStream.range(0, 2 * ACCUMULATOR_KEY_COUNT)
                                        .forEach(number -> output.emit(number / 2)))
                .keyByLong(key -> key)
                .aggregateByKey(
                        long[].class,
                        _ -> new long[] {1},
                        (left, right) -> {
                            long[] merged = Arrays.copyOf(left, ACCUMULATOR_LENGTH);
                            merged[0] += right[0];
                            return merged;
                        },
                        Long.class,
                        (_, accumulator) -> accumulator[0]);
    }

    private static Dataset<Long> createSeeds(Pipeline pipeline, int taskCount) {
        return pipeline.range(taskCount)
                .mapPartitions(
                        Long.class,
                        _ ->
                                (PartitionProcessor<Long, Long>)
                                        (_, output) ->
                                                LongStream.range(0, SEED_COUNT)
                                                        .forEach(output::emit));
    }

    private static long delaySeed(long seed) {
        LockSupport.parkNanos(SEED_NANOS);
        return seed;
    }

    /** Holds 55% of the heap, and emits {@code resultCount} records for each one. */
    private static final class LargeProcessor implements PartitionProcessor<Long, Long> {
        private static final int CHUNK_BYTES = 64 << 10;

        private final List<byte[]> chunks = new ArrayList<>();
        private final int resultCount;

        LargeProcessor(int resultCount) {
            this.resultCount = resultCount;
        }

        @Override
        public void process(Long number, Emitter<Long> output) {
            while ((long) chunks.size() * CHUNK_BYTES < 0.55 * Runtime.getRuntime().maxMemory()) {
                chunks.add(new byte[CHUNK_BYTES]);
            }
            LongStream.range(0, resultCount).forEach(output::emit);
        }
    }
}
