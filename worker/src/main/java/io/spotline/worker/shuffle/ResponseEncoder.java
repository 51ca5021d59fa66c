package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.spotline.protocol.message.ReadKind;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.ReadResponse;
import io.spotline.worker.disk.FileSlice;
import io.spotline.worker.disk.JarCache;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.disk.StoredPartition;
import java.io.IOException;
import java.util.ArrayList;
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
    static final int MAX_SLICE_COUNT = 256;
    static final int MAX_OVERHEAD_BYTES = 64 + 10 * MAX_SLICE_COUNT;
    static final long ABSENT = -1;

    private final PartitionStore partitions;
    private final JarCache jars;

    /** The part of {@code slice} that goes into the payload. */
    private record Chunk(@Nullable FileSlice slice, long startOffset, int length) {}

    ResponseEncoder(PartitionStore partitions, JarCache jars) {
        this.partitions = partitions;
        this.jars = jars;
    }

    /** Throws a {@link RuntimeException} for a malformed request. */
    ByteBuf encodeResponse(ReadRequest request, int maxPayloadBytes, ByteBufAllocator allocator) {
        List<Chunk> chunks = new ArrayList<>();
        try {
            int payloadLimit = Math.clamp(request.getMaxPayloadBytes(), 1, maxPayloadBytes);
            int payloadBytes = selectChunks(request, payloadLimit, chunks);
            ByteBuf frame = allocator.ioBuffer(payloadBytes + MAX_OVERHEAD_BYTES).writeInt(0);
            byte[] trailer = readChunks(request, chunks, frame).toByteArray();
            frame.writeBytes(trailer).writeInt(trailer.length);
            return frame.setInt(0, frame.readableBytes() - Integer.BYTES);
        } finally {
            for (Chunk chunk : chunks) {
                if (chunk.slice() != null) {
                    chunk.slice().close();
                }
            }
        }
    }

    private int selectChunks(ReadRequest request, int payloadLimit, List<Chunk> chunks) {
        int sliceCount =
                request.getKind() == ReadKind.READ_KIND_JAR
                        ? 1
                        : Math.min(request.getPartitionIndexesCount(), MAX_SLICE_COUNT);
        int payloadBytes = 0;
        for (int sliceIndex = 0; sliceIndex < sliceCount; sliceIndex++) {
            FileSlice slice = openSlice(request, sliceIndex);
            if (slice == null) {
                chunks.add(new Chunk(null, 0, 0));
                continue;
            }
            long startOffset =
                    sliceIndex == 0 && slice.fileId() == request.getResumeFileId()
                            ? Math.clamp(request.getResumeOffset(), 0, slice.length())
                            : 0;
            long remainingBytes = slice.length() - startOffset;
            if (remainingBytes <= payloadLimit - payloadBytes) {
                chunks.add(new Chunk(slice, startOffset, (int) remainingBytes));
                payloadBytes += (int) remainingBytes;
            } else if (sliceIndex == 0) {
                chunks.add(new Chunk(slice, startOffset, payloadLimit));
                return payloadLimit;
            } else {
                slice.close();
                break;
            }
        }
        return payloadBytes;
    }

    private @Nullable FileSlice openSlice(ReadRequest request, int sliceIndex) {
        return switch (request.getKind()) {
            case READ_KIND_BUCKETS ->
                    partitions.openBuckets(
                            getPartitionId(request, sliceIndex),
                            request.getDigests(sliceIndex),
                            request.getFirstBucket(),
                            request.getEndBucket());
            case READ_KIND_WHOLE_FILE ->
                    partitions.openWholeFile(
                            getPartitionId(request, sliceIndex), request.getDigests(sliceIndex));
            case READ_KIND_JAR -> {
                try {
                    yield jars.openJar(request.getJarSha256());
                } catch (IOException _) {
                    yield null;
                }
            }
            case READ_KIND_VERIFY -> {
                startVerification(request, sliceIndex);
                yield null;
            }
            case UNRECOGNIZED ->
                    throw new IllegalArgumentException("unknown kind=" + request.getKindValue());
        };
    }

    private ReadResponse readChunks(ReadRequest request, List<Chunk> chunks, ByteBuf frame) {
        ReadResponse.Builder response = ReadResponse.newBuilder();
        for (int sliceIndex = 0; sliceIndex < chunks.size(); sliceIndex++) {
            Chunk chunk = chunks.get(sliceIndex);
            FileSlice slice = chunk.slice();
            if (slice == null) {
                response.addSliceBytes(ABSENT);
                continue;
            }
            try {
                slice.readFully(
                        chunk.startOffset(),
                        frame.internalNioBuffer(frame.writerIndex(), chunk.length()));
            } catch (IOException _) {
                if (request.getKind() != ReadKind.READ_KIND_JAR) {
                    startVerification(request, sliceIndex);
                }
                response.addSliceBytes(ABSENT);
                continue;
            }
            frame.writerIndex(frame.writerIndex() + chunk.length());
            response.addSliceBytes(slice.length());
            if (sliceIndex == 0) {
                response.setFileId(slice.fileId()).setStartOffset(chunk.startOffset());
            }
        }
        if (request.getKind() == ReadKind.READ_KIND_WHOLE_FILE && !chunks.isEmpty()) {
            StoredPartition partition =
                    partitions.findPartition(getPartitionId(request, 0), request.getDigests(0));
            response.setComputeMicros(
                    partition == null ? 0 : partition.getInfo().getComputeMicros());
        }
        return response.build();
    }

    private void startVerification(ReadRequest request, int sliceIndex) {
        partitions.startVerification(
                getPartitionId(request, sliceIndex), request.getDigests(sliceIndex));
    }

    private static PartitionId getPartitionId(ReadRequest request, int sliceIndex) {
        return new PartitionId(
                request.getStage().getJobId(),
                request.getStage().getStageIndex(),
                request.getPartitionIndexes(sliceIndex));
    }
}
