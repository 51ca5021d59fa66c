package io.spotline.format.column;

import java.util.List;

/**
 * Strings and arrays of fixed-size elements: the index of an {@link ArrayLayout}, and what that
 * writes.
 */
final class ArrayColumn extends Column {
    private final NumberColumn lengths;
    private final ArrayValues arrays;
    // The order is part of the partition format.
    private final List<ArrayLayout> layouts;
    private ArrayLayout layout;

    ArrayColumn(Schema.Array schema, BlockContext context) {
        super(context);
        lengths = new NumberColumn(schema.length(), context);
        arrays = new ArrayValues(context, lengths.numbers, schema.elementBytes());
        layout = new PlainLayout(arrays);
        layouts =
                List.of(
                        layout,
                        new DictionaryLayout(arrays),
                        schema.elementBytes() == Long.BYTES
                                ? new TrimmedLayout(arrays)
                                : new PrefixLayout(arrays));
    }

    @Override
    int skipValue(byte[] rows, int position) {
        return lengths.skipValue(rows, position)
                + (lengths.readLength(rows, position) << arrays.elementShift);
    }

    @Override
    int splitRows(int[] positions, int offset, int count) {
        int contentOffset = lengths.splitRows(positions, offset, count);
        arrays.claimContent();
        arrays.locateArrays(positions, contentOffset);
        return contentOffset;
    }

    @Override
    void writeColumn() {
        if (context.isProbe) {
            layout = chooseLayout();
        }
        context.buffer.writeByte(layouts.indexOf(layout));
        layout.writeArrays();
    }

    /** Compares the layouts without zstd, whose trial would take longer than all the rest. */
    private ArrayLayout chooseLayout() {
        boolean allowsZstd = context.allowsZstd;
        context.allowsZstd = false;
        int columnCount = context.columns.size();
        Choices<ArrayLayout> choices = new Choices<>(context.buffer, layout);
        for (ArrayLayout candidate : layouts) {
            choices.offer(candidate, candidate.estimateTimeCost(), candidate::writeArrays);
            context.columns.subList(columnCount, context.columns.size()).clear();
        }
        context.allowsZstd = allowsZstd;
        return choices.getBest();
    }

    @Override
    void readColumn(int count) {
        lengths.claimValues(count);
        layout = layouts.get(context.buffer.readByte());
        layout.readArrays(count);
    }

    @Override
    int addSizes(int[] sizes, int count) {
        long[] elementCounts = lengths.numbers.values;
        int shift = arrays.elementShift;
        for (int index = 0; index < count; index++) {
            sizes[index] += (int) elementCounts[index] << shift;
        }
        return lengths.addSizes(sizes, count);
    }

    @Override
    int joinRows(int[] positions, int offset, int count) {
        int contentOffset = lengths.joinRows(positions, offset, count);
        arrays.locateArrays(positions, contentOffset);
        layout.restoreArrays();
        return contentOffset;
    }
}
