package io.spotline.scheduler.cluster;

import static io.spotline.scheduler.cluster.ScriptedCluster.GRACE_MICROS;
import static io.spotline.scheduler.cluster.ScriptedCluster.JOB_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.Releases;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobFiles;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.JvmRequest;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.RetainedData;
import io.spotline.protocol.message.RetainedUpload;
import io.spotline.protocol.message.RetainedUploadFinished;
import io.spotline.protocol.message.SourceTask;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageResult;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source of three tasks is reused, or is saved after its job's end. */
class ResumeTest {
    private static final long SOURCE_JOB_ID = 3;
    private static final int TASK_COUNT = 3;
    private static final long FIRST_DIGEST = 100;

    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void waitsForEveryWorkersFilesAndThenRebuildsOnlyTheSample() {
        startResumedJob();
        reportFiles(1, JOB_ID, 0, 1);
        assertThat(cluster.leases).isEmpty();

        reportFiles(2, JOB_ID, 2);

        assertThat(listSourceLeases())
                .extracting(lease -> lease.task().getKey())
                .containsExactly(createKey(JOB_ID, 0));
        cluster.finishTask(FIRST_DIGEST);
        cluster.finishStagesBefore(2);
        assertThat(cluster.isCommitDecided()).isTrue();
        assertThat(cluster.createReport().getComputeSeconds())
                .isLessThan(cluster.createReport().getReusedComputeSeconds());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void advisesARerunOnlyForAJobOfThisRelease(boolean isUpgraded) {
        startResumedJob(isUpgraded ? "0.3.0" : Releases.CURRENT.getName(), 1);
        reportFiles(1, JOB_ID, 0, 1, 2);
        reportFiles(2, JOB_ID);

        cluster.finishTask(listSourceLeases().getFirst(), FIRST_DIGEST + 50);

        assertThat(cluster.findFailure().orElseThrow().getMessage())
                .endsWith(isUpgraded ? "without --resume" : "add --rerun 0");
    }

    @Test
    void countsAllCoresOfAReusedCommandAsReused() {
        startResumedJob(Releases.CURRENT.getName(), 4);

        assertThat(cluster.createReport().getReusedComputeSeconds()).isEqualTo(1.200012);
        assertThat(cluster.createReport().getComputeSeconds()).isZero();
    }

    @Test
    void countsTheCoresOfTheEarlierJobAsReused() {
        var earlierCluster = new ScriptedCluster();
        earlierCluster.addWorker(1, 4);
        earlierCluster.submitChain(2, TASK_COUNT, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        earlierCluster.finishStagesBefore(1);
        StageCompleted completion =
                earlierCluster.records.stream()
                        .filter(MetadataRecord::hasStageCompleted)
                        .findFirst()
                        .orElseThrow()
                        .getStageCompleted();
        long singleCoreMicros =
                completion.getComputeMicrosList().stream().mapToLong(Long::longValue).sum();

        startResumedJob(
                Releases.CURRENT.getName(),
                4,
                createResult().toBuilder().setCompletion(completion).build());

        assertThat(cluster.createReport().getReusedComputeSeconds())
                .isEqualTo(singleCoreMicros / 1e6);
        assertThat(cluster.createReport().getComputeSeconds()).isZero();
    }

    @Test
    void reusesAStageOnceOneWorkerHasConfirmedItsDependencies() {
        startJobWithDependencies();
        assertThat(countChecks(1)).isEqualTo(1);
        assertThat(countChecks(2)).isZero();

        cluster.answerDependencyCheck(1, "the tool is absent");
        assertThat(cluster.leases).isEmpty();
        cluster.answerDependencyCheck(2, "");
        reportFiles(1, JOB_ID, 0, 1, 2);
        reportFiles(2, JOB_ID);

        assertThat(listSourceLeases()).hasSize(1);
        assertThat(cluster.createReport().getStages(0).getReused()).isTrue();
    }

    @Test
    void changedDependencyRerunsItsStageAlsoUnderANewLeader() {
        startJobWithDependencies();
        cluster.answerDependencyCheck(1, "the tool has changed");
        cluster.answerDependencyCheck(2, "the tool has changed");
        assertThat(listSourceLeases()).hasSize(TASK_COUNT);

        cluster.replaceLeader();
        cluster.registerWorker(cluster.createRegistration(1, 4).addJobIds(JOB_ID));
        cluster.advanceTime(2 * GRACE_MICROS);
        cluster.finishStagesBefore(2);

        assertThat(cluster.isCommitDecided()).isTrue();
        JobReport report = cluster.createReport();
        assertThat(report.getStages(0).getReuseDescription()).isEqualTo("the tool has changed");
        assertThat(report.getReusedComputeSeconds()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void asksAnotherWorkerIfTheFirstIsLostOrSilent(boolean isLost) {
        startJobWithDependencies();

        if (isLost) {
            cluster.removeWorker(1);
        } else {
            cluster.advanceTime(11_000_000);
        }
        cluster.answerDependencyCheck(2, "");

        assertThat(cluster.createReport().getStages(0).getReused()).isTrue();
    }

    @Test
    void continuousRevocationsDoNotDelayARerunIndefinitely() {
        startJobWithDependencies();
        cluster.answerDependencyCheck(1, "the tool has changed");

        for (long workerId = 2; workerId < 10; workerId++) {
            cluster.removeWorker(workerId);
            cluster.advanceTime(10_000_000);
            cluster.addWorker(workerId + 1, 4);
        }

        assertThat(countChecks(10)).isZero();
        assertThat(listSourceLeases()).isNotEmpty();
    }

    @Test
    void newLeaderRepeatsAnUnfinishedCheckOfDependencies() {
        startJobWithDependencies();

        cluster.replaceLeader();
        cluster.registerWorker(cluster.createRegistration(2, 4).addJobIds(JOB_ID));
        cluster.advanceTime(2 * GRACE_MICROS);

        assertThat(countChecks(2)).isEqualTo(1);
        assertThat(cluster.leases).isEmpty();
    }

    @Test
    void asksOnlyAWorkerThatCouldRunTheStage() {
        startJobWithDependencies(8);
        cluster.advanceTime(2_000_000);
        assertThat(countChecks(1) + countChecks(2)).isZero();
        assertThat(cluster.createReport().getStallReason()).contains("could run the reused");

        cluster.addWorker(3, 8);
        cluster.answerDependencyCheck(3, "the tool has changed");

        assertThat(countChecks(1) + countChecks(2)).isZero();
        assertThat(cluster.createReport().getStages(0).getReuseDescription())
                .isEqualTo("the tool has changed");
    }

    @Test
    void dedicatesTheJvmOfAWorkerThatCouldCheckTheStage() {
        startJobWithDependencies(8);
        cluster.addWorker(3, 8);

        cluster.reportEvent(
                3,
                WorkerEvent.newBuilder().setJvmRequest(JvmRequest.newBuilder().setJobId(JOB_ID)));
        cluster.advanceTime(1_000_000);

        assertThat(cluster.messagesByWorkerId.get(3L))
                .extracting(LeaderMessage::getNextJvmOwnerJobId)
                .contains(JOB_ID);
    }

    @Test
    void rerunsAStageWhoseCheckKeepsCrashingAMachine() {
        startJobWithDependencies();
        cluster.removeWorker(2);

        for (long workerId : List.of(1L, 11L, 21L)) {
            cluster.removeWorker(workerId);
            cluster.registerWorker(
                    cluster.createRegistration(workerId + 10, 4).setMachineId("machine"));
        }
        cluster.removeWorker(31);
        cluster.addWorker(4, 4);

        assertThat(listSourceLeases()).isNotEmpty();
    }

    @Test
    void awaitsAWorkerThatOutlivesTheLossesOfAnotherMachine() {
        startJobWithDependencies();
        cluster.removeWorker(2);

        for (long workerId : List.of(11L, 21L, 31L)) {
            cluster.registerWorker(cluster.createRegistration(workerId, 4).setMachineId("machine"));
            cluster.advanceTime(11_000_000);
            cluster.removeWorker(workerId);
        }
        cluster.answerDependencyCheck(1, "");

        assertThat(cluster.createReport().getStages(0).getReused()).isTrue();
    }

    private void startJobWithDependencies() {
        startJobWithDependencies(1);
    }

    private void startJobWithDependencies(int coreCount) {
        StageResult.Builder result = createResult().toBuilder();
        result.getCompletionBuilder()
                .getSideOutputBuilder()
                .getDependenciesBuilder()
                .addRecordIdsBuilder();
        startResumedJob(Releases.CURRENT.getName(), coreCount, result.build());
    }

    private int countChecks(long workerId) {
        return cluster.listDependencyChecks(workerId).size();
    }

    @Test
    void newLeaderRepeatsAnUnfinishedCheck() {
        startResumedJob();
        reportFiles(1, JOB_ID, 0, 1, 2);
        reportFiles(2, JOB_ID);

        cluster.replaceLeader();
        cluster.registerWorker(
                cluster.createRegistration(1, 4)
                        .addJobIds(JOB_ID)
                        .addAllPartitions(createFiles(JOB_ID, 0, 1, 2).getPartitionsList()));
        cluster.advanceTime(2 * GRACE_MICROS);
        reportFiles(1, JOB_ID, 0, 1, 2);
        cluster.finishTask(listSourceLeases().getFirst(), FIRST_DIGEST + 50);

        assertThat(cluster.findFailure().orElseThrow().getIsStaleReuse()).isTrue();
        assertThat(cluster.isCommitDecided()).isFalse();
    }

    @Test
    void rebuildsPartAfterNewLeaderRejectsTheCommit() {
        finishJobWithoutDecision();
        cluster.replaceLeader();
        cluster.registerWorker(cluster.createRegistration(1, 4).addJobIds(JOB_ID));
        cluster.advanceTime(2 * GRACE_MICROS);
        reportFiles(1, JOB_ID, 0, 1, 2);

        cluster.rejectCommit("", 0);

        assertThat(cluster.leases).extracting(Lease::getStageIndex).containsExactly(1);
    }

    @Test
    void recordsTimesWhileTheCommitIsVerified() {
        finishJobWithoutDecision();

        cluster.advanceTime(100_000_000);

        assertThat(cluster.records)
                .anyMatch(record -> record.getAccounting().getWallSeconds() >= 100);
    }

    private void finishJobWithoutDecision() {
        cluster.decidesCommits = false;
        startResumedJob();
        reportFiles(1, JOB_ID, 0, 1, 2);
        reportFiles(2, JOB_ID);
        cluster.finishTask(FIRST_DIGEST);
        while (!cluster.leases.isEmpty()) {
            cluster.finishTask(1);
        }
    }

    @Test
    void copyOfTheSampleDoesNotCountAsItsRebuild() {
        startResumedJob();
        reportFiles(1, JOB_ID, 0, 1, 2);
        reportFiles(2, JOB_ID);

        cluster.registerWorker(
                cluster.createRegistration(3, 4)
                        .addAllPartitions(createFiles(JOB_ID, 0).getPartitionsList()));

        assertThat(listSourceLeases()).hasSize(1);
        assertThat(cluster.records).noneMatch(MetadataRecord::hasReuseChecked);
    }

    @Test
    void newLeaderSavesTheFilesThatStillHaveAHolder() {
        cluster.addWorker(1, 1);
        RetainedData.Builder data =
                RetainedData.newBuilder().setCheckpointUri("s3://b/c").addSavingStageIndexes(0);
        data.addStagesBuilder().setResult(createResult());
        cluster.commitRecord(
                MetadataRecord.newBuilder()
                        .setJobId(SOURCE_JOB_ID)
                        .setJobEnded(JobReport.getDefaultInstance())
                        .setRetainedData(data));
        cluster.replaceLeader();
        for (long workerId : List.of(2L, 3L)) {
            cluster.registerWorker(
                    cluster.createRegistration(workerId, 1).addJobIds(SOURCE_JOB_ID));
            assertThat(cluster.messagesByWorkerId.get(workerId))
                    .anyMatch(message -> message.getRetentionOrdersCount() == 1);
            cluster.reportEvent(
                    workerId,
                    WorkerEvent.newBuilder().setRetainedFiles(createFiles(SOURCE_JOB_ID, 0, 2)));
        }

        cluster.removeWorker(2);
        for (LeaderMessage message : List.copyOf(cluster.messagesByWorkerId.get(3L))) {
            for (RetainedUpload upload : message.getRetainedUploadsList()) {
                cluster.reportEvent(
                        3,
                        WorkerEvent.newBuilder()
                                .setRetainedUploadFinished(
                                        RetainedUploadFinished.newBuilder()
                                                .setKey(upload.getKey())));
            }
        }
        assertThat(cluster.records).noneMatch(MetadataRecord::hasDataSaved);
        cluster.advanceTime(11_000_000);

        assertThat(cluster.records.getLast().getDataSaved().getStages(0).getObjectIdsList())
                .containsExactly(FIRST_DIGEST, 0L, FIRST_DIGEST + 2);
    }

    private void startResumedJob() {
        startResumedJob(Releases.CURRENT.getName(), 1);
    }

    private void startResumedJob(String releaseName, int coreCount) {
        startResumedJob(releaseName, coreCount, createResult());
    }

    private void startResumedJob(String releaseName, int coreCount, StageResult result) {
        cluster.addWorker(1, 4);
        cluster.addWorker(2, 4);
        JobSubmitted.Builder submission = JobSubmitted.newBuilder();
        submission.getDefinitionBuilder().setJobId(JOB_ID);
        submission.getOptionsBuilder().setPolicy("lineage");
        submission
                .getGraphBuilder()
                .addStagesBuilder()
                .getSourceBuilder()
                .addAllTasks(Collections.nCopies(TASK_COUNT, SourceTask.getDefaultInstance()));
        submission
                .getGraphBuilder()
                .addStagesBuilder()
                .setOutputKind(OutputKind.OUTPUT_KIND_SINK)
                .addInputsBuilder();
        submission
                .getGraphBuilder()
                .getStagesBuilder(0)
                .getCommandResourcesBuilder()
                .setCoreCount(coreCount);
        submission.getGraphBuilder().getCapturedStateBuilder().setReleaseName(releaseName);
        submission
                .getResumptionBuilder()
                .setSourceJobId(SOURCE_JOB_ID)
                .addStagesBuilder()
                .setResult(result);
        cluster.commitRecord(
                MetadataRecord.newBuilder().setJobId(JOB_ID).setJobSubmitted(submission));
    }

    /** Partition 0 is the cheapest. */
    private static StageResult createResult() {
        StageResult.Builder result = StageResult.newBuilder();
        result.getLayoutBuilder().setTaskCount(TASK_COUNT).setBucketCount(1);
        for (int index = 0; index < TASK_COUNT; index++) {
            result.getCompletionBuilder()
                    .addDigests(FIRST_DIGEST + index)
                    .addRecordCounts(1)
                    .addRawBytes(1)
                    .addStoredBytes(1)
                    .addComputeMicros(100_000 + index);
        }
        return result.build();
    }

    private List<Lease> listSourceLeases() {
        return cluster.leases.stream().filter(lease -> lease.getStageIndex() == 0).toList();
    }

    private void reportFiles(long workerId, long jobId, int... partitionIndexes) {
        cluster.reportEvent(
                workerId,
                WorkerEvent.newBuilder().setReusedFiles(createFiles(jobId, partitionIndexes)));
    }

    private static JobFiles.Builder createFiles(long jobId, int... partitionIndexes) {
        JobFiles.Builder files = JobFiles.newBuilder().setJobId(jobId);
        for (int index : partitionIndexes) {
            files.addPartitionsBuilder()
                    .setKey(createKey(jobId, index))
                    .setDigest(FIRST_DIGEST + index);
        }
        return files;
    }

    private static PartitionKey createKey(long jobId, int partitionIndex) {
        return PartitionKey.newBuilder().setJobId(jobId).setPartitionIndex(partitionIndex).build();
    }
}
