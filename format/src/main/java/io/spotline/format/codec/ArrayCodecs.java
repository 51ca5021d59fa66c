package io.spotline.format.codec;

/** Codecs for arrays of primitives: a varint length, then the elements. */
final class ArrayCodecs {
    private ArrayCodecs() {}

    static Codec<?> createCodec(Class<?> elementType) {
        return switch (elementType.getName()) {
            case "byte" ->
                    Codecs.composeCodec(ByteWriter::writeByteArray, ByteReader::readByteArray);
            case "boolean" ->
                    Codecs.composeCodec(ArrayCodecs::writeBooleans, ArrayCodecs::readBooleans);
            case "short" -> Codecs.composeCodec(ArrayCodecs::writeShorts, ArrayCodecs::readShorts);
            case "char" -> Codecs.composeCodec(ArrayCodecs::writeChars, ArrayCodecs::readChars);
            case "int" -> Codecs.composeCodec(ArrayCodecs::writeInts, ArrayCodecs::readInts);
            case "long" ->
                    Codecs.composeCodec(ByteWriter::writeLongArray, ByteReader::readLongArray);
            case "float" -> Codecs.composeCodec(ArrayCodecs::writeFloats, ArrayCodecs::readFloats);
            case "double" ->
                    Codecs.composeCodec(ArrayCodecs::writeDoubles, ArrayCodecs::readDoubles);
            default ->
                    throw new IllegalArgumentException(
                            "elementType=" + elementType + " is not a primitive");
        };
    }

    private static void writeBooleans(ByteWriter writer, boolean[] values) {
        writer.writeVarint(values.length);
        for (boolean value : values) {
            writer.writeBoolean(value);
        }
    }

    private static boolean[] readBooleans(ByteReader reader) {
        boolean[] values = new boolean[reader.readVarint()];
        for (int index = 0; index < values.length; index++) {
            values[index] = reader.readBoolean();
        }
        return values;
    }

    private static void writeShorts(ByteWriter writer, short[] values) {
        writer.writeVarint(values.length);
        for (short value : values) {
            writer.writeShort(value);
        }
    }

    private static short[] readShorts(ByteReader reader) {
        short[] values = new short[reader.readVarint()];
        for (int index = 0; index < values.length; index++) {
            values[index] = reader.readShort();
        }
        return values;
    }

    private static void writeChars(ByteWriter writer, char[] values) {
        writer.writeVarint(values.length);
        for (char value : values) {
            writer.writeChar(value);
        }
    }

    private static char[] readChars(ByteReader reader) {
        char[] values = new char[reader.readVarint()];
        for (int index = 0; index < values.length; index++) {
            values[index] = reader.readChar();
        }
        return values;
    }

    private static void writeInts(ByteWriter writer, int[] values) {
        writer.writeVarint(values.length);
        for (int value : values) {
            writer.writeInt(value);
        }
    }

    private static int[] readInts(ByteReader reader) {
        int[] values = new int[reader.readVarint()];
        for (int index = 0; index < values.length; index++) {
            values[index] = reader.readInt();
        }
        return values;
    }

    private static void writeFloats(ByteWriter writer, float[] values) {
        writer.writeVarint(values.length);
        for (float value : values) {
            writer.writeFloat(value);
        }
    }

    private static float[] readFloats(ByteReader reader) {
        float[] values = new float[reader.readVarint()];
        for (int index = 0; index < values.length; index++) {
            values[index] = reader.readFloat();
        }
        return values;
    }

    private static void writeDoubles(ByteWriter writer, double[] values) {
        writer.writeVarint(values.length);
        for (double value : values) {
            writer.writeDouble(value);
        }
    }

    private static double[] readDoubles(ByteReader reader) {
        double[] values = new double[reader.readVarint()];
        for (int index = 0; index < values.length; index++) {
            values[index] = reader.readDouble();
        }
        return values;
    }
}
