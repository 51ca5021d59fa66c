package io.spotline.worker.stripe;

import java.lang.management.ManagementFactory;
import java.util.Random;
import java.util.stream.IntStream;

/** Prints the CPU time of the erasure code, without file access, for several shapes. */
public final class ErasureCodeBenchmark {
    private static final int SHARD_BYTES = 64 << 10;
    private static final long DATA_BYTES = 1L << 30;

    private ErasureCodeBenchmark() {}

    public static void main(String[] arguments) {
        for (int repetition = 0; repetition < 3; repetition++) {
            measureCode(10, 4);
            measureCode(28, 4);
            measureCode(28, 56);
        }
    }

    private static void measureCode(int dataCount, int parityCount) {
        byte[][] inputs = new byte[dataCount][SHARD_BYTES];
        byte[][] outputs = new byte[parityCount][SHARD_BYTES];
        Random random = new Random(1);
        for (byte[] input : inputs) {
            random.nextBytes(input);
        }
        MatrixMultiplier multiplier =
                new MatrixMultiplier(
                        ReedSolomon.createEncodingMatrix(
                                dataCount,
                                IntStream.range(dataCount, dataCount + parityCount)
                                        .boxed()
                                        .toList()),
                        dataCount);
        long windowCount = DATA_BYTES / dataCount / SHARD_BYTES;
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (long window = 0; window < windowCount; window++) {
            multiplier.multiplyArrays(inputs, outputs, SHARD_BYTES);
        }
        double nanosPerByte =
                (double)
                                (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime()
                                        - startNanos)
                        / (windowCount * SHARD_BYTES);
        System.out.printf(
                "dataCount=%d parityCount=%d: %.2f CPU-s per GB of parity, %.2f per GB of data%n",
                dataCount, parityCount, nanosPerByte / parityCount, nanosPerByte / dataCount);
    }
}
