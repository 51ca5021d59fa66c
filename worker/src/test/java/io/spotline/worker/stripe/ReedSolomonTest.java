package io.spotline.worker.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.plan.GridColumns;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReedSolomonTest {
    private static final int SHARD_BYTES = 2 * MatrixMultiplier.TILE_BYTES;

    private static byte[][] multiplyMatrix(int[][] matrix, byte[][] inputs) {
        byte[][] outputs = new byte[matrix.length][SHARD_BYTES];
        new MatrixMultiplier(matrix, inputs.length).multiplyArrays(inputs, outputs, SHARD_BYTES);
        return outputs;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 16, 17, 28, 32})
    void anyShardsAsManyAsTheDataDetermineIt(int dataCount) {
        Random random = new Random(dataCount);
        byte[][] data = new byte[dataCount][SHARD_BYTES];
        for (byte[] shard : data) {
            random.nextBytes(shard);
        }
        List<Integer> dataIndexes = IntStream.range(0, dataCount).boxed().toList();
        for (int trial = 0; trial < 20; trial++) {
            int shardCount = trial % 2 == 0 ? dataCount + 4 : GridColumns.MAX_SHARD_COUNT;
            List<Integer> indexes =
                    new ArrayList<>(IntStream.range(0, shardCount).boxed().toList());
            Collections.shuffle(indexes, random);
            indexes = indexes.subList(0, dataCount);

            byte[][] shards =
                    multiplyMatrix(ReedSolomon.createEncodingMatrix(dataCount, indexes), data);

            assertThat(
                            multiplyMatrix(
                                    ReedSolomon.createDecodingMatrix(indexes, dataIndexes), shards))
                    .as("shardIndexes=%s", indexes)
                    .isDeepEqualTo(data);
        }
    }
}
