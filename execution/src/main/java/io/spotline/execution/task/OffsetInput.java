package io.spotline.execution.task;

import io.spotline.format.codec.Bytes;
import io.spotline.format.partition.PartitionWriter;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PositionRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * Input 0 of a stage that is divided by offset. The position of a record is the number of raw bytes
 * before it, so the size of a task is known from its block headers, and a range needs only the
 * blocks that overlap it.
 *
 * <p>An extract holds those blocks, preceded by the position of the first as 8 bytes.
 */
public final class OffsetInput {
    /** A larger block is mostly one record, and is copied to each range that it overlaps. */
    private static final long MAX_EXTRACTED_BLOCK_BYTES = 1 << 20;

    private final TaskContext task;
    private final InputBlocks blocks;
    private final LongSummaryStatistics blockLengths = new LongSummaryStatistics();
    private final long endPosition;
    private boolean hasBlock;

    /** The position of byte 0 of the current block. */
    private long blockPosition;

    private int firstOffset;

    /** Reads the first block. */
    public OffsetInput(TaskContext task) {
        this.task = task;
        task.openInput(0).forEach(segment -> segment.skipBlocks(blockLengths));
        blocks = new InputBlocks(task, 0);
        hasBlock = blocks.readNextBlock();
        if (task.getTask().getExtractsCount() > 0) {
            firstOffset = Long.BYTES;
            blockPosition = Bytes.getLong(blocks.getBytes(), 0) - firstOffset;
        }
        endPosition = blockPosition + blockLengths.getSum();
    }

    /** Returns the end of the task or of the extract. It is unverified, so only for estimates. */
    public long getEndPosition() {
        return endPosition;
    }

    public boolean hasBlock() {
        return hasBlock;
    }

    public void readNextBlock() {
        blockPosition += blocks.getLength();
        firstOffset = 0;
        hasBlock = blocks.readNextBlock();
    }

    /** Skipped blocks are verified too, because later positions depend on their lengths. */
    public void skipBlocksBefore(long position) {
        while (hasBlock && getBlockEndPosition() <= position) {
            readNextBlock();
        }
    }

    public byte[] getBytes() {
        return blocks.getBytes();
    }

    /** Returns the offset of the block's first record in {@link #getBytes}. */
    public int getFirstOffset() {
        return firstOffset;
    }

    public int getLength() {
        return blocks.getLength();
    }

    /** Returns the position of byte 0 of {@link #getBytes}. */
    public long getBlockPosition() {
        return blockPosition;
    }

    private long getBlockEndPosition() {
        return blockPosition + blocks.getLength();
    }

    /**
     * Writes the extract of each of the consecutive {@code ranges} to its element of {@code files}.
     * Writes nothing, and returns an empty list, if a block is too large.
     */
    public List<PartitionInfo> writeExtracts(List<PositionRange> ranges, List<Path> files)
            throws IOException {
        List<PartitionInfo> extracts = new ArrayList<>();
        if (blockLengths.getMax() <= MAX_EXTRACTED_BLOCK_BYTES) {
            for (int index = 0; index < ranges.size(); index++) {
                extracts.add(writeExtract(ranges.get(index), files.get(index)));
            }
        }
        return extracts;
    }

    private PartitionInfo writeExtract(PositionRange range, Path file) throws IOException {
        skipBlocksBefore(range.getFirst());
        // A reader requests the buckets of its task.
        int bucket = task.getTask().getInputs(0).getFirstBucket();
        try (PartitionWriter writer =
                new PartitionWriter(
                        file,
                        task.getTask().getInputs(0).getBucketCount(),
                        task.getEnvironment().getCompression())) {
            byte[] header = new byte[Long.BYTES];
            Bytes.putLong(header, 0, blockPosition + firstOffset);
            writer.appendRecords(bucket, header, 0, header.length);
            while (hasBlock && blockPosition + firstOffset < range.getEnd()) {
                writer.appendRecords(bucket, getBytes(), firstOffset, getLength() - firstOffset);
                if (getBlockEndPosition() > range.getEnd()) {
                    break;
                }
                readNextBlock();
            }
            return writer.finishFile(0);
        }
    }
}
