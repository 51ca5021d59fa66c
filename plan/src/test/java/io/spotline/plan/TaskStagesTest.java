package io.spotline.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.Branch;
import io.spotline.protocol.message.BranchShape;
import io.spotline.protocol.message.Scatter;
import io.spotline.protocol.message.ShapeStage;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.SourceTask;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.TaskSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaskStagesTest {
    private static StageGraph createGraph() {
        Stage.Builder template = Stage.newBuilder().setIsTemplate(true);
        Source.Builder source =
                Source.newBuilder()
                        .setGlob("s3://bucket/S1.bam")
                        .setReadsSparsely(true)
                        .addTasks(SourceTask.getDefaultInstance());
        ShapeStage.Builder consumer =
                ShapeStage.newBuilder()
                        .setTemplateIndex(1)
                        .addInputs(StageInput.getDefaultInstance());
        return StageGraph.newBuilder()
                .addStages(template.setName("read"))
                .addStages(template.setName("count"))
                .addScatters(Scatter.newBuilder().setBranchCount(1).setTemplateCount(2))
                .addBranchShapes(
                        BranchShape.newBuilder()
                                .addStages(ShapeStage.newBuilder().setSourceIndex(0))
                                .addStages(consumer))
                .addBranches(Branch.newBuilder().addSources(source))
                .build();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void workerSeesTheLeadersStageOfABranchWithoutItsSourceTasks(int shapeStageIndex) {
        StageGraph graph = createGraph();
        BranchPlans plans = new BranchPlans(graph);
        Stage.Builder expected = plans.createStages(0).get(shapeStageIndex).toBuilder();
        if (expected.hasSource()) {
            expected.getSourceBuilder().clearTasks();
        }
        TaskSpec task =
                TaskSpec.newBuilder()
                        .setBranch(
                                plans.describeTask(plans.getFirstStageIndex(0) + shapeStageIndex))
                        .addAllStageInputs(expected.getInputsList())
                        .build();

        Stage actual = TaskStages.bindInputs(graph.getStages(TaskStages.getPlanIndex(task)), task);

        assertThat(actual).isEqualTo(expected.build());
    }
}
