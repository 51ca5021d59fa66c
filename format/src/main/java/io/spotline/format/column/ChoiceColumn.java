package io.spotline.format.column;

/** A tag byte and one of several alternatives, such as null and a value. */
final class ChoiceColumn extends Column {
    private final NumberColumn tags;
    private final Alternative[] alternatives;

    ChoiceColumn(Schema.Choice schema, BlockContext context) {
        super(context);
        tags = new NumberColumn(new Schema.Fixed(1), context);
        Column[] columns = createColumns(schema.alternatives(), context);
        alternatives = new Alternative[columns.length];
        for (int tag = 0; tag < columns.length; tag++) {
            alternatives[tag] = new Alternative(columns[tag], tags.numbers, tag);
        }
    }

    @Override
    int skipValue(byte[] rows, int position) {
        return alternatives[rows[position]].column.skipValue(rows, position + 1);
    }

    // A row with an unknown tag has no value, which is restored like any other.
    @Override
    int splitRows(int[] positions, int offset, int count) {
        offset = tags.splitRows(positions, offset, count);
        for (Alternative alternative : alternatives) {
            alternative.selectRows();
            offset = alternative.splitRows(positions, offset, count);
        }
        return offset;
    }

    @Override
    void writeColumn() {
        tags.writeColumn();
        for (Alternative alternative : alternatives) {
            alternative.writeColumn();
        }
    }

    @Override
    void readColumn(int count) {
        tags.readColumn(count);
        for (Alternative alternative : alternatives) {
            alternative.selectRows();
            alternative.readColumn();
        }
    }

    @Override
    int addSizes(int[] sizes, int count) {
        int commonSize = 1;
        for (Alternative alternative : alternatives) {
            commonSize += alternative.addSizes(sizes, count);
        }
        return commonSize;
    }

    @Override
    int joinRows(int[] positions, int offset, int count) {
        offset = tags.joinRows(positions, offset, count);
        for (Alternative alternative : alternatives) {
            offset = alternative.joinRows(positions, offset, count);
        }
        return offset;
    }
}
