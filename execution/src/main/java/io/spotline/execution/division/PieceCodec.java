package io.spotline.execution.division;

import io.spotline.execution.codec.ByteReader;
import io.spotline.execution.codec.ByteWriter;
import io.spotline.execution.codec.Codec;
import io.spotline.execution.codec.Codecs;
import io.spotline.execution.codec.Copiers;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/**
 * Encodes the records of pieces. The operators behind the cut receive the records of an undivided
 * task without any encoding, so a decoded record must behave as its original does.
 */
public final class PieceCodec<T> implements Codec<T> {
    private final Class<T> type;
    private final Codec<T> codec;
    private final UnaryOperator<T> copier;
    private final ByteReader checkReader = new ByteReader();
    private final ByteWriter checkWriter = ByteWriter.createExactWriter();

    public PieceCodec(Class<T> type) {
        this.type = type;
        codec = Codecs.getCodec(type);
        copier = Copiers.getCopier(type);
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

    /** The copy has modifiable lists, as the original may have had. */
    @Override
    public T decode(ByteReader reader) {
        return copier.apply(codec.decode(reader));
    }
}
