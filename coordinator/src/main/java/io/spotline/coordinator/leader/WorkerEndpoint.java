package io.spotline.coordinator.leader;

import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.NotLeader;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.WorkerMessage;
import io.spotline.protocol.transport.ControlConnection;
import io.spotline.protocol.transport.ControlListener;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Binds each worker connection to the current scheduler, or redirects it to the leader. */
public final class WorkerEndpoint implements ControlListener<WorkerMessage, LeaderMessage> {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerEndpoint.class);

    private record Session(SchedulerLoop loop, long workerId) {}

    private final Supplier<Optional<CoordinatorAddress>> leaderAddressSupplier;
    private final Map<ControlConnection<LeaderMessage>, Session> sessions =
            new ConcurrentHashMap<>();
    private @Nullable SchedulerLoop currentLoop;

    public WorkerEndpoint(Supplier<Optional<CoordinatorAddress>> leaderAddressSupplier) {
        this.leaderAddressSupplier = leaderAddressSupplier;
    }

    /** Closes the connections of the previous scheduler. */
    synchronized void setLoop(@Nullable SchedulerLoop loop) {
        currentLoop = loop;
        sessions.keySet().forEach(ControlConnection::close);
        sessions.clear();
    }

    @Override
    public void onMessage(ControlConnection<LeaderMessage> connection, WorkerMessage message) {
        Session session = sessions.get(connection);
        if (session == null) {
            if (message.hasRegistration()) {
                openSession(connection, message.getRegistration());
            }
        } else if (message.getReport().getEventsCount() > 0) {
            session.loop().postReport(connection, session.workerId(), message.getReport());
        }
    }

    private synchronized void openSession(
            ControlConnection<LeaderMessage> connection, Registration registration) {
        long workerId = registration.getPeer().getWorkerId();
        if (workerId == 0 || registration.getSlotCount() < 1) {
            LOG.warn(
                    "refusing worker {}: its id or slot count is 0", connection.getRemoteAddress());
            connection.close();
        } else if (currentLoop == null
                || registration.getLeaderEpoch() > currentLoop.getLeaderEpoch()) {
            String hint =
                    leaderAddressSupplier
                            .get()
                            .map(CoordinatorAddress::getWorkerEndpoint)
                            .orElse("");
            connection.sendMessage(
                    LeaderMessage.newBuilder()
                            .setNotLeader(NotLeader.newBuilder().setLeaderAddress(hint))
                            .build());
            connection.close();
        } else {
            sessions.put(connection, new Session(currentLoop, workerId));
            currentLoop.postRegistration(connection, registration);
        }
    }

    @Override
    public void onClosed(ControlConnection<LeaderMessage> connection, @Nullable Throwable cause) {
        Session session = sessions.remove(connection);
        if (session != null) {
            LOG.debug(
                    "worker {} disconnected: {}",
                    Identifiers.formatId(session.workerId()),
                    String.valueOf(cause));
            session.loop().postDisconnection(connection, session.workerId());
        }
    }
}
