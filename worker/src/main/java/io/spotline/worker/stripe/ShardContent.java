package io.spotline.worker.stripe;

import io.spotline.format.partition.PartitionFile.ByteRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The concatenation of some {@code ranges} of a {@code storage}. */
record ShardContent(CodingStorage storage, List<ByteRange> ranges) {
    ShardContent(CodingStorage storage, long offset, long length) {
        this(storage, List.of(new ByteRange(offset, length)));
    }

    long getLength() {
        return ranges.stream().mapToLong(ByteRange::length).sum();
    }

    /** Fills {@code target}, or its start if the content ends first. Returns the byte count. */
    int readBytes(long offset, byte[] target) throws IOException {
        int doneBytes = 0;
        for (ByteRange range : findRanges(offset, target.length)) {
            storage.readBytes(
                    range.offset(), ByteBuffer.wrap(target, doneBytes, (int) range.length()));
            doneBytes += (int) range.length();
        }
        return doneBytes;
    }

    /** Writes {@code source}, except for the bytes beyond the content's end. */
    void writeBytes(long offset, ByteBuffer source) throws IOException {
        int position = source.position();
        for (ByteRange range : findRanges(offset, source.remaining())) {
            storage.writeBytes(range.offset(), source.slice(position, (int) range.length()));
            position += (int) range.length();
        }
    }

    /** Returns at most {@code maxBytes}, in buffers that must not be changed. */
    List<ByteBuffer> viewBytes(long offset, int maxBytes) throws IOException {
        List<ByteBuffer> buffers = new ArrayList<>();
        for (ByteRange range : findRanges(offset, maxBytes)) {
            buffers.add(storage.viewBytes(range.offset(), (int) range.length()));
        }
        return buffers;
    }

    /** Returns where the storage has the content from {@code offset}, up to {@code maxBytes}. */
    private List<ByteRange> findRanges(long offset, int maxBytes) {
        List<ByteRange> parts = new ArrayList<>();
        long skippedBytes = offset;
        int remainingBytes = maxBytes;
        for (ByteRange range : ranges) {
            int byteCount = Math.clamp(range.length() - skippedBytes, 0, remainingBytes);
            if (byteCount > 0) {
                parts.add(new ByteRange(range.offset() + skippedBytes, byteCount));
            }
            remainingBytes -= byteCount;
            skippedBytes = Math.max(0, skippedBytes - range.length());
        }
        return parts;
    }
}
