package io.spotline.format.column;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The numbers of one column of a block. It stores their differences from a prediction, if that is
 * shorter, and a frequent difference as one bit.
 *
 * <pre>
 * optional  DELTA, the value before the first: each value predicts the next
 *           or REFERENCE, distance, shift: the shifted values of an earlier column predict these
 * optional  SPARSE, the frequent difference, a packed 1 for each other difference
 * the (other) differences, from {@link BitPacker}
 * </pre>
 */
final class Numbers {
    private static final int DELTA = BitPacker.FIRST_UNUSED_CODE;
    private static final int REFERENCE = DELTA + 1;
    private static final int SPARSE = DELTA + 2;
    private static final int MAX_REFERENCE_DISTANCE = 12;
    private static final int PROBE_COUNT = 96;

    long[] values = new long[0];
    int count;

    /** If true, there are values and all are equal. */
    boolean isConstant;

    private final BlockContext context;
    private Method method = Method.PLAIN;

    /** The predictions are {@code reference} times 2^{@code shift}. */
    private record Method(
            boolean isDelta,
            @Nullable Numbers reference,
            int shift,
            boolean isSparse,
            long frequentDifference) {
        static final Method PLAIN = new Method(false, null, 0, false, 0);
    }

    Numbers(BlockContext context) {
        this.context = context;
    }

    /** Returns {@code values}, whose content is undefined. */
    long[] setCount(int count) {
        if (values.length < count) {
            values = new long[count + count / 2];
        }
        this.count = count;
        isConstant = false;
        return values;
    }

    void detectConstant() {
        isConstant = count > 0 && BitPacker.findVaryingBits(values, count) == 0;
    }

    /** Writes the values as a column that later ones can refer to. */
    void writeColumn() {
        writeValues();
        context.columns.add(this);
    }

    void readColumn(int count) {
        readValues(count);
        context.columns.add(this);
    }

    void writeValues() {
        if (count > 1 && !isConstant) {
            if (context.isProbe) {
                method = chooseMethod();
            }
            writeValues(method, count);
        } else {
            BitPacker.writeValues(values, Math.min(count, 1), context.buffer);
        }
    }

    private Method chooseMethod() {
        int probeCount = Math.min(count, PROBE_COUNT);
        Choices<Method> choices = new Choices<>(context.buffer, Method.PLAIN);
        offerMethod(choices, Method.PLAIN, probeCount);
        offerMethod(choices, new Method(true, null, 0, false, 0), probeCount);
        List<Numbers> columns = context.columns;
        int firstIndex = Math.max(0, columns.size() - MAX_REFERENCE_DISTANCE);
        for (Numbers reference : columns.subList(firstIndex, columns.size())) {
            if (reference.count == count && !reference.isConstant) {
                offerMethod(choices, new Method(false, reference, 0, false, 0), probeCount);
                int shift = findMagnitude(probeCount) - reference.findMagnitude(probeCount);
                if (shift != 0) {
                    offerMethod(choices, new Method(false, reference, shift, false, 0), probeCount);
                }
            }
        }
        return choices.getBest();
    }

    private int findMagnitude(int probeCount) {
        long bits = 1;
        for (int index = 0; index < probeCount; index++) {
            bits |= values[index] ^ values[index] >> 63;
        }
        return Long.SIZE - Long.numberOfLeadingZeros(bits);
    }

    /** Offers {@code dense} and, if some difference is frequent, its sparse form. */
    private void offerMethod(Choices<Method> choices, Method dense, int probeCount) {
        // A further pass must save one bit per value.
        int passCost = probeCount / Byte.SIZE;
        int cost = dense.equals(Method.PLAIN) ? 0 : passCost;
        choices.offer(dense, cost, () -> writeValues(dense, probeCount));
        long[] differences = computeDifferences(dense, probeCount);
        long frequent = 0;
        int frequentCount = 0;
        for (int index = 1; index < Math.min(probeCount, 5); index++) {
            int equalCount = 0;
            for (int other = 0; other < probeCount; other++) {
                equalCount += differences[other] == differences[index] ? 1 : 0;
            }
            if (equalCount > frequentCount) {
                frequentCount = equalCount;
                frequent = differences[index];
            }
        }
        if (frequentCount > probeCount / 4) {
            Method sparse = new Method(dense.isDelta, dense.reference, dense.shift, true, frequent);
            choices.offer(sparse, cost + 2 * passCost, () -> writeValues(sparse, probeCount));
        }
    }

    private void writeValues(Method chosen, int valueCount) {
        ColumnBuffer output = context.buffer;
        Method applied = chosen;
        if (chosen.reference != null) {
            int index = context.columns.lastIndexOf(chosen.reference);
            if (index < 0 || chosen.reference.count != count) {
                applied = Method.PLAIN;
            } else {
                output.writeByte(REFERENCE);
                output.writeUnsigned(context.columns.size() - 1 - index);
                output.writeByte(chosen.shift);
            }
        }
        long[] differences = computeDifferences(applied, valueCount);
        if (applied.isDelta) {
            output.writeByte(DELTA);
            output.writeSigned(values[0] - differences[0]);
        }
        if (applied.isSparse) {
            writeSparse(differences, valueCount, applied.frequentDifference);
        } else {
            BitPacker.writeValues(differences, valueCount, output);
        }
    }

    private long[] computeDifferences(Method applied, int valueCount) {
        long[] source = values;
        if (!applied.isDelta && applied.reference == null) {
            return source;
        }
        long[] differences = context.getDifferences(valueCount);
        if (applied.reference != null) {
            long[] reference = applied.reference.values;
            int leftShift = Math.max(applied.shift, 0);
            int rightShift = Math.max(-applied.shift, 0);
            for (int index = 0; index < valueCount; index++) {
                differences[index] = source[index] - (reference[index] << leftShift >> rightShift);
            }
        } else {
            for (int index = 1; index < valueCount; index++) {
                differences[index] = source[index] - source[index - 1];
            }
            differences[0] = differences[1];
        }
        return differences;
    }

    private void writeSparse(long[] differences, int valueCount, long frequent) {
        long[] flags = context.getFlags(valueCount);
        long[] others = context.getDifferences(valueCount);
        int otherCount = 0;
        for (int index = 0; index < valueCount; index++) {
            long difference = differences[index];
            long differingBits = difference ^ frequent;
            long flag = (differingBits | -differingBits) >>> 63;
            flags[index] = flag;
            others[otherCount] = difference;
            otherCount += (int) flag;
        }
        ColumnBuffer output = context.buffer;
        output.writeByte(SPARSE);
        output.writeSigned(frequent);
        BitPacker.writeValues(flags, valueCount, output);
        BitPacker.writeValues(others, otherCount, output);
    }

    void readValues(int valueCount) {
        long[] target = setCount(valueCount);
        if (valueCount == 0) {
            return;
        }
        ColumnBuffer input = context.buffer;
        if (skipCode(REFERENCE)) {
            List<Numbers> columns = context.columns;
            Numbers reference = columns.get(columns.size() - 1 - input.readCount(columns.size()));
            MalformedBlockException.check(reference.count == count, "a reference has other rows");
            int shift = (byte) input.readByte();
            readDifferences();
            addReference(reference.values, Math.max(shift, 0), Math.max(-shift, 0));
        } else if (skipCode(DELTA)) {
            long value = input.readSigned();
            readDifferences();
            for (int index = 0; index < valueCount; index++) {
                value += target[index];
                target[index] = value;
            }
        } else {
            isConstant = readDifferences();
        }
    }

    private void addReference(long[] reference, int leftShift, int rightShift) {
        long[] target = values;
        for (int index = 0, valueCount = count; index < valueCount; index++) {
            target[index] += reference[index] << leftShift >> rightShift;
        }
    }

    /** Returns whether they are stored as one constant. */
    private boolean readDifferences() {
        ColumnBuffer input = context.buffer;
        long[] target = values;
        int valueCount = count;
        if (!skipCode(SPARSE)) {
            return BitPacker.readValues(input, target, valueCount);
        }
        long frequent = input.readSigned();
        BitPacker.readValues(input, target, valueCount);
        long otherCount = 0;
        for (int index = 0; index < valueCount; index++) {
            otherCount += target[index] & 1;
        }
        long[] others = context.getDifferences(valueCount);
        BitPacker.readValues(input, others, (int) otherCount);
        for (int index = 0, otherIndex = 0; index < valueCount; index++) {
            long flag = target[index] & 1;
            target[index] = frequent ^ ((frequent ^ others[otherIndex]) & -flag);
            otherIndex += (int) flag;
        }
        return false;
    }

    private boolean skipCode(int code) {
        ColumnBuffer input = context.buffer;
        if (input.bytes[input.position] != code) {
            return false;
        }
        input.position++;
        return true;
    }

    /** Returns the sum of the values, which must be from 0 to {@code maxSum}, like each value. */
    int sumLengths(int maxSum) {
        long[] lengths = values;
        long sum = 0;
        long bits = 0;
        for (int index = 0, valueCount = count; index < valueCount; index++) {
            sum += lengths[index];
            bits |= lengths[index];
        }
        MalformedBlockException.check(
                bits >>> 31 == 0 && sum <= maxSum, "the lengths exceed the block");
        return (int) sum;
    }
}
