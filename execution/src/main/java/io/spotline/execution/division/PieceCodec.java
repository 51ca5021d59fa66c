package io.spotline.execution.division;

import io.spotline.format.codec.ByteReader;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;
import java.util.Arrays;

/**
 * Encodes the records of pieces. Refuses a record whose decoded form would not have the same copy
 * at the {@link CutOperator}.
 */
public final class PieceCodec<T> implements Codec<T> {
    private final Class<T> type;
    private final Codec<T> codec;
    private final ByteReader checkReader = new ByteReader();
    private final ByteWriter checkWriter = ByteWriter.createExactWriter();

    public PieceCodec(Class<T> type) {
        this.type = type;
        codec = Codecs.getCodec(type);
    }

    /**
     * Throws if decoding would not restore {@code record}.
     *
     * @param writer from {@link ByteWriter#createExactWriter}
     */
    @Override
    public void encode(ByteWriter writer, T record) {
        int startOffset = writer.getPosition();
        codec.encode(writer, record);
        ByteWriter.checkRecordSize(writer.getPosition() - startOffset);
        if (!type.isRecord()) {
            return;
        }
        checkReader.setSource(writer.getBuffer(), startOffset);
        checkWriter.setPosition(0);
        codec.encode(checkWriter, decode(checkReader));
        if (!Arrays.equals(
                writer.getBuffer(),
                startOffset,
                writer.getPosition(),
                checkWriter.getBuffer(),
                0,
                checkWriter.getPosition())) {
            throw new IllegalArgumentException(
                    "The constructor of "
                            + type.getName()
                            + " or of a nested record changes the components that decoding passes to it");
        }
    }

    @Override
    public T decode(ByteReader reader) {
        return codec.decode(reader);
    }
}
