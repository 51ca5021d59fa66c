package io.spotline.scheduler.model;

import io.spotline.protocol.message.MetadataRecord;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** The slot time of one job that counts as recomputed because its workers were lost, by worker. */
public final class WriteOffs {
    /** Stands for the workers that did not register with a new leader in time. */
    static final long UNKNOWN_WORKER_ID = 0;

    /** Bounds the job's accounting record. The oldest entry is dropped. */
    private static final int MAX_WORKER_COUNT = 100;

    private final SequencedMap<Long, Long> microsByWorkerId = new LinkedHashMap<>();

    /** The part that follows each worker's last response, and that its return can disprove. */
    private final SequencedMap<Long, Long> unconfirmedMicrosByWorkerId = new LinkedHashMap<>();

    public void addMicros(long workerId, long micros) {
        addEntry(microsByWorkerId, workerId, micros);
    }

    public void addUnconfirmedMicros(long workerId, long micros) {
        addEntry(unconfirmedMicrosByWorkerId, workerId, micros);
    }

    public Map<Long, Long> getUnconfirmedMicrosByWorkerId() {
        return unconfirmedMicrosByWorkerId;
    }

    private static void addEntry(
            SequencedMap<Long, Long> microsByWorkerId, long workerId, long micros) {
        if (micros > 0) {
            microsByWorkerId.merge(workerId, micros, Long::sum);
        }
        if (microsByWorkerId.size() > MAX_WORKER_COUNT) {
            microsByWorkerId.pollFirstEntry();
        }
    }

    /**
     * Removes and returns up to {@code maxMicros} of the worker's time above {@code busyMicros}.
     */
    public long takeExcessMicros(long workerId, long busyMicros, long maxMicros) {
        long micros =
                Math.max(
                        0,
                        Math.min(
                                maxMicros,
                                microsByWorkerId.getOrDefault(workerId, 0L) - busyMicros));
        microsByWorkerId.computeIfPresent(workerId, (_, total) -> total - micros);
        return micros;
    }

    /**
     * Returns how much of the {@code adoptedMicros} of a returning worker had been written off: its
     * attempts at its loss and, if it {@code hasMissedTakeover}, its results by the new leader.
     */
    public long takeMicros(long workerId, long adoptedMicros, boolean hasMissedTakeover) {
        unconfirmedMicrosByWorkerId.remove(workerId);
        Long writtenOffMicros = microsByWorkerId.remove(workerId);
        long ownMicros = writtenOffMicros == null ? 0 : Math.min(writtenOffMicros, adoptedMicros);
        return ownMicros + (hasMissedTakeover ? takeUnknownMicros(adoptedMicros - ownMicros) : 0);
    }

    /** Removes and returns up to {@code maxMicros} of the time that takeovers have written off. */
    public long takeUnknownMicros(long maxMicros) {
        return takeExcessMicros(UNKNOWN_WORKER_ID, 0, maxMicros);
    }

    public Map<Long, Long> getMicrosByWorkerId() {
        return microsByWorkerId;
    }

    public void importMicros(MetadataRecord accounting) {
        microsByWorkerId.clear();
        microsByWorkerId.putAll(accounting.getWrittenOffMicrosByWorkerIdMap());
        unconfirmedMicrosByWorkerId.clear();
        unconfirmedMicrosByWorkerId.putAll(accounting.getUnconfirmedMicrosByWorkerIdMap());
    }
}
