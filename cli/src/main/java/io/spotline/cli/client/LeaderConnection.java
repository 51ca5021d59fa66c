package io.spotline.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.ApiError;
import io.spotline.protocol.security.ClientCredentials;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLHandshakeException;

/** Delivers requests to whichever coordinator leads. */
final class LeaderConnection implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
    private static final String PROBE_PATH = "/health";

    private final List<CoordinatorAddress> addresses;
    private final ClientCredentials credentials;
    private final Duration retryTimeout;
    private final HttpClient httpClient;
    private volatile CoordinatorAddress lastLeaderAddress;
    private volatile BooleanSupplier waitsForStore = () -> false;

    LeaderConnection(
            List<CoordinatorAddress> addresses,
            ClientCredentials credentials,
            Duration retryTimeout) {
        this.addresses = List.copyOf(addresses);
        this.credentials = credentials;
        this.retryTimeout = retryTimeout;
        lastLeaderAddress = addresses.getFirst();
        httpClient =
                HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .proxy(HttpClient.Builder.NO_PROXY)
                        .connectTimeout(PROBE_TIMEOUT)
                        .sslContext(credentials.createSslContext())
                        .build();
    }

    /** While {@code condition} holds, a leader that cannot reach the store restarts the timeout. */
    void setStoreWaitCondition(BooleanSupplier condition) {
        waitsForStore = condition;
    }

    /** Like {@link #requestBytes}, for a text. */
    String sendRequest(String method, String path, BodyPublisher body)
            throws IOException, InterruptedException {
        return new String(requestBytes(method, path, body), UTF_8);
    }

    /**
     * Returns the body of the leader's successful reply.
     *
     * @throws PlanningPendingException if the leader has yet to plan a submission
     * @throws CommandException if the leader refuses, or none answers for {@code retryTimeout}
     */
    byte[] requestBytes(String method, String path, BodyPublisher body)
            throws IOException, InterruptedException {
        Map<String, String> errorsByAddress = new TreeMap<>();
        CoordinatorAddress address = lastLeaderAddress;
        long firstFailureNanos = 0;
        for (int attemptIndex = 0; ; attemptIndex++) {
            CoordinatorAddress nextAddress =
                    addresses.get((addresses.indexOf(address) + 1) % addresses.size());
            try {
                HttpResponse<byte[]> response = exchangeMessages(address, method, path, body);
                if (response.statusCode() / 100 == 2) {
                    lastLeaderAddress = address;
                    return response.body();
                }
                ApiError error = parseError(response);
                throwIfPermanent(response.statusCode(), error);
                if (error.getCode().equals("planning")) {
                    lastLeaderAddress = address;
                    throw new PlanningPendingException(error.getMessage());
                }
                errorsByAddress.put(address.toString(), error.getMessage());
                if (error.getCode().equals("store_unreachable") && waitsForStore.getAsBoolean()) {
                    firstFailureNanos = System.nanoTime();
                }
                if (!error.getLeaderApiAddress().isEmpty()) {
                    nextAddress = CoordinatorAddress.parseAddress(error.getLeaderApiAddress());
                }
            } catch (CommandException | PlanningPendingException e) {
                throw e;
            } catch (IOException e) {
                errorsByAddress.put(address.toString(), describeFailure(e));
            }
            if (attemptIndex == 0) {
                firstFailureNanos = System.nanoTime();
            } else if (System.nanoTime() - firstFailureNanos > retryTimeout.toNanos()) {
                throw new CommandException(
                        ExitCode.UNAVAILABLE,
                        "no leader served the request for %d s: %s"
                                .formatted(retryTimeout.toSeconds(), errorsByAddress));
            } else {
                Thread.sleep(RETRY_DELAY);
            }
            address = nextAddress;
        }
    }

    /**
     * A submission with a large input takes long, so requests have no timeout. Instead, a probe
     * tells a coordinator that is working from one that is paused or cut off.
     */
    private HttpResponse<byte[]> exchangeMessages(
            CoordinatorAddress address, String method, String path, BodyPublisher body)
            throws IOException, InterruptedException {
        HttpRequest request = createRequest(address, path).method(method, body).build();
        Future<HttpResponse<byte[]>> reply =
                httpClient.sendAsync(request, BodyHandlers.ofByteArray());
        try {
            while (true) {
                try {
                    return reply.get(PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                } catch (TimeoutException _) {
                    probeCoordinator(address, reply);
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } finally {
            reply.cancel(true);
        }
    }

    private void probeCoordinator(CoordinatorAddress address, Future<?> reply)
            throws IOException, InterruptedException {
        try {
            HttpRequest probe = createRequest(address, PROBE_PATH).timeout(PROBE_TIMEOUT).build();
            httpClient.send(probe, BodyHandlers.discarding());
        } catch (IOException e) {
            if (!reply.isDone()) {
                throw e;
            }
        }
    }

    private HttpRequest.Builder createRequest(CoordinatorAddress address, String path) {
        return HttpRequest.newBuilder(URI.create(address.getApiUrl() + path))
                .header("Authorization", "Bearer " + credentials.getApiToken());
    }

    private static ApiError parseError(HttpResponse<byte[]> response) {
        ApiError.Builder error = ApiError.newBuilder();
        try {
            JsonFormat.parser()
                    .ignoringUnknownFields()
                    .merge(new String(response.body(), UTF_8), error);
        } catch (InvalidProtocolBufferException _) {
            error.setMessage("HTTP status " + response.statusCode() + " from " + response.uri());
        }
        return error.build();
    }

    private void throwIfPermanent(int statusCode, ApiError error) throws CommandException {
        if (statusCode == 401) {
            throw new CommandException(
                    ExitCode.UNAUTHORIZED,
                    "the cluster rejected the credentials in " + credentials.getDirectory());
        }
        if (statusCode == 403) {
            throw new CommandException(ExitCode.UNAUTHORIZED, error.getMessage());
        }
        // A coordinator replies 503 if it does not lead, or cannot reach the store.
        if (statusCode <= 500) {
            ExitCode exitCode = statusCode == 500 ? ExitCode.ERROR : ExitCode.REFUSED;
            throw new CommandException(exitCode, error.getMessage());
        }
    }

    private static String describeFailure(IOException failure) {
        return switch (failure) {
            case ConnectException _ -> "cannot connect";
            case SSLHandshakeException _ ->
                    "TLS handshake failed; check that the credentials belong to this cluster";
            default -> failure.toString();
        };
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }
}
