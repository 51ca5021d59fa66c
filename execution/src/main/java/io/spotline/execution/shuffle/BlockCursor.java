package io.spotline.execution.shuffle;

import io.spotline.execution.task.SegmentReader;

/** Iterates over the entries of a segment in stored order, with one block in memory. */
final class BlockCursor {
    private final SegmentReader segment;
    private byte[] data = new byte[0];
    private int blockLength;
    private int entryOffset;
    private int entryEndOffset;

    BlockCursor(SegmentReader segment) {
        this.segment = segment;
    }

    boolean nextEntry() {
        entryOffset = entryEndOffset;
        if (entryOffset == blockLength) {
            if (!segment.hasBlock()) {
                return false;
            }
            blockLength = segment.getRawLength();
            data = segment.readBlock(data);
            entryOffset = 0;
        }
        entryEndOffset = EntryLayout.findEnd(data, entryOffset);
        return true;
    }

    byte[] getData() {
        return data;
    }

    int getEntryOffset() {
        return entryOffset;
    }

    int getEntryLength() {
        return entryEndOffset - entryOffset;
    }
}
