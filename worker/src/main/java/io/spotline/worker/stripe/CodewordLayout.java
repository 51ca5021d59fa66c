package io.spotline.worker.stripe;

import io.spotline.format.partition.PartitionFile;
import io.spotline.format.partition.PartitionFile.ByteRange;
import io.spotline.plan.GridColumns;
import io.spotline.protocol.message.Codeword;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides a file's bytes among its data shards. Shard i starts with stripe i. A stripe that is much
 * longer than the mean omits a range of buckets, which readers get from a holder, and whose bytes
 * fill up the shorter shards. So all shards have about the same length, whatever the keys are, and
 * any {@link #getDataCount} of them determine the file.
 */
final class CodewordLayout {
    /** Saving less padding than this is not worth a request to a holder. */
    private static final long MIN_EXCESS_BYTES = 8 << 10;

    private final List<List<ByteRange>> rangesByShard = new ArrayList<>();
    private final long blockBytes;
    private final long codedBytes;

    CodewordLayout(Codeword codeword) {
        int dataCount = codeword.getStripeBytesCount();
        Deque<ByteRange> omittedRanges = new ArrayDeque<>();
        long[] keptBytes = new long[dataCount];
        long offset = 0;
        for (int index = 0; index < dataCount; index++) {
            long endOffset = offset + codeword.getStripeBytes(index);
            ByteRange omitted =
                    codeword.getOmittedBytesCount() == 0
                            ? new ByteRange(endOffset, 0)
                            : new ByteRange(
                                    offset + codeword.getOmittedOffsets(index),
                                    codeword.getOmittedBytes(index));
            long restOffset = omitted.offset() + omitted.length();
            rangesByShard.add(
                    new ArrayList<>(
                            List.of(
                                    new ByteRange(offset, omitted.offset() - offset),
                                    new ByteRange(restOffset, endOffset - restOffset))));
            omittedRanges.add(omitted);
            keptBytes[index] = endOffset - offset - omitted.length();
            offset = endOffset;
        }
        blockBytes = offset;
        codedBytes =
                Math.max(
                        Math.ceilDiv(blockBytes, dataCount),
                        Arrays.stream(keptBytes).max().orElseThrow());
        omittedRanges.removeIf(range -> range.length() == 0);
        for (int index = 0; index < dataCount; index++) {
            fillShard(rangesByShard.get(index), codedBytes - keptBytes[index], omittedRanges);
        }
    }

    private static void fillShard(
            List<ByteRange> shard, long freeBytes, Deque<ByteRange> omittedRanges) {
        for (long restBytes = freeBytes; restBytes > 0 && !omittedRanges.isEmpty(); ) {
            ByteRange range = omittedRanges.remove();
            long byteCount = Math.min(restBytes, range.length());
            shard.add(new ByteRange(range.offset(), byteCount));
            if (byteCount < range.length()) {
                omittedRanges.addFirst(
                        new ByteRange(range.offset() + byteCount, range.length() - byteCount));
            }
            restBytes -= byteCount;
        }
    }

    /** Describes the stripes of {@code file}. The result depends only on its bucket sizes. */
    static Codeword.Builder describeStripes(PartitionFile file, int columnCount) {
        long[][] bucketBytes = new long[columnCount][];
        Arrays.setAll(bucketBytes, column -> listBucketBytes(file, columnCount, column));
        long[] stripeBytes =
                Arrays.stream(bucketBytes).mapToLong(sizes -> Arrays.stream(sizes).sum()).toArray();
        long meanBytes = Math.ceilDiv(Arrays.stream(stripeBytes).sum(), columnCount);
        long maxBytes =
                Arrays.stream(stripeBytes)
                        .filter(byteCount -> byteCount <= 2 * meanBytes + MIN_EXCESS_BYTES)
                        .reduce(meanBytes, Math::max);
        Codeword.Builder codeword =
                Codeword.newBuilder()
                        .setBucketCount(file.getBucketCount())
                        .setRecordCount(file.getRecordCount());
        Arrays.stream(stripeBytes).forEach(codeword::addStripeBytes);
        if (Arrays.stream(stripeBytes).anyMatch(byteCount -> byteCount > maxBytes)) {
            for (int column = 0; column < columnCount; column++) {
                ByteRange omitted =
                        findFewestBuckets(bucketBytes[column], stripeBytes[column] - maxBytes);
                codeword.addOmittedOffsets(omitted.offset()).addOmittedBytes(omitted.length());
            }
        }
        return codeword;
    }

    /** Lists the bucket sizes of one stripe. The last stripe includes the summary bucket. */
    static long[] listBucketBytes(PartitionFile file, int columnCount, int column) {
        int bucketCount = file.getBucketCount();
        return IntStream.range(
                        GridColumns.computeFirstBucket(bucketCount, columnCount, column),
                        column + 1 < columnCount
                                ? GridColumns.computeFirstBucket(
                                        bucketCount, columnCount, column + 1)
                                : bucketCount + 1)
                .mapToLong(bucket -> file.getByteRange(bucket, bucket + 1).length())
                .toArray();
    }

    /** Returns the bytes of the fewest adjacent buckets that have at least {@code minBytes}. */
    private static ByteRange findFewestBuckets(long[] bucketBytes, long minBytes) {
        ByteRange best = new ByteRange(0, 0);
        int bestCount = Integer.MAX_VALUE;
        long offset = 0;
        long length = 0;
        int first = 0;
        for (int last = 0; last < bucketBytes.length && minBytes > 0; last++) {
            length += bucketBytes[last];
            while (length >= minBytes) {
                if (last - first < bestCount) {
                    bestCount = last - first;
                    best = new ByteRange(offset, length);
                }
                offset += bucketBytes[first];
                length -= bucketBytes[first++];
            }
        }
        return best;
    }

    int getDataCount() {
        return rangesByShard.size();
    }

    long getBlockBytes() {
        return blockBytes;
    }

    /** Returns the length of a parity shard. Data shards count as padded with zeros to it. */
    long getCodedBytes() {
        return codedBytes;
    }

    ShardContent getDataShard(CodingStorage blocks, int shardIndex) {
        return new ShardContent(blocks, rangesByShard.get(shardIndex));
    }
}
