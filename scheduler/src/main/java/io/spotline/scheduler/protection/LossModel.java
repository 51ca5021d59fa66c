package io.spotline.scheduler.protection;

import io.spotline.scheduler.estimate.RevocationRates;

/**
 * How often each {@link Hazard} occurs, and what it destroys.
 *
 * @param minTotalLossRate the total losses per second that are assumed whatever the bursts' rate is
 */
record LossModel(RevocationRates rates, double minTotalLossRate, int workerCount) {
    /** The assumed fraction of bursts that no worker survives. */
    private static final double TOTAL_LOSS_FRACTION = 0.1;

    /** The standard deviation of the fraction of the fleet that a burst takes. */
    private static final double BURST_FRACTION_DEVIATION = 0.03;

    /** Repairs and late joiners spread a stage over more groups than the ideal. */
    private static final double GROUP_COUNT_FACTOR = 2;

    private static final double MAX_SURVIVABLE_FRACTION = 2.0 / 3;

    /**
     * @param probability that at least one file of the stage is lost
     * @param fraction the expected fraction of its files that are lost
     */
    record Damage(double probability, double fraction) {
        static final Damage TOTAL = new Damage(1, 1);
    }

    /**
     * Returns whether the observed bursts are total losses, against which copies only take time.
     */
    boolean losesAllWorkers() {
        return rates.burstFraction() > MAX_SURVIVABLE_FRACTION
                && minTotalLossRate > rates.burstRate();
    }

    /** Returns the events per second. */
    double getRate(Hazard hazard) {
        return switch (hazard) {
            case SINGLE_LOSS -> rates.unannouncedRate() * workerCount;
            case BURST -> losesAllWorkers() ? 0 : rates.burstRate();
            case TOTAL_LOSS -> Math.max(minTotalLossRate, TOTAL_LOSS_FRACTION * rates.burstRate());
        };
    }

    /** Returns the fraction of all copies and shards that is lost per second outside bursts. */
    double getAttritionRate() {
        return rates.unannouncedRate() + rates.announcedRate();
    }

    /**
     * Returns the losses per second of one unfinished result that {@code copyCount} workers hold.
     */
    double computeFileLossRate(int copyCount) {
        // A notice does not save a running attempt, and a lost copy is replaced at once.
        return (copyCount == 1 ? getAttritionRate() : 0)
                + getRate(Hazard.BURST)
                        * computeDamage(Hazard.BURST, Protection.createCopies(copyCount), 1, 0)
                                .fraction();
    }

    /** {@code repairSeconds} is the time for which a lost copy or shard stays missing. */
    Damage computeDamage(
            Hazard hazard, Protection protection, double fileCount, double repairSeconds) {
        double missingFraction = Math.min(1, rates.unannouncedRate() * repairSeconds);
        return switch (hazard) {
            case SINGLE_LOSS -> {
                double probability = computeLastCopyProbability(protection, missingFraction);
                yield new Damage(
                        probability
                                * Math.min(
                                        1, fileCount * protection.getStoredFactor() / workerCount),
                        probability / workerCount);
            }
            case BURST ->
                    computeBurstDamage(
                            protection,
                            fileCount,
                            1 - (1 - rates.burstFraction()) * (1 - missingFraction));
            case TOTAL_LOSS -> Damage.TOTAL;
        };
    }

    /** Returns the probability that a worker's loss makes its files unavailable. */
    private static double computeLastCopyProbability(
            Protection protection, double missingFraction) {
        if (!protection.isCoded()) {
            return Math.min(
                    1,
                    (protection.copyCount() > 1 ? GROUP_COUNT_FACTOR : 1)
                            * Math.pow(missingFraction, protection.copyCount() - 1));
        }
        // Chernoff's bound on more missing shards than the code has parity.
        double meanCount = missingFraction * protection.getShardCount();
        int count = protection.parityCount();
        return count <= meanCount
                ? 1
                : Math.exp(count - meanCount) * Math.pow(meanCount / count, count);
    }

    private Damage computeBurstDamage(
            Protection protection, double fileCount, double lostFraction) {
        if (protection.isCoded()) {
            double rowProbability = computeRowLossProbability(protection, lostFraction);
            double rowCount =
                    Math.max(
                            1,
                            Math.min(fileCount, (double) workerCount / protection.columnCount()));
            return new Damage(
                    1 - Math.pow(1 - rowProbability, rowCount), lostFraction * rowProbability);
        }
        double fraction = 1;
        double lostCount = Math.max(1, lostFraction * workerCount);
        for (int index = 0; index < protection.copyCount(); index++) {
            fraction *= Math.max(0, lostCount - index) / Math.max(1, workerCount - index);
        }
        double groupCount =
                Math.min(fileCount, GROUP_COUNT_FACTOR * workerCount / protection.copyCount());
        return new Damage(1 - Math.pow(1 - fraction, groupCount), fraction);
    }

    /**
     * Returns the probability that fewer of a row's shards survive than it has columns. The number
     * of survivors is hypergeometric, which this approximates by a normal distribution.
     */
    private double computeRowLossProbability(Protection code, double lostFraction) {
        double shardCount = Math.min(code.getShardCount(), workerCount);
        double variance =
                shardCount
                                * lostFraction
                                * (1 - lostFraction)
                                * (workerCount - shardCount)
                                / Math.max(1, workerCount - 1)
                        + Math.pow(shardCount * BURST_FRACTION_DEVIATION, 2);
        double score =
                (shardCount * (1 - lostFraction) - code.columnCount() + 0.5)
                        / Math.sqrt(1e-9 + variance);
        // A logistic approximation of the normal distribution's upper tail.
        return 1 / (1 + Math.exp(1.5976 * score + 0.070566 * score * score * score));
    }
}
