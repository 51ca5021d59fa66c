package io.spotline.execution.task;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.spotline.format.partition.BlockWriter;
import io.spotline.format.partition.Compression;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A temporary file with runs of checksummed blocks: written first, then read repeatedly. */
public final class SpillFile implements Closeable {
    private final TaskContext context;
    private final Path file;
    private final FileChannel channel;
    private final Arena arena = Arena.ofShared(); // A function's own threads can spill too.
    private final List<Long> runEndOffsets = new ArrayList<>();
    private @Nullable BlockWriter writer;
    private MemorySegment content = MemorySegment.NULL;

    /** A merge holds one block per run, so blocks are a small fraction of the memory budget. */
    public SpillFile(TaskContext context) {
        this.context = context;
        try {
            // The file keeps its name, so that the worker can count it against the disk budget.
            file = context.createScratchFile();
            channel = FileChannel.open(file, READ, WRITE);
        } catch (IOException exception) {
            throw context.recordIoFailure(exception);
        }
        long budgetBytes = context.getEnvironment().getMemoryBudgetBytes();
        writer =
                new BlockWriter(
                        channel, Compression.NONE, Math.clamp(budgetBytes >> 12, 1024, 64 << 10));
        context.registerResource(this);
    }

    public void appendRecords(int bucketIndex, byte[] source, int offset, int length) {
        try {
            getWriter().appendRecords(bucketIndex, source, offset, length);
        } catch (IOException exception) {
            throw context.recordIoFailure(exception);
        }
    }

    public void endRun() {
        context.checkCancellation();
        try {
            runEndOffsets.add(getWriter().flushBlocks());
        } catch (IOException exception) {
            throw context.recordIoFailure(exception);
        }
    }

    /** Returns a new reader for each run. The first call ends the writing. */
    public List<SegmentReader> openRuns() {
        if (writer != null) {
            writer = null;
            long length = runEndOffsets.getLast();
            context.getResult().setSpilledBytes(context.getResult().getSpilledBytes() + length);
            try {
                content = channel.map(FileChannel.MapMode.READ_ONLY, 0, length, arena);
            } catch (IOException exception) {
                throw context.recordIoFailure(exception);
            }
        }
        List<SegmentReader> readers = new ArrayList<>();
        long offset = 0;
        for (long endOffset : runEndOffsets) {
            readers.add(new SegmentReader(context, content.asSlice(offset, endOffset - offset)));
            offset = endOffset;
        }
        return readers;
    }

    /** Deletes the file. Idempotent. */
    @Override
    public void close() {
        if (arena.scope().isAlive()) {
            arena.close();
        }
        try {
            channel.close();
            Files.deleteIfExists(file);
        } catch (IOException exception) {
            context.recordIoFailure(exception);
        }
    }

    private BlockWriter getWriter() {
        if (writer == null) {
            throw new IllegalStateException("The spill file is already being read");
        }
        return writer;
    }
}
