package io.spotline.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.security.Credentials;
import io.spotline.protocol.transport.Transport;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.disk.ShardStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerDownloaderTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsOnlyAShardOfASilentHolderThroughAForwarder(boolean isShard, @TempDir Path directory)
            throws Exception {
        Credentials credentials = Credentials.createBundle(directory.resolve("credentials"));
        PeerSettings settings =
                new PeerSettings(
                        credentials, Duration.ofSeconds(2), Duration.ofMillis(20), false, "");
        try (ServerSocketChannel holder = openSilentServer();
                ServerSocketChannel forwarder = openSilentServer();
                Transport transport = new Transport(credentials, "test", 1);
                WorkerLoop loop =
                        new WorkerLoop(
                                transport.getEventLoops().next(), Throwable::printStackTrace)) {
            PeerClient client = new PeerClient(loop, _ -> {}, transport, settings);
            loop.postAction(() -> client.setForwarders(List.of(createPeer(2, forwarder))));
            PeerDownloader downloader = new PeerDownloader(loop, client);
            Peer peer = createPeer(1, holder);
            StageKey stage = StageKey.getDefaultInstance();

            assertThatIOException()
                    .isThrownBy(
                            () -> {
                                if (isShard) {
                                    downloader.downloadShard(
                                            peer,
                                            stage,
                                            new ShardStore.ShardId(0, 0, 0),
                                            directory.resolve("shard"));
                                } else {
                                    downloader.downloadChunk(peer, stage, 1, 0, new byte[1]);
                                }
                            });

            try (SocketChannel connection = forwarder.accept()) {
                assertThat(connection != null)
                        .as("whether the forwarder was used")
                        .isEqualTo(isShard);
            }
        }
    }

    private static ServerSocketChannel openSilentServer() throws IOException {
        ServerSocketChannel server = ServerSocketChannel.open();
        server.configureBlocking(false);
        return server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }

    private static Peer createPeer(long workerId, ServerSocketChannel server) {
        return Peer.newBuilder()
                .setWorkerId(workerId)
                .setHost("127.0.0.1")
                .setPort(server.socket().getLocalPort())
                .build();
    }
}
