package io.spotline.genomics;

import htsjdk.samtools.cram.common.CRAMVersion;
import htsjdk.samtools.cram.io.ITF8;
import htsjdk.samtools.cram.structure.ContainerHeader;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.SplitInputStream;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Reads the CRAM containers that start in a split.
 *
 * <p>A split starts at its first offset with a container header whose checksum is right. The
 * preceding split verifies that guess, as {@link BamScanner} does.
 */
final class CramScanner {
    /** The length of the magic number, the version and the file's id. */
    static final int DEFINITION_BYTES = 26;

    static final String TRUNCATION_MESSAGE =
            "the CRAM file is truncated: it lacks the end-of-file container";

    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final int MAX_CONTAINER_BYTES = 1 << 30;
    private static final int MAX_COMPRESSION_METHOD = 8;
    // The type of the file header's block is 0.
    private static final int COMPRESSION_HEADER_TYPE = 1;
    private static final int SCAN_BYTES = 64 << 10;

    /** {@code offset} and {@code endOffset} are in the content. */
    record Container(long offset, long endOffset, ContainerHeader header, byte[] blocks) {}

    private final SplitInputStream content;
    private final InputStream input;
    private final CRAMVersion version;
    private long offset;
    private boolean hasReadEndContainer;

    /** {@code offset} bytes of {@code content} have been consumed. */
    CramScanner(SplitInputStream content, long offset, CRAMVersion version) {
        this.content = content;
        this.input = new BufferedInputStream(content, 2 * SCAN_BYTES);
        this.offset = offset;
        this.version = version;
    }

    /** Returns whether containers and blocks have checksums, without which no file is split. */
    static boolean hasChecksums(CRAMVersion version) {
        return version.getMajor() >= 3;
    }

    /** Skips to the first container; returns false if the split ends first. */
    boolean skipToContainer() throws IOException {
        while (true) {
            byte[] bytes = peekBytes(SCAN_BYTES + MAX_HEADER_BYTES);
            int end =
                    Math.clamp(
                            content.getSplitLength() - offset,
                            0,
                            Math.min(SCAN_BYTES, bytes.length));
            int index = findHeader(bytes, 0, end);
            input.skipNBytes(index);
            offset += index;
            if (index < SCAN_BYTES) {
                return index < end;
            }
        }
    }

    /** Returns the next container, or null at the end of the split. */
    @Nullable Container readContainer() throws IOException {
        byte[] prefix = peekBytes(MAX_HEADER_BYTES);
        if (prefix.length == 0) {
            if (hasReadEndContainer) {
                return null;
            }
            throw createException(TRUNCATION_MESSAGE);
        }
        int headerBytes = measureHeader(prefix, 0);
        if (headerBytes < 0) {
            // Containers can follow, because earlier versions of samtools cat kept each end.
            throw createException(
                    hasReadEndContainer
                            ? "data follows the CRAM end-of-file container; join files with samtools cat"
                            : "the header of the CRAM container is invalid or truncated");
        } else if (offset >= content.getSplitLength()) {
            return null;
        }
        ContainerHeader header = new ContainerHeader(version, new ByteArrayInputStream(prefix));
        int containerBytes = headerBytes + header.getContainerBlocksByteSize();
        byte[] bytes = peekBytes(containerBytes + MAX_HEADER_BYTES);
        if (bytes.length < containerBytes) {
            throw createException("the CRAM file is truncated");
        }
        int foreignIndex = (int) Math.min(content.getSplitLength() - offset, containerBytes);
        if (findHeader(bytes, foreignIndex, containerBytes) < containerBytes) {
            throw createException(
                    "cannot split the file: data in this container looks like the start of another; recompress the file");
        }
        input.skipNBytes(containerBytes);
        offset += containerBytes;
        hasReadEndContainer = header.isEOF();
        return new Container(
                offset - containerBytes,
                offset,
                header,
                Arrays.copyOfRange(bytes, headerBytes, containerBytes));
    }

    /** Returns the first index in {@code [start, end)} with a header, or {@code end}. */
    private int findHeader(byte[] bytes, int start, int end) {
        int index = start;
        while (index < end && measureHeader(bytes, index) < 0) {
            index++;
        }
        return index;
    }

    /** Returns the length of the container header at {@code start}, or -1 if there is none. */
    private int measureHeader(byte[] bytes, int start) {
        ByteBuffer fields = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int end = Math.min(bytes.length, start + MAX_HEADER_BYTES);
        if (end - start < Integer.BYTES) {
            return -1;
        }
        int blockBytes = fields.getInt(start);
        if (blockBytes <= 0 || blockBytes > MAX_CONTAINER_BYTES) {
            return -1;
        }
        ByteBuffer numbers = fields.limit(end).position(start + Integer.BYTES);
        try {
            if (ITF8.readUnsignedITF8(numbers) < -2) {
                return -1;
            }
            for (int index = 0; index < 3; index++) {
                ITF8.readUnsignedITF8(numbers); // The start, the span and the number of records.
            }
            skipLongNumber(numbers); // The number of earlier records.
            skipLongNumber(numbers); // The number of bases.
            ITF8.readUnsignedITF8(numbers); // The number of blocks.
            for (int count = ITF8.readUnsignedITF8(numbers), previous = 0; count > 0; count--) {
                int sliceOffset = ITF8.readUnsignedITF8(numbers);
                if (sliceOffset < previous || sliceOffset > blockBytes) {
                    return -1;
                }
                previous = sliceOffset;
            }
        } catch (RuntimeException _) {
            return -1;
        }
        int length = numbers.position() - start;
        if (!hasChecksums(version)) {
            return length;
        }
        // A small block also ends with its checksum, but no header block follows it.
        int blockStart = start + length + Integer.BYTES;
        if (blockStart + 2 >= end
                || Byte.toUnsignedInt(bytes[blockStart]) > MAX_COMPRESSION_METHOD
                || Byte.toUnsignedInt(bytes[blockStart + 1]) > COMPRESSION_HEADER_TYPE
                || bytes[blockStart + 2] != 0) {
            return -1;
        }
        CRC32 checksum = new CRC32();
        checksum.update(bytes, start, length);
        return (int) checksum.getValue() == fields.getInt(start + length)
                ? length + Integer.BYTES
                : -1;
    }

    /** In LTF-8, each leading one bit of the first byte announces another byte. */
    private static void skipLongNumber(ByteBuffer numbers) {
        int byteCount =
                Integer.numberOfLeadingZeros(~(numbers.get() << (Integer.SIZE - Byte.SIZE)));
        numbers.position(numbers.position() + byteCount);
    }

    private byte[] peekBytes(int byteCount) throws IOException {
        input.mark(byteCount);
        byte[] bytes = input.readNBytes(byteCount);
        input.reset();
        return bytes;
    }

    private MalformedRecordException createException(String cause) {
        return new MalformedRecordException(content.describeOffset(offset) + ": " + cause);
    }
}
