package io.spotline.scheduler.ledger;

import io.spotline.protocol.message.WorkerIncidentReport;
import io.spotline.protocol.message.WorkerIncidentReportOrBuilder;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** The workers that were slow or unreachable during one job. */
final class WorkerIncidents {
    private static final int MAX_TRACKED_COUNT = 4000;
    private static final int REPORTED_COUNT_PER_MEASURE = 6;

    private static final List<ToDoubleFunction<WorkerIncidentReportOrBuilder>> MEASURES =
            List.of(
                    WorkerIncidentReportOrBuilder::getVerdictCount,
                    WorkerIncidentReportOrBuilder::getStageDelaySeconds,
                    WorkerIncidentReportOrBuilder::getUnreachableReportCount,
                    WorkerIncidentReportOrBuilder::getSlowRequestSeconds);

    private final Map<String, WorkerIncidentReport.Builder> reportsByWorkerId =
            new LinkedHashMap<>();

    /** Continues from the reports of an earlier leader. */
    void addReports(List<WorkerIncidentReport> reports) {
        reports.forEach(report -> reportsByWorkerId.put(report.getWorkerId(), report.toBuilder()));
    }

    void recordVerdict(WorkerSlots.Identity worker, String verdict, double timeSeconds) {
        WorkerIncidentReport.Builder report = getReport(worker);
        report.setVerdictCount(report.getVerdictCount() + 1)
                .setVerdict(verdict)
                .setVerdictSeconds(timeSeconds);
    }

    void recordStageDelay(WorkerSlots.Identity worker, double seconds) {
        WorkerIncidentReport.Builder report = getReport(worker);
        report.setStageDelaySeconds(report.getStageDelaySeconds() + seconds);
    }

    void recordUnreachability(WorkerSlots.Identity worker) {
        WorkerIncidentReport.Builder report = getReport(worker);
        report.setUnreachableReportCount(report.getUnreachableReportCount() + 1);
    }

    void recordSlowRequest(WorkerSlots.Identity holder, double seconds) {
        WorkerIncidentReport.Builder report = getReport(holder);
        report.setSlowRequestCount(report.getSlowRequestCount() + 1)
                .setSlowRequestSeconds(report.getSlowRequestSeconds() + seconds);
    }

    private WorkerIncidentReport.Builder getReport(WorkerSlots.Identity worker) {
        if (reportsByWorkerId.size() > MAX_TRACKED_COUNT) {
            List<WorkerIncidentReport> retained =
                    listWorst(MAX_TRACKED_COUNT / 2 / MEASURES.size());
            reportsByWorkerId.clear();
            addReports(retained);
        }
        return reportsByWorkerId.computeIfAbsent(
                worker.formattedId(),
                workerId ->
                        WorkerIncidentReport.newBuilder()
                                .setWorkerId(workerId)
                                .setAddress(worker.address())
                                .setPool(worker.pool()));
    }

    List<WorkerIncidentReport> createReports() {
        return listWorst(REPORTED_COUNT_PER_MEASURE);
    }

    private List<WorkerIncidentReport> listWorst(int countPerMeasure) {
        return MEASURES.stream()
                .flatMap(
                        measure ->
                                reportsByWorkerId.values().stream()
                                        .filter(report -> measure.applyAsDouble(report) > 0)
                                        .sorted(Comparator.comparingDouble(measure).reversed())
                                        .limit(countPerMeasure))
                .distinct()
                .map(WorkerIncidentReport.Builder::build)
                .toList();
    }
}
