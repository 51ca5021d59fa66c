package io.spotline.plan;

import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.SequentialCodec;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.SourceTask;
import io.spotline.protocol.message.TaskSpec;
import java.util.List;

/** Assigns the planned splits of a source to a task. */
public final class SourceSplits {
    private SourceSplits() {}

    /** Returns whether a task with {@code splits} scans them before it takes a slot. */
    public static boolean isSequential(List<InputSplit> splits) {
        return !splits.isEmpty() && splits.getFirst().getRangeBytes() > 0;
    }

    /** Returns whether task {@code taskIndex} starts where the scan of the task before it ends. */
    public static boolean continuesScan(Source source, int taskIndex) {
        if (taskIndex >= source.getTasksCount()) {
            return false;
        }
        List<InputSplit> splits = source.getTasks(taskIndex).getSplitsList();
        return isSequential(splits) && splits.getFirst().getStartOffset() > 0;
    }

    /** Returns whether task {@code taskIndex} can scan while the task before it still does. */
    public static boolean canScanAhead(Source source, int taskIndex) {
        return continuesScan(source, taskIndex)
                && source.getMateGlob().isEmpty()
                && source.getTasks(taskIndex).getSplits(0).getSequentialCodec()
                        == SequentialCodec.SEQUENTIAL_CODEC_GZIP;
    }

    /**
     * Adds the splits of task {@code taskIndex}, and the objects whose headers it compares. {@code
     * spec} must have its range, if any.
     */
    public static void addSplits(Source source, int taskIndex, TaskSpec.Builder spec) {
        spec.addAllSplits(source.getTasks(taskIndex).getSplitsList());
        SourceTask firstTask = source.getTasks(0);
        if (!firstTask.hasFirstObject()) {
            return;
        }
        spec.setFirstObject(firstTask.getFirstObject());
        String firstUri = firstTask.getFirstObject().getUri();
        if (spec.getRange().getFirst() == 0
                && spec.getSplitsList().stream()
                        .anyMatch(
                                split ->
                                        split.getStartOffset() == 0
                                                && split.getUri().equals(firstUri))) {
            source.getTasksList().stream()
                    .flatMap(task -> task.getSplitsList().stream())
                    .filter(split -> split.getStartOffset() == 0 && split.getObjectLength() > 0)
                    .filter(split -> !split.getIndexFile() && !split.getUri().equals(firstUri))
                    .forEach(spec::addLaterObjects);
        }
    }
}
