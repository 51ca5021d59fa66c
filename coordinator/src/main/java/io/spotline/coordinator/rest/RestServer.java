package io.spotline.coordinator.rest;

import io.spotline.coordinator.access.Caller;
import io.spotline.coordinator.replication.NotLeaderException;
import io.spotline.coordinator.submission.ByteBudget;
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
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates and dispatches requests, and turns exceptions into {@code ApiError} replies. */
public final class RestServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RestServer.class);
    private static final int ACCEPT_BACKLOG = 1024;
    private static final int MIN_THREAD_COUNT = 3;
    private static final int MAX_THREAD_COUNT = 16;
    private static final long MAX_OVERSIZED_BODY_BYTES = 16L << 30;

    /** Longer than the time for which the JDK's client keeps an idle connection. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

    private final Credentials credentials;
    private final CoordinatorView coordinator;
    private final List<Route> routes;
    private final Authenticator authenticator;
    private final LeaderForwarder forwarder;
    private final HandlerPool handlerPool = new HandlerPool();
    private final ByteBudget relayedReplies =
            new ByteBudget(
                    "the unsent replies from the leader", HandlerPool.MAX_REPLY_BYTES_PER_ROUTE);
    private final Server server;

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
        authenticator = new Authenticator(credentials, coordinator);
        forwarder = new LeaderForwarder(coordinator, credentials);
        QueuedThreadPool threads = new QueuedThreadPool(MAX_THREAD_COUNT, MIN_THREAD_COUNT);
        threads.setName("rest-server");
        threads.setDaemon(true);
        threads.setVirtualThreadsExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server = new Server(threads);
        ServerConnector connector = createConnector(address, usesTls);
        server.addConnector(connector);
        server.setHandler(
                new Handler.Abstract() {
                    @Override
                    public boolean handle(Request request, Response response, Callback callback) {
                        serveRequest(request, response, callback);
                        return true;
                    }
                });
        server.setErrorHandler(RestServer::rejectMalformedRequest);
        try {
            connector.open();
        } catch (IOException e) {
            String reason = Objects.requireNonNullElse(e.getCause(), e).getMessage();
            throw new IOException("cannot listen on " + address + ": " + reason, e);
        }
        LifeCycle.start(server);
    }

    private ServerConnector createConnector(CoordinatorAddress address, boolean usesTls) {
        HttpConfiguration configuration = new HttpConfiguration();
        configuration.setSendServerVersion(false);
        // Routes match the encoded path and name no file, so no escape is ambiguous.
        configuration.setUriCompliance(UriCompliance.UNSAFE);
        // All nodes have one certificate, whose name is not that of a host.
        configuration.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
        SslContextFactory.Server tls = null;
        if (usesTls) {
            tls = new SslContextFactory.Server();
            tls.setSslContext(credentials.createSslContext());
        }
        ServerConnector connector =
                new ServerConnector(
                        server,
                        /* acceptors= */ 1,
                        /* selectors= */ 1,
                        AbstractConnectionFactory.getFactories(
                                tls, new HttpConnectionFactory(configuration)));
        connector.setHost(address.host());
        connector.setPort(address.port());
        connector.setAcceptQueueSize(ACCEPT_BACKLOG);
        connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
        return connector;
    }

    /** Runs on a virtual thread, so it must not call the store; see {@link HandlerPool}. */
    private void serveRequest(Request request, Response response, Callback callback) {
        // A client that waits for its reply is not idle.
        request.addIdleTimeoutListener(_ -> false);
        try {
            dispatchRequest(request, response);
            callback.succeeded();
        } catch (IOException e) {
            callback.failed(new Request.Handler.AbortException(e));
        }
    }

    private void dispatchRequest(Request request, Response response) throws IOException {
        InputStream body = Content.Source.asInputStream(request);
        Route route;
        ApiRequest apiRequest;
        HandlerPool.Reply reply;
        Duration waitTime = Duration.ZERO;
        try {
            URI uri = parseUri(request);
            String rawPath = uri.getRawPath();
            List<Route> candidates =
                    routes.stream()
                            .filter(candidate -> candidate.matchPath(rawPath).isPresent())
                            .toList();
            Caller caller =
                    candidates.isEmpty() || candidates.getFirst().requiresToken()
                            ? authenticator.identifyCaller(request, rawPath)
                            : Caller.ANONYMOUS;
            route = selectRoute(candidates, request, response, rawPath);
            Authenticator.checkRole(caller, route);
            apiRequest = new ApiRequest(route, caller, uri, request.getLength(), body);
            if (route.listQueryParameters().contains(ApiRequest.WAIT_PARAMETER)) {
                waitTime = apiRequest.getWaitTime();
                coordinator.getLeaderService().awaitJobEnd(apiRequest.getJobId(), waitTime);
            }
            reply = runHandler(route, apiRequest, request.getLength());
        } catch (IOException | InterruptedException | RuntimeException e) {
            Optional<HttpResponse<byte[]>> leaderReply =
                    classifyException(e) == ErrorCode.NOT_LEADER
                            ? forwarder.forwardRequest(request, waitTime)
                            : Optional.empty();
            if (leaderReply.isPresent()) {
                relayReply(request, body, response, leaderReply.get());
            } else {
                sendError(request, body, response, e);
            }
            return;
        }
        try (reply) {
            sendReply(
                    response,
                    apiRequest.getReplyStatus(),
                    route.responseType().mediaType(),
                    reply.body());
        }
    }

    /** {@code bodyLength} is -1 if it is unknown. */
    private HandlerPool.Reply runHandler(Route route, ApiRequest request, long bodyLength)
            throws IOException, InterruptedException {
        // The handler refuses a longer body unread, and a jar is streamed.
        long loadedBytes = 0;
        if (route.hasJsonBody() && bodyLength <= SizeLimits.MAX_REQUEST_BYTES) {
            loadedBytes = bodyLength < 0 ? SizeLimits.MAX_REQUEST_BYTES : bodyLength;
        }
        return handlerPool.runHandler(
                route, loadedBytes, () -> route.handler().handleRequest(request));
    }

    private void relayReply(
            Request request, InputStream body, Response response, HttpResponse<byte[]> leaderReply)
            throws IOException {
        try (ByteBudget.Reservation memory = relayedReplies.openReservation()) {
            try {
                // No permit limits the number of replies that would wait here.
                memory.addBytes(leaderReply.body().length, Duration.ZERO);
            } catch (RequestRefusedException e) {
                sendError(request, body, response, e);
                return;
            }
            String mediaType =
                    leaderReply
                            .headers()
                            .firstValue(HttpHeader.CONTENT_TYPE.asString())
                            .orElse(Route.JSON_MEDIA_TYPE);
            sendReply(response, leaderReply.statusCode(), mediaType, leaderReply.body());
        }
    }

    private static URI parseUri(Request request) throws RequestRefusedException {
        try {
            return new URI("http://coordinator" + request.getHttpURI().getPathQuery());
        } catch (URISyntaxException e) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "invalid URI '%s': %s"
                            .formatted(request.getHttpURI().getPathQuery(), e.getReason()));
        }
    }

    private static Route selectRoute(
            List<Route> candidates, Request request, Response response, String rawPath)
            throws RequestRefusedException {
        if (candidates.isEmpty()) {
            throw ErrorCode.NOT_FOUND.createException("there is no route " + rawPath);
        }
        String method = request.getMethod();
        for (Route route : candidates) {
            if (route.method().equals(method.equals("HEAD") ? "GET" : method)) {
                return route;
            }
        }
        String allowed = String.join(", ", candidates.stream().map(Route::method).toList());
        response.getHeaders().put(HttpHeader.ALLOW, allowed);
        throw ErrorCode.METHOD_NOT_ALLOWED.createException(rawPath + " accepts only " + allowed);
    }

    private void sendError(
            Request request, InputStream body, Response response, Exception exception)
            throws IOException {
        ErrorCode code = classifyException(exception);
        ApiError.Builder error =
                ApiError.newBuilder()
                        .setCode(code.getName())
                        .setMessage(Objects.toString(exception.getMessage(), code.getName()));
        if (code == ErrorCode.NOT_LEADER) {
            coordinator
                    .findOtherLeader()
                    .ifPresent(leader -> error.setLeaderApiAddress(leader.toString()));
        } else if (code == ErrorCode.UNAUTHORIZED) {
            response.getHeaders().put(HttpHeader.WWW_AUTHENTICATE, "Bearer");
        } else if (code == ErrorCode.INTERNAL_ERROR) {
            LOG.error("{} {} failed", request.getMethod(), request.getHttpURI(), exception);
            error.setMessage(exception.toString());
        }
        if (code != ErrorCode.UNAUTHORIZED && code != ErrorCode.LIMIT_EXCEEDED) {
            discardBody(body, SizeLimits.MAX_JAR_BYTES);
        }
        sendReply(
                response,
                code.getHttpStatus(),
                Route.JSON_MEDIA_TYPE,
                ApiRoutes.encodeJson(error.build()));
        if (code != ErrorCode.UNAUTHORIZED) {
            // The reply comes first, so that a client that reads while it sends can stop early.
            discardBody(body, MAX_OVERSIZED_BODY_BYTES);
        }
    }

    /** Replies to a request that Jetty has refused, with its status and reason. */
    private static boolean rejectMalformedRequest(
            Request request, Response response, Callback callback) throws IOException {
        int status = response.getStatus();
        ErrorCode code =
                status == HttpStatus.INTERNAL_SERVER_ERROR_500
                        ? ErrorCode.INTERNAL_ERROR
                        : ErrorCode.INVALID_REQUEST;
        ApiError error =
                ApiError.newBuilder()
                        .setCode(code.getName())
                        .setMessage(
                                String.valueOf(request.getAttribute(ErrorHandler.ERROR_MESSAGE)))
                        .build();
        setHeaders(response, Route.JSON_MEDIA_TYPE);
        response.write(true, ByteBuffer.wrap(ApiRoutes.encodeJson(error)), callback);
        return true;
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

    private static void sendReply(Response response, int status, String mediaType, byte[] body)
            throws IOException {
        response.setStatus(status);
        setHeaders(response, mediaType);
        Content.Sink.write(response, true, ByteBuffer.wrap(body));
    }

    private static void setHeaders(Response response, String mediaType) {
        response.getHeaders()
                .put(HttpHeader.CONTENT_TYPE, mediaType)
                .put("X-Content-Type-Options", "nosniff")
                .put("X-Frame-Options", "DENY")
                .put(HttpHeader.CACHE_CONTROL, "no-store");
    }

    @Override
    public void close() {
        LifeCycle.stop(server);
        handlerPool.close();
        forwarder.close();
    }
}
