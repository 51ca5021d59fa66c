package io.spotline.format.partition;

import io.spotline.format.codec.Bytes;
import io.spotline.format.column.ColumnDecoder;
import io.spotline.format.column.ColumnEncoder;
import io.spotline.format.column.Schema;
import io.spotline.format.column.Zstd;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/** Decodes payloads. Each thread has one, because a task has a reader for every slice. */
final class BlockDecoder {
    private static final ThreadLocal<BlockDecoder> DECODERS =
            ThreadLocal.withInitial(BlockDecoder::new);

    private final ColumnDecoder columns = new ColumnDecoder();
    private @Nullable Schema lastSchema;
    private byte[] source = new byte[0];

    static BlockDecoder getDecoder() {
        return DECODERS.get();
    }

    /** Returns the schema of the last payload with columns. */
    @Nullable Schema getLastSchema() {
        return lastSchema;
    }

    /** Returns a padded array for a stored payload, which is valid until the next call. */
    byte[] getSourceBuffer(int storedLength) {
        int capacity = storedLength + Bytes.PADDING_BYTES;
        if (storedLength > ColumnEncoder.MAX_BLOCK_BYTES) {
            return new byte[capacity];
        } else if (source.length < capacity) {
            source = new byte[capacity + capacity / 2];
        }
        return source;
    }

    /**
     * Decodes the start of {@code stored} and returns the number of bytes produced. Both arrays are
     * padded.
     */
    int decodePayload(
            BlockEncoding encoding,
            byte[] stored,
            int length,
            byte[] target,
            int offset,
            int rawLength) {
        return switch (encoding) {
            case NONE -> {
                System.arraycopy(stored, 0, target, offset, length);
                yield length;
            }
            case LZ4 ->
                    LZ4Factory.fastestInstance()
                            .safeDecompressor()
                            .decompress(stored, 0, length, target, offset, rawLength);
            case ZSTD -> Zstd.decompress(stored, 0, length, target, offset, rawLength);
            case BIT_PACKED -> BitPacking.unpackRows(stored, target, offset, rawLength);
            case COLUMNS -> {
                lastSchema = columns.decodeRows(stored, target, offset, rawLength);
                yield rawLength;
            }
        };
    }
}
