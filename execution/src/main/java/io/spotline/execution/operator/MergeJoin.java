package io.spotline.execution.operator;

import io.spotline.execution.task.ClassSpecializer;
import io.spotline.format.codec.Codec;
import java.util.ArrayList;
import java.util.List;

/**
 * For each key, pairs each left record with the right records in order. A {@link ClassSpecializer}
 * template.
 */
final class MergeJoin<K, T, U> extends KeyedStep {
    private static final int MAX_DECODED_BYTES = 256 << 10;

    private final OperatorContext context;
    private final JoinDefinition<T, U, ?> join;
    private final JoinOutput<T, U> output;
    private final Codec<T> leftCodec;
    private final Codec<U> rightCodec;
    private final KeyedInput<K, T> left;
    private final KeyedInput<K, U> right;
    private final List<U> decodedRightValues = new ArrayList<>();

    MergeJoin(
            OperatorContext context,
            JoinDefinition<T, U, ?> join,
            JoinOutput<T, U> output,
            KeyedInput<K, T> left,
            KeyedInput<K, U> right) {
        super(left, right);
        this.context = context;
        this.join = join;
        leftCodec = left.getValueCodec();
        rightCodec = right.getValueCodec();
        this.output = output;
        this.left = left;
        this.right = right;
    }

    @Override
    void emitResults(boolean isInLeft, boolean isInRight) {

        if (!isInRight) {
            while (!join.ignoresUnmatched() && left.nextValue()) {
                output.emitUnmatched(leftCodec.decode(left.openValue()));
            }
        } else if (isInLeft && join.joinPair() != null) {
            if (join.usesFirstMatchOnly() || right.getGroup().hasSingleEntry()) {
                joinWithSingleValue();
            } else {
                joinWithValues();
            }
        }
    }

    private void joinWithSingleValue() {
        right.nextValue();
        U match = rightCodec.decode(right.openValue());
        while (left.nextValue()) {
            output.emitPair(leftCodec.decode(left.openValue()), match);
        }
    }

    /** Decodes the right values once if they are few, and otherwise once per left record. */
    private void joinWithValues() {
        decodedRightValues.clear();
        int decodedBytes = 0;
        while (decodedBytes <= MAX_DECODED_BYTES && right.nextValue()) {
            decodedBytes += right.getValueBytes();
            decodedRightValues.add(rightCodec.decode(right.openValue()));
        }
        while (left.nextValue()) {
            T record = leftCodec.decode(left.openValue());
            if (decodedBytes <= MAX_DECODED_BYTES) {
                for (int index = 0; index < decodedRightValues.size(); index++) {
                    output.emitPair(record, decodedRightValues.get(index));
                }
            } else {
                context.task().checkCancellation();
                right.rewindValues();
                while (right.nextValue()) {
                    output.emitPair(record, rightCodec.decode(right.openValue()));
                }
            }
        }
    }
}
