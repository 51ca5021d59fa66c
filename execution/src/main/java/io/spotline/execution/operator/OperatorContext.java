package io.spotline.execution.operator;

import io.spotline.api.MalformedRecordException;
import io.spotline.execution.task.ClassSpecializer;
import io.spotline.execution.task.PositionGate;
import io.spotline.execution.task.TaskAbortException;
import io.spotline.execution.task.TaskContext;
import io.spotline.protocol.message.InputKind;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One step of one task.
 *
 * @param sideInputIndex the stage input with the step's broadcast or summary data, if it has one
 * @param gate null unless the step decides which items belong to the attempt
 * @param isBehindCut whether only the head of a divided task runs the step
 */
public record OperatorContext(
        TaskContext task,
        String name,
        int sideInputIndex,
        @Nullable PositionGate gate,
        boolean isBehindCut,
        Rejection rejection) {

    /** How the step lists a bad record, in a job that allows them. */
    public enum Rejection {
        /** With the file that the task is reading. */
        BY_FILE,
        /** With the task's partition, because an earlier step can delay records. */
        BY_PARTITION,
        /** Not at all: the task fails. */
        FORBIDDEN
    }

    public OperatorContext(
            TaskContext task,
            String name,
            int sideInputIndex,
            @Nullable PositionGate gate,
            boolean isBehindCut) {
        // A head does not know the files that the records of its pieces come from.
        this(
                task,
                name,
                sideInputIndex,
                gate,
                isBehindCut,
                isBehindCut ? Rejection.BY_PARTITION : Rejection.BY_FILE);
    }

    public OperatorContext withRejection(Rejection newRejection) {
        return new OperatorContext(task, name, sideInputIndex, gate, isBehindCut, newRejection);
    }

    /** See {@link ClassSpecializer#createInstance}. */
    @SuppressWarnings("TypeParameterUnusedInFormals")
    <T> T specializeTemplate(Class<?> template, @Nullable Object... arguments) {
        return task.getSpecializer().createInstance(template, arguments);
    }

    /** Returns if {@code cause} marks {@code record} as bad, and the job allows that. */
    public void rejectOrFail(Object record, Throwable cause) {
        if (!(cause instanceof MalformedRecordException malformed)
                || !task.allowsBadRecords()
                || rejection == Rejection.FORBIDDEN) {
            throw recordFailure(record, cause);
        }
        boolean isFromCurrentFile = rejection == Rejection.BY_FILE;
        task.rejectRecord(name, isBehindCut, isFromCurrentFile, record, malformed);
    }

    /** See {@link TaskContext#recordOperatorFailure}. */
    public TaskAbortException recordFailure(@Nullable Object record, Throwable cause) {
        return task.recordOperatorFailure(name, record, cause);
    }

    /** Returns whether the task reads its own rows from the next input instead of the broadcast. */
    boolean hasPartitionedTable() {
        int inputIndex = sideInputIndex + 1;
        return inputIndex < task.getStage().getInputsCount()
                && task.getStage().getInputs(inputIndex).getKind() == InputKind.INPUT_KIND_ADDRESSED
                && task.getTask().getInputs(inputIndex).getEndPartition() > 0;
    }

    /** Returns what {@code definition} derives from the side input, built once per worker. */
    public <T> T getSharedTable(Object definition, Supplier<T> buildTable) {
        return getSharedTable(definition, buildTable, buildTable);
    }

    /** Calls {@code rebuildTable} instead if the table has been evicted. */
    <T> T getSharedTable(Object definition, Supplier<T> buildTable, Supplier<T> rebuildTable) {
        int stageIndex = task.getStage().getInputs(sideInputIndex).getStageIndex();
        return task.getBroadcastCache().getTable(stageIndex, definition, buildTable, rebuildTable);
    }
}
