package io.spotline.scheduler.fleet;

import io.spotline.protocol.message.PoolOffer;
import io.spotline.protocol.message.PriceLevel;

/** One pool of the driver: its price level, and the outcome of its launches. */
final class Pool {
    /** A price above this multiple of the typical price is a spike. */
    private static final double SPIKE_PRICE_FACTOR = 1.15;

    // Multiples of the workers' startup time.
    private static final double MAX_SPIKE_DURATION_FACTOR = 10;
    private static final double RETRY_DELAY_FACTOR = 0.125;
    private static final double MAX_RETRY_DELAY_FACTOR = 8;
    private static final double NEW_SPIKE_DURATION_FACTOR = 0.3;

    /** One failed start can be a revocation during the boot. */
    private static final int MAX_TOLERATED_FAILED_START_COUNT = 1;

    final String name;
    final boolean isOnDemand;
    private final double startupSeconds;
    private double price;
    private double typicalPrice;
    private double spikeStartSeconds;
    private double failureSeconds = Double.NEGATIVE_INFINITY;
    private String launchError = "";

    /** Consecutive failed starts, where the machines that were starting together count once. */
    private int failedStartCount;

    private double failedStartSeconds = Double.NEGATIVE_INFINITY;

    Pool(PoolOffer offer, PriceLevel inheritedLevel, double startupSeconds) {
        name = offer.getPool();
        isOnDemand = offer.getOnDemand();
        typicalPrice = inheritedLevel.getTypicalPrice();
        spikeStartSeconds = inheritedLevel.getSpikeStartSeconds();
        this.startupSeconds = startupSeconds;
    }

    /** A spike that outlasts its limit becomes the typical price. */
    void observePrice(double newPrice, double nowSeconds) {
        price = newPrice;
        if (typicalPrice == 0
                || price <= SPIKE_PRICE_FACTOR * typicalPrice
                || (isSpiking()
                        && nowSeconds - spikeStartSeconds
                                > MAX_SPIKE_DURATION_FACTOR * startupSeconds)) {
            typicalPrice = price;
            spikeStartSeconds = 0;
        } else if (!isSpiking()) {
            spikeStartSeconds = nowSeconds;
        }
    }

    double getPrice() {
        return price;
    }

    double getTypicalPrice() {
        return typicalPrice;
    }

    /** A spike can come with a burst, whose losses are not known yet. */
    boolean hasNewSpike(double nowSeconds) {
        return isSpiking()
                && nowSeconds - spikeStartSeconds < NEW_SPIKE_DURATION_FACTOR * startupSeconds;
    }

    boolean isSpiking() {
        return spikeStartSeconds != 0;
    }

    /** {@code error} is empty if every ordered machine was launched. */
    void recordLaunch(String error, double nowSeconds) {
        launchError = error;
        failureSeconds = error.isEmpty() ? Double.NEGATIVE_INFINITY : nowSeconds;
    }

    void recordStart(MachineLedger.StartOutcome outcome, double nowSeconds) {
        if (outcome.isSuccessful()) {
            failedStartCount = 0;
        } else if (!outcome.launchError().isEmpty()) {
            // It costs nothing, and a revocation can free the quota at any time.
            recordLaunch(outcome.launchError(), nowSeconds);
        } else if (outcome.launchSeconds() > failedStartSeconds) {
            failedStartCount++;
            failedStartSeconds = nowSeconds;
        }
    }

    /** Returns whether the pool is limited to one starting machine, with exponential backoff. */
    boolean hasFailingStarts() {
        return failedStartCount > MAX_TOLERATED_FAILED_START_COUNT;
    }

    double getFailureSeconds() {
        return hasFailingStarts() ? Math.max(failureSeconds, failedStartSeconds) : failureSeconds;
    }

    String getLaunchError() {
        return launchError.isEmpty() && hasFailingStarts()
                ? "the machines of %d consecutive launches ended before their workers were available"
                        .formatted(failedStartCount)
                : launchError;
    }

    /** Returns whether the last launch or start failed, so that the next cannot be relied on. */
    boolean hasShortfall() {
        return !launchError.isEmpty() || hasFailingStarts();
    }

    boolean hasRecentShortfall(double nowSeconds) {
        return nowSeconds - failureSeconds < startupSeconds || hasFailingStarts();
    }

    boolean allowsLaunch(double nowSeconds) {
        double backoffFactor =
                Math.min(MAX_RETRY_DELAY_FACTOR, Math.scalb(RETRY_DELAY_FACTOR, failedStartCount));
        return nowSeconds - failureSeconds >= RETRY_DELAY_FACTOR * startupSeconds
                && (!hasFailingStarts()
                        || nowSeconds - failedStartSeconds >= backoffFactor * startupSeconds);
    }

    PriceLevel exportLevel() {
        return PriceLevel.newBuilder()
                .setPool(name)
                .setTypicalPrice(typicalPrice)
                .setSpikeStartSeconds(spikeStartSeconds)
                .build();
    }
}
