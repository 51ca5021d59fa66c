package io.spotline.format.source;

import io.spotline.plan.PartitionCounts;
import io.spotline.plan.SourceTasks;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.PackedFile;
import io.spotline.protocol.message.PackedTasks;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.SourceTask;
import io.spotline.storage.object.IndexFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Divides a source into tasks. The result depends only on the source and its objects. */
public final class SplitPlanner {
    private static final int ESTIMATED_COMPRESSION_RATIO = 4;
    private static final int MAX_CONCURRENT_READ_COUNT = 32;
    private static final int MIN_RANGE_TASK_COUNT = 1024;
    private static final int MIN_BRANCH_RANGE_TASK_COUNT = 8;
    // The stored bytes between two access points. See journal/gzip-splits.md.
    private static final long SEQUENTIAL_RANGE_BYTES = 16 << 20;
    // Beyond this many ranges, a file's tasks grow with the square root, which bounds the plan.
    private static final int UNPACKED_RANGE_COUNT = 64;
    private static final int ZSTD_PROBE_BYTES = 1 << 20;

    /** Reads the start of an object. Called from several threads, and only for large objects. */
    @FunctionalInterface
    public interface PrefixReader {
        /** Returns the first {@code byteCount} bytes; the object has at least that many. */
        byte[] readPrefix(InputSplit object, int byteCount) throws IOException;
    }

    private SplitPlanner() {}

    /** Returns the tasks of {@link #planSource}: at least one, which cover the objects in order. */
    public static List<SourceTask> planTasks(
            Source source, List<InputSplit> objects, PrefixReader prefixReader) throws IOException {
        return SourceTasks.unpackTasks(planSource(source, objects, prefixReader)).getTasksList();
    }

    /**
     * Returns {@code source} with its tasks, which are packed except for ranges and side files.
     *
     * @param objects the pinned objects in name order; their offsets are ignored. Empty for a range
     *     source, whose tasks have no splits. For pairs, the result of {@link
     *     MateFiles#assignMates}.
     */
    public static Source planSource(
            Source source, List<InputSplit> objects, PrefixReader prefixReader) throws IOException {
        Source.Builder planned = SourceTasks.removeTasks(source).toBuilder();
        if (source.getGlob().isEmpty()) {
            return planned.addAllTasks(
                            planRangeTasks(source.getRangeCount(), source.getIsInBranch()))
                    .build();
        }
        if (source.hasSideFiles()) {
            return planned.addTasks(SideFilePlanner.planTask(objects)).build();
        }
        long totalCost = 0;
        for (InputSplit object : objects) {
            totalCost += estimateBytes(object) + SourceTasks.OPEN_COST_BYTES;
        }
        int taskCount = PartitionCounts.chooseTaskCount(totalCost, source.getIsInBranch());
        List<InputSplit> markedObjects = markIndexFiles(objects);
        PackedTasks.Builder tasks;
        do {
            List<PackedFile> files =
                    splitObjects(source, markedObjects, totalCost / taskCount + 1, prefixReader);
            tasks = SourceTasks.packFiles(source, files, taskCount);
            taskCount /= 2;
            // Sequential splits share no task, which can give more tasks than intended.
        } while (tasks.getTaskCount() > PartitionCounts.MAX_TASK_COUNT);
        if (objects.size() > 1 && source.getMateGlob().isEmpty()) {
            findFirstObject(markedObjects).ifPresent(tasks::setFirstObject);
        }
        return planned.setPackedTasks(tasks).build();
    }

    static List<InputSplit> markIndexFiles(List<InputSplit> objects) {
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
        return object.getObjectLength() * (isCompressed ? ESTIMATED_COMPRESSION_RATIO : 1)
                + (object.hasMate() ? estimateBytes(object.getMate()) : 0);
    }

    private static List<PackedFile> splitObjects(
            Source source, List<InputSplit> objects, long splitBytes, PrefixReader prefixReader)
            throws IOException {
        try {
            // A thread for the one file of each of 100,000 branches would take seconds.
            if (objects.size() == 1) {
                return List.of(splitObject(source, objects.getFirst(), splitBytes, prefixReader));
            }
            return objects.stream()
                    .gather(
                            Gatherers.mapConcurrent(
                                    MAX_CONCURRENT_READ_COUNT,
                                    object ->
                                            splitObject(source, object, splitBytes, prefixReader)))
                    .toList();
        } catch (UncheckedIOException exception) {
            throw new IOException(exception.getMessage(), exception.getCause());
        }
    }

    private static PackedFile splitObject(
            Source source, InputSplit object, long splitBytes, PrefixReader prefixReader) {
        InputSplit whole = ObjectSplit.extendToWholeObject(object);
        long splitCount = estimateBytes(object) / splitBytes;
        long rangeCount = object.getObjectLength() / SEQUENTIAL_RANGE_BYTES;
        if (splitCount < 2
                || !(source.getSplittable() || (source.getHasRecordScanner() && rangeCount > 1))) {
            return divideObject(whole, 1);
        }
        Compression compression = identifyCompression(whole, prefixReader);
        if (source.getSplittable()
                && (compression == Compression.NONE || compression == Compression.BGZF)) {
            return divideObject(
                    whole.toBuilder().setBgzf(compression == Compression.BGZF).build(), splitCount);
        }
        if (rangeCount < 2 || !hasAccessPoints(whole, compression, prefixReader)) {
            return divideObject(whole, 1);
        }
        InputSplit.Builder sequential =
                whole.toBuilder()
                        .setRangeBytes(SEQUENTIAL_RANGE_BYTES)
                        .setSequentialCodec(compression.getSequentialCodec());
        if (whole.hasMate()) {
            Compression mateCompression = identifyCompression(whole.getMate(), prefixReader);
            if (!hasAccessPoints(whole.getMate(), mateCompression, prefixReader)) {
                return divideObject(whole, 1);
            }
            sequential.getMateBuilder().setSequentialCodec(mateCompression.getSequentialCodec());
        }
        return divideObject(
                sequential.build(),
                Math.min(
                        Math.min(splitCount, rangeCount),
                        (long) Math.sqrt((double) UNPACKED_RANGE_COUNT * rangeCount)));
    }

    private static PackedFile divideObject(InputSplit object, long splitCount) {
        return PackedFile.newBuilder()
                .setObject(object)
                .setSplitCount(splitCount)
                .setSplitBytes(estimateBytes(object) / splitCount)
                .build();
    }

    private static Compression identifyCompression(InputSplit object, PrefixReader prefixReader) {
        return Compression.identifyCompression(
                readPrefix(object, Compression.SIGNATURE_BYTES, prefixReader));
    }

    private static boolean hasAccessPoints(
            InputSplit object, Compression compression, PrefixReader prefixReader) {
        return compression != Compression.ZSTD
                || ZstdDecoder.hasSeveralFrames(
                        readPrefix(object, ZSTD_PROBE_BYTES, prefixReader),
                        object.getObjectLength());
    }

    private static byte[] readPrefix(InputSplit object, int byteCount, PrefixReader prefixReader) {
        if (object.getObjectLength() == 0) {
            return new byte[0];
        }
        try {
            return prefixReader.readPrefix(
                    object, (int) Math.min(byteCount, object.getObjectLength()));
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot read " + object.getUri() + ": " + exception.getMessage(), exception);
        }
    }
}
