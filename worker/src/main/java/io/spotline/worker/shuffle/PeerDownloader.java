package io.spotline.worker.shuffle;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.ChunkOffer;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.ReadKind;
import io.spotline.protocol.message.ReadPriority;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.ReadResponse;
import io.spotline.protocol.message.ShardHeader;
import io.spotline.protocol.message.StageKey;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.disk.ShardStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Copies whole files from peers, on the calling thread. Each chunk is a request of its own, so a
 * copy yields to more urgent requests between its chunks. The caller verifies the file, and deletes
 * it after a failure.
 */
public final class PeerDownloader {
    private final WorkerLoop loop;
    private final PeerClient client;

    private record Chunk(ReadResponse response, ByteBuf payload) {}

    @FunctionalInterface
    private interface PayloadWriter {
        /** Consumes at least one byte of {@code payload}, which belongs at {@code sliceOffset}. */
        void writeBytes(long sliceOffset, ByteBuf payload) throws IOException;
    }

    /** The peer answered that it does not have the file. */
    public static final class FileAbsentException extends IOException {
        private static final long serialVersionUID = 1L;

        FileAbsentException(Peer peer) {
            super("peer " + Identifiers.formatId(peer.getWorkerId()) + " does not have the file");
        }
    }

    public PeerDownloader(WorkerLoop loop, PeerClient client) {
        this.loop = loop;
        this.client = client;
    }

    /** Returns the compute time of the partition in microseconds, as the peer knows it. */
    public long downloadPartition(Peer peer, PartitionId id, long digest, Path file)
            throws IOException {
        ReadRequest request = PeerClient.createRequest(ReadKind.READ_KIND_WHOLE_FILE, id, digest);
        return downloadFile(
                        peer,
                        request.toBuilder().setPriority(ReadPriority.READ_PRIORITY_COPY),
                        file)
                .getComputeMicros();
    }

    public ShardHeader downloadShard(Peer relay, StageKey stage, ShardStore.ShardId id, Path file)
            throws IOException {
        ReadRequest.Builder request =
                ReadRequest.newBuilder()
                        .setKind(ReadKind.READ_KIND_SHARD)
                        .setPriority(ReadPriority.READ_PRIORITY_TASK)
                        .setStage(stage)
                        .addPartitionIndexes(id.partitionIndex())
                        .addDigests(id.digest())
                        .addShardIndexes(id.shardIndex());
        return downloadFile(relay, request, file).getShardHeader();
    }

    /** {@code key} identifies the side files of {@code stage}. */
    public ChunkOffer requestChunkOffer(Peer peer, StageKey stage, long key, BitSet claimedChunks)
            throws IOException {
        ReadRequest.Builder request =
                createChunkRequest(ReadKind.READ_KIND_CHUNK_OFFER, stage, key)
                        .setClaimedChunks(ByteString.copyFrom(claimedChunks.toByteArray()));
        return downloadSlice(peer, request, (_, _) -> {}).getChunkOffer();
    }

    /** Writes a chunk of those side files to the start of {@code buffer}. */
    public void downloadChunk(Peer peer, StageKey stage, long key, int chunkIndex, byte[] buffer)
            throws IOException {
        downloadSlice(
                peer,
                createChunkRequest(ReadKind.READ_KIND_CHUNK, stage, key)
                        .addPartitionIndexes(chunkIndex),
                (offset, payload) ->
                        payload.readBytes(buffer, (int) offset, payload.readableBytes()));
    }

    private static ReadRequest.Builder createChunkRequest(ReadKind kind, StageKey stage, long key) {
        return ReadRequest.newBuilder()
                .setKind(kind)
                .setPriority(ReadPriority.READ_PRIORITY_TASK)
                .setStage(stage)
                .addDigests(key);
    }

    private ReadResponse downloadFile(Peer peer, ReadRequest.Builder request, Path file)
            throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
            ReadResponse response =
                    downloadSlice(
                            peer,
                            request,
                            (offset, payload) ->
                                    payload.readBytes(channel, offset, payload.readableBytes()));
            channel.truncate(response.getSliceBytes(0));
            return response;
        }
    }

    private ReadResponse downloadSlice(Peer peer, ReadRequest.Builder request, PayloadWriter writer)
            throws IOException {
        request.setMaxPayloadBytes(ResponseEncoder.MAX_PAYLOAD_BYTES);
        while (true) {
            Chunk chunk = requestChunk(peer, request.build());
            ReadResponse response = chunk.response();
            ByteBuf payload = chunk.payload();
            long endOffset = response.getStartOffset() + payload.readableBytes();
            try {
                while (payload.isReadable()) {
                    writer.writeBytes(endOffset - payload.readableBytes(), payload);
                }
            } finally {
                loop.postAction(payload::release);
            }
            if (response.getSliceBytes(0) < 0) {
                throw new FileAbsentException(peer);
            }
            if (endOffset == response.getSliceBytes(0)) {
                return response;
            }
            request.setResumeFileId(response.getFileId()).setResumeOffset(endOffset);
        }
    }

    private Chunk requestChunk(Peer peer, ReadRequest request) throws IOException {
        CompletableFuture<Chunk> result = new CompletableFuture<>();
        ResponseHandler handler =
                new ResponseHandler() {
                    @Override
                    public void handleResponse(ReadResponse response, ByteBuf payload) {
                        if (!result.complete(new Chunk(response, payload.retain()))) {
                            payload.release();
                        }
                    }

                    @Override
                    public void handleFailure() {
                        result.completeExceptionally(new IOException("the connection failed"));
                    }

                    // Other neighbors deliver a late chunk of side files. A repetition through a
                    // forwarder would add load to a full link, and report that link as broken.
                    @Override
                    public boolean tryAbandonRequest() {
                        return request.getKind() == ReadKind.READ_KIND_CHUNK
                                || request.getKind() == ReadKind.READ_KIND_CHUNK_OFFER;
                    }
                };
        loop.postAction(() -> client.sendRequest(peer, request, handler));
        try {
            return result.get();
        } catch (ExecutionException e) {
            throw new IOException(
                    "peer " + Identifiers.formatId(peer.getWorkerId()) + " is unreachable", e);
        } catch (InterruptedException _) {
            if (!result.cancel(false) && !result.isCompletedExceptionally()) {
                loop.postAction(result.resultNow().payload()::release);
            }
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the download was cancelled");
        }
    }
}
