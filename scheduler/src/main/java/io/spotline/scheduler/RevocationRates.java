package io.spotline.scheduler;

/**
 * The estimates that the policies work from.
 *
 * @param unannouncedRate losses without a usable notice per worker-second, outside bursts
 * @param announcedRate losses with a usable notice per worker-second, outside bursts
 * @param burstRate bursts per second
 * @param burstShare the share of the fleet that a burst takes
 */
record RevocationRates(
        double unannouncedRate, double announcedRate, double burstRate, double burstShare) {
    /** Returns the losses per worker and second, those in bursts included. */
    double computeTotalLossRate() {
        return unannouncedRate + announcedRate + burstRate * burstShare;
    }
}
