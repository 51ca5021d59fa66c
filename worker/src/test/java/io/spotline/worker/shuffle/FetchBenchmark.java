package io.spotline.worker.shuffle;

import java.io.IOException;

/**
 * Measures the CPU time that one process needs to serve, fetch and verify shuffle blocks.
 * Arguments: the slice size in bytes, and whether to use TLS. See journal/shuffle-transport.md.
 */
final class FetchBenchmark {
    private static final int PEER_COUNT = 24;
    private static final int PARTITION_COUNT = 288;
    private static final long STAGE_BYTES = 600_000_000;
    private static final int ROUND_COUNT = 8;

    private FetchBenchmark() {}

    static void main(String[] arguments) throws IOException {
        int sliceBytes = Integer.parseInt(arguments[0]);
        int bucketCount = (int) (STAGE_BYTES / PARTITION_COUNT / sliceBytes);
        var shape = new BenchmarkStage.Shape(PEER_COUNT, PARTITION_COUNT, bucketCount, sliceBytes);
        try (BenchmarkStage stage = new BenchmarkStage(shape, Boolean.parseBoolean(arguments[1]))) {
            StringBuilder results = new StringBuilder("CPU-seconds per GB in each round:");
            for (int round = 0; round < ROUND_COUNT; round++) {
                long startNanos = BenchmarkStage.getCpuNanos();
                long byteCount = 0;
                for (int bucket = 0; bucket < bucketCount; bucket++) {
                    byteCount += stage.fetchBucket(bucket);
                }
                results.append(
                        " %.2f"
                                .formatted(
                                        (double) (BenchmarkStage.getCpuNanos() - startNanos)
                                                / byteCount));
            }
            System.out.println(results);
        }
    }
}
