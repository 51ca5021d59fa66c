package io.spotline.scheduler;

/** The cost model's latest figures for one stage. Times are seconds of the whole fleet. */
final class StageRisk {
    /** The copy count that was chosen while the stage was in the frontier; 0 before that. */
    int chosenCopyCount;

    /** Lowered while a small fleet has to hold the stage. */
    int copyCountLimit = Integer.MAX_VALUE;

    /** The expected delay if the stage is read after a burst, and after a single loss. */
    double burstDelaySeconds;

    double lossDelaySeconds;

    /** The probability that a burst leaves the stage without one of its partitions. */
    double burstHoleProbability;

    /** The work since the last stage that would probably survive a burst, and a single loss. */
    double burstChainSeconds;

    double lossChainSeconds;

    /** The work since the last saved checkpoint. */
    double unsavedSeconds;

    /** How often per second a rebuild is expected to read the stage, after bursts and otherwise. */
    double burstReadRate;

    double lossReadRate;
}
