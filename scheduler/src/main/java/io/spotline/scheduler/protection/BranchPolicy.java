package io.spotline.scheduler.protection;

import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.estimate.RevocationRates;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.transfer.CheckpointTransfers;
import io.spotline.scheduler.transfer.Replicator;
import java.util.Objects;

/**
 * Protects the stages of branches. Other branches keep the slots busy during a rebuild, so a loss
 * costs only slot time, and each stage is judged once by that. See journal/branches.md.
 */
final class BranchPolicy {
    /** The admission of branches reserves disk space for this many copies. */
    private static final int MAX_INTERMEDIATE_COPY_COUNT = 2;

    /** The part of the store's bandwidth that checkpoints would use if all branches were alike. */
    private static final double MAX_STORE_FRACTION = 0.25;

    private final Replicator replicator;
    private final CopyPolicy copyPolicy;
    private final CheckpointTransfers transfers;

    BranchPolicy(Replicator replicator, CheckpointTransfers transfers) {
        this.replicator = replicator;
        this.copyPolicy = new CopyPolicy(replicator);
        this.transfers = transfers;
    }

    /** Call after the first result of {@code stage}, and after its completion. */
    void protectStage(StageRun stage, CostModel model, double diskBudgetBytes) {
        PolicyKind policy = stage.job.policy;
        if (stage.isCompleted() && policy.isAdaptive()) {
            stage.inputs.stream()
                    .filter(input -> input.branch != null && !input.isFrontier())
                    .forEach(input -> replicator.setCopyCount(input, 0));
        }
        if (!stage.isFrontier() || stage.isExcluded() || stage.results.count == 0) {
            return;
        }
        double chainSeconds = estimateChainSeconds(stage, model);
        double exposureSeconds = estimateExposureSeconds(stage, model);
        boolean isSaved =
                policy == PolicyKind.CHECKPOINT_ALL
                        || (policy != PolicyKind.LINEAGE
                                && stage.isGathered()
                                && paysToSave(stage, model, exposureSeconds));
        if (isSaved && stage.isCompleted() && stage.checkpoint.state == CheckpointState.NONE) {
            transfers.startCheckpoint(stage);
            addDecision(
                    stage, model, "checkpoint", "save a checkpoint of " + stage, exposureSeconds);
        }
        int copyCount = policy.getFixedCopyCount();
        if (policy.isAdaptive()) {
            copyCount =
                    isSaved
                            ? 1
                            : chooseCopyCount(
                                    stage, model, exposureSeconds * chainSeconds, diskBudgetBytes);
            addDecision(
                    stage,
                    model,
                    "copies",
                    "keep " + copyCount + (copyCount == 1 ? " copy of " : " copies of ") + stage,
                    exposureSeconds);
        }
        copyPolicy.setCopyCount(stage, copyCount);
        stage.risk.branchChainSeconds = copyCount > 1 || isSaved ? 0 : chainSeconds;
    }

    /**
     * Returns the fleet's time to rebuild the stage, with the stages before it that have one copy.
     */
    private static double estimateChainSeconds(StageRun stage, CostModel model) {
        return model.estimateWorkSeconds(stage)
                + stage.inputs.stream()
                        .filter(input -> input.branch != null)
                        .mapToDouble(input -> input.risk.branchChainSeconds)
                        .sum();
    }

    /**
     * Returns how long the stage will be in use: until the last branch ends if it is gathered, and
     * otherwise for about as long as its branch has run.
     */
    private static double estimateExposureSeconds(StageRun stage, CostModel model) {
        JobRun job = stage.job;
        long startMicros =
                Objects.requireNonNull(stage.branch).getStages().stream()
                        .filter(StageRun::isResolved)
                        .mapToLong(other -> other.progress.startMicros)
                        .min()
                        .orElseThrow();
        double ageSeconds = (model.nowMicros() - startMicros) / 1e6;
        // The first branches end before there is a forecast.
        double pendingSeconds =
                job.getElapsedSeconds(model.nowMicros())
                        * job.branches.getPendingCount()
                        / job.branches.getStartedBranches().size();
        return stage.isGathered()
                ? Math.max(ageSeconds + pendingSeconds, model.remainingSeconds())
                : ageSeconds;
    }

    /** A saved dataset also frees the disks of all stages before it. */
    private static boolean paysToSave(StageRun stage, CostModel model, double exposureSeconds) {
        double workSeconds =
                Objects.requireNonNull(stage.branch).getStages().stream()
                        .mapToDouble(model::estimateWorkSeconds)
                        .sum();
        RevocationRates rates = model.rates();
        double lossProbability =
                Math.min(
                        1,
                        (rates.unannouncedRate() + rates.burstRate() * rates.burstFraction())
                                * exposureSeconds);
        return lossProbability * workSeconds > model.estimateUploadCostSeconds(stage)
                && model.estimateStoreSeconds(stage.results.estimateStoredBytes())
                        <= MAX_STORE_FRACTION * workSeconds;
    }

    /** {@code riskSeconds} is the time of the stage's exposure times that of its rebuild. */
    private static int chooseCopyCount(
            StageRun stage, CostModel model, double riskSeconds, double diskBudgetBytes) {
        double maxCount =
                Math.min(
                        model.findMaxCopyCount(stage),
                        stage.isGathered()
                                ? model.parameters().maxDiskFraction()
                                        * diskBudgetBytes
                                        / (1
                                                + Objects.requireNonNull(stage.branch)
                                                        .scatter
                                                        .estimateGatheredBytes(stage))
                                : MAX_INTERMEDIATE_COPY_COUNT);
        RevocationRates rates = model.rates();
        int bestCount = 1;
        double bestSeconds = Double.MAX_VALUE;
        for (int copyCount = 1; copyCount <= maxCount; copyCount++) {
            double lossRate =
                    rates.burstRate() * model.computeBurstLossFraction(copyCount)
                            + (copyCount == 1 ? rates.unannouncedRate() : 0);
            double seconds =
                    (copyCount - 1) * model.estimateCopySeconds(stage) + lossRate * riskSeconds;
            if (seconds < bestSeconds) {
                bestCount = copyCount;
                bestSeconds = seconds;
            }
        }
        return bestCount;
    }

    private static void addDecision(
            StageRun stage,
            CostModel model,
            String kind,
            String description,
            double exposureSeconds) {
        if (stage.job.isFirstDecision(stage.planIndex, kind)) {
            stage.job.addDecision(
                    model.describeDecision(stage, kind)
                            .setStageIndexes(0, stage.planIndex)
                            .setDescription(description + ", and judge the other branches alike")
                            .putInputs("exposure_seconds", exposureSeconds)
                            .build());
        }
    }
}
