package io.spotline.scheduler.protection;

import io.spotline.protocol.message.PolicyDecision;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.estimate.RevocationRates;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.transfer.CheckpointTransfers;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Chooses which stage to save in the object store, and when. */
public final class CheckpointPolicy {

    /** A pending checkpoint is suspended if its upload needs this multiple of the work it saves. */
    private static final double SUSPENSION_FACTOR = 1.8;

    /**
     * A checkpoint that restores no faster than its stage recomputes only occupies the store. A
     * rebuild of several levels takes about twice its work, because further losses reopen them.
     */
    private static final double MIN_WORK_PER_STORE_SECOND = 0.6;

    /**
     * A pending checkpoint is also suspended if it needs this multiple of the time that the job is
     * expected to need.
     */
    private static final double MAX_OVERRUN_FACTOR = 1.5;

    private static final int MAX_BYPASS_STAGES = 16;

    /**
     * One burst can cost a whole stage. A second rebuild of it shows that the estimates are wrong,
     * and that a job which waits for their interval may never advance.
     */
    private static final int REPEATED_REBUILD_COUNT = 2;

    private record Candidate(
            StageRun stage,
            double protectedSeconds,
            double storeSeconds,
            double lossRate,
            double intervalSeconds,
            double gainSeconds) {}

    private final CheckpointTransfers transfers;

    /** Until then, a job saves each stage whose upload costs less than the work it protects. */
    private final Map<Long, Long> eagerEndMicrosByJobId = new HashMap<>();

    CheckpointPolicy(CheckpointTransfers transfers) {
        this.transfers = transfers;
    }

    /** Under {@code checkpoint-all}, a stage starts only when its inputs are saved. */
    public static boolean isWaitingForCheckpoint(StageRun stage) {
        return stage.job.policy == PolicyKind.CHECKPOINT_ALL
                && !stage.isCompleted()
                && stage.inputs.stream()
                        .anyMatch(input -> input.checkpoint.state != CheckpointState.SAVED);
    }

    void chooseCheckpoints(JobRun job, List<StageRun> stages, CostModel model) {
        List<StageRun> unsavedStages =
                stages.stream()
                        .filter(
                                stage ->
                                        stage.isCompleted()
                                                && stage.checkpoint.state == CheckpointState.NONE)
                        .toList();
        switch (job.policy) {
            case LINEAGE -> {}
            case CHECKPOINT_ALL ->
                    unsavedStages.forEach(stage -> startFixedCheckpoint(stage, model));
            case YOUNG_DALY -> chooseFleetWideCheckpoint(job, unsavedStages, model);
            case ADAPTIVE, ADAPTIVE_DIRECT, ADAPTIVE_GRID, CHECKPOINT_ONLY, COPIES_2, COPIES_3 ->
                    chooseAdaptiveCheckpoint(job, unsavedStages, model);
        }
    }

    /** Saves the whole frontier at Young's interval, the square root of 2 * C * MTBF. */
    private void chooseFleetWideCheckpoint(
            JobRun job, List<StageRun> unsavedStages, CostModel model) {
        List<StageRun> cut = unsavedStages.stream().filter(StageRun::isFrontier).toList();
        double writeSeconds =
                model.estimateStoreSeconds(
                        cut.stream()
                                .mapToDouble(stage -> stage.results.estimateStoredBytes())
                                .sum());
        double failureRate =
                (model.rates().unannouncedRate() + model.rates().announcedRate())
                        * model.workerCount();
        double intervalSeconds = Math.sqrt(2 * writeSeconds / failureRate);
        if (transfers.getPendingStages(job).isEmpty()
                && cut.stream().anyMatch(stage -> stage.risk.unsavedSeconds >= intervalSeconds)) {
            for (StageRun stage : cut) {
                startCheckpoint(
                        new Candidate(
                                stage,
                                stage.risk.unsavedSeconds,
                                writeSeconds,
                                failureRate,
                                intervalSeconds,
                                0),
                        model);
            }
        }
    }

    private void chooseAdaptiveCheckpoint(
            JobRun job, List<StageRun> unsavedStages, CostModel model) {
        boolean isEager = updateEagerness(job, unsavedStages, model);
        for (StageRun stage : transfers.getPendingStages(job)) {
            if (stage.branch != null) {
                continue;
            }
            boolean isTooSlow =
                    estimateStoreSeconds(stage, model)
                            > Math.min(
                                    SUSPENSION_FACTOR * stage.risk.unsavedSeconds,
                                    MAX_OVERRUN_FACTOR * model.remainingSeconds());
            boolean isTooDamaged = isTooDamaged(stage);
            if (!isTooSlow && !isTooDamaged) {
                // While it waits for its own rebuild, the rebuilt stages behind it can be saved.
                if (isEager && !stage.lineage.missingIndexes.isEmpty()) {
                    continue;
                }
                return;
            }
            transfers.suspendCheckpoint(stage);
            job.addDecision(
                    describeCheckpoint(evaluateCandidate(stage, model), model)
                            .setDescription(
                                    "suspend the checkpoint of "
                                            + stage
                                            + (isTooSlow
                                                    ? ": the store is too slow for its size"
                                                    : ": too many partitions are lost"))
                            .build());
        }
        unsavedStages.stream()
                .filter(stage -> stage.isFrontier() || stage.lineage.missingIndexes.isEmpty())
                .map(stage -> evaluateCandidate(stage, model))
                .map(candidate -> isEager ? assumeLoss(candidate, model) : candidate)
                .filter(
                        candidate ->
                                candidate.gainSeconds() > 0
                                        && candidate.protectedSeconds()
                                                >= candidate.intervalSeconds())
                .max(
                        Comparator.comparingDouble(
                                candidate ->
                                        candidate.protectedSeconds()
                                                / (1
                                                        + candidate.stage().results.storedBytes
                                                        - candidate.stage()
                                                                .checkpoint
                                                                .uploadedBytes)))
                .ifPresent(candidate -> startCheckpoint(candidate, model));
    }

    /** Repeated rebuilds make a job eager for as long again as it has run. */
    private boolean updateEagerness(JobRun job, List<StageRun> unsavedStages, CostModel model) {
        if (unsavedStages.stream()
                .anyMatch(
                        stage ->
                                stage.counters.rebuiltCount
                                        >= REPEATED_REBUILD_COUNT * stage.partitions.size())) {
            long elapsedMicros = (long) (1e6 * job.getElapsedSeconds(model.nowMicros()));
            eagerEndMicrosByJobId.put(job.id, model.nowMicros() + elapsedMicros);
        }
        eagerEndMicrosByJobId.values().removeIf(endMicros -> endMicros <= model.nowMicros());
        return eagerEndMicrosByJobId.containsKey(job.id);
    }

    /** Returns {@code candidate} as if all its partitions were certain to be lost once. */
    private static Candidate assumeLoss(Candidate candidate, CostModel model) {
        return new Candidate(
                candidate.stage(),
                candidate.protectedSeconds(),
                candidate.storeSeconds(),
                1 / candidate.protectedSeconds(),
                MIN_WORK_PER_STORE_SECOND * candidate.storeSeconds(),
                candidate.protectedSeconds() - model.estimateUploadCostSeconds(candidate.stage()));
    }

    /**
     * Evaluates the interval sqrt(2 C' / L'), at least bytes / bandwidth. L' is the delay per
     * second of running and per second of unsaved work that remains after peer copies, with the
     * serial latency of rebuilds and net of the time to restore.
     */
    private static Candidate evaluateCandidate(StageRun stage, CostModel model) {
        RevocationRates rates = model.rates();
        double protectedSeconds =
                Math.max(stage.risk.unsavedSeconds - findBypassSeconds(stage), 1e-6);
        double storeSeconds = estimateStoreSeconds(stage, model);
        int copyCount = Math.max(1, stage.copies.targetCount);
        double burstGainSeconds =
                model.estimateBurstDelaySeconds(stage, copyCount, false)
                        - model.estimateBurstDelaySeconds(stage, copyCount, true);
        double totalLossGainSeconds =
                protectedSeconds - model.estimateStoreSeconds(stage.results.estimateStoredBytes());
        double lossGainSeconds =
                model.estimateLossDelaySeconds(stage, false)
                        - model.estimateLossDelaySeconds(stage, true);
        // A rebuild that also reaches the earlier stages by another path is hardly shorter.
        double protectedFraction =
                protectedSeconds / Math.max(protectedSeconds, stage.risk.unsavedSeconds);
        double gainRate =
                rates.burstRate()
                                * (protectedFraction * burstGainSeconds
                                        + model.parameters().totalLossFraction()
                                                * totalLossGainSeconds)
                        + model.computePartitionLossRate(stage, copyCount)
                                * protectedFraction
                                * lossGainSeconds;
        double lossRate = Math.max(gainRate, 1e-12) / protectedSeconds;
        double costSeconds = model.estimateUploadCostSeconds(stage);
        double intervalSeconds =
                Math.max(
                        Math.sqrt(2 * costSeconds / lossRate),
                        MIN_WORK_PER_STORE_SECOND * storeSeconds);
        double gainSeconds =
                Math.max(gainRate, 0)
                                * Math.min(
                                        protectedSeconds, model.remainingSeconds() - storeSeconds)
                        - costSeconds;
        return new Candidate(
                stage, protectedSeconds, storeSeconds, lossRate, intervalSeconds, gainSeconds);
    }

    /**
     * Returns the unsaved work of earlier stages that later ones also read around {@code stage}.
     */
    private static double findBypassSeconds(StageRun stage) {
        // Runs for each candidate of each evaluation, where nested streams took a third of the
        // time.
        double maxSeconds = 0;
        Iterator<StageRun> earlierStages =
                stage.job.retainedStages.headSet(stage, false).descendingIterator();
        for (int count = 0; count < MAX_BYPASS_STAGES && earlierStages.hasNext(); count++) {
            StageRun earlier = earlierStages.next();
            if (earlier.depth > stage.depth
                    && earlier.risk.unsavedSeconds < stage.risk.unsavedSeconds) {
                for (StageRun consumer : earlier.consumers) {
                    if (consumer.depth < stage.depth && consumer.lineage.retainsInputs) {
                        maxSeconds = Math.max(maxSeconds, earlier.risk.unsavedSeconds);
                        break;
                    }
                }
            }
        }
        return maxSeconds;
    }

    /**
     * Returns whether finishing would need long rebuilds that nothing else needs. With copies, the
     * stages behind may have been left unrepaired, so only a rebuild from intact inputs is
     * accepted.
     */
    private static boolean isTooDamaged(StageRun stage) {
        long lostCount =
                stage.lineage.missingIndexes.stream()
                        .filter(index -> stage.partitions.get(index).objectId == 0)
                        .count();
        boolean hasDeepRebuild =
                stage.job.policy.makesCopies()
                        && stage.inputs.stream()
                                .anyMatch(input -> !input.lineage.missingIndexes.isEmpty());
        return !stage.isFrontier()
                && lostCount > (hasDeepRebuild ? 0 : stage.partitions.size() / 10);
    }

    private static double estimateStoreSeconds(StageRun stage, CostModel model) {
        return model.estimateStoreSeconds(
                (double) (stage.results.storedBytes - stage.checkpoint.uploadedBytes));
    }

    private void startFixedCheckpoint(StageRun stage, CostModel model) {
        stage.job.addDecision(
                model.describeDecision(stage, "checkpoint")
                        .setDescription(
                                "save a checkpoint of "
                                        + stage
                                        + ", because the policy saves every stage")
                        .build());
        transfers.startCheckpoint(stage);
    }

    private void startCheckpoint(Candidate candidate, CostModel model) {
        StageRun stage = candidate.stage();
        stage.job.addDecision(
                describeCheckpoint(candidate, model)
                        .setDescription("save a checkpoint of " + stage)
                        .build());
        transfers.startCheckpoint(stage);
    }

    private static PolicyDecision.Builder describeCheckpoint(Candidate candidate, CostModel model) {
        return model.describeDecision(candidate.stage(), "checkpoint")
                .putInputs("protected_work_seconds", candidate.protectedSeconds())
                .putInputs("interval_seconds", candidate.intervalSeconds())
                .putInputs("upload_seconds", candidate.storeSeconds())
                .putInputs(
                        "upload_cost_seconds", model.estimateUploadCostSeconds(candidate.stage()))
                .putInputs("work_loss_rate_per_hour", candidate.lossRate() * 3600)
                .putInputs("store_bytes_per_second", model.storeBytesPerSecond())
                .setExpectedGainSeconds(candidate.gainSeconds());
    }
}
