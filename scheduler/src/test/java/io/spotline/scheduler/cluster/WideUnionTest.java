package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.SourceTask;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageLayout;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WideUnionTest {
    private static final int SOURCE_COUNT = 20;

    private static JobRun createUnion(int taskCount) {
        StageGraph.Builder graph = StageGraph.newBuilder();
        Stage.Builder union = Stage.newBuilder().setOutputKind(OutputKind.OUTPUT_KIND_SINK);
        for (int index = 0; index < SOURCE_COUNT; index++) {
            graph.addStagesBuilder()
                    .getSourceBuilder()
                    .addAllTasks(
                            Collections.nCopies(1 + index % 3, SourceTask.getDefaultInstance()));
            union.addInputsBuilder().setStageIndex(index).setKind(InputKind.INPUT_KIND_NARROW);
        }
        JobRun job =
                new JobRun(
                        1, JobSubmitted.newBuilder().setGraph(graph.addStages(union)).build(), 0);
        for (StageRun stage : job.stages) {
            stage.resolveLayout(
                    StageLayout.newBuilder()
                            .setBucketCount(1)
                            .setTaskCount(
                                    stage.isSink()
                                            ? taskCount
                                            : stage.plan.getSource().getTasksCount())
                            .build());
        }
        return job;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 39})
    void taskDependsOnlyOnThePartitionsOfItsRanges(int taskCount) {
        StageRun union = createUnion(taskCount).stages.getPlanStages().getLast();
        for (Task task : union.tasksByRank) {
            List<InputRange> ranges = union.inputEdges.computeRanges(task);
            List<Partition> expected = new ArrayList<>();
            for (StageRun source : union.inputs) {
                InputRange range = ranges.get(source.index);
                expected.addAll(
                        source.partitions.subList(
                                range.getFirstPartition(), range.getEndPartition()));
            }

            assertThat(union.inputEdges.findNarrowPartitions(task))
                    .isNotEmpty()
                    .isEqualTo(expected);
            assertThat(union.inputEdges.listProducers(task))
                    .isEqualTo(
                            expected.stream()
                                    .map(partition -> partition.stage)
                                    .distinct()
                                    .toList());
        }
    }
}
