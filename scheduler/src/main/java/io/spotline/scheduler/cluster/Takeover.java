package io.spotline.scheduler.cluster;

import io.spotline.protocol.message.FleetChanged;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Registration;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.scheduler.membership.RegistrationGrace;
import io.spotline.scheduler.membership.WorkerLifecycle;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.WorkerState;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Starts a term from the previous leader's records, and adopts the workers as they register. */
final class Takeover {
    private final SchedulerComponents components;
    private final Map<Long, JobRun> jobsById;
    private final Outbox outbox;
    private final SchedulerConfig config;
    private final ClusterRecorder recorder;
    private MetadataRecord inheritedStatistics = MetadataRecord.getDefaultInstance();
    private FleetChanged inheritedFleet = FleetChanged.getDefaultInstance();
    private final PostponedBranches postponedBranches;
    private boolean hasStarted;

    /** Null once the previous leader's workers are no longer awaited. */
    private @Nullable RegistrationGrace grace;

    Takeover(SchedulerComponents components, SchedulerConfig config, ClusterRecorder recorder) {
        this.components = components;
        jobsById = components.jobsById;
        outbox = components.outbox;
        this.config = config;
        this.recorder = recorder;
        postponedBranches = new PostponedBranches(components, config.maxLoadedPartitionCount() / 4);
        components.lineage.startTakeover();
    }

    /** Returns whether the records of earlier leaders have all been delivered. */
    boolean hasStarted() {
        return hasStarted;
    }

    boolean isAwaitingWorkers() {
        return grace != null;
    }

    void inheritStatistics(MetadataRecord statistics) {
        inheritedStatistics = statistics;
    }

    void inheritFleet(FleetChanged fleet) {
        inheritedFleet = fleet;
    }

    void startLeading() {
        if (!hasStarted) {
            hasStarted = true;
            components.compute.startTakeover();
            components.ledger.startLog();
            components.expectedWorkers.inheritFleet(inheritedFleet);
            components.fleet.recordDiskBudget(inheritedFleet.getMaxDiskBudgetBytes());
            long nowMicros = outbox.getNowMicros();
            recorder.startRecording(inheritedFleet);
            components.estimator.resumeObservation(nowMicros);
            components.estimator.importRecentRevocations(
                    inheritedStatistics.getRecentRevocations());
            components.accountant.getHistory().importHistory(inheritedFleet);
            long billedMicros = 0;
            for (JobRun job : jobsById.values()) {
                job.counters.setLeaderChangeCount(job.counters.getLeaderChangeCount() + 1);
                billedMicros = Math.max(billedMicros, job.inheritedBillingMicros);
            }
            if (!jobsById.isEmpty()) {
                components.estimator.addLeaderlessTime(
                        inheritedFleet.getWorkerPoolsList(),
                        Math.max(0, nowMicros - billedMicros) / 1e6);
                grace =
                        new RegistrationGrace(
                                config,
                                inheritedFleet,
                                inheritedStatistics,
                                billedMicros,
                                nowMicros);
            } else {
                components.lineage.finishTakeover(jobsById.values());
            }
        }
    }

    void registerWorker(Registration registration) {
        startLeading();
        WorkerLifecycle.Arrival arrival =
                components.lifecycle.addWorker(registration, config.leaderEpoch());
        WorkerState worker = arrival.worker();
        recorder.markFleetChanged();
        components.ledger.addWorker(worker);
        components.jvms.addWorker(worker, registration);
        registration
                .getSideFileKeysList()
                .forEach(key -> components.sideFiles.addCopy(worker, key));
        components.retainedJobs.addWorker(worker, registration);
        components.compute.adoptWorker(
                worker,
                arrival.previousLoss(),
                registration,
                () -> components.workerEvents.adoptInventory(worker, registration));
        worker.setShardUsage(registration.getShardUsage());
        components.shardAdoption.addInventories(worker, registration.getShardInventoriesList());
        components.inventories.addInventories(worker, registration.getStageInventoriesList());
        if (grace == null) {
            components.inventories.adoptCopies();
            components.shardAdoption.adoptShards(false);
            subscribeAdoptedAttempts(worker);
        } else if (grace.recordRegistration(worker.id, outbox.getNowMicros())) {
            components.fleet.markRecorded(worker);
        }
    }

    void discardResults(Registration registration) {
        startLeading();
        components.compute.countDiscardedAttempts(
                registration,
                () -> components.accountant.addDiscardedResults(registration, jobsById));
    }

    private void subscribeAdoptedAttempts(WorkerState worker) {
        worker.attemptsById.values().stream()
                .filter(attempt -> !attempt.isPartial())
                .forEach(attempt -> components.locations.subscribeToInputs(worker, attempt.task));
    }

    void removeWorker(long workerId) {
        startLeading();
        WorkerState worker = components.fleet.findWorker(workerId);
        if (worker != null) {
            components.inventories.adoptCopies();
            components.lifecycle.removeWorker(worker);
            recorder.markFleetChanged();
        } else if (grace != null) {
            grace.recordLoss(workerId);
        }
    }

    /** Returns whether workers may hold files that the catalog still lacks. */
    boolean isAdoptingFiles() {
        return !postponedBranches.isEmpty();
    }

    /**
     * Call before each scheduling pass. Ends the wait for the workers if it is over, and then
     * adopts their files.
     */
    void advanceTakeover(long nowMicros) {
        if (grace != null && grace.isOver(nowMicros)) {
            grace.recordLosses(components.estimator, components.lifecycle, nowMicros);
            components.compute.finishTakeover(grace.hasAbsentWorkers());
            grace = null;
            jobsById.values().forEach(postponedBranches::addJob);
            components.inventories.adoptUrgentCopies();
            components.shardAdoption.adoptShards(true);
            components.lineage.finishTakeover(jobsById.values());
            components.fleet.getWorkers().forEach(this::subscribeAdoptedAttempts);
        }
        postponedBranches.adoptBatch();
    }
}
