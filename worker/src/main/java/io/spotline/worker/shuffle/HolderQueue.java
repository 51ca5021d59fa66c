package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.ReadKind;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.ReadResponse;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The slices that one peer is to deliver to one fetch. It encodes their requests and interprets the
 * responses, and is idle or has one request. Confined to the worker loop.
 */
final class HolderQueue implements ResponseHandler {
    private static final Logger LOG = LoggerFactory.getLogger(HolderQueue.class);
    private static final int MAX_RELAY_POLL_COUNT = 64;

    private final FetchContext context;
    private final FetchProgress progress;
    private final SliceLoader loader;
    private final RequestScheduler scheduler;
    private final Peer holder;
    private final boolean isRelay;
    private final Deque<InputSlice> queuedSlices = new ArrayDeque<>();

    /** Whether the slices went to other holders, so that the pending response is ignored. */
    private boolean isAbandoned;

    long requestStartNanos;

    HolderQueue(
            FetchContext context,
            FetchProgress progress,
            SliceLoader loader,
            RequestScheduler scheduler,
            Peer holder,
            boolean isRelay) {
        this.context = context;
        this.progress = progress;
        this.loader = loader;
        this.scheduler = scheduler;
        this.holder = holder;
        this.isRelay = isRelay;
    }

    long getWorkerId() {
        return holder.getWorkerId();
    }

    boolean isRelay() {
        return isRelay;
    }

    void addSlice(InputSlice slice) {
        queuedSlices.add(slice);
    }

    int getSliceCount() {
        return queuedSlices.size();
    }

    boolean isNextSliceOffered() {
        return queuedSlices.element().isOffered();
    }

    void sendRequest(boolean isBroadcast) {
        if (context.peers().isPeerLost(holder)) {
            context.loop().postAction(this::handleFailure);
            return;
        }
        ReadRequest.Builder request =
                queuedSlices
                        .element()
                        .createRequestBuilder()
                        .setKind(isRelay ? ReadKind.READ_KIND_RELAYED : ReadKind.READ_KIND_BUCKETS)
                        .setPriority(progress.getPriority())
                        .setMaxPayloadBytes(getMaxPayloadBytes());
        for (InputSlice slice : queuedSlices) {
            PeerClient.addFile(request, slice.getId(), slice.getDigest());
            if (request.getDigestsCount() == ResponseEncoder.MAX_SLICE_COUNT) {
                break;
            }
        }
        // After a failure, a slice is read from a holder, so relays cannot prevent progress.
        if (isBroadcast && queuedSlices.stream().noneMatch(slice -> slice.wasRedirected)) {
            request.setRelayingReader(context.relay().getLocalPeer());
            queuedSlices.forEach(slice -> slice.createOffer(context.relay()));
        }
        context.peers().sendRequest(holder, request.build(), this);
    }

    // Responses in flight are outside the pool, so they scale with its budget.
    private int getMaxPayloadBytes() {
        return Math.clamp(
                context.memory().getBudgetBytes() / (2 * RequestScheduler.MAX_REQUESTS_IN_FLIGHT),
                ResponseEncoder.MIN_PAYLOAD_BYTES,
                ResponseEncoder.MAX_PAYLOAD_BYTES);
    }

    @Override
    public void handleResponse(ReadResponse response, ByteBuf payload) {
        if (isAbandoned || progress.isFinished()) {
            return;
        }
        Iterator<Peer> relays = response.getRelaysList().iterator();
        try {
            for (int index = 0; index < response.getSliceBytesCount(); index++) {
                InputSlice slice = queuedSlices.remove();
                slice.fileId = index == 0 ? response.getFileId() : 0;
                slice.receivedBytes = index == 0 ? response.getStartOffset() : 0;
                long sliceBytes = response.getSliceBytes(index);
                if (sliceBytes == ResponseEncoder.REDIRECTED && !slice.wasRedirected) {
                    scheduler.assignToRelay(slice, relays.next());
                } else if (sliceBytes == ResponseEncoder.PENDING
                        && slice.relayPollCount < MAX_RELAY_POLL_COUNT) {
                    scheduler.pollRelayLater(slice, holder);
                } else {
                    receiveSlice(slice, sliceBytes, payload);
                }
            }
        } catch (IOException e) {
            progress.failFetch(e);
        }
        scheduler.finishRequest(this);
        progress.continueFetch();
    }

    private void receiveSlice(InputSlice slice, long sliceBytes, ByteBuf payload)
            throws IOException {
        if (sliceBytes < 0) {
            failSlice(slice);
            return;
        }
        scheduler.recordSliceLength(sliceBytes);
        if (loader.appendChunk(slice, sliceBytes, payload)) {
            loader.verifySlice(slice, cause -> rejectSlice(slice, cause));
        } else {
            queuedSlices.addFirst(slice);
        }
    }

    private void rejectSlice(InputSlice slice, IOException cause) {
        LOG.warn(
                "Partition {} from peer {} failed verification: {}",
                slice.getId(),
                Identifiers.formatId(holder.getWorkerId()),
                cause.getMessage());
        if (!isRelay) {
            context.peers().requestVerification(holder, slice.getId(), slice.getDigest());
        }
        failSlice(slice);
    }

    private void failSlice(InputSlice slice) {
        if (!isRelay) {
            slice.addFailedWorker(holder.getWorkerId());
        }
        progress.unassignSlice(slice);
    }

    @Override
    public void handleFailure() {
        if (isAbandoned) {
            return;
        }
        queuedSlices.forEach(this::failSlice);
        queuedSlices.clear();
        scheduler.finishRequest(this);
        progress.continueFetch();
    }

    /**
     * Abandons the pending request if every slice has a better holder. Otherwise the fetch needs
     * this holder anyway, and only later fetches avoid it.
     */
    void handleSlowResponse() {
        context.peers().markPeerSlow(holder);
        if (queuedSlices.stream().allMatch(progress::hasBetterHolder)) {
            LOG.debug(
                    "Peer {} is slow; reading {} slices from other holders",
                    Identifiers.formatId(holder.getWorkerId()),
                    queuedSlices.size());
            isAbandoned = true;
            for (InputSlice slice; (slice = queuedSlices.poll()) != null; ) {
                slice.hasLeftSlowHolder = true;
                progress.unassignSlice(slice);
            }
            scheduler.finishRequest(this);
        }
    }
}
