package io.spotline.execution.shuffle;

import io.spotline.execution.task.SegmentReader;
import io.spotline.format.codec.ByteReader;
import io.spotline.format.codec.Codec;
import org.jspecify.annotations.Nullable;

/** Iterates over the entries of a group. Several cursors can read one group independently. */
public final class EntryCursor {
    private final EntryGroup group;
    private final ByteReader reader = new ByteReader();
    private int nextIndex;
    private int entryOffset;
    private boolean isInSpillFile;
    private @Nullable BlockCursor spilledEntries;

    public EntryCursor(EntryGroup group) {
        this.group = group;
    }

    /** Moves before the first entry of the group's current key. */
    public void rewindCursor() {
        nextIndex = group.startIndex;
        isInSpillFile = false;
    }

    public boolean nextEntry() {
        if (nextIndex < group.endIndex) {
            entryOffset = (int) (group.references[nextIndex++] & group.offsetMask);
            return true;
        }
        return group.spillFile != null && nextSpilledEntry();
    }

    public byte[] getData() {
        return isInSpillFile && spilledEntries != null ? spilledEntries.getData() : group.data;
    }

    public int getEntryOffset() {
        return entryOffset;
    }

    public int getEntryLength() {
        return EntryLayout.findEnd(getData(), entryOffset) - entryOffset;
    }

    public <T> T decodeValue(Codec<T> codec) {
        return codec.decode(openValue());
    }

    /** Returns a reader at the current value. */
    public ByteReader openValue() {
        if (group.valueDistance != EntryList.NO_DISTANCE && !isInSpillFile) {
            reader.setSource(group.data, entryOffset + group.valueDistance);
        } else {
            byte[] data = getData();
            reader.setSource(data, group.layout.findValue(data, entryOffset));
        }
        return reader;
    }

    @SuppressWarnings("NullAway") // The caller has checked group.spillFile.
    private boolean nextSpilledEntry() {
        if (!isInSpillFile) {
            SegmentReader run = group.spillFile.openRuns().getFirst();
            spilledEntries = new BlockCursor(run);
            isInSpillFile = true;
        }
        boolean hasEntry = spilledEntries.nextEntry();
        entryOffset = spilledEntries.getEntryOffset();
        return hasEntry;
    }
}
