package io.spotline.worker.shuffle;

import java.io.IOException;
import java.time.Duration;

/**
 * Measures the CPU time and TCP segments of both ends for striping files over TLS, as on a fleet of
 * 484 workers. Arguments: the shards per file, and a file's size in bytes. See
 * journal/cold-workers.md.
 */
final class ShardBenchmark {
    private static final int COLUMN_COUNT = 22;
    private static final int BUCKET_COUNT = 800;
    private static final int ROUND_COUNT = 4;
    private static final int FILES_PER_ROUND = 15;

    /** Exceeds TCP's retransmission timeout, as the time between two runs of a task does. */
    private static final Duration IDLE_DURATION = Duration.ofMillis(300);

    private ShardBenchmark() {}

    static void main(String[] arguments) throws IOException, InterruptedException {
        int shardCount = Integer.parseInt(arguments[0]);
        var shape =
                new BenchmarkStage.Shape(
                        shardCount,
                        ROUND_COUNT * FILES_PER_ROUND,
                        BUCKET_COUNT,
                        Integer.parseInt(arguments[1]) / BUCKET_COUNT);
        try (BenchmarkStage stage = new BenchmarkStage(shape, true)) {
            Thread.sleep(IDLE_DURATION);
            StringBuilder results = new StringBuilder("CPU ms/segments per shard in each round:");
            for (int round = 0; round < ROUND_COUNT; round++) {
                long startSegmentCount = BenchmarkStage.readSegmentCount();
                long startNanos = BenchmarkStage.getCpuNanos();
                for (int index = 0; index < FILES_PER_ROUND; index++) {
                    stage.sendShards(round * FILES_PER_ROUND + index, COLUMN_COUNT);
                    Thread.sleep(IDLE_DURATION);
                }
                double sentCount = shardCount * FILES_PER_ROUND;
                results.append(
                        " %.2f/%.1f"
                                .formatted(
                                        (BenchmarkStage.getCpuNanos() - startNanos)
                                                / 1e6
                                                / sentCount,
                                        (BenchmarkStage.readSegmentCount() - startSegmentCount)
                                                / sentCount));
            }
            System.out.println(results);
        }
    }
}
