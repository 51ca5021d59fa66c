package io.spotline.coordinator.rest;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.spotline.coordinator.leader.LeaderService;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.ClusterStatus;
import io.spotline.protocol.message.CoordinatorStatus;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.WorkerStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The metrics of one scrape. A follower reports only that it does not lead. */
final class PrometheusMetrics {
    static final String MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final List<MetricSnapshot> gauges = new ArrayList<>();

    private PrometheusMetrics() {}

    static byte[] encodeMetrics(CoordinatorView coordinator)
            throws IOException, InterruptedException {
        PrometheusMetrics metrics = new PrometheusMetrics();
        Optional<LeaderService> leader = coordinator.findLeaderService();
        metrics.addGauge(
                "leader",
                "1 if this coordinator leads.",
                Map.of(Labels.EMPTY, leader.isPresent() ? 1.0 : 0.0));
        if (leader.isPresent()) {
            metrics.addClusterGauges(leader.get().getClusterStatus());
            try {
                List<JobReport> jobs = leader.get().listJobs().getJobsList();
                metrics.addJobGauges(jobs);
                metrics.addLastJobGauges(jobs);
            } catch (RequestRefusedException _) {
                // A new leader that cannot reach the store has only the cluster's gauges.
            }
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(metrics.gauges));
        return output.toByteArray();
    }

    private void addClusterGauges(ClusterStatus cluster) {
        addGauge(
                "store_reachable",
                "1 if the leader reaches the object store.",
                Map.of(Labels.EMPTY, cluster.getStoreReachable() ? 1.0 : 0.0));
        addGauge(
                "coordinators",
                "Coordinators by role.",
                sumByLabel(
                        cluster.getCoordinatorsList(), "role", CoordinatorStatus::getRole, _ -> 1));
        addGauge(
                "usable_workers",
                "Workers that the jobs can use.",
                cluster.getUsableWorkerCount() > 0
                        ? Map.of(Labels.EMPTY, (double) cluster.getUsableWorkerCount())
                        : Map.of());
        List<WorkerStatus> workers = cluster.getWorkersList();
        addPoolGauge("workers", "Registered workers.", workers, _ -> 1);
        addPoolGauge(
                "draining_workers",
                "Workers with a revocation notice, or about to be released.",
                workers,
                worker -> worker.getDraining() ? 1 : 0);
        addPoolGauge("slots", "Task slots.", workers, WorkerStatus::getSlotCount);
        addPoolGauge("running_tasks", "Running tasks.", workers, WorkerStatus::getRunningTaskCount);
        addPoolGauge(
                "stored_bytes",
                "Partition bytes on workers' disks.",
                workers,
                WorkerStatus::getStoredBytes);
    }

    private void addJobGauges(List<JobReport> jobs) {
        addGauge(
                "jobs",
                "Retained jobs by state.",
                sumByLabel(jobs, "state", JobReport::getState, _ -> 1));
        List<JobReport> unfinished =
                jobs.stream().filter(job -> !JobStates.isTerminal(job.getState())).toList();
        addJobGauge(
                "stalled",
                "1 if the job is stalled.",
                unfinished,
                job -> job.getState().equals(JobStates.STALLED) ? 1 : 0);
        addJobGauge(
                "wall_seconds",
                "Time since the submission.",
                unfinished,
                JobReport::getWallSeconds);
        addJobGauge(
                "compute_seconds",
                "Slot time of all attempts.",
                unfinished,
                JobReport::getComputeSeconds);
        addJobGauge(
                "recomputed_seconds",
                "Slot time that was lost or repeated.",
                unfinished,
                JobReport::getRecomputedSeconds);
        addJobGauge(
                "billed_worker_seconds",
                "Billed worker time.",
                unfinished,
                JobReport::getBilledWorkerSeconds);
        addJobGauge(
                "revocations",
                "Workers lost during the job.",
                unfinished,
                JobReport::getRevocationCount);
        addJobGauge(
                "saved_checkpoints",
                "Saved checkpoints.",
                unfinished,
                JobReport::getSavedCheckpointCount);
        List<JobReport> forecast = unfinished.stream().filter(JobReport::hasForecast).toList();
        addJobGauge(
                "forecast_wall_seconds",
                "Expected time from the submission to the end.",
                forecast,
                job -> job.getForecast().getWallSeconds());
        addJobGauge(
                "forecast_bill_ratio",
                "Expected bill as a share of an on-demand run's.",
                forecast,
                job -> job.getForecast().getBillRatio());
        addJobGauge(
                "deadline_at_risk",
                "1 if the forecast exceeds the deadline.",
                forecast,
                job -> job.getForecast().getDeadlineWarning().isEmpty() ? 0 : 1);
        addJobGauge(
                "bill_at_risk",
                "1 if the forecast exceeds the maximum bill ratio.",
                forecast,
                job -> job.getForecast().getBillWarning().isEmpty() ? 0 : 1);
    }

    /** These describe the last ended job of each name, and so outlive it. */
    private void addLastJobGauges(List<JobReport> jobs) {
        List<JobReport> ended = findLastJobs(jobs, JobStates::isTerminal);
        List<JobReport> completed = findLastJobs(jobs, JobStates.COMPLETED::equals);
        addNameGauge(
                "job_failed",
                "1 if the last ended job of this name failed.",
                ended,
                job -> job.getState().equals(JobStates.FAILED) ? 1 : 0);
        addNameGauge(
                "job_end_timestamp_seconds",
                "The end of the last ended job.",
                ended,
                PrometheusMetrics::getEndEpochSeconds);
        addNameGauge(
                "success_timestamp_seconds",
                "The end of the last completed job.",
                completed,
                PrometheusMetrics::getEndEpochSeconds);
        addNameGauge(
                "success_wall_seconds", "Its wall time.", completed, JobReport::getWallSeconds);
        addNameGauge(
                "success_compute_seconds",
                "Its slot time.",
                completed,
                JobReport::getComputeSeconds);
        addNameGauge(
                "success_price_weighted_worker_seconds",
                "Its bill, in worker time at the on-demand price.",
                completed,
                JobReport::getPriceWeightedWorkerSeconds);
    }

    private static List<JobReport> findLastJobs(
            List<JobReport> jobs, Predicate<String> acceptsState) {
        Map<String, JobReport> jobsByName = new HashMap<>();
        jobs.stream()
                .filter(job -> acceptsState.test(job.getState()))
                .sorted(Comparator.comparingDouble(PrometheusMetrics::getEndEpochSeconds))
                .forEach(job -> jobsByName.put(job.getName(), job));
        return List.copyOf(jobsByName.values());
    }

    private static double getEndEpochSeconds(JobReport job) {
        return job.getSubmittedEpochSeconds() + job.getWallSeconds();
    }

    private void addNameGauge(
            String name, String help, List<JobReport> jobs, ToDoubleFunction<JobReport> value) {
        addGauge("last_" + name, help, sumByLabel(jobs, "name", JobReport::getName, value));
    }

    private void addPoolGauge(
            String name,
            String help,
            List<WorkerStatus> workers,
            ToDoubleFunction<WorkerStatus> value) {
        addGauge(name, help, sumByLabel(workers, "pool", WorkerStatus::getPool, value));
    }

    private void addJobGauge(
            String name, String help, List<JobReport> jobs, ToDoubleFunction<JobReport> value) {
        addGauge(
                "job_" + name,
                help,
                jobs.stream()
                        .collect(
                                Collectors.toMap(
                                        job ->
                                                Labels.of(
                                                        "job_id",
                                                        job.getJobId(),
                                                        "name",
                                                        job.getName()),
                                        value::applyAsDouble)));
    }

    private static <T> Map<Labels, Double> sumByLabel(
            List<T> items, String labelName, Function<T, String> label, ToDoubleFunction<T> value) {
        return items.stream()
                .collect(
                        Collectors.groupingBy(
                                item -> Labels.of(labelName, label.apply(item)),
                                Collectors.summingDouble(value)));
    }

    private void addGauge(String name, String help, Map<Labels, Double> values) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name("spotline_" + name).help(help);
        values.forEach(
                (labels, value) ->
                        gauge.dataPoint(
                                GaugeDataPointSnapshot.builder()
                                        .labels(labels)
                                        .value(value)
                                        .build()));
        gauges.add(gauge.build());
    }
}
