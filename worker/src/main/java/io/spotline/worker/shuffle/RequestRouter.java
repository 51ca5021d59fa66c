package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.ReadResponse;
import io.spotline.worker.concurrent.WorkerLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each request to its holder directly or, while that link is broken or slow, through a third
 * worker, the forwarder. After a failure the next request takes another path. During a stall the
 * oldest request is also sent through a forwarder, and the first response decides the route, so a
 * holder that is slow itself keeps its direct link. A forwarded route that stalls is given up.
 * Confined to the worker loop.
 */
final class RequestRouter {
    private static final Logger LOG = LoggerFactory.getLogger(RequestRouter.class);
    private static final Duration ROUTE_LIFETIME = Duration.ofSeconds(30);

    /** A link stalls after this many ticks plus SLOWDOWN_FACTOR times the mean response time. */
    private static final int MIN_STALL_TICK_COUNT = 5;

    private static final int SLOWDOWN_FACTOR = 4;
    private static final int MAX_HEDGES_PER_TICK = 2;
    private static final int FORWARDERS_PER_DIRECT_ATTEMPT = 3;
    private static final double RESPONSE_TIME_WEIGHT = 1.0 / 32;

    private final WorkerLoop loop;
    private final PeerClient client;
    private final Duration tickInterval;
    private final int forwardTimeoutMillis;
    private final Map<Long, Link> linksByWorkerId = new HashMap<>();
    private List<Peer> namedForwarders = List.of();
    private double meanResponseNanos;
    private boolean isTickScheduled;

    private static final class Link {
        final Peer holder;
        final SequencedSet<Call> calls = new LinkedHashSet<>();

        /** Null while requests are sent directly. */
        @Nullable Peer forwarder;

        long routeStartNanos;

        /** The paths that have failed since the last response. */
        int failedPathCount;

        boolean hasUnreportedResponse;
        int stalledTickCount;
        int hedgeCount;

        Link(Peer holder) {
            this.holder = holder;
        }

        void setRoute(@Nullable Peer newForwarder) {
            forwarder = newForwarder;
            routeStartNanos = System.nanoTime();
            stalledTickCount = 0;
            hedgeCount = 0;
        }

        boolean isHealthy() {
            return forwarder == null && failedPathCount == 0 && hedgeCount == 0;
        }
    }

    private static final class Call {
        final ReadRequest request;
        final ResponseHandler handler;

        /** Only the failure of this path fails the call; that of a hedge does not. */
        @Nullable Path decidingPath;

        Call(ReadRequest request, ResponseHandler handler) {
            this.request = request;
            this.handler = handler;
        }
    }

    RequestRouter(WorkerLoop loop, PeerClient client, PeerClient.Settings settings) {
        this.loop = loop;
        this.client = client;
        tickInterval = settings.slowPeerTimeout();
        // The forwarder must answer before this worker takes it for unreachable.
        forwardTimeoutMillis =
                Math.clamp(settings.peerTimeout().toMillis() / 2, 1, Integer.MAX_VALUE);
    }

    /** Calls {@code handler} later, never from this method. */
    void sendRequest(Peer holder, ReadRequest request, ResponseHandler handler) {
        Link link = linksByWorkerId.computeIfAbsent(holder.getWorkerId(), _ -> new Link(holder));
        if (link.forwarder != null
                && (client.isPeerLost(link.forwarder)
                        || System.nanoTime() - link.routeStartNanos > ROUTE_LIFETIME.toNanos())) {
            link.setRoute(null);
        }
        Call call = new Call(request, handler);
        link.calls.add(call);
        call.decidingPath = startPath(link, call, holder, link.forwarder);
        scheduleTick();
    }

    private Path startPath(Link link, Call call, Peer holder, @Nullable Peer forwarder) {
        Path path = new Path(link, call, holder, forwarder);
        if (forwarder == null) {
            client.sendDirectRequest(holder, call.request, path);
        } else {
            ReadRequest request =
                    call.request.toBuilder()
                            .setForwardTarget(holder)
                            .setForwardTimeoutMillis(forwardTimeoutMillis)
                            .build();
            client.sendDirectRequest(forwarder, request, path);
        }
        return path;
    }

    /** One transmission of a call. */
    private final class Path implements ResponseHandler {
        private final Link link;
        private final Call call;
        private final Peer holder;
        private final @Nullable Peer forwarder;
        private final long startNanos = System.nanoTime();

        Path(Link link, Call call, Peer holder, @Nullable Peer forwarder) {
            this.link = link;
            this.call = call;
            this.holder = holder;
            this.forwarder = forwarder;
        }

        @Override
        public void handleResponse(ReadResponse response, ByteBuf payload) {
            long nowNanos = System.nanoTime();
            if (!link.calls.remove(call)) {
                // Both paths answered at about the same time, so the holder itself had paused.
                if (forwarder == null && nowNanos - link.routeStartNanos < tickInterval.toNanos()) {
                    link.setRoute(null);
                }
                return;
            }
            link.failedPathCount = 0;
            link.hasUnreportedResponse = true;
            link.stalledTickCount = 0;
            link.hedgeCount = 0;
            if (forwarder == null) {
                meanResponseNanos +=
                        RESPONSE_TIME_WEIGHT * (nowNanos - startNanos - meanResponseNanos);
            } else if (call.decidingPath != this && link.forwarder == null) {
                LOG.info(
                        "The link to peer {} stalls; reading through {}",
                        Identifiers.formatId(holder.getWorkerId()),
                        Identifiers.formatId(forwarder.getWorkerId()));
                moveCalls(link, forwarder);
            }
            call.handler.handleResponse(response, payload);
        }

        @Override
        public void handleFailure() {
            if (call.decidingPath != this || !link.calls.remove(call)) {
                return;
            }
            if (Objects.equals(forwarder, link.forwarder) && !client.isPeerLost(holder)) {
                boolean isDirectNext =
                        ++link.failedPathCount % (FORWARDERS_PER_DIRECT_ATTEMPT + 1) == 0;
                link.setRoute(isDirectNext ? null : selectForwarder(link));
                if (client.reportUnreachablePeer(holder, link.hasUnreportedResponse)) {
                    link.hasUnreportedResponse = false;
                }
            }
            call.handler.handleFailure();
        }
    }

    private void moveCalls(Link link, @Nullable Peer forwarder) {
        link.setRoute(forwarder);
        for (Call call : link.calls) {
            call.decidingPath = startPath(link, call, getHolder(call), forwarder);
        }
    }

    private static Peer getHolder(Call call) {
        return Objects.requireNonNull(call.decidingPath).holder;
    }

    /** Prefers peers with a working connection, and asks the leader for more if those are few. */
    private @Nullable Peer selectForwarder(Link brokenLink) {
        List<Peer> candidates = new ArrayList<>();
        for (Link link : linksByWorkerId.values()) {
            if (link != brokenLink && link.isHealthy() && client.isPeerResponsive(link.holder)) {
                candidates.add(link.holder);
            }
        }
        if (candidates.size() < FORWARDERS_PER_DIRECT_ATTEMPT) {
            client.requestForwarders();
            namedForwarders.stream()
                    .filter(peer -> peer.getWorkerId() != brokenLink.holder.getWorkerId())
                    .filter(peer -> isLinkHealthy(peer) && !client.isPeerLost(peer))
                    .forEach(candidates::add);
        }
        if (candidates.stream().anyMatch(peer -> !peer.equals(brokenLink.forwarder))) {
            candidates.removeIf(peer -> peer.equals(brokenLink.forwarder));
        }
        return candidates.isEmpty()
                ? null
                : candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
    }

    void setNamedForwarders(List<Peer> peers) {
        namedForwarders = peers;
    }

    private boolean isLinkHealthy(Peer peer) {
        Link link = linksByWorkerId.get(peer.getWorkerId());
        return link == null || link.isHealthy();
    }

    /** Returns whether the next request to {@code peer} would pass through a forwarder. */
    boolean isForwarded(Peer peer) {
        Link link = linksByWorkerId.get(peer.getWorkerId());
        return link != null
                && link.forwarder != null
                && System.nanoTime() - link.routeStartNanos <= ROUTE_LIFETIME.toNanos();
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
        if (!isTickScheduled) {
            isTickScheduled = true;
            loop.scheduleAction(tickInterval, this::hedgeStalledLinks);
        }
    }

    // Counting ticks instead of reading a clock keeps a local pause from stalling every link.
    private void hedgeStalledLinks() {
        isTickScheduled = false;
        double stallTickCount =
                MIN_STALL_TICK_COUNT + SLOWDOWN_FACTOR * meanResponseNanos / tickInterval.toNanos();
        List<Link> stalledLinks = new ArrayList<>();
        for (Link link : linksByWorkerId.values()) {
            if (!link.calls.isEmpty()) {
                scheduleTick();
                link.stalledTickCount++;
                if (link.forwarder != null && link.stalledTickCount > 2 * stallTickCount) {
                    moveCalls(link, null);
                } else if (link.forwarder == null
                        && link.stalledTickCount > Math.scalb(stallTickCount, link.hedgeCount)) {
                    stalledLinks.add(link);
                }
            }
        }
        Collections.shuffle(stalledLinks);
        stalledLinks.stream().limit(MAX_HEDGES_PER_TICK).forEach(this::hedgeOldestCall);
    }

    private void hedgeOldestCall(Link link) {
        Peer forwarder = selectForwarder(link);
        if (forwarder != null) {
            link.hedgeCount++;
            Call call = link.calls.getFirst();
            startPath(link, call, getHolder(call), forwarder);
        }
    }
}
