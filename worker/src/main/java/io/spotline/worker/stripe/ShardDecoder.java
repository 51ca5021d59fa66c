package io.spotline.worker.stripe;

import io.spotline.format.partition.CorruptPartitionException;
import io.spotline.format.partition.PartitionIndexer;
import io.spotline.protocol.message.Codeword;
import io.spotline.protocol.message.Transfer;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.disk.FileSlice;
import io.spotline.worker.shuffle.FetchContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Restores a file from its shards, on the calling thread. */
public final class ShardDecoder {
    private ShardDecoder() {}

    /**
     * Writes the file of a DECODE {@code transfer}, and returns its compute time in microseconds.
     * The caller verifies {@code file}, and deletes it after a failure.
     *
     * @param shardDirectory exists only during the call
     * @throws CorruptPartitionException if too few valid shards exist
     */
    public static long decodeFile(
            FetchContext context, Transfer transfer, Path shardDirectory, Path file)
            throws IOException {
        SortedMap<Integer, FileSlice> shardsByIndex = new TreeMap<>();
        try {
            ShardCollector.Shards shards =
                    new ShardCollector(context, transfer, Files.createDirectory(shardDirectory))
                            .collectShards();
            for (Map.Entry<Integer, Path> entry : shards.files().entrySet()) {
                shardsByIndex.put(entry.getKey(), FileSlice.openFile(entry.getValue()));
            }
            Codeword codeword = shards.header().getCodeword();
            try (FileSlice slice = FileSlice.createFile(file, shards.layout().getBlockBytes())) {
                CodingStorage blocks = new CodingStorage.InFile(slice);
                restoreBlocks(shards.layout(), shardsByIndex, blocks);
                if (blocks.computeHash() != codeword.getBlockHash()) {
                    throw new CorruptPartitionException(
                            "the decoded blocks have an incorrect hash");
                }
            }
            PartitionIndexer.appendTrailer(
                    file,
                    codeword.getBucketCount(),
                    transfer.getDigest(),
                    codeword.getRecordCount());
            return shards.header().getComputeMicros();
        } finally {
            shardsByIndex.values().forEach(FileSlice::close);
            DataDirectory.deleteTree(shardDirectory);
        }
    }

    private static void restoreBlocks(
            CodewordLayout layout,
            SortedMap<Integer, FileSlice> shardsByIndex,
            CodingStorage blocks)
            throws IOException {
        for (Map.Entry<Integer, FileSlice> entry :
                shardsByIndex.headMap(layout.getDataCount()).entrySet()) {
            entry.getValue().readChunks(layout.getDataShard(blocks, entry.getKey())::writeBytes);
        }
        List<Integer> inputIndexes =
                shardsByIndex.keySet().stream().limit(layout.getDataCount()).toList();
        List<Integer> missingIndexes =
                IntStream.range(0, layout.getDataCount())
                        .filter(index -> !shardsByIndex.containsKey(index))
                        .boxed()
                        .toList();
        ShardCoder.multiplyShards(
                ReedSolomon.createDecodingMatrix(inputIndexes, missingIndexes),
                shardsByIndex.values().stream()
                        .limit(layout.getDataCount())
                        .map(
                                shard ->
                                        new ShardContent(
                                                new CodingStorage.InFile(shard), 0, shard.length()))
                        .toList(),
                missingIndexes.stream().map(index -> layout.getDataShard(blocks, index)).toList());
    }
}
