package io.spotline.worker;

import static io.spotline.testsupport.Conditions.waitUntil;

import io.spotline.protocol.Releases;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.SideFilePeers;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.message.WorkerMessage;
import io.spotline.protocol.transport.Addresses;
import io.spotline.protocol.transport.ControlConnection;
import io.spotline.protocol.transport.ControlListener;
import io.spotline.protocol.transport.ControlServer;
import io.spotline.protocol.transport.ControlTimeouts;
import io.spotline.protocol.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;

/** A coordinator endpoint on the real transport, whose commands come from the test. */
final class FakeLeader implements ControlListener<WorkerMessage, LeaderMessage>, AutoCloseable {
    private final ControlServer server;
    private final BlockingQueue<Session> newSessions = new LinkedBlockingQueue<>();
    private final Map<ControlConnection<LeaderMessage>, Session> sessions =
            new ConcurrentHashMap<>();
    private final BlockingQueue<ControlConnection<LeaderMessage>> standbyConnections =
            new LinkedBlockingQueue<>();

    /** By default no worker declines, so that tests choose the epoch in their reply. */
    private volatile LeaderMessage standbyReply =
            LeaderMessage.newBuilder().setInvitationEpoch(100).setRelease(Releases.CURRENT).build();

    private volatile boolean grantsStoreReads;

    /** One connection of one worker. */
    record Session(
            ControlConnection<LeaderMessage> connection,
            Registration registration,
            BlockingQueue<WorkerEvent> events,
            CompletableFuture<Boolean> isClosed) {
        void sendMessage(LeaderMessage.Builder message) {
            connection.sendMessage(message.build());
        }

        /** Removes and returns the first event of {@code kind}, waiting for it if necessary. */
        WorkerEvent awaitEvent(WorkerEvent.EventCase kind) throws Exception {
            waitUntil(() -> hasEvent(kind), () -> "expected " + kind + ", but received " + events);
            WorkerEvent event =
                    events.stream().filter(next -> next.getEventCase() == kind).findFirst().get();
            events.remove(event);
            return event;
        }

        boolean hasEvent(WorkerEvent.EventCase kind) {
            return events.stream().anyMatch(event -> event.getEventCase() == kind);
        }
    }

    FakeLeader(Transport transport) throws IOException {
        this(transport, new ControlTimeouts(Duration.ofMillis(50), Duration.ofSeconds(60)));
    }

    FakeLeader(Transport transport, ControlTimeouts timeouts) throws IOException {
        server =
                ControlServer.start(
                        transport, Addresses.parseAddress("127.0.0.1:0"), timeouts, this);
    }

    String getAddress() {
        return Addresses.formatAddress(server.getAddress());
    }

    void setStandbyReply(LeaderMessage.Builder reply) {
        standbyReply = reply.setRelease(Releases.CURRENT).build();
    }

    /** From now on, a worker that asks for side files or a jar is told to read the store. */
    void grantStoreReads() {
        grantsStoreReads = true;
    }

    ControlConnection<LeaderMessage> awaitStandby() throws InterruptedException {
        return standbyConnections.take();
    }

    Session awaitRegistration() throws InterruptedException {
        return newSessions.take();
    }

    Session acceptRegistration(long leaderEpoch) throws InterruptedException {
        Session session = awaitRegistration();
        session.sendMessage(LeaderMessage.newBuilder().setLeaderEpoch(leaderEpoch));
        return session;
    }

    @Override
    public void onMessage(ControlConnection<LeaderMessage> connection, WorkerMessage message) {
        if (message.hasStandby()) {
            standbyConnections.add(connection);
            connection.sendMessage(standbyReply);
        } else if (message.hasRegistration()) {
            Session session =
                    new Session(
                            connection,
                            message.getRegistration(),
                            new LinkedBlockingQueue<>(),
                            new CompletableFuture<>());
            sessions.put(connection, session);
            newSessions.add(session);
        } else if (message.getReport().getEventsCount() > 0) {
            sessions.get(connection).events().addAll(message.getReport().getEventsList());
            for (WorkerEvent event : message.getReport().getEventsList()) {
                if (grantsStoreReads && event.hasRequestedSideFileKey()) {
                    connection.sendMessage(
                            LeaderMessage.newBuilder()
                                    .addSideFilePeers(
                                            SideFilePeers.newBuilder()
                                                    .setKey(event.getRequestedSideFileKey())
                                                    .setReadsStore(true))
                                    .build());
                }
            }
        }
    }

    @Override
    public void onClosed(ControlConnection<LeaderMessage> connection, Throwable cause) {
        Session session = sessions.remove(connection);
        if (session != null) {
            session.isClosed().complete(true);
        }
    }

    @Override
    public void close() {
        server.close();
    }
}
