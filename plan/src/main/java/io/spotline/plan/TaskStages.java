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

    /**
     * Returns {@code stage} with the inputs and the source that {@code task} reads. The result is
     * never a template: it equals the leader's stage, apart from {@code Source.tasks}.
     */
    public static Stage bindInputs(Stage stage, TaskSpec task) {
        if (!task.hasBranch() && !stage.hasGather()) {
            return stage;
        }
        Stage.Builder bound =
                stage.toBuilder().clearInputs().addAllInputs(task.getStageInputsList());
        if (task.hasBranch()) {
            bound.clearIsTemplate().setIsInBranch(true);
        }
        if (task.getBranch().hasSource()) {
            bound.setSource(task.getBranch().getSource());
        }
        return bound.build();
    }
}
