package io.spotline.coordinator.rest;

import com.sun.net.httpserver.HttpExchange;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.security.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a follower answer the web page, which can send requests only to its own origin. */
final class LeaderForwarder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderForwarder.class);
    private static final String FORWARD_HEADER = "Spotline-Forward";
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final CoordinatorView coordinator;
    private final Credentials credentials;

    /** Created at the first use, because it slows the coordinator's start. */
    private @Nullable HttpClient client;

    LeaderForwarder(CoordinatorView coordinator, Credentials credentials) {
        this.coordinator = coordinator;
        this.credentials = credentials;
    }

    /**
     * Returns the leader's reply to an authenticated request, or empty if the request does not ask
     * for forwarding or no leader answers. The header is not passed on, so there is one hop at
     * most.
     */
    Optional<HttpResponse<byte[]>> forwardRequest(HttpExchange exchange) {
        Optional<CoordinatorAddress> leader = coordinator.findOtherLeader();
        if (leader.isEmpty()
                || !exchange.getRequestMethod().equals("GET")
                || !"true".equals(exchange.getRequestHeaders().getFirst(FORWARD_HEADER))) {
            return Optional.empty();
        }
        URI uri = URI.create(leader.get().getApiUrl() + exchange.getRequestURI().getRawPath());
        HttpRequest request =
                HttpRequest.newBuilder(uri)
                        .header("Authorization", "Bearer " + credentials.getApiToken())
                        .timeout(TIMEOUT)
                        .build();
        try {
            return Optional.of(getClient().send(request, HttpResponse.BodyHandlers.ofByteArray()));
        } catch (IOException e) {
            LOG.debug("Cannot forward a request to {}", uri, e);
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
