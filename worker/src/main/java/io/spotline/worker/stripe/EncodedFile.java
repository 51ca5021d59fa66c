package io.spotline.worker.stripe;

import io.spotline.execution.partition.PartitionFile;
import io.spotline.protocol.GridColumns;
import io.spotline.protocol.message.Codeword;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.ShardHeader;
import io.spotline.worker.disk.FileSlice;
import io.spotline.worker.disk.OpenFile;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.disk.PartitionStore.IndexedFile;
import java.io.IOException;
import java.util.ArrayList;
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

    /** A shard's bytes are the concatenation of {@code ranges}. */
    record Shard(ShardHeader header, List<FileSlice> ranges) {}

    /** Can read the whole file. On success, takes over the caller's reference to {@code source}. */
    EncodedFile(PartitionStore partitions, IndexedFile source, Relays relays) throws IOException {
        this.partitions = partitions;
        this.source = source;
        this.relays = relays;
        PartitionFile index = source.index();
        int bucketCount = index.getBucketCount();
        Codeword.Builder builder =
                Codeword.newBuilder()
                        .setBucketCount(bucketCount)
                        .setRecordCount(index.getRecordCount());
        for (int column = 0; column < relays.getColumnCount(); column++) {
            int endBucket =
                    column + 1 < relays.getColumnCount()
                            ? computeFirstBucket(column + 1)
                            : bucketCount + 1;
            builder.addStripeBytes(
                    index.getByteRange(computeFirstBucket(column), endBucket).length());
        }
        // The repair of one stripe must not read the whole file again.
        if (source.partition().getBlockHash() == 0) {
            long blockBytes = index.getByteRange(0, bucketCount + 1).length();
            source.partition()
                    .setBlockHash(ShardCoder.hashSlice(source.slice().getRange(0, blockBytes)));
        }
        codeword = builder.setBlockHash(source.partition().getBlockHash()).build();
        layout = new CodewordLayout(codeword);
        parityIndexes =
                relays.getShardIndexesList().stream()
                        .filter(shardIndex -> shardIndex >= relays.getColumnCount())
                        .toList();
    }

    private int computeFirstBucket(int column) {
        return GridColumns.computeFirstBucket(
                source.index().getBucketCount(), relays.getColumnCount(), column);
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
            List<FileSlice> outputs = new ArrayList<>();
            for (int shardIndex : parityIndexes) {
                outputs.add(getParity(file, shardIndex));
            }
            ShardCoder.multiplySlices(
                    ReedSolomon.createEncodingMatrix(layout.getDataCount(), parityIndexes),
                    IntStream.range(0, layout.getDataCount())
                            .mapToObj(index -> layout.getCodedPart(source.slice(), index))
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

    private FileSlice getParity(FileSlice file, int shardIndex) {
        return file.getRange(
                layout.getCodedBytes() * parityIndexes.indexOf(shardIndex), layout.getCodedBytes());
    }

    @Nullable Shard findShard(int shardIndex) {
        ShardHeader.Builder header =
                ShardHeader.newBuilder()
                        .setCodeword(codeword)
                        .setRowIndex(relays.getRowIndex())
                        .setComputeMicros(source.partition().getInfo().getComputeMicros());
        List<FileSlice> ranges = new ArrayList<>();
        if (shardIndex < layout.getDataCount()) {
            ranges.add(layout.getStripe(source.slice(), shardIndex));
            int endBucket = computeFirstBucket(shardIndex + 1);
            for (int bucket = computeFirstBucket(shardIndex); bucket < endBucket; bucket++) {
                header.addBucketBytes(source.index().getByteRange(bucket, bucket + 1).length());
            }
        } else if (parity == null) {
            return null;
        } else {
            ranges.add(getParity(parity, shardIndex));
            if (layout.isCarrier(shardIndex)) {
                for (int index = 0; index < layout.getDataCount(); index++) {
                    ranges.add(layout.getOverflow(source.slice(), index));
                }
            }
        }
        return new Shard(
                header.setShardBytes(ranges.stream().mapToLong(FileSlice::length).sum()).build(),
                ranges);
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
