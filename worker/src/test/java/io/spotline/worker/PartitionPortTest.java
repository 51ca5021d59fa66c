package io.spotline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.ReadKind;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.protocol.security.Credentials;
import io.spotline.protocol.transport.Transport;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Random;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the partition server answers to clients without credentials, and to malformed input. */
class PartitionPortTest extends TestCluster {
    private static final byte LOOPBACK_VERSION_BYTE = (byte) 0xf1;
    private static final int NONCE_BYTES = 16;
    private static final int PROOF_BYTES = 32;

    private Node holder;
    private PartitionInfo partition;
    private byte[] request;

    @BeforeEach
    void createPartition() throws Exception {
        holder = startNode();
        partition = runSourceTask(holder, 0, generateLines(1, 100));
        byte[] message =
                ReadRequest.newBuilder()
                        .setKind(ReadKind.READ_KIND_WHOLE_FILE)
                        .setStage(SOURCE_STAGE)
                        .addPartitionIndexes(0)
                        .addDigests(partition.getDigest())
                        .setMaxPayloadBytes(1 << 20)
                        .build()
                        .toByteArray();
        request =
                ByteBuffer.allocate(4 + message.length).putInt(message.length).put(message).array();
    }

    private Socket connectSocket(Socket socket) throws IOException {
        socket.connect(
                new InetSocketAddress(
                        InetAddress.getLoopbackAddress(), holder.getPeer().getPort()));
        return socket;
    }

    private Socket createTlsSocket(KeyManager... keyManagers) throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keyManagers, new TrustManager[] {credentials.createTrustManager()}, null);
        return connectSocket(context.getSocketFactory().createSocket());
    }

    /** Returns what arrives until the server closes the connection. */
    private static byte[] exchangeBytes(Socket socket, byte[]... parts) {
        ByteArrayOutputStream received = new ByteArrayOutputStream();
        try (socket) {
            for (byte[] part : parts) {
                socket.getOutputStream().write(part);
            }
            socket.getInputStream().transferTo(received);
        } catch (IOException _) {
            // The server rejects a client with a reset or a TLS alert.
        }
        return received.toByteArray();
    }

    @Test
    void servesClientWithClusterCertificate() throws Exception {
        try (Socket socket =
                createTlsSocket(credentials.createKeyManagerFactory().getKeyManagers())) {
            socket.getOutputStream().write(request);
            assertThat((long) new DataInputStream(socket.getInputStream()).readInt())
                    .isGreaterThan(partition.getStoredBytes());
        }
    }

    @Test
    void servesNothingWithoutClusterCertificate() throws Exception {
        Credentials foreign = Credentials.createBundle(directory.resolve("foreign"));
        assertThat(exchangeBytes(createTlsSocket(), request)).isEmpty();
        assertThat(
                        exchangeBytes(
                                createTlsSocket(foreign.createKeyManagerFactory().getKeyManagers()),
                                request))
                .isEmpty();
        // At most a TLS alert.
        assertThat(exchangeBytes(connectSocket(new Socket()), request)).hasSizeLessThan(8);
    }

    @Test
    void rejectsItsOwnProofFromLoopbackClient() throws Exception {
        Socket socket = connectSocket(new Socket());
        socket.getOutputStream().write(LOOPBACK_VERSION_BYTE);
        socket.getOutputStream().write(new byte[NONCE_BYTES]);
        socket.getInputStream().skipNBytes(NONCE_BYTES);
        byte[] serverProof = socket.getInputStream().readNBytes(PROOF_BYTES);
        assertThat(exchangeBytes(socket, serverProof, request)).isEmpty();
    }

    @Test
    void workerOfAnotherClusterCannotCopy() throws Exception {
        FakeLeader ownLeader = leader;
        credentials = Credentials.createBundle(directory.resolve("foreign"));
        try (Transport foreignTransport = new Transport(credentials, "foreign", 1);
                FakeLeader foreignLeader = new FakeLeader(foreignTransport)) {
            leader = foreignLeader;
            assertThat(copyPartition(partition, holder, startNode()).getOutcome())
                    .isEqualTo(TransferOutcome.TRANSFER_OUTCOME_FAILED);
        } finally {
            leader = ownLeader;
        }
    }

    @Test
    void keepsServingAfterMalformedRequests() throws Exception {
        Random random = new Random(1);
        SSLContext context = credentials.createSslContext();
        for (int round = 0; round < 100; round++) {
            byte[] mutated = request.clone();
            // A changed digest is a valid request, after which the holder drops the file.
            int digestOffset = request.length - Long.BYTES - 6;
            int offset = random.nextInt(request.length - Long.BYTES);
            mutated[offset < digestOffset ? offset : offset + Long.BYTES] = (byte) random.nextInt();
            try (Socket socket = connectSocket(context.getSocketFactory().createSocket())) {
                socket.setTcpNoDelay(true);
                socket.getOutputStream().write(mutated);
            }
        }
        assertThat(copyPartition(partition, holder, startNode()).getOutcome())
                .isEqualTo(TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED);
    }
}
