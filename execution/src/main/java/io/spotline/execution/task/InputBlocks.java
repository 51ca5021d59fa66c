package io.spotline.execution.task;

import io.spotline.protocol.message.InputRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the blocks of one input in stored order: by partition, then by bucket, then by run.
 * The sequence of their bytes therefore does not depend on where runs and stripes end.
 */
public final class InputBlocks {
    private final List<SegmentReader> segments;
    private final int @Nullable [] taskIndexes;
    private final InputRange range;

    // The segments of the current partition, and the current one among them.
    private int firstIndex;
    private int endIndex;
    private int segmentIndex;

    private int bucket;
    private byte[] bytes = new byte[0];
    private int length;

    public InputBlocks(TaskContext task, int inputIndex) {
        segments = task.openInput(inputIndex);
        taskIndexes = task.getEnvironment().getSegmentTaskIndexes(inputIndex);
        range = task.getTask().getInputs(inputIndex);
        bucket = range.getEndBucket();
    }

    /** Reads and verifies the next block. Returns false after the last one. */
    public boolean readNextBlock() {
        SegmentReader segment = findNextSegment();
        if (segment == null) {
            return false;
        }
        length = segment.getRawLength();
        bytes = segment.readBlock(bytes);
        return true;
    }

    private @Nullable SegmentReader findNextSegment() {
        while (segmentIndex < endIndex || startNextPass()) {
            SegmentReader segment = segments.get(segmentIndex);
            if (taskIndexes == null ? segment.hasBlock() : segment.hasBlockOf(bucket)) {
                return segment;
            }
            segmentIndex++;
        }
        return null;
    }

    /** Moves to the next bucket of the current partition, or else to the next partition. */
    private boolean startNextPass() {
        if (taskIndexes == null || ++bucket >= range.getEndBucket()) {
            segments.subList(firstIndex, endIndex).forEach(SegmentReader::checkFullyRead);
            firstIndex = endIndex;
            while (endIndex < segments.size()
                    && (taskIndexes == null || taskIndexes[endIndex] == taskIndexes[firstIndex])) {
                endIndex++;
            }
            bucket = range.getFirstBucket();
        }
        segmentIndex = firstIndex;
        return firstIndex < endIndex;
    }

    /** Returns the current block, with padding. The next block overwrites it. */
    public byte[] getBytes() {
        return bytes;
    }

    public int getLength() {
        return length;
    }
}
