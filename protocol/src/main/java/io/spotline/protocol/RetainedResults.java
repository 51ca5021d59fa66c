package io.spotline.protocol;

import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageResult;
import java.util.OptionalInt;

/** Reads the results that ended jobs retain and resumed jobs take over; see metadata.proto. */
public final class RetainedResults {
    private RetainedResults() {}

    /** Returns the index of the task that wrote file {@code fileIndex}. */
    public static int getTaskIndex(StageCompleted completion, int fileIndex) {
        return completion.getTaskIndexesCount() == 0
                ? fileIndex
                : completion.getTaskIndexes(fileIndex);
    }

    /** Returns whether file {@code fileIndex} is one of several of its task. */
    public static boolean isRun(StageCompleted completion, int fileIndex) {
        return completion.getTaskIndexesCount() > 0
                && (completion.getFirstPositions(fileIndex) > 0
                        || (fileIndex + 1 < completion.getTaskIndexesCount()
                                && completion.getFirstPositions(fileIndex + 1) > 0));
    }

    public static String formatObjectUri(String prefixUri, int taskIndex, long objectId) {
        return prefixUri + taskIndex + "-" + Identifiers.formatId(objectId);
    }

    /** Returns the prefix of the objects that are uploaded after a job's end. */
    public static String formatCopyPrefix(String checkpointUri, int stageIndex) {
        return checkpointUri + "/" + stageIndex + "/copy-";
    }

    public static long countStoredFiles(StageResult result) {
        return result.getStoredFiles().getObjectIdsList().stream().filter(id -> id != 0).count();
    }

    /** Returns whether the store has all partitions of a stage that is not a sink. */
    public static boolean isSaved(StageResult result) {
        return result.hasCompletion()
                && countStoredFiles(result) == result.getCompletion().getDigestsCount();
    }

    public static boolean isSink(Stage plan) {
        return plan.getOutputKind() == OutputKind.OUTPUT_KIND_SINK;
    }

    /**
     * Returns the stage that writes the segments of {@code stage}, if that is a {@code FileSink}'s
     * sink.
     */
    public static OptionalInt findSegmentStage(Stage stage, StageGraph graph) {
        return stage.getInputsList().stream()
                .mapToInt(StageInput::getStageIndex)
                .filter(index -> graph.getStages(index).getWritesSegments())
                .findFirst();
    }

    /** Returns the stage's compute time, in which a command counts once for each of its cores. */
    public static long sumSlotMicros(Stage plan, StageCompleted completion) {
        int coreCount =
                completion.getCoreCount() > 0
                        ? completion.getCoreCount()
                        : Math.max(1, plan.getCommandResources().getCoreCount());
        return coreCount
                * completion.getComputeMicrosList().stream().mapToLong(Long::longValue).sum();
    }
}
