package io.spotline.worker.stripe;

import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.ReadKind;
import io.spotline.protocol.message.ReadPriority;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.StageKey;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.shuffle.FetchContext;
import io.spotline.worker.shuffle.NetworkMeter;
import io.spotline.worker.shuffle.PeerUploader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shards for one relay at one priority. One request is in flight, with the next chunk of as
 * many shards as fit. Confined to the worker loop.
 */
final class RelayQueue {
    private static final Logger LOG = LoggerFactory.getLogger(RelayQueue.class);
    private static final int MAX_CHUNK_COUNT = 1024;

    private final FetchContext context;
    private final NetworkMeter networkMeter;
    private final Peer relay;
    private final ReadPriority priority;
    private final IntSupplier requestBytesSupplier;
    private final Runnable emptyListener;
    private final Deque<OutgoingShard> queuedShards = new ArrayDeque<>();
    private boolean isSending;

    RelayQueue(
            FetchContext context,
            NetworkMeter networkMeter,
            Peer relay,
            ReadPriority priority,
            IntSupplier requestBytesSupplier,
            Runnable emptyListener) {
        this.context = context;
        this.networkMeter = networkMeter;
        this.relay = relay;
        this.priority = priority;
        this.requestBytesSupplier = requestBytesSupplier;
        this.emptyListener = emptyListener;
    }

    void addShard(OutgoingShard shard) {
        queuedShards.add(shard);
        if (!isSending) {
            isSending = true;
            // The other shards that this action adds join the request.
            context.loop().postAction(this::sendRequest);
        }
    }

    /** Fails the shards of {@code jobId} that are not in flight. */
    void removeJob(long jobId) {
        List<OutgoingShard> removed =
                queuedShards.stream()
                        .filter(shard -> shard.upload.key.getJobId() == jobId)
                        .toList();
        queuedShards.removeIf(shard -> shard.upload.key.getJobId() == jobId);
        removed.forEach(shard -> shard.upload.endShard());
    }

    private void sendRequest() {
        if (queuedShards.isEmpty()) {
            emptyListener.run();
            return;
        }
        int requestBytes = requestBytesSupplier.getAsInt();
        List<OutgoingShard> batch = takeBatch(requestBytes);
        if (!isLocal() && batch.stream().allMatch(OutgoingShard::isInHeap)) {
            readAndSendChunks(batch, requestBytes);
        } else {
            context.loop()
                    .runDiskAction(
                            () -> {
                                long startNanos = networkMeter.getThreadNanos();
                                readAndSendChunks(batch, requestBytes);
                                networkMeter.addStoringTime(startNanos);
                            });
        }
    }

    private boolean isLocal() {
        return relay.getWorkerId() == context.workerId();
    }

    /** Only a shard that is alone in its batch can exceed {@code requestBytes}. */
    private List<OutgoingShard> takeBatch(int requestBytes) {
        List<OutgoingShard> batch = new ArrayList<>();
        StageKey stage = getStage(queuedShards.element());
        long batchBytes = 0;
        while (!queuedShards.isEmpty() && batch.size() < MAX_CHUNK_COUNT) {
            OutgoingShard shard = queuedShards.element();
            batchBytes += shard.getHeaderBytes() + shard.getUnreadBytes();
            if (!batch.isEmpty() && (batchBytes > requestBytes || !getStage(shard).equals(stage))) {
                break;
            }
            batch.add(queuedShards.remove());
        }
        return batch;
    }

    private static StageKey getStage(OutgoingShard shard) {
        PartitionKey key = shard.upload.key;
        return StageKey.newBuilder()
                .setJobId(key.getJobId())
                .setStageIndex(key.getStageIndex())
                .build();
    }

    /** Runs off the loop if it accesses a file, and so changes no field. */
    private void readAndSendChunks(List<OutgoingShard> batch, int requestBytes) {
        ReadRequest.Builder builder =
                ReadRequest.newBuilder()
                        .setKind(ReadKind.READ_KIND_STORE_SHARDS)
                        .setPriority(priority)
                        .setStage(getStage(batch.getFirst()));
        List<OutgoingShard> sentShards = new ArrayList<>();
        for (OutgoingShard shard : batch) {
            try {
                builder.addShardChunks(shard.readChunk(requestBytes))
                        .addPartitionIndexes(shard.upload.key.getPartitionIndex())
                        .addDigests(shard.upload.digest)
                        .addShardIndexes(shard.shardIndex);
                sentShards.add(shard);
            } catch (IOException e) {
                LOG.info("Cannot read shardIndex={}: {}", shard.shardIndex, e.toString());
                context.partitions()
                        .startVerification(
                                PartitionId.fromKey(shard.upload.key), shard.upload.digest);
                context.loop().postAction(shard.upload::endShard);
            }
        }
        ReadRequest request = builder.build();
        if (isLocal() || sentShards.isEmpty()) {
            BitSet storedChunks = context.shards().storeChunks(request);
            context.loop().postAction(() -> finishRequest(sentShards, storedChunks));
        } else {
            context.loop()
                    .postAction(
                            () ->
                                    PeerUploader.sendChunks(
                                            context.peers(),
                                            relay,
                                            request,
                                            storedChunks -> finishRequest(sentShards, storedChunks),
                                            () -> failShards(sentShards)));
        }
    }

    private void finishRequest(List<OutgoingShard> sentShards, BitSet storedChunks) {
        for (int index = 0; index < sentShards.size(); index++) {
            OutgoingShard shard = sentShards.get(index);
            if (!storedChunks.get(index)) {
                shard.upload.endShard();
                continue;
            }
            shard.upload.acknowledgeChunk();
            if (shard.getUnreadBytes() > 0) {
                queuedShards.addFirst(shard);
            } else {
                shard.upload.acknowledgeShard(
                        shard.shardIndex, relay.getWorkerId(), shard.getShardBytes());
            }
        }
        sendRequest();
    }

    /** Each queued shard would take another timeout to fail. */
    private void failShards(List<OutgoingShard> sentShards) {
        List<OutgoingShard> failedShards = new ArrayList<>(sentShards);
        failedShards.addAll(queuedShards);
        queuedShards.clear();
        failedShards.forEach(shard -> shard.upload.endShard());
        sendRequest();
    }
}
