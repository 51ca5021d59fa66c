package io.spotline.execution.task;

import io.spotline.execution.CorruptInputException;
import io.spotline.format.codec.Bytes;
import io.spotline.format.column.Schema;
import io.spotline.format.partition.BlockReader;
import io.spotline.format.partition.CorruptPartitionException;
import java.lang.foreign.MemorySegment;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A {@link BlockReader} that polls for cancellation and aborts the task on a corrupt block. */
public final class SegmentReader {
    private static final int SPILL_INPUT_INDEX = -1;

    private final TaskContext context;
    private final int inputIndex;
    private final int segmentIndex;
    private final BlockReader blocks;

    /** Reads a piece, or a part of a spill file. */
    public SegmentReader(TaskContext context, MemorySegment segment) {
        this(context, segment, SPILL_INPUT_INDEX, 0);
    }

    SegmentReader(TaskContext context, MemorySegment segment, int inputIndex, int segmentIndex) {
        this.context = context;
        this.inputIndex = inputIndex;
        this.segmentIndex = segmentIndex;
        try {
            this.blocks = new BlockReader(segment);
        } catch (CorruptPartitionException exception) {
            throw recordCorruption(exception);
        }
    }

    public boolean hasBlock() {
        return blocks.hasBlock();
    }

    public boolean hasBlockOf(int bucketIndex) {
        return blocks.hasBlock() && blocks.getBucketIndex() == bucketIndex;
    }

    /** Detects a corrupt bucket index, which hides its block from {@link #hasBlockOf}. */
    public void checkFullyRead() {
        if (blocks.hasBlock()) {
            throw recordCorruption(
                    new CorruptPartitionException(
                            "A block has the unexpected bucketIndex=" + blocks.getBucketIndex()));
        }
    }

    public void skipBucketsBefore(int bucketIndex) {
        try {
            while (blocks.hasBlock() && blocks.getBucketIndex() < bucketIndex) {
                blocks.skipBlock();
            }
        } catch (CorruptPartitionException exception) {
            throw recordCorruption(exception);
        }
    }

    /** Skips all remaining blocks without verifying them, and passes on their raw lengths. */
    public void skipBlocks(IntConsumer lengthConsumer) {
        try {
            while (blocks.hasBlock()) {
                lengthConsumer.accept(blocks.getRawLength());
                blocks.skipBlock();
            }
        } catch (CorruptPartitionException exception) {
            throw recordCorruption(exception);
        }
    }

    /** See {@link BlockReader#sumRawLengths}. */
    public long sumRawLengths(int bucketIndex) {
        try {
            return blocks.sumRawLengths(bucketIndex);
        } catch (CorruptPartitionException exception) {
            throw recordCorruption(exception);
        }
    }

    /** See {@link BlockReader#findSchema}. */
    public @Nullable Schema findSchema() {
        return blocks.findSchema();
    }

    public int getRawLength() {
        return blocks.getRawLength();
    }

    public void readBlock(byte[] target, int targetOffset) {
        context.checkCancellation();
        try {
            blocks.readBlock(target, targetOffset);
        } catch (CorruptPartitionException exception) {
            throw recordCorruption(exception);
        }
    }

    /** Reads the block into {@code buffer} or, if that lacks room and padding, a larger array. */
    public byte[] readBlock(byte[] buffer) {
        int capacity = getRawLength() + Bytes.PADDING_BYTES;
        byte[] target =
                buffer.length >= capacity ? buffer : new byte[capacity + getRawLength() / 4];
        readBlock(target, 0);
        return target;
    }

    private TaskAbortException recordCorruption(CorruptPartitionException cause) {
        return context.recordIoFailure(
                inputIndex == SPILL_INPUT_INDEX
                        ? cause
                        : new CorruptInputException(inputIndex, segmentIndex, cause));
    }
}
