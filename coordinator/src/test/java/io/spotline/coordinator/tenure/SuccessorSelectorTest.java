package io.spotline.coordinator.tenure;

import static io.spotline.testsupport.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.JsonFormat;
import com.sun.net.httpserver.HttpServer;
import io.spotline.coordinator.replication.PeerHttpClient;
import io.spotline.coordinator.tenure.LeaderHandover.SuccessorSelector;
import io.spotline.protocol.message.ConnectionCounts;
import io.spotline.protocol.message.CoordinatorStatus;
import io.spotline.protocol.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The choice of a successor among mocks of the followers' REST API. */
class SuccessorSelectorTest {
    private final List<HttpServer> servers = new ArrayList<>();
    @TempDir Path directory;

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @ParameterizedTest
    @CsvSource({"true, true", "false, false"})
    void skipsAFollowerThatReachesNoMajority(boolean isStoreReachable, boolean needsWorkers)
            throws Exception {
        CoordinatorStatus minorityFollower = startFollower("minority", /* isInMinority= */ true);
        CoordinatorStatus majorityFollower = startFollower("majority", /* isInMinority= */ false);
        try (PeerHttpClient client =
                new PeerHttpClient(Credentials.createBundle(directory.resolve("credentials")))) {
            SuccessorSelector selector =
                    new SuccessorSelector(() -> isStoreReachable, _ -> needsWorkers, client);

            // A request can exceed its timeout under load.
            waitUntil(
                    "the follower in the majority is selected",
                    () ->
                            selector.findSuccessorId(List.of(minorityFollower, majorityFollower))
                                    .equals(Optional.of("majority")));
            assertThat(selector.findSuccessorId(List.of(minorityFollower))).isEmpty();
        }
    }

    private CoordinatorStatus startFollower(String coordinatorId, boolean isInMinority)
            throws IOException {
        byte[] reply =
                JsonFormat.printer()
                        .print(ConnectionCounts.newBuilder().setIsInMinority(isInMinority))
                        .getBytes(UTF_8);
        // The first server of a JVM fixes this property, which RestServer requires in later tests.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        HttpServer server =
                HttpServer.create(
                        new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
                        0,
                        "/",
                        exchange -> {
                            try (exchange) {
                                exchange.sendResponseHeaders(200, reply.length);
                                exchange.getResponseBody().write(reply);
                            }
                        });
        servers.add(server);
        server.start();
        return CoordinatorStatus.newBuilder()
                .setCoordinatorId(coordinatorId)
                .setRole("follower")
                .setApiAddress("127.0.0.1:" + server.getAddress().getPort())
                .build();
    }
}
