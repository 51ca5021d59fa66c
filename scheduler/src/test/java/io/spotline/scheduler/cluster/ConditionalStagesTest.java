package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.LookupStep;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.SourceTask;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageReport;
import io.spotline.protocol.message.TaskSpec;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table of 1,000 bytes (stage 0), three conditional stages, and a source with the lookup. */
class ConditionalStagesTest {
    private static final int TASK_COUNT = 3;
    private static final int LOOKUP_STAGE_INDEX = 4;

    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void skipsStagesWithoutTasksIfTheTableIsWithinTheLimit() {
        submitJob(1000);

        cluster.finishTask(1);

        assertThat(cluster.leases)
                .hasSize(TASK_COUNT)
                .allMatch(lease -> lease.getStageIndex() == LOOKUP_STAGE_INDEX);
        assertThat(cluster.leases.getFirst().task().getInputsList())
                .map(range -> range.getEndPartition())
                .containsExactly(1, 0);
        assertThat(cluster.createReport().getStagesList())
                .map(StageReport::getUnused)
                .containsExactly(false, true, true, true, false);
        assertThat(listInputKinds()).containsExactly("broadcast");
        cluster.finishStagesBefore(LOOKUP_STAGE_INDEX + 1);
        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @Test
    void givesEachTaskItsOwnBucketsIfTheTableExceedsTheLimit() {
        submitJob(999);

        cluster.finishStagesBefore(LOOKUP_STAGE_INDEX);

        List<TaskSpec> tasks = cluster.leases.stream().map(ScriptedCluster.Lease::task).toList();
        assertThat(tasks).allMatch(task -> task.getInputs(0).getEndPartition() == 0);
        assertThat(tasks)
                .map(task -> task.getInputs(1).getFirstBucket())
                .containsExactlyInAnyOrder(0, 341, 682);
        assertThat(cluster.createReport().getStages(2).getTaskCount()).isEqualTo(TASK_COUNT);
        assertThat(listInputKinds()).containsExactly("addressed");
        cluster.finishStagesBefore(LOOKUP_STAGE_INDEX + 1);
        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {999, 1000})
    void newLeaderFinishesTheJobFromEveryPrefixOfTheRecords(long limitBytes) {
        submitJob(limitBytes);
        cluster.finishStagesBefore(LOOKUP_STAGE_INDEX);
        List<MetadataRecord> records =
                cluster.records.stream()
                        .filter(record -> record.getJobId() == ScriptedCluster.JOB_ID)
                        .toList();

        for (int count = 1; count <= records.size(); count++) {
            ScriptedCluster next = new ScriptedCluster();
            next.records.addAll(records.subList(0, count));
            next.replaceLeader();
            next.addWorker(2, 32);
            next.advanceTime(ScriptedCluster.GRACE_MICROS);
            next.finishStagesBefore(LOOKUP_STAGE_INDEX + 1);

            assertThat(next.isCommitDecided()).as("after %d records", count).isTrue();
            assertThat(next.records)
                    .filteredOn(MetadataRecord::hasStageResolved)
                    .map(MetadataRecord::getStageResolved)
                    .containsExactlyInAnyOrderElementsOf(
                            records.stream()
                                    .filter(MetadataRecord::hasStageResolved)
                                    .map(MetadataRecord::getStageResolved)
                                    .toList());
        }
    }

    private List<String> listInputKinds() {
        return cluster.createReport().getStages(LOOKUP_STAGE_INDEX).getInputsList().stream()
                .map(input -> input.getKind())
                .toList();
    }

    private void submitJob(long limitBytes) {
        StageInput condition =
                createInput(0, InputKind.INPUT_KIND_CONDITION)
                        .setBroadcastLimitBytes(limitBytes)
                        .build();
        StageGraph.Builder graph = StageGraph.newBuilder();
        graph.addStagesBuilder().getSourceBuilder().setRangeCount(1).addTasksBuilder();
        addShuffledStage(graph)
                .setLookupStep(LookupStep.LOOKUP_STEP_TABLE)
                .addInputs(createInput(0, InputKind.INPUT_KIND_NARROW))
                .addInputs(condition);
        addShuffledStage(graph).addInputs(condition).getSourceBuilder().setRangeCount(TASK_COUNT);
        addShuffledStage(graph)
                .setLookupStep(LookupStep.LOOKUP_STEP_RESPONSES)
                .addInputs(createInput(2, InputKind.INPUT_KIND_SHUFFLE))
                .addInputs(createInput(1, InputKind.INPUT_KIND_SHUFFLE))
                .addInputs(condition);
        graph.addStagesBuilder()
                .setOutputKind(OutputKind.OUTPUT_KIND_SINK)
                .addInputs(condition.toBuilder().setKind(InputKind.INPUT_KIND_BROADCAST))
                .addInputs(createInput(3, InputKind.INPUT_KIND_ADDRESSED))
                .getSourceBuilder()
                .setRangeCount(TASK_COUNT)
                .addAllTasks(Collections.nCopies(TASK_COUNT, SourceTask.getDefaultInstance()));
        JobSubmitted.Builder submission = JobSubmitted.newBuilder().setGraph(graph);
        submission.getDefinitionBuilder().setJobId(ScriptedCluster.JOB_ID);
        cluster.addWorker(1, 32);
        cluster.commitRecord(
                MetadataRecord.newBuilder()
                        .setJobId(ScriptedCluster.JOB_ID)
                        .setJobSubmitted(submission));
    }

    private static Stage.Builder addShuffledStage(StageGraph.Builder graph) {
        return graph.addStagesBuilder().setOutputKind(OutputKind.OUTPUT_KIND_SHUFFLED);
    }

    private static StageInput.Builder createInput(int stageIndex, InputKind kind) {
        return StageInput.newBuilder().setStageIndex(stageIndex).setKind(kind);
    }
}
