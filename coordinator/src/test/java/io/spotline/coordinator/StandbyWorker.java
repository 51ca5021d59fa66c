package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;

import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.Standby;
import io.spotline.protocol.message.WorkerMessage;
import io.spotline.protocol.transport.Addresses;
import io.spotline.protocol.transport.ControlConnection;
import io.spotline.protocol.transport.ControlListener;
import io.spotline.protocol.transport.ControlTimeouts;
import io.spotline.protocol.transport.StandbyConnections;
import io.spotline.protocol.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A worker's connections to coordinators, on which it never registers. */
final class StandbyWorker implements ControlListener<LeaderMessage, WorkerMessage>, AutoCloseable {
    final Set<ControlConnection<WorkerMessage>> connections = ConcurrentHashMap.newKeySet();
    final Set<Long> invitationEpochs = ConcurrentHashMap.newKeySet();
    final Set<Integer> completedStageIndexes = ConcurrentHashMap.newKeySet();
    private final Transport transport;

    StandbyWorker(TestGroup group, long workerId, List<CoordinatorAddress> addresses)
            throws Exception {
        transport = new Transport(group.credentials, "standby", 1);
        ControlTimeouts timeouts = new ControlTimeouts(Duration.ofMillis(200), Duration.ofHours(1));
        StandbyConnections standby =
                new StandbyConnections(
                        transport,
                        timeouts,
                        Standby.newBuilder().setWorkerId(workerId).build(),
                        _ -> this);
        addresses.forEach(
                address -> standby.addAddress(Addresses.parseAddress(address.getWorkerEndpoint())));
        waitUntil("all coordinators reply", () -> connections.size() == addresses.size());
    }

    @Override
    public void onMessage(ControlConnection<WorkerMessage> connection, LeaderMessage message) {
        invitationEpochs.add(message.getInvitationEpoch());
        message.getCompletedStagesList()
                .forEach(job -> completedStageIndexes.addAll(job.getStageIndexesList()));
        connections.add(connection);
    }

    @Override
    public void onClosed(ControlConnection<WorkerMessage> connection, Throwable cause) {
        connections.remove(connection);
    }

    @Override
    public void close() {
        transport.close();
    }
}
