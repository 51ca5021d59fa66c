package io.spotline.coordinator.rest;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.spotline.coordinator.replication.NotLeaderException;
import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.JarRepository;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.coordinator.submission.SizeLimits;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.ApiError;
import io.spotline.protocol.security.Credentials;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates and dispatches requests, and turns exceptions into {@code ApiError} replies. */
public final class RestServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RestServer.class);
    private static final String BEARER_PREFIX = "Bearer ";
    private static final int ACCEPT_BACKLOG = 1024;
    private static final long MAX_OVERSIZED_BODY_BYTES = 16L << 30;

    private final Credentials credentials;
    private final CoordinatorView coordinator;
    private final List<Route> routes;
    private final LeaderForwarder forwarder;
    private final HttpServer server;
    // A file operation on a blocked mount would keep the carrier of a virtual thread.
    private final ExecutorService executor =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("rest-", 0).factory());

    /** Serves HTTP on a loopback {@code address}, and HTTPS on any other. */
    public RestServer(
            CoordinatorAddress address,
            Credentials credentials,
            CoordinatorView coordinator,
            JarRepository jars)
            throws IOException {
        this(address, !address.isLoopback(), credentials, coordinator, jars);
    }

    RestServer(
            CoordinatorAddress address,
            boolean usesTls,
            Credentials credentials,
            CoordinatorView coordinator,
            JarRepository jars)
            throws IOException {
        this.credentials = credentials;
        this.coordinator = coordinator;
        routes = new ApiRoutes(coordinator, jars).getRoutes();
        forwarder = new LeaderForwarder(coordinator, credentials);
        // The server writes headers and body separately, which costs 40 ms with Nagle's algorithm.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        if (!usesTls) {
            server = HttpServer.create();
        } else {
            HttpsServer httpsServer = HttpsServer.create();
            httpsServer.setHttpsConfigurator(new HttpsConfigurator(credentials.createSslContext()));
            server = httpsServer;
        }
        try {
            server.bind(new InetSocketAddress(address.host(), address.port()), ACCEPT_BACKLOG);
        } catch (IOException e) {
            server.stop(0);
            throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
        server.setExecutor(executor);
        server.createContext("/", this::handleExchange);
        server.start();
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            Route route;
            ApiRequest request;
            byte[] body;
            Duration waitTime = Duration.ZERO;
            try {
                route = selectRoute(exchange);
                String rawPath = exchange.getRequestURI().getRawPath();
                request =
                        new ApiRequest(
                                exchange,
                                route.matchPath(rawPath).orElseThrow(),
                                route.listQueryParameters());
                if (route.listQueryParameters().contains(ApiRequest.WAIT_PARAMETER)) {
                    waitTime = request.getWaitTime();
                }
                body = route.handler().handleRequest(request);
            } catch (IOException | InterruptedException | RuntimeException e) {
                Optional<HttpResponse<byte[]>> leaderReply =
                        classifyException(e) == ErrorCode.NOT_LEADER
                                ? forwarder.forwardRequest(exchange, waitTime)
                                : Optional.empty();
                if (leaderReply.isPresent()) {
                    HttpResponse<byte[]> reply = leaderReply.get();
                    sendReply(exchange, reply.statusCode(), Route.JSON_MEDIA_TYPE, reply.body());
                } else {
                    sendError(exchange, e);
                }
                return;
            }
            sendReply(exchange, request.getReplyStatus(), route.responseType().mediaType(), body);
        }
    }

    private Route selectRoute(HttpExchange exchange) throws RequestRefusedException {
        String rawPath = exchange.getRequestURI().getRawPath();
        List<Route> candidates =
                routes.stream().filter(route -> route.matchPath(rawPath).isPresent()).toList();
        if (candidates.isEmpty() || candidates.getFirst().requiresToken()) {
            checkToken(exchange);
        }
        if (candidates.isEmpty()) {
            throw ErrorCode.NOT_FOUND.createException("there is no route " + rawPath);
        }
        String method = exchange.getRequestMethod();
        for (Route route : candidates) {
            if (route.method().equals(method.equals("HEAD") ? "GET" : method)) {
                return route;
            }
        }
        String allowed = String.join(", ", candidates.stream().map(Route::method).toList());
        exchange.getResponseHeaders().set("Allow", allowed);
        throw ErrorCode.METHOD_NOT_ALLOWED.createException(rawPath + " accepts only " + allowed);
    }

    private void checkToken(HttpExchange exchange) throws RequestRefusedException {
        String header =
                Objects.toString(exchange.getRequestHeaders().getFirst("Authorization"), "");
        if (!header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                || !credentials.matchesApiToken(header.substring(BEARER_PREFIX.length()))) {
            exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
            throw ErrorCode.UNAUTHORIZED.createException(
                    "the Authorization header must be 'Bearer' and the cluster's API token");
        }
    }

    private void sendError(HttpExchange exchange, Exception exception) throws IOException {
        ErrorCode code = classifyException(exception);
        ApiError.Builder error =
                ApiError.newBuilder()
                        .setCode(code.getName())
                        .setMessage(Objects.toString(exception.getMessage(), code.getName()));
        if (code == ErrorCode.NOT_LEADER) {
            coordinator
                    .findOtherLeader()
                    .ifPresent(leader -> error.setLeaderApiAddress(leader.toString()));
        } else if (code == ErrorCode.INTERNAL_ERROR) {
            LOG.error(
                    "{} {} failed",
                    exchange.getRequestMethod(),
                    exchange.getRequestURI(),
                    exception);
            error.setMessage(exception.toString());
        }
        if (code != ErrorCode.UNAUTHORIZED && code != ErrorCode.LIMIT_EXCEEDED) {
            discardBody(exchange.getRequestBody(), SizeLimits.MAX_JAR_BYTES);
        }
        sendReply(
                exchange,
                code.getHttpStatus(),
                Route.JSON_MEDIA_TYPE,
                ApiRoutes.encodeJson(error.build()));
        if (code != ErrorCode.UNAUTHORIZED && !exchange.getRequestMethod().equals("HEAD")) {
            // The reply comes first, so that a client that reads while it sends can stop early.
            discardBody(exchange.getRequestBody(), MAX_OVERSIZED_BODY_BYTES);
        }
    }

    /** A client that is still sending would otherwise see a connection reset, not the reply. */
    private static void discardBody(InputStream body, long maxBytes) throws IOException {
        byte[] buffer = new byte[1 << 16];
        long totalBytes = 0;
        for (int count = 0; count >= 0 && totalBytes <= maxBytes; ) {
            count = body.read(buffer);
            totalBytes += count;
        }
    }

    private static ErrorCode classifyException(Throwable exception) {
        return switch (exception) {
            case RequestRefusedException refusal -> refusal.getCode();
            case NotLeaderException _, InterruptedException _ -> ErrorCode.NOT_LEADER;
            case StoreUnavailableException _ -> ErrorCode.STORE_UNREACHABLE;
            case StoreAccessDeniedException _ -> ErrorCode.ACCESS_DENIED;
            case StorageException _ -> ErrorCode.INVALID_REQUEST;
            default ->
                    exception.getCause() == null
                            ? ErrorCode.INTERNAL_ERROR
                            : classifyException(exception.getCause());
        };
    }

    private static void sendReply(HttpExchange exchange, int status, String mediaType, byte[] body)
            throws IOException {
        exchange.getResponseHeaders().set("Content-Type", mediaType);
        exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
        exchange.getResponseHeaders().set("X-Frame-Options", "DENY");
        exchange.getResponseHeaders().set("Cache-Control", "no-store");
        if (exchange.getRequestMethod().equals("HEAD")) {
            exchange.sendResponseHeaders(status, -1);
        } else {
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
            // Closing the exchange would first wait for the rest of the request.
            exchange.getResponseBody().flush();
        }
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
        forwarder.close();
    }
}
