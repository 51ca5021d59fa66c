package io.spotline.worker.sidefile;

import io.spotline.execution.sidefile.SideFileCopy;
import io.spotline.format.source.SideFileSet;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.ChunkOffer;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.SideFilePeers;
import io.spotline.protocol.message.StageKey;
import io.spotline.worker.concurrent.Cancellation;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.shuffle.PeerDownloader;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills one copy. A thread per neighbor takes the chunks that it offers, so a slow neighbor
 * delivers fewer. The store is read only for chunks that no neighbor has. Thread-safe.
 */
final class SideFileDownload {
    private static final Logger LOG = LoggerFactory.getLogger(SideFileDownload.class);
    private static final int MAX_NEIGHBOR_COUNT = 8;

    /** A first reply names only earlier workers, and the later ones would have no readers. */
    private static final int MAX_NEIGHBORS_PER_REPLY = 2;

    private static final int MAX_STORE_READ_COUNT = 16;
    private static final int MAX_CHUNKS_PER_STORE_READ = 16;
    private static final Duration MIN_POLL_DELAY = Duration.ofMillis(10);
    private static final Duration MAX_POLL_DELAY = Duration.ofMillis(160);
    private static final Duration MIN_PEER_REQUEST_DELAY = Duration.ofMillis(100);
    private static final Duration MAX_PEER_REQUEST_DELAY = Duration.ofSeconds(1);

    /** After this time without a chunk, requests are repeated and idle neighbors are replaced. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

    /**
     * After this time without a chunk from a peer, the store is read without the leader's grant.
     */
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(30);

    /** The same for a jar, which is small, and without which no task starts. */
    private static final Duration JAR_PEER_TIMEOUT = Duration.ofSeconds(5);

    private static final class Neighbor {
        final Peer peer;

        /** Whether its last reply offered nothing. */
        boolean isIdle;

        boolean isRemoved;

        Neighbor(Peer peer) {
            this.peer = peer;
        }
    }

    @FunctionalInterface
    private interface Transfer {
        void runTransfer() throws IOException, InterruptedException;
    }

    private final SideFileCopy copy;
    private final SideFileSet set;
    private final StageKey stage;
    private final SideFileCache.StoreReader store;
    private final PeerDownloader downloader;
    private final WorkerLoop loop;
    private final Cancellation transfers = new Cancellation();

    // Guarded by this.
    private final Map<Long, Neighbor> neighborsByWorkerId = new HashMap<>();
    private final BitSet storeClaims = new BitSet();

    /** The chunks that are in transit from a peer or the store, unless that has stalled. */
    private final BitSet claims = new BitSet();

    private int threadCount;
    private int storeReadCount;
    private boolean hasStoreGrant;
    private long lastChunkNanos = System.nanoTime();
    private long lastPeerChunkNanos = lastChunkNanos;
    private @Nullable IOException failure;

    SideFileDownload(
            SideFileCopy copy,
            StageKey stage,
            SideFileCache.StoreReader store,
            PeerDownloader downloader,
            WorkerLoop loop) {
        this.copy = copy;
        this.stage = stage;
        this.store = store;
        this.downloader = downloader;
        this.loop = loop;
        set = copy.getSet();
    }

    /**
     * Returns once all chunks are stored. No thread writes to the copy after its end.
     *
     * @param peerRequester asks the leader for a call of {@link #addPeers}
     */
    synchronized void downloadChunks(Runnable peerRequester)
            throws IOException, InterruptedException {
        try {
            Duration peerTimeout = set.isJar() ? JAR_PEER_TIMEOUT : PEER_TIMEOUT;
            long requestNanos = System.nanoTime();
            long requestDelayNanos = MIN_PEER_REQUEST_DELAY.toNanos();
            while (copy.listStoredChunks().cardinality() < set.getChunkCount()) {
                if (failure != null) {
                    throw failure;
                }
                long nowNanos = System.nanoTime();
                if (nowNanos - lastChunkNanos > STALL_TIMEOUT.toNanos()) {
                    lastChunkNanos = nowNanos;
                    claims.clear();
                    neighborsByWorkerId.values().stream()
                            .filter(neighbor -> neighbor.isIdle)
                            .toList()
                            .forEach(this::removeNeighbor);
                    requestNanos = nowNanos;
                }
                if (nowNanos - requestNanos >= 0) {
                    peerRequester.run();
                    requestNanos = nowNanos + requestDelayNanos;
                    requestDelayNanos =
                            Math.min(2 * requestDelayNanos, MAX_PEER_REQUEST_DELAY.toNanos());
                }
                if ((hasStoreGrant || nowNanos - lastPeerChunkNanos > peerTimeout.toNanos())
                        && neighborsByWorkerId.values().stream()
                                .allMatch(neighbor -> neighbor.isIdle)) {
                    startStoreReads();
                }
                TimeUnit.NANOSECONDS.timedWait(this, requestNanos - nowNanos);
            }
        } finally {
            transfers.interruptThreads();
            while (threadCount > 0) {
                wait();
            }
        }
    }

    synchronized void addPeers(SideFilePeers peers) {
        hasStoreGrant = peers.getReadsStore();
        int addedCount = 0;
        for (Peer peer : peers.getPeersList()) {
            Neighbor neighbor = new Neighbor(peer);
            if (addedCount < MAX_NEIGHBORS_PER_REPLY
                    && neighborsByWorkerId.size() < MAX_NEIGHBOR_COUNT
                    && neighborsByWorkerId.putIfAbsent(peer.getWorkerId(), neighbor) == null) {
                addedCount++;
                startThread(() -> readNeighbor(neighbor));
            }
        }
        notifyAll();
    }

    private synchronized void removeNeighbor(Neighbor neighbor) {
        neighbor.isRemoved = true;
        neighborsByWorkerId.remove(neighbor.peer.getWorkerId(), neighbor);
    }

    private synchronized void startThread(Transfer transfer) {
        if (!transfers.isCancelled()) {
            threadCount++;
            loop.runBlocking(
                    () -> finishThread(transfers.runInterruptibly(() -> findFailure(transfer))));
        }
    }

    private static @Nullable IOException findFailure(Transfer transfer) {
        try {
            transfer.runTransfer();
            return null;
        } catch (InterruptedException _) {
            return null;
        } catch (IOException exception) {
            return exception;
        }
    }

    private synchronized void finishThread(@Nullable IOException cause) {
        threadCount--;
        failure = failure != null ? failure : cause;
        notifyAll();
    }

    private synchronized BitSet listClaimedChunks() {
        BitSet chunks = copy.listStoredChunks();
        chunks.or(claims);
        return chunks;
    }

    /** The random start keeps two workers that both read the store from repeating each other. */
    private void startStoreReads() {
        BitSet claimedChunks = listClaimedChunks();
        claimedChunks.or(storeClaims);
        int chunkCount = set.getChunkCount();
        while (storeReadCount < MAX_STORE_READ_COUNT
                && claimedChunks.nextClearBit(0) < chunkCount) {
            int startIndex = ThreadLocalRandom.current().nextInt(chunkCount);
            int clearIndex =
                    claimedChunks.nextClearBit(startIndex - startIndex % MAX_CHUNKS_PER_STORE_READ);
            int firstIndex = clearIndex < chunkCount ? clearIndex : claimedChunks.nextClearBit(0);
            int endIndex = findEndOfStoreRead(firstIndex, claimedChunks);
            claimedChunks.set(firstIndex, endIndex);
            claims.set(firstIndex, endIndex);
            storeClaims.set(firstIndex, endIndex);
            storeReadCount++;
            startThread(() -> readStore(firstIndex, endIndex));
        }
    }

    /** A read requests its files one after another, so it has few of them. */
    private int findEndOfStoreRead(int firstIndex, BitSet claimedChunks) {
        int endIndex = firstIndex + 1;
        while (endIndex < set.getChunkCount()
                && endIndex % MAX_CHUNKS_PER_STORE_READ != 0
                && !claimedChunks.get(endIndex)
                && set.listExtents(firstIndex, endIndex).size() == 1) {
            endIndex++;
        }
        return endIndex;
    }

    private void readStore(int firstIndex, int endIndex) throws IOException {
        store.readChunks(copy, firstIndex, endIndex);
        synchronized (this) {
            storeReadCount--;
            lastChunkNanos = System.nanoTime();
        }
    }

    private void readNeighbor(Neighbor neighbor) throws IOException, InterruptedException {
        byte[] buffer = new byte[set.getChunkLength(0)];
        long pollDelayMillis = MIN_POLL_DELAY.toMillis();
        while (isActive(neighbor)) {
            ChunkOffer offer;
            try {
                offer =
                        downloader.requestChunkOffer(
                                neighbor.peer, stage, set.getKey(), listClaimedChunks());
                if (!claimChunk(neighbor, offer)) {
                    if (!offer.hasChunkIndex()) {
                        Thread.sleep(pollDelayMillis);
                        pollDelayMillis = Math.min(2 * pollDelayMillis, MAX_POLL_DELAY.toMillis());
                    }
                    continue;
                }
                downloadChunk(neighbor.peer, offer, buffer);
            } catch (IOException exception) {
                LOG.debug(
                        "Cannot read side files from peer {}",
                        Identifiers.formatId(neighbor.peer.getWorkerId()),
                        exception);
                removeNeighbor(neighbor);
                return;
            }
            copy.storeChunk(offer.getChunkIndex(), buffer, offer.getDigest());
            pollDelayMillis = MIN_POLL_DELAY.toMillis();
            recordPeerChunk();
        }
    }

    private synchronized boolean isActive(Neighbor neighbor) {
        return !neighbor.isRemoved && !transfers.isCancelled();
    }

    /** Returns false if nothing is offered, or another thread has claimed the chunk meanwhile. */
    private synchronized boolean claimChunk(Neighbor neighbor, ChunkOffer offer) {
        if (!offer.hasChunkIndex() && !neighbor.isIdle) {
            notifyAll();
        }
        neighbor.isIdle = !offer.hasChunkIndex();
        if (neighbor.isIdle || listClaimedChunks().get(offer.getChunkIndex())) {
            return false;
        }
        claims.set(offer.getChunkIndex());
        return true;
    }

    private void downloadChunk(Peer peer, ChunkOffer offer, byte[] buffer) throws IOException {
        int chunkIndex = offer.getChunkIndex();
        try {
            downloader.downloadChunk(peer, stage, set.getKey(), chunkIndex, buffer);
            if (copy.computeChunkDigest(chunkIndex, buffer) != offer.getDigest()) {
                throw new IOException("chunkIndex=" + chunkIndex + " has an incorrect checksum");
            }
        } catch (IOException exception) {
            synchronized (this) {
                claims.clear(chunkIndex);
            }
            throw exception;
        }
    }

    private synchronized void recordPeerChunk() {
        lastChunkNanos = System.nanoTime();
        lastPeerChunkNanos = lastChunkNanos;
        notifyAll();
    }
}
