package io.spotline.scheduler.fleet;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Divides a worker count among pools. The cheapest spot pools get as many workers as the jobs can
 * use. Dearer ones, and then on-demand ones, add only what the deadlines need beyond that.
 */
final class PoolAllocator {
    /** Costs within this factor count as equal, and such pools get equal shares. */
    private static final double COST_TOLERANCE_FACTOR = 1.1;

    // So that one burst takes less, this many pools count as cheap, up to this multiple of the
    // lowest cost.
    private static final int MIN_POOL_COUNT = 3;
    private static final double MAX_SPREAD_COST_FACTOR = 1.5;

    /** Workers stay until they exceed their target by this fraction of the usable count. */
    private static final double HYSTERESIS_FRACTION = 0.03;

    /** The fraction of the usable count that may be released in favor of cheaper machines. */
    private static final double EXCHANGE_FRACTION = 0.05;

    /** Small pools grow first. Pools that have failed take turns, so that each is tried. */
    private static final Comparator<Share> GROWTH_ORDER =
            Comparator.<Share, Boolean>comparing(share -> share.pool.hasShortfall())
                    .thenComparingInt(
                            share ->
                                    share.pool.hasShortfall()
                                            ? share.addedCount
                                            : share.getTargetCount())
                    .thenComparingDouble(share -> share.pool.getFailureSeconds());

    /** Registered workers stay in preference to starting machines, and in equal shares. */
    private static final Comparator<Share> RETENTION_ORDER =
            Comparator.<Share, Boolean>comparing(share -> share.keptCount >= share.workerCount)
                    .thenComparingInt(share -> share.keptCount);

    /** A pool's costs, which include the work lost to revocations, and its machines. */
    static final class Share {
        final Pool pool;
        final double cost;
        final double typicalCost;
        final int workerCount;
        final int startingCount;
        final int orderedCount;
        final boolean allowsOrder;

        /** The part of {@code workerCount + startingCount} that stays. */
        int keptCount;

        int addedCount;

        /** Whether this spot pool is used only as far as the deadlines need it. */
        boolean isDear;

        Share(
                Pool pool,
                double costFactor,
                int workerCount,
                int startingCount,
                int orderedCount,
                boolean allowsOrder) {
            this.pool = pool;
            cost = costFactor * pool.getPrice();
            typicalCost = costFactor * pool.getTypicalPrice();
            this.workerCount = workerCount;
            this.startingCount = startingCount;
            this.orderedCount = orderedCount;
            this.allowsOrder = allowsOrder;
        }

        int getTargetCount() {
            return keptCount + orderedCount + addedCount;
        }
    }

    /**
     * Worker counts for {@link DeadlinePlanner.Pace}'s fractions. Only {@code onDemandCount} can
     * exceed {@code usableCount}. Releases leave {@code floorCount} registered workers, of which up
     * to {@code maxOnDemandFloorCount} may be on-demand workers that no deadline needs.
     */
    record Demand(
            int usableCount,
            int steadyCount,
            int urgentCount,
            int onDemandCount,
            int floorCount,
            int maxOnDemandFloorCount,
            boolean isTight) {}

    private final Demand demand;

    // Sums over the pools that have been allocated.
    private int keptCount;
    private int keptWorkerCount;
    private int expectedCount;

    private PoolAllocator(Demand demand) {
        this.demand = demand;
    }

    /**
     * Sets the {@code keptCount} and {@code addedCount} of each share.
     *
     * @param withdrawnShares the pools that have machines, but that the driver no longer offers
     */
    static void allocateWorkers(List<Share> shares, List<Share> withdrawnShares, Demand demand) {
        new PoolAllocator(demand).allocatePools(shares, withdrawnShares);
    }

    private void allocatePools(List<Share> shares, List<Share> withdrawnShares) {
        List<Share> spotShares =
                shares.stream()
                        .filter(share -> !share.pool.isOnDemand)
                        .sorted(Comparator.comparingDouble(share -> share.cost))
                        .toList();
        double cheapCost = computeCheapCost(spotShares);
        int startIndex = (int) spotShares.stream().filter(share -> share.cost <= cheapCost).count();
        allocateTier(spotShares.subList(0, startIndex), demand.usableCount(), 0);
        while (startIndex < spotShares.size()) {
            double maxCost = COST_TOLERANCE_FACTOR * spotShares.get(startIndex).cost;
            int endIndex = (int) spotShares.stream().filter(share -> share.cost <= maxCost).count();
            List<Share> tier = spotShares.subList(startIndex, endIndex);
            tier.forEach(share -> share.isDear = true);
            int totalCount =
                    tier.stream().allMatch(share -> share.pool.isSpiking())
                            ? demand.urgentCount()
                            : demand.steadyCount();
            allocateTier(tier, totalCount, countCoveredWorkers(totalCount));
            startIndex = endIndex;
        }
        allocateTier(
                withdrawnShares, demand.steadyCount(), countCoveredWorkers(demand.steadyCount()));
        List<Share> onDemandShares =
                shares.stream().filter(share -> share.pool.isOnDemand).toList();
        // On-demand workers have their own limit, so they stay until their successors register.
        int floorDeficit =
                Math.min(demand.floorCount() - keptWorkerCount, demand.maxOnDemandFloorCount());
        allocateTier(onDemandShares, demand.onDemandCount(), keptWorkerCount);
        keepMachines(onDemandShares, floorDeficit);
    }

    /**
     * Returns the part of {@code totalCount} that the next tier need not hold: the registered
     * workers of earlier tiers, and a few of their pending machines, which need room within the
     * machine limit.
     */
    private int countCoveredWorkers(int totalCount) {
        int exchangeLimit =
                demand.isTight() ? 0 : (int) Math.ceil(EXCHANGE_FRACTION * demand.usableCount());
        int pendingCount = keptCount - keptWorkerCount + expectedCount;
        return keptWorkerCount
                + Math.clamp(
                        totalCount - demand.floorCount(), 0, Math.min(pendingCount, exchangeLimit));
    }

    /**
     * Raises the sum of {@code keptCount} in {@code tier} to {@code keepLimit}, if machines exist.
     */
    private static void keepMachines(List<Share> tier, int keepLimit) {
        for (int count = tier.stream().mapToInt(share -> share.keptCount).sum();
                count < keepLimit;
                count++) {
            tier.stream()
                    .filter(share -> share.keptCount < share.workerCount + share.startingCount)
                    .min(RETENTION_ORDER)
                    .ifPresent(share -> share.keptCount++);
        }
    }

    private static double computeCheapCost(List<Share> spotShares) {
        double[] costs =
                spotShares.stream().mapToDouble(share -> share.typicalCost).sorted().toArray();
        return costs.length == 0
                ? 0
                : COST_TOLERANCE_FACTOR
                        * Math.min(
                                costs[Math.min(MIN_POOL_COUNT, costs.length) - 1],
                                MAX_SPREAD_COST_FACTOR * costs[0]);
    }

    /** Raises the total to {@code totalCount}, of which cheaper pools hold {@code coveredCount}. */
    private void allocateTier(List<Share> tier, int totalCount, int coveredCount) {
        int existingCount =
                tier.stream().mapToInt(share -> share.workerCount + share.startingCount).sum();
        int keepLimit = totalCount - coveredCount;
        if (keepLimit > 0
                && totalCount < demand.usableCount()
                && existingCount <= keepLimit + HYSTERESIS_FRACTION * demand.usableCount()) {
            keepLimit = Math.min(existingCount, demand.usableCount() - coveredCount);
        }
        keepMachines(tier, Math.min(existingCount, keepLimit));
        for (Share share : tier) {
            keptCount += share.keptCount;
            keptWorkerCount += Math.min(share.keptCount, share.workerCount);
            expectedCount += share.pool.hasShortfall() ? 0 : share.orderedCount;
        }
        int missingCount = totalCount - keptCount - expectedCount;
        // Orders of this tier's pools that may fail are awaited, but dearer pools do not wait.
        for (Share share : tier) {
            missingCount -= share.pool.hasShortfall() ? share.orderedCount : 0;
        }
        List<Share> openShares = tier.stream().filter(share -> share.allowsOrder).toList();
        for (; missingCount > 0 && !openShares.isEmpty(); missingCount--) {
            Share share = Collections.min(openShares, GROWTH_ORDER);
            share.addedCount++;
            expectedCount += share.pool.hasShortfall() ? 0 : 1;
        }
    }
}
