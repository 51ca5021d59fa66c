package io.spotline.coordinator.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.util.JsonFormat;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.ConnectionCounts;
import io.spotline.protocol.message.CoordinatorStatus;
import io.spotline.protocol.security.Credentials;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends requests to the REST API of the other coordinators. Thread-safe. */
public final class PeerHttpClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerHttpClient.class);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration STORE_PROBE_TIMEOUT = Duration.ofSeconds(2);

    private final Credentials credentials;

    /** Created at the first use, because it slows the coordinator's start. */
    private @Nullable HttpClient client;

    public PeerHttpClient(Credentials credentials) {
        this.credentials = credentials;
    }

    /** Returns the status of the coordinator at {@code address}, or empty if it does not reply. */
    Optional<CoordinatorStatus> readStatus(CoordinatorAddress address) throws IOException {
        URI uri = URI.create(address.getApiUrl() + "/health");
        HttpResponse<byte[]> reply =
                sendRequest(HttpRequest.newBuilder(uri).timeout(STATUS_TIMEOUT).build())
                        .orElse(null);
        if (reply == null
                || (reply.statusCode() != HttpURLConnection.HTTP_OK
                        && reply.statusCode() != HttpURLConnection.HTTP_UNAVAILABLE)) {
            return Optional.empty();
        }
        CoordinatorStatus.Builder status = CoordinatorStatus.newBuilder();
        JsonFormat.parser().ignoringUnknownFields().merge(new String(reply.body(), UTF_8), status);
        return Optional.of(status.build());
    }

    /** Returns whether the coordinator at {@code address} can write to the store. */
    public boolean canReachStore(CoordinatorAddress address) {
        HttpRequest request =
                createRequest(address, "/v1/store-probe")
                        .POST(HttpRequest.BodyPublishers.noBody())
                        .timeout(STORE_PROBE_TIMEOUT)
                        .build();
        return sendRequest(request)
                .filter(reply -> reply.statusCode() == HttpURLConnection.HTTP_OK)
                .isPresent();
    }

    /** Returns the default values if the coordinator at {@code address} gives no valid reply. */
    public ConnectionCounts countConnections(CoordinatorAddress address) {
        HttpResponse<byte[]> reply =
                sendRequest(
                                createRequest(address, "/v1/connections")
                                        .timeout(STATUS_TIMEOUT)
                                        .build())
                        .orElse(null);
        ConnectionCounts.Builder counts = ConnectionCounts.newBuilder();
        if (reply != null && reply.statusCode() == HttpURLConnection.HTTP_OK) {
            try {
                JsonFormat.parser()
                        .ignoringUnknownFields()
                        .merge(new String(reply.body(), UTF_8), counts);
            } catch (IOException e) {
                LOG.debug("invalid reply from {}", reply.uri(), e);
            }
        }
        return counts.build();
    }

    private HttpRequest.Builder createRequest(CoordinatorAddress address, String path) {
        return HttpRequest.newBuilder(URI.create(address.getApiUrl() + path))
                .header("Authorization", "Bearer " + credentials.getApiToken());
    }

    /** Returns empty if {@code request} gets no reply. */
    public Optional<HttpResponse<byte[]>> sendRequest(HttpRequest request) {
        try {
            return Optional.of(getClient().send(request, HttpResponse.BodyHandlers.ofByteArray()));
        } catch (IOException e) {
            LOG.debug("no reply from {}", request.uri(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return Optional.empty();
    }

    private synchronized HttpClient getClient() {
        if (client == null) {
            client =
                    HttpClient.newBuilder()
                            .version(HttpClient.Version.HTTP_1_1)
                            .proxy(HttpClient.Builder.NO_PROXY)
                            .sslContext(credentials.createSslContext())
                            .build();
        }
        return client;
    }

    @Override
    public synchronized void close() {
        if (client != null) {
            client.shutdownNow();
        }
    }
}
