package io.spotline.testbed.simulation;

import io.spotline.plan.BranchPlans;
import io.spotline.plan.StageLayouts;
import io.spotline.plan.StageLayouts.InputShape;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.CheckpointRepaired;
import io.spotline.protocol.message.CheckpointSaved;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.LookupStep;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The true state of a job. */
final class SimulatedJob {
    final long jobId;

    /** In the order of the profile, which is topological. */
    final List<SimulatedStage> stages = new ArrayList<>();

    private final List<@Nullable SimulatedStage> stagesByIndex = new ArrayList<>();
    final JobSubmitted submission;

    boolean isCommitDecided;
    @Nullable JobReport finalReport;

    /** Whether a task has failed permanently or has produced two different digests. */
    boolean hasFailureCause;

    SimulatedJob(long jobId, JobProfile profile, JobOptions options) {
        this(jobId, profile, options, new SlotSampling(1, 0));
    }

    SimulatedJob(long jobId, JobProfile profile, JobOptions options, SlotSampling sampling) {
        this.jobId = jobId;
        String idText = Identifiers.formatId(jobId);
        JobSubmitted.Builder builder = JobSubmitted.newBuilder().setIdempotencyKey(idText);
        builder.getDefinitionBuilder()
                .setJobId(jobId)
                .setName(profile.name())
                .setFingerprint(idText)
                .setOutputUri("s3://store/output/" + idText)
                .setCheckpointUri("s3://store/checkpoints/" + idText);
        builder.setOptions(options);
        Map<Integer, LookupStep> lookupSteps = LookupProfiles.findLookupSteps(profile.stages());
        List<InputShape> trueShapes = new ArrayList<>();
        for (StageProfile stage : profile.stages()) {
            LookupStep lookupStep =
                    lookupSteps.getOrDefault(stages.size(), LookupStep.LOOKUP_STEP_NONE);
            Stage plan = stage.createStage().toBuilder().setLookupStep(lookupStep).build();
            if (sampling.factor() == 1) {
                stages.add(new SimulatedStage(this, stages.size(), stage, plan));
            } else {
                StageLayout trueLayout =
                        StageLayouts.chooseLayout(
                                plan,
                                stage.inputs().stream()
                                        .map(input -> trueShapes.get(input.getStageIndex()))
                                        .toList());
                trueShapes.add(new InputShape(trueLayout, (long) stage.rawBytes(), List.of()));
                StageProfile sample = sampling.sampleStage(stage, trueLayout.getTaskCount());
                stages.add(
                        new SimulatedStage(
                                this,
                                stages.size(),
                                sample,
                                sample.createStage().toBuilder()
                                        .setLookupStep(lookupStep)
                                        .setFixedTaskCount(
                                                sampling.sampleTaskCount(trueLayout.getTaskCount()))
                                        .build()));
            }
        }
        ScatterPlan scatter = new ScatterPlan(stages.stream().map(stage -> stage.plan).toList());
        builder.setGraph(scatter.getGraph().toBuilder().setFingerprint(idText));
        stagesByIndex.addAll(
                Collections.nCopies(new BranchPlans(builder.getGraph()).getStageCount(), null));
        for (SimulatedStage stage : stages) {
            stage.stageIndex = scatter.convertIndex(stage.profileIndex);
            stagesByIndex.set(stage.stageIndex, stage);
        }
        submission = builder.build();
    }

    /** {@code stageIndex} is the scheduler's. */
    SimulatedStage getStage(int stageIndex) {
        return Objects.requireNonNull(stagesByIndex.get(stageIndex));
    }

    boolean hasEnded() {
        return finalReport != null;
    }

    /** Updates the true state with a record that the metadata has accepted. */
    void applyRecord(MetadataRecord record, Meter meter) {
        switch (record.getRecordCase()) {
            case STAGE_COMPLETED ->
                    getStage(record.getStageCompleted().getStageIndex())
                            .applyCompletion(record.getStageCompleted());
            case CHECKPOINT_SAVED -> {
                CheckpointSaved saved = record.getCheckpointSaved();
                SimulatedStage stage = getStage(saved.getStageIndex());
                stage.checkpointObjectIds =
                        saved.getObjectIdsList().stream().mapToLong(Long::longValue).toArray();
                meter.recordSavedCheckpoint(stage);
            }
            case CHECKPOINT_REPAIRED -> {
                CheckpointRepaired repair = record.getCheckpointRepaired();
                getStage(repair.getStageIndex()).checkpointObjectIds[repair.getPartitionIndex()] =
                        repair.getObjectId();
            }
            case CHECKPOINT_RELEASED -> {
                SimulatedStage stage = getStage(record.getCheckpointReleased().getStageIndex());
                stage.isCheckpointReleased = true;
                stage.objects.clear();
                stage.storeCopies.clear();
            }
            case ACCOUNTING ->
                    meter.recordForecast(record.getAccounting().getForecast().getWallSeconds());
            case COMMIT_DECIDED -> isCommitDecided = true;
            case JOB_ENDED -> finalReport = record.getJobEnded();
            default -> {}
        }
    }
}
