package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.ReadKind;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.ReadResponse;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The slices that one peer is to deliver to one fetch. It encodes their requests and interprets the
 * responses. Confined to the worker loop.
 */
final class HolderQueue {
    private static final Logger LOG = LoggerFactory.getLogger(HolderQueue.class);
    private static final int MAX_RELAY_POLL_COUNT = 64;

    /** These polls take 0.3 s, in which the leader's messages of one pass have arrived. */
    private static final int MAX_ABSENT_POLL_COUNT = 7;

    private static final int MIN_SLICE_LIMIT = 64;

    private final FetchContext context;
    private final FetchProgress progress;
    private final SliceLoader loader;

    private final Peer holder;
    private final boolean isRelay;
    private final Deque<InputSlice> queuedSlices = new ArrayDeque<>();

    /** Follows the responses, so that a long queue is not listed again for each of them. */
    private int maxSliceCount = ResponseEncoder.MAX_SLICE_COUNT;

    /** A slice to request from {@code relay}; with {@code isPoll}, again and after a delay. */
    record Redirection(InputSlice slice, Peer relay, boolean isPoll) {}

    HolderQueue(
            FetchContext context,
            FetchProgress progress,
            SliceLoader loader,
            Peer holder,
            boolean isRelay) {
        this.context = context;
        this.progress = progress;
        this.loader = loader;

        this.holder = holder;
        this.isRelay = isRelay;
    }

    Peer getHolder() {
        return holder;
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

    /** Returns the request for the next slices. */
    ReadRequest createRequest(boolean isBroadcast, int maxPayloadBytes) {
        ReadRequest.Builder request =
                queuedSlices
                        .element()
                        .createRequestBuilder()
                        .setKind(isRelay ? ReadKind.READ_KIND_RELAYED : ReadKind.READ_KIND_BUCKETS)
                        .setPriority(progress.getPriority())
                        .setMaxPayloadBytes(maxPayloadBytes);
        for (InputSlice slice : queuedSlices) {
            slice.addToRequest(request);
            if (request.getDigestsCount() == maxSliceCount) {
                break;
            }
        }
        // After a failure, a slice is read from a holder, so relays cannot prevent progress.
        if (isBroadcast && queuedSlices.stream().noneMatch(slice -> slice.wasRedirected)) {
            request.setRelayingReader(context.relay().getLocalPeer());
            queuedSlices.forEach(slice -> slice.createOffer(context.relay()));
        }
        return request.build();
    }

    /** Stores the slices of {@code response}, and returns those that relays are to deliver. */
    List<Redirection> applyResponse(ReadResponse response, ByteBuf payload) {
        List<Redirection> redirections = new ArrayList<>();
        maxSliceCount =
                Math.clamp(
                        2L * response.getSliceBytesCount(),
                        MIN_SLICE_LIMIT,
                        ResponseEncoder.MAX_SLICE_COUNT);
        Iterator<Peer> relays = response.getRelaysList().iterator();
        try {
            for (int index = 0; index < response.getSliceBytesCount(); index++) {
                InputSlice slice = queuedSlices.remove();
                slice.fileId = index == 0 ? response.getFileId() : 0;
                slice.receivedBytes = index == 0 ? response.getStartOffset() : 0;
                long sliceBytes = response.getSliceBytes(index);
                if (sliceBytes == ResponseEncoder.REDIRECTED && !slice.wasRedirected) {
                    redirections.add(new Redirection(slice, relays.next(), false));
                } else if (isPollDue(slice, sliceBytes)) {
                    redirections.add(new Redirection(slice, holder, true));
                } else {
                    receiveSlice(slice, sliceBytes, payload);
                }
            }
        } catch (IOException e) {
            progress.failFetch(e);
        }
        return redirections;
    }

    private boolean isPollDue(InputSlice slice, long sliceBytes) {
        return sliceBytes == ResponseEncoder.PENDING
                ? slice.relayPollCount < MAX_RELAY_POLL_COUNT
                : sliceBytes == ResponseEncoder.ABSENT
                        && isRelay
                        && slice.mayPrecedeOffer
                        && slice.relayPollCount < MAX_ABSENT_POLL_COUNT;
    }

    private void receiveSlice(InputSlice slice, long sliceBytes, ByteBuf payload)
            throws IOException {
        progress.setStripeMissing(slice, sliceBytes < 0 && sliceBytes != ResponseEncoder.OMITTED);
        if (sliceBytes < 0) {
            failSlice(slice);
            return;
        }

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
            context.peers().requestVerification(holder, slice);
        }
        failSlice(slice);
    }

    private void failSlice(InputSlice slice) {
        if (!isRelay) {
            slice.addFailedWorker(holder.getWorkerId());
        }
        progress.unassignSlice(slice);
    }

    void failSlices() {
        queuedSlices.forEach(slice -> progress.setStripeMissing(slice, true));
        queuedSlices.forEach(this::failSlice);
        queuedSlices.clear();
    }

    /**
     * Gives up the slices if each has a better holder. Otherwise the fetch needs this holder
     * anyway, and only later fetches avoid it.
     */
    boolean tryReleaseSlices() {
        if (!queuedSlices.stream().allMatch(progress::hasBetterHolder)) {
            return false;
        }
        LOG.debug(
                "Peer {} is slow; reading {} slices from other holders",
                Identifiers.formatId(holder.getWorkerId()),
                queuedSlices.size());
        for (InputSlice slice; (slice = queuedSlices.poll()) != null; ) {
            slice.hasLeftSlowHolder = true;
            progress.unassignSlice(slice);
        }
        return true;
    }
}
