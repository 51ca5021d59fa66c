package io.spotline.testbed.simulation;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.CheckpointRepaired;
import io.spotline.protocol.message.CheckpointSaved;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.RevocationStatistics;
import java.util.ArrayList;
import java.util.List;

/** The replicated metadata: accepts or rejects records, and retains those that a leader needs. */
final class MetadataLog {
    private final SimulatedCluster cluster;
    private final List<MetadataRecord> retainedRecords = new ArrayList<>();
    private RevocationStatistics statistics = RevocationStatistics.getDefaultInstance();

    MetadataLog(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    List<MetadataRecord> getRetainedRecords() {
        return List.copyOf(retainedRecords);
    }

    RevocationStatistics getStatistics() {
        return statistics;
    }

    /** Commits {@code record}, and returns whether it was accepted. */
    boolean commitRecord(MetadataRecord record) {
        if (record.getJobId() != 0) {
            SimulatedJob job = cluster.getJob(record.getJobId());
            if (job.hasEnded() || isRejected(job, record)) {
                return false;
            }
            cluster.checker.checkRecord(job, record);
            applyRecord(job, record);
            cluster.timeline.noteRecord(record);
        } else if (record.hasStatistics()) {
            statistics = record.getStatistics();
        }
        retainedRecords.removeIf(retainedRecord -> isSuperseded(retainedRecord, record));
        retainedRecords.add(record);
        return true;
    }

    private static boolean isSuperseded(MetadataRecord oldRecord, MetadataRecord newRecord) {
        if (oldRecord.getJobId() != newRecord.getJobId()) {
            return false;
        }
        return switch (newRecord.getRecordCase()) {
            case JOB_ENDED -> true;
            case ACCOUNTING, STATISTICS, FLEET_CHANGED ->
                    oldRecord.getRecordCase() == newRecord.getRecordCase();
            case PRICE_CHANGED ->
                    oldRecord
                            .getPriceChanged()
                            .getPool()
                            .equals(newRecord.getPriceChanged().getPool());
            default -> false;
        };
    }

    private static boolean isRejected(SimulatedJob job, MetadataRecord record) {
        List<SimulatedStage> stages = job.stages;
        return switch (record.getRecordCase()) {
            case STAGE_RESOLVED -> stages.get(record.getStageResolved().getStageIndex()).isResolved;
            case STAGE_COMPLETED ->
                    stages.get(record.getStageCompleted().getStageIndex()).completion != null;
            case CHECKPOINT_SAVED ->
                    stages.get(record.getCheckpointSaved().getStageIndex())
                                    .checkpointObjectIds
                                    .length
                            > 0;
            case CHECKPOINT_RELEASED ->
                    stages.get(record.getCheckpointReleased().getStageIndex()).isCheckpointReleased;
            case COMMIT_DECIDED -> job.isCommitDecided;
            case JOB_ENDED ->
                    job.isCommitDecided
                            && record.getJobEnded().getState().equals(JobStates.CANCELLED);
            default -> false;
        };
    }

    private void applyRecord(SimulatedJob job, MetadataRecord record) {
        List<SimulatedStage> stages = job.stages;
        switch (record.getRecordCase()) {
            case JOB_SUBMITTED -> job.isSubmitted = true;
            case STAGE_RESOLVED ->
                    stages.get(record.getStageResolved().getStageIndex()).isResolved = true;
            case STAGE_COMPLETED ->
                    stages.get(record.getStageCompleted().getStageIndex()).completion =
                            record.getStageCompleted();
            case CHECKPOINT_SAVED -> {
                CheckpointSaved saved = record.getCheckpointSaved();
                SimulatedStage stage = stages.get(saved.getStageIndex());
                stage.checkpointObjectIds =
                        saved.getObjectIdsList().stream().mapToLong(Long::longValue).toArray();
                cluster.meter.noteSavedCheckpoint(stage);
            }
            case CHECKPOINT_REPAIRED -> {
                CheckpointRepaired repair = record.getCheckpointRepaired();
                stages.get(repair.getStageIndex()).checkpointObjectIds[repair.getPartitionIndex()] =
                        repair.getObjectId();
            }
            case CHECKPOINT_RELEASED -> {
                SimulatedStage stage = stages.get(record.getCheckpointReleased().getStageIndex());
                stage.isCheckpointReleased = true;
                stage.objects.clear();
            }
            case COMMIT_DECIDED -> job.isCommitDecided = true;
            case JOB_ENDED -> {
                job.finalReport = record.getJobEnded();
                cluster.unfinishedJobCount--;
            }
            default -> {}
        }
    }
}
