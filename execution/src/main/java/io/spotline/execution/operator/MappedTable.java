package io.spotline.execution.operator;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.BIG_ENDIAN;

import io.spotline.execution.codec.ByteReader;
import io.spotline.execution.codec.Bytes;
import io.spotline.execution.codec.Codec;
import io.spotline.execution.partition.PartitionFile;
import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.EntryCursor;
import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.execution.shuffle.EntrySorter;
import io.spotline.execution.task.TaskContext;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;

/**
 * A table that is too large for the heap: sorted entries in one mapped file, and the prefix and end
 * offset of each in another. The files are deleted at once and live as long as the arena.
 */
final class MappedTable<V> implements BroadcastTable<V> {
    private static final ValueLayout.OfLong INDEX_WORD =
            ValueLayout.JAVA_LONG.withOrder(BIG_ENDIAN);

    private final EntryLayout layout;
    private final Codec<V> codec;
    private final MemorySegment entries;
    private final MemorySegment index;
    private final long entryCount;

    MappedTable(
            TaskContext task, EntryLayout layout, EntrySorter sorter, Codec<V> codec, Arena arena)
            throws IOException {
        Path entryFile = task.createScratchFile();
        Path indexFile = task.createScratchFile();
        try (DataOutputStream entryOutput = openFile(entryFile);
                DataOutputStream indexOutput = openFile(indexFile)) {
            EntryCursor cursor = new EntryCursor(sorter.getGroup());
            long endOffset = 0;
            while (sorter.nextGroup()) {
                long prefix = sorter.getGroup().readPrefix();
                cursor.rewindCursor();
                while (cursor.nextEntry()) {
                    entryOutput.write(
                            cursor.getData(), cursor.getEntryOffset(), cursor.getEntryLength());
                    endOffset += cursor.getEntryLength();
                    indexOutput.writeLong(prefix);
                    indexOutput.writeLong(endOffset);
                }
            }
        }
        this.layout = layout;
        this.codec = codec;
        this.entries = PartitionFile.mapFile(entryFile, arena);
        this.index = PartitionFile.mapFile(indexFile, arena);
        this.entryCount = index.byteSize() / (2 * Long.BYTES);
        Files.delete(entryFile);
        Files.delete(indexFile);
    }

    @Override
    public List<V> findValues(EntryBuilder key) {
        long prefix = key.getPrefix();
        long startIndex = countSmallerPrefixes(prefix);
        if (startIndex == entryCount || getPrefix(startIndex) != prefix) {
            return List.of();
        }
        long endIndex = prefix == Long.MAX_VALUE ? entryCount : countSmallerPrefixes(prefix + 1);
        while (startIndex < endIndex && !key.hasKeyOf(copyEntry(startIndex), 0)) {
            startIndex++;
        }
        while (startIndex < endIndex && !key.hasKeyOf(copyEntry(endIndex - 1), 0)) {
            endIndex--;
        }
        return createValueList(startIndex, Math.toIntExact(endIndex - startIndex));
    }

    private List<V> createValueList(long startIndex, int valueCount) {
        return new AbstractList<>() {
            @Override
            public V get(int valueIndex) {
                byte[] entry = copyEntry(startIndex + Objects.checkIndex(valueIndex, valueCount));
                ByteReader reader = new ByteReader();
                reader.setSource(entry, layout.findValue(entry, 0));
                return codec.decode(reader);
            }

            @Override
            public int size() {
                return valueCount;
            }
        };
    }

    private long countSmallerPrefixes(long prefix) {
        long lowIndex = 0;
        long highIndex = entryCount;
        while (lowIndex < highIndex) {
            long middleIndex = (lowIndex + highIndex) >>> 1;
            if (getPrefix(middleIndex) < prefix) {
                lowIndex = middleIndex + 1;
            } else {
                highIndex = middleIndex;
            }
        }
        return lowIndex;
    }

    private long getPrefix(long entryIndex) {
        return index.getAtIndex(INDEX_WORD, 2 * entryIndex);
    }

    private byte[] copyEntry(long entryIndex) {
        long offset = entryIndex == 0 ? 0 : index.getAtIndex(INDEX_WORD, 2 * entryIndex - 1);
        int length = (int) (index.getAtIndex(INDEX_WORD, 2 * entryIndex + 1) - offset);
        byte[] entry = new byte[length + Bytes.PADDING_BYTES];
        MemorySegment.copy(entries, JAVA_BYTE, offset, entry, 0, length);
        return entry;
    }

    private static DataOutputStream openFile(Path file) throws IOException {
        return new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), 1 << 16));
    }
}
