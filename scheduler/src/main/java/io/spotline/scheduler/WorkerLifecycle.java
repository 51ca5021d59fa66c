package io.spotline.scheduler;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RevocationNotice;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Joins, notices, losses and quarantines of workers. */
final class WorkerLifecycle {
    private static final long QUARANTINE_MICROS = 30_000_000;
    private static final int MAX_REMEMBERED_LOSSES = 10_000;

    private final Map<WorkerState, Long> quarantineEndsByWorker = new LinkedHashMap<>();
    private final LinkedHashMap<Long, Long> lossTimesByWorkerId = new LinkedHashMap<>();
    private final ReachabilityMonitor reachability = new ReachabilityMonitor();
    private final Map<Long, JobRun> jobsById;
    private final SchedulerParts parts;
    private final Fleet fleet;
    private final Outbox outbox;

    WorkerLifecycle(Map<Long, JobRun> jobsById, SchedulerParts parts) {
        this.jobsById = jobsById;
        this.parts = parts;
        this.fleet = parts.fleet;
        this.outbox = parts.outbox;
    }

    WorkerState addWorker(Registration registration, long leaderEpoch) {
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
            parts.estimator.retractLoss(previousId);
            for (JobRun job : jobsById.values()) {
                if (job.submittedMicros <= lossMicros) {
                    job.counters.setRevocationCount(
                            Math.max(0, job.counters.getRevocationCount() - 1));
                }
            }
        }
        parts.accountant.billUnregisteredTime(
                worker,
                lossMicros != null
                        ? lossMicros
                        : worker.startMicros - registration.getLaunchMicros());
        parts.accountant.updatePriceSum();
        parts.placement.addWorker(worker);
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

    void removeWorker(WorkerState worker) {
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
        parts.accountant.updatePriceSum();
        parts.locations.removeWorker(worker);
        jobsById.values().forEach(job -> job.standings.remove(worker));
        for (Attempt attempt : worker.attemptsById.values()) {
            if (attempt.hasStarted && !worker.isDraining) {
                parts.failures.recordLoss(attempt.partition);
            }
        }
        detachWorker(worker);
        outbox.discardMessage(worker);
    }

    void recordRevocation(long workerId, String pool, boolean isDrained, String description) {
        if (!jobsById.isEmpty()) {
            parts.estimator.recordLoss(outbox.getNowMicros(), workerId, pool, isDrained);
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
        List.copyOf(worker.attemptsById.values()).forEach(parts.attempts::cancelAttempt);
        parts.checkpoints.removeWorker(worker);
        parts.replicator.withdrawSource(worker);
        parts.replicator.withdrawDestination(worker);
        worker.partitions.stream()
                .toList()
                .forEach(partition -> parts.catalog.removeHolder(partition, worker));
        if (!jobsById.isEmpty()) {
            for (WorkerState other : fleet.getWorkers()) {
                if (other != worker) {
                    outbox.getMessage(other).addLostWorkerIds(worker.id);
                }
            }
        }
    }

    void startDrain(WorkerState worker, RevocationNotice notice) {
        if (!worker.isDraining || (worker.isRetiring && !worker.isReleased)) {
            worker.isRetiring = false;
            fleet.markDraining(worker, outbox.getNowMicros() + notice.getRemainingMicros());
            evacuateWorker(worker);
            for (Attempt attempt : List.copyOf(worker.attemptsById.values())) {
                if (!attempt.hasStarted
                        && !TaskDispatcher.canFinishTask(
                                worker, attempt.partition.stage, outbox.getNowMicros())) {
                    parts.attempts.cancelAttempt(attempt);
                }
            }
        }
    }

    /** Moves the data of a draining worker, and the copies planned for it, to other workers. */
    void evacuateWorker(WorkerState worker) {
        parts.replicator.withdrawDestination(worker);
        worker.partitions.forEach(parts.replicator::markChanged);
    }

    /** Lets draining workers exit, and so stop being billed, once nothing depends on them. */
    void releaseDrainedWorkers() {
        // Until a sink has completed, a new leader learns of its part files only from their
        // writers.
        boolean hasUnrecordedParts =
                !fleet.getDrainingWorkers().isEmpty()
                        && jobsById.values().stream()
                                .flatMap(job -> job.stages.stream())
                                .anyMatch(
                                        stage ->
                                                stage.isSink()
                                                        && stage.resultCount > 0
                                                        && !stage.isCompleted);
        int remainingCount = fleet.getWorkerCount() - fleet.getDrainingWorkers().size();
        for (WorkerState worker : List.copyOf(fleet.getDrainingWorkers())) {
            // The policy counts the retiring workers too, so it can ask for more copies than fit.
            int maxCopyCount = worker.isRetiring ? Math.max(1, remainingCount) : Integer.MAX_VALUE;
            if (worker.attemptsById.isEmpty()
                    && !(worker.isRetiring && hasUnrecordedParts)
                    && !parts.checkpoints.isTransferring(worker)
                    && worker.partitions.stream()
                            .allMatch(
                                    partition ->
                                            partition.countSafeHolders()
                                                    >= Math.clamp(
                                                            partition.stage.copyCount,
                                                            1,
                                                            maxCopyCount))) {
                worker.isReleased = true;
                outbox.getMessage(worker).setReleased(true);
            }
        }
    }

    /** Sets aside a worker that its peers cannot reach. Its data counts again when that ends. */
    void reportUnreachablePeer(WorkerState reader, long holderId) {
        WorkerState holder = fleet.findWorker(holderId);
        if (holder == null || holder.isQuarantined || reader.isQuarantined || holder == reader) {
            return;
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

    void endExpiredQuarantines() {
        boolean isEveryWorkerQuarantined = quarantineEndsByWorker.size() == fleet.getWorkerCount();
        for (var entries = quarantineEndsByWorker.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<WorkerState, Long> entry = entries.next();
            if (isEveryWorkerQuarantined || entry.getValue() <= outbox.getNowMicros()) {
                WorkerState worker = entry.getKey();
                entries.remove();
                fleet.setQuarantined(worker, false);
                worker.quarantinedPartitions.forEach(
                        partition -> parts.catalog.addHolder(partition, worker));
                worker.quarantinedPartitions.clear();
            }
        }
    }
}
