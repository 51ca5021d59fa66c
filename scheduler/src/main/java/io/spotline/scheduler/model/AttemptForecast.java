package io.spotline.scheduler.model;

import io.spotline.protocol.message.AttemptProgress;

/** When an attempt is expected to end, from its worker's reports and the splits since then. */
public final class AttemptForecast {
    /** A range is short if it is expected to need less than this. */
    public static final long MAX_SHORT_RANGE_MICROS = 1_500_000;

    /** The work of a short range is at most the larger of these multiples. */
    private static final double MAX_EXPECTED_FACTOR = 2;

    private static final double MAX_AGE_FACTOR = 4;

    /** The slot time that the attempt was expected to need when it was leased; 0 if unknown. */
    public final long estimatedMicros;

    /** The time of the latest report; 0 before the first. */
    public long reportMicros;

    public long endMicros;

    /** The part of the remaining time that is work, rather than a wait for a CPU. */
    public double workFraction = 1;

    /** The number of positions after the current item. */
    public long divisibleCount;

    /** The time since which the current item has been running, at the latest. */
    public long itemStartMicros;

    /** The time of the split request that has no final reply; 0 if there is none. */
    public long requestMicros;

    /** The ranges that this request is expected to release. */
    public int requestedCount;

    public long requestedPartMicros;

    /** The number of requests that gave neither a range nor a report. */
    public int unansweredCount;

    /** The part of the times in the latest request that is work. */
    public double requestedWorkFraction = 1;

    private long requestedKeptMicros;

    /** The expected work of the current range at the lease or the latest split; 0 if unknown. */
    private double rangeWorkMicros;

    /** The time of the latest split; 0 before the first. */
    private long splitMicros;

    AttemptForecast(long estimatedMicros) {
        this.estimatedMicros = estimatedMicros;
        rangeWorkMicros = (double) estimatedMicros;
    }

    public boolean isKnown() {
        return reportMicros != 0;
    }

    public void recordProgress(AttemptProgress progress, long nowMicros) {
        reportMicros = nowMicros;
        endMicros = nowMicros + progress.getRemainingMicros();
        workFraction = 1 - progress.getCpuWaitFraction();
        divisibleCount = progress.getDivisibleCount();
        itemStartMicros = nowMicros - progress.getStalledMicros();
    }

    /**
     * Returns the part of the remaining time that another worker would need too. A stall or a new
     * JVM makes a short range look like a whole task, so its expected work and its age bound that.
     */
    public double boundWorkFraction(long slotMicros, long nowMicros) {
        if (rangeWorkMicros == 0 || rangeWorkMicros >= MAX_SHORT_RANGE_MICROS) {
            return workFraction;
        }
        double maxWorkMicros =
                Math.max(
                        MAX_EXPECTED_FACTOR * rangeWorkMicros,
                        MAX_AGE_FACTOR * (double) Math.min(slotMicros, nowMicros - splitMicros));
        return Math.min(workFraction, maxWorkMicros / (double) Math.max(1, endMicros - nowMicros));
    }

    public void recordRequest(
            int partCount, long partMicros, double partWorkFraction, long nowMicros) {
        requestMicros = nowMicros;
        requestedCount = partCount;
        requestedPartMicros = partMicros;
        requestedWorkFraction = partWorkFraction;
        endMicros -= partCount * partMicros;
        requestedKeptMicros = Math.max(1, endMicros - nowMicros);
    }

    /** Call when the attempt has released ranges. */
    public void recordSplit(long nowMicros) {
        rangeWorkMicros = requestedWorkFraction * (double) requestedKeptMicros;
        splitMicros = nowMicros;
    }

    /** Without a report in the reply, the attempt has nothing that it could release now. */
    public void recordReply(boolean hasProgress) {
        requestMicros = 0;
        if (!hasProgress) {
            divisibleCount = 0;
            unansweredCount++;
        }
    }
}
