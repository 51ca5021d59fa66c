package io.spotline.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.CheckpointReleased;
import io.spotline.protocol.message.CheckpointRepaired;
import io.spotline.protocol.message.CheckpointSaved;
import io.spotline.protocol.message.DataSaved;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.RecordOutcome;
import io.spotline.protocol.message.Resumption;
import io.spotline.protocol.message.RetainedData;
import io.spotline.protocol.message.RetainedStage;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageIdentity;
import io.spotline.protocol.message.StageLayout;
import io.spotline.protocol.message.StageResolved;
import io.spotline.protocol.message.StageResult;
import io.spotline.protocol.message.StageReuse;
import io.spotline.protocol.message.StateCommand;
import io.spotline.protocol.message.StateImage;
import io.spotline.protocol.message.StateRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetainedDataTest {
    private final MetadataState state = new MetadataState();

    /** The state after each record, as a member or the decision log can have it. */
    private final List<StateImage> images = new ArrayList<>();

    private boolean isRecordingImages = true;

    @Test
    void ignoresWhetherALocalInputWasHashed() {
        assertThat(haveEqualInputs("version/1/5", "version/1/5/0123456789abcdef")).isTrue();
        assertThat(haveEqualInputs("version/1/5/0123456789abcdef", "version/1/5")).isTrue();
        assertThat(haveEqualInputs("version/1/5", "version/1/6")).isFalse();
    }

    @Test
    void distinguishesLocalInputsThatDifferOnlyInTheirDigests() {
        String etag = "version/1/5/0123456789abcdef";
        assertThat(haveEqualInputs(etag, "version/1/5/fedcba9876543210")).isFalse();
        assertThat(haveEqualInputs(etag, etag)).isTrue();
    }

    private static boolean haveEqualInputs(String firstEtag, String secondEtag) {
        return RetainedDataBuilder.haveEqualInputs(
                describeLocalInput(firstEtag), describeLocalInput(secondEtag));
    }

    private static RetainedStage describeLocalInput(String etag) {
        InputSplit split = InputSplit.newBuilder().setUri("file:///input").setEtag(etag).build();
        StageGraph.Builder graph = StageGraph.newBuilder();
        graph.addStageIdentitiesBuilder();
        graph.addStagesBuilder()
                .getSourceBuilder()
                .setGlob("file:///input")
                .addTasksBuilder()
                .addSplits(split)
                .setFirstObject(split);
        return RetainedDataBuilder.describeStages(graph.build()).getFirst();
    }

    @Test
    void keepsSavedCheckpointsAndSavesTheFrontier() {
        failJob(1);

        RetainedData data = state.findRetainingEnd(1).orElseThrow().getRetainedData();
        assertThat(data.getStages(0).getResult().hasStoredFiles()).as("released").isFalse();
        assertThat(data.getStages(1).getResult().getStoredFiles().getObjectIdsList())
                .as("repaired")
                .containsExactly(12L);
        assertThat(data.getStages(3).hasResult()).isFalse();
        assertThat(data.getSavingStageIndexesList()).containsExactly(2);
    }

    @Test
    void refusesToRetainAJobBeyondTheLimit() {
        long lastJobId = RetentionLimits.MAX_JOB_COUNT + 1;
        isRecordingImages = false;
        for (long jobId = 1; jobId < lastJobId; jobId++) {
            failJob(jobId);
        }
        isRecordingImages = true;

        failJob(lastJobId);

        assertThat(state.listRetainingEnds()).hasSize(RetentionLimits.MAX_JOB_COUNT);
        assertThat(state.isDataInUse(1)).isTrue();
        JobReport report =
                state.findJob(lastJobId)
                        .orElseThrow()
                        .findRecord(MetadataRecord.RecordCase.JOB_ENDED)
                        .orElseThrow()
                        .getJobEnded();
        assertThat(report.getRetainedUntilEpochSeconds()).isZero();
        assertThat(report.getRetentionRefusal()).contains("1000 retaining jobs");
        releaseData(2);
        failJob(lastJobId + 1);
        assertThat(state.isDataInUse(lastJobId + 1)).isTrue();
        checkReplays();
    }

    @Test
    void limitsTheBytesOfAllButTheOnlyJob() {
        RetainedData large =
                RetainedData.newBuilder()
                        .setCheckpointUri("a".repeat(RetentionLimits.MAX_METADATA_BYTES))
                        .build();

        assertThat(RetentionLimits.findRefusal(large, List.of())).isEmpty();
        assertThat(
                        RetentionLimits.findRefusal(
                                RetainedData.getDefaultInstance(),
                                List.of(
                                        MetadataRecord.newBuilder()
                                                .setRetainedData(large)
                                                .build())))
                .get()
                .asString()
                .contains("128 MiB");
    }

    @Test
    void everyReplayGivesTheSameState() {
        failJob(1);
        applyRecord(
                1,
                MetadataRecord.newBuilder()
                        .setDataSaved(DataSaved.newBuilder().addStages(createCheckpoint(2, 13))));
        assertThat(
                        RetainedResults.isSaved(
                                state.findRetainingEnd(1)
                                        .orElseThrow()
                                        .getRetainedData()
                                        .getStages(2)
                                        .getResult()))
                .isTrue();
        checkReplays();

        assertThat(markCleaned(1)).isEqualTo(RecordOutcome.RECORD_OUTCOME_REJECTED);
        releaseData(1);
        checkReplays();

        assertThat(markCleaned(1)).isEqualTo(RecordOutcome.RECORD_OUTCOME_ACCEPTED);
        checkReplays();
        assertThat(state.listRetainingEnds()).isEmpty();
    }

    @Test
    void dataStaysInUseUntilItsLastSuccessorHasReleasedIt() {
        failJob(1);
        StageResult result =
                state.findRetainingEnd(1).orElseThrow().getRetainedData().getStages(1).getResult();
        Resumption.Builder resumption =
                Resumption.newBuilder()
                        .setSourceJobId(1)
                        .addOwnerJobIds(1)
                        .addStages(StageReuse.newBuilder().setResult(result));
        applyRecord(
                2,
                MetadataRecord.newBuilder()
                        .setJobSubmitted(createSubmission(2).setResumption(resumption)));
        releaseData(1);

        assertThat(
                        applyRecord(
                                3,
                                MetadataRecord.newBuilder()
                                        .setJobSubmitted(
                                                createSubmission(3).setResumption(resumption))))
                .isEqualTo(RecordOutcome.RECORD_OUTCOME_DATA_RELEASED);
        assertThat(state.isDataInUse(1)).isTrue();
        endJob(2, JobStates.CANCELLED);
        assertThat(state.isDataInUse(1)).isTrue();
        checkReplays();
        releaseData(2);
        assertThat(state.isDataInUse(1)).isFalse();
    }

    private void checkReplays() {
        for (StateImage image : images) {
            MetadataState replica = new MetadataState();
            replica.applyImage(image);
            replica.applyImage(state.createImage(image.getPosition().getSequence()));
            assertThat(replica.listRetainingEnds()).isEqualTo(state.listRetainingEnds());
            assertThat(replica.isDataInUse(1)).isEqualTo(state.isDataInUse(1));
        }
    }

    /** A chain of four stages fails in its last one. */
    private void failJob(long jobId) {
        applyRecord(jobId, MetadataRecord.newBuilder().setJobSubmitted(createSubmission(jobId)));
        for (int index = 0; index < 4; index++) {
            applyRecord(
                    jobId,
                    MetadataRecord.newBuilder()
                            .setStageResolved(
                                    StageResolved.newBuilder()
                                            .setStageIndex(index)
                                            .setLayout(StageLayout.newBuilder().setTaskCount(1))));
            if (index < 3) {
                applyRecord(
                        jobId,
                        MetadataRecord.newBuilder()
                                .setStageCompleted(
                                        StageCompleted.newBuilder()
                                                .setStageIndex(index)
                                                .addDigests(5)));
            }
        }
        applyRecord(
                jobId,
                MetadataRecord.newBuilder()
                        .setCheckpointReleased(CheckpointReleased.getDefaultInstance()));
        applyRecord(jobId, MetadataRecord.newBuilder().setCheckpointSaved(createCheckpoint(0, 10)));
        applyRecord(jobId, MetadataRecord.newBuilder().setCheckpointSaved(createCheckpoint(1, 11)));
        applyRecord(
                jobId,
                MetadataRecord.newBuilder()
                        .setCheckpointRepaired(
                                CheckpointRepaired.newBuilder().setStageIndex(1).setObjectId(12)));
        endJob(jobId, JobStates.FAILED);
    }

    private static CheckpointSaved.Builder createCheckpoint(int stageIndex, long objectId) {
        return CheckpointSaved.newBuilder().setStageIndex(stageIndex).addObjectIds(objectId);
    }

    private static JobSubmitted.Builder createSubmission(long jobId) {
        JobSubmitted.Builder submission = JobSubmitted.newBuilder();
        submission.getDefinitionBuilder().setJobId(jobId).setOutputUri("s3://b/" + jobId);
        submission.getOptionsBuilder().setRetentionSeconds(60);
        submission.getGraphBuilder().setPlanVersion(RetentionLimits.MIN_PLAN_VERSION);
        for (int index = 0; index < 4; index++) {
            Stage.Builder stage =
                    submission
                            .getGraphBuilder()
                            .addStageIdentities(StageIdentity.getDefaultInstance())
                            .addStagesBuilder();
            if (index > 0) {
                stage.addInputsBuilder().setStageIndex(index - 1);
            }
        }
        return submission;
    }

    private void endJob(long jobId, String jobState) {
        applyRecord(
                jobId,
                MetadataRecord.newBuilder().setJobEnded(JobReport.newBuilder().setState(jobState)));
    }

    private void releaseData(long jobId) {
        applyRecord(jobId, MetadataRecord.newBuilder().setDataReleased(true));
    }

    private RecordOutcome markCleaned(long jobId) {
        return applyProposal(
                StateRecord.newBuilder()
                        .setRecord(MetadataRecord.newBuilder().setJobId(jobId))
                        .setCleaned(true));
    }

    private RecordOutcome applyRecord(long jobId, MetadataRecord.Builder record) {
        return applyProposal(StateRecord.newBuilder().setRecord(record.setJobId(jobId)));
    }

    private RecordOutcome applyProposal(StateRecord.Builder proposal) {
        RecordOutcome outcome =
                state.applyCommand(StateCommand.newBuilder().addRecords(proposal).build())
                        .getOutcomes(0);
        if (isRecordingImages) {
            images.add(state.createImage(0));
        }
        return outcome;
    }
}
