package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.SplitInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the BAM records that start in a split.
 *
 * <p>BAM has no record marker, so a split starts at its first offset that passes {@link
 * #isRecordStart}. The preceding split verifies that guess: past its own end, no offset may pass
 * until the next true record, which must. A wrong guess thus fails the job and never miscounts.
 */
@SuppressWarnings("ByteBufferBackingArray") // The buffer comes from ByteBuffer.allocate.
final class BamScanner {
    private static final int MAGIC = 0x014D4142;
    private static final int FIXED_BYTES = 36;
    private static final int MAX_PREFIX_BYTES = FIXED_BYTES + 255;
    private static final int MAX_RECORD_BYTES = LineReader.MAX_LINE_BYTES;
    private static final int CHUNK_BYTES = 64 << 10;

    private final SplitInputStream content;
    private final int contigCount;
    private ByteBuffer buffer = allocateBuffer(2 * CHUNK_BYTES).limit(0);
    // The offset in the content of the buffer's position, and of the last item that was read.
    private long offset;
    private long itemOffset;

    BamScanner(SplitInputStream content, int contigCount) {
        this.content = content;
        this.contigCount = contigCount;
    }

    /** Reads the header and returns the names of its reference sequences. */
    List<String> readHeader() throws IOException {
        if (readBytes(Integer.BYTES).getInt() != MAGIC) {
            throw createException("not a BAM file");
        }
        for (int textBytes = readLength(); textBytes > 0; textBytes -= CHUNK_BYTES) {
            readBytes(Math.min(textBytes, CHUNK_BYTES));
        }
        List<String> contigs = new ArrayList<>();
        for (int count = readLength(); count > 0; count--) {
            String terminatedName = UTF_8.decode(readBytes(readLength())).toString();
            contigs.add(terminatedName.replace("\0", ""));
            readLength();
        }
        return contigs;
    }

    /** Skips to the first record; returns false if the split ends first. */
    boolean skipToRecord() throws IOException {
        while (true) {
            bufferBytes(MAX_PREFIX_BYTES);
            if (!buffer.hasRemaining() || offset >= content.getSplitLength()) {
                return false;
            }
            if (isRecordStart(buffer.position())) {
                return true;
            }
            buffer.get();
            offset++;
        }
    }

    /**
     * Returns the next record with its length prefix, valid until the next call; null at the end.
     */
    @Nullable ByteBuffer readRecord() throws IOException {
        bufferBytes(MAX_PREFIX_BYTES);
        if (!buffer.hasRemaining()) {
            return null;
        }
        itemOffset = offset;
        if (!isRecordStart(buffer.position())) {
            throw createException(
                    "the BAM record is invalid, truncated or over " + MAX_RECORD_BYTES + " bytes");
        }
        return offset < content.getSplitLength()
                ? readBytes(Integer.BYTES + buffer.getInt(buffer.position()), 1)
                : null;
    }

    MalformedRecordException createException(String cause) {
        return new MalformedRecordException(content.describeOffset(itemOffset) + ": " + cause);
    }

    private int readLength() throws IOException {
        int length = readBytes(Integer.BYTES).getInt();
        if (length < 0) {
            throw createException("the BAM header has the negative length " + length);
        }
        return length;
    }

    private ByteBuffer readBytes(int byteCount) throws IOException {
        return readBytes(byteCount, 0);
    }

    /** Consumes bytes in which no record starts at or after index {@code firstInteriorIndex}. */
    private ByteBuffer readBytes(int byteCount, int firstInteriorIndex) throws IOException {
        itemOffset = offset;
        if (byteCount > MAX_RECORD_BYTES) {
            throw createException(
                    "length " + byteCount + " exceeds " + MAX_RECORD_BYTES + " bytes");
        }
        bufferBytes(byteCount + MAX_PREFIX_BYTES);
        if (buffer.remaining() < byteCount) {
            throw createException("the BAM file is truncated");
        }
        int position = buffer.position();
        long firstForeignIndex = Math.max(content.getSplitLength() - offset, firstInteriorIndex);
        for (long index = firstForeignIndex; index < byteCount; index++) {
            if (isRecordStart(position + (int) index)) {
                throw createException(
                        "cannot split the file: data here looks like the start of a record; read it"
                                + " with BamFormat.createUnsplitFormat()");
            }
        }
        buffer.position(position + byteCount);
        offset += byteCount;
        return buffer.slice(position, byteCount).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Tests the fixed fields and the read name. True for every record that the format allows. */
    private boolean isRecordStart(int index) {
        if (buffer.limit() - index < FIXED_BYTES) {
            return false;
        }
        int blockSize = buffer.getInt(index);
        int nameBytes = Byte.toUnsignedInt(buffer.get(index + 12));
        int cigarOperationCount = Short.toUnsignedInt(buffer.getShort(index + 16));
        long baseCount = buffer.getInt(index + 20);
        long minRecordBytes =
                FIXED_BYTES
                        + nameBytes
                        + 4L * cigarOperationCount
                        + (baseCount + 1) / 2
                        + baseCount;
        int nameEnd = index + FIXED_BYTES + nameBytes - 1;
        return isLocus(index + 4)
                && isLocus(index + 24)
                && baseCount >= 0
                && blockSize >= minRecordBytes - Integer.BYTES
                && blockSize <= MAX_RECORD_BYTES - Integer.BYTES
                && nameBytes > 1
                && nameEnd < buffer.limit()
                && buffer.get(nameEnd) == 0
                && ByteArrays.findByteOutside(
                                buffer.array(), index + FIXED_BYTES, nameEnd, ' ', '~')
                        == nameEnd;
    }

    private boolean isLocus(int index) {
        int contigIndex = buffer.getInt(index);
        return contigIndex >= -1 && contigIndex < contigCount && buffer.getInt(index + 4) >= -1;
    }

    /** Buffers {@code byteCount} bytes, or the rest of the file if that is less. */
    private void bufferBytes(int byteCount) throws IOException {
        if (buffer.remaining() < byteCount) {
            buffer =
                    byteCount <= buffer.capacity()
                            ? buffer.compact()
                            : allocateBuffer(byteCount + CHUNK_BYTES).put(buffer);
            int readCount = 0;
            while (buffer.position() < byteCount && readCount >= 0) {
                readCount = content.read(buffer.array(), buffer.position(), buffer.remaining());
                buffer.position(buffer.position() + Math.max(readCount, 0));
            }
            buffer.flip();
        }
    }

    private static ByteBuffer allocateBuffer(int capacity) {
        return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
    }
}
