package io.spotline.worker.shuffle;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import io.spotline.format.partition.BlockFormat;
import io.spotline.format.partition.CorruptPartitionException;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.disk.FileSlice;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds the slices of one input: in pooled memory while the budget has room, and in a spill file
 * beyond it. Only an input that exceeds the budget maps files. Thread-safe for distinct extents.
 */
final class FetchBuffer {
    private static final long SHARED_PAGE_BYTES = 128 << 10;
    // Bounds the mappings of one input far below the kernel's limit of 65,530 per process.
    private static final long MIN_MAPPED_SLICE_BYTES = 4 << 20;
    private static final Extent EMPTY_EXTENT = new Extent(MemorySegment.ofArray(new byte[0]), 0, 0);

    private final MemoryPool pool;
    private final DataDirectory directory;
    private final int sliceCount;
    private final List<MemorySegment> allocations = new ArrayList<>();
    private MemorySegment unusedMemory = MemorySegment.NULL;
    private @Nullable FileChannel spillChannel;
    private @Nullable Arena mappingArena;
    private long spillBytes;

    /** The space of one slice: {@code memory}, or else a range of the spill file. */
    record Extent(@Nullable MemorySegment memory, long spillOffset, long length) {}

    FetchBuffer(MemoryPool pool, DataDirectory directory, int sliceCount) {
        this.sliceCount = sliceCount;
        this.pool = pool;
        this.directory = directory;
    }

    synchronized Extent allocateExtent(long length) {
        if (length == 0) {
            return EMPTY_EXTENT;
        }
        MemorySegment memory = allocateMemory(length);
        if (memory != null) {
            return new Extent(memory, 0, length);
        }
        spillBytes += length;
        return new Extent(null, spillBytes - length, length);
    }

    private synchronized @Nullable MemorySegment allocateMemory(long length) {
        if (length > unusedMemory.byteSize()) {
            boolean isSmall = length < SHARED_PAGE_BYTES / 4;
            MemorySegment memory =
                    pool.allocateMemory(
                            isSmall ? Math.min(SHARED_PAGE_BYTES, length * sliceCount) : length);
            if (memory == null) {
                return null;
            }
            allocations.add(memory);
            if (!isSmall) {
                return memory;
            }
            unusedMemory = memory;
        }
        MemorySegment memory = unusedMemory.asSlice(0, length);
        unusedMemory = unusedMemory.asSlice(length);
        return memory;
    }

    /** Moves {@code length} bytes from {@code source} to {@code extentOffset}. */
    void writeBytes(Extent extent, long extentOffset, ByteBuf source, int length)
            throws IOException {
        if (extent.memory() != null) {
            source.readBytes(extent.memory().asSlice(extentOffset, length).asByteBuffer());
            return;
        }
        for (ByteBuffer part : source.readSlice(length).nioBuffers()) {
            int partBytes = part.remaining();
            writeSpill(part, extent.spillOffset() + extentOffset);
            extentOffset += partBytes;
        }
    }

    private void writeSpill(ByteBuffer source, long spillOffset) throws IOException {
        FileChannel channel = openSpillChannel();
        for (long position = spillOffset; source.hasRemaining(); ) {
            position += channel.write(source, position);
        }
    }

    /**
     * Reads and verifies a slice of a local file.
     *
     * @throws CorruptPartitionException if that file is at fault, and not the spill file
     */
    Extent readLocalSlice(FileSlice slice) throws IOException {
        long length = slice.length();
        if (length == 0) {
            return EMPTY_EXTENT;
        }
        MemorySegment memory = allocateMemory(length);
        boolean isSpilled = memory == null && length < MIN_MAPPED_SLICE_BYTES;
        try {
            if (memory == null && !isSpilled) {
                memory = slice.mapSlice(getMappingArena());
            } else {
                memory = memory != null ? memory : MemorySegment.ofArray(new byte[(int) length]);
                slice.readFully(0, memory.asByteBuffer());
            }
            BlockFormat.verifyBlocks(memory);
        } catch (IOException | InternalError e) {
            throw new CorruptPartitionException("The local file is invalid: " + e, e);
        }
        if (!isSpilled) {
            return new Extent(memory, 0, length);
        }
        long spillOffset;
        synchronized (this) {
            spillOffset = spillBytes;
            spillBytes += length;
        }
        writeSpill(memory.asByteBuffer(), spillOffset);
        return new Extent(null, spillOffset, length);
    }

    /** Throws {@link CorruptPartitionException} unless {@code extent} holds valid blocks. */
    void verifyExtent(Extent extent) throws IOException {
        if (extent.memory() != null) {
            BlockFormat.verifyBlocks(extent.memory());
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            BlockFormat.verifyBlocks(mapSpill(extent.spillOffset(), extent.length(), arena));
        }
    }

    /** Returns the contents of {@code extents}, which are valid until {@link #releaseBuffer}. */
    synchronized List<MemorySegment> getSegments(List<Extent> extents) throws IOException {
        MemorySegment spill =
                spillChannel == null
                        ? MemorySegment.NULL
                        : mapSpill(0, spillChannel.size(), getMappingArena());
        return extents.stream()
                .map(
                        extent ->
                                extent.memory() != null
                                        ? extent.memory()
                                        : spill.asSlice(extent.spillOffset(), extent.length()))
                .toList();
    }

    private MemorySegment mapSpill(long offset, long length, Arena arena) throws IOException {
        return openSpillChannel().map(FileChannel.MapMode.READ_ONLY, offset, length, arena);
    }

    private synchronized FileChannel openSpillChannel() throws IOException {
        if (spillChannel == null) {
            spillChannel =
                    FileChannel.open(
                            directory.allocatePath("fetch", ".spill"),
                            CREATE_NEW,
                            READ,
                            WRITE,
                            DELETE_ON_CLOSE);
        }
        return spillChannel;
    }

    @SuppressWarnings("MustBeClosedChecker") // releaseBuffer closes the arena.
    private synchronized Arena getMappingArena() {
        if (mappingArena == null) {
            mappingArena = Arena.ofShared();
        }
        return mappingArena;
    }

    synchronized long getSpillBytes() {
        return spillBytes;
    }

    /** Returns whether {@link #releaseBuffer} can block. */
    synchronized boolean usesFiles() {
        return spillChannel != null || mappingArena != null;
    }

    synchronized void releaseBuffer() throws IOException {
        allocations.forEach(pool::freeMemory);
        allocations.clear();
        if (mappingArena != null) {
            mappingArena.close();
        }
        if (spillChannel != null) {
            spillChannel.close();
        }
    }
}
