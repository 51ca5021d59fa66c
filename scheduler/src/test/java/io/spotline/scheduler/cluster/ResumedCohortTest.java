package io.spotline.scheduler.cluster;

import static io.spotline.scheduler.cluster.BranchGraphs.COHORT_INDEX;
import static io.spotline.scheduler.cluster.ScriptedCluster.JOB_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobFiles;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.Resumption;
import io.spotline.protocol.message.StageResult;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The cohort of {@link BranchGraphs} has completed in the resumed job, and a sink has not. */
class ResumedCohortTest {
    private static final long DIGEST = 1;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final List<Integer> finishedStageIndexes = new ArrayList<>();
    private long branchDigest = DIGEST;

    /** Returns the submission of a job that has all of the first job's stages, and its cohort. */
    private static JobSubmitted.Builder resumeFirstJob() {
        ScriptedCluster first = new ScriptedCluster();
        first.addWorker(1, 2);
        first.graphEditor =
                graph -> {
                    BranchGraphs.replaceStages(graph, 3, 1000, index -> "file:/input/" + index);
                    graph.getStagesBuilder(COHORT_INDEX)
                            .setOutputKind(OutputKind.OUTPUT_KIND_PARTITIONED);
                    graph.addStagesBuilder()
                            .setOutputKind(OutputKind.OUTPUT_KIND_SINK)
                            .setOutputName("summary")
                            .addInputsBuilder()
                            .setStageIndex(COHORT_INDEX)
                            .setKind(InputKind.INPUT_KIND_NARROW);
                };
        first.submitChain(1, 1, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        while (!first.isCommitDecided()) {
            first.finishTask(DIGEST);
        }
        JobSubmitted.Builder submission = JobSubmitted.newBuilder();
        StageResult.Builder result = StageResult.newBuilder();
        for (MetadataRecord record : first.records) {
            if (record.hasJobSubmitted()) {
                submission.mergeFrom(record.getJobSubmitted());
            } else if (record.getStageResolved().getStageIndex() == COHORT_INDEX) {
                result.setLayout(record.getStageResolved().getLayout());
            } else if (record.getStageCompleted().getStageIndex() == COHORT_INDEX) {
                result.setCompletion(record.getStageCompleted());
            }
        }
        Resumption.Builder resumption = submission.getResumptionBuilder().setSourceJobId(3);
        submission.getGraph().getStagesList().forEach(_ -> resumption.addStagesBuilder());
        resumption.getStagesBuilder(COHORT_INDEX).setResult(result);
        return submission;
    }

    private void submitJob(JobSubmitted.Builder submission) {
        cluster.addWorker(1, 2);
        cluster.commitRecord(
                MetadataRecord.newBuilder().setJobId(JOB_ID).setJobSubmitted(submission));
    }

    /** The worker has retained the files of the cohort. */
    private void runUntil(Predicate<Integer> isDone) {
        for (int step = 0;
                step < 1000 && !cluster.isCommitDecided() && !isDone.test(step);
                step++) {
            Lease lease = cluster.leases.peek();
            if (lease != null) {
                finishedStageIndexes.add(lease.getStageIndex());
                cluster.finishTask(lease, lease.task().hasBranch() ? branchDigest : DIGEST);
                continue;
            }
            JobFiles.Builder files = JobFiles.newBuilder().setJobId(JOB_ID);
            if (isCohortReused()) {
                files.addPartitionsBuilder()
                        .setDigest(DIGEST)
                        .getKeyBuilder()
                        .setJobId(JOB_ID)
                        .setStageIndex(COHORT_INDEX);
            }
            cluster.reportEvent(1, WorkerEvent.newBuilder().setReusedFiles(files));
            cluster.advanceTime(100_000);
        }
    }

    private boolean isCohortReused() {
        return cluster.createReport().getStages(COHORT_INDEX).getReused();
    }

    @Test
    void reusesTheCohortAfterBranchesThatGiveTheSamePartitions() {
        submitJob(resumeFirstJob());
        assertThat(isCohortReused()).isFalse();

        runUntil(_ -> false);

        assertThat(cluster.isCommitDecided()).isTrue();
        assertThat(isCohortReused()).isTrue();
        assertThat(finishedStageIndexes).doesNotContain(COHORT_INDEX);
    }

    @Test
    void runsTheCohortAfterBranchesThatGiveOtherPartitions() {
        branchDigest = DIGEST + 1;
        submitJob(resumeFirstJob());

        runUntil(_ -> false);

        assertThat(cluster.isCommitDecided()).isTrue();
        assertThat(cluster.createReport().getStages(COHORT_INDEX).getReuseDescription())
                .isEqualTo("the branches have given other partitions");
        assertThat(finishedStageIndexes).contains(COHORT_INDEX);
    }

    /** A branch can write a file that the cohort reads. */
    @Test
    void checksTheDependenciesOfTheCohortAfterTheBranches() {
        JobSubmitted.Builder submission = resumeFirstJob();
        submission
                .getResumptionBuilder()
                .getStagesBuilder(COHORT_INDEX)
                .getResultBuilder()
                .getCompletionBuilder()
                .getSideOutputBuilder()
                .getDependenciesBuilder()
                .addRecordIdsBuilder()
                .setDigest(7);
        submitJob(submission);
        runUntil(step -> step == 50);
        assertThat(cluster.createReport().getBranchCounts().getCompletedCount()).isEqualTo(3);
        assertThat(isCohortReused()).isFalse();

        cluster.answerDependencyCheck(1, "the tool has changed");
        runUntil(_ -> false);

        assertThat(cluster.isCommitDecided()).isTrue();
        assertThat(finishedStageIndexes).contains(COHORT_INDEX);
    }

    @ParameterizedTest
    @MethodSource("generateStepCounts")
    void reusesTheCohortThroughAChangeOfTheLeader(int stepCount) {
        submitJob(resumeFirstJob());
        runUntil(step -> step == stepCount);

        cluster.replaceLeader();
        cluster.addWorker(1, 2);
        runUntil(_ -> false);

        assertThat(cluster.isCommitDecided()).isTrue();
        assertThat(isCohortReused()).isTrue();
    }

    static IntStream generateStepCounts() {
        return IntStream.range(0, 12);
    }
}
