package io.spotline.worker.stripe;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Applies the erasure code to shards, one window at a time. */
final class ShardCoder {
    private static final int TOTAL_WINDOW_BYTES = 2 << 20;

    private ShardCoder() {}

    /**
     * Fills {@code outputs} with the product of {@code matrix} and {@code inputs}. An input
     * continues with zeros after its end.
     */
    static void multiplyShards(
            int[][] matrix, List<ShardContent> inputs, List<ShardContent> outputs)
            throws IOException {
        long length = outputs.stream().mapToLong(ShardContent::getLength).max().orElse(0);
        if (length == 0) {
            return;
        }
        // Large windows save system calls, and small ones stay in the processor's cache.
        long maxWindowBytes =
                inputs.getFirst().storage() instanceof CodingStorage.InHeap
                        ? MatrixMultiplier.TILE_BYTES
                        : Math.min(length, TOTAL_WINDOW_BYTES / (inputs.size() + outputs.size()));
        int windowBytes =
                (int) Math.ceilDiv(maxWindowBytes, MatrixMultiplier.TILE_BYTES)
                        * MatrixMultiplier.TILE_BYTES;
        byte[][] inputWindows = new byte[inputs.size()][windowBytes];
        byte[][] outputWindows = new byte[outputs.size()][windowBytes];
        MatrixMultiplier multiplier = new MatrixMultiplier(matrix, inputs.size());
        for (long offset = 0; offset < length; offset += windowBytes) {
            for (int index = 0; index < inputWindows.length; index++) {
                int byteCount = inputs.get(index).readBytes(offset, inputWindows[index]);
                Arrays.fill(inputWindows[index], byteCount, windowBytes, (byte) 0);
            }
            multiplier.multiplyArrays(
                    inputWindows, outputWindows, (int) Math.min(windowBytes, length - offset));
            for (int index = 0; index < outputWindows.length; index++) {
                outputs.get(index).writeBytes(offset, ByteBuffer.wrap(outputWindows[index]));
            }
        }
    }
}
