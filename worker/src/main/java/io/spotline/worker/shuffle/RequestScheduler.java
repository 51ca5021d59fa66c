package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.ReadResponse;
import io.spotline.protocol.message.SlowFetch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides when one fetch sends a request to each holder or relay, within a limit on the requests in
 * flight, and when it stops waiting for a slow holder. Confined to the worker loop.
 */
final class RequestScheduler {
    private static final int MAX_REQUESTS_IN_FLIGHT = 64;

    /**
     * A reader that asked all holders at once would have the same depth in each holder's tree, and
     * the earliest readers would relay everything. The limit grows with slices that are too small
     * to be relayed.
     */
    private static final int INITIAL_BROADCAST_REQUEST_LIMIT = 6;

    /** Applies while more urgent requests are pending on this worker. */
    private static final int YIELDING_REQUEST_LIMIT = 8;

    private static final long ORDER_MULTIPLIER = 0x9e3779b97f4a7c15L;

    /** The n-th poll of a relay that lacks a slice follows n times this delay. */
    private static final Duration RELAY_POLL_DELAY = Duration.ofMillis(10);

    private final FetchContext context;
    private final FetchProgress progress;
    private final SliceLoader loader;
    private final boolean isBroadcast;
    private final List<HolderQueue> newQueues = new ArrayList<>();
    private final Map<Long, HolderQueue> queuesByWorkerId = new HashMap<>();
    private final Map<Long, HolderQueue> relayQueuesByWorkerId = new HashMap<>();
    private final Deque<HolderQueue> idleQueues = new ArrayDeque<>();

    /** Idle queues whose slices other readers may be waiting for. They ignore the request limit. */
    private final Deque<HolderQueue> offeredQueues = new ArrayDeque<>();

    private int requestLimit;
    private int requestsInFlight;
    private int scheduledPollCount;
    private long longestRequestNanos;
    private long longestRequestHolderId;

    RequestScheduler(
            FetchContext context, FetchProgress progress, SliceLoader loader, boolean isBroadcast) {
        this.context = context;
        this.progress = progress;
        this.loader = loader;
        this.isBroadcast = isBroadcast;
        requestLimit = isBroadcast ? INITIAL_BROADCAST_REQUEST_LIMIT : MAX_REQUESTS_IN_FLIGHT;
    }

    void assignToHolder(InputSlice slice, Peer holder) {
        HolderQueue queue = queuesByWorkerId.get(holder.getWorkerId());
        if (queue == null) {
            queue = new HolderQueue(context, progress, loader, holder, false);
            queuesByWorkerId.put(holder.getWorkerId(), queue);
            newQueues.add(queue);
        }
        queue.addSlice(slice);
    }

    void assignToRelay(InputSlice slice, Peer relay) {
        slice.wasRedirected = true;
        HolderQueue queue = relayQueuesByWorkerId.get(relay.getWorkerId());
        if (queue == null) {
            queue = new HolderQueue(context, progress, loader, relay, true);
            relayQueuesByWorkerId.put(relay.getWorkerId(), queue);
            offeredQueues.add(queue);
        }
        queue.addSlice(slice);
    }

    private void pollRelayLater(List<InputSlice> slices, Peer relay) {
        scheduledPollCount++;
        slices.forEach(slice -> slice.relayPollCount++);
        context.loop()
                .scheduleAction(
                        RELAY_POLL_DELAY.multipliedBy(slices.getFirst().relayPollCount),
                        () -> {
                            scheduledPollCount--;
                            slices.forEach(slice -> assignToRelay(slice, relay));
                            progress.continueFetch();
                        });
    }

    boolean isBroadcast() {
        return isBroadcast;
    }

    int countQueuedSlices(Peer holder) {
        HolderQueue queue = queuesByWorkerId.get(holder.getWorkerId());
        return queue == null ? 0 : queue.getSliceCount();
    }

    void sendRequests() {
        // The order differs between workers, so they do not start at the same holder. It is equal
        // for the fetches of one worker, so their requests and responses share packets.
        if (!newQueues.isEmpty()) {
            newQueues.sort(
                    Comparator.comparingLong(
                            queue ->
                                    (queue.getWorkerId() ^ context.workerId()) * ORDER_MULTIPLIER));
            newQueues.forEach(this::markIdle);
            newQueues.clear();
        }
        while (!offeredQueues.isEmpty()) {
            sendRequest(offeredQueues.remove());
        }
        int limit =
                idleQueues.isEmpty()
                                || !context.peers()
                                        .getLimiter()
                                        .hasMoreUrgentRequests(progress.getPriority())
                        ? requestLimit
                        : Math.min(requestLimit, YIELDING_REQUEST_LIMIT);
        while (requestsInFlight + scheduledPollCount < limit && !idleQueues.isEmpty()) {
            sendRequest(idleQueues.remove());
        }
    }

    private void sendRequest(HolderQueue queue) {
        requestsInFlight++;
        Request request = new Request(queue);
        if (context.peers().isPeerLost(queue.getHolder())) {
            context.loop().postAction(request::handleFailure);
        } else {
            context.peers()
                    .sendRequest(
                            queue.getHolder(),
                            queue.createRequest(isBroadcast, getMaxPayloadBytes()),
                            request);
        }
    }

    // Responses in flight are outside the pool, so they scale with its budget.
    private int getMaxPayloadBytes() {
        return Math.clamp(
                context.memory().getBudgetBytes() / (2 * MAX_REQUESTS_IN_FLIGHT),
                ResponseEncoder.MIN_PAYLOAD_BYTES,
                ResponseEncoder.MAX_PAYLOAD_BYTES);
    }

    /** The only pending request of a queue. */
    private final class Request implements ResponseHandler {
        private final HolderQueue queue;
        private final long startNanos = System.nanoTime();

        /** Whether the slices went to other holders, so that the outcome is ignored. */
        private boolean isAbandoned;

        Request(HolderQueue queue) {
            this.queue = queue;
        }

        @Override
        public void handleResponse(ReadResponse response, ByteBuf payload) {
            if (isAbandoned || progress.isFinished()) {
                return;
            }
            List<InputSlice> pendingSlices = new ArrayList<>();
            for (HolderQueue.Redirection redirection : queue.applyResponse(response, payload)) {
                if (redirection.isPoll()) {
                    pendingSlices.add(redirection.slice());
                } else {
                    assignToRelay(redirection.slice(), redirection.relay());
                }
            }
            if (!pendingSlices.isEmpty()) {
                pollRelayLater(pendingSlices, queue.getHolder());
            }
            if (isBroadcast) {
                response.getSliceBytesList().forEach(RequestScheduler.this::adaptRequestLimit);
            }
            finishRequest(queue, startNanos);
        }

        @Override
        public void handleFailure() {
            if (!isAbandoned) {
                queue.failSlices();
                finishRequest(queue, startNanos);
            }
        }

        @Override
        public boolean tryAbandonRequest() {
            // A broadcast reader that changed holders would be in two relay trees, and could wait
            // for a relay that waits for it.
            if (!progress.isFinished() && !isBroadcast && queue.tryReleaseSlices()) {
                isAbandoned = true;
                finishRequest(queue, startNanos);
            }
            return isAbandoned || progress.isFinished();
        }
    }

    /** Raises the request limit for a slice that is too small to be relayed. */
    private void adaptRequestLimit(long sliceBytes) {
        if (sliceBytes >= 0 && sliceBytes < BroadcastRelay.MIN_RELAYED_BYTES) {
            requestLimit = Math.min(MAX_REQUESTS_IN_FLIGHT, requestLimit + 2);
        }
    }

    /** Counts the end of the request of {@code queue}, which is dropped if it is empty. */
    private void finishRequest(HolderQueue queue, long startNanos) {
        requestsInFlight--;
        long requestNanos = System.nanoTime() - startNanos;
        if (requestNanos > longestRequestNanos) {
            longestRequestNanos = requestNanos;
            longestRequestHolderId = queue.getWorkerId();
        }

        if (queue.getSliceCount() == 0) {
            (queue.isRelay() ? relayQueuesByWorkerId : queuesByWorkerId)
                    .remove(queue.getWorkerId());
        } else {
            markIdle(queue);
        }
        progress.continueFetch();
    }

    SlowFetch getLongestRequest() {
        return SlowFetch.newBuilder()
                .setHolderId(longestRequestHolderId)
                .setRequestMicros(TimeUnit.NANOSECONDS.toMicros(longestRequestNanos))
                .build();
    }

    private void markIdle(HolderQueue queue) {
        (queue.isNextSliceOffered() ? offeredQueues : idleQueues).add(queue);
    }
}
