package io.spotline.scheduler.protection;

import io.spotline.plan.PartitionCounts;
import io.spotline.scheduler.grid.GridPlacement;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.Edge;
import io.spotline.scheduler.model.HazardRisk;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.protection.LossModel.Damage;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The expected cost of each {@link Protection} of one stage at one moment: the traffic that it
 * still needs, plus the rate of each {@link Hazard} times the stage's exposure and delay.
 */
final class StageCosts {
    /**
     * Further losses reopen a rebuild while it runs. journal/protection-model.md has the weights.
     */
    private static final double SINGLE_LOSS_WEIGHT = 3;

    /** The same for bursts. The worst nights also matter more than the mean. */
    private static final double BURST_WEIGHT = 1.3;

    /** The multiple of a refill's time by which a lost relay delays the tasks of its column. */
    private static final double REFILL_STALL_FACTOR = 15;

    /** The time for which the readers of a direct stage wait for a lost holder. */
    private static final double HOLDER_STALL_SECONDS = 0.2;

    /** A cascade is expected to continue for this multiple of its time so far. */
    private static final double CASCADE_WEIGHT = 2;

    /** A wait is a cascade beyond this multiple of the chain's compute time. */
    private static final double CASCADE_CHAIN_FACTOR = 2;

    /** The rise of the price of traffic that takes as long as its stage. */
    private static final double CONGESTION_FACTOR = 6;

    /**
     * The part of an input's delay that does not count while other stages expose that input too.
     * With 1, two such stages would each wait for the other to be protected.
     */
    private static final double BYPASS_WEIGHT = 0.7;

    /** The time to notice a loss and to plan its repair, as a fraction of a stage's duration. */
    private static final double REPAIR_DELAY_FRACTION = 0.05;

    /** A level of a striped rebuild also waits for decoding, refills and new JVMs. */
    private static final double MAX_REFILL_SECONDS = 6;

    /**
     * Shards, and copies beyond the second, must pay at this multiple of an assumed network cost.
     */
    private static final double UNMEASURED_COST_FACTOR = 10;

    final StageRun stage;
    final CostModel model;
    final StageSize size;
    final double workSeconds;

    /** The requests that consumers save if they read from relays. */
    final double savedReadCount;

    private final Protection actual;
    private final Protection target;
    private final double fileCount;
    private final double levelSeconds;
    private final double rebuildSeconds;
    private final double productionSeconds;
    private final double missingFraction;

    /** The inputs whose shards are on the workers that would get this stage's. */
    private final List<CodedInput> codedInputs = new ArrayList<>();

    private record CodedInput(double damageProbability, double delaySeconds) {}

    private final Map<Hazard, Outlook> outlooks = new EnumMap<>(Hazard.class);

    /**
     * @param actualDamage the damage if nothing more is copied or repaired
     */
    private record Outlook(double exposureSeconds, double inputDelaySeconds, Damage actualDamage) {}

    /** The risks of the inputs of {@code stage} must have been updated first. */
    StageCosts(StageRun stage, CostModel model) {
        this.stage = stage;
        this.model = model;
        size = StageSize.estimateSize(stage);
        workSeconds = size.slotSeconds() / model.slotCount();
        actual = Protection.measureActual(stage);
        target = Protection.getTarget(stage);
        fileCount =
                Math.max(
                        stage.partitions.size(),
                        stage.layout.getRunStep() > 0 && stage.branch == null
                                ? model.getWorkerCount()
                                : 0);
        // Other branches keep the slots busy during a rebuild.
        levelSeconds =
                stage.branch != null
                        ? 0
                        : stage.results.count > 0
                                ? model.estimateLevelSeconds(stage)
                                : size.slotSeconds() / fileCount;
        rebuildSeconds = workSeconds + model.priceBytes(stage.inputEdges.estimateShuffleBytes());
        productionSeconds = (1 - stage.results.getFinishedFraction()) * workSeconds;
        // The lost partitions of a stage in use are being rebuilt anyway.
        missingFraction =
                stage.isFrontier() || stage.hasActiveReader()
                        ? 0
                        : (double) stage.lineage.missingIndexes.cardinality()
                                / stage.partitions.size();
        savedReadCount = countSavedReads();
        for (Hazard hazard : Hazard.ALL) {
            double exposureSeconds = hazard.getRisk(stage).exposureSeconds + productionSeconds / 2;
            outlooks.put(
                    hazard,
                    new Outlook(
                            exposureSeconds,
                            findInputDelaySeconds(hazard, exposureSeconds),
                            model.losses()
                                    .computeDamage(
                                            hazard,
                                            actual,
                                            fileCount,
                                            Math.max(
                                                    estimateRepairSeconds(actual),
                                                    stage.risk.horizonSeconds / 2))));
        }
    }

    /** Returns how many fewer requests the consumers need if they read from relays. */
    private double countSavedReads() {
        if (stage.isCompleted()) {
            return 0;
        }
        double readerCount = 0;
        for (Edge edge : stage.outputEdges) {
            int fixedCount = edge.consumer.plan.getFixedTaskCount();
            readerCount +=
                    !edge.isShuffle()
                            ? 0
                            : fixedCount > 0
                                    ? fixedCount
                                    : PartitionCounts.chooseTaskCount((long) size.rawBytes());
        }
        int workerCount = model.getWorkerCount();
        return readerCount
                * (Math.min(workerCount, fileCount)
                        - (double) workerCount / GridPlacement.chooseColumnCount(workerCount));
    }

    /**
     * Inputs are rebuilt side by side and often share ancestors, so the worst one counts. Fills
     * {@link #codedInputs}.
     */
    private double findInputDelaySeconds(Hazard hazard, double exposureSeconds) {
        double seconds = 0;
        for (StageRun input : stage.inputs) {
            HazardRisk risk = hazard.getRisk(input);
            double otherSeconds =
                    risk.mainConsumer == stage || risk.mainConsumer == null
                            ? risk.otherExposureSeconds
                            : risk.exposureSeconds;
            double bypassFraction = Math.min(1, otherSeconds / (1e-9 + exposureSeconds));
            if (stage.branch == null || input.branch != null) {
                double delaySeconds = risk.delaySeconds * (1 - BYPASS_WEIGHT * bypassFraction);
                if (hazard == Hazard.BURST
                        && input.copies.grid != null
                        && risk.damageProbability > 0) {
                    double probability =
                            estimateCodeDamageProbability(input, exposureSeconds - otherSeconds);
                    delaySeconds *= probability / risk.damageProbability;
                    codedInputs.add(new CodedInput(probability, delaySeconds));
                }
                seconds = Math.max(seconds, delaySeconds);
            }
        }
        return seconds;
    }

    /**
     * Returns the mean probability that a burst breaks the code of {@code input}, whose repairs end
     * {@code unrepairedSeconds} before this stage's exposure does.
     */
    private double estimateCodeDamageProbability(StageRun input, double unrepairedSeconds) {
        double probability = input.risk.burst.damageProbability;
        if (input.copies.targetCount == 0 || unrepairedSeconds <= 0) {
            return probability;
        }
        return Math.max(
                probability,
                model.losses()
                        .computeDamage(
                                Hazard.BURST,
                                Protection.getTarget(input),
                                model.getWorkerCount(),
                                unrepairedSeconds / 2)
                        .probability());
    }

    double estimateCostSeconds(Protection protection) {
        double seconds =
                addCongestion(protection, priceTraffic(protection))
                        + estimateStallSeconds(protection)
                        + estimateCascadeSeconds(protection);
        if (protection.isSaved() && !target.isSaved()) {
            seconds += priceCheckpoint();
        }
        double arrivalSeconds = estimateArrivalSeconds(protection);
        for (Hazard hazard : Hazard.ALL) {
            Outlook outlook = getOutlook(hazard);
            Damage damage = computeDamage(hazard, protection);
            double savedSeconds = protection.isSaved() ? estimateSavedSeconds(hazard) : 0;
            double earlySeconds =
                    Math.min(arrivalSeconds, outlook.exposureSeconds() - savedSeconds);
            seconds +=
                    (hazard == Hazard.SINGLE_LOSS ? SINGLE_LOSS_WEIGHT : BURST_WEIGHT)
                            * model.losses().getRate(hazard)
                            * (earlySeconds
                                            * estimateRebuildDelay(
                                                    hazard,
                                                    protection,
                                                    addMissingFiles(outlook.actualDamage()))
                                    + (outlook.exposureSeconds() - savedSeconds - earlySeconds)
                                            * estimateRebuildDelay(hazard, protection, damage)
                                    + savedSeconds * estimateRestoreDelay(damage));
        }
        return seconds;
    }

    /**
     * The network's budget. Traffic that takes much of a stage's time also queues before fetches
     * and second copies, so the price of everything but those rises with that fraction.
     */
    private double addCongestion(Protection protection, double trafficSeconds) {
        boolean isUrgent = stage.isFrontier() || estimateCascadeSeconds(protection) > 0;
        double secondCopyFactor =
                protection.isCoded() || protection.copyCount() <= 2
                        ? 1
                        : computeMissingFactor(Protection.createCopies(2));
        double excessSeconds = trafficSeconds - (isUrgent ? secondCopyFactor * priceCopy() : 0);
        double load =
                (protection.getStoredFactor() - 1)
                        * priceCopy()
                        / Math.max(rebuildSeconds, model.meanStageSeconds());
        return trafficSeconds + CONGESTION_FACTOR * Math.max(0, excessSeconds) * Math.max(0, load);
    }

    /** Returns the cost of the copies and shards that are missing, and of their repairs. */
    double priceTraffic(Protection protection) {
        double factor =
                computeMissingFactor(protection)
                        + (protection.getStoredFactor() > 1 ? protection.getStoredFactor() : 0)
                                * model.losses().getAttritionRate()
                                * (stage.risk.horizonSeconds + productionSeconds / 2);
        if (!protection.isCoded()) {
            double furtherFactor = Math.clamp(protection.copyCount() - 2, 0, factor);
            return (factor + (getUncertaintyFactor() - 1) * furtherFactor) * priceCopy();
        }
        // Shards that no result waits for are sent in batches.
        double batchCount =
                savedReadCount > 0 ? fileCount : Math.min(fileCount, 2.0 * model.getWorkerCount());
        double seconds =
                factor
                        * model.priceShards(
                                size.storedBytes(), batchCount * protection.columnCount());
        if (!target.isCoded()) {
            seconds -= model.priceRequests(savedReadCount);
        }
        return getUncertaintyFactor() * seconds;
    }

    private double getUncertaintyFactor() {
        return model.isNetworkMeasured() || !stage.job.policy.makesCopies()
                ? 1
                : UNMEASURED_COST_FACTOR;
    }

    /**
     * Returns the delay of readers by lost workers if the stage gets a grid, less that if it stays
     * direct. A lost relay delays its column while one worker receives all of its shards, the more
     * so the busier that worker is with traffic. A lost holder briefly delays all direct readers.
     */
    private double estimateStallSeconds(Protection protection) {
        if (!protection.isCoded()
                || target.isCoded()
                || savedReadCount <= 0
                || !stage.job.policy.makesCopies()) {
            return 0;
        }
        double refillSeconds = model.priceBytes(size.storedBytes());
        double relaySeconds =
                REFILL_STALL_FACTOR
                        * Math.min(1, refillSeconds / (1e-9 + workSeconds))
                        * refillSeconds
                        / protection.columnCount();
        return model.losses().getAttritionRate()
                * model.getWorkerCount()
                * (Math.max(workSeconds, model.meanStageSeconds()) * relaySeconds
                        - workSeconds * HOLDER_STALL_SECONDS);
    }

    /**
     * Copies do not give way to an upload of unknown duration, except in a branch, which is judged
     * once.
     */
    boolean canRelyOnUpload() {
        return model.storeBytesPerSecond() > 0 || stage.branch != null;
    }

    /** Returns the cost of one copy of the whole stage. */
    double priceCopy() {
        return model.priceCopies(size.storedBytes(), fileCount);
    }

    double priceCheckpoint() {
        return model.priceUploads(size.storedBytes() - stage.checkpoint.uploadedBytes, fileCount);
    }

    /** Returns the fraction of the cost of data stripes that saved requests repay, at most 1. */
    double computeRepaidFraction(int columnCount) {
        return Math.clamp(
                model.priceRequests(savedReadCount - fileCount * columnCount)
                        / (1e-12 + model.priceShards(size.storedBytes(), 0)),
                0,
                1);
    }

    /** Returns the bytes that {@code protection} still needs, as a multiple of the stage's size. */
    private double computeMissingFactor(Protection protection) {
        double factor = protection.getStoredFactor();
        if (protection.isCoded() != target.isCoded()) {
            return factor - 1;
        }
        return Math.max(
                0,
                stage.isCompleted()
                        ? factor - actual.getStoredFactor()
                        : factor
                                - 1
                                - stage.results.getFinishedFraction()
                                        * (Math.max(1, Math.min(factor, target.getStoredFactor()))
                                                - 1));
    }

    /** Returns the time until the missing bytes have arrived. Second copies precede the backlog. */
    private double estimateArrivalSeconds(Protection protection) {
        double byteCount = computeMissingFactor(protection) * size.storedBytes();
        if (byteCount > 0 && protection.getStoredFactor() > 2) {
            byteCount +=
                    Math.max(
                            0,
                            model.copyBacklogBytes()
                                    - computeMissingFactor(target) * size.storedBytes());
        }
        return Math.max(0, model.estimateTransferSeconds(byteCount) - productionSeconds);
    }

    /** Returns the part of the exposure that follows the end of the checkpoint's upload. */
    private double estimateSavedSeconds(Hazard hazard) {
        double exposureSeconds = getOutlook(hazard).exposureSeconds();
        if (stage.checkpoint.state == CheckpointState.SAVED) {
            return exposureSeconds;
        }

        if (!canRelyOnUpload() && target.isSaved() && hazard != Hazard.TOTAL_LOSS) {
            return 0;
        }
        double uploadSeconds = productionSeconds + model.estimateUploadSeconds(stage);
        // The exposure is a mean, so a longer upload still precedes some of it.
        return Math.clamp(
                model.remainingSeconds() - uploadSeconds,
                0,
                exposureSeconds * exposureSeconds / (1e-9 + exposureSeconds + uploadSeconds));
    }

    /**
     * The model is linear in the loss rate, while losses can reopen a chain's levels faster than
     * they close. So a wait beyond the time of the whole chain is expected to recur, for a time
     * that falls with each copy.
     */
    private double estimateCascadeSeconds(Protection protection) {
        if (stage.risk.blockingSeconds == 0
                || model.losses().losesAllWorkers()
                || !stage.hasActiveReader()) {
            return 0;
        }
        double recoverySeconds =
                levelSeconds
                        + (stage.checkpoint.state == CheckpointState.SAVED
                                ? estimateRestoreDelay(Damage.TOTAL)
                                : CASCADE_CHAIN_FACTOR
                                        * stage.risk.totalLoss.chainSeconds
                                        * workSeconds
                                        / (1e-9 + rebuildSeconds));
        return CASCADE_WEIGHT
                * Math.max(0, stage.risk.blockingSeconds - recoverySeconds)
                / Math.pow(Math.max(1, protection.getStoredFactor()), 2);
    }

    private double estimateRepairSeconds(Protection protection) {
        return REPAIR_DELAY_FRACTION * model.meanStageSeconds()
                + model.estimateTransferSeconds(
                        model.copyBacklogBytes()
                                + (protection.isCoded() ? 1 : protection.copyCount())
                                        * size.storedBytes());
    }

    Damage computeDamage(Hazard hazard, Protection protection) {
        Damage damage = getOutlook(hazard).actualDamage();
        if (protection.copyCount() > 0) {
            Damage repairedDamage =
                    model.losses()
                            .computeDamage(
                                    hazard,
                                    protection,
                                    fileCount,
                                    hazard == Hazard.BURST ? 0 : estimateRepairSeconds(protection));
            damage =
                    new Damage(
                            Math.min(damage.probability(), repairedDamage.probability()),
                            Math.min(damage.fraction(), repairedDamage.fraction()));
        }
        return addMissingFiles(damage);
    }

    private Damage addMissingFiles(Damage damage) {
        return missingFraction == 0
                ? damage
                : new Damage(1, missingFraction + (1 - missingFraction) * damage.fraction());
    }

    private double estimateRebuildDelay(Hazard hazard, Protection protection, Damage damage) {
        double waitSeconds =
                switch (hazard) {
                    case SINGLE_LOSS -> levelSeconds;
                    // Only the survivors are billed while they wait.
                    case BURST ->
                            (1 - model.losses().rates().burstFraction()) * levelSeconds
                                    + (protection.isCoded()
                                            ? Math.min(
                                                    MAX_REFILL_SECONDS,
                                                    model.losses().rates().burstFraction()
                                                            * rebuildSeconds)
                                            : 0);
                    case TOTAL_LOSS -> 0;
                };
        double inputSeconds = damage.probability() * getOutlook(hazard).inputDelaySeconds();
        if (hazard == Hazard.BURST && protection.isCoded()) {
            // A row has the same relays in all stages, so a burst that breaks one code also breaks
            // the weaker ones.
            for (CodedInput input : codedInputs) {
                inputSeconds =
                        Math.max(
                                inputSeconds,
                                Math.min(1, damage.probability() / input.damageProbability())
                                        * input.delaySeconds());
            }
        }
        return damage.fraction() * rebuildSeconds
                + damage.probability() * waitSeconds
                + inputSeconds;
    }

    private double estimateRestoreDelay(Damage damage) {
        return damage.probability() * CostModel.LEVEL_OVERHEAD_SECONDS
                + model.estimateStoreSeconds(damage.fraction() * size.storedBytes());
    }

    /** Returns the work that the loss of all workers repeats unless the stage is saved. */
    double estimateUnsavedSeconds() {
        return rebuildSeconds + getOutlook(Hazard.TOTAL_LOSS).inputDelaySeconds();
    }

    private Outlook getOutlook(Hazard hazard) {
        return Objects.requireNonNull(outlooks.get(hazard));
    }

    /** Stores the stage's risks under {@code protection}, for its inputs and consumers. */
    void updateRisks(Protection protection) {
        // The stages of branches are judged only once, so they count on their uploads.
        boolean isSaved =
                stage.checkpoint.state == CheckpointState.SAVED
                        || (stage.branch != null && protection.isSaved());
        for (Hazard hazard : Hazard.ALL) {
            HazardRisk risk = hazard.getRisk(stage);
            Damage damage = computeDamage(hazard, protection);
            risk.damageProbability = isSaved ? 0 : damage.probability();
            risk.delaySeconds =
                    isSaved
                            ? estimateRestoreDelay(damage)
                            : estimateRebuildDelay(hazard, protection, damage);
            risk.chainSeconds =
                    risk.damageProbability
                            * (rebuildSeconds + Exposures.findInputChainSeconds(stage, hazard));
        }
    }
}
