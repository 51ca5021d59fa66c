package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.spotline.protocol.message.LinkProbe;
import io.spotline.protocol.message.LinkProbeResult;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.ReadKind;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.ReadResponse;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.disk.DiskProbe;
import java.time.Duration;
import java.util.List;

/**
 * Answers the leader's {@link LinkProbe}s, on direct links only. The timeout is counted in ticks,
 * so a pause of this worker fails no link. Confined to the worker loop.
 */
public final class LinkProber {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
    private static final int TRANSFER_BYTES = 1 << 20;

    /** Bounds what a probe queues on a slow link, ahead of the heartbeats. */
    private static final int CHUNK_BYTES = 256 << 10;

    private final WorkerLoop loop;
    private final EventSink events;
    private final PeerClient peers;
    private final DiskProbe disk;

    public LinkProber(WorkerLoop loop, EventSink events, PeerClient peers, DiskProbe disk) {
        this.loop = loop;
        this.events = events;
        this.peers = peers;
        this.disk = disk;
    }

    public void startProbe(LinkProbe order) {
        new Probe(order).startProbe();
    }

    private static long computeBytesPerSecond(long byteCount, long startNanos) {
        return (long)
                (1e9 * (double) byteCount / (double) Math.max(1, System.nanoTime() - startNanos));
    }

    private final class Probe {
        private final LinkProbe order;
        private final List<Transfer> transfers;
        private final long startNanos = System.nanoTime();
        private final InterfaceCounters startCounters = InterfaceCounters.readCounters();
        private long remainingMicros;
        private boolean isDiskPending;
        private boolean hasReplied;

        Probe(LinkProbe order) {
            this.order = order;
            transfers =
                    order.getPeersList().stream().map(peer -> new Transfer(this, peer)).toList();
            remainingMicros = order.getTimeoutMicros();
            isDiskPending = order.getMeasuresSpeed();
        }

        void startProbe() {
            if (isDiskPending) {
                disk.writeFile(
                        () -> {
                            isDiskPending = false;
                            replyIfDone();
                        });
            }
            sendRequests();
        }

        /** A failed request is repeated, because its connection may predate the end of a fault. */
        private void sendRequests() {
            transfers.forEach(Transfer::sendRequest);
            loop.scheduleAction(TICK_INTERVAL, this::handleTick);
        }

        private void handleTick() {
            remainingMicros -= TICK_INTERVAL.toNanos() / 1000;
            transfers.forEach(Transfer::pollReception);
            replyIfDone();
            if (!hasReplied && remainingMicros > 0) {
                sendRequests();
            }
        }

        void replyIfDone() {
            if (hasReplied
                    || isDiskPending
                    || (remainingMicros > 0 && !transfers.stream().allMatch(Transfer::isDone))) {
                return;
            }
            hasReplied = true;
            InterfaceCounters counters = InterfaceCounters.readCounters();
            LinkProbeResult.Builder result =
                    LinkProbeResult.newBuilder()
                            .setProbeId(order.getProbeId())
                            .setTotalBytesPerSecond(
                                    computeBytesPerSecond(
                                            counters.findMaxIncrease(startCounters), startNanos));
            transfers.forEach(transfer -> result.addBytesPerSecond(transfer.getBytesPerSecond()));
            events.reportEvent(WorkerEvent.newBuilder().setLinkProbeResult(result));
        }
    }

    private final class Transfer implements ResponseHandler {
        private final Probe probe;
        private final Peer peer;
        private boolean isPending;
        private boolean hasReceived;
        private long byteCount;
        private long finalBytesPerSecond;

        Transfer(Probe probe, Peer peer) {
            this.probe = probe;
            this.peer = peer;
        }

        boolean isDone() {
            return probe.order.getMeasuresSpeed() ? byteCount >= TRANSFER_BYTES : hasReceived;
        }

        /** On a busy link, the probe's response can wait behind those of other requests. */
        void pollReception() {
            hasReceived |= peers.hasReceivedSince(peer, probe.startNanos);
        }

        long getBytesPerSecond() {
            long rate =
                    isDone()
                            ? finalBytesPerSecond
                            : computeBytesPerSecond(byteCount, probe.startNanos);
            return hasReceived ? Math.max(1, rate) : 0;
        }

        void sendRequest() {
            if (!isPending && !isDone() && probe.remainingMicros > 0) {
                isPending = true;
                ReadRequest request =
                        ReadRequest.newBuilder()
                                .setKind(ReadKind.READ_KIND_PROBE)
                                .addPartitionIndexes(0)
                                .addDigests(0)
                                .setMaxPayloadBytes(
                                        probe.order.getMeasuresSpeed() ? CHUNK_BYTES : 1)
                                .build();
                peers.sendDirectRequest(peer, request, this);
            }
        }

        @Override
        public void handleResponse(ReadResponse response, ByteBuf payload) {
            isPending = false;
            hasReceived = true;
            byteCount += payload.readableBytes();
            finalBytesPerSecond = computeBytesPerSecond(byteCount, probe.startNanos);
            sendRequest();
            probe.replyIfDone();
        }

        @Override
        public void handleFailure() {
            isPending = false;
        }
    }
}
