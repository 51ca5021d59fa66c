package io.spotline.scheduler.health;

import io.spotline.protocol.message.NetworkUsage;
import io.spotline.scheduler.model.WorkerState;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The workers whose cores have lately become busy with their peers' requests, as after a burst.
 * Their links time out although they work, and a quarantine would discard their data.
 */
final class TrafficPeaks {
    /** Per report, which covers 2 s, and per server thread, of which 4 slots have one. */
    private static final long MIN_CPU_MICROS = 600_000;

    static final long MAX_REPORT_AGE_MICROS = 6_000_000;

    /** Longer traffic is the job's normal load, which must not hide a broken link. */
    private static final long MAX_PEAK_MICROS = 40_000_000;

    /** Per report. No link or disk that fails its probes serves this much. */
    private static final long MIN_QUICK_BYTES = 8 << 20;

    private static final long MAX_QUICK_REPORT_AGE_MICROS = 2_500_000;

    private record Peak(long startMicros, long reportMicros) {}

    private final Map<WorkerState, Peak> peaksByWorker = new HashMap<>();
    private final Map<WorkerState, Long> reportMicrosByWorker = new HashMap<>();
    private final Map<WorkerState, Long> quickReportMicrosByWorker = new HashMap<>();

    void addUsage(WorkerState worker, NetworkUsage usage, long nowMicros) {
        reportMicrosByWorker.put(worker, nowMicros);
        if (usage.getByteCount() >= MIN_QUICK_BYTES) {
            quickReportMicrosByWorker.put(worker, nowMicros);
        }
        if (usage.getCpuMicros() >= MIN_CPU_MICROS * Math.ceilDiv(worker.slotCount, 4)) {
            Peak peak = findPeak(worker, nowMicros);
            peaksByWorker.put(
                    worker, new Peak(peak == null ? nowMicros : peak.startMicros(), nowMicros));
        }
    }

    boolean isOverloaded(WorkerState worker, long nowMicros) {
        Peak peak = findPeak(worker, nowMicros);
        return peak != null && nowMicros - peak.startMicros() < MAX_PEAK_MICROS;
    }

    /** A worker reports only traffic that shows its network to work. */
    boolean isServing(WorkerState worker, long nowMicros) {
        Long reportMicros = reportMicrosByWorker.get(worker);
        return reportMicros != null && nowMicros - reportMicros < MAX_REPORT_AGE_MICROS;
    }

    boolean isServingQuickly(WorkerState worker, long nowMicros) {
        Long reportMicros = quickReportMicrosByWorker.get(worker);
        return reportMicros != null && nowMicros - reportMicros < MAX_QUICK_REPORT_AGE_MICROS;
    }

    private @Nullable Peak findPeak(WorkerState worker, long nowMicros) {
        Peak peak = peaksByWorker.get(worker);
        return peak != null && nowMicros - peak.reportMicros() < MAX_REPORT_AGE_MICROS
                ? peak
                : null;
    }

    void removeWorker(WorkerState worker) {
        peaksByWorker.remove(worker);
        reportMicrosByWorker.remove(worker);
        quickReportMicrosByWorker.remove(worker);
    }
}
