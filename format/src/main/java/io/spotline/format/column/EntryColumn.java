package io.spotline.format.column;

import io.spotline.format.codec.Bytes;
import java.util.Arrays;

/**
 * Shuffle entries. A header has a key slot in its high 2 bits, and in the others the length of the
 * rest, or {@code EXTENDED_LENGTH} before an int32. Only the slot is stored.
 */
final class EntryColumn extends Column {
    private static final int LENGTH_BITS = 6;
    private static final int EXTENDED_LENGTH = (1 << LENGTH_BITS) - 1;

    private final Numbers keySlots;
    private final Alternative key;
    private final Column value;
    // The end of each entry in an encoder, and the varying part of its length in a decoder.
    private int[] bounds = new int[0];
    private int commonLength;

    EntryColumn(Schema.Entry schema, BlockContext context) {
        super(context);
        keySlots = new Numbers(context);
        key = new Alternative(createColumn(schema.key(), context), keySlots, 0);
        value = createColumn(schema.value(), context);
    }

    @Override
    int skipValue(byte[] rows, int position) {
        int length = rows[position] & EXTENDED_LENGTH;
        return length != EXTENDED_LENGTH
                ? position + 1 + length
                : position + 1 + Integer.BYTES + Bytes.getInt(rows, position + 1);
    }

    @Override
    int splitRows(int[] positions, int offset, int count) {
        context.claimBytes(count);
        bounds = BlockContext.ensureLength(bounds, count);
        splitHeaders(positions, offset, count);
        keySlots.detectConstant();
        key.selectRows();
        int endOffset = value.splitRows(positions, key.splitRows(positions, 0, count), count);
        checkEnds(positions, endOffset, bounds, 0, count);
        return endOffset;
    }

    private void splitHeaders(int[] positions, int offset, int count) {
        byte[] rows = context.rows;
        long[] slots = keySlots.setCount(count);
        int[] ends = bounds;
        for (int index = 0; index < count; index++) {
            int position = positions[index] + offset;
            int header = Byte.toUnsignedInt(rows[position++]);
            int length = header & EXTENDED_LENGTH;
            if (length == EXTENDED_LENGTH) {
                length = Bytes.getInt(rows, position);
                position += Integer.BYTES;
                MalformedBlockException.check(length >= EXTENDED_LENGTH, "a header is too long");
            }
            slots[index] = (long) header >>> LENGTH_BITS;
            positions[index] = position;
            ends[index] = position + length;
        }
    }

    @Override
    void writeColumn() {
        keySlots.writeValues();
        key.writeColumn();
        value.writeColumn();
    }

    @Override
    void readColumn(int count) {
        context.claimBytes(count);
        keySlots.readValues(count);
        key.selectRows();
        key.readColumn();
        value.readColumn(count);
    }

    @Override
    int addSizes(int[] sizes, int count) {
        bounds = BlockContext.ensureLength(bounds, count);
        int[] lengths = bounds;
        Arrays.fill(lengths, 0, count, 0);
        int common = key.addSizes(lengths, count) + value.addSizes(lengths, count);
        for (int index = 0; index < count; index++) {
            int extensionBytes = (EXTENDED_LENGTH - 1 - common - lengths[index]) >> 31 & 4;
            sizes[index] += lengths[index] + extensionBytes;
        }
        commonLength = common;
        return 1 + common;
    }

    @Override
    int joinRows(int[] positions, int offset, int count) {
        byte[] rows = context.rows;
        long[] slots = keySlots.values;
        int[] lengths = bounds;
        int common = commonLength;
        for (int index = 0; index < count; index++) {
            int position = positions[index] + offset;
            int length = lengths[index] + common;
            rows[position] =
                    (byte) (slots[index] << LENGTH_BITS | Math.min(length, EXTENDED_LENGTH));
            if (length >= EXTENDED_LENGTH) {
                Bytes.putInt(rows, position + 1, length);
                positions[index] += Integer.BYTES;
            }
        }
        return value.joinRows(positions, key.joinRows(positions, offset + 1, count), count);
    }
}
