package io.spotline.format.column;

import java.util.Arrays;

/** Lists, whose elements are the rows of another column. */
final class RepeatedColumn extends Column {
    private final NumberColumn lengths;
    private final Column elements;
    private int elementCount;
    private int[] elementPositions = new int[0];
    // The end of each element in an encoder, and the varying part of its size in a decoder.
    private int[] bounds = new int[0];
    private int commonElementSize;

    RepeatedColumn(Schema.Repeated schema, BlockContext context) {
        super(context);
        lengths = new NumberColumn(Schema.VARINT, context);
        elements = createColumn(schema.element(), context);
    }

    @Override
    int skipValue(byte[] rows, int position) {
        int length = lengths.readLength(rows, position);
        int end = lengths.skipValue(rows, position);
        for (int index = 0; index < length; index++) {
            end = skipElement(rows, end);
        }
        return end;
    }

    private int skipElement(byte[] rows, int position) {
        int end = elements.skipValue(rows, position);
        MalformedBlockException.check(
                end > position && end < rows.length, "an element is outside the block");
        return end;
    }

    @Override
    int splitRows(int[] positions, int offset, int count) {
        int firstOffset = lengths.splitRows(positions, offset, count);
        allocateElements();
        byte[] rows = context.rows;
        long[] listLengths = lengths.numbers.values;
        for (int index = 0, elementIndex = 0; index < count; index++) {
            int position = positions[index] + firstOffset;
            for (int end = elementIndex + (int) listLengths[index]; elementIndex < end; ) {
                elementPositions[elementIndex] = position;
                position = skipElement(rows, position);
                bounds[elementIndex++] = position;
            }
            positions[index] = position;
        }
        int endOffset = elements.splitRows(elementPositions, 0, elementCount);
        checkEnds(elementPositions, endOffset, bounds, 0, elementCount);
        return 0;
    }

    private void allocateElements() {
        elementCount = lengths.numbers.sumLengths(context.unclaimedBytes);
        elementPositions = BlockContext.ensureLength(elementPositions, elementCount);
        bounds = BlockContext.ensureLength(bounds, elementCount);
    }

    @Override
    void writeColumn() {
        lengths.writeColumn();
        elements.writeColumn();
    }

    @Override
    void readColumn(int count) {
        lengths.readColumn(count);
        allocateElements();
        elements.readColumn(elementCount);
    }

    @Override
    int addSizes(int[] sizes, int count) {
        Arrays.fill(bounds, 0, elementCount, 0);
        commonElementSize = elements.addSizes(bounds, elementCount);
        long[] listLengths = lengths.numbers.values;
        for (int index = 0, elementIndex = 0; index < count; index++) {
            for (int end = elementIndex + (int) listLengths[index]; elementIndex < end; ) {
                sizes[index] += bounds[elementIndex++] + commonElementSize;
            }
        }
        return lengths.addSizes(sizes, count);
    }

    @Override
    int joinRows(int[] positions, int offset, int count) {
        int firstOffset = lengths.joinRows(positions, offset, count);
        long[] listLengths = lengths.numbers.values;
        for (int index = 0, elementIndex = 0; index < count; index++) {
            int position = positions[index] + firstOffset;
            for (int end = elementIndex + (int) listLengths[index]; elementIndex < end; ) {
                elementPositions[elementIndex] = position;
                position += bounds[elementIndex++] + commonElementSize;
            }
            positions[index] = position;
        }
        elements.joinRows(elementPositions, 0, elementCount);
        return 0;
    }
}
