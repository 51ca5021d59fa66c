package io.spotline.plan;

import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.PackedFile;
import io.spotline.protocol.message.PackedTasks;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.SourceTask;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Converts {@code Source.packed_tasks}, which has one entry per file, to {@code Source.tasks}. The
 * public methods accept a source in either form.
 *
 * <p>Stored jobs depend on the arithmetic here: another result needs another field of {@code
 * PackedTasks}. See journal/bugs/plan-grows-with-splits.md.
 */
public final class SourceTasks {
    /** Opening an object takes about as long as reading this many bytes. */
    public static final long OPEN_COST_BYTES = 256 << 10;

    @FunctionalInterface
    private interface SplitVisitor {
        void visitSplit(int fileIndex, long splitIndex, int taskIndex);
    }

    private SourceTasks() {}

    /**
     * Returns the tasks of {@code source} for {@code files}, whose total cost is cut into {@code
     * intervalCount} equal intervals.
     */
    public static PackedTasks.Builder packFiles(
            Source source, List<PackedFile> files, int intervalCount) {
        PackedTasks.Builder tasks = PackedTasks.newBuilder();
        long totalCost = 0;
        for (PackedFile file : files) {
            totalCost += file.getSplitCount() * getSplitCost(file);
            tasks.addFiles(file.toBuilder().setObject(omitUris(source, file.getObject())));
        }
        tasks.setIntervalCost(totalCost / intervalCount + 1);
        return tasks.setTaskCount(visitSplits(tasks.build(), (_, _, _) -> {}));
    }

    /** Returns {@code source} with {@code tasks}, and without {@code packed_tasks}. */
    public static Source unpackTasks(Source source) {
        if (!source.hasPackedTasks()) {
            return source;
        }
        PackedTasks packed = source.getPackedTasks();
        List<PackedFile> files = listPackedFiles(source);
        List<SourceTask.Builder> tasks = new ArrayList<>();
        while (tasks.size() < packed.getTaskCount()) {
            tasks.add(SourceTask.newBuilder());
        }
        visitSplits(
                packed,
                (fileIndex, splitIndex, taskIndex) -> {
                    PackedFile file = files.get(fileIndex);
                    SourceTask.Builder task = tasks.get(taskIndex);
                    task.addAllSplits(appendMate(createSplit(file, splitIndex)))
                            .setEstimatedBytes(task.getEstimatedBytes() + file.getSplitBytes());
                });
        if (packed.hasFirstObject()) {
            tasks.getFirst().setFirstObject(packed.getFirstObject());
        }
        Source.Builder unpacked = source.toBuilder().clearPackedTasks();
        tasks.forEach(unpacked::addTasks);
        return unpacked.build();
    }

    /** Returns {@code source} without its tasks in either form. */
    public static Source removeTasks(Source source) {
        return source.toBuilder().clearTasks().clearPackedTasks().build();
    }

    public static int countTasks(Source source) {
        return source.getTasksCount() + source.getPackedTasks().getTaskCount();
    }

    /** Returns the number of splits, with those of mates, that {@link #unpackTasks} creates. */
    public static long countPackedSplits(Source source) {
        return source.getPackedTasks().getFilesList().stream()
                .mapToLong(file -> file.getSplitCount() * (file.getObject().hasMate() ? 2 : 1))
                .sum();
    }

    /** Returns the sum of {@code SourceTask.estimated_bytes}. */
    public static long sumEstimatedBytes(Source source) {
        return source.getTasksList().stream().mapToLong(SourceTask::getEstimatedBytes).sum()
                + source.getPackedTasks().getFilesList().stream()
                        .mapToLong(file -> file.getSplitCount() * file.getSplitBytes())
                        .sum();
    }

    /**
     * Returns at least one split of each file and mate, in the order of the tasks. Their offsets
     * are unspecified.
     */
    public static Stream<InputSplit> streamFiles(Source source) {
        return Stream.concat(
                source.getTasksList().stream().flatMap(task -> task.getSplitsList().stream()),
                listPackedFiles(source).stream()
                        .flatMap(file -> appendMate(file.getObject()).stream()));
    }

    /** Returns the files of {@code packed_tasks}, with all their URIs. */
    public static List<PackedFile> listPackedFiles(Source source) {
        return source.getPackedTasks().getFilesList().stream()
                .map(
                        file ->
                                file.toBuilder()
                                        .setObject(restoreUris(source, file.getObject()))
                                        .build())
                .toList();
    }

    /** Returns {@code split} as a task lists it: followed by the same fraction of its mate. */
    public static List<InputSplit> appendMate(InputSplit split) {
        if (!split.hasMate()) {
            return List.of(split);
        }
        InputSplit.Builder mate = split.getMate().toBuilder().setIsMate(true);
        if (split.getRangeBytes() > 0) {
            double ratio = (double) mate.getObjectLength() / split.getObjectLength();
            mate.setRangeBytes(split.getRangeBytes())
                    .setStartOffset((long) Math.ceil(ratio * split.getStartOffset()))
                    .setEndOffset(Math.round(ratio * split.getEndOffset()));
        }
        return List.of(split.toBuilder().clearMate().build(), mate.build());
    }

    private static InputSplit omitUris(Source source, InputSplit object) {
        InputSplit.Builder result = object.toBuilder();
        if (object.getUri().equals(source.getGlob())) {
            result.clearUri();
        }
        if (object.hasMate() && object.getMate().getUri().equals(source.getMateGlob())) {
            result.getMateBuilder().clearUri();
        }
        return result.build();
    }

    private static InputSplit restoreUris(Source source, InputSplit object) {
        InputSplit.Builder result = object.toBuilder();
        if (object.getUri().isEmpty()) {
            result.setUri(source.getGlob());
        }
        if (object.hasMate() && object.getMate().getUri().isEmpty()) {
            result.getMateBuilder().setUri(source.getMateGlob());
        }
        return result.build();
    }

    private static long getSplitCost(PackedFile file) {
        return file.getSplitBytes() + OPEN_COST_BYTES;
    }

    /**
     * Returns the task count, which is at least 1. A split goes to the interval that has its
     * midpoint. A sequential split has a task of its own, so that no file waits for the scan of
     * another.
     */
    private static int visitSplits(PackedTasks tasks, SplitVisitor visitor) {
        int taskIndex = 0;
        long precedingCost = 0;
        long previousIntervalIndex = 0;
        boolean wasSequential = false;
        for (int fileIndex = 0; fileIndex < tasks.getFilesCount(); fileIndex++) {
            PackedFile file = tasks.getFiles(fileIndex);
            long cost = getSplitCost(file);
            boolean isSequential = file.getObject().getRangeBytes() > 0;
            for (long splitIndex = 0; splitIndex < file.getSplitCount(); splitIndex++) {
                long intervalIndex = (precedingCost + cost / 2) / tasks.getIntervalCost();
                if (precedingCost > 0
                        && (intervalIndex != previousIntervalIndex
                                || isSequential
                                || wasSequential)) {
                    taskIndex++;
                }
                visitor.visitSplit(fileIndex, splitIndex, taskIndex);
                previousIntervalIndex = intervalIndex;
                wasSequential = isSequential;
                precedingCost += cost;
            }
        }
        return taskIndex + 1;
    }

    /** A sequential split starts at a multiple of {@code range_bytes}. */
    private static InputSplit createSplit(PackedFile file, long splitIndex) {
        InputSplit object = file.getObject();
        long unitBytes = Math.max(1, object.getRangeBytes());
        long unitCount = object.getObjectLength() / unitBytes;
        long splitCount = file.getSplitCount();
        InputSplit.Builder split =
                object.toBuilder().setStartOffset(unitCount * splitIndex / splitCount * unitBytes);
        if (splitIndex + 1 < splitCount) {
            split.setEndOffset(unitCount * (splitIndex + 1) / splitCount * unitBytes);
        }
        return split.build();
    }
}
