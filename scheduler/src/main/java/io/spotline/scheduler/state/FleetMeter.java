package io.spotline.scheduler.state;

/**
 * The cumulative charge of a job that has always been running. A job's bill is the difference of
 * two readings, so the passage of time costs nothing per job.
 */
public final class FleetMeter {
    /** Each value is divided by the number of jobs that shared the fleet at the time. */
    record Reading(double workerSeconds, double slotSeconds, double priceWeightedSeconds) {}

    private Reading reading = new Reading(0, 0, 0);

    public void addCharge(double seconds, int workerCount, int slotCount, double priceSum) {
        reading =
                new Reading(
                        reading.workerSeconds + seconds * workerCount,
                        reading.slotSeconds + seconds * slotCount,
                        reading.priceWeightedSeconds + seconds * priceSum);
    }

    Reading getReading() {
        return reading;
    }
}
