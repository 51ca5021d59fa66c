package io.spotline.testbed.simulation;

import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RevocationNotice;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.message.WorkerReport;
import io.spotline.protocol.transport.Inventories;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One worker process: its lifecycle, its connection and its handling of the leader's messages. */
final class SimulatedWorker {

    final long workerId;
    final int slotIndex;
    final WorkerMachine machine;
    final SimulatedHealth health;
    final WorkerDisk disk;
    final WorkerInputs inputs;
    final WorkerShards shards;
    final ShardSender shardSender;
    final TaskRunner tasks;
    final TransferRunner transfers;

    private final SimulatedCluster cluster;
    private final long startMicros;
    private final Set<SimulatedJob> startedJobs = new LinkedHashSet<>();
    private final Set<SimulatedWorker> unreachablePeers = new HashSet<>();
    private final List<WorkerEvent> unsentEvents = new ArrayList<>();
    private final List<Runnable> actionsAfterPause = new ArrayList<>();
    private @Nullable Connection connection;
    private boolean isAlive = true;
    private boolean isPaused;

    private boolean isDraining;
    private long revocationMicros;
    private long silenceStartMicros;
    private long pauseStartMicros;
    private long totalPauseMicros;
    private long leaderEpoch;

    SimulatedWorker(SimulatedCluster cluster, long workerId, int slotIndex, boolean isReplacement) {
        this.cluster = cluster;
        this.workerId = workerId;
        this.slotIndex = slotIndex;
        startMicros = cluster.clock.getNowMicros();
        double coldStartSeconds = isReplacement ? cluster.fleet.coldStartSeconds() : 0;
        machine = new WorkerMachine(cluster, this, coldStartSeconds);
        health = new SimulatedHealth(cluster, this);
        disk = new WorkerDisk(this, cluster.fleet.diskBudgetBytes(), cluster.meter);
        inputs = new WorkerInputs(cluster, this);
        shards = new WorkerShards(this);
        shardSender = new ShardSender(cluster, this);
        tasks =
                new TaskRunner(
                        cluster,
                        this,
                        isReplacement ? cluster.fleet.warmupSeconds() : 0,
                        coldStartSeconds);
        transfers = new TransferRunner(cluster, this);
    }

    static String formatPool(int poolIndex) {
        return poolIndex == FleetProfile.ON_DEMAND_POOL_INDEX
                ? "on-demand"
                : Integer.toString(poolIndex);
    }

    int getPoolIndex() {
        return cluster.fleet.getPoolIndex(slotIndex);
    }

    boolean isAlive() {
        return isAlive;
    }

    boolean isDraining() {
        return isDraining;
    }

    boolean isResponsive() {
        return isAlive && !isPaused;
    }

    Set<SimulatedJob> getJobs() {
        return Collections.unmodifiableSet(startedJobs);
    }

    boolean isIdleAndEmpty() {
        return startedJobs.isEmpty() && disk.getUsedBytes() == 0 && disk.getReplicas().isEmpty();
    }

    /** Returns the time since the worker's start, without its pauses. */
    double getResponsiveSeconds() {
        long endMicros = isPaused ? pauseStartMicros : cluster.clock.getNowMicros();
        return (endMicros - startMicros - totalPauseMicros) / 1e6;
    }

    double getSilentSeconds() {
        return isResponsive() ? 0 : (cluster.clock.getNowMicros() - silenceStartMicros) / 1e6;
    }

    boolean canReach(SimulatedWorker peer) {
        return peer.isResponsive()
                && (unreachablePeers.isEmpty() || !unreachablePeers.contains(peer));
    }

    /** Makes this worker's requests to {@code peer} fail for {@code durationSeconds}. */
    void blockPeer(SimulatedWorker peer, double durationSeconds) {
        unreachablePeers.add(peer);
        inputs.refreshTables();
        scheduleAfter(
                durationSeconds,
                () -> {
                    unreachablePeers.remove(peer);
                    inputs.refreshTables();
                });
    }

    /** Runs {@code action} now, at the end of the current pause, or never if the worker is dead. */
    void runWhenResponsive(Runnable action) {
        if (isResponsive()) {
            action.run();
        } else if (isAlive) {
            actionsAfterPause.add(action);
        }
    }

    /** Runs {@code action} after the worker has been responsive for {@code delaySeconds}. */
    void scheduleAfter(double delaySeconds, Runnable action) {
        long startPauseMicros = totalPauseMicros;
        Runnable onTimer =
                () -> {
                    if (totalPauseMicros == startPauseMicros) {
                        action.run();
                    } else {
                        double pauseSeconds = (totalPauseMicros - startPauseMicros) / 1e6;
                        scheduleAfter(Math.min(delaySeconds, pauseSeconds), action);
                    }
                };
        cluster.clock.scheduleAfter(delaySeconds, () -> runWhenResponsive(onTimer));
    }

    void pauseProcess(double durationSeconds) {
        if (!isResponsive()) {
            return;
        }
        isPaused = true;
        pauseStartMicros = cluster.clock.getNowMicros();
        silenceStartMicros = cluster.clock.getNowMicros();
        disk.refreshAvailability();
        if (durationSeconds >= cluster.control.detectionSeconds()) {
            closeAtLeaderAfter(cluster.control.detectionSeconds());
        }
        cluster.clock.scheduleAfter(durationSeconds, this::resumeProcess);
    }

    /** The leader notices the end of the process after {@code detectionSeconds}. */
    void stopProcess(double detectionSeconds) {
        if (!isAlive) {
            return;
        }
        isAlive = false;
        silenceStartMicros = cluster.clock.getNowMicros();
        cluster.meter.recordWorkerCountChange(getPoolIndex(), -1);
        endJobs(_ -> true);
        unsentEvents.clear();
        closeAtLeaderAfter(detectionSeconds);
        cluster.clock.scheduleAfter(
                detectionSeconds, () -> cluster.leader.recordWorkerExit(workerId));
    }

    void receiveNotice(double noticeSeconds) {
        isDraining = true;
        revocationMicros = cluster.clock.getNowMicros() + EventQueue.toMicros(noticeSeconds);
        runWhenResponsive(() -> reportEvent(WorkerEvent.newBuilder().setNotice(createNotice())));
    }

    /**
     * Returns the file of {@code partition}. Reports an absent or corrupt one, and returns null.
     */
    WorkerDisk.@Nullable Replica readReplica(SimulatedPartition partition) {
        WorkerDisk.Replica replica = disk.findReplica(partition);
        if (replica != null && !replica.isCorrupt) {
            return replica;
        }
        disk.removeReplica(partition);
        reportEvent(WorkerEvent.newBuilder().setCorruptPartition(partition.createKey()));
        return null;
    }

    /** Like {@link #readReplica(SimulatedPartition)}, and drops a file with another digest. */
    WorkerDisk.@Nullable Replica readReplica(SimulatedPartition partition, long digest) {
        WorkerDisk.Replica replica = disk.findReplica(partition);
        if (replica != null && replica.content.digest() != digest) {
            disk.removeReplica(partition);
        }
        return readReplica(partition);
    }

    void reportEvent(WorkerEvent.Builder event) {
        if (connection != null) {
            if (unsentEvents.isEmpty()) {
                cluster.workersWithEvents.add(this);
            }
            unsentEvents.add(event.build());
            cluster.checker.recordEvent(unsentEvents.getLast());
        }
    }

    void sendEvents() {
        Connection currentConnection = connection;
        if (currentConnection != null && !unsentEvents.isEmpty()) {
            WorkerReport report = WorkerReport.newBuilder().addAllEvents(unsentEvents).build();
            unsentEvents.clear();
            currentConnection.transmit(
                    () -> cluster.leader.receiveReport(currentConnection, report));
        }
    }

    /** Replaces the connection, if any, by a new one that starts with a registration. */
    void connectToLeader() {
        closeAtLeaderAfter(cluster.control.detectionSeconds());
        double delaySeconds = cluster.control.messageSeconds() * cluster.random.nextDouble();
        Connection newConnection = new Connection(this, cluster.clock, delaySeconds);
        connection = newConnection;
        unsentEvents.clear();

        Registration registration = createRegistration();
        newConnection.transmit(
                () -> cluster.leader.receiveRegistration(newConnection, registration));
        health.startReports();
    }

    /** Reconnects after a random delay, unless {@code closedConnection} was already replaced. */
    void handleClosure(Connection closedConnection) {
        scheduleAfter(
                Math.max(cluster.control.electionSeconds(), cluster.control.quantumSeconds())
                        * cluster.random.nextDouble(0.1, 1),
                () -> {
                    if (closedConnection.equals(connection)) {
                        connectToLeader();
                    }
                });
    }

    boolean usesConnection(Connection candidate) {
        return candidate.equals(connection);
    }

    void closeAtLeaderAfter(double delaySeconds) {
        Connection currentConnection = connection;
        if (currentConnection != null) {
            Runnable closure = () -> cluster.leader.closeConnection(currentConnection);
            cluster.clock.scheduleAfter(delaySeconds, () -> currentConnection.transmit(closure));
        }
    }

    void receiveMessage(Connection sourceConnection, LeaderMessage message) {
        if (!isResponsive()) {
            runWhenResponsive(() -> receiveMessage(sourceConnection, message));
        } else if (usesConnection(sourceConnection)) {
            applyMessage(message);
        }
    }

    @Override
    public String toString() {
        return "worker " + workerId;
    }

    private void applyMessage(LeaderMessage message) {
        leaderEpoch = Math.max(leaderEpoch, message.getLeaderEpoch());
        if (message.getEndedJobIdsCount() > 0) {
            endJobs(job -> message.getEndedJobIdsList().contains(job.jobId));
        }
        for (JobStart start : message.getStartedJobsList()) {
            startedJobs.add(cluster.getJob(start.getDefinition().getJobId()));
        }
        message.getLostWorkerIdsList().forEach(inputs::avoidPeer);
        message.getLocationsList().forEach(inputs::applyUpdate);
        message.getBroadcastRelaysList().forEach(inputs::setBroadcastRelays);
        message.getCancelledAttemptIdsList().forEach(tasks::cancelAttempt);
        for (PartitionKey key : message.getDeletedPartitionsList()) {
            disk.removeReplica(cluster.getPartition(key));
        }
        for (StageKey key : message.getDeletedShardsList()) {
            shards.deleteStages(cluster.getStage(key)::equals);
        }
        for (TaskSpec spec : message.getTasksList()) {
            tasks.startAttempt(
                    spec, getPartitionOfStartedJob(spec.getKey().toBuilder().clearRunId().build()));
        }
        for (Transfer transfer : message.getTransfersList()) {
            transfers.startTransfer(transfer, getPartitionOfStartedJob(transfer.getKey()));
        }
        message.getAttemptRelaysList().forEach(tasks::setRelaysIfAbsent);
        message.getSplitsList().forEach(tasks::splitRange);
        message.getAttemptPiecesList().forEach(tasks::fetchPieces);
        message.getShardOrdersList().forEach(shardSender::sendOrderedShards);
        for (StageKey key : message.getReleasedInputsList()) {
            inputs.releaseStages(cluster.getStage(key)::equals);
            tasks.checkLocationTables();
        }
        if (message.getProbeSpeed()) {
            health.startSpeedProbe();
        }
        message.getLinkProbesList().forEach(health::startLinkProbe);
        if (message.getReleased()) {
            if (!isDraining && !cluster.fleet.autoscaling().isEnabled()) {
                throw new InvariantViolationException(
                        "%s was released without a notice".formatted(this));
            }
            stopProcess(0);
        }
    }

    private SimulatedPartition getPartitionOfStartedJob(PartitionKey key) {
        SimulatedPartition partition = cluster.getPartition(key);
        if (!startedJobs.contains(partition.stage.job)) {
            throw new InvariantViolationException(
                    "%s received a task or transfer for %s before JobStart"
                            .formatted(this, partition));
        }
        return partition;
    }

    private void endJobs(Predicate<SimulatedJob> jobFilter) {
        tasks.discardAttempts(jobFilter);
        transfers.discardTransfers(jobFilter);
        shards.deleteStages(stage -> jobFilter.test(stage.job));
        inputs.releaseStages(stage -> jobFilter.test(stage.job));
        disk.removeReplicas(jobFilter);
        startedJobs.removeIf(jobFilter);
    }

    private void resumeProcess() {
        isPaused = false;
        totalPauseMicros += cluster.clock.getNowMicros() - pauseStartMicros;
        disk.refreshAvailability();
        List<Runnable> actions = List.copyOf(actionsAfterPause);
        actionsAfterPause.clear();
        actions.forEach(this::runWhenResponsive);
    }

    private RevocationNotice createNotice() {
        return RevocationNotice.newBuilder()
                .setRemainingMicros(Math.max(1, revocationMicros - cluster.clock.getNowMicros()))
                .build();
    }

    private Registration createRegistration() {
        Registration.Builder registration =
                Registration.newBuilder()
                        .setPeer(
                                Peer.newBuilder()
                                        .setWorkerId(workerId)
                                        .setHost("slot-" + slotIndex)
                                        .setPort(1))
                        .setPool(formatPool(getPoolIndex()))
                        .setSlotCount(cluster.fleet.slotCount())
                        .setDiskBudgetBytes((long) cluster.fleet.diskBudgetBytes())
                        .setUptimeMicros(cluster.clock.getNowMicros() - startMicros)
                        .setLeaderEpoch(leaderEpoch);
        Inventories.addPartitions(
                registration,
                disk.getReplicas().stream()
                        .map(replica -> replica.content.createInfo(replica.objectId))
                        .toList(),
                cluster.leader.getCompletedStages());
        for (TaskAttempt attempt : tasks.getAttempts()) {
            registration.addTasks(attempt.describeTask(cluster.clock.getNowMicros()));
        }
        startedJobs.forEach(job -> registration.addJobIds(job.jobId));
        shards.addInventories(registration);
        if (isDraining) {
            registration.setNotice(createNotice());
        }
        return registration.build();
    }
}
