package io.spotline.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.NotLeader;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.Standby;
import io.spotline.protocol.message.WorkerMessage;
import io.spotline.protocol.security.Credentials;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class ControlConnectionTest {
    private static final ControlTimeouts TIMEOUTS =
            new ControlTimeouts(Duration.ofMillis(10), Duration.ofSeconds(60));
    private static final ControlTimeouts NO_HEARTBEATS =
            new ControlTimeouts(Duration.ofMinutes(1), Duration.ofMinutes(5));
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(100);
    private static final WorkerMessage REGISTRATION =
            WorkerMessage.newBuilder()
                    .setRegistration(Registration.newBuilder().setPool("a"))
                    .build();

    @TempDir Path directory;
    private final Recorder<WorkerMessage, LeaderMessage> leader = new Recorder<>();
    private final Recorder<LeaderMessage, WorkerMessage> worker = new Recorder<>();
    private Credentials credentials;
    private Transport transport;
    private ControlServer server;

    private static final class Recorder<I, O extends MessageLite> implements ControlListener<I, O> {
        final CompletableFuture<ControlConnection<O>> connection = new CompletableFuture<>();
        final BlockingQueue<I> messages = new LinkedBlockingQueue<>();
        final CompletableFuture<Optional<Throwable>> closeCause = new CompletableFuture<>();

        @Override
        public void onConnected(ControlConnection<O> opened) {
            connection.complete(opened);
        }

        @Override
        public void onMessage(ControlConnection<O> source, I message) {
            messages.add(message);
        }

        @Override
        public void onClosed(ControlConnection<O> closed, Throwable cause) {
            closeCause.complete(Optional.ofNullable(cause));
        }
    }

    @BeforeEach
    void startServer() throws IOException {
        credentials = Credentials.createBundle(directory.resolve("credentials"));
        transport = new Transport(credentials, "test", 2);
        server =
                ControlServer.start(
                        transport, Addresses.parseAddress("127.0.0.1:0"), TIMEOUTS, leader);
    }

    @AfterEach
    void stopServer() {
        server.close();
        transport.close();
    }

    @Test
    void deliversMessagesThenHeartbeatsThenClose() throws Exception {
        ControlClient.connect(transport, server.getAddress(), TIMEOUTS, worker);
        worker.connection.get().sendMessage(REGISTRATION);
        assertThat(leader.messages.take()).isEqualTo(REGISTRATION);
        assertThat(leader.messages.take().hasReport()).isTrue();

        LeaderMessage reply =
                LeaderMessage.newBuilder().setNotLeader(NotLeader.getDefaultInstance()).build();
        leader.connection.get().sendMessage(reply);
        leader.connection.get().close();
        assertThat(worker.messages.take()).isEqualTo(reply);
        assertThat(worker.closeCause).succeedsWithin(Duration.ofSeconds(20));
        assertThat(leader.closeCause.get()).isEmpty();
    }

    @Test
    void deliversAMessageAboveTheFrameLimitWholeAndInOrder() throws Exception {
        WorkerMessage large =
                WorkerMessage.newBuilder()
                        .setRegistration(
                                Registration.newBuilder()
                                        .setPool("ab".repeat(MessageCodec.MAX_FRAME_BYTES / 2 + 1)))
                        .build();
        ControlClient.connect(transport, server.getAddress(), NO_HEARTBEATS, worker);

        worker.connection.get().sendMessage(large);
        worker.connection.get().sendMessage(REGISTRATION);

        assertThat(leader.messages.take().equals(large)).isTrue();
        assertThat(leader.messages.take()).isEqualTo(REGISTRATION);
    }

    @Test
    void distinguishesExitFromOrderlyClose() throws Exception {
        try (Transport workerTransport = new Transport(credentials, "worker", 1)) {
            ControlClient.connect(workerTransport, server.getAddress(), TIMEOUTS, worker);
            worker.connection.get().sendMessage(REGISTRATION);
            assertThat(leader.messages.take()).isEqualTo(REGISTRATION);
        }

        assertThat(leader.closeCause.get()).containsInstanceOf(IOException.class);
    }

    @Test
    void clientAnswersHeartbeatsBetweenItsOwnTicks() throws Exception {
        ControlTimeouts longTimeouts =
                new ControlTimeouts(Duration.ofHours(1), Duration.ofHours(2));
        ControlClient.connect(transport, server.getAddress(), longTimeouts, worker);
        worker.connection.get().sendMessage(REGISTRATION);
        assertThat(leader.messages.take()).isEqualTo(REGISTRATION);
        leader.connection.get().sendMessage(LeaderMessage.getDefaultInstance());
        for (int heartbeatCount = 0; heartbeatCount < 3; heartbeatCount++) {
            assertThat(leader.messages.take().hasReport()).isTrue();
        }
    }

    @Test
    void closesSilentConnectionAfterReadTimeout() throws Exception {
        ControlTimeouts shortTimeouts =
                new ControlTimeouts(Duration.ofMillis(10), Duration.ofMillis(50));
        ControlClient.connect(transport, server.getAddress(), shortTimeouts, worker);
        assertThat(worker.closeCause.get()).containsInstanceOf(SocketTimeoutException.class);
    }

    @Test
    void deferredMessageWaitsForTheNextMessageAndKeepsItsOrder() throws Exception {
        ControlClient.connect(transport, server.getAddress(), NO_HEARTBEATS, worker);
        WorkerMessage deferred =
                WorkerMessage.newBuilder().setStandby(Standby.newBuilder()).build();

        worker.connection.get().deferMessage(deferred);
        assertThat(leader.messages.poll(100, TimeUnit.MILLISECONDS)).isNull();
        worker.connection.get().sendMessage(REGISTRATION);

        assertThat(leader.messages.take()).isEqualTo(deferred);
        assertThat(leader.messages.take()).isEqualTo(REGISTRATION);
    }

    @Test
    void heartbeatCarriesDeferredMessage() throws Exception {
        ControlClient.connect(transport, server.getAddress(), NO_HEARTBEATS, worker);
        LeaderMessage first = LeaderMessage.newBuilder().setLeaderEpoch(1).build();
        LeaderMessage deferred = LeaderMessage.newBuilder().addLostWorkerIds(7).build();

        leader.connection.get().sendMessage(first);
        assertThat(worker.messages.take()).isEqualTo(first);
        leader.connection.get().deferMessage(deferred);

        LeaderMessage message;
        do {
            message = worker.messages.take();
        } while (message.getSerializedSize() == 0);
        assertThat(message).isEqualTo(deferred);
    }

    @Test
    void closesIdleConnectionOnlyAfterTheLongerTimeout() throws Exception {
        long startNanos = System.nanoTime();
        connectWithShortTimeout(connection -> connection.setIdle(true));

        assertThat(worker.closeCause.get()).containsInstanceOf(SocketTimeoutException.class);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                .isGreaterThan(SHORT_TIMEOUT.multipliedBy(ControlTimeouts.IDLE_FACTOR));
        assertThat(worker.connection.get().isResponsive()).isFalse();
    }

    @Test
    void isUnresponsiveAfterTheReadTimeoutAlthoughItsTimerHasNotRun() throws Exception {
        CompletableFuture<Boolean> isResponsive = new CompletableFuture<>();
        connectWithShortTimeout(
                connection -> {
                    // This blocks the event loop, as a lack of CPU time does.
                    new CompletableFuture<>()
                            .completeOnTimeout(
                                    "", 2 * SHORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                            .join();
                    isResponsive.complete(connection.isResponsive());
                });

        assertThat(isResponsive.get()).isFalse();
    }

    private void connectWithShortTimeout(Consumer<ControlConnection<WorkerMessage>> action)
            throws IOException {
        ControlClient.connect(
                transport,
                server.getAddress(),
                new ControlTimeouts(Duration.ofMillis(20), SHORT_TIMEOUT),
                new ControlListener<>() {
                    @Override
                    public void onConnected(ControlConnection<WorkerMessage> connection) {
                        action.accept(connection);
                    }

                    @Override
                    public void onMessage(
                            ControlConnection<WorkerMessage> connection, LeaderMessage message) {}

                    @Override
                    public void onClosed(
                            ControlConnection<WorkerMessage> connection, Throwable cause) {
                        worker.onConnected(connection);
                        worker.onClosed(connection, cause);
                    }
                });
    }

    @Test
    void reportsRefusedConnection() throws Exception {
        server.close();
        ControlClient.connect(transport, server.getAddress(), TIMEOUTS, worker);
        assertThat(worker.closeCause.get()).isPresent();
        assertThat(worker.connection).isNotDone();
    }

    @Test
    void rejectsServerOfAnotherCluster() throws Exception {
        Credentials foreign = Credentials.createBundle(directory.resolve("foreign"));
        try (Transport foreignTransport = new Transport(foreign, "foreign", 1)) {
            ControlClient.connect(foreignTransport, server.getAddress(), TIMEOUTS, worker);
            assertThat(worker.closeCause.get()).isPresent();
            assertThat(worker.connection).isNotDone();
        }
    }

    @Test
    void rejectsClientWithoutCertificate() throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {credentials.createTrustManager()}, null);
        assertRegistrationIsRejected(context.getSocketFactory().createSocket());
    }

    @Test
    void rejectsClientCertificateOfAnotherCluster() throws Exception {
        Credentials foreign = Credentials.createBundle(directory.resolve("foreign"));
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(
                foreign.createKeyManagerFactory().getKeyManagers(),
                new TrustManager[] {credentials.createTrustManager()},
                null);
        assertRegistrationIsRejected(context.getSocketFactory().createSocket());
    }

    @Test
    void rejectsPlaintextClient() throws Exception {
        assertRegistrationIsRejected(new Socket());
    }

    @Test
    void acceptsJdkClientWithCredentials() throws Exception {
        try (Socket socket = credentials.createSslContext().getSocketFactory().createSocket()) {
            sendRegistration(socket);
            assertThat(leader.messages.take()).isEqualTo(REGISTRATION);
        }
    }

    private void assertRegistrationIsRejected(Socket socket) throws Exception {
        try (socket) {
            try {
                sendRegistration(socket);
            } catch (IOException _) {
                // The rejection can arrive before the write.
            }
            assertThat(leader.closeCause.get()).isPresent();
        }
        assertThat(leader.connection).isNotDone();
        assertThat(leader.messages).isEmpty();
    }

    private void sendRegistration(Socket socket) throws IOException {
        socket.connect(server.getAddress());
        byte[] message = REGISTRATION.toByteArray();
        socket.getOutputStream()
                .write(
                        ByteBuffer.allocate(Integer.BYTES + message.length)
                                .putInt(message.length)
                                .put(message)
                                .array());
    }
}
