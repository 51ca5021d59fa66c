package io.spotline.scheduler.cluster;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.AttemptPage;
import io.spotline.protocol.message.ClusterStatus;
import io.spotline.protocol.message.FleetOrders;
import io.spotline.protocol.message.FleetReport;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.WorkerReport;
import io.spotline.protocol.message.WorkerStatus;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerCommand;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.scheduler.accounting.JobReports;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.WorkerState;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The production {@link Scheduler}: routes events to its components and runs their passes. */
public final class ClusterScheduler implements Scheduler {
    private final SchedulerComponents components;
    private final Map<Long, JobRun> jobsById;
    private final Outbox outbox;
    private final ClusterRecorder recorder;
    private final Takeover takeover;
    private final WorkerEventRouter router;
    private final RecordApplier records;
    private final Housekeeping housekeeping;
    private final SchedulingPass pass;

    public ClusterScheduler(SchedulerConfig config) {
        components = new SchedulerComponents(config);
        jobsById = components.jobsById;
        outbox = components.outbox;
        recorder = new ClusterRecorder(components, config);
        takeover = new Takeover(components, config, recorder);
        router = new WorkerEventRouter(components);
        records = new RecordApplier(components, takeover, recorder);
        housekeeping = new Housekeeping(components, recorder);
        pass = new SchedulingPass(components);
    }

    @Override
    public void handleEvent(long nowMicros, SchedulerEvent event) {
        advanceTime(nowMicros);
        switch (event) {
            case SchedulerEvent.WorkerReported(long workerId, WorkerReport report) -> {
                WorkerState worker = components.fleet.findWorker(workerId);
                if (worker != null) {
                    worker.lastReportMicros = nowMicros;
                    report.getEventsList()
                            .forEach(workerEvent -> router.applyWorkerEvent(worker, workerEvent));
                }
            }
            case SchedulerEvent.WorkerResponded(long workerId) -> {
                WorkerState worker = components.fleet.findWorker(workerId);
                if (worker != null) {
                    worker.confirmedUntilMicros = nowMicros;
                }
            }
            case SchedulerEvent.WorkerRegistered(Registration registration) ->
                    takeover.registerWorker(registration);
            case SchedulerEvent.ResultsDiscarded(Registration registration) ->
                    takeover.discardResults(registration);
            case SchedulerEvent.WorkerLost(long workerId) -> takeover.removeWorker(workerId);
            case SchedulerEvent.RecordCommitted(MetadataRecord record) ->
                    records.applyRecord(record);
            case SchedulerEvent.CommitRejected(long jobId, var partitionIndexesByOutputName) -> {
                JobRun job = jobsById.get(jobId);
                if (job != null) {
                    components.partRebuilder.rebuildParts(job, partitionIndexesByOutputName);
                }
            }
            case SchedulerEvent.SaveFinished(long jobId, int branchIndex) -> {
                JobRun job = jobsById.get(jobId);
                if (job != null) {
                    job.cache.finishSave(job.branches.startBranch(branchIndex));
                }
            }
            case SchedulerEvent.CancellationPending(long jobId) -> {
                JobRun job = jobsById.get(jobId);
                if (job != null) {
                    job.setEnding(true);
                    job.markEndDelayed();
                    job.runningStages.stream()
                            .flatMap(stage -> stage.attempts.stream())
                            .toList()
                            .forEach(components.attempts::cancelAttempt);
                }
            }
            case SchedulerEvent.StoreReachabilityChanged(boolean reachable) -> {
                components.outages.isStoreReachable = reachable;
                components.health.recordLeaderStoreAccess(reachable);
            }
        }
    }

    private void advanceTime(long nowMicros) {
        outbox.setNowMicros(nowMicros);
        components.accountant.billFleet();
    }

    @Override
    public List<SchedulerCommand> schedule(long nowMicros) {
        advanceTime(nowMicros);
        takeover.startLeading();
        takeover.advanceTakeover(nowMicros);
        if (takeover.isAwaitingWorkers()) {
            components.compute.proposeProvisionalTimes(
                    recorder.scaleInterval(Housekeeping.INTERVAL_MICROS));
        } else {
            components.ledger.startObservation();
            housekeeping.runIfDue(nowMicros, takeover.isAdoptingFiles());
            recorder.recordFleetChanges();
            pass.runPhases();
        }
        return outbox.drainCommands();
    }

    @Override
    public Optional<JobReport> createJobReport(long jobId, long nowMicros) {
        advanceTime(nowMicros);
        JobRun job = jobsById.get(jobId);
        if (job == null) {
            return Optional.empty();
        }
        if (job.isCommitDecided) {
            components.forecaster.updateForecastIfDue(job, components.ledger);
        }
        JobReport.Builder report = JobReports.createReport(job, components.ledger, nowMicros);
        // Only housekeeping updates the job's stall reason, and none runs while a new leader waits
        // for the workers.
        String stallReason =
                !takeover.hasStarted() || takeover.isAwaitingWorkers()
                        ? components.stalls.findStallReason(job)
                        : components.outages.describeOutage(job);
        if (!stallReason.isEmpty() && !job.isCommitDecided) {
            report.setState(JobStates.STALLED).setStallReason(stallReason);
        }
        return Optional.of(report.build());
    }

    @Override
    public AttemptPage listAttempts(long jobId, long startMicros, long nowMicros) {
        advanceTime(nowMicros);
        return components.ledger.listAttempts(jobId, startMicros);
    }

    @Override
    public boolean isAwaitingWorkers() {
        return takeover.isAwaitingWorkers();
    }

    @Override
    public int getUsableWorkerCount() {
        return components.sizer.getUsableWorkerCount();
    }

    @Override
    public List<WorkerStatus> createWorkerStatuses(long nowMicros) {
        return components.fleet.getWorkers().stream()
                .map(
                        worker ->
                                JobReports.createWorkerStatus(
                                        worker,
                                        components.health.findQuarantineReason(worker),
                                        nowMicros))
                .toList();
    }

    @Override
    public FleetOrders exchangeFleetReport(FleetReport report, long nowMicros) {
        advanceTime(nowMicros);
        takeover.startLeading();
        return components.controller.exchangeReport(report);
    }

    @Override
    public ClusterStatus createFleetStatus() {
        return components.controller.createStatus();
    }
}
