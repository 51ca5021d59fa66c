package io.spotline.execution.operator;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.BIG_ENDIAN;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.EntryCursor;
import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.execution.shuffle.EntrySorter;
import io.spotline.execution.task.BroadcastCache;
import io.spotline.execution.task.TaskAbortException;
import io.spotline.execution.task.TaskContext;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.format.codec.ByteReader;
import io.spotline.format.codec.Bytes;
import io.spotline.format.codec.Codec;
import io.spotline.format.partition.PartitionFile;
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
import java.util.RandomAccess;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A table that is too large for the heap: sorted entries in one mapped file, and the prefix, end
 * offset and checksums of each in another. Every lookup verifies what it uses. The files are
 * deleted at once, and count in the disk budget until its owner and all its tasks have released it.
 * A full disk evicts it while no task has a view.
 */
final class MappedTable<V>
        implements BroadcastTable.Shared<V>, BroadcastCache.Verified, BroadcastCache.Releasable {
    private static final int PREFIX_WORD = 0;
    private static final int END_OFFSET_WORD = 1;
    private static final int CHECKSUM_WORD = 2;
    private static final int WORDS_PER_ENTRY = 3;
    private static final Hasher64 INDEX_HASHER = Hashing.xxh3_64();
    private static final ValueLayout.OfLong INDEX_WORD =
            ValueLayout.JAVA_LONG.withOrder(BIG_ENDIAN);

    private final EntryLayout layout;
    private final Codec<V> codec;
    private final MemorySegment entries;
    private final MemorySegment index;
    private final long entryCount;
    private final Arena arena = Arena.ofShared();
    private final Runnable releaseDiskBytes;
    private int viewCount;
    private boolean wasViewed;
    private boolean hasOwner = true;
    private volatile boolean isDamaged;

    MappedTable(
            Path entryFile,
            Path indexFile,
            EntryLayout layout,
            EntrySorter sorter,
            Codec<V> codec,
            TaskEnvironment environment)
            throws IOException {
        long endOffset = 0;
        long writtenCount = 0;
        try (DataOutputStream entryOutput = openFile(entryFile);
                DataOutputStream indexOutput = openFile(indexFile)) {
            EntryCursor cursor = new EntryCursor(sorter.getGroup());
            while (sorter.nextGroup()) {
                long prefix = sorter.getGroup().getPrefix();
                cursor.rewindCursor();
                while (cursor.nextEntry()) {
                    entryOutput.write(
                            cursor.getData(), cursor.getEntryOffset(), cursor.getEntryLength());
                    endOffset += cursor.getEntryLength();
                    indexOutput.writeLong(prefix);
                    indexOutput.writeLong(endOffset);
                    int entryChecksum =
                            computeChecksum(
                                    cursor.getData(),
                                    cursor.getEntryOffset(),
                                    cursor.getEntryLength());
                    indexOutput.writeLong(combineChecksums(prefix, endOffset, entryChecksum));
                    writtenCount++;
                }
            }
        }
        this.layout = layout;
        this.codec = codec;
        this.entryCount = writtenCount;
        try {
            this.entries = PartitionFile.mapFile(entryFile, arena);
            this.index = PartitionFile.mapFile(indexFile, arena);
            Files.delete(entryFile);
            Files.delete(indexFile);
            if (entries.byteSize() != endOffset
                    || index.byteSize() != entryCount * WORDS_PER_ENTRY * Long.BYTES) {
                throw new IOException(
                        "the lookup table on disk is damaged: %s or %s is truncated"
                                .formatted(entryFile, indexFile));
            }
            releaseDiskBytes =
                    environment.reserveDiskBytes(
                            entries.byteSize() + index.byteSize(), this::evictIfUnused);
        } catch (IOException | RuntimeException exception) {
            arena.close();
            throw exception;
        }
    }

    @Override
    public @Nullable BroadcastTable<V> openView(TaskContext task) {
        synchronized (this) {
            if (isReleased()) {
                return null;
            }
            viewCount++;
            wasViewed = true;
        }
        task.registerResource(this::closeView);
        return new View(task);
    }

    private synchronized void closeView() {
        viewCount--;
        unmapIfReleased();
    }

    /** The task that has built the table gets its view first. */
    private synchronized void evictIfUnused() {
        if (wasViewed && viewCount == 0) {
            releaseResources();
        }
    }

    @Override
    public synchronized void releaseResources() {
        if (hasOwner) {
            hasOwner = false;
            unmapIfReleased();
        }
    }

    @Override
    public synchronized boolean isReleased() {
        return !hasOwner && viewCount == 0;
    }

    private void unmapIfReleased() {
        if (isReleased()) {
            arena.close();
            releaseDiskBytes.run();
        }
    }

    @Override
    public boolean isDamaged() {
        return isDamaged;
    }

    private final class View implements BroadcastTable<V> {
        private final TaskContext task;

        View(TaskContext task) {
            this.task = task;
        }

        @Override
        public List<V> findValues(EntryBuilder key) {
            long prefix = key.getPrefix();
            long startIndex = countSmallerPrefixes(prefix);
            if (startIndex == entryCount || readWord(startIndex, PREFIX_WORD) != prefix) {
                return List.of();
            }
            long endIndex =
                    prefix == Long.MAX_VALUE ? entryCount : countSmallerPrefixes(prefix + 1);
            while (startIndex < endIndex && !key.hasKeyOf(copyEntry(startIndex), 0)) {
                startIndex++;
            }
            while (startIndex < endIndex && !key.hasKeyOf(copyEntry(endIndex - 1), 0)) {
                endIndex--;
            }
            return new ValueList(startIndex, Math.toIntExact(endIndex - startIndex));
        }

        /** With random access, a parallel stream splits it like the list of a {@link HeapTable}. */
        private final class ValueList extends AbstractList<V> implements RandomAccess {
            private final long startIndex;
            private final int valueCount;

            ValueList(long startIndex, int valueCount) {
                this.startIndex = startIndex;
                this.valueCount = valueCount;
            }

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
        }

        private long countSmallerPrefixes(long prefix) {
            long lowIndex = 0;
            long highIndex = entryCount;
            while (lowIndex < highIndex) {
                long middleIndex = (lowIndex + highIndex) >>> 1;
                if (readWord(middleIndex, PREFIX_WORD) < prefix) {
                    lowIndex = middleIndex + 1;
                } else {
                    highIndex = middleIndex;
                }
            }
            // Both neighbors of the result were compared. If they are intact, the result is right.
            if (lowIndex > 0) {
                verifyIndexRecord(lowIndex - 1);
            }
            if (lowIndex < entryCount) {
                verifyIndexRecord(lowIndex);
            }
            return lowIndex;
        }

        private void verifyIndexRecord(long entryIndex) {
            long checksums = readWord(entryIndex, CHECKSUM_WORD);
            if (checksums
                    != combineChecksums(
                            readWord(entryIndex, PREFIX_WORD),
                            readWord(entryIndex, END_OFFSET_WORD),
                            (int) (checksums >>> Integer.SIZE))) {
                throw recordDamage(entryIndex);
            }
        }

        private byte[] copyEntry(long entryIndex) {
            verifyIndexRecord(entryIndex);
            long offset = 0;
            if (entryIndex > 0) {
                verifyIndexRecord(entryIndex - 1);
                offset = readWord(entryIndex - 1, END_OFFSET_WORD);
            }
            int length = (int) (readWord(entryIndex, END_OFFSET_WORD) - offset);
            byte[] entry = new byte[length + Bytes.PADDING_BYTES];
            MemorySegment.copy(entries, JAVA_BYTE, offset, entry, 0, length);
            if (computeChecksum(entry, 0, length)
                    != (int) (readWord(entryIndex, CHECKSUM_WORD) >>> Integer.SIZE)) {
                throw recordDamage(entryIndex);
            }
            return entry;
        }

        /** The task fails even if the job's function catches the exception. */
        private TaskAbortException recordDamage(long entryIndex) {
            isDamaged = true;
            return task.recordIoFailure(
                    new IOException(
                            "the lookup table on disk is damaged: entryIndex=%d has an incorrect checksum"
                                    .formatted(entryIndex)));
        }
    }

    private long readWord(long entryIndex, int wordIndex) {
        return index.getAtIndex(INDEX_WORD, WORDS_PER_ENTRY * entryIndex + wordIndex);
    }

    private static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    /** Returns the entry's checksum in the high half, and the index record's in the low half. */
    private static long combineChecksums(long prefix, long endOffset, int entryChecksum) {
        long indexHash = INDEX_HASHER.hashLongLongLongToLong(prefix, endOffset, entryChecksum);
        return (long) entryChecksum << Integer.SIZE | indexHash >>> Integer.SIZE;
    }

    private static DataOutputStream openFile(Path file) throws IOException {
        return new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), 1 << 16));
    }
}
