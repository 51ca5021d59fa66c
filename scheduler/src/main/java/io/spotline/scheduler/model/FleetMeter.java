package io.spotline.scheduler.model;

/**
 * The cumulative charge of a job that has always been running. A job's bill is the difference of
 * two readings, so the passage of time costs nothing per job.
 */
public final class FleetMeter {
    /**
     * What workers cost for a period, or per second.
     *
     * @param fleetSlotSeconds {@code slotSeconds} before the division among the jobs
     * @param pricedWorkerSeconds the part of {@code workerSeconds} that {@code dollars} covers
     */
    public record Charge(
            double workerSeconds,
            double slotSeconds,
            double priceWeightedSeconds,
            double dollars,
            double pricedWorkerSeconds,
            double fleetSlotSeconds) {
        public static final Charge ZERO = new Charge(0, 0, 0, 0, 0, 0);

        /** Returns this charge plus {@code factor} times {@code other}. */
        public Charge addScaled(Charge other, double factor) {
            return new Charge(
                    workerSeconds + factor * other.workerSeconds,
                    slotSeconds + factor * other.slotSeconds,
                    priceWeightedSeconds + factor * other.priceWeightedSeconds,
                    dollars + factor * other.dollars,
                    pricedWorkerSeconds + factor * other.pricedWorkerSeconds,
                    fleetSlotSeconds + factor * other.fleetSlotSeconds);
        }

        /** Returns what each of {@code jobCount} concurrent jobs pays of this charge. */
        public Charge computeShare(int jobCount) {
            return new Charge(
                    workerSeconds / jobCount,
                    slotSeconds / jobCount,
                    priceWeightedSeconds / jobCount,
                    dollars / jobCount,
                    pricedWorkerSeconds / jobCount,
                    fleetSlotSeconds);
        }
    }

    /** Each value is divided by the number of jobs that shared the fleet at the time. */
    private Charge reading = Charge.ZERO;

    public void addCharge(Charge rate, double seconds) {
        reading = reading.addScaled(rate, seconds);
    }

    Charge getReading() {
        return reading;
    }
}
