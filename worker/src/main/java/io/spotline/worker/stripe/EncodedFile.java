package io.spotline.worker.stripe;

import io.spotline.format.partition.PartitionFile;
import io.spotline.protocol.message.Codeword;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.ShardHeader;
import io.spotline.worker.disk.FileSlice;
import io.spotline.worker.disk.OpenFile;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.disk.PartitionStore.IndexedFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some shards of one file, as ranges of that file and of a temporary file of parity. Each relay can
 * then receive its shard at its own speed. Immutable once the parity has been encoded.
 */
final class EncodedFile {
    private final PartitionStore partitions;
    private final IndexedFile source;
    private final Relays relays;
    private final Codeword codeword;
    private final CodewordLayout layout;
    private final List<Integer> parityIndexes;
    private @Nullable FileSlice parity;

    record Shard(ShardHeader header, SliceSequence content) {}

    /** Can read the whole file. On success, takes over the caller's reference to {@code source}. */
    EncodedFile(PartitionStore partitions, IndexedFile source, Relays relays) throws IOException {
        this.partitions = partitions;
        this.source = source;
        this.relays = relays;
        PartitionFile index = source.index();
        // The repair of one stripe must not read the whole file again.
        if (source.partition().getBlockHash() == 0) {
            long blockBytes = index.getByteRange(0, index.getBucketCount() + 1).length();
            source.partition()
                    .setBlockHash(ShardCoder.hashSlice(source.slice().getRange(0, blockBytes)));
        }
        codeword =
                CodewordLayout.describeStripes(index, relays.getColumnCount())
                        .setBlockHash(source.partition().getBlockHash())
                        .build();
        layout = new CodewordLayout(codeword);
        parityIndexes =
                relays.getShardIndexesList().stream()
                        .filter(shardIndex -> shardIndex >= relays.getColumnCount())
                        .toList();
    }

    /** After a failure, only the data shards exist. */
    void encodeParity() throws IOException {
        if (parityIndexes.isEmpty()) {
            return;
        }
        long parityBytes = layout.getCodedBytes() * parityIndexes.size();
        partitions.reserveBytes(parityBytes, 1);
        FileSlice file = null;
        try {
            file =
                    new FileSlice(
                            OpenFile.createTemporaryFile(partitions.allocatePath("parity")),
                            0,
                            0,
                            parityBytes);
            List<SliceSequence> outputs = new ArrayList<>();
            for (int shardIndex : parityIndexes) {
                outputs.add(getParity(file, shardIndex));
            }
            ShardCoder.multiplySlices(
                    ReedSolomon.createEncodingMatrix(layout.getDataCount(), parityIndexes),
                    IntStream.range(0, layout.getDataCount())
                            .mapToObj(index -> layout.getDataShard(source.slice(), index))
                            .toList(),
                    outputs);
            parity = file;
        } catch (IOException e) {
            partitions.releaseBytes(parityBytes);
            if (file != null) {
                file.close();
            }
            throw e;
        }
    }

    private SliceSequence getParity(FileSlice file, int shardIndex) {
        return new SliceSequence(
                file.getRange(
                        layout.getCodedBytes() * parityIndexes.indexOf(shardIndex),
                        layout.getCodedBytes()));
    }

    @Nullable Shard findShard(int shardIndex) {
        ShardHeader.Builder header =
                ShardHeader.newBuilder()
                        .setCodeword(codeword)
                        .setRowIndex(relays.getRowIndex())
                        .setComputeMicros(source.partition().getInfo().getComputeMicros());
        SliceSequence content;
        if (shardIndex < layout.getDataCount()) {
            content = layout.getDataShard(source.slice(), shardIndex);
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
        if (parity != null) {
            parity.close();
            partitions.releaseBytes(parity.length());
        }
    }
}
