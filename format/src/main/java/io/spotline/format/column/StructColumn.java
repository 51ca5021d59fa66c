package io.spotline.format.column;

import java.util.Arrays;

/** Consecutive fields. */
final class StructColumn extends Column {
    private final Column[] fields;
    private final Column[] variableFields;
    // The bytes of the fixed-size fields before each of variableFields, and after the last.
    private final int[] gapBytes;

    StructColumn(Schema.Struct schema, BlockContext context) {
        super(context);
        fields = createColumns(schema.fields(), context);
        variableFields =
                Arrays.stream(fields)
                        .filter(field -> field.getFixedSize() < 0)
                        .toArray(Column[]::new);
        gapBytes = new int[variableFields.length + 1];
        int gapIndex = 0;
        for (Column field : fields) {
            if (field.getFixedSize() < 0) {
                gapIndex++;
            } else {
                gapBytes[gapIndex] += field.getFixedSize();
            }
        }
    }

    @Override
    int getFixedSize() {
        return variableFields.length == 0 ? gapBytes[0] : -1;
    }

    @Override
    int skipValue(byte[] rows, int position) {
        for (int index = 0; index < variableFields.length; index++) {
            position = variableFields[index].skipValue(rows, position + gapBytes[index]);
        }
        return position + gapBytes[variableFields.length];
    }

    @Override
    int splitRows(int[] positions, int offset, int count) {
        for (Column field : fields) {
            offset = field.splitRows(positions, offset, count);
        }
        return offset;
    }

    @Override
    void writeColumn() {
        for (Column field : fields) {
            field.writeColumn();
        }
    }

    @Override
    void readColumn(int count) {
        for (Column field : fields) {
            field.readColumn(count);
        }
    }

    @Override
    int addSizes(int[] sizes, int count) {
        int commonSize = 0;
        for (Column field : fields) {
            commonSize += field.addSizes(sizes, count);
        }
        return commonSize;
    }

    @Override
    int joinRows(int[] positions, int offset, int count) {
        for (Column field : fields) {
            offset = field.joinRows(positions, offset, count);
        }
        return offset;
    }
}
