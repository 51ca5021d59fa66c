package io.spotline.worker;

import io.spotline.execution.TaskFailedException;
import io.spotline.execution.environment.EnvironmentTools;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.AttemptRelays;
import io.spotline.protocol.message.BroadcastRelays;
import io.spotline.protocol.message.CompletedStages;
import io.spotline.protocol.message.DependencyCheck;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.ScanProgress;
import io.spotline.protocol.message.ShardOrder;
import io.spotline.protocol.message.SideFilePeers;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.transport.Inventories;
import io.spotline.storage.object.StorageUris;
import io.spotline.worker.attempt.AttemptSideFiles;
import io.spotline.worker.attempt.TaskAttempt;
import io.spotline.worker.concurrent.CoalescedAction;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.job.DeletedJobs;
import io.spotline.worker.job.DiskMonitor;
import io.spotline.worker.job.PauseMeter;
import io.spotline.worker.job.TaskServices;
import io.spotline.worker.job.WorkerJob;
import io.spotline.worker.shuffle.FetchContext;
import io.spotline.worker.shuffle.LocationTable;
import io.spotline.worker.transfer.PartitionTransfer;
import io.spotline.worker.transfer.RetainedFiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the leader's commands to this worker's jobs, tasks and transfers, on the worker loop. */
public final class CommandDispatcher {
    /** Running jobs are announced within this time after a registration. */
    private static final Duration JOB_START_DELAY = Duration.ofMillis(50);

    private static final Duration ACTIVITY_REPORT_INTERVAL = Duration.ofSeconds(5);

    private static final Logger LOG = LoggerFactory.getLogger(CommandDispatcher.class);

    private final TaskServices services;
    private final FetchContext context;
    private final DiskMonitor diskMonitor;
    private final CoalescedAction fetchResumption;
    private final RetainedFiles retainedFiles;
    private final PauseMeter pauseMeter = new PauseMeter(System.nanoTime());
    private final DeletedJobs deletedJobs = new DeletedJobs();
    private final Map<Long, WorkerJob> jobsById = new LinkedHashMap<>();
    private final Map<Long, TaskAttempt> attemptsById = new LinkedHashMap<>();
    private final Map<Long, PartitionTransfer> transfersById = new HashMap<>();

    public CommandDispatcher(TaskServices services) {
        this.services = services;
        context = services.fetchContext();
        fetchResumption = new CoalescedAction(context.loop(), this::resumeFetches);
        diskMonitor = new DiskMonitor(context.loop(), context.partitions(), this::listFileWriters);
        retainedFiles = new RetainedFiles(services, diskMonitor::getTemporaryBytes);
        context.loop().scheduleAction(ACTIVITY_REPORT_INTERVAL, this::reportActivity);
        context.loop().scheduleAction(PauseMeter.TICK_INTERVAL, this::measurePauses);
    }

    private void measurePauses() {
        pauseMeter.recordTick(System.nanoTime());
        context.loop().scheduleAction(PauseMeter.TICK_INTERVAL, this::measurePauses);
    }

    private void reportActivity() {
        List.copyOf(attemptsById.values())
                .forEach(attempt -> attempt.checkActivity(ACTIVITY_REPORT_INTERVAL));
        context.loop().scheduleAction(ACTIVITY_REPORT_INTERVAL, this::reportActivity);
    }

    /** The least work is lost first, and a reader that waits for a rebuild never displaces it. */
    private List<DiskMonitor.FileWriter> listFileWriters() {
        List<DiskMonitor.FileWriter> writers = new ArrayList<>(transfersById.values());
        List<TaskAttempt> newestFirst = List.copyOf(attemptsById.values()).reversed();
        newestFirst.stream().filter(TaskAttempt::isFetching).forEach(writers::add);
        newestFirst.stream().filter(attempt -> !attempt.isFetching()).forEach(writers::add);
        return writers;
    }

    public boolean hasJobs() {
        return !jobsById.isEmpty();
    }

    /**
     * Adds the jobs, the running tasks and the inventories to {@code registration}, which replaces
     * the reports that wait for relays.
     */
    public void describeState(
            Registration.Builder registration, List<CompletedStages> completedStages) {
        services.shardSender().endWaits();
        registration.addAllShardInventories(context.shards().listShards());
        registration.setShardUsage(context.shards().takeUsage());
        registration.addAllSideFileKeys(services.sideFiles().listKeys());
        List<PartitionInfo> partitions = context.partitions().listPartitions();
        // Adopted partitions belong to jobs that were started on the previous JVM only.
        Stream.concat(
                        jobsById.keySet().stream(),
                        partitions.stream().map(info -> info.getKey().getJobId()))
                .distinct()
                .forEach(registration::addJobIds);
        registration.addAllJobIds(retainedFiles.getJobIds());
        registration.setPausedMicros(pauseMeter.takePausedMicros(System.nanoTime()));
        registration.setJvmOwnerJobId(services.ownership().getOwnerJobId());
        Inventories.addPartitions(registration, partitions, completedStages);
        attemptsById.values().forEach(attempt -> registration.addTasks(attempt.describeTask()));
        jobsById.values().forEach(job -> job.getOutOfMemoryReports().describeTasks(registration));
        jobsById.values().forEach(job -> job.getEndedAttempts().describeAttempts(registration));
        deletedJobs.describeJobs(registration);
    }

    /** Reports the end of the failed attempts that {@link #describeState} has listed. */
    public void repeatFailures() {
        jobsById.values()
                .forEach(job -> job.getOutOfMemoryReports().repeatFailures(job::reportEvent));
    }

    public void applyCommands(LeaderMessage message) {
        if (message.hasStoreIdentity()) {
            services.store().setIdentity(message.getStoreIdentity());
        }
        if (!message.getStoreUri().isEmpty()) {
            context.loop()
                    .scheduleAction(JOB_START_DELAY, () -> checkStoreIfIdle(message.getStoreUri()));
        }
        endJobs(message);
        if (message.hasNextJvmOwnerJobId()) {
            services.ownership().changeOwner(message.getNextJvmOwnerJobId());
        }
        // A crash in a job's initializers counts only while one of its tasks waits for them.
        boolean loadsJobs = message.getLeaderEpoch() == 0 || !services.ownership().hasPredecessor();
        message.getStartedJobsList().forEach(start -> startJob(start, loadsJobs));
        message.getLostWorkerIdsList().forEach(context.peers()::markPeerLost);
        context.peers().connectNeighbors(message.getNeighborsList());
        for (SideFilePeers peers : message.getSideFilePeersList()) {
            peers.getPeersList().forEach(peer -> context.peers().markPeerAlive(peer.getWorkerId()));
            services.sideFiles().addPeers(peers);
        }
        for (StageKey stage : message.getPrefetchedSideFilesList()) {
            applyToJob(stage, job -> AttemptSideFiles.prefetchFiles(services, job, stage));
        }
        if (message.getForwardersCount() > 0) {
            context.peers().setForwarders(message.getForwardersList());
        }

        if (message.getLocationsCount() > 0) {
            applyLocations(message.getLocationsList());
        }
        message.getCancelledAttemptIdsList()
                .forEach(attemptId -> applyToAttempt(attemptId, TaskAttempt::cancelAttempt));
        context.partitions()
                .deletePartitions(
                        message.getDeletedPartitionsList().stream()
                                .filter(key -> !retainedFiles.getJobIds().contains(key.getJobId()))
                                .map(PartitionId::fromKey)
                                .toList());
        message.getDeletedShardsList().forEach(context.shards()::deleteStage);
        message.getBroadcastRelaysList().forEach(this::applyBroadcastRelays);
        message.getTasksList().forEach(this::startTask);
        for (AttemptRelays relays : message.getAttemptRelaysList()) {
            applyToAttempt(
                    relays.getAttemptId(),
                    attempt -> attempt.setRelaysIfAbsent(relays.getRelays()));
        }
        message.getShardOrdersList().forEach(this::applyShardOrder);
        message.getTransfersList().forEach(this::startTransfer);
        for (DependencyCheck check : message.getDependencyChecksList()) {
            Optional.ofNullable(jobsById.get(check.getJobId()))
                    .ifPresent(job -> job.checkDependencies(check));
        }
        message.getRetainedUploadsList().forEach(retainedFiles::startUpload);
        message.getSplitsList()
                .forEach(
                        split ->
                                applyToAttempt(
                                        split.getAttemptId(),
                                        attempt -> attempt.splitRange(split)));
        message.getAttemptPiecesList()
                .forEach(
                        pieces ->
                                applyToAttempt(
                                        pieces.getAttemptId(),
                                        attempt -> attempt.fetchPieces(pieces)));
        for (ScanProgress progress : message.getScanProgressList()) {
            applyToAttempt(
                    progress.getAttemptId(), attempt -> attempt.receiveScanProgress(progress));
        }
        diskMonitor.startChecks();
        for (StageKey stage : message.getReleasedInputsList()) {
            applyToJob(stage, job -> job.releaseInput(stage.getStageIndex()));
        }
    }

    private void applyToJob(StageKey stage, Consumer<WorkerJob> action) {
        WorkerJob job = jobsById.get(stage.getJobId());
        if (job != null) {
            action.accept(job);
        }
    }

    /** A worker with a job checks its access once it has loaded the job. */
    private void checkStoreIfIdle(String storeUri) {
        if (!hasJobs()) {
            services.store().checkAccess(StorageUris.joinUri(storeUri, "probe"));
        }
    }

    /** Ends every job, as the worker stops. */
    public void endAllJobs() {
        List.copyOf(jobsById.keySet()).forEach(this::endJob);
    }

    private void endJobs(LeaderMessage message) {
        for (long jobId : message.getEndedJobIdsList()) {
            message.getRetentionOrdersList().stream()
                    .filter(order -> order.getJobId() == jobId)
                    .findAny()
                    .ifPresentOrElse(
                            order -> {
                                retainedFiles.retainJob(order);
                                stopJob(jobId);
                            },
                            () -> endJob(jobId));
        }
    }

    private void endJob(long jobId) {
        retainedFiles.deleteJob(jobId);
        stopJob(jobId);
    }

    private void stopJob(long jobId) {
        context.shards().deleteJob(jobId);
        WorkerJob job = jobsById.remove(jobId);
        if (job == null) {
            return;
        }
        job.endJob();
        deletedJobs.addJob(job.getEndedAttempts());
        services.shardSender().removeJob(jobId);
        for (Map.Entry<Long, TaskAttempt> entry : Map.copyOf(attemptsById).entrySet()) {
            if (entry.getValue().getJob() == job) {
                attemptsById.remove(entry.getKey());
                entry.getValue().cancelAttempt();
            }
        }
        transfersById.values().stream()
                .filter(transfer -> transfer.getJob() == job)
                .forEach(PartitionTransfer::cancelTransfer);
        if (jobsById.isEmpty()) {
            context.peers().clearPeerHealth();
        }
    }

    private void startJob(JobStart start, boolean loadsJob) {
        long jobId = start.getDefinition().getJobId();
        if (retainedFiles.getJobIds().contains(jobId)) {
            // A recovery has lost the job's end.
            retainedFiles.deleteJob(jobId);
        }
        WorkerJob job = jobsById.get(jobId);
        if (job == null) {
            job = new WorkerJob(services, start, this::abortAttempts);
            jobsById.put(jobId, job);
            context.shards().addJob(jobId);
            if (loadsJob) {
                // A failure is reported by the first task, which loads the job again.
                job.loadJob(_ -> {});
            }
        }
        if (start.getGraph().getStagesList().stream().anyMatch(Stage::getUsesEnvironment)) {
            context.loop()
                    .runBlocking(
                            EnvironmentTools::findFault,
                            fault ->
                                    services.events()
                                            .reportEvent(
                                                    WorkerEvent.newBuilder()
                                                            .setEnvironmentFault(
                                                                    fault.orElse(""))));
        }
        if (start.hasReuseOrder()) {
            retainedFiles.reuseFiles(job, start.getReuseOrder());
        }
    }

    private void abortAttempts(WorkerJob job, TaskFailedException cause) {
        List.copyOf(attemptsById.values()).stream()
                .filter(attempt -> attempt.getJob() == job)
                .forEach(attempt -> attempt.abortWriting(cause));
    }

    private void applyLocations(List<LocationUpdate> updates) {
        for (LocationUpdate update : updates) {
            for (Peer peer : update.getPeersList()) {
                context.peers().markPeerAlive(peer.getWorkerId());
            }
            WorkerJob job = jobsById.get(update.getStage().getJobId());
            if (job != null) {
                job.getTable(update.getStage().getStageIndex()).applyUpdate(update);
            }
        }
        fetchResumption.requestRun();
    }

    /** Examines every slice that has no holder, while each rebuilt partition sends an update. */
    private void resumeFetches() {
        // A peer that is alive again can serve the fetches of any table.
        for (WorkerJob job : jobsById.values()) {
            job.getTables().forEach(LocationTable::resumeFetches);
        }
    }

    private void applyBroadcastRelays(BroadcastRelays relays) {
        relays.getPeersList().forEach(peer -> context.peers().markPeerAlive(peer.getWorkerId()));
        WorkerJob job = jobsById.get(relays.getStage().getJobId());
        if (job != null) {
            job.getTable(relays.getStage().getStageIndex())
                    .setBroadcastRelays(relays.getPeersList());
        }
    }

    private void startTask(TaskSpec spec) {
        long attemptId = spec.getAttemptId();
        WorkerJob job = jobsById.get(spec.getKey().getJobId());
        if (job == null) {
            LOG.warn("Ignoring attempt {} of an unknown job", Identifiers.formatId(attemptId));
        } else if (!attemptsById.containsKey(attemptId)) {
            TaskAttempt attempt =
                    new TaskAttempt(services, job, spec, () -> attemptsById.remove(attemptId));
            attemptsById.put(attemptId, attempt);
            markRelaysAlive(spec.getRelays());
            attempt.startAttempt();
            job.recordLoadSuspect(attempt.describeTask());
        }
    }

    private void applyShardOrder(ShardOrder order) {
        WorkerJob job =
                order.getKeysCount() == 0 ? null : jobsById.get(order.getKeys(0).getJobId());
        if (job != null) {
            markRelaysAlive(order.getRelays());
            services.shardSender().applyOrder(order, job::reportEvent);
        }
    }

    private void markRelaysAlive(Relays relays) {
        relays.getPeersList().forEach(peer -> context.peers().markPeerAlive(peer.getWorkerId()));
    }

    private void startTransfer(Transfer spec) {
        long transferId = spec.getTransferId();
        WorkerJob job = jobsById.get(spec.getKey().getJobId());
        if (job == null) {
            LOG.warn("Ignoring transfer {} of an unknown job", Identifiers.formatId(transferId));
        } else if (!transfersById.containsKey(transferId)) {
            PartitionTransfer transfer = new PartitionTransfer(services, job, spec);
            transfersById.put(transferId, transfer);
            transfer.startTransfer(() -> transfersById.remove(transferId));
        }
    }

    /** Does nothing if the attempt has ended, which the leader will hear of. */
    private void applyToAttempt(long attemptId, Consumer<TaskAttempt> action) {
        TaskAttempt attempt = attemptsById.get(attemptId);
        if (attempt != null) {
            action.accept(attempt);
        }
    }
}
