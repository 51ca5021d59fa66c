package io.spotline.coordinator.leader;

import io.spotline.coordinator.cache.CacheWriter;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.metadata.RecordRelocator;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.publication.JobPublisher;
import io.spotline.coordinator.publication.OutputFinder;
import io.spotline.coordinator.tenure.DecisionWriter;
import io.spotline.coordinator.tenure.Futures;
import io.spotline.coordinator.tenure.LeaderClock;
import io.spotline.coordinator.tenure.RecordAppender;
import io.spotline.coordinator.tenure.RecordFeed;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.StatePosition;
import io.spotline.protocol.message.StateRecord;
import io.spotline.protocol.message.StoreIdentity;
import io.spotline.protocol.message.WorkerReport;
import io.spotline.protocol.transport.CompletedStageIndexes;
import io.spotline.protocol.transport.ControlConnection;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerCommand;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.scheduler.SchedulerEvent;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that owns the scheduler. All methods but {@link #runLoop} only queue an action. */
final class SchedulerLoop {
    private static final Logger LOG = LoggerFactory.getLogger(SchedulerLoop.class);
    // Bounds the delay of a scheduling pass when a thousand workers register at once.
    private static final int MAX_BATCH_SIZE = 1024;

    private final Scheduler scheduler;
    private final SchedulerConfig config;
    private final MetadataState state;
    private final String storeUri;
    private final StoreIdentity storeIdentity;
    private final long tenureId;
    private final LeaderClock clock;
    private final RecordAppender appender;
    private final JobPublisher publisher;
    private final OutputFinder outputFinder;
    private final CacheWriter cacheWriter;
    private final RecordFeed feed;
    private final CompletedStageIndexes completedStages = new CompletedStageIndexes();

    private final BlockingQueue<Runnable> actions = new LinkedBlockingQueue<>();
    private final Map<Long, ControlConnection<LeaderMessage>> connectionsByWorkerId =
            new HashMap<>();
    private final Map<Long, Long> sentSequencesByWorkerId = new HashMap<>();
    private final Set<Runnable> queryCancellations = ConcurrentHashMap.newKeySet();
    private final Set<Long> respondedWorkerIds = ConcurrentHashMap.newKeySet();
    private volatile boolean isStopped;

    SchedulerLoop(
            Scheduler scheduler,
            SchedulerConfig config,
            MetadataState state,
            LeaderClock clock,
            RecordAppender appender,
            DecisionWriter decisions,
            JobPublisher publisher,
            OutputFinder outputFinder,
            CacheWriter cacheWriter,
            StoreLayout layout,
            Set<Long> excludedJobIds) {
        this.publisher = publisher;
        this.outputFinder = outputFinder;
        this.cacheWriter = cacheWriter;
        storeUri = layout.storeUri();
        storeIdentity = decisions.getStoreIdentity();
        this.scheduler = scheduler;
        this.config = config;
        this.state = state;
        tenureId = state.getPosition().getTenureId();
        this.clock = clock;
        this.appender = appender;
        RecordRelocator relocator = new RecordRelocator(layout);
        feed =
                new RecordFeed(
                        decisions,
                        record -> {
                            if (record.hasJobEnded()
                                    || record.hasDataReleased()
                                    || !excludedJobIds.contains(record.getJobId())) {
                                handleEvent(
                                        new SchedulerEvent.RecordCommitted(
                                                relocator.relocateRecord(record)));
                            }
                            completedStages.addRecord(record);
                        });
        // runLoop delivers at least these records before the first registration.
        state.getRecordsAfter(0).forEach(record -> completedStages.addRecord(record.getRecord()));
    }

    LeaderMessage getInvitation() {
        return LeaderMessage.newBuilder()
                .setInvitationEpoch(config.leaderEpoch())
                .setRelease(Releases.CURRENT)
                .addAllCompletedStages(completedStages.listStages())
                .build();
    }

    boolean isStopped() {
        return isStopped;
    }

    long getLeaderEpoch() {
        return config.leaderEpoch();
    }

    /**
     * Runs until it is interrupted or the scheduler throws. Empties {@code retainedRecords}, which
     * would otherwise outlive their jobs.
     */
    void runLoop(List<StateRecord> retainedRecords) throws InterruptedException {
        List<Runnable> batch = new ArrayList<>();
        try {
            feed.deliverRecords(retainedRecords);
            retainedRecords.clear();
            PauseDetector pauses = new PauseDetector();
            boolean hasSkippedPass = false;
            while (true) {
                deliverResponses();
                long nowMicros = clock.getNowMicros();
                // A pause during the batch skips one pass, so a slow leader still schedules.
                hasSkippedPass = !hasSkippedPass && pauses.computeReadDelay().isPositive();
                if (!hasSkippedPass) {
                    LocationEncoder encoder = new LocationEncoder();
                    for (SchedulerCommand command : scheduler.schedule(nowMicros)) {
                        executeCommand(command, encoder);
                    }
                }
                Runnable first = actions.poll(config.tickMicros(), TimeUnit.MICROSECONDS);
                if (first != null) {
                    batch.add(first);
                }
                Duration readDelay = pauses.computeReadDelay();
                if (readDelay.isPositive()) {
                    Thread.sleep(readDelay);
                }
                pauses.restartMeasurement();
                actions.drainTo(batch, MAX_BATCH_SIZE);
                batch.forEach(Runnable::run);
                batch.clear();
            }
        } finally {
            isStopped = true;
            queryCancellations.forEach(Runnable::run);
        }
    }

    private void deliverResponses() {
        for (var workerIds = respondedWorkerIds.iterator(); workerIds.hasNext(); ) {
            long workerId = workerIds.next();
            workerIds.remove();
            handleEvent(new SchedulerEvent.WorkerResponded(workerId));
        }
    }

    private void executeCommand(SchedulerCommand command, LocationEncoder encoder) {
        switch (command) {
            case SchedulerCommand.SendMessage(long workerId, var message, boolean isUrgent) -> {
                ControlConnection<LeaderMessage> connection = connectionsByWorkerId.get(workerId);
                if (connection != null) {
                    LeaderMessage encodedMessage =
                            encoder.encodeLocations(addResolvedPosition(workerId, message));
                    if (isUrgent) {
                        connection.sendMessage(encodedMessage);
                    } else {
                        connection.deferMessage(encodedMessage);
                    }
                }
            }
            case SchedulerCommand.ProposeRecords(var records) -> proposeRecords(records);
            case SchedulerCommand.SaveEntry save -> cacheWriter.startSave(save);
            case SchedulerCommand.CopyHits copy ->
                    publisher.startCopies(copy.job(), copy.branchIndexes());
            case SchedulerCommand.DiscardEntry discard -> cacheWriter.startDiscard(discard);
            case SchedulerCommand.LogMessage(long jobId, String message) ->
                    appender.proposeLogMessage(jobId, message);
        }
    }

    /** A commit or a failure is proposed later, once the output has been checked. */
    private void proposeRecords(List<MetadataRecord> records) {
        appender.proposeRecords(
                records.stream()
                        .filter(record -> !record.hasCommitDecided() && !record.hasJobEnded())
                        .toList());
        records.stream().filter(MetadataRecord::hasJobEnded).forEach(outputFinder::proposeEnd);
        records.stream().filter(MetadataRecord::hasCommitDecided).forEach(publisher::startDecision);
    }

    /** Tells a worker from which records its next work derives, if that has changed. */
    private LeaderMessage addResolvedPosition(long workerId, LeaderMessage message) {
        long sequence = feed.getResolvedSequence();
        if (message.getTasksCount() + message.getTransfersCount() == 0
                || Objects.equals(sentSequencesByWorkerId.put(workerId, sequence), sequence)) {
            return message;
        }
        return message.toBuilder()
                .setResolvedPosition(
                        StatePosition.newBuilder().setTenureId(tenureId).setSequence(sequence))
                .build();
    }

    private void handleEvent(SchedulerEvent event) {
        scheduler.handleEvent(clock.getNowMicros(), event);
    }

    /** Call after a commit, and without records after an append to the decision log. */
    void postRecords(List<StateRecord> records) {
        actions.add(() -> feed.deliverRecords(records));
    }

    void postEvent(SchedulerEvent event) {
        actions.add(() -> handleEvent(event));
    }

    void postRegistration(ControlConnection<LeaderMessage> connection, Registration registration) {
        actions.add(() -> registerWorker(connection, registration));
    }

    private void registerWorker(
            ControlConnection<LeaderMessage> connection, Registration registration) {
        long workerId = registration.getPeer().getWorkerId();
        LeaderMessage.Builder firstMessage =
                LeaderMessage.newBuilder()
                        .setLeaderEpoch(config.leaderEpoch())
                        .setStoreUri(storeUri)
                        .setStoreIdentity(storeIdentity);
        if (registration.getJobIdsCount() > 0
                && !state.containsPosition(registration.getResolvedPosition())) {
            // A recovery or a quorum with outdated disks has lost digests from which the worker's
            // partitions may derive. It deletes its jobs and their position, and registers again.
            LOG.warn(
                    "worker {} holds results of metadata that was lost",
                    Identifiers.formatId(workerId));
            handleEvent(new SchedulerEvent.ResultsDiscarded(registration));
            firstMessage.setResolvedPosition(StatePosition.getDefaultInstance());
            connection.sendMessage(
                    firstMessage.addAllEndedJobIds(registration.getJobIdsList()).build());
            connection.close();
            return;
        }
        ControlConnection<LeaderMessage> superseded =
                connectionsByWorkerId.put(workerId, connection);
        if (superseded != null) {
            superseded.close();
        }
        sentSequencesByWorkerId.remove(workerId);
        connection.sendMessage(firstMessage.build());
        handleEvent(new SchedulerEvent.WorkerRegistered(registration));
    }

    /** Call for each message of a worker. It starts no scheduling pass. */
    void postResponse(long workerId) {
        respondedWorkerIds.add(workerId);
    }

    void postReport(
            ControlConnection<LeaderMessage> connection, long workerId, WorkerReport report) {
        actions.add(
                () -> {
                    if (connection.equals(connectionsByWorkerId.get(workerId))) {
                        handleEvent(new SchedulerEvent.WorkerReported(workerId, report));
                    }
                });
    }

    void postDisconnection(ControlConnection<LeaderMessage> connection, long workerId) {
        actions.add(
                () -> {
                    if (connectionsByWorkerId.remove(workerId, connection)) {
                        sentSequencesByWorkerId.remove(workerId);
                        handleEvent(new SchedulerEvent.WorkerLost(workerId));
                    }
                });
    }

    /** Ends the scheduler's wait for a worker that is gone, unless it has registered. */
    void postStandbyLoss(long workerId) {
        actions.add(
                () -> {
                    if (!connectionsByWorkerId.containsKey(workerId)) {
                        handleEvent(new SchedulerEvent.WorkerLost(workerId));
                    }
                });
    }

    /**
     * Applies {@code query} to the scheduler and the current time, after all records that have been
     * committed. Returns {@code fallback} if the loop has stopped.
     */
    <T> T queryScheduler(BiFunction<Scheduler, Long, T> query, T fallback)
            throws IOException, InterruptedException {
        CompletableFuture<T> result = new CompletableFuture<>();
        Runnable cancellation = () -> result.complete(fallback);
        queryCancellations.add(cancellation);
        try {
            if (isStopped) {
                return fallback;
            }
            // The caller may have seen a submission logged before the writer has posted that.
            actions.add(feed::releaseLoggedRecords);
            actions.add(() -> result.complete(query.apply(scheduler, clock.getNowMicros())));
            return Futures.awaitResult(result);
        } finally {
            queryCancellations.remove(cancellation);
        }
    }
}
