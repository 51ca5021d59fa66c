package io.spotline.coordinator.rest;

import io.spotline.coordinator.replication.PeerHttpClient;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.security.Credentials;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import org.eclipse.jetty.server.Request;

/** Lets a follower answer the web page, which can send requests only to its own origin. */
final class LeaderForwarder implements AutoCloseable {
    private static final String FORWARD_HEADER = "Spotline-Forward";
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final CoordinatorView coordinator;
    private final PeerHttpClient client;

    LeaderForwarder(CoordinatorView coordinator, Credentials credentials) {
        this.coordinator = coordinator;
        client = new PeerHttpClient(credentials);
    }

    /**
     * Returns the leader's reply to a request with the caller's own token, or empty if the request
     * does not ask for forwarding or no leader answers. The header is not passed on, so there is
     * one hop at most.
     */
    Optional<HttpResponse<byte[]>> forwardRequest(Request original, Duration waitTime) {
        Optional<CoordinatorAddress> leader = coordinator.findOtherLeader();
        if (leader.isEmpty()
                || !original.getMethod().equals("GET")
                || !"true".equals(original.getHeaders().get(FORWARD_HEADER))) {
            return Optional.empty();
        }
        URI uri = URI.create(leader.get().getApiUrl() + original.getHttpURI().getPathQuery());
        HttpRequest request =
                HttpRequest.newBuilder(uri)
                        .header("Authorization", original.getHeaders().get("Authorization"))
                        .timeout(TIMEOUT.plus(waitTime))
                        .build();
        return client.sendRequest(request);
    }

    @Override
    public void close() {
        client.close();
    }
}
