package io.spotline.genomics;

import com.fulcrumgenomics.jlibdeflate.LibdeflateDecompressor;
import com.fulcrumgenomics.jlibdeflate.LibdeflateException;
import htsjdk.samtools.util.BlockCompressedStreamConstants;
import io.spotline.api.ByteArrays;
import io.spotline.api.MalformedRecordException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The content of an indexed BGZF file at virtual offsets: that of a block, shifted, plus that in
 * its content. An offset without a valid block means that the index is stale or the file corrupt.
 */
final class BgzfReader extends InputStream {
    static final int BLOCK_SHIFT = 16;

    private static final int MAX_BLOCK_BYTES = 1 << BLOCK_SHIFT;
    // The largest limit of LineReader, which then applies the file's own.
    private static final int MAX_LINE_BYTES = 1 << 30;
    private static final int HEADER_BYTES = 18;
    private static final byte[] END_BLOCK = BlockCompressedStreamConstants.EMPTY_GZIP_BLOCK;

    private final IndexedFile file;
    private final SeekableInput input;
    private final LibdeflateDecompressor decompressor = new LibdeflateDecompressor();
    private final byte[] block = new byte[MAX_BLOCK_BYTES];
    private final byte[] content = new byte[MAX_BLOCK_BYTES];
    private long blockOffset = -1;
    private int position;
    private int limit;

    BgzfReader(IndexedFile file, SeekableInput input) {
        this.file = file;
        this.input = input;
    }

    /** Returns the largest of the virtual offsets that denote the next byte. */
    long getVirtualOffset() throws IOException {
        return hasNextByte()
                ? blockOffset << BLOCK_SHIFT | position
                : input.getOffset() << BLOCK_SHIFT;
    }

    void seekVirtualOffset(long virtualOffset) throws IOException {
        long newBlockOffset = virtualOffset >>> BLOCK_SHIFT;
        if (newBlockOffset != blockOffset) {
            input.seekOffset(newBlockOffset);
            readBlock();
        }
        position = (int) (virtualOffset & (MAX_BLOCK_BYTES - 1));
        if (position > limit || newBlockOffset > file.data().length()) {
            throw file.createMismatchException(
                    "the block at byte offset " + newBlockOffset + " is absent or too short");
        }
    }

    /** Throws unless the file has its end-of-file block. The caller must seek afterwards. */
    void checkEndBlock() throws IOException {
        input.seekOffset(Math.max(0, file.data().length() - END_BLOCK.length));
        blockOffset = -1;
        if (!Arrays.equals(input.readNBytes(END_BLOCK.length), END_BLOCK)) {
            throw new MalformedRecordException(
                    "the file is truncated: it lacks the BGZF end-of-file block");
        }
    }

    /** Returns the next byte without consuming it, or -1 at the end. */
    int peekByte() throws IOException {
        return hasNextByte() ? Byte.toUnsignedInt(content[position]) : -1;
    }

    /** Returns the next line, with a line feed. */
    byte[] readLine() throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream(0);
        while (hasNextByte()) {
            if (line.size() > MAX_LINE_BYTES) {
                throw new MalformedRecordException("a line exceeds " + MAX_LINE_BYTES + " bytes");
            }
            int end = ByteArrays.findByte(content, position, limit, (byte) '\n');
            int nextPosition = Math.min(end + 1, limit);
            line.write(content, position, nextPosition - position);
            position = nextPosition;
            if (end < limit) {
                return line.toByteArray();
            }
        }
        line.write('\n');
        return line.toByteArray();
    }

    @Override
    public int read() throws IOException {
        return hasNextByte() ? Byte.toUnsignedInt(content[position++]) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length > 0 && !hasNextByte()) {
            return -1;
        }
        int byteCount = Math.min(length, limit - position);
        System.arraycopy(content, position, target, offset, byteCount);
        position += byteCount;
        return byteCount;
    }

    @Override
    public void close() throws IOException {
        decompressor.close();
        input.close();
    }

    private boolean hasNextByte() throws IOException {
        while (position == limit && input.getOffset() < file.data().length()) {
            readBlock();
        }
        return position < limit;
    }

    private void readBlock() throws IOException {
        blockOffset = input.getOffset();
        position = 0;
        limit = 0;
        int headerBytes = input.readNBytes(block, 0, HEADER_BYTES);
        if (headerBytes == 0) {
            return;
        }
        ByteBuffer header = ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN);
        int restBytes =
                Short.toUnsignedInt(header.getShort(HEADER_BYTES - Short.BYTES)) + 1 - HEADER_BYTES;
        try {
            if (headerBytes == HEADER_BYTES
                    && restBytes > 0
                    && input.readNBytes(block, HEADER_BYTES, restBytes) == restBytes) {
                int blockBytes = HEADER_BYTES + restBytes;
                var result =
                        decompressor.gzipDecompressEx(
                                block, 0, blockBytes, content, 0, content.length);
                limit = result.outputBytesProduced();
                if (result.inputBytesConsumed() == blockBytes) {
                    return;
                }
            }
        } catch (LibdeflateException _) {
            // Reported below, like a truncated block.
        }
        throw file.createMismatchException(
                "no valid BGZF block starts at byte offset " + blockOffset);
    }
}
