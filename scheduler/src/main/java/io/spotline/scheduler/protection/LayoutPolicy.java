package io.spotline.scheduler.protection;

import io.spotline.plan.PartitionCounts;
import io.spotline.protocol.message.PolicyDecision;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.accounting.Accountant;
import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.grid.GridPlacement;
import io.spotline.scheduler.grid.ShardRepairer;
import io.spotline.scheduler.model.Edge;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.StageRun;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Chooses whether a stage's consumers read from its producers or from relays. It decides when the
 * stage starts, from the sizes and the work of its inputs, and again at its first result unless the
 * stage is striped by then. That decision stays open until the network's cost has been measured.
 */
public final class LayoutPolicy {
    /** A smaller fleet has few connections anyway, and its codes would be short. */
    private static final int MIN_WORKER_COUNT = 48;

    private static final int MIN_FORCED_WORKER_COUNT = 3;

    /** A smaller stage has few consumer tasks, and so few requests. */
    private static final double MIN_BYTES_PER_WORKER = 256 << 10;

    /**
     * Stripes are sent before a result counts, and whole copies afterwards and only where they pay.
     * Those win once the stripes cost this fraction of the stage's work.
     */
    private static final double MAX_WORK_FRACTION = 0.1;

    /**
     * Stripes cannot be withdrawn, so they must pay at this multiple of an assumed network cost.
     */
    private static final double UNMEASURED_COST_FACTOR = 10;

    private static final long MIN_RUN_INTERVAL_MICROS = 3_000_000;

    /** Bounds the runs of a stage, each of which is a row of every reader's table. */
    private static final long RUN_INTERVAL_MICROS_PER_SLOT = 7500;

    private record Estimate(double storedBytes, double rawBytes, double workSeconds) {}

    /** The stages that may be striped, and whether each has been judged by its inputs. */
    private final Map<StageRun, Boolean> pendingStages = new LinkedHashMap<>();

    private final Fleet fleet;
    private final CopyCostEstimator copyCosts;
    private final Accountant accountant;
    private final ShardRepairer shards;
    private final Outbox outbox;

    public LayoutPolicy(
            Fleet fleet,
            CopyCostEstimator copyCosts,
            Accountant accountant,
            ShardRepairer shards,
            Outbox outbox) {
        this.accountant = accountant;
        this.fleet = fleet;
        this.copyCosts = copyCosts;
        this.shards = shards;
        this.outbox = outbox;
    }

    /** Call when {@code stage} has been resolved. */
    public void addStage(StageRun stage) {
        PolicyKind policy = stage.job.policy;
        if (stage.isResolved()
                && !stage.outputEdges.isEmpty()
                && stage.outputEdges.stream().allMatch(Edge::isShuffle)
                && policy != PolicyKind.ADAPTIVE_DIRECT
                && policy.getFixedCopyCount() == 0) {
            pendingStages.put(stage, false);
        }
    }

    public void chooseLayouts() {
        pendingStages
                .entrySet()
                .removeIf(
                        entry -> {
                            StageRun stage = entry.getKey();
                            if (stage.job.isEnding || stage.isCompleted()) {
                                return true;
                            }
                            boolean isMeasured = stage.results.count > 0;
                            if (stage.copies.grid == null
                                    && (isMeasured || !entry.setValue(true))) {
                                chooseLayout(
                                        stage,
                                        isMeasured
                                                ? estimateFromResults(stage)
                                                : estimateFromInputs(stage));
                            }
                            if (stage.copies.grid != null && stage.job.policy.makesCopies()) {
                                stage.copies.runIntervalMicros =
                                        Math.max(
                                                MIN_RUN_INTERVAL_MICROS,
                                                fleet.scaleInterval(RUN_INTERVAL_MICROS_PER_SLOT));
                            }
                            return stage.copies.grid != null
                                    || (isMeasured
                                            && (copyCosts.isMeasured()
                                                    || !stage.job.policy.makesCopies()));
                        });
    }

    private static Estimate estimateFromResults(StageRun stage) {
        double scale = 1 / stage.results.getFinishedFraction();
        return new Estimate(
                scale * stage.results.storedBytes,
                scale * stage.results.rawBytes,
                scale * stage.results.computeMicros / 1e6);
    }

    /** A stage is assumed to resemble its largest input. */
    private static Estimate estimateFromInputs(StageRun stage) {
        return stage.inputs.stream()
                .max(Comparator.comparingLong(input -> input.results.rawBytes))
                .filter(input -> input.results.count > 0 && !stage.plan.hasSource())
                .map(LayoutPolicy::estimateFromResults)
                .orElse(new Estimate(0, 0, 0));
    }

    private void chooseLayout(StageRun stage, Estimate estimate) {
        int workerCount = fleet.getWorkersByLoad().size();
        CopyCostEstimator.CopyCost network = copyCosts.estimateCost();
        int columnCount = GridPlacement.chooseColumnCount(workerCount);
        boolean isProtected = stage.job.policy.makesCopies();
        int shardCount =
                columnCount + (isProtected ? StageGrid.countBaseParityShards(columnCount) : 0);
        double readerCount =
                stage.consumers.stream()
                        .mapToInt(
                                consumer ->
                                        consumer.plan.getFixedTaskCount() > 0
                                                ? consumer.plan.getFixedTaskCount()
                                                : PartitionCounts.chooseTaskCount(
                                                        (long) estimate.rawBytes()))
                        .sum();
        double fileCount =
                Math.max(
                        stage.layout.getTaskCount(),
                        stage.layout.getRunStep() > 0 ? workerCount : 0);
        double savedReadCount =
                readerCount
                        * (Math.min(workerCount, fileCount) - (double) workerCount / columnCount);
        double savedRequestCount = savedReadCount - fileCount * shardCount;
        // The grid ignores zones, so the price of the shards that cross them counts as slot time.
        double dataSeconds =
                estimate.storedBytes()
                        * (network.secondsPerByte() + accountant.estimateZoneSecondsPerByte());
        double extraSeconds =
                dataSeconds * shardCount / columnCount
                        - savedRequestCount * network.getSecondsPerRequest();
        boolean isLarge =
                workerCount >= MIN_WORKER_COUNT
                        && estimate.storedBytes() >= MIN_BYTES_PER_WORKER * workerCount;
        stage.copies.isStripedWithoutProtection =
                isLarge
                        && dataSeconds
                                < (savedReadCount - fileCount * columnCount)
                                        * network.getSecondsPerRequest();
        boolean isStriped;
        if (stage.job.policy == PolicyKind.ADAPTIVE_GRID) {
            isStriped = workerCount >= MIN_FORCED_WORKER_COUNT;
        } else if (isProtected) {
            isStriped =
                    isLarge
                            && (copyCosts.isMeasured() ? 1 : UNMEASURED_COST_FACTOR) * extraSeconds
                                    < MAX_WORK_FRACTION * estimate.workSeconds();
        } else {
            isStriped = stage.copies.isStripedWithoutProtection;
        }
        if (isStriped) {
            shards.startStriping(stage);
            stage.job.addDecision(
                    PolicyDecision.newBuilder()
                            .setTimeSeconds(stage.job.getElapsedSeconds(outbox.getNowMicros()))
                            .setKind("layout")
                            .addStageIndexes(stage.index)
                            .setDescription("send the stripes of " + stage + " to relays")
                            .putInputs("worker_count", workerCount)
                            .putInputs("stage_bytes", estimate.storedBytes())
                            .putInputs("stage_cpu_seconds", estimate.workSeconds())
                            .putInputs("saved_request_count", savedRequestCount)
                            .putInputs("extra_cpu_seconds", extraSeconds)
                            .build());
        }
    }
}
