package io.spotline.coordinator.leader;

import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.protocol.message.MetadataRecord;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Microseconds since the Unix epoch that ignore steps of the system clock during a tenure. */
final class LeaderClock {
    private final long startNanos = System.nanoTime();
    private volatile long startMicros;

    LeaderClock(Instant systemTime) {
        startMicros = ChronoUnit.MICROS.between(Instant.EPOCH, systemTime);
    }

    /** Keeps unfinished jobs' durations positive if an earlier leader's clock was ahead. */
    synchronized void advancePastRecords(MetadataState state) {
        long latestRecordMicros =
                state.getJobs().stream()
                        .filter(job -> !job.isEnded())
                        .mapToLong(job -> job.records().getLast().getRecord().getTimeMicros())
                        .max()
                        .orElse(0);
        startMicros += Math.max(0, latestRecordMicros - getNowMicros());
    }

    long getNowMicros() {
        return startMicros + (System.nanoTime() - startNanos) / 1000;
    }

    /** Returns a record of {@code jobId} at the current time. */
    MetadataRecord.Builder createRecord(long jobId) {
        return MetadataRecord.newBuilder().setJobId(jobId).setTimeMicros(getNowMicros());
    }
}
