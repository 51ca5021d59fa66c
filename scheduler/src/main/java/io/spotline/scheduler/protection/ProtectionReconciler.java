package io.spotline.scheduler.protection;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.PolicyDecision;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.estimate.RevocationRates;
import io.spotline.scheduler.grid.ShardRepairer;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageCopies;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.transfer.CheckpointTransfers;
import io.spotline.scheduler.transfer.Replicator;
import java.util.List;
import java.util.Objects;

/**
 * Turns a stage's chosen {@link Protection} into targets for its transfers, and logs each change.
 */
public final class ProtectionReconciler {
    private static final String COPY_COUNT_INPUT = "copy_count";
    private static final String PARITY_COUNT_INPUT = "parity_count";

    private static final long MIN_RUN_INTERVAL_MICROS = 3_000_000;

    /** Bounds the runs of a stage, each of which is a row of every reader's table. */
    private static final long RUN_INTERVAL_MICROS_PER_SLOT = 7500;

    /** Bounds the leader's passes over a running stage's files. */
    private static final double MAX_PARITY_BATCH_COUNT = 10;

    /**
     * Copies that take more than this fraction of their stage's work repair too slowly in groups.
     */
    private static final double MAX_GROUP_COPY_FRACTION = 0.1;

    /** Groups that a burst breaks more often than this are not worth their slower repairs. */
    private static final double MAX_GROUP_LOSS_PROBABILITY = 0.9;

    private final Fleet fleet;
    private final Replicator replicator;
    private final ShardRepairer shards;
    private final CheckpointTransfers checkpoints;

    public ProtectionReconciler(
            Fleet fleet,
            Replicator replicator,
            ShardRepairer shards,
            CheckpointTransfers checkpoints) {
        this.fleet = fleet;
        this.replicator = replicator;
        this.shards = shards;
        this.checkpoints = checkpoints;
    }

    /** Continues with the choices of an earlier leader. */
    public static void inheritChoices(JobRun job, JobReport history) {
        for (PolicyDecision decision : history.getDecisionsList()) {
            if (decision.containsInputs(COPY_COUNT_INPUT)) {
                StageCopies copies = job.stages.get(decision.getStageIndexes(0)).copies;
                copies.chosenCount = (int) decision.getInputsOrThrow(COPY_COUNT_INPUT);
                copies.chosenParityCount = (int) decision.getInputsOrDefault(PARITY_COUNT_INPUT, 0);
            }
        }
    }

    /** Under {@code checkpoint-all}, a stage starts only when its inputs are saved. */
    public static boolean isWaitingForCheckpoint(StageRun stage) {
        return stage.job.policy == PolicyKind.CHECKPOINT_ALL
                && !stage.isCompleted()
                && stage.inputs.stream()
                        .anyMatch(input -> input.checkpoint.state != CheckpointState.SAVED);
    }

    long getCopyBacklogBytes() {
        return replicator.getBacklogBytes();
    }

    List<StageRun> listPendingCheckpoints(JobRun job) {
        return checkpoints.getPendingStages(job).stream()
                .filter(stage -> stage.branch == null)
                .toList();
    }

    /**
     * Gives the stage a grid if {@code protection} has one. Before a result, nothing else is known.
     */
    void applyLayout(StageCosts costs, Protection protection) {
        StageRun stage = costs.stage;
        if (!protection.isCoded() || stage.copies.grid != null) {
            return;
        }
        shards.startStriping(stage);
        stage.copies.repaidStripeFraction = costs.computeRepaidFraction(protection.columnCount());
        if (stage.job.policy.makesCopies() && Objects.requireNonNull(stage.copies.grid).isShuffle) {
            stage.copies.runIntervalMicros =
                    Math.max(
                            (long)
                                    (1e6
                                            * costs.model.computeRunIntervalSeconds(
                                                    protection.columnCount())),
                            Math.max(
                                    MIN_RUN_INTERVAL_MICROS,
                                    fleet.scaleInterval(RUN_INTERVAL_MICROS_PER_SLOT)));
        }
        stage.job.addDecision(
                describeDecision(costs, "layout", "send the stripes of " + stage + " to relays")
                        .putInputs("saved_request_count", costs.savedReadCount)
                        .build());
    }

    /** Applies the part of {@code protection} that is on workers. */
    void applyCopies(StageCosts costs, Protection protection) {
        applyLayout(costs, protection);
        StageRun stage = costs.stage;
        StageCopies copies = stage.copies;
        StageGrid grid = copies.grid;
        int copyCount = protection.copyCount();
        if (grid != null) {
            // A file whose shards cannot be sent gets a second holder instead.
            copyCount *= 2;
            copies.parityCount =
                    protection.parityCount() * grid.columnCount / protection.columnCount();
            double intervalSeconds =
                    Math.max(
                            costs.model.computeParityIntervalSeconds(copies.parityCount),
                            costs.workSeconds / MAX_PARITY_BATCH_COUNT);
            copies.parityIntervalMicros =
                    Math.max(
                            MIN_RUN_INTERVAL_MICROS,
                            (long) (1e6 * Math.min(intervalSeconds, costs.workSeconds)));
        }
        copies.needsParallelRepair =
                Math.max(
                                        costs.model.priceBytes(costs.size.storedBytes()),
                                        costs.model.estimateTransferSeconds(
                                                costs.size.storedBytes()))
                                > MAX_GROUP_COPY_FRACTION * costs.workSeconds
                        && costs.computeDamage(
                                                Hazard.BURST,
                                                Protection.createCopies(Math.max(2, copyCount)))
                                        .probability()
                                > MAX_GROUP_LOSS_PROBABILITY;
        replicator.setCopyCount(stage, copyCount);
        if (stage.isFrontier()
                && (copies.chosenCount != Math.max(1, copyCount)
                        || copies.chosenParityCount != copies.parityCount)) {
            copies.chosenCount = Math.max(1, copyCount);
            copies.chosenParityCount = copies.parityCount;
            if (stage.job.policy.isAdaptive()) {
                logCopies(costs, protection);
            }
        }
    }

    /** Keeps the copies and shards of {@code stage}, without repairing them. */
    void stopRepairs(StageRun stage) {
        replicator.setCopyCount(stage, 0);
    }

    void startCheckpoint(StageCosts costs, Protection protection) {
        StageRun stage = costs.stage;
        String description = "save a checkpoint of " + stage;
        PolicyDecision.Builder decision =
                stage.job.policy == PolicyKind.CHECKPOINT_ALL
                        ? describeDecision(
                                costs,
                                "checkpoint",
                                description + ", because the policy saves every stage")
                        : describeCheckpoint(costs, description);
        stage.job.addDecision(
                decision.setExpectedGainSeconds(
                                Math.max(
                                        0,
                                        costs.estimateCostSeconds(protection.withCheckpoint(false))
                                                - costs.estimateCostSeconds(
                                                        protection.withCheckpoint(true))))
                        .build());
        checkpoints.startCheckpoint(stage);
    }

    void suspendCheckpoint(StageCosts costs, String reason) {
        checkpoints.suspendCheckpoint(costs.stage);
        costs.stage.job.addDecision(
                describeCheckpoint(
                                costs, "suspend the checkpoint of " + costs.stage + ": " + reason)
                        .build());
    }

    private static void logCopies(StageCosts costs, Protection protection) {
        StageRun stage = costs.stage;
        StageCopies copies = stage.copies;
        String description =
                copies.grid == null
                        ? "keep %d %s of %s"
                                .formatted(
                                        copies.chosenCount,
                                        copies.chosenCount == 1 ? "copy" : "copies",
                                        stage)
                        : "keep %d parity shards per %d stripes of %s"
                                .formatted(copies.parityCount, copies.grid.columnCount, stage);
        CostModel model = costs.model;
        double unprotectedSeconds =
                costs.estimateCostSeconds(
                        Protection.createCopies(1).withCheckpoint(protection.isSaved()));
        stage.job.addDecision(
                describeDecision(costs, "copies", description)
                        .putInputs(COPY_COUNT_INPUT, copies.chosenCount)
                        .putInputs(PARITY_COUNT_INPUT, copies.parityCount)
                        .putInputs(
                                "copy_backlog_seconds",
                                model.estimateTransferSeconds(model.copyBacklogBytes()))
                        .putInputs("seconds_per_copy", costs.priceCopy())
                        .putInputs(
                                "copy_cpu_seconds_per_gb", model.copyCost().secondsPerByte() * 1e9)
                        .putInputs("copy_cpu_seconds_per_file", model.copyCost().secondsPerFile())
                        .putInputs("unprotected_loss_seconds", unprotectedSeconds)
                        .setExpectedGainSeconds(
                                Math.max(
                                        0,
                                        unprotectedSeconds - costs.estimateCostSeconds(protection)))
                        .build());
    }

    private static PolicyDecision.Builder describeCheckpoint(StageCosts costs, String description) {
        return describeDecision(costs, "checkpoint", description)
                .putInputs("protected_work_seconds", costs.estimateUnsavedSeconds())
                .putInputs("upload_seconds", costs.model.estimateUploadSeconds(costs.stage))
                .putInputs("upload_cost_seconds", costs.priceCheckpoint())
                .putInputs("store_bytes_per_second", costs.model.storeBytesPerSecond());
    }

    /** Starts a decision record with the inputs that all decisions share. */
    private static PolicyDecision.Builder describeDecision(
            StageCosts costs, String kind, String description) {
        StageRun stage = costs.stage;
        CostModel model = costs.model;
        RevocationRates rates = model.losses().rates();
        return PolicyDecision.newBuilder()
                .setTimeSeconds(stage.job.getElapsedSeconds(model.nowMicros()))
                .setKind(kind)
                .setDescription(
                        description
                                + (stage.branch == null
                                        ? ""
                                        : ", and judge the other branches alike"))
                .addStageIndexes(stage.index)
                .putInputs("worker_count", model.getWorkerCount())
                .putInputs(
                        "unannounced_revocations_per_worker_hour", rates.unannouncedRate() * 3600)
                .putInputs("announced_revocations_per_worker_hour", rates.announcedRate() * 3600)
                .putInputs("bursts_per_hour", rates.burstRate() * 3600)
                .putInputs("burst_share", rates.burstFraction())
                .putInputs("stage_bytes", costs.size.storedBytes())
                .putInputs("stage_work_seconds", costs.workSeconds)
                .putInputs("exposure_seconds", stage.risk.burst.exposureSeconds)
                .putInputs("remaining_seconds", model.remainingSeconds());
    }
}
