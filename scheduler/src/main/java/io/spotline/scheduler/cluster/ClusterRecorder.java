package io.spotline.scheduler.cluster;

import io.spotline.protocol.message.FleetChanged;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Replicates what a later leader inherits: the fleet, the accounting and the statistics. */
final class ClusterRecorder {
    /**
     * More jobs lengthen the intervals of accounting records and timeline samples in proportion.
     */
    private static final double MAX_FULL_RATE_JOB_COUNT = 50;

    private final SchedulerComponents components;
    private final Map<Long, JobRun> jobsById;
    private final Outbox outbox;
    private final SchedulerConfig config;

    /** For each proposed fleet record, the workers that wait for its commit. */
    private final Queue<List<WorkerState>> uncommittedJoins = new ArrayDeque<>();

    /** Identifies this instance's statistics records among imported ones. */
    private long schedulerId;

    private FleetChanged recordedFleet = FleetChanged.getDefaultInstance();
    private boolean hasFleetChanged = true;
    private long nextAccountingMicros;

    ClusterRecorder(SchedulerComponents components, SchedulerConfig config) {
        this.components = components;
        jobsById = components.jobsById;
        outbox = components.outbox;
        this.config = config;
    }

    void startRecording(FleetChanged inheritedFleet) {
        recordedFleet = inheritedFleet;
        schedulerId = outbox.getNowMicros() * 31 + config.leaderEpoch();
    }

    boolean hasProposed(MetadataRecord statistics) {
        return statistics.getStatistics().getSchedulerId() == schedulerId;
    }

    void markFleetChanged() {
        hasFleetChanged = true;
    }

    /** Call when the oldest proposed fleet record has been committed. */
    void applyFleetCommit() {
        uncommittedJoins.remove().forEach(components.fleet::markRecorded);
        components.ledger.updateWorkers();
    }

    long scaleInterval(long intervalMicros) {
        return (long) (intervalMicros * Math.max(1, jobsById.size() / MAX_FULL_RATE_JOB_COUNT));
    }

    void recordFleetChanges() {
        if (hasFleetChanged) {
            components.ledger.updateWorkers();
            components.divisions.reviewDivisions();
        }
        if (hasFleetChanged || components.accountant.getHistory().hasUnrecordedChange()) {
            proposeFleet();
        }
    }

    void proposeAccountingIfDue() {
        if (!jobsById.isEmpty() && outbox.getNowMicros() >= nextAccountingMicros) {
            proposeAccounting();
        }
    }

    private void proposeFleet() {
        hasFleetChanged = false;
        // A burst can take the leader next, so losses are replicated at once. The next
        // leader bills an absent worker again unless both records show its return.
        if (components.fleet.getWorkerCount() < recordedFleet.getWorkerIdsCount()
                || components.accountant.getHistory().hasUnrecordedChange()) {
            proposeAccounting();
        }
        components.expectedWorkers.removeExpiredLosses(jobsById.values());
        if (jobsById.isEmpty() && components.expectedWorkers.getUnreplacedWorkerIds().isEmpty()) {
            components.fleet.forgetFormerDiskBudgets();
        }
        FleetChanged.Builder record =
                FleetChanged.newBuilder()
                        .setMaxDiskBudgetBytes(components.fleet.getMaxDiskBudgetBytes())
                        .addAllUnreplacedWorkerIds(
                                components.expectedWorkers.getUnreplacedWorkerIds());
        components
                .fleet
                .getWorkers()
                .forEach(worker -> record.addWorkerIds(worker.id).addWorkerPools(worker.pool));
        components.accountant.getHistory().exportHistory(record);
        recordedFleet = record.build();
        uncommittedJoins.add(
                components.fleet.getWorkers().stream()
                        .filter(worker -> !worker.isRecorded)
                        .toList());
        outbox.proposeRecord(0, MetadataRecord.newBuilder().setFleetChanged(recordedFleet));
    }

    private void proposeAccounting() {
        nextAccountingMicros =
                outbox.getNowMicros() + scaleInterval(config.accountingIntervalMicros());
        jobsById.values().forEach(components.ledger::updateCounters);
        // Also while a job is ending: the state machine gives a delayed end the later times.
        jobsById.values().forEach(components.accountant::proposeAccounting);
        proposeStatistics();
    }

    void proposeStatistics() {
        outbox.proposeRecord(
                0,
                MetadataRecord.newBuilder()
                        .setRecentRevocations(components.estimator.exportRecentRevocations())
                        .setStatistics(
                                components
                                        .estimator
                                        .exportStatistics()
                                        .setSchedulerId(schedulerId)
                                        .setNetworkCpuSecondsPerByte(
                                                components
                                                        .copyCosts
                                                        .estimateCost()
                                                        .secondsPerByte())
                                        .setStoreBytesPerSecond(
                                                components.bandwidth.getMeasuredBytesPerSecond())));
    }
}
