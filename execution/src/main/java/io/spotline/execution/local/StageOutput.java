package io.spotline.execution.local;

import io.spotline.format.partition.PartitionFile;
import io.spotline.plan.StageLayouts.InputShape;
import io.spotline.protocol.message.InputRange;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The partition files of a finished stage: mapped, deleted, and freed on {@link #close}. */
final class StageOutput implements AutoCloseable {
    private final InputShape shape;
    private final Arena arena = Arena.ofShared();
    private final List<MemorySegment> contents = new ArrayList<>();
    private final List<PartitionFile> indexes = new ArrayList<>();

    StageOutput(InputShape shape) {
        this.shape = shape;
    }

    InputShape getShape() {
        return shape;
    }

    void addPartition(Path file) throws IOException {
        contents.add(PartitionFile.mapFile(file, arena));
        indexes.add(PartitionFile.readIndex(contents.getLast()));
        Files.delete(file);
    }

    List<MemorySegment> sliceRange(InputRange range) {
        List<MemorySegment> segments = new ArrayList<>();
        for (int index = range.getFirstPartition(); index < range.getEndPartition(); index++) {
            segments.add(
                    indexes.get(index)
                            .sliceBuckets(
                                    contents.get(index),
                                    range.getFirstBucket(),
                                    range.getEndBucket()));
        }
        return segments;
    }

    @Override
    public void close() {
        arena.close();
    }
}
