package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.execution.shuffle.KeyTable;
import io.spotline.execution.task.SegmentReader;
import io.spotline.format.codec.Codecs;
import io.spotline.protocol.message.InputRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A Bloom filter of the keys on a join's right side, which drops most left records without a match
 * before their shuffle. Each bucket of the right shuffle has its own words, so the filter is built
 * in parallel. See journal/join-plans.md.
 */
public final class JoinFilter {
    /** A larger right side gets no filter, unless {@code InputLimits} raises this limit. */
    public static final long RIGHT_LIMIT_BYTES = 16 << 20;

    // With 4 bits per key in one word, about 1% of the absent keys pass.
    private static final int FILTER_BITS_PER_KEY = 12;
    private static final int MASK_HASH_BITS = 24;
    private static final int INDEX_HASH_BITS = 24;

    /** The filter of one bucket, which has no words if the bucket is empty. */
    public record Bucket(long[] words) {}

    private final long[] words;

    /** The index of each bucket's first word, and then the number of words. */
    private final int[] firstWordIndexes;

    private final int bucketShift;

    private JoinFilter(long[][] wordsByBucket) {
        // One array saves a probe the cache miss for the length of its bucket's.
        words = Arrays.stream(wordsByBucket).flatMapToLong(Arrays::stream).toArray();
        firstWordIndexes = new int[wordsByBucket.length + 1];
        for (int index = 0; index < wordsByBucket.length; index++) {
            firstWordIndexes[index + 1] = firstWordIndexes[index] + wordsByBucket[index].length;
        }
        this.bucketShift = Long.SIZE - Integer.numberOfTrailingZeros(wordsByBucket.length);
    }

    /** Emits the filter of each bucket of input 0, or nothing if that input exceeds its limit. */
    public static StageReader<Bucket> createBucketReader(EntryLayout layout) {
        return (context, output) -> {
            InputRange range = context.task().getTask().getInputs(0);
            if (range.getEndPartition() == 0) {
                return;
            }
            List<SegmentReader> segments = context.task().openInput(0);
            BucketBuilder builder = new BucketBuilder(layout);
            for (int bucket = range.getFirstBucket(); bucket < range.getEndBucket(); bucket++) {
                for (SegmentReader segment : segments) {
                    while (segment.hasBlockOf(bucket)) {
                        builder.addBlock(segment);
                    }
                }
                output.emit(builder.buildBucket());
            }
            segments.forEach(SegmentReader::checkFullyRead);
        };
    }

    /**
     * Returns the left side's shuffle, whose side input is the output of {@link
     * #createBucketReader}.
     */
    public static <K, T> OutputFactory<T> createFilteredOutput(KeyDefinition<K, T> key) {
        return context -> {
            JoinFilter filter =
                    ResidentFilter.getFilter(
                            context,
                            JoinFilter.class,
                            () -> readFilter(context),
                            built -> (long) Long.BYTES * built.words.length);
            return filter.firstWordIndexes.length == 1
                    ? ShuffleOutputs.createHashOutput(key).createOperator(context)
                    : context.specializeTemplate(
                            FilteredOutput.class,
                            context,
                            key.withValueOrder(null).describeEntries(),
                            KeyEncoder.createEncoder(context, key),
                            Codecs.getCodec(key.recordType()),
                            filter);
        };
    }

    private static JoinFilter readFilter(OperatorContext context) {
        List<long[]> wordsByBucket = new ArrayList<>();
        RecordCollector.readSideInput(
                context, Codecs.getCodec(Bucket.class), bucket -> wordsByBucket.add(bucket.words));
        return new JoinFilter(wordsByBucket.toArray(long[][]::new));
    }

    boolean mayContainHash(long hash) {
        int bucketIndex = (int) ((hash ^ Long.MIN_VALUE) >>> bucketShift);
        int firstIndex = firstWordIndexes[bucketIndex];
        int wordCount = firstWordIndexes[bucketIndex + 1] - firstIndex;
        long mask = computeMask(hash);
        return wordCount > 0
                && (words[firstIndex + computeWordIndex(hash, wordCount)] & mask) == mask;
    }

    private static long computeMask(long hash) {
        return (1L << hash) | (1L << (hash >> 6)) | (1L << (hash >> 12)) | (1L << (hash >> 18));
    }

    /** Uses the bits between those of the mask and those of the bucket. */
    private static int computeWordIndex(long hash, int wordCount) {
        long bits = (hash >>> MASK_HASH_BITS) & ((1 << INDEX_HASH_BITS) - 1);
        return (int) ((bits * wordCount) >>> INDEX_HASH_BITS);
    }

    /** Collects the distinct hashes of one bucket at a time, whose number sizes its filter. */
    private static final class BucketBuilder {
        private final EntryLayout layout;
        private final KeyTable distinctHashes = new KeyTable();
        private final EntryBuilder hashKey = new EntryBuilder(new EntryLayout(true, true, false));
        private byte[] block = new byte[0];
        private long[] hashes = new long[1024];
        private int hashCount;

        BucketBuilder(EntryLayout layout) {
            this.layout = layout;
        }

        void addBlock(SegmentReader segment) {
            int length = segment.getRawLength();
            block = segment.readBlock(block);
            for (int offset = 0; offset < length; offset = EntryLayout.findEnd(block, offset)) {
                long hash = layout.readPrefix(block, offset);
                hashKey.setLongKey(hash);
                int findResult = distinctHashes.findKey(hashKey);
                if (findResult < 0) {
                    distinctHashes.addKey(hashKey, findResult);
                    if (hashCount == hashes.length) {
                        hashes = Arrays.copyOf(hashes, 2 * hashCount);
                    }
                    hashes[hashCount++] = hash;
                }
            }
        }

        /** Returns the filter of the blocks since the previous call. */
        Bucket buildBucket() {
            long[] words = new long[Math.ceilDiv(FILTER_BITS_PER_KEY * hashCount, Long.SIZE)];
            for (int index = 0; index < hashCount; index++) {
                words[computeWordIndex(hashes[index], words.length)] |= computeMask(hashes[index]);
            }
            distinctHashes.clearKeys();
            hashCount = 0;
            return new Bucket(words);
        }
    }
}
