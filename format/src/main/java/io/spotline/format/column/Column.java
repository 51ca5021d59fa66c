package io.spotline.format.column;

import java.util.List;

/**
 * The values of one node of a schema in one block. An encoder calls {@link #splitRows} and {@link
 * #writeColumn}, and a decoder {@link #readColumn}, {@link #addSizes} and {@link #joinRows}.
 *
 * <p>The value of row i starts at {@code positions[i] + offset}. The methods with those parameters
 * advance past the values: they add what varies to {@code positions}, and return the new offset.
 */
abstract sealed class Column
        permits NumberColumn, ArrayColumn, RepeatedColumn, ChoiceColumn, StructColumn, EntryColumn {
    final BlockContext context;

    Column(BlockContext context) {
        this.context = context;
    }

    static Column createColumn(Schema schema, BlockContext context) {
        return switch (schema) {
            case Schema.Numeric numeric -> new NumberColumn(numeric, context);
            case Schema.Array array -> new ArrayColumn(array, context);
            case Schema.Repeated repeated -> new RepeatedColumn(repeated, context);
            case Schema.Choice choice -> new ChoiceColumn(choice, context);
            case Schema.Struct struct -> new StructColumn(struct, context);
            case Schema.Entry entry -> new EntryColumn(entry, context);
        };
    }

    static Column[] createColumns(List<Schema> schemas, BlockContext context) {
        return schemas.stream().map(schema -> createColumn(schema, context)).toArray(Column[]::new);
    }

    /** Checks that values end where {@code ends} says, from its index {@code firstEndIndex}. */
    static void checkEnds(int[] positions, int offset, int[] ends, int firstEndIndex, int count) {
        int differingBits = 0;
        for (int index = 0; index < count; index++) {
            differingBits |= (positions[index] + offset) ^ ends[firstEndIndex + index];
        }
        MalformedBlockException.check(differingBits == 0, "a row has another length");
    }

    /** Returns the size of every value, or -1 if it varies. */
    int getFixedSize() {
        return -1;
    }

    /** Returns the end of the value at {@code position}, which it need not validate. */
    abstract int skipValue(byte[] rows, int position);

    /** Takes its values from the rows. */
    abstract int splitRows(int[] positions, int offset, int count);

    abstract void writeColumn();

    abstract void readColumn(int count);

    /** Adds the size of each value to {@code sizes}, except for a common part, which it returns. */
    abstract int addSizes(int[] sizes, int count);

    /** Writes its values to the rows, and leaves all other bytes as they are. */
    abstract int joinRows(int[] positions, int offset, int count);
}
