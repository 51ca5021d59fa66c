package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryList;
import io.spotline.execution.shuffle.EntryTable;
import io.spotline.execution.shuffle.GroupReader;
import io.spotline.execution.task.ClassSpecializer;
import io.spotline.execution.task.PositionGate;
import io.spotline.execution.task.SegmentReader;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.InputRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins one right bucket at a time: it loads that into a hash table, and looks up the left records
 * in their stored order, so nothing is sorted. A larger right bucket gets a {@link MergeJoin}. The
 * choice affects the order of the results, so it depends on the data alone.
 *
 * <p>A left record's position is its offset in its bucket, scaled to the key positions of that
 * bucket. The left input has at least as many buckets as the right one. A {@link ClassSpecializer}
 * template.
 */
final class HashJoin<K, T, U> implements Runnable {
    static final int MAX_TABLE_BYTES = 4 << 20;

    private static final int PROBE_BATCH_COUNT = 128;
    private static final int SCALE_BITS = 30;
    private static final int CANCELLATION_POLL_MASK = 4095;

    private final OperatorContext context;
    private final @Nullable PositionGate gate;
    private final JoinDefinition<T, U, ?> join;
    private final JoinOutput<T, U> output;
    private final Codec<T> leftCodec;
    private final Codec<U> rightCodec;
    private final InputRange leftRange;
    private final GroupReader left;
    private final GroupReader right;
    private final KeyedStep mergeJoin;
    private final EntryTable<U> table;
    private final EntryList probes;
    private final int[] firstMatches = new int[PROBE_BATCH_COUNT];
    private int furtherMatchCount;

    <R> HashJoin(
            OperatorContext context,
            JoinReader<K, T, U, R> reader,
            Operator<R> output,
            JoinOutput<T, U> joinOutput) {
        this.context = context;
        this.gate = context.gate();
        this.join = reader.join();
        this.output = joinOutput;
        this.rightCodec = Codecs.getCodec(reader.rightKey().recordType());
        this.leftCodec = Codecs.getCodec(reader.leftKey().recordType());
        this.leftRange = context.task().getTask().getInputs(0);
        this.left = new GroupReader(context.task(), 0, reader.leftKey().getLayout());
        this.right = new GroupReader(context.task(), 1, reader.rightKey().getLayout());
        List<GroupReader> sources = List.of(left, right);
        this.mergeJoin = reader.openStep(context, (index, _) -> sources.get(index), output);
        this.table = new EntryTable<>(context.task(), reader.rightKey().getLayout(), rightCodec);
        this.probes = new EntryList(context.task(), reader.leftKey().getLayout());
    }

    @Override
    public void run() {
        InputRange rightRange = context.task().getTask().getInputs(1);
        int scale = leftRange.getBucketCount() / rightRange.getBucketCount();
        for (int bucket = rightRange.getFirstBucket();
                bucket < rightRange.getEndBucket();
                bucket++) {
            joinBuckets(
                    Math.max(leftRange.getFirstBucket(), scale * bucket),
                    Math.min(leftRange.getEndBucket(), scale * (bucket + 1)),
                    bucket);
            if (gate != null && gate.isPassed()) {
                return;
            }
        }
        left.getSegments().forEach(SegmentReader::checkFullyRead);
        right.getSegments().forEach(SegmentReader::checkFullyRead);
    }

    private void joinBuckets(int firstLeftBucket, int endLeftBucket, int rightBucket) {
        if (sumRawBytes(right, rightBucket) > MAX_TABLE_BYTES) {
            left.selectBuckets(firstLeftBucket, endLeftBucket);
            right.selectBuckets(rightBucket, rightBucket + 1);
            mergeJoin.processKeys(gate);
            return;
        }
        table.loadBucket(right.getSegments(), rightBucket);
        if (table.isEmpty() && join.ignoresUnmatched()) {
            left.getSegments().forEach(segment -> segment.skipBucketsBefore(endLeftBucket));
            return;
        }
        for (int bucket = firstLeftBucket; bucket < endLeftBucket; bucket++) {
            probeBucket(bucket);
        }
    }

    /** Reads the blocks outside the gate's range too, which verifies the bucket's size. */
    private void probeBucket(int bucket) {
        long width = Positions.KEY_POSITION_COUNT / leftRange.getBucketCount();
        long scale =
                gate == null ? 0 : (width << SCALE_BITS) / Math.max(1, sumRawBytes(left, bucket));
        long scaledPosition = (width * bucket) << SCALE_BITS;
        for (SegmentReader segment : left.getSegments()) {
            while (segment.hasBlockOf(bucket)) {
                int length = segment.getRawLength();
                probes.clearEntries();
                probes.addBlock(segment);
                for (int index = 0; index < probes.getEntryCount(); index += PROBE_BATCH_COUNT) {
                    probeBatch(index, scaledPosition, scale);
                }
                scaledPosition += scale * length;
            }
        }
    }

    private void probeBatch(int startIndex, long scaledPosition, long scale) {
        int endIndex = Math.min(startIndex + PROBE_BATCH_COUNT, probes.getEntryCount());
        table.findFirstEntries(probes, startIndex, endIndex, firstMatches);
        for (int index = startIndex; index < endIndex; index++) {
            int match = firstMatches[index - startIndex];
            boolean hasResults =
                    match == EntryTable.NO_ENTRY
                            ? !join.ignoresUnmatched()
                            : join.joinPair() != null;
            if (hasResults
                    && (gate == null
                            || gate.admitPosition(
                                    (scaledPosition + scale * probes.getEntryOffset(index))
                                            >>> SCALE_BITS))) {
                emitResults(leftCodec.decode(probes.openValue(index)), match);
            }
        }
    }

    private void emitResults(T record, int firstMatch) {
        if (firstMatch == EntryTable.NO_ENTRY) {
            output.emitUnmatched(record);
            return;
        }
        output.emitPair(record, getRightValue(firstMatch));
        if (join.usesFirstMatchOnly()) {
            return;
        }
        for (int match = table.findNextEntry(firstMatch);
                match != EntryTable.NO_ENTRY;
                match = table.findNextEntry(match)) {
            if ((++furtherMatchCount & CANCELLATION_POLL_MASK) == 0) {
                context.task().checkCancellation();
            }
            output.emitPair(record, getRightValue(match));
        }
    }

    private U getRightValue(int index) {
        return table.retainsValues()
                ? table.getRetainedValue(index)
                : rightCodec.decode(table.openValue(index));
    }

    private static long sumRawBytes(GroupReader input, int bucket) {
        long rawBytes = 0;
        for (SegmentReader segment : input.getSegments()) {
            rawBytes += segment.sumRawLengths(bucket);
        }
        return rawBytes;
    }
}
