package io.spotline.scheduler.estimate;

/**
 * The estimates that the policies work from.
 *
 * @param unannouncedRate losses without a usable notice per worker-second, outside bursts
 * @param announcedRate losses with a usable notice per worker-second, outside bursts
 * @param burstRate bursts per second
 * @param burstFraction the fraction of the fleet that a burst takes
 */
public record RevocationRates(
        double unannouncedRate, double announcedRate, double burstRate, double burstFraction) {}
