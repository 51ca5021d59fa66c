package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.spotline.protocol.message.ChunkOffer;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.ReadKind;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.ReadResponse;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.disk.ReadableSlice;
import io.spotline.worker.disk.ShardStore;
import io.spotline.worker.disk.StoredPartition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the slices of a request into one frame, so that one system call sends them. Thread-safe.
 *
 * <pre>
 * int32  length of the rest of the frame
 * bytes  payload
 * bytes  ReadResponse, which follows the payload because a failed read changes it
 * int32  length of the ReadResponse
 * </pre>
 */
final class ResponseEncoder {
    static final int MIN_PAYLOAD_BYTES = 64 << 10;
    static final int MAX_PAYLOAD_BYTES = 1 << 20;
    static final int MAX_SLICE_COUNT = 2048;
    private static final int FIXED_OVERHEAD_BYTES = 80;
    private static final int SHARD_HEADER_BYTES = 512;
    // Per slice: its length, and a relay whose host name has up to 255 characters.
    static final int MAX_OVERHEAD_BYTES = FIXED_OVERHEAD_BYTES + 300 * MAX_SLICE_COUNT;
    static final long ABSENT = -1;
    static final long REDIRECTED = -2;
    static final long PENDING = -3;
    static final long OMITTED = -4;

    private final PartitionStore partitions;
    private final ShardStore shards;
    private final ChunkServer chunks;
    private final BroadcastRelay relay;

    /** The answer for one slice of a request. */
    private sealed interface Answer {}

    /** The part of {@code slice} that goes into the payload. */
    private record Chunk(ReadableSlice slice, long startOffset, int length) implements Answer {}

    private record Redirection(Peer parent) implements Answer {}

    private record Unavailable(long code) implements Answer {}

    ResponseEncoder(
            PartitionStore partitions,
            ShardStore shards,
            ChunkServer chunks,
            BroadcastRelay relay) {
        this.chunks = chunks;
        this.shards = shards;
        this.partitions = partitions;
        this.relay = relay;
    }

    /** Throws a {@link RuntimeException} for a malformed request. */
    ByteBuf encodeResponse(ReadRequest request, int maxPayloadBytes, ByteBufAllocator allocator) {
        if (request.getKind() == ReadKind.READ_KIND_STORE_SHARDS) {
            return storeChunks(request, allocator);
        }
        if (request.getKind() == ReadKind.READ_KIND_CHUNK_OFFER) {
            return finishFrame(startFrame(allocator, 0), offerChunk(request));
        }
        List<Answer> answers = new ArrayList<>();
        try {
            int payloadLimit = Math.clamp(request.getMaxPayloadBytes(), 1, maxPayloadBytes);
            int payloadBytes = selectAnswers(request, payloadLimit, answers);
            ByteBuf frame =
                    startFrame(
                            allocator,
                            payloadBytes
                                    + 10 * answers.size()
                                    + (request.getKind() == ReadKind.READ_KIND_SHARD
                                            ? SHARD_HEADER_BYTES
                                            : 0));
            return finishFrame(frame, readChunks(request, answers, frame));
        } finally {
            for (Answer answer : answers) {
                if (answer instanceof Chunk chunk) {
                    chunk.slice().close();
                }
            }
        }
    }

    private ByteBuf storeChunks(ReadRequest request, ByteBufAllocator allocator) {
        BitSet storedChunks = shards.storeChunks(request);
        ReadResponse.Builder response = ReadResponse.newBuilder().setCallId(request.getCallId());
        for (int index = 0; index < request.getShardChunksCount(); index++) {
            response.addSliceBytes(storedChunks.get(index) ? 0 : ABSENT);
        }
        return finishFrame(startFrame(allocator, request.getShardChunksCount()), response);
    }

    private ReadResponse.Builder offerChunk(ReadRequest request) {
        ChunkOffer offer =
                chunks.offerChunk(
                        request.getDigests(0),
                        BitSet.valueOf(request.getClaimedChunks().asReadOnlyByteBuffer()));
        ReadResponse.Builder response = ReadResponse.newBuilder().setCallId(request.getCallId());
        return offer == null
                ? response.addSliceBytes(ABSENT)
                : response.addSliceBytes(0).setChunkOffer(offer);
    }

    /** Returns a frame with room for {@code contentBytes} and the fixed fields of a response. */
    static ByteBuf startFrame(ByteBufAllocator allocator, int contentBytes) {
        return allocator.ioBuffer(contentBytes + FIXED_OVERHEAD_BYTES).writeInt(0);
    }

    static ByteBuf finishFrame(ByteBuf frame, ReadResponse.Builder response) {
        byte[] trailer = response.build().toByteArray();
        frame.writeBytes(trailer).writeInt(trailer.length);
        return frame.setInt(0, frame.readableBytes() - Integer.BYTES);
    }

    private int selectAnswers(ReadRequest request, int payloadLimit, List<Answer> answers) {
        int sliceCount = Math.min(request.getPartitionIndexesCount(), MAX_SLICE_COUNT);
        int payloadBytes = 0;
        for (int sliceIndex = 0; sliceIndex < sliceCount; sliceIndex++) {
            ReadableSlice slice = openSlice(request, sliceIndex);
            if (slice == null
                    || (slice instanceof BroadcastRelay.Offer offer && offer.isPending())) {
                answers.add(
                        new Unavailable(
                                slice == null ? explainAbsence(request, sliceIndex) : PENDING));
                continue;
            }
            long startOffset =
                    sliceIndex == 0 && slice.fileId() == request.getResumeFileId()
                            ? Math.clamp(request.getResumeOffset(), 0, slice.length())
                            : 0;
            long remainingBytes = slice.length() - startOffset;
            Peer parent = startOffset == 0 ? assignParent(request, sliceIndex, slice) : null;
            if (parent != null) {
                slice.close();
                answers.add(new Redirection(parent));
            } else if (remainingBytes <= payloadLimit - payloadBytes) {
                answers.add(new Chunk(slice, startOffset, (int) remainingBytes));
                payloadBytes += (int) remainingBytes;
            } else if (sliceIndex == 0) {
                answers.add(new Chunk(slice, startOffset, payloadLimit));
                return payloadLimit;
            } else {
                slice.close();
                break;
            }
        }
        return payloadBytes;
    }

    private @Nullable Peer assignParent(ReadRequest request, int sliceIndex, ReadableSlice slice) {
        return request.getKind() == ReadKind.READ_KIND_BUCKETS
                        && request.hasRelayingReader()
                        && slice.length() >= BroadcastRelay.MIN_RELAYED_BYTES
                ? relay.assignParent(
                        getSliceKey(request, sliceIndex),
                        request.getRelayingReader(),
                        System.nanoTime())
                : null;
    }

    private static BroadcastRelay.SliceKey getSliceKey(ReadRequest request, int sliceIndex) {
        return new BroadcastRelay.SliceKey(
                getPartitionId(request, sliceIndex),
                request.getDigests(sliceIndex),
                request.getFirstBucket(),
                request.getEndBucket());
    }

    private @Nullable ReadableSlice openSlice(ReadRequest request, int sliceIndex) {
        return switch (request.getKind()) {
            case READ_KIND_BUCKETS -> openBuckets(request, sliceIndex);
            case READ_KIND_SHARD ->
                    shards.openShard(
                            request.getStage(), ShardStore.getShardId(request, sliceIndex));
            case READ_KIND_RELAYED -> openRelayedSlice(request, sliceIndex);
            case READ_KIND_WHOLE_FILE ->
                    partitions.openWholeFile(
                            getPartitionId(request, sliceIndex), request.getDigests(sliceIndex));
            case READ_KIND_VERIFY -> {
                startVerification(request, sliceIndex);
                yield null;
            }
            case READ_KIND_CHUNK ->
                    chunks.openChunk(
                            request.getDigests(sliceIndex),
                            request.getPartitionIndexes(sliceIndex));
            case READ_KIND_PROBE -> new ZeroSlice(Math.max(1, request.getMaxPayloadBytes()));
            case READ_KIND_STORE_SHARDS, READ_KIND_CHUNK_OFFER, UNRECOGNIZED ->
                    throw new IllegalArgumentException("unknown kind=" + request.getKindValue());
        };
    }

    /** A reader of a broadcast has no offer for a file that it holds. */
    private @Nullable ReadableSlice openRelayedSlice(ReadRequest request, int sliceIndex) {
        BroadcastRelay.SliceKey key = getSliceKey(request, sliceIndex);
        ReadableSlice offer = relay.findOffer(key);
        return offer == null && partitions.findPartition(key.id(), key.digest()) != null
                ? openBuckets(request, sliceIndex)
                : offer;
    }

    private @Nullable ReadableSlice openBuckets(ReadRequest request, int sliceIndex) {
        boolean hasRanges = request.getFirstBucketsCount() > 0;
        int firstBucket =
                hasRanges ? request.getFirstBuckets(sliceIndex) : request.getFirstBucket();
        int endBucket = hasRanges ? request.getEndBuckets(sliceIndex) : request.getEndBucket();
        return readsShard(request, sliceIndex)
                ? shards.openBuckets(
                        request.getStage(),
                        ShardStore.getShardId(request, sliceIndex),
                        firstBucket,
                        endBucket)
                : partitions.openBuckets(
                        getPartitionId(request, sliceIndex),
                        request.getDigests(sliceIndex),
                        firstBucket,
                        endBucket);
    }

    private long explainAbsence(ReadRequest request, int sliceIndex) {
        return request.getKind() == ReadKind.READ_KIND_BUCKETS
                        && readsShard(request, sliceIndex)
                        && shards.hasShard(
                                request.getStage(), ShardStore.getShardId(request, sliceIndex))
                ? OMITTED
                : ABSENT;
    }

    private static boolean readsShard(ReadRequest request, int sliceIndex) {
        return request.getShardIndexesCount() > 0 && request.getShardIndexes(sliceIndex) >= 0;
    }

    private ReadResponse.Builder readChunks(
            ReadRequest request, List<Answer> answers, ByteBuf frame) {
        ReadResponse.Builder response = ReadResponse.newBuilder().setCallId(request.getCallId());
        for (int sliceIndex = 0; sliceIndex < answers.size(); sliceIndex++) {
            switch (answers.get(sliceIndex)) {
                case Unavailable(long code) -> response.addSliceBytes(code);
                case Redirection(Peer parent) ->
                        response.addSliceBytes(REDIRECTED).addRelays(parent);
                case Chunk chunk -> readChunk(request, sliceIndex, chunk, frame, response);
            }
        }
        if (request.getKind() == ReadKind.READ_KIND_WHOLE_FILE && !answers.isEmpty()) {
            StoredPartition partition =
                    partitions.findPartition(getPartitionId(request, 0), request.getDigests(0));
            response.setComputeMicros(
                    partition == null ? 0 : partition.getInfo().getComputeMicros());
        }
        return response;
    }

    private void readChunk(
            ReadRequest request,
            int sliceIndex,
            Chunk chunk,
            ByteBuf frame,
            ReadResponse.Builder response) {
        ReadableSlice slice = chunk.slice();
        try {
            slice.readFully(
                    chunk.startOffset(),
                    frame.internalNioBuffer(frame.writerIndex(), chunk.length()));
        } catch (IOException _) {
            if (request.getKind() == ReadKind.READ_KIND_BUCKETS
                    || request.getKind() == ReadKind.READ_KIND_WHOLE_FILE) {
                startVerification(request, sliceIndex);
            }
            response.addSliceBytes(ABSENT);
            return;
        }
        frame.writerIndex(frame.writerIndex() + chunk.length());
        response.addSliceBytes(slice.length());
        if (slice instanceof ShardStore.OpenShard shard) {
            response.setShardHeader(shard.header());
        }
        if (sliceIndex == 0) {
            response.setFileId(slice.fileId()).setStartOffset(chunk.startOffset());
        }
    }

    private void startVerification(ReadRequest request, int sliceIndex) {
        if (readsShard(request, sliceIndex)) {
            shards.startVerification(
                    request.getStage(), ShardStore.getShardId(request, sliceIndex));
        } else {
            partitions.startVerification(
                    getPartitionId(request, sliceIndex), request.getDigests(sliceIndex));
        }
    }

    private static PartitionId getPartitionId(ReadRequest request, int sliceIndex) {
        return new PartitionId(
                request.getStage().getJobId(),
                request.getStage().getStageIndex(),
                request.getPartitionIndexes(sliceIndex),
                request.getRunIdsCount() == 0 ? 0 : request.getRunIds(sliceIndex),
                request.getPieceIdsCount() == 0 ? 0 : request.getPieceIds(sliceIndex));
    }
}
