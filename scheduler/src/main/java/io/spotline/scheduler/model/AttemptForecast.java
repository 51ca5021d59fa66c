package io.spotline.scheduler.model;

import io.spotline.protocol.message.AttemptProgress;

/** When an attempt is expected to end, from its worker's reports and the splits since then. */
public final class AttemptForecast {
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

    AttemptForecast(long estimatedMicros) {
        this.estimatedMicros = estimatedMicros;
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

    public void recordRequest(int partCount, long partMicros, long nowMicros) {
        requestMicros = nowMicros;
        requestedCount = partCount;
        requestedPartMicros = partMicros;
        endMicros -= partCount * partMicros;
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
