package io.spotline.testbed.simulation;

import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.tenure.RecordFeed;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.CompletedStages;
import io.spotline.protocol.message.FleetOrders;
import io.spotline.protocol.message.FleetReport;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.protocol.message.StateCommand;
import io.spotline.protocol.message.StateRecord;
import io.spotline.protocol.message.WorkerReport;
import io.spotline.protocol.transport.Inventories;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerCommand;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.scheduler.SchedulerEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The coordinator group: connections, replication, publication and failover around a scheduler. */
final class SimulatedLeader {
    /** The wall-clock time of simulated time 0. */
    private static final long EPOCH_MICROS = 1_800_000_000_000_000L;

    private static final double MIN_TICK_SECONDS = 0.1;
    private static final double ACCOUNTING_INTERVAL_SECONDS = 5;
    private static final int PUBLICATION_REQUEST_COUNT = 2;

    private final MetadataState metadata = new MetadataState();

    private final SimulatedCluster cluster;
    private final EventQueue clock;
    private final Function<SchedulerConfig, Scheduler> schedulerFactory;
    private final long tickMicros;
    private final Map<Long, Connection> connections = new LinkedHashMap<>();
    private final Deque<List<MetadataRecord>> uncommittedProposals = new ArrayDeque<>();
    private final List<Runnable> requestsAwaitingLeader = new ArrayList<>();
    private final List<Long> exitedWorkerIds = new ArrayList<>();
    private @Nullable Scheduler scheduler;
    private @Nullable RecordFeed feed;
    private List<CompletedStages> completedStages = List.of();
    private long leaderEpoch;
    private long lastScheduleMicros;
    private boolean hasNewEvents;

    SimulatedLeader(
            SimulatedCluster cluster, Function<SchedulerConfig, Scheduler> schedulerFactory) {
        this.cluster = cluster;
        this.schedulerFactory = schedulerFactory;
        clock = cluster.clock;

        tickMicros =
                EventQueue.toMicros(Math.max(MIN_TICK_SECONDS, cluster.control.quantumSeconds()));
    }

    boolean isElected() {
        return scheduler != null;
    }

    FleetOrders exchangeFleetReport(FleetReport report) {
        return scheduler == null
                ? FleetOrders.getDefaultInstance()
                : scheduler.exchangeFleetReport(report, getEpochMicros());
    }

    /** Returns the stages that the latest leader's invitation lists. */
    List<CompletedStages> getCompletedStages() {
        return completedStages;
    }

    /** Returns the latest committed revocation statistics. */
    RevocationStatistics getStatistics() {
        return metadata.getClusterRecords().stream()
                .filter(MetadataRecord::hasStatistics)
                .map(MetadataRecord::getStatistics)
                .findFirst()
                .orElse(RevocationStatistics.getDefaultInstance());
    }

    /** Returns the number of registered workers that do not drain. */
    long countActiveWorkers() {
        return scheduler == null
                ? 0
                : scheduler.createWorkerStatuses(getEpochMicros()).stream()
                        .filter(status -> !status.getDraining())
                        .count();
    }

    int getConnectionCount() {
        return connections.size();
    }

    Optional<JobReport> createJobReport(SimulatedJob job) {
        return scheduler == null || job.hasEnded()
                ? Optional.empty()
                : scheduler.createJobReport(job.jobId, getEpochMicros());
    }

    void electLeader() {
        scheduler =
                schedulerFactory.apply(
                        new SchedulerConfig(
                                ++leaderEpoch,
                                0,
                                1,
                                EventQueue.toMicros(cluster.control.registrationGraceSeconds()),
                                tickMicros,
                                EventQueue.toMicros(ACCOUNTING_INTERVAL_SECONDS),
                                cluster.fleet.autoscaling(),
                                cluster.sampling.factor(),
                                SchedulerConfig.DEFAULT_MAX_LOADED_PARTITION_COUNT));
        cluster.checker.recordElection();
        cluster.pieceChecker.recordElection();
        lastScheduleMicros = clock.getNowMicros() - tickMicros;
        List<StateRecord> retainedRecords = metadata.getRecordsAfter(0);
        completedStages =
                Inventories.listCompletedStages(
                        retainedRecords.stream().map(StateRecord::getRecord).toList());
        feed = new RecordFeed(new SimulatedDecisionLog(), this::deliverRecord);
        feed.deliverRecords(retainedRecords);
        if (!cluster.store.isReachable()) {
            recordStoreReachability();
        }
        exitedWorkerIds.forEach(workerId -> deliverEvent(new SchedulerEvent.WorkerLost(workerId)));
        requestsAwaitingLeader.forEach(Runnable::run);
        requestsAwaitingLeader.clear();
    }

    /** A random prefix of the uncommitted proposals survives; the others are lost. */
    void killLeader() {
        if (scheduler == null) {
            return;
        }
        scheduler = null;
        feed = null;
        cluster.timeline.writeLine("leader killed");
        int survivorCount = cluster.random.nextInt(uncommittedProposals.size() + 1);
        uncommittedProposals.stream()
                .limit(survivorCount)
                .flatMap(List::stream)
                .forEach(this::commitRecord);
        uncommittedProposals.clear();
        connections.values().forEach(connection -> connection.worker.handleClosure(connection));
        connections.clear();
        clock.scheduleAfter(cluster.control.electionSeconds(), this::electLeader);
    }

    /** Every coordinator has a standby connection to the worker, so a later leader knows too. */
    void recordWorkerExit(long workerId) {
        exitedWorkerIds.add(workerId);
        if (!connections.containsKey(workerId)) {
            deliverEvent(new SchedulerEvent.WorkerLost(workerId));
        }
    }

    /** Commits a client's record as soon as there is a leader. */
    void submitRecord(MetadataRecord.Builder record) {
        runWhenElected(() -> commitRecord(record.setTimeMicros(getEpochMicros()).build()));
    }

    void cancelJob(SimulatedJob job) {
        runWhenElected(() -> proposeJobEnd(job, JobStates.CANCELLED));
    }

    void recordStoreReachability() {
        deliverEvent(new SchedulerEvent.StoreReachabilityChanged(cluster.store.isReachable()));
    }

    void receiveRegistration(Connection connection, Registration registration) {
        SimulatedWorker worker = connection.worker;
        if (scheduler == null || !worker.isResponsive()) {
            worker.handleClosure(connection);
        } else if (worker.usesConnection(connection)) {
            connections.put(worker.workerId, connection);
            deliverEvent(new SchedulerEvent.WorkerRegistered(registration));
        }
    }

    void receiveReport(Connection connection, WorkerReport report) {
        long workerId = connection.worker.workerId;
        if (connection.equals(connections.get(workerId))) {
            cluster.checker.recordReport(connection.worker);
            deliverEvent(new SchedulerEvent.WorkerReported(workerId, report));
        }
    }

    void closeConnection(Connection connection) {
        if (connections.remove(connection.worker.workerId, connection)) {
            deliverEvent(new SchedulerEvent.WorkerLost(connection.worker.workerId));
            connection.worker.handleClosure(connection);
        }
    }

    /** Runs the scheduler if it has new events, or if its tick would otherwise be exceeded. */
    void runScheduler() {
        long nextQuantumMicros =
                clock.getNowMicros() + EventQueue.toMicros(cluster.control.quantumSeconds());
        if (scheduler == null
                || (!hasNewEvents && nextQuantumMicros - lastScheduleMicros <= tickMicros)) {
            return;
        }
        hasNewEvents = false;
        lastScheduleMicros = clock.getNowMicros();
        for (SchedulerCommand command : scheduler.schedule(getEpochMicros())) {
            switch (command) {
                case SchedulerCommand.SendMessage send ->
                        sendMessage(send.workerId(), send.message());
                case SchedulerCommand.ProposeRecords proposal -> proposeRecords(proposal.records());
                case SchedulerCommand.SaveEntry _,
                        SchedulerCommand.CopyHits _,
                        SchedulerCommand.DiscardEntry _ ->
                        throw new IllegalStateException("a simulated job has no cache");
                case SchedulerCommand.LogMessage line ->
                        cluster.timeline.writeLine("scheduler: " + line.message());
            }
        }
        cluster.pieceChecker.checkDeletions();
    }

    private long getEpochMicros() {
        return EPOCH_MICROS + clock.getNowMicros();
    }

    private void runWhenElected(Runnable request) {
        if (scheduler == null) {
            requestsAwaitingLeader.add(request);
        } else {
            request.run();
        }
    }

    /** Runs {@code action} after {@code delaySeconds} unless the current leader dies first. */
    private void scheduleInEpoch(double delaySeconds, Runnable action) {
        long startEpoch = leaderEpoch;
        clock.scheduleAfter(
                delaySeconds,
                () -> {
                    if (scheduler != null && leaderEpoch == startEpoch) {
                        action.run();
                    }
                });
    }

    private void scheduleAfterStoreWrite(double delaySeconds, Runnable action) {
        scheduleInEpoch(
                delaySeconds,
                () -> {
                    if (cluster.store.isReachable()) {
                        action.run();
                    } else {
                        scheduleAfterStoreWrite(1, action);
                    }
                });
    }

    private void sendMessage(long workerId, LeaderMessage message) {
        cluster.checker.checkMessage(message);
        cluster.pieceChecker.checkMessage(workerId, message);
        cluster.timeline.recordMessage(workerId, message);
        Connection connection = connections.get(workerId);
        if (connection == null) {
            throw new InvariantViolationException(
                    "a message was sent to worker %d, which is not registered".formatted(workerId));
        }
        if (!cluster.hasPrivateTables && !connection.worker.isResponsive()) {
            // Applied now, a shared table ignores these updates when a paused worker resumes.
            for (LocationUpdate update : message.getLocationsList()) {
                cluster.getStage(update.getStage())
                        .tables
                        .forEach(table -> table.applyUpdate(update));
            }
        }
        connection.transmit(() -> connection.worker.receiveMessage(connection, message));
    }

    private void proposeRecords(List<MetadataRecord> records) {
        uncommittedProposals.add(records);
        scheduleInEpoch(
                cluster.control.commitSeconds(),
                () -> uncommittedProposals.remove().forEach(this::commitRecord));
    }

    private void commitRecord(MetadataRecord record) {
        long baseSequence = metadata.getPosition().getSequence();
        metadata.applyCommand(
                StateCommand.newBuilder()
                        .addRecords(StateRecord.newBuilder().setRecord(record))
                        .build());
        List<StateRecord> acceptedRecords = metadata.getRecordsAfter(baseSequence);
        if (!acceptedRecords.isEmpty() && record.getJobId() != 0) {
            SimulatedJob job = cluster.getJob(record.getJobId());
            cluster.checker.checkRecord(job, record);
            job.applyRecord(record, cluster.meter);
            cluster.timeline.recordCommit(record);
            if (record.hasJobEnded()) {
                cluster.unfinishedJobCount--;
            }
        }
        if (feed != null) {
            feed.deliverRecords(acceptedRecords);
        }
    }

    private void deliverRecord(MetadataRecord record) {
        deliverEvent(new SchedulerEvent.RecordCommitted(record));
        if (record.hasCheckpointSaved()) {
            int stageIndex = record.getCheckpointSaved().getStageIndex();
            cluster.getJob(record.getJobId()).getStage(stageIndex).isCheckpointDelivered = true;
        } else if (record.hasCommitDecided()) {
            scheduleAfterStoreWrite(
                    PUBLICATION_REQUEST_COUNT * cluster.store.profile.latencySeconds(),
                    () -> proposeJobEnd(cluster.getJob(record.getJobId()), JobStates.COMPLETED));
        }
    }

    private void proposeJobEnd(SimulatedJob job, String state) {
        Optional<JobReport> report = createJobReport(job);
        if (report.isPresent()) {
            proposeRecords(
                    List.of(
                            MetadataRecord.newBuilder()
                                    .setJobId(job.jobId)
                                    .setTimeMicros(getEpochMicros())
                                    .setJobEnded(report.get().toBuilder().setState(state))
                                    .build()));
        }
    }

    private void deliverEvent(SchedulerEvent event) {
        if (scheduler != null) {
            hasNewEvents = true;
            cluster.timeline.recordEvent(event);
            cluster.pieceChecker.recordEvent(event);
            scheduler.handleEvent(getEpochMicros(), event);
        }
    }

    /** The decision log of one leader term, which starts with all committed records logged. */
    private final class SimulatedDecisionLog implements RecordFeed.DecisionFlusher {
        private long loggedSequence = metadata.getPosition().getSequence();

        @Override
        public long getLoggedSequence() {
            return loggedSequence;
        }

        @Override
        public void requestFlush() {
            long sequence = metadata.getPosition().getSequence();
            scheduleAfterStoreWrite(
                    cluster.control.decisionLogSeconds() * cluster.random.nextDouble(),
                    () -> {
                        loggedSequence = Math.max(loggedSequence, sequence);
                        Objects.requireNonNull(feed).releaseLoggedRecords();
                    });
        }

        /** Has no effect, because the recovery from a lost quorum is not simulated. */
        @Override
        public void requestDeferredFlush(long sequence) {}
    }
}
