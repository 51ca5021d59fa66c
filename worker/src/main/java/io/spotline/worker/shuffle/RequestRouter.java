package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.PeerUnreachable;
import io.spotline.protocol.message.ReadPriority;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.ReadResponse;
import io.spotline.protocol.message.SlowFetch;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.concurrent.WorkerLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each request to its holder directly or, while that link is broken or slow, through a third
 * worker, the forwarder. The handlers of a slow link may use another holder. If the link stalls, a
 * request that is still needed is also sent on another route, and the first response decides the
 * route, so a holder that is slow itself keeps its direct link. After a failure the next request
 * takes another route. Failures are reported to the leader. Confined to the worker loop.
 */
final class RequestRouter {
    private static final Logger LOG = LoggerFactory.getLogger(RequestRouter.class);
    private static final Duration ROUTE_LIFETIME = Duration.ofSeconds(30);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration FAILURE_LIFETIME = Duration.ofSeconds(10);

    /** A link is reported after this many ticks in which it is slow: 1 s by default. */
    private static final int SLOW_TICKS_PER_REPORT = 20;

    private static final int FORWARDERS_PER_DIRECT_ATTEMPT = 3;

    /** A tick starts one hedge, and this many more for each that has just answered first. */
    private static final int HEDGES_PER_SUCCESSFUL_HEDGE = 3;

    private final WorkerLoop loop;
    private final EventSink events;
    private final ConnectionPool connections;
    private final Duration slowPeerTimeout;
    private final int forwardTimeoutMillis;
    private final SlowPeerDetector detector = new SlowPeerDetector();
    private final Map<Long, Link> linksByWorkerId = new HashMap<>();

    /** The links that have had calls since the last tick. */
    private final Set<Link> activeLinks = new LinkedHashSet<>();

    /** The forwarders that were reported as unreachable within {@link #REPORT_INTERVAL}. */
    private final Set<Long> reportedForwarderIds = new HashSet<>();

    private List<Peer> namedForwarders = List.of();
    private long forwarderRequestNanos = System.nanoTime() - REPORT_INTERVAL.toNanos();
    private int successfulHedgeCount;
    private boolean isTickScheduled;

    private static final class Link {
        final Peer holder;
        final SequencedSet<Call> calls = new LinkedHashSet<>();
        final SlowPeerDetector.Wait wait = new SlowPeerDetector.Wait();

        /** Null while requests are sent directly. */
        @Nullable Peer forwarder;

        long routeStartNanos;

        /** Whether the previous route had delivered no bytes when it was left. */
        boolean wasSilent;

        /** Whether calls have been pending ever since the link was found slow. */
        boolean isSlow;

        /** The paths that have failed since the last response. */
        int failedPathCount;

        int hedgeCount;
        int slowTickCount;
        boolean hasUnreportedResponse;
        long reportNanos = System.nanoTime() - FAILURE_LIFETIME.toNanos();

        Link(Peer holder) {
            this.holder = holder;
        }

        void setRoute(@Nullable Peer newForwarder) {
            forwarder = newForwarder;
            routeStartNanos = System.nanoTime();
            wasSilent = wait.isSilent();
            wait.restartWait();
            hedgeCount = 0;
        }

        boolean removeCall(Call call) {
            boolean wasPending = calls.remove(call);
            isSlow &= !calls.isEmpty();
            slowTickCount = isSlow ? slowTickCount : 0;
            return wasPending;
        }

        boolean isForwarded() {
            return forwarder != null && !hasElapsed(routeStartNanos, ROUTE_LIFETIME);
        }

        boolean hasFailed() {
            return !hasElapsed(reportNanos, FAILURE_LIFETIME);
        }

        boolean isHealthy() {
            return !isSlow && !isForwarded() && failedPathCount == 0;
        }
    }

    private static final class Call {
        final Peer holder;
        final ReadRequest request;
        final ResponseHandler handler;

        /** Only the failure of this path fails the call; that of a hedge does not. */
        @Nullable Path decidingPath;

        /** Whether the handler has turned to another holder. */
        boolean isAbandoned;

        Call(Peer holder, ReadRequest request, ResponseHandler handler) {
            this.holder = holder;
            this.request = request;
            this.handler = handler;
        }
    }

    RequestRouter(
            WorkerLoop loop,
            EventSink events,
            ConnectionPool connections,
            Duration peerTimeout,
            Duration slowPeerTimeout) {
        this.loop = loop;
        this.events = events;
        this.connections = connections;
        this.slowPeerTimeout = slowPeerTimeout;
        // The forwarder must answer before this worker takes it for unreachable.
        forwardTimeoutMillis = Math.clamp(peerTimeout.toMillis() / 2, 1, Integer.MAX_VALUE);
    }

    private static boolean hasElapsed(long startNanos, Duration duration) {
        return System.nanoTime() - startNanos >= duration.toNanos();
    }

    /** Calls {@code handler} later, never from this method. */
    void sendRequest(Peer holder, ReadRequest request, ResponseHandler handler) {
        Link link = linksByWorkerId.computeIfAbsent(holder.getWorkerId(), _ -> new Link(holder));
        if (link.forwarder != null
                && (connections.isPeerLost(link.forwarder) || !link.isForwarded())) {
            link.setRoute(null);
        }
        if (link.calls.isEmpty()) {
            link.wait.restartWait();
            link.hedgeCount = 0;
        }
        Call call = new Call(holder, request, handler);
        link.calls.add(call);
        call.decidingPath = startPath(link, call, link.forwarder);
        activeLinks.add(link);
        scheduleTick();
    }

    private Path startPath(Link link, Call call, @Nullable Peer forwarder) {
        Path path = new Path(link, call, forwarder);
        if (forwarder == null) {
            connections.sendRequest(call.holder, call.request, path);
        } else {
            ReadRequest request =
                    call.request.toBuilder()
                            .setForwardTarget(call.holder)
                            .setForwardTimeoutMillis(forwardTimeoutMillis)
                            .build();
            connections.sendRequest(forwarder, request, path);
        }
        return path;
    }

    /** One transmission of a call. */
    private final class Path implements ResponseHandler {
        private final Link link;
        private final Call call;
        private final @Nullable Peer forwarder;

        Path(Link link, Call call, @Nullable Peer forwarder) {
            this.link = link;
            this.call = call;
            this.forwarder = forwarder;
        }

        @Override
        public void handleResponse(ReadResponse response, ByteBuf payload) {
            // Either the direct link was only delayed, or the holder itself had paused.
            if (forwarder == null
                    && link.forwarder != null
                    && (link.wasSilent || !hasElapsed(link.routeStartNanos, slowPeerTimeout))) {
                link.setRoute(null);
            }
            if (!link.removeCall(call)) {
                return;
            }
            link.hasUnreportedResponse = true;
            if (link.failedPathCount > 0 && forwarder != null) {
                sendReport(link, true);
            }
            link.failedPathCount = 0;
            if (call.decidingPath != this && !Objects.equals(forwarder, link.forwarder)) {
                successfulHedgeCount++;
                moveCalls(link, forwarder);
            }
            link.hedgeCount = 0;
            detector.recordResponse(link.wait);
            call.handler.handleResponse(response, payload);
        }

        @Override
        public void handleFailure() {
            boolean endsCall = call.decidingPath == this && link.removeCall(call);
            boolean endsRoute = endsCall && Objects.equals(forwarder, link.forwarder);
            if (forwarder != null) {
                reportIfUnreachable(forwarder);
            }
            if (!connections.isPeerLost(link.holder)) {
                if (endsRoute) {
                    boolean isDirectNext =
                            ++link.failedPathCount % (FORWARDERS_PER_DIRECT_ATTEMPT + 1) == 0;
                    link.setRoute(isDirectNext ? null : selectForwarder(link));
                }
                if ((endsRoute || forwarder == null)
                        && hasElapsed(link.reportNanos, REPORT_INTERVAL)) {
                    sendReport(link, link.forwarder != null && link.failedPathCount == 0);
                }
            }
            if (endsCall) {
                call.handler.handleFailure();
            }
        }
    }

    /** Lets the leader tell a reader that reaches no peer from a holder that no peer reaches. */
    private void reportIfUnreachable(Peer forwarder) {
        if (!connections.isPeerResponsive(forwarder)
                && !connections.isPeerLost(forwarder)
                && reportedForwarderIds.add(forwarder.getWorkerId())) {
            loop.scheduleAction(
                    REPORT_INTERVAL, () -> reportedForwarderIds.remove(forwarder.getWorkerId()));
            events.reportEvent(
                    WorkerEvent.newBuilder()
                            .setPeerUnreachable(
                                    PeerUnreachable.newBuilder()
                                            .setWorkerId(forwarder.getWorkerId())
                                            .setIsForwarder(true)));
        }
    }

    private void sendReport(Link link, boolean isForwarded) {
        link.reportNanos = System.nanoTime();
        events.reportEvent(
                WorkerEvent.newBuilder()
                        .setPeerUnreachable(
                                PeerUnreachable.newBuilder()
                                        .setWorkerId(link.holder.getWorkerId())
                                        .setFollowsResponse(
                                                link.hasUnreportedResponse || isForwarded)
                                        .setIsForwarded(isForwarded)));
        link.hasUnreportedResponse = false;
    }

    private void moveCalls(Link link, @Nullable Peer forwarder) {
        if (link.forwarder == null && forwarder != null) {
            LOG.info(
                    "The link to peer {} stalls; reading through {}",
                    Identifiers.formatId(link.holder.getWorkerId()),
                    Identifiers.formatId(forwarder.getWorkerId()));
        }
        link.setRoute(forwarder);
        for (Call call : link.calls) {
            if (!call.isAbandoned) {
                call.decidingPath = startPath(link, call, forwarder);
            }
        }
    }

    /** Prefers peers with a working connection, and asks the leader for more if those are few. */
    private @Nullable Peer selectForwarder(Link brokenLink) {
        List<Peer> candidates = new ArrayList<>();
        for (Link link : linksByWorkerId.values()) {
            if (link != brokenLink
                    && link.isHealthy()
                    && connections.isPeerResponsive(link.holder)) {
                candidates.add(link.holder);
            }
        }
        if (candidates.size() < FORWARDERS_PER_DIRECT_ATTEMPT) {
            requestForwarders();
            namedForwarders.stream()
                    .filter(peer -> peer.getWorkerId() != brokenLink.holder.getWorkerId())
                    .filter(peer -> !isSuspect(peer) && !connections.isPeerLost(peer))
                    .forEach(candidates::add);
        }
        if (candidates.stream().anyMatch(peer -> !peer.equals(brokenLink.forwarder))) {
            candidates.removeIf(peer -> peer.equals(brokenLink.forwarder));
        }
        return candidates.isEmpty()
                ? null
                : candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
    }

    private void requestForwarders() {
        if (hasElapsed(forwarderRequestNanos, REPORT_INTERVAL)) {
            forwarderRequestNanos = System.nanoTime();
            events.reportEvent(WorkerEvent.newBuilder().setNeedsForwarders(true));
        }
    }

    void setNamedForwarders(List<Peer> peers) {
        namedForwarders = peers;
    }

    /** Returns whether the link to {@code peer} is slow or forwarded, or has failed recently. */
    boolean isSuspect(Peer peer) {
        Link link = linksByWorkerId.get(peer.getWorkerId());
        return link != null && (link.isSlow || link.isForwarded() || link.hasFailed());
    }

    boolean hasFailed(Peer peer) {
        Link link = linksByWorkerId.get(peer.getWorkerId());
        return link != null && link.hasFailed();
    }

    /** Returns whether the next request to {@code peer} would pass through a forwarder. */
    boolean isForwarded(Peer peer) {
        Link link = linksByWorkerId.get(peer.getWorkerId());
        return link != null && link.isForwarded();
    }

    /** Fails the calls to a lost worker, on whichever path they are. */
    void removeLink(long workerId) {
        Link link = linksByWorkerId.remove(workerId);
        if (link != null) {
            List<Call> calls = List.copyOf(link.calls);
            link.calls.clear();
            loop.postAction(() -> calls.forEach(call -> call.handler.handleFailure()));
        }
    }

    void removeIdleLinks() {
        linksByWorkerId.values().removeIf(link -> link.calls.isEmpty());
    }

    private void scheduleTick() {
        if (!isTickScheduled && !activeLinks.isEmpty()) {
            isTickScheduled = true;
            loop.scheduleAction(
                    SlowPeerDetector.getTickInterval(slowPeerTimeout), this::handleTick);
        }
    }

    private void handleTick() {
        isTickScheduled = false;
        activeLinks.removeIf(link -> link.calls.isEmpty());
        scheduleTick();
        for (Link link : activeLinks) {
            link.wait.isReceiving =
                    link.forwarder == null && connections.pollReception(link.holder);
            link.wait.hasOnlyCopies =
                    link.calls.stream()
                            .allMatch(
                                    call ->
                                            call.request.getPriority()
                                                    == ReadPriority.READ_PRIORITY_COPY);
        }
        detector.countTick(activeLinks.stream().map(link -> link.wait).toList());
        List<Link> slowLinks = new ArrayList<>(activeLinks);
        slowLinks.removeIf(link -> !link.wait.isSlow());
        // No handler may turn to a holder that is found slow in the same tick.
        slowLinks.forEach(link -> link.isSlow = true);
        for (Link link : activeLinks) {
            if (link.isSlow
                    && !link.wait.hasOnlyCopies
                    && ++link.slowTickCount % SLOW_TICKS_PER_REPORT == 0) {
                events.reportEvent(
                        WorkerEvent.newBuilder()
                                .setSlowFetch(
                                        SlowFetch.newBuilder()
                                                .setHolderId(link.holder.getWorkerId())));
            }
        }
        Collections.shuffle(slowLinks);
        int hedgeBudget = 1 + HEDGES_PER_SUCCESSFUL_HEDGE * successfulHedgeCount;
        successfulHedgeCount = 0;
        for (Link link : slowLinks) {
            Call neededCall = notifyHandlers(link);
            if (neededCall != null && namedForwarders.isEmpty()) {
                requestForwarders();
            }
            if (neededCall != null
                    && hedgeBudget > 0
                    && link.wait.isStalled(link.hedgeCount)
                    && hedgeCall(link, neededCall)) {
                hedgeBudget--;
            }
        }
    }

    /** Returns the oldest call whose handler has no other holder. */
    private static @Nullable Call notifyHandlers(Link slowLink) {
        Call neededCall = null;
        for (Call call : List.copyOf(slowLink.calls).reversed()) {
            call.isAbandoned = call.isAbandoned || call.handler.tryAbandonRequest();
            neededCall = call.isAbandoned ? neededCall : call;
        }
        return neededCall;
    }

    /**
     * Returns false if there is no other route. A forwarded link soon returns to the direct one.
     */
    private boolean hedgeCall(Link link, Call call) {
        Peer forwarder = selectForwarder(link);
        boolean hasOtherForwarder = forwarder != null && !forwarder.equals(link.forwarder);
        if (link.forwarder != null && (link.hedgeCount > 0 || !hasOtherForwarder)) {
            moveCalls(link, null);
        } else if (hasOtherForwarder) {
            link.hedgeCount++;
            startPath(link, call, forwarder);
        } else {
            return false;
        }
        return true;
    }
}
