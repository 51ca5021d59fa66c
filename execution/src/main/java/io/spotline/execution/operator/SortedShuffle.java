package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryCursor;
import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.execution.shuffle.GroupReader;
import java.util.Arrays;

/**
 * The steps of a stage that stores a shuffle in sorted order. Its records are whole entries. The
 * sorter of each later reader finds them in order, and moves none.
 */
public final class SortedShuffle {
    private SortedShuffle() {}

    public static StageReader<byte[]> createReader(EntryLayout layout) {
        return (context, output) -> {
            GroupReader groups = new GroupReader(context.task(), 0, layout);
            EntryCursor cursor = new EntryCursor(groups.getGroup());
            while (groups.nextKey()) {
                cursor.rewindCursor();
                while (cursor.nextEntry()) {
                    int offset = cursor.getEntryOffset();
                    output.emit(
                            Arrays.copyOfRange(
                                    cursor.getData(), offset, offset + cursor.getEntryLength()));
                }
            }
        };
    }

    public static OutputFactory<byte[]> createOutput(KeyDefinition<?, ?> key) {
        EntryLayout layout = key.getLayout();
        return context ->
                new BucketOutput<>(context, key.describeEntries()) {
                    @Override
                    public void emit(byte[] entry) {
                        buckets.appendRecord(
                                buckets.findBucket(layout.readPrefix(entry, 0)),
                                entry,
                                0,
                                entry.length);
                    }
                };
    }
}
