package io.spotline.scheduler.estimate;

import io.spotline.protocol.message.PoolStatistics;
import io.spotline.protocol.message.RecentRevocations;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Estimates revocation rates from observed deaths and notices. Every time constant is a fraction of
 * the expected job duration, so one configuration suits jobs of seconds and of hours.
 */
public final class RevocationEstimator {
    /** A burst takes this fraction of the fleet within its window, beyond the usual losses. */
    private static final double MIN_BURST_FRACTION = 0.15;

    private static final int MIN_BURST_COUNT = 4;

    private static final double BURST_WINDOW_SECONDS = 300;

    /**
     * In a short job the window is this fraction of its duration, or it would end before any loss
     * counts.
     */
    private static final double BURST_WINDOW_FRACTION = 0.04;

    /**
     * A burst is over after this fraction of the window with fewer losses than a burst's minimum
     * rate.
     */
    private static final double BURST_END_FRACTION = 0.2;

    private static final double RECENT_WINDOW_FRACTION = 0.15;

    /**
     * The prior: bursts of half the fleet take as many workers as single losses do, and come at
     * most once per job. It fades with each job.
     */
    private static final double PRIOR_BURST_FRACTION = 0.5;

    /** The prior of silent losses is one per this many worker lifetimes. */
    private static final double PRIOR_JOBS_PER_LOSS = 10;

    /** The number of recent losses that weigh as much as the long-term rate. */
    private static final double LONG_TERM_WEIGHT = 3;

    private static final double DISCOUNT_PER_JOB = 0.95;

    /** A pool is risky at this multiple of the other pools' rate. */
    private static final double RISKY_RATE_FACTOR = 4;

    /** The number of a pool's own losses that weigh as much as the fleet's rate. */
    private static final double FLEET_RATE_WEIGHT = 5;

    private record Loss(
            long timeMicros, long workerId, String pool, boolean isAnnounced, int survivorCount) {}

    private final Map<String, PoolStatistics.Builder> statisticsByPool = new TreeMap<>();
    private final RevocationStatistics.Builder totals = RevocationStatistics.newBuilder();

    /** Losses that are too recent to be classified as part of a burst or not. */
    private final Deque<Loss> unclassifiedLosses = new ArrayDeque<>();

    private final Set<String> riskyPools = new HashSet<>();
    private final Fleet fleet;
    private double jobSeconds = 1;
    private double recentWorkerSeconds;
    private double recentUnannouncedCount;
    private long observedMicros;

    /** The end of the window that follows the latest counted burst. */
    private long burstRecoveryEndMicros;

    public RevocationEstimator(Fleet fleet) {
        this.fleet = fleet;
    }

    public void importStatistics(RevocationStatistics statistics) {
        statisticsByPool.clear();
        statistics
                .getPoolsList()
                .forEach(pool -> statisticsByPool.put(pool.getPool(), pool.toBuilder()));
        totals.clear().mergeFrom(statistics).clearPools();
    }

    public RevocationStatistics.Builder exportStatistics() {
        RevocationStatistics.Builder statistics =
                totals.clone().setRecentLossCount(unclassifiedLosses.size());
        statisticsByPool.values().forEach(pool -> statistics.addPools(pool.build()));
        return statistics;
    }

    public RecentRevocations.Builder exportRecentRevocations() {
        RecentRevocations.Builder recent =
                RecentRevocations.newBuilder()
                        .setWorkerSeconds(recentWorkerSeconds)
                        .setUnannouncedCount(recentUnannouncedCount);
        for (Loss loss : unclassifiedLosses) {
            recent.addLossesBuilder()
                    .setWorkerId(loss.workerId())
                    .setPool(loss.pool())
                    .setIsAnnounced(loss.isAnnounced());
        }
        return recent;
    }

    /** Continues an earlier leader's recent rate. The caller records {@code recent.losses}. */
    public void importRecentRevocations(RecentRevocations recent) {
        recentWorkerSeconds = recent.getWorkerSeconds();
        recentUnannouncedCount = recent.getUnannouncedCount();
    }

    /** Adds {@code seconds} without a leader, for one worker in each of {@code workerPools}. */
    public void addLeaderlessTime(List<String> workerPools, double seconds) {
        totals.setObservedSeconds(totals.getObservedSeconds() + seconds);
        for (String name : workerPools) {
            PoolStatistics.Builder pool = getPool(name);
            pool.setWorkerSeconds(pool.getWorkerSeconds() + seconds);
        }
        recentWorkerSeconds += seconds * workerPools.size();
    }

    /** {@code isAnnounced} means that a notice came early enough to move the data in use. */
    public void recordLoss(long nowMicros, long workerId, String pool, boolean isAnnounced) {
        unclassifiedLosses.add(
                new Loss(nowMicros, workerId, pool, isAnnounced, fleet.getWorkerCount()));
    }

    /** Forgets the loss of a worker that has registered again. */
    public void retractLoss(long workerId) {
        unclassifiedLosses.removeIf(loss -> loss.workerId() == workerId);
    }

    public void recordJobEnd() {
        classifyLosses(Long.MAX_VALUE);
        totals.setJobCount(totals.getJobCount() * DISCOUNT_PER_JOB + 1)
                .setObservedSeconds(totals.getObservedSeconds() * DISCOUNT_PER_JOB)
                .setAnnouncedBurstCount(totals.getAnnouncedBurstCount() * DISCOUNT_PER_JOB)
                .setUnannouncedBurstCount(totals.getUnannouncedBurstCount() * DISCOUNT_PER_JOB)
                .setBurstShareSum(totals.getBurstShareSum() * DISCOUNT_PER_JOB);
        for (PoolStatistics.Builder pool : statisticsByPool.values()) {
            pool.setWorkerSeconds(pool.getWorkerSeconds() * DISCOUNT_PER_JOB)
                    .setAnnouncedCount(pool.getAnnouncedCount() * DISCOUNT_PER_JOB)
                    .setUnannouncedCount(pool.getUnannouncedCount() * DISCOUNT_PER_JOB);
        }
    }

    /** Starts an observation period: the time without a job is not observed. */
    public void resumeObservation(long nowMicros) {
        observedMicros = nowMicros;
    }

    /** Adds the time since the last call, during which a job of {@code jobSeconds} was running. */
    public void observeFleet(long nowMicros, double jobSeconds) {
        double seconds = (nowMicros - observedMicros) / 1e6;
        observedMicros = nowMicros;
        this.jobSeconds = jobSeconds;
        totals.setObservedSeconds(totals.getObservedSeconds() + seconds);
        for (WorkerState worker : fleet.getWorkers()) {
            PoolStatistics.Builder pool = getPool(worker.pool);
            pool.setWorkerSeconds(pool.getWorkerSeconds() + seconds);
        }
        double decay = Math.exp(-seconds / (RECENT_WINDOW_FRACTION * jobSeconds));
        recentWorkerSeconds = recentWorkerSeconds * decay + seconds * fleet.getWorkerCount();
        recentUnannouncedCount *= decay;
        classifyLosses(nowMicros);
        updateRiskyPools();
    }

    private void classifyLosses(long nowMicros) {
        long windowMicros =
                (long) (1e6 * Math.min(BURST_WINDOW_SECONDS, BURST_WINDOW_FRACTION * jobSeconds));
        while (!unclassifiedLosses.isEmpty()
                && unclassifiedLosses.getFirst().timeMicros() + windowMicros < nowMicros) {
            int lossCount = unclassifiedLosses.size();
            int independentCount = estimateIndependentLossCount();
            if (isBurst(lossCount - independentCount)) {
                long recentMicros = nowMicros - (long) (BURST_END_FRACTION * (double) windowMicros);
                if (unclassifiedLosses.stream()
                                        .filter(loss -> loss.timeMicros() > recentMicros)
                                        .count()
                                > BURST_END_FRACTION
                                        * MIN_BURST_FRACTION
                                        * (lossCount + fleet.getWorkerCount())
                        && unclassifiedLosses.getFirst().timeMicros() + 3 * windowMicros
                                > nowMicros) {
                    return;
                }
                for (int count = 0; count < independentCount; count++) {
                    countIndependentLoss(unclassifiedLosses.removeFirst());
                }
                countBurst();
                burstRecoveryEndMicros = observedMicros + windowMicros;
                return;
            }
            countIndependentLoss(unclassifiedLosses.removeFirst());
        }
    }

    /** Returns how many of the unclassified losses the rate outside bursts accounts for. */
    private int estimateIndependentLossCount() {
        if (unclassifiedLosses.isEmpty()) {
            return 0;
        }
        double unclassifiedWorkerSeconds =
                Math.max(0, observedMicros - unclassifiedLosses.getFirst().timeMicros())
                        / 1e6
                        * fleet.getWorkerCount();
        double workerSeconds = 0;
        double lossCount = 0;
        for (PoolStatistics.Builder pool : statisticsByPool.values()) {
            workerSeconds += pool.getWorkerSeconds();
            lossCount += pool.getAnnouncedCount() + pool.getUnannouncedCount();
        }
        double classifiedWorkerSeconds =
                Math.max(workerSeconds - unclassifiedWorkerSeconds, unclassifiedWorkerSeconds);
        return (int)
                Math.min(
                        unclassifiedLosses.size(),
                        lossCount * unclassifiedWorkerSeconds / (1 + classifiedWorkerSeconds));
    }

    /** Returns whether a burst is under way, or has begun within about two of its windows. */
    public boolean isAfterBurst(long nowMicros) {
        return nowMicros < burstRecoveryEndMicros || isBurst(unclassifiedLosses.size());
    }

    private boolean isBurst(int lossCount) {
        return lossCount >= MIN_BURST_COUNT
                && computeFleetFraction(lossCount) >= MIN_BURST_FRACTION;
    }

    private double computeFleetFraction(int lossCount) {
        return (double) lossCount / (lossCount + fleet.getWorkerCount());
    }

    private void countIndependentLoss(Loss loss) {
        PoolStatistics.Builder pool = getPool(loss.pool());
        if (loss.isAnnounced()) {
            pool.setAnnouncedCount(pool.getAnnouncedCount() + 1);
        } else {
            pool.setUnannouncedCount(pool.getUnannouncedCount() + 1);
            recentUnannouncedCount += computeRecentWeight(loss);
        }
    }

    /** Counts all unclassified losses as one burst. */
    private void countBurst() {
        int lossCount = unclassifiedLosses.size();
        if (2 * unclassifiedLosses.stream().filter(Loss::isAnnounced).count() > lossCount) {
            totals.setAnnouncedBurstCount(totals.getAnnouncedBurstCount() + 1);
        } else {
            totals.setUnannouncedBurstCount(totals.getUnannouncedBurstCount() + 1);
        }
        // Replacements may have arrived by now.
        int survivorCount =
                unclassifiedLosses.stream()
                        .mapToInt(Loss::survivorCount)
                        .reduce(fleet.getWorkerCount(), Math::min);
        totals.setBurstShareSum(
                totals.getBurstShareSum() + (double) lossCount / (lossCount + survivorCount));
        unclassifiedLosses.clear();
    }

    /** Returns the unclassified losses without notice that are expected to be outside a burst. */
    private List<Loss> listPendingLosses() {
        int independentCount = estimateIndependentLossCount();
        boolean isBurst = isBurst(unclassifiedLosses.size() - independentCount);
        return unclassifiedLosses.stream()
                .limit(isBurst ? independentCount : Long.MAX_VALUE)
                .filter(loss -> !loss.isAnnounced())
                .toList();
    }

    private double computeRecentWeight(Loss loss) {
        double ageSeconds = Math.max(0, observedMicros - loss.timeMicros()) / 1e6;
        return Math.exp(-ageSeconds / (RECENT_WINDOW_FRACTION * jobSeconds));
    }

    /** A pool is risky if its long-term rate is high, or if it is being reclaimed right now. */
    private void updateRiskyPools() {
        riskyPools.clear();
        Map<String, Integer> currentLossCounts = new HashMap<>();
        long recentMicros =
                observedMicros
                        - (long) (BURST_END_FRACTION * BURST_WINDOW_FRACTION * jobSeconds * 1e6);
        unclassifiedLosses.stream()
                .filter(loss -> loss.timeMicros() > recentMicros)
                .forEach(loss -> currentLossCounts.merge(loss.pool(), 1, Integer::sum));
        fleet.getDrainingWorkers()
                .forEach(worker -> currentLossCounts.merge(worker.pool, 1, Integer::sum));
        double workersPerPool =
                (double) fleet.getWorkerCount() / Math.max(1, statisticsByPool.size());
        double lowestRate = Double.POSITIVE_INFINITY;
        for (PoolStatistics.Builder pool : statisticsByPool.values()) {
            // Adding two standard deviations keeps a pool with few observations from looking safe.
            double lossCount = pool.getAnnouncedCount() + pool.getUnannouncedCount();
            lowestRate =
                    Math.min(
                            lowestRate,
                            (lossCount + 2 * Math.sqrt(lossCount) + 2) / pool.getWorkerSeconds());
        }
        for (PoolStatistics.Builder pool : statisticsByPool.values()) {
            double lossCount = pool.getAnnouncedCount() + pool.getUnannouncedCount();
            boolean isBeingReclaimed =
                    currentLossCounts.getOrDefault(pool.getPool(), 0)
                            >= Math.max(2, 0.08 * workersPerPool);
            if (isBeingReclaimed
                    || lossCount > RISKY_RATE_FACTOR * lowestRate * pool.getWorkerSeconds()) {
                riskyPools.add(pool.getPool());
            }
        }
    }

    public boolean isPoolRisky(String pool) {
        return !riskyPools.isEmpty() && riskyPools.contains(pool);
    }

    public RevocationRates estimateRates() {
        double workerSeconds = 0;
        double announcedCount = 0;
        double unannouncedCount = 0;
        for (PoolStatistics.Builder pool : statisticsByPool.values()) {
            workerSeconds += pool.getWorkerSeconds();
            announcedCount += pool.getAnnouncedCount();
            unannouncedCount += pool.getUnannouncedCount();
        }
        double exposureSeconds = workerSeconds + PRIOR_JOBS_PER_LOSS * jobSeconds;
        // The worker-seconds include the time of the unclassified losses, so the counts must too.
        List<Loss> pendingLosses = listPendingLosses();
        double recentCount =
                recentUnannouncedCount
                        + pendingLosses.stream().mapToDouble(this::computeRecentWeight).sum();
        double longTermRate = (unannouncedCount + pendingLosses.size() + 1) / exposureSeconds;
        // With few losses on record the long-term rate has little weight, so a bad run shows
        // early.
        double weight = Math.min(LONG_TERM_WEIGHT, recentWorkerSeconds * longTermRate * 3);
        double unannouncedRate =
                weight == 0
                        ? longTermRate
                        : (recentCount + weight) / (recentWorkerSeconds + weight / longTermRate);
        // A drain saves the data in use, but not all that a rebuild would read.
        double observedBurstCount =
                totals.getUnannouncedBurstCount() + 0.5 * totals.getAnnouncedBurstCount();
        double lossRate =
                (1 + announcedCount + unannouncedCount + pendingLosses.size()) / exposureSeconds;
        double burstCount =
                observedBurstCount
                        + Math.min(1, lossRate * jobSeconds / PRIOR_BURST_FRACTION)
                                / (1 + totals.getJobCount());
        double burstFraction =
                (totals.getBurstShareSum() + PRIOR_BURST_FRACTION)
                        / (totals.getUnannouncedBurstCount() + totals.getAnnouncedBurstCount() + 1);
        return new RevocationRates(
                unannouncedRate,
                announcedCount / exposureSeconds,
                burstCount / (totals.getObservedSeconds() + jobSeconds),
                burstFraction);
    }

    private PoolStatistics.Builder getPool(String pool) {
        return statisticsByPool.computeIfAbsent(
                pool, _ -> PoolStatistics.newBuilder().setPool(pool));
    }

    /** Returns the losses per worker-second in {@code pool}, outside bursts. */
    public double estimateLossRate(String pool) {
        double workerSeconds = 0;
        double lossCount = 0;
        for (PoolStatistics.Builder other : statisticsByPool.values()) {
            workerSeconds += other.getWorkerSeconds();
            lossCount += other.getAnnouncedCount() + other.getUnannouncedCount();
        }
        if (lossCount == 0 || workerSeconds == 0) {
            return 0;
        }
        PoolStatistics.Builder own =
                statisticsByPool.getOrDefault(pool, PoolStatistics.newBuilder());
        return (own.getAnnouncedCount() + own.getUnannouncedCount() + FLEET_RATE_WEIGHT)
                / (own.getWorkerSeconds() + FLEET_RATE_WEIGHT * workerSeconds / lossCount);
    }
}
