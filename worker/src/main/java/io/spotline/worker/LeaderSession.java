package io.spotline.worker;

import io.spotline.protocol.Releases;
import io.spotline.protocol.message.CompletedStages;
import io.spotline.protocol.message.FileOrder;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LogBatch;
import io.spotline.protocol.message.ProcessRecord;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.Release;
import io.spotline.protocol.message.Standby;
import io.spotline.protocol.message.StatePosition;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.message.WorkerMessage;
import io.spotline.protocol.message.WorkerReport;
import io.spotline.protocol.transport.Addresses;
import io.spotline.protocol.transport.ControlConnection;
import io.spotline.protocol.transport.ControlListener;
import io.spotline.protocol.transport.ControlTimeouts;
import io.spotline.protocol.transport.StandbyConnections;
import io.spotline.protocol.transport.Transport;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.log.LogSender;
import io.spotline.worker.planning.PlannerPool;
import io.spotline.worker.process.CrashRecord;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers with the leader that invites it, and reports events. The state is confined to the
 * worker loop, while the sockets and their heartbeats have an event loop of their own.
 *
 * <p>Only one connection at a time carries a registration, and the others are on standby. Events
 * that occur without a registration are dropped, because the next one describes their effect.
 */
final class LeaderSession implements EventSink {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderSession.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_EVENTS_PER_REPORT = 512;
    private static final int FAILURES_PER_WARNING = 100;

    /** A deposed leader stops inviting within a few leader timeouts. */
    private static final int DECLINED_LEADER_TIMEOUT_COUNT = 10;

    /** The rest of the worker. Called on the worker loop. */
    interface Owner {
        Registration.Builder createRegistration(List<CompletedStages> completedStages);

        /** Called after the registration has been sent, so events can follow it. */
        void handleRegistrationSent();

        void handleCommands(LeaderMessage message);

        void startFileOrder(ControlConnection<WorkerMessage> connection, FileOrder order);

        void handleLeaderLoss();

        /** Called when, for 10 leader timeouts, only leaders of earlier epochs have invited it. */
        void handleEpochRegression();
    }

    private final WorkerLoop loop;
    private final Owner owner;
    private final LogSender logs;
    private final CrashRecord crashRecord;
    private final PlannerPool planners;
    private final List<InetSocketAddress> addresses;
    private final StandbyConnections connections;
    private final long maxDeclinedInvitationCount;
    private final List<WorkerEvent> pendingEvents = new ArrayList<>();
    private final Set<ControlConnection<WorkerMessage>> refusedConnections = new HashSet<>();
    private @Nullable ControlConnection<WorkerMessage> registeredConnection;
    private boolean hasLeader;
    private long invitationEpoch;
    private long highestEpoch;
    private StatePosition resolvedPosition = StatePosition.getDefaultInstance();
    private int failureCount;
    private int declinedInvitationCount;

    LeaderSession(
            WorkerConfig config,
            long workerId,
            WorkerLoop loop,
            Transport transport,
            CrashRecord crashRecord,
            PlannerPool planners,
            Owner owner) {
        this.planners = planners;
        this.crashRecord = crashRecord;
        this.loop = loop;
        this.owner = owner;
        logs = new LogSender(loop, workerId, config.slotCount(), this::sendLogBatch);
        addresses = config.coordinatorAddresses();
        maxDeclinedInvitationCount =
                config.leaderTimeout()
                        .multipliedBy(DECLINED_LEADER_TIMEOUT_COUNT)
                        .dividedBy(POLL_INTERVAL);
        connections =
                new StandbyConnections(
                        transport,
                        new ControlTimeouts(config.heartbeatInterval(), config.leaderTimeout()),
                        Standby.newBuilder().setWorkerId(workerId).build(),
                        Listener::new);
    }

    /** Continues from the JVM whose partitions this worker has adopted. */
    void adoptLeaderState(ProcessRecord predecessor) {
        highestEpoch = predecessor.getLeaderEpoch();
        resolvedPosition = predecessor.getResolvedPosition();
        crashRecord.setLeaderState(highestEpoch, resolvedPosition);
    }

    boolean hasLeader() {
        return hasLeader;
    }

    LogSender getLogSender() {
        return logs;
    }

    private void sendLogBatch(LogBatch batch) {
        if (hasLeader && registeredConnection != null) {
            registeredConnection.sendMessage(WorkerMessage.newBuilder().setLogBatch(batch).build());
        }
    }

    void connectCoordinators() {
        addresses.forEach(connections::addAddress);
        loop.scheduleAction(POLL_INTERVAL, this::pollCoordinators);
    }

    /** Finds a leader that is not among the addresses, or whose invitation was declined. */
    private void pollCoordinators() {
        if (registeredConnection == null) {
            connections.requestInvitations();
        }
        loop.scheduleAction(POLL_INTERVAL, this::pollCoordinators);
    }

    private void logFailure(InetSocketAddress address, @Nullable Throwable cause) {
        if (failureCount++ % FAILURES_PER_WARNING == addresses.size()) {
            LOG.warn(
                    "No leader found yet; the connection to {} ended: {}",
                    Addresses.formatAddress(address),
                    cause == null ? "closed" : cause.toString());
        }
    }

    @Override
    public void reportEvent(WorkerEvent.Builder event) {
        if (registeredConnection == null) {
            return;
        }
        pendingEvents.add(event.build());
        if (pendingEvents.size() == 1) {
            // Whatever the loop has already queued joins this report.
            loop.postAction(this::sendReport);
        } else if (pendingEvents.size() == MAX_EVENTS_PER_REPORT) {
            sendReport();
        }
    }

    private void sendReport() {
        if (registeredConnection != null && !pendingEvents.isEmpty()) {
            WorkerMessage message =
                    WorkerMessage.newBuilder()
                            .setReport(WorkerReport.newBuilder().addAllEvents(pendingEvents))
                            .build();
            if (pendingEvents.stream().allMatch(LeaderSession::isPeriodic)) {
                registeredConnection.deferMessage(message);
            } else {
                registeredConnection.sendMessage(message);
            }
        }
        pendingEvents.clear();
    }

    /** Returns whether {@code event} covers seconds, and so can wait for the next heartbeat. */
    private static boolean isPeriodic(WorkerEvent event) {
        return event.hasShardUsage() || event.hasNetworkUsage() || event.hasActiveAttemptId();
    }

    /** A later epoch replaces a leader that is paused or cut off, without waiting for a timeout. */
    private void handleInvitation(
            ControlConnection<WorkerMessage> connection, LeaderMessage invitation) {
        long epoch = invitation.getInvitationEpoch();
        if (epoch < highestEpoch) {
            LOG.info("Declining invitationEpoch={}, which is below {}", epoch, highestEpoch);
            if (registeredConnection == null
                    && ++declinedInvitationCount > maxDeclinedInvitationCount) {
                owner.handleEpochRegression();
            }
        } else if (registeredConnection == null || epoch > invitationEpoch) {
            if (!connection.equals(registeredConnection)) {
                abandonConnection();
                sendRegistration(connection, invitation.getCompletedStagesList());
            }
            invitationEpoch = epoch;
        }
    }

    private void sendRegistration(
            ControlConnection<WorkerMessage> connection, List<CompletedStages> completedStages) {
        // The registration reflects the events that its creation causes, so they are dropped.
        Registration.Builder registration = owner.createRegistration(completedStages);
        registeredConnection = connection;
        connections.setActiveConnection(connection);
        connection.sendMessage(
                WorkerMessage.newBuilder()
                        .setRegistration(
                                registration
                                        .setRelease(Releases.CURRENT)
                                        .setLeaderEpoch(highestEpoch)
                                        .setResolvedPosition(resolvedPosition))
                        .build());
        owner.handleRegistrationSent();
    }

    private void handleMessage(
            InetSocketAddress address,
            ControlConnection<WorkerMessage> connection,
            LeaderMessage message) {
        boolean isInvitation = message.getInvitationEpoch() > 0;
        if ((isInvitation || message.hasRelease())
                && !Releases.isCompatible(message.getRelease())) {
            refuseCoordinator(address, connection, message.getRelease());
        } else if (isInvitation) {
            handleInvitation(connection, message);
        } else if (message.hasNotLeader()) {
            followHint(message.getNotLeader().getLeaderAddress());
        } else if (message.hasPlanningOrder()) {
            planners.startOrder(connection, message.getPlanningOrder());
        } else if (message.getCancelledPlanningId() != 0) {
            planners.cancelOrder(connection, message.getCancelledPlanningId());
        } else if (message.hasFileOrder()) {
            owner.startFileOrder(connection, message.getFileOrder());
        } else if (connection.equals(registeredConnection)) {
            handleLeaderMessage(address, message);
        }
    }

    /** The worker keeps running, and registers once the coordinators have its protocol version. */
    private void refuseCoordinator(
            InetSocketAddress address,
            ControlConnection<WorkerMessage> connection,
            Release release) {
        if (refusedConnections.add(connection)) {
            LOG.error(
                    "Cannot register with {}: {}",
                    Addresses.formatAddress(address),
                    Releases.formatMismatch("the coordinator", release, "this worker"));
        }
    }

    private void handleLeaderMessage(InetSocketAddress address, LeaderMessage message) {
        if (!hasLeader) {
            if (message.getLeaderEpoch() < highestEpoch) {
                LOG.info(
                        "Rejecting leaderEpoch={}, which is below {}",
                        message.getLeaderEpoch(),
                        highestEpoch);
                abandonConnection();
                return;
            }
            LOG.info(
                    "Registered with the leader at {}, leaderEpoch={}",
                    Addresses.formatAddress(address),
                    message.getLeaderEpoch());
            highestEpoch = message.getLeaderEpoch();
            hasLeader = true;
            failureCount = 0;
            declinedInvitationCount = 0;
            logs.repeatBatches();
        }
        logs.acknowledgeBatches(message.getStoredLogSequence());
        if (message.hasResolvedPosition()) {
            resolvedPosition = message.getResolvedPosition();
        }
        owner.handleCommands(message);
        // The commands have deleted the partitions that the new position does not cover.
        crashRecord.setLeaderState(highestEpoch, resolvedPosition);
    }

    private void followHint(String leaderAddress) {
        if (registeredConnection == null && !leaderAddress.isEmpty()) {
            try {
                connections.addAddress(Addresses.parseAddress(leaderAddress));
            } catch (IllegalArgumentException e) {
                LOG.warn("Ignoring a leader hint: {}", e.getMessage());
            }
        }
    }

    private void abandonConnection() {
        if (registeredConnection != null) {
            registeredConnection.close();
        }
        registeredConnection = null;
        connections.setActiveConnection(null);
        pendingEvents.clear();
        if (hasLeader) {
            hasLeader = false;
            owner.handleLeaderLoss();
        }
    }

    /** Moves the callbacks of the connections to one address to the worker loop. */
    private final class Listener implements ControlListener<LeaderMessage, WorkerMessage> {
        private final InetSocketAddress address;

        Listener(InetSocketAddress address) {
            this.address = address;
        }

        @Override
        public void onMessage(ControlConnection<WorkerMessage> connection, LeaderMessage message) {
            if (message.getSerializedSize() > 0) {
                loop.postAction(() -> handleMessage(address, connection, message));
            }
        }

        @Override
        public void onClosed(
                ControlConnection<WorkerMessage> connection, @Nullable Throwable cause) {
            loop.postAction(() -> handleClose(connection, cause));
        }

        private void handleClose(
                ControlConnection<WorkerMessage> connection, @Nullable Throwable cause) {
            refusedConnections.remove(connection);
            planners.cancelOrders(connection);
            boolean isRegistered = connection.equals(registeredConnection);
            if (isRegistered && hasLeader) {
                LOG.info("Lost the leader: {}", cause == null ? "closed" : cause.toString());
            } else if (!hasLeader) {
                logFailure(address, cause);
            }
            if (isRegistered) {
                abandonConnection();
            }
        }
    }
}
