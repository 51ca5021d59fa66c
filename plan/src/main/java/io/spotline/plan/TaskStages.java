package io.spotline.plan;

import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.TaskSpec;

/** Finds the stage of a task in the graph of a worker, which has no branches. */
public final class TaskStages {
    private TaskStages() {}

    /** Returns the index into {@code StageGraph.stages} of the task's stage or its template. */
    public static int getPlanIndex(TaskSpec task) {
        return task.hasBranch()
                ? task.getBranch().getTemplateIndex()
                : task.getKey().getStageIndex();
    }

    /** Returns {@code stage} with the inputs that {@code task} reads. */
    public static Stage bindInputs(Stage stage, TaskSpec task) {
        return task.hasBranch() || stage.hasGather()
                ? stage.toBuilder().clearInputs().addAllInputs(task.getStageInputsList()).build()
                : stage;
    }
}
