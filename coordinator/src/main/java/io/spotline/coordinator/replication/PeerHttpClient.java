package io.spotline.coordinator.replication;

import io.spotline.protocol.security.Credentials;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends requests to the REST API of the other coordinators. Thread-safe. */
public final class PeerHttpClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerHttpClient.class);

    private final Credentials credentials;

    /** Created at the first use, because it slows the coordinator's start. */
    private @Nullable HttpClient client;

    public PeerHttpClient(Credentials credentials) {
        this.credentials = credentials;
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
