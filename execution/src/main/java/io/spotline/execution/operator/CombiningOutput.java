package io.spotline.execution.operator;

import io.spotline.api.Emitter;
import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.KeyTable;
import io.spotline.execution.task.ClassSpecializer;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Copiers;
import io.spotline.format.codec.HeapSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Folds the values of each key in a table before the shuffle, and bypasses the table for a while
 * when keys rarely repeat. Every limit here is a constant and every decision depends on the records
 * alone, so floating-point results are the same under any memory budget. The whole table is flushed
 * before a bypass, which keeps the values of a key in order. A {@link ClassSpecializer} template.
 */
final class CombiningOutput<K, T, P, A> extends BucketOutput<T> {
    private static final int MAX_KEY_COUNT = (1 << 15) - 1;
    // The encoded size of the input between flushes.
    private static final int MAX_INPUT_BYTES = 16 << 20;
    // The estimated encoded size of all accumulators, which a merge can make larger than its input.
    private static final int MAX_ACCUMULATOR_BYTES = 2 * MAX_INPUT_BYTES;
    private static final int MIN_PLAN_VERSION_WITH_ACCUMULATOR_LIMIT = 3;
    // Samples can miss every large value, so the heap of the values that the table retains counts
    // too.
    private static final int MAX_RETAINED_BYTES = 4 * MAX_INPUT_BYTES;
    // A larger record bypasses a shared table, whose entry would hold it once per aggregation.
    private static final int MAX_SHARED_RECORD_BYTES = 1 << 20;
    private static final int MIN_PLAN_VERSION_WITH_HEAP_LIMITS = 4;
    private static final int ACCUMULATOR_SAMPLE_STRIDE = 7919;
    private static final double ACCUMULATOR_SAMPLE_WEIGHT = 1.0 / 8;
    private static final int MAX_SIZE_SAMPLE_INTERVAL = 64;
    private static final int SIZE_SAMPLE_BYTES = 64 << 10;
    private static final int PROBE_RECORD_COUNT = 4096;
    // Each step of a stage with runs starts a probe, and can have as few as 10,000 records. A table
    // with 64K equally frequent keys has 8 repeats in the short probe.
    private static final int SHORT_PROBE_RECORD_COUNT = 1024;
    private static final int MIN_SHORT_PROBE_REPEAT_COUNT = 3;
    private static final int MIN_BYPASS_RECORD_COUNT = 1 << 17;
    private static final int MAX_BYPASS_RECORD_COUNT = 1 << 22;

    // A smaller table stays in the processor's cache.
    private static final int MIN_PREFETCHED_KEY_COUNT = 4096;
    private static final int PREFETCH_COUNT = 64;
    private static final int MAX_PENDING_BYTES = 1 << 20;

    private final String aggregationName;
    private final Aggregation<K, T, P, ?> aggregation;
    private final Fold<P, A> fold;
    // Null if the records are the partial values.
    private final @Nullable Function<? super T, ? extends P> createPartial;
    private final BiFunction<A, P, A> addValue;
    private final HeapSizes.Estimator partialEstimator;
    // These two save a megamorphic call per record each.
    private final int fixedPartialBytes;
    private final boolean isPartialImmutable;
    private final KeyEncoder<K, T> keyEncoder;
    private final EntryBuilder entry;
    private final Codec<P> partialCodec;
    private final UnaryOperator<P> partialCopier;
    private final Emitter<P> partialWriter;
    private final KeyTable keys = new KeyTable();
    private final List<A> accumulators = new ArrayList<>();
    // The values with long keys that wait until their parts of the table are loaded together.
    private final long[] pendingKeys = new long[PREFETCH_COUNT];
    private final List<P> pendingPartials = new ArrayList<>(PREFETCH_COUNT);
    private final int[] guessedIndexes = new int[PREFETCH_COUNT];

    @SuppressWarnings("UnusedVariable") // The store keeps the JIT from removing the loads.
    private long prefetchedSum;

    // Large values are combined before their batch ends, which changes no later decision.
    private int deferredCount;
    private long pendingBytes;
    private int recordCount;
    private long inputBytes;
    private int recordsUntilSizeSample;
    private final boolean isDeferring;
    private final boolean limitsAccumulators;
    private final boolean limitsHeap;
    private long retainedBytes;
    private final int shortProbeRecordCount;
    private int sampledIndex;
    private int checksUntilAccumulatorSample;
    private double meanAccumulatorBytes;
    private int remainingBypassCount;
    private int nextBypassCount = MIN_BYPASS_RECORD_COUNT;

    CombiningOutput(
            OperatorContext context,
            String aggregationName,
            Aggregation<K, T, P, ?> aggregation,
            Fold<P, A> fold,
            KeyEncoder<K, T> keyEncoder,
            @Nullable Function<? super T, ? extends P> createPartial,
            BiFunction<A, P, A> addValue,
            Codec<P> partialCodec) {
        super(context, aggregation.describeEntries());
        this.aggregationName = aggregationName;
        this.aggregation = aggregation;
        this.fold = fold;
        this.limitsAccumulators =
                !(fold instanceof Fold.Top)
                        && context.task().getPlanVersion()
                                >= MIN_PLAN_VERSION_WITH_ACCUMULATOR_LIMIT;
        this.limitsHeap = context.task().getPlanVersion() >= MIN_PLAN_VERSION_WITH_HEAP_LIMITS;
        this.shortProbeRecordCount =
                context.task().getTask().getLayout().getRunStep() > 1
                        ? SHORT_PROBE_RECORD_COUNT
                        : PROBE_RECORD_COUNT;
        this.keyEncoder = keyEncoder;
        this.createPartial = createPartial;
        this.addValue = addValue;
        this.entry = keyEncoder.getEntry();
        this.partialCodec = partialCodec;
        this.partialEstimator = HeapSizes.getEstimator(aggregation.partialType);
        this.fixedPartialBytes = HeapSizes.findFixedBytes(aggregation.partialType);
        this.partialWriter =
                context.specializeTemplate(PartialWriter.class, buckets, entry, partialCodec);
        this.partialCopier = aggregation.getPartialCopier.get();
        this.isPartialImmutable = Copiers.isIdentity(partialCopier);
        // A copy could be large, or differ in its encoding from a value that bypasses the table.
        this.isDeferring = entry.hasOnlyLongKey() && isPartialImmutable;
    }

    @Override
    @SuppressWarnings("unchecked") // Without createPartial, T is P.
    public void emit(T record) {
        context.task().recordActivity();
        try {
            keyEncoder.encodeKeyOf(requireRecord(record));
        } catch (Throwable cause) {
            throw context.recordFailure(record, cause);
        }
        try {
            P partial =
                    createPartial == null ? (P) record : requireRecord(createPartial.apply(record));
            if (remainingBypassCount > 0 && deferredCount == 0) {
                remainingBypassCount--;
                partialWriter.emit(partial);
            } else if (deferredCount > 0
                    || (accumulators.size() >= MIN_PREFETCHED_KEY_COUNT && isDeferring)) {
                deferPartial(partial);
            } else if (limitsHeap
                    && aggregation.isShared
                    && HeapSizes.estimateBytes(record) > MAX_SHARED_RECORD_BYTES) {
                flushTable();
                keyEncoder.encodeKeyAgain(record);
                partialWriter.emit(partial);
            } else {
                // The table retains the value, and its producer may reuse it.
                combinePartial(isPartialImmutable ? partial : partialCopier.apply(partial));
            }
        } catch (Throwable cause) {
            throw context.task().recordOperatorFailure(aggregationName, record, cause);
        }
    }

    @Override
    public void endStep() {
        try {
            combinePendingPartials();
            flushTable();
        } catch (Throwable cause) {
            throw context.task().recordOperatorFailure(aggregationName, null, cause);
        }
        deferredCount = 0;
        recordsUntilSizeSample = 0;
        sampledIndex = 0;
        checksUntilAccumulatorSample = 0;
        remainingBypassCount = 0;
        nextBypassCount = MIN_BYPASS_RECORD_COUNT;
    }

    private void deferPartial(P partial) {
        pendingKeys[pendingPartials.size()] = entry.getKeyWord();
        pendingPartials.add(partial);
        deferredCount = (deferredCount + 1) % PREFETCH_COUNT;
        if (fixedPartialBytes == HeapSizes.VARIABLE_BYTES) {
            pendingBytes += partialEstimator.estimateBytes(partial, /* samplesLists= */ true);
        }
        if (deferredCount == 0 || pendingBytes > MAX_PENDING_BYTES) {
            combinePendingPartials();
        }
    }

    /** Has the same effects as the values would have had one by one. */
    private void combinePendingPartials() {
        int count = pendingPartials.size();
        int prefetchedCount = accumulators.isEmpty() ? 0 : count;
        for (int index = 0; index < prefetchedCount; index++) {
            guessedIndexes[index] = keys.guessIndex(pendingKeys[index]);
        }
        long sum = 0;
        for (int index = 0; index < prefetchedCount; index++) {
            sum += keys.getKeyWord(guessedIndexes[index]) + touchAccumulator(guessedIndexes[index]);
        }
        prefetchedSum = sum;
        for (int index = 0; index < count; index++) {
            P partial = pendingPartials.get(index);
            entry.setLongKey(pendingKeys[index]);
            try {
                if (remainingBypassCount > 0) {
                    remainingBypassCount--;
                    partialWriter.emit(partial);
                } else {
                    combinePartial(partial);
                }
            } catch (Throwable cause) {
                throw context.task().recordOperatorFailure(aggregationName, partial, cause);
            }
        }
        pendingPartials.clear();
        pendingBytes = 0;
    }

    /**
     * Loads the object's header, and so usually its fields. For {@code instanceof}, C2 would guess
     * the class, and recompile for each stage.
     */
    private int touchAccumulator(int index) {
        return accumulators.get(index).getClass() == String.class ? 1 : 0;
    }

    private void combinePartial(P partial) {
        int index = keys.findKey(entry);
        if (index >= 0) {
            accumulators.set(
                    index, requireRecord(addValue.apply(accumulators.get(index), partial)));
        } else {
            keys.addKey(entry, index);
            accumulators.add(fold.createAccumulator(partial));
        }
        recordCount++;
        if (limitsHeap) {
            long byteCount =
                    fixedPartialBytes != HeapSizes.VARIABLE_BYTES
                            ? fixedPartialBytes
                            : partialEstimator.estimateBytes(partial, /* samplesLists= */ false);
            // Small values that merges retain cannot exceed the limit in MAX_KEY_COUNT keys.
            if (index < 0
                    || fold instanceof Fold.Top
                    || byteCount > MAX_RETAINED_BYTES / MAX_KEY_COUNT) {
                retainedBytes += entry.getKeyLength() + byteCount;
            }
        }
        if (--recordsUntilSizeSample <= 0
                || retainedBytes > MAX_RETAINED_BYTES
                || recordCount == shortProbeRecordCount
                || recordCount == PROBE_RECORD_COUNT
                || accumulators.size() == MAX_KEY_COUNT) {
            checkTable(partial);
        }
    }

    private void checkTable(P partial) {
        if (recordsUntilSizeSample <= 0) {
            long length = measureEntries(fold.createAccumulator(partial));
            recordsUntilSizeSample =
                    Math.clamp(SIZE_SAMPLE_BYTES / length, 1, MAX_SIZE_SAMPLE_INTERVAL);
            inputBytes += length * recordsUntilSizeSample;
            if (limitsAccumulators && --checksUntilAccumulatorSample <= 0) {
                sampleAccumulator();
            }
            context.task().checkCancellation();
        }
        int keyCount = accumulators.size();
        boolean isFull =
                keyCount == MAX_KEY_COUNT
                        || inputBytes > MAX_INPUT_BYTES
                        || retainedBytes > MAX_RETAINED_BYTES
                        || meanAccumulatorBytes * keyCount > MAX_ACCUMULATOR_BYTES;

        boolean isIneffective =
                isFull ? 3 * keyCount > 2 * recordCount : hasFailedProbe(recordCount - keyCount);
        if (isIneffective) {
            flushTable();
            remainingBypassCount = nextBypassCount;
            nextBypassCount = Math.min(2 * nextBypassCount, MAX_BYPASS_RECORD_COUNT);
        } else if (isFull) {
            flushTable();
            nextBypassCount = MIN_BYPASS_RECORD_COUNT;
        }
    }

    /** With under 3% of repeats in the probe, even a full table would remove few records. */
    private boolean hasFailedProbe(int repeatCount) {
        return recordCount == PROBE_RECORD_COUNT
                ? repeatCount < PROBE_RECORD_COUNT / 32
                : recordCount == shortProbeRecordCount
                        && repeatCount < MIN_SHORT_PROBE_REPEAT_COUNT;
    }

    /** Samples all keys equally often, and large accumulators at longer intervals. */
    private void sampleAccumulator() {
        sampledIndex = (sampledIndex + ACCUMULATOR_SAMPLE_STRIDE) % MAX_KEY_COUNT;
        long length = measureEntries(accumulators.get(sampledIndex % accumulators.size()));
        meanAccumulatorBytes += ACCUMULATOR_SAMPLE_WEIGHT * (length - meanAccumulatorBytes);
        checksUntilAccumulatorSample = (int) (length / SIZE_SAMPLE_BYTES);
    }

    /** Returns the encoded size of the entries of {@code accumulator}, with the current key. */
    private long measureEntries(A accumulator) {
        List<P> values = new ArrayList<>(1);
        fold.emitValues(accumulator, values::add);
        long length = 0;
        for (P value : values) {
            entry.finishEntry(partialCodec, value);
            length += entry.getEntryLength();
        }
        return length;
    }

    private void flushTable() {
        for (int index = 0; index < accumulators.size(); index++) {
            if (index % PREFETCH_COUNT == 0) {
                int sum = 0;
                for (int later = Math.min(index + PREFETCH_COUNT, accumulators.size()) - 1;
                        later > index;
                        later--) {
                    sum += touchAccumulator(later);
                }
                prefetchedSum = sum;
            }
            keys.loadKey(index, entry);
            fold.emitValues(accumulators.get(index), partialWriter);
        }
        keys.clearKeys();
        accumulators.clear();
        recordCount = 0;
        inputBytes = 0;
        retainedBytes = 0;
        meanAccumulatorBytes = 0;
    }
}
