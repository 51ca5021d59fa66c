package io.spotline.worker.shuffle;

import io.spotline.execution.sidefile.SideFileCopy;
import io.spotline.format.source.SideFileSet;
import io.spotline.protocol.message.ChunkOffer;
import io.spotline.worker.disk.ReadableSlice;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Serves the chunks of side files that this worker has stored so far. Thread-safe. */
public final class ChunkServer {
    private static final ThreadLocal<byte[]> BUFFER =
            ThreadLocal.withInitial(() -> new byte[SideFileSet.CHUNK_BYTES]);

    private final Map<Long, ServedCopy> copiesByKey = new ConcurrentHashMap<>();
    private volatile LongConsumer damageListener = _ -> {};

    /** {@code listener} gets the key of a copy with a chunk that fails its verification. */
    public void setDamageListener(LongConsumer listener) {
        damageListener = listener;
    }

    public void addCopy(SideFileCopy copy) {
        copiesByKey.put(copy.getSet().getKey(), new ServedCopy(copy));
    }

    public void removeCopy(long key) {
        copiesByKey.remove(key);
    }

    /**
     * Offers the chunk that the reader lacks and that was offered least often, so that the first
     * holder sends each chunk about once. Returns null if this worker has no copy.
     */
    @Nullable ChunkOffer offerChunk(long key, BitSet readerChunks) {
        ServedCopy served = copiesByKey.get(key);
        return served == null ? null : served.offerChunk(readerChunks);
    }

    @Nullable ReadableSlice openChunk(long key, int chunkIndex) {
        ServedCopy served = copiesByKey.get(key);
        if (served == null || !served.copy.listStoredChunks().get(chunkIndex)) {
            return null;
        }
        SideFileCopy copy = served.copy;
        return new ReadableSlice() {
            @Override
            public long fileId() {
                return copy.getChunkDigest(chunkIndex);
            }

            @Override
            public long length() {
                return copy.getSet().getChunkLength(chunkIndex);
            }

            @Override
            public void readFully(long sliceOffset, ByteBuffer target) throws IOException {
                try {
                    copy.readChunk(chunkIndex, BUFFER.get());
                } catch (IOException exception) {
                    damageListener.accept(key);
                    throw exception;
                }
                target.put(BUFFER.get(), (int) sliceOffset, target.remaining());
            }

            @Override
            public void close() {}
        };
    }

    private static final class ServedCopy {
        final SideFileCopy copy;
        private final int[] offerCounts;

        ServedCopy(SideFileCopy copy) {
            this.copy = copy;
            offerCounts = new int[copy.getSet().getChunkCount()];
        }

        synchronized ChunkOffer offerChunk(BitSet readerChunks) {
            BitSet candidates = copy.listStoredChunks();
            candidates.andNot(readerChunks);
            if (candidates.isEmpty()) {
                return ChunkOffer.getDefaultInstance();
            }
            // A random start keeps a reader's neighbors from offering it the same chunk.
            int startIndex = ThreadLocalRandom.current().nextInt(candidates.length());
            int firstIndex = candidates.nextSetBit(startIndex);
            int bestIndex = firstIndex;
            int index = firstIndex;
            do {
                bestIndex = offerCounts[index] < offerCounts[bestIndex] ? index : bestIndex;
                index = candidates.nextSetBit(index + 1 < candidates.length() ? index + 1 : 0);
            } while (index != firstIndex && offerCounts[bestIndex] > 0);
            offerCounts[bestIndex]++;
            return ChunkOffer.newBuilder()
                    .setChunkIndex(bestIndex)
                    .setDigest(copy.getChunkDigest(bestIndex))
                    .build();
        }
    }
}
