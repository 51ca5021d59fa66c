package io.spotline.scheduler.model;

import org.jspecify.annotations.Nullable;

/** The risk of one stage under one kind of worker loss. Times are seconds of the whole fleet. */
public final class HazardRisk {
    /** The probability that one such event leaves the stage without some partition. */
    public double damageProbability;

    /** The expected delay if the whole stage is read after one such event. */
    public double delaySeconds;

    /** The expected work since the last stage that survives one such event. */
    public double chainSeconds;

    /** The expected remaining time during which such an event makes the job read the stage. */
    public double exposureSeconds;

    /** The consumer that causes {@link #exposureSeconds}. */
    public @Nullable StageRun mainConsumer;

    /** The exposure without {@link #mainConsumer}. */
    public double otherExposureSeconds;
}
