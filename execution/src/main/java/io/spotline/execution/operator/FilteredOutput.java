package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.task.ClassSpecializer;
import io.spotline.format.codec.Codec;
import io.spotline.format.column.Schema;

/**
 * The shuffle of the left records that pass a {@link JoinFilter}. Every record is probed, so the
 * output does not depend on where runs start.
 *
 * <p>A probe usually misses the cache. While most records pass, they are therefore encoded first
 * and probed in batches, whose misses overlap. A {@link ClassSpecializer} template.
 */
final class FilteredOutput<K, T> extends BucketOutput<T> {
    private static final int BATCH_RECORD_COUNT = 256;
    private static final int BATCH_BYTES = 16 << 10;

    private final JoinFilter filter;
    private final KeyEncoder<K, T> keyEncoder;
    private final Codec<T> codec;
    private final byte[] batchEntries = new byte[BATCH_BYTES];
    private final long[] batchHashes = new long[BATCH_RECORD_COUNT];
    private final int[] batchOffsets = new int[BATCH_RECORD_COUNT + 1];
    private final boolean[] batchResults = new boolean[BATCH_RECORD_COUNT];
    private int batchCount;
    private boolean usesBatches;
    private int probedCount;
    private int passedCount;

    FilteredOutput(
            OperatorContext context,
            Schema schema,
            KeyEncoder<K, T> keyEncoder,
            Codec<T> codec,
            JoinFilter filter) {
        super(context, schema);
        this.filter = filter;
        this.keyEncoder = keyEncoder;
        this.codec = codec;
    }

    @Override
    public void emit(T record) {
        context.task().recordActivity();
        try {
            EntryBuilder entry = keyEncoder.encodeKeyOf(requireRecord(record));
            long hash = entry.getPrefix();
            if (!usesBatches || !tryAddToBatch(entry, hash, record)) {
                endStep();
                if (countProbe(filter.mayContainHash(hash))) {
                    codec.encode(entry.beginValue(), record);
                    entry.endValue();
                    buckets.appendEntry(buckets.findBucket(hash), entry);
                }
            }
        } catch (Throwable cause) {
            throw context.recordFailure(record, cause);
        }
    }

    private boolean tryAddToBatch(EntryBuilder entry, long hash, T record) {
        try {
            codec.encode(entry.beginValue(), record);
            entry.endValue();
        } catch (RuntimeException _) {
            // Only a record that passes the filter needs an encoding.
            return false;
        }
        int length = entry.getEntryLength();
        if (length > BATCH_BYTES) {
            return false;
        }
        if (batchCount == BATCH_RECORD_COUNT || length > BATCH_BYTES - batchOffsets[batchCount]) {
            endStep();
        }
        int offset = batchOffsets[batchCount];
        System.arraycopy(entry.getBuffer(), entry.getEntryOffset(), batchEntries, offset, length);
        batchHashes[batchCount++] = hash;
        batchOffsets[batchCount] = offset + length;
        return true;
    }

    @Override
    public void endStep() {
        for (int index = 0; index < batchCount; index++) {
            batchResults[index] = filter.mayContainHash(batchHashes[index]);
        }
        for (int index = 0; index < batchCount; index++) {
            if (countProbe(batchResults[index])) {
                buckets.appendRecord(
                        buckets.findBucket(batchHashes[index]),
                        batchEntries,
                        batchOffsets[index],
                        batchOffsets[index + 1] - batchOffsets[index]);
            }
        }
        batchCount = 0;
    }

    private boolean countProbe(boolean hasPassed) {
        passedCount += hasPassed ? 1 : 0;
        if (++probedCount == BATCH_RECORD_COUNT) {
            usesBatches = 2 * passedCount > probedCount;
            probedCount = 0;
            passedCount = 0;
        }
        return hasPassed;
    }
}
