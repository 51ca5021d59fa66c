package io.spotline.scheduler.cluster;

import static io.spotline.scheduler.cluster.BranchGraphs.COHORT_INDEX;
import static io.spotline.scheduler.cluster.ScriptedCluster.JOB_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.Gather;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobFiles;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.Resumption;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageLayout;
import io.spotline.protocol.message.StageReuse;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cohort of {@link BranchGraphs} has completed in the resumed job, and a sink has not. */
class ResumedCohortTest {
    private static final long DIGEST = 1;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final List<Integer> finishedStageIndexes = new ArrayList<>();
    private long branchDigest = DIGEST;

    private static JobSubmitted.Builder resumeFirstJob() {
        return resumeFirstJob(
                graph -> {
                    graph.getStagesBuilder(COHORT_INDEX)
                            .setOutputKind(OutputKind.OUTPUT_KIND_PARTITIONED);
                    addSummary(graph);
                });
    }

    private static void addSummary(StageGraph.Builder graph) {
        int inputIndex = graph.getStagesCount() - 1;
        graph.addStagesBuilder()
                .setOutputKind(OutputKind.OUTPUT_KIND_SINK)
                .setOutputName("summary")
                .addInputsBuilder()
                .setStageIndex(inputIndex)
                .setKind(InputKind.INPUT_KIND_NARROW);
    }

    /** Returns a submission that has the first job's stages, and the results of its gathers. */
    private static JobSubmitted.Builder resumeFirstJob(Consumer<StageGraph.Builder> editGraph) {
        ScriptedCluster first = new ScriptedCluster();
        first.addWorker(1, 2);
        first.graphEditor =
                graph -> {
                    BranchGraphs.replaceStages(graph, 3, 1000, index -> "file:/input/" + index);
                    editGraph.accept(graph);
                };
        first.submitChain(1, 1, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        while (!first.isCommitDecided()) {
            first.finishTask(DIGEST);
        }
        JobSubmitted.Builder submission = JobSubmitted.newBuilder();
        Map<Integer, StageLayout> layoutsByIndex = new HashMap<>();
        Map<Integer, StageCompleted> completionsByIndex = new HashMap<>();
        for (MetadataRecord record : first.records) {
            if (record.hasJobSubmitted()) {
                submission.mergeFrom(record.getJobSubmitted());
            } else if (record.hasStageResolved()) {
                layoutsByIndex.put(
                        record.getStageResolved().getStageIndex(),
                        record.getStageResolved().getLayout());
            } else if (record.hasStageCompleted()) {
                completionsByIndex.put(
                        record.getStageCompleted().getStageIndex(), record.getStageCompleted());
            }
        }
        Resumption.Builder resumption = submission.getResumptionBuilder().setSourceJobId(3);
        for (int index = 0; index < submission.getGraph().getStagesCount(); index++) {
            StageReuse.Builder reuse = resumption.addStagesBuilder();
            if (submission.getGraph().getStages(index).hasGather()) {
                reuse.getResultBuilder()
                        .setLayout(layoutsByIndex.get(index))
                        .setCompletion(completionsByIndex.get(index));
            }
        }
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

    /** The stage 6 gathers the first scatter, and looks up the gathered dataset of a second one. */
    private static void addSecondScatter(StageGraph.Builder graph) {
        graph.removeStages(COHORT_INDEX);
        graph.addStagesBuilder().setName("panel").setIsTemplate(true);
        graph.addScattersBuilder().setBranchCount(1).setFirstTemplateIndex(4).setTemplateCount(1);
        graph.addBranchShapesBuilder()
                .addGatheredStageIndexes(0)
                .addStagesBuilder()
                .setTemplateIndex(4)
                .setSourceIndex(0);
        graph.addBranches(graph.getBranches(0).toBuilder().setName("panel").setShapeIndex(1));
        graph.addStagesBuilder()
                .setOutputKind(OutputKind.OUTPUT_KIND_PARTITIONED)
                .getGatherBuilder()
                .setScatterIndex(1);
        graph.addStagesBuilder()
                .setOutputKind(OutputKind.OUTPUT_KIND_PARTITIONED)
                .setGather(Gather.getDefaultInstance())
                .addInputsBuilder()
                .setStageIndex(5)
                .setKind(InputKind.INPUT_KIND_BROADCAST);
        addSummary(graph);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void awaitsTheGatheredScatterIfALaterOneEndsFirst(boolean isChanged) {
        submitJob(resumeFirstJob(ResumedCohortTest::addSecondScatter));
        cluster.addWorker(2, 16);
        List<Lease> heldLeases = new ArrayList<>();
        for (int step = 0; step < 50; step++) {
            Lease lease = cluster.leases.peek();
            if (lease == null) {
                cluster.advanceTime(100_000);
            } else if (lease.task().getBranch().getName().equals("b2")) {
                heldLeases.add(cluster.leases.remove());
            } else {
                cluster.finishTask(lease, DIGEST);
            }
        }
        assertThat(cluster.createReport().getBranchCounts().getCompletedCount()).isEqualTo(3);

        cluster.leases.addAll(heldLeases);
        branchDigest = isChanged ? DIGEST + 1 : DIGEST;
        runUntil(_ -> false);

        assertThat(cluster.isCommitDecided()).isTrue();
        assertThat(cluster.createReport().getStages(6).getReused()).isEqualTo(!isChanged);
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
