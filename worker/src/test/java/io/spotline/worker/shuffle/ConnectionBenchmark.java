package io.spotline.worker.shuffle;

import java.io.IOException;
import java.time.Duration;

/**
 * Measures the CPU time and TCP segments of both ends for one request per peer over TLS. The first
 * round also opens the connections. Arguments: the peer count, and the slice size in bytes. The
 * segment count covers the whole network namespace. See journal/scale.md.
 */
final class ConnectionBenchmark {
    private static final int ROUND_COUNT = 8;

    /** Exceeds TCP's retransmission timeout, as the time between two stages does. */
    private static final Duration IDLE_DURATION = Duration.ofMillis(400);

    private ConnectionBenchmark() {}

    static void main(String[] arguments) throws IOException, InterruptedException {
        int peerCount = Integer.parseInt(arguments[0]);
        int sliceBytes = Integer.parseInt(arguments[1]);
        var shape = new BenchmarkStage.Shape(peerCount, peerCount, ROUND_COUNT, sliceBytes);
        try (BenchmarkStage stage = new BenchmarkStage(shape, true)) {
            Thread.sleep(IDLE_DURATION);
            StringBuilder results = new StringBuilder("CPU ms/segments per peer in each round:");
            for (int round = 0; round < ROUND_COUNT; round++) {
                long startSegmentCount = BenchmarkStage.readSegmentCount();
                long startNanos = BenchmarkStage.getCpuNanos();
                stage.fetchBucket(round);
                Thread.sleep(IDLE_DURATION);
                double cpuMillis = (BenchmarkStage.getCpuNanos() - startNanos) / 1e6;
                double segmentCount =
                        (double) (BenchmarkStage.readSegmentCount() - startSegmentCount);
                results.append(
                        " %.2f/%.1f".formatted(cpuMillis / peerCount, segmentCount / peerCount));
            }
            System.out.println(results);
        }
    }
}
