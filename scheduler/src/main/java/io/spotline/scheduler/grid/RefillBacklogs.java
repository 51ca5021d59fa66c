package io.spotline.scheduler.grid;

import io.spotline.scheduler.model.GridRow;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.WorkerState;
import java.util.HashMap;
import java.util.Map;

/**
 * Estimates how long each worker still receives the shards of cells that it has taken over. Holders
 * push them all at once, so a worker with the cells of many stages would answer no request for
 * seconds. See journal/tails.md.
 */
final class RefillBacklogs {
    /** 5 MB/s, a rate that leaves most of one core to tasks. It only orders the candidates. */
    private static final double MICROS_PER_BYTE = 0.2;

    private final Map<WorkerState, Long> endMicrosByWorker = new HashMap<>();
    private final Outbox outbox;

    RefillBacklogs(Outbox outbox) {
        this.outbox = outbox;
    }

    long getBacklogMicros(WorkerState worker) {
        return Math.max(0, endMicrosByWorker.getOrDefault(worker, 0L) - outbox.getNowMicros());
    }

    void addCell(WorkerState relay, GridRow row) {
        double cellBytes =
                (double) row.grid.stage.results.storedBytes
                        / row.grid.rows.size()
                        / row.grid.columnCount;
        endMicrosByWorker.put(
                relay,
                outbox.getNowMicros()
                        + getBacklogMicros(relay)
                        + (long) (MICROS_PER_BYTE * cellBytes));
    }

    void removeExpiredEntries() {
        endMicrosByWorker.values().removeIf(endMicros -> endMicros <= outbox.getNowMicros());
    }
}
