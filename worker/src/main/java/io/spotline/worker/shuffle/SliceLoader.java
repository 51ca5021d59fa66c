package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.spotline.format.partition.CorruptPartitionException;
import io.spotline.worker.disk.FileSlice;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the slices of one fetch to its buffer, from local files or from responses, and verifies
 * them. It keeps the buffer allocated while another thread uses it. Confined to the worker loop.
 */
final class SliceLoader {
    private static final Logger LOG = LoggerFactory.getLogger(SliceLoader.class);

    private final FetchContext context;
    private final FetchProgress progress;
    private final FetchBuffer buffer;
    private int blockingCallCount;
    private boolean isReleased;

    private record LocalResult(List<InputSlice> unreadableSlices, @Nullable IOException failure) {}

    private record Verification(@Nullable IOException failure) {}

    SliceLoader(FetchContext context, FetchProgress progress, int sliceCount) {
        this.context = context;
        this.progress = progress;
        buffer = new FetchBuffer(context.memory(), context.directory(), sliceCount);
    }

    void readLocalSlices(List<InputSlice> localSlices) {

        runBlocking(
                () -> {
                    List<InputSlice> unreadableSlices = new ArrayList<>();
                    try {
                        for (InputSlice slice : localSlices) {
                            if (!readLocalSlice(slice)) {
                                unreadableSlices.add(slice);
                            }
                        }
                        return new LocalResult(unreadableSlices, null);
                    } catch (IOException e) {
                        return new LocalResult(unreadableSlices, e);
                    }
                },
                result -> {
                    if (result.failure() != null) {
                        progress.failFetch(result.failure());
                    }
                    progress.addVerifiedSlices(
                            localSlices.size() - result.unreadableSlices().size());
                    localSlices.forEach(slice -> progress.setStripeMissing(slice, false));
                    for (InputSlice slice : result.unreadableSlices()) {
                        progress.setStripeMissing(
                                slice,
                                slice.readsStripe
                                        && !context.shards()
                                                .hasShard(slice.getStage(), slice.getStripeId()));
                        slice.addFailedWorker(context.workerId());
                        progress.unassignSlice(slice);
                    }
                });
    }

    private boolean readLocalSlice(InputSlice slice) throws IOException {
        int firstBucket = slice.range.getFirstBucket();
        int endBucket = slice.range.getEndBucket();
        try (FileSlice fileSlice =
                slice.readsStripe
                        ? context.shards()
                                .openBuckets(
                                        slice.getStage(),
                                        slice.getStripeId(),
                                        firstBucket,
                                        endBucket)
                        : context.partitions()
                                .openBuckets(
                                        slice.getId(), slice.getDigest(), firstBucket, endBucket)) {
            if (fileSlice != null) {
                slice.extent = buffer.readLocalSlice(fileSlice);
            }
            return fileSlice != null;
        } catch (CorruptPartitionException _) {
            if (slice.readsStripe) {
                context.shards().startVerification(slice.getStage(), slice.getStripeId());
            } else {
                context.partitions().startVerification(slice.getId(), slice.getDigest());
            }
            return false;
        }
    }

    /** Moves the slice's part of {@code payload} to the buffer. Returns whether it is complete. */
    boolean appendChunk(InputSlice slice, long sliceBytes, ByteBuf payload) throws IOException {
        if (slice.extent == null || slice.extent.length() != sliceBytes) {
            slice.extent = buffer.allocateExtent(sliceBytes);
        }
        FetchBuffer.Extent extent = slice.extent;
        int chunkBytes = (int) Math.min(sliceBytes - slice.receivedBytes, payload.readableBytes());
        if (chunkBytes > 0) {
            buffer.writeBytes(extent, slice.receivedBytes, payload, chunkBytes);
        }
        slice.receivedBytes += chunkBytes;
        return slice.receivedBytes >= sliceBytes;
    }

    /** Verifies a complete slice, on another thread if it is large. */
    void verifySlice(InputSlice slice, Consumer<IOException> failureHandler) {
        FetchBuffer.Extent extent = Objects.requireNonNull(slice.extent);
        Consumer<Verification> resultHandler =
                verification -> {
                    if (verification.failure() == null) {
                        progress.addVerifiedSlices(1);
                        slice.fulfillOffer();
                    } else {
                        failureHandler.accept(verification.failure());
                    }
                };
        if (extent.length() <= ResponseEncoder.MAX_PAYLOAD_BYTES) {
            resultHandler.accept(verifyExtent(extent));
        } else {
            runBlocking(() -> verifyExtent(extent), resultHandler);
        }
    }

    private Verification verifyExtent(FetchBuffer.Extent extent) {
        try {
            buffer.verifyExtent(extent);
            return new Verification(null);
        } catch (IOException e) {
            return new Verification(e);
        }
    }

    private <T> void runBlocking(Supplier<T> work, Consumer<T> resultHandler) {
        blockingCallCount++;
        context.loop()
                .runDiskAction(
                        () -> {
                            T result = work.get();
                            context.loop()
                                    .postAction(() -> finishBlockingCall(result, resultHandler));
                        });
    }

    private <T> void finishBlockingCall(T result, Consumer<T> resultHandler) {
        blockingCallCount--;
        releaseBufferIfUnused();
        if (!progress.isFinished()) {
            resultHandler.accept(result);
            progress.continueFetch();
        }
    }

    List<MemorySegment> getSegments(List<InputSlice> verifiedSlices) throws IOException {
        return buffer.getSegments(
                verifiedSlices.stream()
                        .map(slice -> Objects.requireNonNull(slice.extent))
                        .toList());
    }

    long getSpillBytes() {
        return buffer.getSpillBytes();
    }

    /** Frees the memory and the spill file, as soon as no other thread uses them. */
    void releaseBuffer() {
        isReleased = true;
        releaseBufferIfUnused();
    }

    private void releaseBufferIfUnused() {
        if (!isReleased || blockingCallCount > 0) {
            return;
        }
        Runnable release =
                () -> {
                    try {
                        buffer.releaseBuffer();
                    } catch (IOException e) {
                        LOG.warn("Cannot close a spill file", e);
                    }
                };
        if (buffer.usesFiles()) {
            context.loop().runDiskAction(release);
        } else {
            release.run();
        }
    }
}
