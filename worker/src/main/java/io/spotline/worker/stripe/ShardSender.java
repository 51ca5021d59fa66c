package io.spotline.worker.stripe;

import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.ReadPriority;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.ShardOrder;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.disk.StoredPartition;
import io.spotline.worker.shuffle.FetchContext;
import io.spotline.worker.shuffle.NetworkMeter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Encodes files of the inventory and sends their shards. A shard that fails is not retried.
 * Confined to the worker loop.
 */
public final class ShardSender {
    private static final Logger LOG = LoggerFactory.getLogger(ShardSender.class);

    private static final int MIN_TOTAL_REQUEST_BYTES = 16 << 20;
    private static final int MIN_REQUEST_BYTES = 128 << 10;

    /** Its frame then fits in a pooled buffer, and is encrypted and written at once. */
    private static final int MAX_REQUEST_BYTES = 944 << 10;

    // For the orders of one priority: they bound temporary parity and descriptors.
    private static final long MAX_ACTIVE_BYTES = 64 << 20;
    private static final int MAX_ACTIVE_FILE_COUNT = 64;

    // A 32nd of the heap, with the default budget for fetches.
    private static final int HEAP_BUDGET_DIVISOR = 8;

    private final Semaphore heapBudget;

    /** Divided among the relays that have a request in flight. */
    private final long totalRequestBytes;

    private final FetchContext context;
    private final NetworkMeter networkMeter;
    private final Map<QueueKey, RelayQueue> queuesByKey = new HashMap<>();
    private final Set<ShardUpload> taskUploads = new LinkedHashSet<>();
    private final OrderQueue urgentOrders = new OrderQueue();
    private final OrderQueue backgroundOrders = new OrderQueue();

    private record QueueKey(long relayId, ReadPriority priority) {}

    /** {@code file} is null if it is absent or unreadable. */
    private record Encoding(ShardUpload upload, @Nullable EncodedFile file) {}

    public ShardSender(FetchContext context, NetworkMeter networkMeter) {
        this.context = context;
        this.networkMeter = networkMeter;
        long heapBytes = context.memory().getBudgetBytes() / HEAP_BUDGET_DIVISOR;
        heapBudget = new Semaphore(Math.clamp(heapBytes, 0, Integer.MAX_VALUE));
        totalRequestBytes = Math.max(MIN_TOTAL_REQUEST_BYTES, heapBytes);
    }

    /** Starts to send a task's file. {@code readyListener} runs in a later action of the loop. */
    public ShardUpload sendOutput(
            PartitionInfo file, Relays relays, EventSink events, Runnable readyListener) {
        ShardUpload upload =
                new ShardUpload(
                        file.getKey(),
                        file.getDigest(),
                        relays,
                        ReadPriority.READ_PRIORITY_TASK,
                        events);
        upload.setReadyListener(
                () -> {
                    taskUploads.remove(upload);
                    readyListener.run();
                });
        taskUploads.add(upload);
        context.loop()
                .runBlocking(() -> encodeFile(upload), encoding -> queueShards(encoding, () -> {}));
        return upload;
    }

    /** Makes every task's upload ready, so that no file of the inventory is unreported. */
    public void endWaits() {
        List.copyOf(taskUploads).forEach(ShardUpload::markReady);
    }

    public void applyOrder(ShardOrder order, EventSink events) {
        OrderQueue orders = order.getIsBackground() ? backgroundOrders : urgentOrders;
        ReadPriority priority =
                order.getIsBackground()
                        ? ReadPriority.READ_PRIORITY_COPY
                        : ReadPriority.READ_PRIORITY_TASK;
        for (int index = 0; index < order.getKeysCount(); index++) {
            ShardUpload upload =
                    new ShardUpload(
                            order.getKeys(index),
                            order.getDigests(index),
                            order.getRelays(),
                            priority,
                            events);
            upload.reportWhenFinished();
            orders.waitingUploads.add(upload);
        }
        // The other orders of the leader's message join the batch.
        context.loop().postAction(orders::startUploads);
    }

    /** Drops the queued shards of a job that has ended. */
    public void removeJob(long jobId) {
        for (OrderQueue orders : List.of(urgentOrders, backgroundOrders)) {
            orders.waitingUploads.removeIf(upload -> upload.key.getJobId() == jobId);
        }
        List.copyOf(queuesByKey.values()).forEach(queue -> queue.removeJob(jobId));
    }

    /** Runs off the loop. */
    private Encoding encodeFile(ShardUpload upload) {
        long startNanos = networkMeter.getThreadNanos();
        PartitionId id = PartitionId.fromKey(upload.key);
        PartitionStore.IndexedFile source = context.partitions().openIndexedFile(id, upload.digest);
        if (source == null) {
            return new Encoding(upload, null);
        }
        EncodedFile file = null;
        try {
            file = new EncodedFile(context.partitions(), heapBudget, source, upload.relays);
            file.encodeParity();
        } catch (IOException e) {
            LOG.info("Cannot encode partition {}: {}", id, e.toString());
            if (file == null) {
                source.slice().close();
                context.partitions().startVerification(id, upload.digest);
            }
        }
        networkMeter.addStoringTime(startNanos);
        return new Encoding(upload, file);
    }

    private void queueShards(Encoding encoding, Runnable finishListener) {
        ShardUpload upload = encoding.upload();
        EncodedFile file = encoding.file();
        upload.startSending(
                context.loop(),
                () -> {
                    if (file != null) {
                        context.loop().runDiskAction(file::releaseFiles);
                    }
                    finishListener.run();
                });
        for (int index = 0; index < upload.relays.getShardIndexesCount(); index++) {
            int shardIndex = upload.relays.getShardIndexes(index);
            EncodedFile.Shard shard = file == null ? null : file.findShard(shardIndex);
            if (shard == null) {
                upload.endShard();
            } else {
                getQueue(upload.relays.getPeers(index), upload.priority)
                        .addShard(new OutgoingShard(upload, shardIndex, shard));
            }
        }
    }

    private RelayQueue getQueue(Peer relay, ReadPriority priority) {
        return queuesByKey.computeIfAbsent(
                new QueueKey(relay.getWorkerId(), priority),
                key ->
                        new RelayQueue(
                                context,
                                networkMeter,
                                relay,
                                priority,
                                this::computeRequestBytes,
                                () -> queuesByKey.remove(key)));
    }

    private int computeRequestBytes() {
        return Math.clamp(
                totalRequestBytes / queuesByKey.size(), MIN_REQUEST_BYTES, MAX_REQUEST_BYTES);
    }

    /** Encodes the ordered files in batches, whose shards for one relay then share requests. */
    private final class OrderQueue {
        private final Deque<ShardUpload> waitingUploads = new ArrayDeque<>();
        private long activeBytes;
        private int activeFileCount;
        private boolean isEncoding;

        private void startUploads() {
            if (isEncoding) {
                return;
            }
            Map<ShardUpload, Long> bytesByUpload = new LinkedHashMap<>();
            while (!waitingUploads.isEmpty()
                    && activeBytes < MAX_ACTIVE_BYTES
                    && activeFileCount < MAX_ACTIVE_FILE_COUNT) {
                ShardUpload upload = waitingUploads.remove();
                long byteCount = estimateBytes(upload);
                bytesByUpload.put(upload, byteCount);
                activeBytes += byteCount;
                activeFileCount++;
            }
            if (bytesByUpload.isEmpty()) {
                return;
            }
            isEncoding = true;
            context.loop()
                    .runBlocking(
                            () ->
                                    bytesByUpload.keySet().stream()
                                            .map(ShardSender.this::encodeFile)
                                            .toList(),
                            encodings -> {
                                encodings.forEach(
                                        encoding ->
                                                queueShards(
                                                        encoding,
                                                        () ->
                                                                finishUpload(
                                                                        bytesByUpload.getOrDefault(
                                                                                encoding.upload(),
                                                                                0L))));
                                isEncoding = false;
                                startUploads();
                            });
        }

        private long estimateBytes(ShardUpload upload) {
            StoredPartition partition =
                    context.partitions()
                            .findPartition(PartitionId.fromKey(upload.key), upload.digest);
            return partition == null
                    ? 0
                    : partition.getInfo().getStoredBytes()
                            / upload.relays.getColumnCount()
                            * upload.relays.getShardIndexesCount();
        }

        private void finishUpload(long byteCount) {
            activeBytes -= byteCount;
            activeFileCount--;
            context.loop().postAction(this::startUploads);
        }
    }
}
