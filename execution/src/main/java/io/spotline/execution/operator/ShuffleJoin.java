package io.spotline.execution.operator;

import static io.spotline.execution.operator.Operator.requireRecord;

import io.spotline.execution.shuffle.EntryLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/** A merge join. For each key, each left record is paired with the right records in order. */
final class ShuffleJoin<K, T, U, R> {
    private static final int MAX_DECODED_BYTES = 256 << 10;
    private static final int SAMPLE_KEY_COUNT = 256;

    private final OperatorContext context;
    private final KeyedInput<K, T> left;
    private final KeyedInput<K, U> right;
    private final Operator<R> output;
    private final List<U> decodedRightValues = new ArrayList<>();
    private final EntryLayout rightLayout;
    private int matchedKeyCount;
    private int unmatchedKeyCount;
    private boolean hasTriedFilter;

    ShuffleJoin(
            OperatorContext context,
            KeyDefinition<K, T> leftKey,
            KeyDefinition<K, U> rightKey,
            Operator<R> output) {
        this.context = context;
        this.left = KeyedInput.openInput(context, 0, leftKey);
        this.right = KeyedInput.openInput(context, 1, rightKey);
        this.output = output;
        this.rightLayout = rightKey.getLayout();
    }

    void joinInputs(JoinDefinition<T, U, R> join) {
        BiFunction<? super T, ? super U, ? extends R> joinPair = join.joinPair();
        Function<? super T, ? extends R> mapUnmatched = join.mapUnmatched();
        KeyMerger keys = new KeyMerger(left, right, context.gate());
        while (keys.nextKey()) {
            if (!keys.isInRight()) {
                if (mapUnmatched != null) {
                    emitUnmatched(mapUnmatched);
                } else if (keys.isRightExhausted()) {
                    break;
                } else if (!hasTriedFilter && ++unmatchedKeyCount == SAMPLE_KEY_COUNT) {
                    checkMatchRate();
                }
            } else if (keys.isInLeft() && joinPair != null) {
                matchedKeyCount++;
                if (join.usesFirstMatchOnly() || right.getGroup().hasSingleEntry()) {
                    joinWithSingleValue(joinPair);
                } else {
                    joinWithValues(joinPair);
                }
            }
        }
    }

    /**
     * Stops sorting the left records without a match once their keys are over 3/4 of a sample. They
     * have no results, so the task's output is the same wherever that begins.
     */
    private void checkMatchRate() {
        if (matchedKeyCount < unmatchedKeyCount / 3) {
            hasTriedFilter = true;
            JoinFilter.buildTaskFilter(context.task(), rightLayout)
                    .ifPresent(left::setPrefixFilter);
        }
        matchedKeyCount = 0;
        unmatchedKeyCount = 0;
    }

    private void emitUnmatched(Function<? super T, ? extends R> mapUnmatched) {
        while (left.nextValue()) {
            T record = left.decodeValue();
            try {
                output.emit(requireRecord(mapUnmatched.apply(record)));
            } catch (Throwable cause) {
                throw context.recordFailure(record, cause);
            }
        }
    }

    private void joinWithSingleValue(BiFunction<? super T, ? super U, ? extends R> joinPair) {
        right.nextValue();
        U match = right.decodeValue();
        while (left.nextValue()) {
            emitPair(joinPair, left.decodeValue(), match);
        }
    }

    /** Decodes the right values once if they are few, and otherwise once per left record. */
    private void joinWithValues(BiFunction<? super T, ? super U, ? extends R> joinPair) {
        decodedRightValues.clear();
        int decodedBytes = 0;
        while (decodedBytes <= MAX_DECODED_BYTES && right.nextValue()) {
            decodedBytes += right.getValueBytes();
            decodedRightValues.add(right.decodeValue());
        }
        while (left.nextValue()) {
            T record = left.decodeValue();
            if (decodedBytes <= MAX_DECODED_BYTES) {
                for (int index = 0; index < decodedRightValues.size(); index++) {
                    emitPair(joinPair, record, decodedRightValues.get(index));
                }
            } else {
                context.task().checkCancellation();
                right.rewindValues();
                while (right.nextValue()) {
                    emitPair(joinPair, record, right.decodeValue());
                }
            }
        }
    }

    private void emitPair(
            BiFunction<? super T, ? super U, ? extends R> joinPair, T record, U match) {
        try {
            output.emit(requireRecord(joinPair.apply(record, match)));
        } catch (Throwable cause) {
            throw context.recordFailure(List.of(record, match), cause);
        }
    }
}
