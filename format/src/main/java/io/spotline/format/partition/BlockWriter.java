package io.spotline.format.partition;

import io.spotline.format.codec.Bytes;
import io.spotline.format.column.Schema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Packs records into blocks and writes them to a channel, which the caller owns. */
public final class BlockWriter {
    private static final int FLUSH_BYTES = 256 << 10;

    private final WritableByteChannel channel;
    private final Compression compression;
    private final int targetBlockBytes;
    private BlockEncoder encoder;
    private byte[] buffer = new byte[16 << 10];
    private long flushedBytes;
    private int blockOffset;
    private int payloadLength;
    private int bucketIndex;

    /** A block exceeds {@code targetBlockBytes} only if a single append does. */
    public BlockWriter(WritableByteChannel channel, Compression compression, int targetBlockBytes) {
        this.channel = channel;
        this.compression = compression;
        this.encoder = new BlockEncoder(compression, null);
        this.targetBlockBytes = targetBlockBytes;
    }

    /** Describes the records of the open block and of all later ones. */
    void setSchema(@Nullable Schema schema) {
        encoder = new BlockEncoder(compression, schema);
    }

    /** Appends whole records to the open block, or to a new one if they do not belong in it. */
    public void appendRecords(int bucketIndex, byte[] source, int offset, int length)
            throws IOException {
        if (bucketIndex != this.bucketIndex || payloadLength + length > targetBlockBytes) {
            endBlock();
            this.bucketIndex = bucketIndex;
        }
        int position = blockOffset + BlockFormat.HEADER_BYTES + payloadLength;
        int capacity = position + length + Bytes.PADDING_BYTES;
        if (capacity > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(capacity, FLUSH_BYTES * 3 / 2));
        }
        System.arraycopy(source, offset, buffer, position, length);
        payloadLength += length;
    }

    /** Ends the open block, if any, and returns the total size of all blocks. */
    public long endBlock() throws IOException {
        if (payloadLength > 0) {
            int storedLength =
                    encoder.encodePayload(
                            buffer, blockOffset + BlockFormat.HEADER_BYTES, payloadLength);
            Bytes.putInt(buffer, blockOffset + BlockFormat.STORED_LENGTH_OFFSET, storedLength);
            Bytes.putInt(buffer, blockOffset + BlockFormat.RAW_LENGTH_OFFSET, payloadLength);
            Bytes.putShort(buffer, blockOffset + BlockFormat.BUCKET_OFFSET, (short) bucketIndex);
            buffer[blockOffset + BlockFormat.ENCODING_OFFSET] = getCode(encoder.getLastEncoding());
            buffer[blockOffset + BlockFormat.VERSION_OFFSET] = BlockFormat.VERSION;
            int blockLength = BlockFormat.HEADER_BYTES + storedLength;
            CRC32C checksum = new CRC32C();
            checksum.update(buffer, blockOffset + Integer.BYTES, blockLength - Integer.BYTES);
            Bytes.putInt(buffer, blockOffset, (int) checksum.getValue());
            blockOffset += blockLength;
            payloadLength = 0;
            if (blockOffset >= FLUSH_BYTES) {
                writeBuffer();
            }
        }
        return flushedBytes + blockOffset;
    }

    /** Writes all blocks to the channel and returns their total size. */
    public long flushBlocks() throws IOException {
        endBlock();
        writeBuffer();
        return flushedBytes;
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal is part of the format.
    private static byte getCode(BlockEncoding encoding) {
        return (byte) encoding.ordinal();
    }

    private void writeBuffer() throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(buffer, 0, blockOffset);
        while (bytes.hasRemaining()) {
            channel.write(bytes);
        }
        flushedBytes += blockOffset;
        blockOffset = 0;
    }
}
