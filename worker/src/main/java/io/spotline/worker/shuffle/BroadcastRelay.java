package io.spotline.worker.shuffle;

import io.spotline.protocol.message.Peer;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.disk.ReadableSlice;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Spreads broadcast input through its readers. The holder of a slice arranges the readers in a tree
 * by order of arrival, serves the first {@link #FAN_OUT}, and redirects each later one to its
 * parent, which serves the slice from memory. A reader whose parent fails asks the holder for the
 * bytes. Thread-safe.
 */
public final class BroadcastRelay {
    static final int FAN_OUT = 4;

    /** A smaller slice costs the holder about as much as a redirection. */
    static final long MIN_RELAYED_BYTES = 64 << 10;

    /** Readers of an older tree may be gone, and each of those would cost a peer timeout. */
    private static final Duration TREE_IDLE_TIMEOUT = Duration.ofSeconds(3);

    record SliceKey(PartitionId id, long digest, int firstBucket, int endBucket) {}

    private static final class ReaderTree {
        final List<Peer> readers = new ArrayList<>();
        long lastRequestNanos;
    }

    /** In order of access. */
    private final LinkedHashMap<SliceKey, ReaderTree> treesByKey =
            new LinkedHashMap<>(16, 0.75f, true);

    private final Map<SliceKey, Offer> offersByKey = new ConcurrentHashMap<>();
    private volatile Peer localPeer = Peer.getDefaultInstance();

    /** Sets the address at which other readers reach this worker. Call before the first fetch. */
    public void setLocalPeer(Peer peer) {
        localPeer = peer;
    }

    Peer getLocalPeer() {
        return localPeer;
    }

    /** Returns the earlier reader that is to serve {@code reader}, or null if the holder is. */
    synchronized @Nullable Peer assignParent(SliceKey key, Peer reader, long nowNanos) {
        while (!treesByKey.isEmpty()
                && nowNanos - treesByKey.firstEntry().getValue().lastRequestNanos
                        > TREE_IDLE_TIMEOUT.toNanos()) {
            treesByKey.pollFirstEntry();
        }
        ReaderTree tree = treesByKey.computeIfAbsent(key, _ -> new ReaderTree());
        tree.lastRequestNanos = nowNanos;
        int readerIndex = 0;
        while (readerIndex < tree.readers.size()
                && tree.readers.get(readerIndex).getWorkerId() != reader.getWorkerId()) {
            readerIndex++;
        }
        if (readerIndex == tree.readers.size()) {
            tree.readers.add(reader);
        }
        return readerIndex < FAN_OUT ? null : tree.readers.get(readerIndex / FAN_OUT - 1);
    }

    /** Announces a slice that this worker is fetching. The caller must withdraw the offer. */
    Offer createOffer(SliceKey key) {
        Offer offer = new Offer(key);
        offersByKey.put(key, offer);
        return offer;
    }

    @Nullable Offer findOffer(SliceKey key) {
        return offersByKey.get(key);
    }

    /** A slice that this worker has or will have in memory. */
    final class Offer implements ReadableSlice {
        private final SliceKey key;
        private final long fileId = ThreadLocalRandom.current().nextLong();
        private @Nullable MemorySegment content;
        private volatile long length = -1;

        private Offer(SliceKey key) {
            this.key = key;
        }

        /** {@code verifiedContent} must stay valid until {@link #withdrawOffer} returns. */
        synchronized void setContent(MemorySegment verifiedContent) {
            content = verifiedContent;
            length = verifiedContent.byteSize();
        }

        synchronized void withdrawOffer() {
            content = null;
            offersByKey.remove(key, this);
        }

        boolean isPending() {
            return length < 0;
        }

        @Override
        public long fileId() {
            return fileId;
        }

        @Override
        public long length() {
            return length;
        }

        @Override
        public synchronized void readFully(long sliceOffset, ByteBuffer target) throws IOException {
            if (content == null) {
                throw new IOException("the offer of " + key + " was withdrawn");
            }
            target.put(content.asSlice(sliceOffset, target.remaining()).asByteBuffer());
        }

        @Override
        public void close() {}
    }
}
