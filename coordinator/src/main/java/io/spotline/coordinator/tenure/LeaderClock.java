package io.spotline.coordinator.tenure;

import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.replication.ClusterClock;
import io.spotline.protocol.message.MetadataRecord;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Microseconds since the Unix epoch that ignore steps of the system clock during a tenure. */
public final class LeaderClock {
    private final ClusterClock clusterClock;
    private final long startNanos = System.nanoTime();
    private volatile long startMicros;

    public LeaderClock(ClusterClock clusterClock) {
        this.clusterClock = clusterClock;
        startMicros = clusterClock.getSystemMicros();
    }

    /**
     * Continues the previous leader's clock if {@code state} has jobs that are unfinished or retain
     * data, whose durations would otherwise include the difference between two system clocks. Call
     * it once, before the first record of the tenure.
     */
    synchronized void continuePreviousClock(MetadataState state) {
        OptionalLong latestRecordMicros = findLatestRecordMicros(state);
        if (latestRecordMicros.isPresent()) {
            startMicros +=
                    Math.max(latestRecordMicros.getAsLong(), clusterClock.estimateLeaderMicros())
                            - getNowMicros();
        }
    }

    /**
     * The store's clock can be the wrong one, so it may expire retained data only if a record
     * proves that this member's clock is behind.
     */
    boolean mayAdvanceByStoreClock(MetadataState state) {
        return state.listRetainingEnds().isEmpty()
                || clusterClock.estimateLeaderMicros() < findLatestRecordMicros(state).orElse(0);
    }

    private static OptionalLong findLatestRecordMicros(MetadataState state) {
        return Stream.concat(
                        state.getJobs().stream()
                                .filter(job -> !job.isEnded())
                                .map(job -> job.records().getLast().getRecord()),
                        state.listRetainingEnds().stream())
                .mapToLong(MetadataRecord::getTimeMicros)
                .max();
    }

    /**
     * Returns whether the retention of {@code end} has passed. A takeover can advance this clock by
     * downtime that an earlier one has omitted, so a second clock must confirm the duration.
     */
    public boolean isRetentionExpired(MetadataRecord end) {
        long expiryMicros = end.getRetainedData().getExpiryMicros();
        long retentionMicros = expiryMicros - end.getTimeMicros();
        long nowMicros = getNowMicros();
        return nowMicros >= expiryMicros
                && (nowMicros - startMicros >= retentionMicros
                        || getSystemMicros() - end.getSystemTimeMicros() >= retentionMicros);
    }

    public long getSystemMicros() {
        return clusterClock.getSystemMicros();
    }

    public long getNowMicros() {
        return startMicros + (System.nanoTime() - startNanos) / 1000;
    }

    /** Returns a record of {@code jobId} at the current time. */
    public MetadataRecord.Builder createRecord(long jobId) {
        return MetadataRecord.newBuilder().setJobId(jobId).setTimeMicros(getNowMicros());
    }
}
