package io.spotline.execution.division;

import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.column.Schema;
import io.spotline.format.partition.PartitionWriter;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PositionRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the entries of some key ranges out of a fetched shuffle input. Another attempt then reads
 * one file from this worker, instead of whole buckets from every holder.
 */
public final class InputExtractor {
    private final EntryLayout layout;
    private final List<PositionRange> ranges;
    private final List<PartitionWriter> writers = new ArrayList<>();
    private boolean hasSchema;

    private InputExtractor(EntryLayout layout, List<PositionRange> ranges) {
        this.layout = layout;
        this.ranges = ranges;
    }

    /**
     * Writes the entries of each of the consecutive {@code ranges} to its element of {@code files}.
     * Each bucket keeps the order of its entries.
     */
    public static List<PartitionInfo> extractRanges(
            TaskContext task,
            int inputIndex,
            EntryLayout layout,
            List<PositionRange> ranges,
            List<Path> files)
            throws IOException {
        InputRange input =
                Positions.restrictBuckets(
                        task.getTask().getInputs(inputIndex),
                        Positions.createRange(
                                ranges.getFirst().getFirst(), ranges.getLast().getEnd()));
        InputExtractor extractor = new InputExtractor(layout, ranges);
        for (Path file : files) {
            extractor.writers.add(
                    task.registerResource(
                            new PartitionWriter(
                                    file,
                                    input.getBucketCount(),
                                    task.getEnvironment().getCompression())));
        }
        List<SegmentReader> segments = task.openInput(inputIndex);
        segments.forEach(segment -> segment.skipBucketsBefore(input.getFirstBucket()));
        byte[] block = new byte[0];
        for (int bucket = input.getFirstBucket(); bucket < input.getEndBucket(); bucket++) {
            for (SegmentReader segment : segments) {
                while (segment.hasBlockOf(bucket)) {
                    int length = segment.getRawLength();
                    block = segment.readBlock(block);
                    extractor.adoptSchema(segment.findSchema());
                    extractor.copyEntries(bucket, block, length);
                }
            }
        }
        List<PartitionInfo> results = new ArrayList<>();
        for (PartitionWriter writer : extractor.writers) {
            results.add(writer.finishFile(0));
        }
        return results;
    }

    private void adoptSchema(@Nullable Schema schema) {
        if (!hasSchema && schema != null) {
            hasSchema = true;
            writers.forEach(writer -> writer.setSchema(schema));
        }
    }

    private void copyEntries(int bucket, byte[] block, int length) throws IOException {
        for (int offset = 0, endOffset; offset < length; offset = endOffset) {
            endOffset = EntryLayout.findEnd(block, offset);
            long position = Positions.computeKeyPosition(layout.readPrefix(block, offset));
            int index = ranges.size() - 1;
            while (index >= 0 && position < ranges.get(index).getFirst()) {
                index--;
            }
            if (index >= 0 && position < ranges.get(index).getEnd()) {
                writers.get(index).appendRecords(bucket, block, offset, endOffset - offset);
            }
        }
    }
}
