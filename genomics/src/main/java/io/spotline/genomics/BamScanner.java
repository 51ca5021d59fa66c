package io.spotline.genomics;

import io.spotline.api.ByteArrays;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.SplitInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the BAM records that start in a split.
 *
 * <p>BAM has no record marker, so a split starts at its first offset that passes {@link
 * #isSplitStart}. The preceding split verifies that guess: past its own end, no offset may pass
 * until the next true record, which must. A wrong guess thus fails the job and never miscounts.
 */
@SuppressWarnings("ByteBufferBackingArray") // The buffer comes from ByteBuffer.allocate.
final class BamScanner {
    private static final int MAGIC = 0x014D4142;
    private static final int CRAM_MAGIC = 0x4D415243;
    private static final int FIXED_BYTES = BamFields.FIXED_BYTES;
    private static final int MAX_PREFIX_BYTES = FIXED_BYTES + 255;
    private static final int MAX_RECORD_BYTES = LineReader.MAX_LINE_BYTES;
    private static final int CHUNK_BYTES = 64 << 10;

    /** The {@code contigs} are in the order of the indexes that records have. */
    record Header(List<String> contigs, ReferenceSequences references) {}

    private final SplitInputStream content;
    private final int contigCount;
    private final BamDecoder decoder;
    private ByteBuffer buffer = allocateBuffer(2 * CHUNK_BYTES).limit(0);
    // The offset in the content of the buffer's position, and of the last item that was read.
    private long offset;
    private long itemOffset;

    BamScanner(SplitInputStream content, List<String> contigs) {
        this.content = content;
        this.contigCount = contigs.size();
        this.decoder = new BamDecoder(contigs);
    }

    /** Passes the header's text to {@code text}. */
    Header readHeader(OutputStream text) throws IOException {
        int magic = readBytes(Integer.BYTES).getInt();
        if (magic != MAGIC) {
            throw createException(
                    magic == CRAM_MAGIC
                            ? "not a BAM file, but CRAM; use CramFormat"
                            : "not a BAM file");
        }
        for (int textBytes = readLength(); textBytes > 0; textBytes -= CHUNK_BYTES) {
            ByteBuffer chunk = readBytes(Math.min(textBytes, CHUNK_BYTES));
            text.write(chunk.array(), chunk.arrayOffset(), chunk.remaining());
        }
        List<String> contigs = new ArrayList<>();
        ReferenceSequences references = new ReferenceSequences();
        for (int count = readLength(); count > 0; count--) {
            ByteBuffer nameBuffer = readBytes(readLength());
            byte[] nameBytes = new byte[nameBuffer.remaining()];
            nameBuffer.get(nameBytes);
            String terminatedName =
                    Sequences.decodeText(nameBytes, 0, nameBytes.length, "a contig name");
            contigs.add(terminatedName.replace("\0", ""));
            references.addContig(contigs.getLast(), readLength());
        }
        return new Header(contigs, references);
    }

    /** Skips to the first record; returns false if the split ends first. */
    boolean skipToRecord() throws IOException {
        while (true) {
            bufferBytes(MAX_PREFIX_BYTES);
            if (!buffer.hasRemaining() || offset >= content.getSplitLength()) {
                return false;
            }
            if (isSplitStart(0)) {
                return true;
            }
            buffer.get();
            offset++;
        }
    }

    /** Returns the next record, or null at the end of the split. */
    @Nullable SamRecord readRecord() throws IOException {
        bufferBytes(MAX_PREFIX_BYTES);
        if (!buffer.hasRemaining()) {
            return null;
        }
        itemOffset = offset;
        if (!isRecordStart(buffer.position())) {
            throw createException(
                    "the BAM record is invalid, truncated or over " + MAX_RECORD_BYTES + " bytes");
        }
        int recordBytes = Integer.BYTES + buffer.getInt(buffer.position());
        if (offset < content.getSplitLength()) {
            return decodeRecord(readBytes(recordBytes, 1));
        }
        if (!isSplitStart(0)) {
            // The next split would skip this record. Either it or its successor is invalid.
            decodeRecord(readBytes(recordBytes, recordBytes));
            throw createException("the next BAM record is invalid or truncated");
        }
        return null;
    }

    private SamRecord decodeRecord(ByteBuffer bytes) {
        try {
            return decoder.decodeRecord(bytes);
        } catch (RuntimeException exception) {
            throw createException("invalid BAM record: " + exception);
        }
    }

    private MalformedRecordException createException(String cause) {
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
        long firstForeignIndex = Math.max(content.getSplitLength() - offset, firstInteriorIndex);
        for (long index = firstForeignIndex; index < byteCount; index++) {
            if (isSplitStart((int) index)) {
                throw createException(
                        "cannot split the file: data here looks like the start of a record; read it"
                                + " with BamFormat.createUnsplitFormat()");
            }
        }
        int position = buffer.position();
        buffer.position(position + byteCount);
        offset += byteCount;
        return buffer.slice(position, byteCount).order(ByteOrder.LITTLE_ENDIAN);
    }

    /**
     * Tests for a valid record that the end of the file or the start of another record follows. The
     * fixed fields alone do not suffice, because the operations of a long CIGAR can resemble them.
     *
     * @param distance from the buffer's position, which this method can change
     */
    private boolean isSplitStart(int distance) throws IOException {
        if (!isRecordStart(buffer.position() + distance)) {
            return false;
        }
        int recordBytes = Integer.BYTES + buffer.getInt(buffer.position() + distance);
        bufferBytes(distance + recordBytes + MAX_PREFIX_BYTES);
        int start = buffer.position() + distance;
        if (start + recordBytes != buffer.limit() && !isRecordStart(start + recordBytes)) {
            return false;
        }
        try {
            decoder.decodeRecord(buffer.slice(start, recordBytes).order(ByteOrder.LITTLE_ENDIAN));
            return true;
        } catch (RuntimeException _) {
            return false;
        }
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
