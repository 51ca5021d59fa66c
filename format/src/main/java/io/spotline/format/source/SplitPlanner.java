package io.spotline.format.source;

import io.spotline.plan.PartitionCounts;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.SourceTask;
import io.spotline.storage.object.IndexFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Divides a source into tasks. The result depends only on the source and its objects. */
public final class SplitPlanner {
    private static final int ESTIMATED_COMPRESSION_RATIO = 4;
    // Opening an object takes about as long as reading this many bytes.
    private static final long OPEN_COST_BYTES = 256 << 10;
    private static final int MAX_CONCURRENT_READ_COUNT = 32;
    private static final int MIN_RANGE_TASK_COUNT = 1024;
    private static final int MIN_BRANCH_RANGE_TASK_COUNT = 8;

    /** Reads the start of an object. Called from several threads, and only for large objects. */
    @FunctionalInterface
    public interface PrefixReader {
        /** Returns the first {@code byteCount} bytes; the object has at least that many. */
        byte[] readPrefix(InputSplit object, int byteCount) throws IOException;
    }

    private record SizedSplit(InputSplit split, long estimatedBytes) {}

    private SplitPlanner() {}

    /**
     * Returns at least one task. Read in order, the tasks cover the objects in order.
     *
     * @param objects the pinned objects in name order; their offsets are ignored. Empty for a range
     *     source, whose tasks have no splits.
     */
    public static List<SourceTask> planTasks(
            Source source, List<InputSplit> objects, PrefixReader prefixReader) throws IOException {
        if (source.getGlob().isEmpty()) {
            return planRangeTasks(source.getRangeCount(), source.getIsInBranch());
        }
        if (source.hasSideFiles()) {
            return List.of(SideFilePlanner.planTask(objects));
        }
        long totalCost = 0;
        for (InputSplit object : objects) {
            totalCost += estimateBytes(object) + OPEN_COST_BYTES;
        }
        int taskCount = PartitionCounts.chooseTaskCount(totalCost, source.getIsInBranch());
        long splitBytes = source.getSplittable() ? totalCost / taskCount + 1 : Long.MAX_VALUE;
        List<InputSplit> markedObjects = markIndexFiles(objects);
        List<SizedSplit> splits = new ArrayList<>();
        try {
            for (List<SizedSplit> objectSplits :
                    splitObjects(markedObjects, splitBytes, prefixReader)) {
                splits.addAll(objectSplits);
            }
        } catch (UncheckedIOException exception) {
            throw new IOException(exception.getMessage(), exception.getCause());
        }
        List<SourceTask> tasks = packSplits(splits, taskCount);
        if (objects.size() > 1) {
            findFirstObject(markedObjects)
                    .ifPresent(
                            object ->
                                    tasks.set(
                                            0,
                                            tasks.getFirst().toBuilder()
                                                    .setFirstObject(object)
                                                    .build()));
        }
        return tasks;
    }

    private static List<InputSplit> markIndexFiles(List<InputSplit> objects) {
        Set<String> uris =
                objects.stream().map(InputSplits::getLogicalUri).collect(Collectors.toSet());
        return objects.stream()
                .map(
                        object ->
                                IndexFiles.isIndexOfInput(InputSplits.getLogicalUri(object), uris)
                                        ? object.toBuilder().setIndexFile(true).build()
                                        : object)
                .toList();
    }

    private static Optional<InputSplit> findFirstObject(List<InputSplit> objects) {
        return objects.stream()
                .filter(object -> object.getObjectLength() > 0 && !object.getIndexFile())
                .findFirst()
                .map(ObjectSplit::extendToWholeObject);
    }

    private static List<SourceTask> planRangeTasks(long rangeCount, boolean isInBranch) {
        // A number often seeds much more data, so even a short range is spread widely.
        long rangeBytes = Math.min(rangeCount, Long.MAX_VALUE / Long.BYTES) * Long.BYTES;
        int maxTaskCount =
                Math.max(
                        isInBranch ? MIN_BRANCH_RANGE_TASK_COUNT : MIN_RANGE_TASK_COUNT,
                        PartitionCounts.chooseTaskCount(rangeBytes, isInBranch));
        int taskCount = Math.clamp(rangeCount, 1, maxTaskCount);
        return Collections.nCopies(
                taskCount,
                SourceTask.newBuilder().setEstimatedBytes(rangeBytes / taskCount).build());
    }

    private static long estimateBytes(InputSplit object) {
        boolean isCompressed = Compression.hasCompressedSuffix(object.getUri());
        return object.getObjectLength() * (isCompressed ? ESTIMATED_COMPRESSION_RATIO : 1);
    }

    private static List<List<SizedSplit>> splitObjects(
            List<InputSplit> objects, long splitBytes, PrefixReader prefixReader) {
        return objects.stream()
                .gather(
                        Gatherers.mapConcurrent(
                                MAX_CONCURRENT_READ_COUNT,
                                object -> splitObject(object, splitBytes, prefixReader)))
                .toList();
    }

    private static List<SizedSplit> splitObject(
            InputSplit object, long splitBytes, PrefixReader prefixReader) {
        long length = object.getObjectLength();
        long estimatedBytes = estimateBytes(object);
        InputSplit.Builder split = object.toBuilder().setStartOffset(0).setEndOffset(length);
        long splitCount = Math.max(1, estimatedBytes / splitBytes);
        if (splitCount > 1) {
            switch (identifyCompression(split.build(), prefixReader)) {
                case GZIP, ZSTD -> splitCount = 1;
                case BGZF -> split.setBgzf(true);
                case NONE -> {}
            }
        }
        List<SizedSplit> splits = new ArrayList<>();
        for (long index = 0; index < splitCount; index++) {
            split.setStartOffset(length * index / splitCount);
            split.setEndOffset(length * (index + 1) / splitCount);
            splits.add(new SizedSplit(split.build(), estimatedBytes / splitCount));
        }
        return splits;
    }

    private static Compression identifyCompression(InputSplit object, PrefixReader prefixReader) {
        try {
            return Compression.identifyCompression(
                    prefixReader.readPrefix(object, Compression.SIGNATURE_BYTES));
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot read " + object.getUri() + ": " + exception.getMessage(), exception);
        }
    }

    /** Cuts the total cost into equal intervals; a split goes to the one that has its midpoint. */
    private static List<SourceTask> packSplits(List<SizedSplit> splits, int maxTaskCount) {
        long totalCost = 0;
        for (SizedSplit split : splits) {
            totalCost += split.estimatedBytes() + OPEN_COST_BYTES;
        }
        long intervalCost = totalCost / maxTaskCount + 1;
        List<SourceTask> tasks = new ArrayList<>();
        SourceTask.Builder task = SourceTask.newBuilder();
        long taskIntervalIndex = 0;
        long precedingCost = 0;
        for (SizedSplit split : splits) {
            long cost = split.estimatedBytes() + OPEN_COST_BYTES;
            long intervalIndex = (precedingCost + cost / 2) / intervalCost;
            if (intervalIndex != taskIntervalIndex && task.getSplitsCount() > 0) {
                tasks.add(task.build());
                task.clear();
            }
            task.addSplits(split.split());
            task.setEstimatedBytes(task.getEstimatedBytes() + split.estimatedBytes());
            taskIntervalIndex = intervalIndex;
            precedingCost += cost;
        }
        tasks.add(task.build());
        return tasks;
    }
}
