package io.spotline.format.arrow;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.flatbuffers.FlatBufferBuilder;
import io.spotline.format.parquet.Field;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.arrow.flatbuf.Date;
import org.apache.arrow.flatbuf.DateUnit;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;

/** Encodes the metadata of IPC messages. */
final class Messages {
    /** Starts each message, and precedes the length of its metadata. */
    static final int CONTINUATION_MARKER = -1;

    static final int PREFIX_BYTES = 8;

    private Messages() {}

    static int alignLength(int length) {
        return Math.addExact(length, 7) & ~7;
    }

    /** Returns the part of a message that precedes its body. */
    static byte[] finishMetadata(
            FlatBufferBuilder builder, byte headerType, int header, long bodyLength) {
        builder.finish(
                Message.createMessage(
                        builder, MetadataVersion.V5, headerType, header, bodyLength, 0));
        ByteBuffer metadata = builder.dataBuffer();
        int length = alignLength(metadata.remaining());
        return ByteBuffer.allocate(PREFIX_BYTES + length)
                .order(LITTLE_ENDIAN)
                .putInt(CONTINUATION_MARKER)
                .putInt(length)
                .put(metadata)
                .array();
    }

    /** Every field is nullable, so that the schema does not depend on a query's statistics. */
    static byte[] encodeSchema(Field root) {
        FlatBufferBuilder builder = new FlatBufferBuilder();
        int fields = addFields(builder, root.children());
        int schema = Schema.createSchema(builder, Endianness.Little, fields, 0, 0);
        return finishMetadata(builder, MessageHeader.Schema, schema, 0);
    }

    private static int addFields(FlatBufferBuilder builder, List<Field> fields) {
        return builder.createVectorOfTables(
                fields.stream().mapToInt(field -> addField(builder, field)).toArray());
    }

    private record TypeTable(byte typeId, int offset) {}

    private static int addField(FlatBufferBuilder builder, Field field) {
        int name = builder.createString(field.name());
        int children = addFields(builder, field.children());
        TypeTable type = addType(builder, field);
        return org.apache.arrow.flatbuf.Field.createField(
                builder, name, /* nullable= */ true, type.typeId, type.offset, 0, children, 0);
    }

    private static TypeTable addType(FlatBufferBuilder builder, Field field) {
        ColumnKind kind = ColumnKind.getKind(field);
        int bitCount = kind.width * Byte.SIZE;
        return switch (kind) {
            case INT8, INT16, INT32, INT64 ->
                    new TypeTable(Type.Int, Int.createInt(builder, bitCount, true));
            case FLOAT32, FLOAT64 ->
                    new TypeTable(
                            Type.FloatingPoint,
                            FloatingPoint.createFloatingPoint(
                                    builder,
                                    kind == ColumnKind.FLOAT32
                                            ? Precision.SINGLE
                                            : Precision.DOUBLE));
            case DATE -> new TypeTable(Type.Date, Date.createDate(builder, DateUnit.DAY));
            case TIMESTAMP ->
                    new TypeTable(
                            Type.Timestamp,
                            Timestamp.createTimestamp(
                                    builder, TimeUnit.MICROSECOND, builder.createString("UTC")));
            case DECIMAL ->
                    new TypeTable(
                            Type.Decimal,
                            Decimal.createDecimal(
                                    builder, field.precision(), field.scale(), bitCount));
            case BOOLEAN -> addEmptyTable(builder, Type.Bool);
            case TEXT, ENUM -> addEmptyTable(builder, Type.Utf8);
            case BINARY -> addEmptyTable(builder, Type.Binary);
            case LIST -> addEmptyTable(builder, Type.List);
            case STRUCT -> addEmptyTable(builder, Type.Struct_);
        };
    }

    private static TypeTable addEmptyTable(FlatBufferBuilder builder, byte typeId) {
        builder.startTable(0);
        return new TypeTable(typeId, builder.endTable());
    }
}
