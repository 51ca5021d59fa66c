package io.spotline.scheduler.membership;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.PeerUnreachable;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RevocationNotice;
import io.spotline.scheduler.dispatch.FailureHandler;
import io.spotline.scheduler.dispatch.LeaseManager;
import io.spotline.scheduler.estimate.RevocationEstimator;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.lineage.LocationPublisher;
import io.spotline.scheduler.progress.PartitionCatalog;
import io.spotline.scheduler.report.Accountant;
import io.spotline.scheduler.state.Attempt;
import io.spotline.scheduler.state.Fleet;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.WorkerState;
import io.spotline.scheduler.transfer.CheckpointTransfers;
import io.spotline.scheduler.transfer.CopyPlacement;
import io.spotline.scheduler.transfer.Replicator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Joins, notices, losses and quarantines of workers. */
public final class WorkerLifecycle {
    private static final long QUARANTINE_MICROS = 30_000_000;
    private static final int MAX_REMEMBERED_LOSSES = 10_000;

    private final Map<WorkerState, Long> quarantineEndsByWorker = new LinkedHashMap<>();
    private final LinkedHashMap<Long, Long> lossTimesByWorkerId = new LinkedHashMap<>();
    private final ReachabilityMonitor reachability = new ReachabilityMonitor();
    private final Map<Long, JobRun> jobsById;
    private final Fleet fleet;
    private final Attempts attempts;
    private final LocationPublisher locations;
    private final RevocationEstimator estimator;
    private final Accountant accountant;
    private final CopyPlacement placement;
    private final Replicator replicator;
    private final CheckpointTransfers checkpoints;
    private final PartitionCatalog catalog;
    private final FailureHandler failures;
    private final Outbox outbox;

    public WorkerLifecycle(
            Map<Long, JobRun> jobsById,
            Fleet fleet,
            Attempts attempts,
            LocationPublisher locations,
            RevocationEstimator estimator,
            Accountant accountant,
            CopyPlacement placement,
            Replicator replicator,
            CheckpointTransfers checkpoints,
            PartitionCatalog catalog,
            FailureHandler failures,
            Outbox outbox) {
        this.jobsById = jobsById;
        this.fleet = fleet;
        this.attempts = attempts;
        this.locations = locations;
        this.estimator = estimator;
        this.accountant = accountant;
        this.placement = placement;
        this.replicator = replicator;
        this.checkpoints = checkpoints;
        this.catalog = catalog;
        this.failures = failures;
        this.outbox = outbox;
    }

    public WorkerState addWorker(Registration registration, long leaderEpoch) {
        long workerId = registration.getPeer().getWorkerId();
        // A crash is no revocation, so the crashed process counts as this one.
        long previousId =
                registration.hasCrash()
                                && fleet.findWorker(workerId) == null
                                && !lossTimesByWorkerId.containsKey(workerId)
                        ? registration.getCrash().getPreviousWorkerId()
                        : workerId;
        WorkerState previous = fleet.findWorker(previousId);
        if (previous != null) {
            removeWorker(previous);
        }
        WorkerState worker = fleet.addWorker(registration, outbox.getNowMicros());
        Long lossMicros = lossTimesByWorkerId.remove(previousId);
        if (lossMicros != null) {
            estimator.retractLoss(previousId);
            for (JobRun job : jobsById.values()) {
                if (job.submittedMicros <= lossMicros) {
                    job.counters.setRevocationCount(
                            Math.max(0, job.counters.getRevocationCount() - 1));
                }
            }
        }
        accountant.billUnregisteredTime(
                worker,
                lossMicros != null
                        ? lossMicros
                        : worker.startMicros - registration.getLaunchMicros());
        accountant.updatePriceSum();
        placement.addWorker(worker);
        LeaderMessage.Builder message = outbox.getMessage(worker).setLeaderEpoch(leaderEpoch);
        registration.getJobIdsList().stream()
                .filter(jobId -> !jobsById.containsKey(jobId))
                .forEach(message::addEndedJobIds);
        jobsById.values().forEach(job -> message.addStartedJobs(job.createJobStart()));
        if (registration.hasNotice()) {
            startDrain(worker, registration.getNotice());
        }
        return worker;
    }

    public void removeWorker(WorkerState worker) {
        boolean isDrained =
                worker.isDraining
                        && worker.partitions.stream()
                                .noneMatch(
                                        partition ->
                                                partition.stage.isFrontier()
                                                        && partition.holders.size() == 1);
        if (worker.isRetiring && worker.isReleased) {
            for (JobRun job : jobsById.values()) {
                job.counters.setReleasedWorkerCount(job.counters.getReleasedWorkerCount() + 1);
            }
        } else {
            recordRevocation(worker.id, worker.pool, isDrained, worker.toString());
            lossTimesByWorkerId.put(worker.id, outbox.getNowMicros());
        }
        if (lossTimesByWorkerId.size() > MAX_REMEMBERED_LOSSES) {
            lossTimesByWorkerId.pollFirstEntry();
        }
        fleet.removeWorker(worker);
        quarantineEndsByWorker.remove(worker);
        accountant.updatePriceSum();
        locations.removeWorker(worker);
        jobsById.values().forEach(job -> job.failuresByWorker.remove(worker));
        for (Attempt attempt : worker.attemptsById.values()) {
            if (attempt.hasStarted && !worker.isDraining) {
                failures.recordLoss(attempt);
            }
        }
        detachWorker(worker);
        outbox.discardMessage(worker);
    }

    void recordRevocation(long workerId, String pool, boolean isDrained, String description) {
        if (!jobsById.isEmpty()) {
            estimator.recordLoss(outbox.getNowMicros(), workerId, pool, isDrained);
        }
        for (JobRun job : jobsById.values()) {
            job.counters.setRevocationCount(job.counters.getRevocationCount() + 1);
            outbox.logMessage(
                    job.id, "lost " + description + (isDrained ? " after its drain" : ""));
        }
    }

    /** Writes off all attempts and data of {@code worker} at once, and tells the readers. */
    private void detachWorker(WorkerState worker) {
        reachability.removeWorker(worker);
        List.copyOf(worker.attemptsById.values()).forEach(attempts::cancelAttempt);
        checkpoints.removeWorker(worker);
        replicator.withdrawSource(worker);
        replicator.withdrawDestination(worker);
        worker.partitions.stream()
                .toList()
                .forEach(partition -> catalog.removeHolder(partition, worker));
        if (!jobsById.isEmpty()) {
            for (WorkerState other : fleet.getWorkers()) {
                if (other != worker) {
                    outbox.getMessage(other).addLostWorkerIds(worker.id);
                }
            }
        }
    }

    public void startDrain(WorkerState worker, RevocationNotice notice) {
        if (!worker.isDraining || (worker.isRetiring && !worker.isReleased)) {

            fleet.markDraining(worker, outbox.getNowMicros() + notice.getRemainingMicros());
            evacuateWorker(worker);
            for (Attempt attempt : List.copyOf(worker.attemptsById.values())) {
                if (!attempt.hasStarted
                        && !LeaseManager.canFinishTask(
                                worker, attempt.task.stage, outbox.getNowMicros())) {
                    attempts.cancelAttempt(attempt);
                }
            }
        }
    }

    /** Moves the data of a draining worker, and the copies planned for it, to other workers. */
    public void evacuateWorker(WorkerState worker) {
        replicator.withdrawDestination(worker);
        worker.partitions.forEach(replicator::markChanged);
    }

    /** Lets draining workers exit, and so stop being billed, once nothing depends on them. */
    public void releaseDrainedWorkers() {
        // Until a sink has completed, a new leader learns of its part files only from their
        // writers.
        boolean hasUnrecordedParts =
                !fleet.getDrainingWorkers().isEmpty()
                        && jobsById.values().stream()
                                .flatMap(job -> job.stages.stream())
                                .anyMatch(
                                        stage ->
                                                stage.isSink()
                                                        && stage.results.count > 0
                                                        && !stage.isCompleted());
        int remainingCount = fleet.getWorkerCount() - fleet.getDrainingWorkers().size();
        for (WorkerState worker : List.copyOf(fleet.getDrainingWorkers())) {
            // The policy counts the retiring workers too, so it can ask for more copies than fit.
            int maxCopyCount = worker.isRetiring ? Math.max(1, remainingCount) : Integer.MAX_VALUE;
            if (worker.attemptsById.isEmpty()
                    && !(worker.isRetiring && hasUnrecordedParts)
                    && !checkpoints.isTransferring(worker)
                    && worker.partitions.stream()
                            .allMatch(
                                    partition ->
                                            partition.countSafeHolders()
                                                    >= Math.clamp(
                                                            partition.getTargetCopyCount(),
                                                            1,
                                                            maxCopyCount))) {
                worker.isReleased = true;
                outbox.getMessage(worker).setReleased(true);
            }
        }
    }

    /** Sets aside a worker that its peers cannot reach. Its data counts again when that ends. */
    public void reportUnreachablePeer(WorkerState reader, PeerUnreachable report) {
        WorkerState holder = fleet.findWorker(report.getWorkerId());
        if (holder == null || holder.isQuarantined || reader.isQuarantined || holder == reader) {
            return;
        }
        if (report.getFollowsResponse()) {
            reachability.reportResponse(reader, holder);
        }
        reachability
                .reportFailure(reader, holder, outbox.getNowMicros())
                .ifPresent(
                        worker -> {
                            outbox.logMessage(
                                    0,
                                    "quarantining "
                                            + worker
                                            + ": "
                                            + reader
                                            + " cannot reach "
                                            + holder);
                            fleet.setQuarantined(worker, true);
                            // Each quarantine is longer, so that a job finishes despite a lasting
                            // network fault.
                            quarantineEndsByWorker.put(
                                    worker,
                                    outbox.getNowMicros()
                                            + (QUARANTINE_MICROS
                                                    << Math.min(worker.quarantineCount++, 10)));
                            worker.partitions.forEach(worker.quarantinedPartitions::add);
                            detachWorker(worker);
                        });
    }

    public void sendForwarders(WorkerState reader) {
        outbox.getMessage(reader)
                .clearForwarders()
                .addAllForwarders(reachability.selectForwarders(reader, fleet.getWorkers()));
    }

    public void endExpiredQuarantines() {
        boolean isEveryWorkerQuarantined = quarantineEndsByWorker.size() == fleet.getWorkerCount();
        for (var entries = quarantineEndsByWorker.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<WorkerState, Long> entry = entries.next();
            if (isEveryWorkerQuarantined || entry.getValue() <= outbox.getNowMicros()) {
                WorkerState worker = entry.getKey();
                entries.remove();
                fleet.setQuarantined(worker, false);
                worker.quarantinedPartitions.forEach(
                        partition -> catalog.addHolder(partition, worker));
                worker.quarantinedPartitions.clear();
            }
        }
    }
}
