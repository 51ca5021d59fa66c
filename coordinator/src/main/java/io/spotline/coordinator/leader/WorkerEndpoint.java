package io.spotline.coordinator.leader;

import io.spotline.coordinator.planning.PlanningWorkers;
import io.spotline.coordinator.publication.FileWorkers;
import io.spotline.coordinator.tenure.TaskLogWriter;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LogBatch;
import io.spotline.protocol.message.NotLeader;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.Release;
import io.spotline.protocol.message.WorkerMessage;
import io.spotline.protocol.transport.ControlConnection;
import io.spotline.protocol.transport.ControlListener;
import java.net.SocketTimeoutException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Binds registered workers to the current scheduler, and keeps the others on standby. A new
 * scheduler invites those, and learns which workers have exited while they were on standby. A
 * process with another protocol version is neither invited nor registered.
 */
public final class WorkerEndpoint implements ControlListener<WorkerMessage, LeaderMessage> {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerEndpoint.class);
    private static final int MAX_EXITED_WORKER_COUNT = 10_000;

    private record Session(SchedulerLoop loop, long workerId) {}

    private final Supplier<Optional<CoordinatorAddress>> leaderAddressSupplier;
    private final Map<ControlConnection<LeaderMessage>, Session> sessions =
            new ConcurrentHashMap<>();
    private final Map<ControlConnection<LeaderMessage>, Long> standbyWorkerIdsByConnection =
            new LinkedHashMap<>();
    private final SequencedSet<Long> exitedWorkerIds = new LinkedHashSet<>();
    private final PlanningWorkers planningWorkers = new PlanningWorkers();
    private final FileWorkers fileWorkers = new FileWorkers();
    private final PeerReleases releases;
    private @Nullable SchedulerLoop currentLoop;
    private volatile BiConsumer<ControlConnection<LeaderMessage>, LogBatch> logHandler =
            (_, _) -> {};

    public WorkerEndpoint(
            Supplier<Optional<CoordinatorAddress>> leaderAddressSupplier, PeerReleases releases) {
        this.releases = releases;
        this.leaderAddressSupplier = leaderAddressSupplier;
    }

    PlanningWorkers getPlanningWorkers() {
        return planningWorkers;
    }

    FileWorkers getFileWorkers() {
        return fileWorkers;
    }

    void setTaskLogWriter(TaskLogWriter writer) {
        logHandler = writer::addBatch;
    }

    /** Returns the number of workers that are registered or on standby. */
    public synchronized int countConnectedWorkers() {
        Set<Long> workerIds = new HashSet<>();
        standbyWorkerIdsByConnection.forEach(
                (connection, workerId) -> {
                    if (connection.isResponsive()) {
                        workerIds.add(workerId);
                    }
                });
        sessions.values().forEach(session -> workerIds.add(session.workerId()));
        // The other coordinators are on standby with the id 0.
        workerIds.remove(0L);
        return workerIds.size();
    }

    /** Returns the number of registered workers that have sent data within their timeout. */
    int countResponsiveWorkers() {
        return (int) sessions.keySet().stream().filter(ControlConnection::isResponsive).count();
    }

    /** Closes the connections of the previous scheduler. */
    synchronized void setLoop(@Nullable SchedulerLoop loop) {
        currentLoop = loop;
        sessions.keySet().forEach(ControlConnection::close);
        sessions.keySet().forEach(planningWorkers::removeWorker);
        sessions.keySet().forEach(fileWorkers::removeWorker);
        sessions.clear();
        if (loop != null) {
            exitedWorkerIds.forEach(loop::postStandbyLoss);
            standbyWorkerIdsByConnection.keySet().forEach(this::answerStandby);
        }
    }

    @Override
    public void onMessage(ControlConnection<LeaderMessage> connection, WorkerMessage message) {
        Session session = sessions.get(connection);
        if (session == null) {
            if (message.hasRegistration()) {
                if (checkRelease(connection, "worker", message.getRegistration().getRelease())) {
                    openSession(connection, message.getRegistration());
                }
            } else if (message.hasStandby()) {
                long workerId = message.getStandby().getWorkerId();
                String role = workerId == 0 ? "coordinator" : "worker";
                if (checkRelease(connection, role, message.getStandby().getRelease())) {
                    releases.addStandby(connection, message.getStandby());
                    addStandby(connection, workerId);
                }
            }
            return;
        }
        session.loop().postResponse(session.workerId());
        if (message.hasLogBatch()) {
            logHandler.accept(connection, message.getLogBatch());
        } else if (message.hasPlanningReply()) {
            planningWorkers.handleReply(connection, message.getPlanningReply());
        } else if (message.hasFileReply()) {
            fileWorkers.handleReply(connection, message.getFileReply());
        } else if (message.getReport().getEventsCount() > 0) {
            session.loop().postReport(connection, session.workerId(), message.getReport());
        }
    }

    /**
     * Returns whether {@code release} is compatible. A refused connection stays open, so that each
     * end logs the refusal once, and not at each reconnection.
     */
    private boolean checkRelease(
            ControlConnection<LeaderMessage> connection, String role, Release release) {
        if (Releases.isCompatible(release)) {
            return true;
        }
        if (releases.addRefusal(connection, role, release)) {
            String reason = Releases.formatMismatch("the " + role, release, "this coordinator");
            LOG.error("refusing {}: {}", connection.getRemoteAddress(), reason);
            connection.sendMessage(
                    LeaderMessage.newBuilder()
                            .setNotLeader(NotLeader.getDefaultInstance())
                            .setRelease(Releases.CURRENT)
                            .build());
        }
        return false;
    }

    private synchronized void addStandby(
            ControlConnection<LeaderMessage> connection, long workerId) {
        standbyWorkerIdsByConnection.put(connection, workerId);
        exitedWorkerIds.remove(workerId);
        answerStandby(connection);
    }

    private void answerStandby(ControlConnection<LeaderMessage> connection) {
        // A follower needs only the end of a worker's connection, which takes no heartbeat.
        connection.setIdle(
                currentLoop == null
                        && standbyWorkerIdsByConnection.getOrDefault(connection, 0L) != 0);
        connection.sendMessage(
                currentLoop == null ? createRedirect() : currentLoop.getInvitation());
    }

    private LeaderMessage createRedirect() {
        String hint =
                leaderAddressSupplier.get().map(CoordinatorAddress::getWorkerEndpoint).orElse("");
        return LeaderMessage.newBuilder()
                .setNotLeader(NotLeader.newBuilder().setLeaderAddress(hint))
                .build();
    }

    /**
     * A worker that closes in order is alive. A timeout counts only at the leader, because a
     * follower can be the one that is cut off.
     */
    private synchronized void removeStandby(
            ControlConnection<LeaderMessage> connection, @Nullable Throwable cause) {
        Long workerId = standbyWorkerIdsByConnection.remove(connection);
        if (workerId == null
                || cause == null
                || standbyWorkerIdsByConnection.containsValue(workerId)) {
            return;
        }
        if (!(cause instanceof SocketTimeoutException)) {
            exitedWorkerIds.add(workerId);
            if (exitedWorkerIds.size() > MAX_EXITED_WORKER_COUNT) {
                exitedWorkerIds.removeFirst();
            }
        }
        if (currentLoop != null) {
            currentLoop.postStandbyLoss(workerId);
        }
    }

    private synchronized void openSession(
            ControlConnection<LeaderMessage> connection, Registration registration) {
        standbyWorkerIdsByConnection.remove(connection);
        long workerId = registration.getPeer().getWorkerId();
        if (workerId == 0 || registration.getSlotCount() < 1) {
            LOG.warn(
                    "refusing worker {}: its id or slot count is 0", connection.getRemoteAddress());
            connection.close();
        } else if (currentLoop == null
                || registration.getLeaderEpoch() > currentLoop.getLeaderEpoch()) {
            connection.sendMessage(createRedirect());
            connection.close();
        } else {
            // This starts the heartbeats. A worker that timed out while its registration waits for
            // the scheduler would register again, and so lengthen that queue for all others.
            connection.sendMessage(LeaderMessage.getDefaultInstance());
            sessions.put(connection, new Session(currentLoop, workerId));
            currentLoop.postRegistration(connection, registration);
            planningWorkers.addWorker(connection, registration);
            fileWorkers.addWorker(connection);
        }
    }

    @Override
    public void onClosed(ControlConnection<LeaderMessage> connection, @Nullable Throwable cause) {
        releases.removeConnection(connection);
        planningWorkers.removeWorker(connection);
        fileWorkers.removeWorker(connection);
        Session session = sessions.remove(connection);
        if (session == null) {
            removeStandby(connection, cause);
        } else {
            LOG.debug(
                    "worker {} disconnected: {}",
                    Identifiers.formatId(session.workerId()),
                    String.valueOf(cause));
            session.loop().postDisconnection(connection, session.workerId());
        }
    }
}
