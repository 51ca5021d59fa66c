package io.spotline.format.column;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * The stored form of a schema: its nodes in prefix order, as 4-bit codes. The lists of a struct and
 * of a choice end with {@code END}. The codes are part of the partition format.
 */
final class SchemaCodec {
    /** Bounds the recursion of the decoder. */
    static final int MAX_BYTES = 512;

    private static final int END = 0;
    // The next three codes are those for 2, 4 and 8 bytes.
    private static final int FIXED = 1;
    private static final int BIG_ENDIAN = 5;
    private static final int VARINT = 6;
    private static final int BYTES = 7;
    private static final int WORDS = 8;
    private static final int ARRAY = 9;
    private static final int REPEATED = 10;
    private static final int NULLABLE = 11;
    private static final int CHOICE = 12;
    private static final int STRUCT = 13;
    private static final int ENTRY = 14;
    private static final Schema WORD_ARRAY = new Schema.Array(Schema.VARINT, Long.BYTES);

    private final byte[] bytes;
    private int codeIndex;

    private SchemaCodec(byte[] bytes) {
        this.bytes = bytes;
    }

    static byte[] encodeSchema(Schema schema) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        writeNode(schema, output);
        byte[] codes = output.toByteArray();
        byte[] bytes = new byte[(codes.length + 1) / 2];
        for (int index = 0; index < codes.length; index++) {
            bytes[index / 2] |= (byte) (codes[index] << (index % 2 * 4));
        }
        return bytes;
    }

    static Schema decodeSchema(byte[] bytes) {
        return new SchemaCodec(bytes).readNode();
    }

    private static void writeNode(Schema schema, ByteArrayOutputStream codes) {
        switch (schema) {
            case Schema.Fixed(int byteCount, boolean isBigEndian) -> {
                if (isBigEndian) {
                    codes.write(BIG_ENDIAN);
                }
                codes.write(FIXED + Integer.numberOfTrailingZeros(byteCount));
            }
            case Schema.Varint _ -> codes.write(VARINT);
            case Schema.Array array when array.equals(Schema.BYTES) -> codes.write(BYTES);
            case Schema.Array array when array.equals(WORD_ARRAY) -> codes.write(WORDS);
            case Schema.Array(Schema length, int elementBytes) ->
                    writeNodes(ARRAY, List.of(length, new Schema.Fixed(elementBytes)), codes);
            case Schema.Repeated(Schema element) -> writeNodes(REPEATED, List.of(element), codes);
            case Schema.Choice(List<Schema> alternatives)
                    when alternatives.size() == 2 && alternatives.getFirst().equals(Schema.EMPTY) ->
                    writeNodes(NULLABLE, List.of(alternatives.getLast()), codes);
            case Schema.Choice(List<Schema> alternatives) -> {
                writeNodes(CHOICE, alternatives, codes);
                codes.write(END);
            }
            case Schema.Struct(List<Schema> fields) -> {
                writeNodes(STRUCT, fields, codes);
                codes.write(END);
            }
            case Schema.Entry(Schema key, Schema value) ->
                    writeNodes(ENTRY, List.of(key, value), codes);
        }
    }

    private static void writeNodes(int code, List<Schema> children, ByteArrayOutputStream codes) {
        codes.write(code);
        children.forEach(child -> writeNode(child, codes));
    }

    private Schema readNode() {
        int code = peekCode();
        codeIndex++;
        return switch (code) {
            case FIXED, FIXED + 1, FIXED + 2, FIXED + 3 -> new Schema.Fixed(1 << (code - FIXED));
            case BIG_ENDIAN -> new Schema.Fixed(readNode(Schema.Fixed.class).byteCount(), true);
            case VARINT -> Schema.VARINT;
            case BYTES -> Schema.BYTES;
            case WORDS -> WORD_ARRAY;
            case ARRAY ->
                    new Schema.Array(
                            readNode(Schema.Numeric.class),
                            readNode(Schema.Fixed.class).byteCount());
            case REPEATED -> new Schema.Repeated(readNode());
            case NULLABLE -> new Schema.Choice(List.of(Schema.EMPTY, readNode()));
            case CHOICE -> new Schema.Choice(readList());
            case STRUCT -> new Schema.Struct(readList());
            case ENTRY -> new Schema.Entry(readNode(), readNode());
            default -> throw new MalformedBlockException("the schema has the unknown code=" + code);
        };
    }

    private <T extends Schema> T readNode(Class<T> expectedType) {
        Schema node = readNode();
        MalformedBlockException.check(expectedType.isInstance(node), "a length is not a number");
        return expectedType.cast(node);
    }

    private List<Schema> readList() {
        List<Schema> nodes = new ArrayList<>();
        while (peekCode() != END) {
            nodes.add(readNode());
        }
        codeIndex++;
        return nodes;
    }

    private int peekCode() {
        return bytes[codeIndex / 2] >> (codeIndex % 2 * 4) & 15;
    }
}
