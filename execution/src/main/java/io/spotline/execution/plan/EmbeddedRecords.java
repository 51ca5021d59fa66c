package io.spotline.execution.plan;

import io.spotline.format.codec.ByteReader;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Bytes;
import io.spotline.format.codec.Codecs;
import java.util.Arrays;

/** A job's records as bytes inside the engine's own records, which cannot be generic. */
final class EmbeddedRecords {
    private EmbeddedRecords() {}

    static <T> byte[] encodeRecord(Class<T> type, T record) {
        ByteWriter writer = new ByteWriter();
        Codecs.getCodec(type).encode(writer, record);
        return copyPadded(writer);
    }

    /** For a record that is decoded from a larger array, which has the padding. */
    static <T> byte[] encodeUnpadded(Class<T> type, T record) {
        byte[] bytes = encodeRecord(type, record);
        return Arrays.copyOf(bytes, bytes.length - Bytes.PADDING_BYTES);
    }

    static <T> T decodeRecord(Class<T> type, byte[] records, int offset) {
        ByteReader reader = new ByteReader();
        reader.setSource(records, offset);
        return Codecs.getCodec(type).decode(reader);
    }

    /** A reader may load bytes after a record. They are zero, since they are part of digests. */
    private static byte[] copyPadded(ByteWriter writer) {
        byte[] bytes = new byte[writer.getPosition() + Bytes.PADDING_BYTES];
        System.arraycopy(writer.getBuffer(), 0, bytes, 0, writer.getPosition());
        return bytes;
    }
}
