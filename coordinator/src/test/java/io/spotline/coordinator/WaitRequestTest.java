package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.CoordinatorAddress;
import io.spotline.testsupport.Conditions;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WaitRequestTest {
    @Test
    void waitsForAJobThatOnlyTheDecisionLogHas(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.startAllMembers();
            String path = "/v1/jobs/" + group.submitJob("output");
            group.stopMember(0);
            group.wipeMember(0);
            Coordinator.recoverGroup(group.getStoreUri());
            // Delays the replay of the log until the request has arrived.
            group.store.lookupListener = _ -> Thread.sleep(100);
            group.startAllMembers();
            long startNanos;
            int statusCode;
            do {
                startNanos = System.nanoTime();
                statusCode = group.sendForwardedRequest(0, path + "?wait_seconds=5").statusCode();
            } while (statusCode == 503);

            assertThat(statusCode).isEqualTo(200);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .isGreaterThanOrEqualTo(Duration.ofSeconds(5));
        }
    }

    @Test
    void forwardsAWaitThatExceedsTheForwardingTimeout(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory, 3)) {
            group.startAllMembers();
            String path = "/v1/jobs/" + group.submitJob("output");
            int follower = (group.findLeaderIndex() + 1) % 3;
            waitUntil(
                    "the follower forwards",
                    () -> group.sendForwardedRequest(follower, path).statusCode() == 200);

            assertThat(group.sendForwardedRequest(follower, path + "?wait_seconds=6").statusCode())
                    .isEqualTo(200);
        }
    }

    @Test
    void keepsNoPlatformThreadPerWaitingClient(@TempDir Path directory) throws Exception {
        int clientCount = 100;
        List<Socket> sockets = new ArrayList<>();
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.startAllMembers();
            String jobId = group.submitJob("output");
            CoordinatorAddress address = group.addresses.getFirst();
            while (sockets.size() < clientCount) {
                sockets.add(new Socket(address.host(), address.port()));
                startWaitRequest(sockets.getLast(), jobId, group.credentials.getApiToken());
            }
            // The server has read the earlier requests before this one ends.
            group.callLeader("GET", "/v1/jobs/" + jobId + "?wait_seconds=1");
            long threadCount =
                    Thread.getAllStackTraces().keySet().stream()
                            .filter(thread -> thread.getName().startsWith("rest-"))
                            .count();

            assertThat(group.cancelJob(jobId).statusCode()).isEqualTo(200);
            for (Socket socket : sockets) {
                assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
                        .contains("HTTP/1.1 200", "\"cancelled\"");
            }
            assertThat(threadCount).isLessThan(clientCount / 2);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static void startWaitRequest(Socket socket, String jobId, String token)
            throws IOException {
        String request =
                String.join(
                        "\r\n",
                        "GET /v1/jobs/" + jobId + "?wait_seconds=600 HTTP/1.1",
                        "Authorization: Bearer " + token,
                        "Host: localhost",
                        "Connection: close",
                        "\r\n");
        socket.setSoTimeout(Math.toIntExact(Conditions.TIMEOUT.toMillis()));
        socket.getOutputStream().write(request.getBytes(US_ASCII));
    }
}
