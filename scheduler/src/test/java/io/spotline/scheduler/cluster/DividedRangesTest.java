package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.HeavyBucket;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.SourceTask;
import io.spotline.protocol.message.StageGraph;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class DividedRangesTest {
    private static final int TASK_COUNT = 8;

    private static MetadataRecord.Builder createSubmission() {
        StageGraph.Builder graph = StageGraph.newBuilder();
        graph.addStagesBuilder()
                .setOutputKind(OutputKind.OUTPUT_KIND_SHUFFLED)
                .getSourceBuilder()
                .addAllTasks(Collections.nCopies(TASK_COUNT, SourceTask.getDefaultInstance()));
        graph.addStagesBuilder()
                .setOutputKind(OutputKind.OUTPUT_KIND_SINK)
                .setFixedTaskCount(TASK_COUNT)
                .setDivisibleRanges(true)
                .addInputsBuilder()
                .setKind(InputKind.INPUT_KIND_SHUFFLE);
        JobSubmitted.Builder submission = JobSubmitted.newBuilder().setGraph(graph);
        submission.getDefinitionBuilder().setJobId(ScriptedCluster.JOB_ID);
        return MetadataRecord.newBuilder()
                .setJobId(ScriptedCluster.JOB_ID)
                .setJobSubmitted(submission);
    }

    private static MetadataRecord getLastResolution(ScriptedCluster cluster) {
        return cluster.records.stream().filter(MetadataRecord::hasStageResolved).toList().getLast();
    }

    @Test
    void newLeaderDerivesTheSameLayoutFromTheCompletionRecord() {
        ScriptedCluster cluster = new ScriptedCluster();
        cluster.addWorker(1, 32);
        cluster.commitRecord(createSubmission());
        for (int index = 0; index < TASK_COUNT; index++) {
            cluster.finishTask(
                    1, HeavyBucket.newBuilder().setBucketIndex(300).setRawBytes(500).build());
        }

        assertThat(cluster.leases)
                .map(lease -> lease.task().getInputs(0))
                .filteredOn(range -> range.getFirstBucket() == 256)
                .map(range -> range.getFirstPartition() + "-" + range.getEndPartition())
                .containsExactlyInAnyOrder("0-2", "2-4", "4-6", "6-8");

        MetadataRecord expected = getLastResolution(cluster);
        cluster.records.remove(expected);
        cluster.replaceLeader();
        cluster.addWorker(2, 32);
        cluster.advanceTime(ScriptedCluster.GRACE_MICROS);

        assertThat(getLastResolution(cluster).getStageResolved())
                .isEqualTo(expected.getStageResolved());
    }
}
