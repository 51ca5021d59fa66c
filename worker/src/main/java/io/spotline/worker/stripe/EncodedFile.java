package io.spotline.worker.stripe;

import io.spotline.protocol.message.Codeword;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.ShardHeader;
import io.spotline.worker.disk.FileSlice;
import io.spotline.worker.disk.OpenFile;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.disk.PartitionStore.IndexedFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some shards of one file, from which each relay can receive its shard at its own speed. While a
 * budget has room, the file is read once, and it and its parity are on the heap. Otherwise the
 * shards are ranges of that file and of a temporary one. Immutable once the parity has been
 * encoded.
 */
final class EncodedFile {
    private static final int MAX_HEAP_BYTES = 32 << 20;

    private final PartitionStore partitions;
    private final Semaphore heapBudget;
    private final IndexedFile source;
    private final CodingStorage blocks;
    private final int heapBytes;
    private final Relays relays;
    private final Codeword codeword;
    private final CodewordLayout layout;
    private final List<Integer> parityIndexes;
    private @Nullable CodingStorage parity;

    record Shard(ShardHeader header, ShardContent content) {}

    /**
     * Can read the whole file. On success, takes over the caller's reference to {@code source}.
     *
     * @param heapBudget has a permit for each byte
     */
    EncodedFile(PartitionStore partitions, Semaphore heapBudget, IndexedFile source, Relays relays)
            throws IOException {
        this.partitions = partitions;
        this.heapBudget = heapBudget;
        this.source = source;
        this.relays = relays;
        Codeword.Builder stripes =
                CodewordLayout.describeStripes(source.index(), relays.getColumnCount());
        layout = new CodewordLayout(stripes.build());
        parityIndexes =
                relays.getShardIndexesList().stream()
                        .filter(shardIndex -> shardIndex >= relays.getColumnCount())
                        .toList();
        CodingStorage.InFile file =
                new CodingStorage.InFile(source.slice().getRange(0, layout.getBlockBytes()));
        // The repair of one stripe must not read the whole file again.
        boolean needsHash = source.partition().getBlockHash() == 0;
        long totalBytes = layout.getBlockBytes() + getParityBytes();
        boolean usesHeap =
                (needsHash || !parityIndexes.isEmpty())
                        && totalBytes <= MAX_HEAP_BYTES
                        && heapBudget.tryAcquire((int) totalBytes);
        heapBytes = usesHeap ? (int) totalBytes : 0;
        try {
            blocks = usesHeap ? file.copyToHeap() : file;
            if (needsHash) {
                source.partition().setBlockHash(blocks.computeHash());
            }
        } catch (IOException e) {
            heapBudget.release(heapBytes);
            throw e;
        }
        codeword = stripes.setBlockHash(source.partition().getBlockHash()).build();
    }

    private long getParityBytes() {
        return layout.getCodedBytes() * parityIndexes.size();
    }

    /** After a failure, only the data shards exist. */
    void encodeParity() throws IOException {
        if (parityIndexes.isEmpty()) {
            return;
        }
        CodingStorage storage =
                blocks instanceof CodingStorage.InHeap
                        ? new CodingStorage.InHeap(new byte[(int) getParityBytes()])
                        : createParityFile();
        try {
            ShardCoder.multiplyShards(
                    ReedSolomon.createEncodingMatrix(layout.getDataCount(), parityIndexes),
                    IntStream.range(0, layout.getDataCount())
                            .mapToObj(index -> layout.getDataShard(blocks, index))
                            .toList(),
                    parityIndexes.stream().map(index -> getParity(storage, index)).toList());
        } catch (IOException e) {
            deleteParity(storage);
            throw e;
        }
        parity = storage;
    }

    private CodingStorage createParityFile() throws IOException {
        partitions.reserveBytes(getParityBytes(), 1);
        try {
            OpenFile file = OpenFile.createTemporaryFile(partitions.allocatePath("parity"));
            return new CodingStorage.InFile(new FileSlice(file, 0, 0, getParityBytes()));
        } catch (IOException e) {
            partitions.releaseBytes(getParityBytes());
            throw e;
        }
    }

    private void deleteParity(@Nullable CodingStorage storage) {
        if (storage instanceof CodingStorage.InFile(FileSlice file)) {
            file.close();
            partitions.releaseBytes(file.length());
        }
    }

    private ShardContent getParity(CodingStorage storage, int shardIndex) {
        long codedBytes = layout.getCodedBytes();
        return new ShardContent(
                storage, codedBytes * parityIndexes.indexOf(shardIndex), codedBytes);
    }

    @Nullable Shard findShard(int shardIndex) {
        ShardHeader.Builder header =
                ShardHeader.newBuilder()
                        .setCodeword(codeword)
                        .setRowIndex(relays.getRowIndex())
                        .setComputeMicros(source.partition().getInfo().getComputeMicros());
        ShardContent content;
        if (shardIndex < layout.getDataCount()) {
            content = layout.getDataShard(blocks, shardIndex);
            Arrays.stream(
                            CodewordLayout.listBucketBytes(
                                    source.index(), layout.getDataCount(), shardIndex))
                    .forEach(header::addBucketBytes);
        } else if (parity == null) {
            return null;
        } else {
            content = getParity(parity, shardIndex);
        }
        return new Shard(header.setShardBytes(content.getLength()).build(), content);
    }

    /** Deletes the parity. Can block. */
    void releaseFiles() {
        source.slice().close();
        deleteParity(parity);
        heapBudget.release(heapBytes);
    }
}
