package io.spotline.format.column;

import io.spotline.format.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Generates schemas, and rows whose columns have the regularities that the encodings exploit. */
final class RandomRows {
    private final Random random;
    // By a node's path in the schema.
    private final Map<String, Distribution> distributions = new HashMap<>();
    private long lastNumber;

    RandomRows(Random random) {
        this.random = random;
    }

    /** Every row has at least one byte. */
    Schema generateSchema() {
        Schema value = generateNode(3);
        return random.nextInt(3) == 0 ? new Schema.Entry(generateNode(1), value) : value;
    }

    private Schema generateNode(int depth) {
        return switch (random.nextInt(depth == 0 ? 4 : 9)) {
            case 0, 1 -> new Schema.Fixed(1 << random.nextInt(4), random.nextInt(4) == 0);
            case 2 -> Schema.VARINT;
            case 3 ->
                    new Schema.Array(
                            List.of(Schema.VARINT, new Schema.Fixed(1), new Schema.Fixed(4))
                                    .get(random.nextInt(3)),
                            1 << random.nextInt(4));
            case 4 -> new Schema.Repeated(generateNode(depth - 1));
            case 5 -> new Schema.Choice(List.of(Schema.EMPTY, generateNode(depth - 1)));
            case 6 -> new Schema.Choice(generateNodes(depth - 1));
            default -> new Schema.Struct(generateNodes(depth - 1));
        };
    }

    private List<Schema> generateNodes(int depth) {
        return Stream.generate(() -> generateNode(depth)).limit(1 + random.nextInt(4)).toList();
    }

    /** Gives every column another distribution. */
    void changeDistributions() {
        distributions.clear();
    }

    byte[] generateRows(Schema schema, int maxRowCount) {
        ByteWriter writer = new ByteWriter();
        for (int index = 0; index < maxRowCount && writer.getPosition() < 20_000; index++) {
            writeValue(schema, "", writer);
        }
        return Arrays.copyOf(writer.getBuffer(), writer.getPosition());
    }

    private void writeValue(Schema schema, String path, ByteWriter writer) {
        Distribution distribution = distributions.computeIfAbsent(path, _ -> new Distribution());
        switch (schema) {
            case Schema.Numeric numeric -> writeNumber(numeric, distribution.drawNumber(), writer);
            case Schema.Array(Schema.Numeric length, int elementBytes) -> {
                byte[] array = distribution.drawArray(elementBytes);
                writeNumber(length, array.length / elementBytes, writer);
                writer.writeRawBytes(array, 0, array.length);
            }
            case Schema.Repeated(Schema element) -> {
                int length = distribution.drawIndex(4);
                writer.writeVarint(length);
                for (int index = 0; index < length; index++) {
                    writeValue(element, path + "e", writer);
                }
            }
            case Schema.Choice(List<Schema> alternatives) -> {
                int tag = distribution.drawIndex(alternatives.size());
                writer.writeByte((byte) tag);
                writeValue(alternatives.get(tag), path + tag, writer);
            }
            case Schema.Struct(List<Schema> fields) -> {
                for (int index = 0; index < fields.size(); index++) {
                    writeValue(fields.get(index), path + index, writer);
                }
            }
            case Schema.Entry(Schema key, Schema value) -> {
                int keySlot = distribution.drawIndex(4);
                ByteWriter body = new ByteWriter();
                writeValue(keySlot == 0 ? key : Schema.EMPTY, path + "k", body);
                writeValue(value, path + "v", body);
                writer.writeByte((byte) (keySlot << 6 | Math.min(body.getPosition(), 63)));
                if (body.getPosition() >= 63) {
                    writer.writeFixedInt(body.getPosition());
                }
                writer.writeRawBytes(body.getBuffer(), 0, body.getPosition());
            }
        }
    }

    private static void writeNumber(Schema.Numeric schema, long number, ByteWriter writer) {
        if (schema instanceof Schema.Fixed(int byteCount, boolean isBigEndian)) {
            for (int index = 0; index < byteCount; index++) {
                writer.writeByte(
                        (byte) (number >> (8 * (isBigEndian ? byteCount - 1 - index : index))));
            }
        } else {
            writer.writeVarint((int) number);
        }
    }

    private final class Distribution {
        private final int kind = random.nextInt(8);
        private final long base = random.nextLong() >> random.nextInt(64);
        private final long mask = random.nextLong() >>> random.nextInt(64);
        private final int shift = random.nextInt(64);
        private final int outlierPeriod = 1 << random.nextInt(12);
        private final int maxArrayLength = 1 << random.nextInt(6);
        private final List<byte[]> arrays = new ArrayList<>();
        private long previous = base;

        int drawIndex(int bound) {
            return Math.floorMod(drawNumber(), bound);
        }

        long drawNumber() {
            long noise = random.nextLong();
            previous =
                    switch (kind) {
                        case 0 -> base;
                        case 1 -> base + (noise >>> shift);
                        case 2 -> base ^ (noise & mask);
                        case 3 -> previous + (noise >> 60);
                        case 4 -> random.nextInt(4) == 0 ? noise >> shift : previous;
                        case 5 -> lastNumber >> (shift / 4);
                        case 6 -> (lastNumber << (shift / 4)) + (noise >> 61);
                        default -> noise << shift;
                    };
            lastNumber = previous;
            return random.nextInt(64 * outlierPeriod) == 0 ? Long.MIN_VALUE : previous;
        }

        byte[] drawArray(int elementBytes) {
            if (kind == 0 && arrays.size() > 5) {
                return arrays.get(random.nextInt(arrays.size()));
            }
            int length = shift % 2 == 0 ? maxArrayLength : random.nextInt(maxArrayLength + 1);
            byte[] array = new byte[length * elementBytes];
            for (int index = 0; index < array.length; index++) {
                array[index] =
                        (byte)
                                switch (random.nextInt(outlierPeriod) == 0 ? 0 : kind) {
                                    case 1, 2 -> 1 << random.nextInt(4) | 16 << random.nextInt(4);
                                    case 3 -> base >> (8 * random.nextInt(4));
                                    case 4 -> index < shift ? index : random.nextInt();
                                    case 5 -> '0' + random.nextInt(10);
                                    case 6 -> index % 11;
                                    default -> random.nextInt();
                                };
            }
            int zeroNibbleCount = kind == 2 ? Math.min(random.nextInt(18), 2 * array.length) : 0;
            for (int index = 2 * array.length - zeroNibbleCount;
                    index < 2 * array.length;
                    index++) {
                array[index / 2] &= (byte) (index % 2 == 0 ? 0 : 15);
            }
            arrays.add(array);
            return array;
        }
    }
}
