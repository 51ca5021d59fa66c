package io.spotline.worker.stripe;

import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.ReadPriority;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.ShardsStored;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.concurrent.WorkerLoop;
import java.time.Duration;

/** The sending of one file's shards, and its reports. Confined to the worker loop. */
public final class ShardUpload {
    private static final int MAX_UNACKNOWLEDGED_COUNT = 2;

    // Counting ticks instead of reading a clock keeps a local pause from ending the wait.
    private static final Duration TICK_INTERVAL = Duration.ofMillis(125);
    private static final int MAX_SILENT_TICK_COUNT = 4;

    final PartitionKey key;
    final long digest;
    final Relays relays;
    final ReadPriority priority;
    private final EventSink events;
    private final ShardsStored.Builder report;
    private Runnable readyListener = () -> {};
    private Runnable finishListener = () -> {};
    private int pendingCount;
    private int acknowledgedCount;
    private int silentTickCount;
    private boolean isReady;
    private boolean isFinished;
    private boolean reportsWhenFinished;

    ShardUpload(
            PartitionKey key, long digest, Relays relays, ReadPriority priority, EventSink events) {
        this.key = key;
        this.digest = digest;
        this.relays = relays;
        this.priority = priority;
        this.events = events;
        pendingCount = relays.getShardIndexesCount();
        report =
                ShardsStored.newBuilder()
                        .setKey(key)
                        .setDigest(digest)
                        .setRowIndex(relays.getRowIndex());
    }

    /** Returns whether the file's producer has waited long enough to report it. */
    public boolean isReady() {
        return isReady;
    }

    /** Reports the acknowledged shards now, and the others when the last has ended. Call once. */
    public void startReports() {
        reportShards();
        reportsWhenFinished = true;
    }

    void reportWhenFinished() {
        reportsWhenFinished = true;
    }

    private void reportShards() {
        events.reportEvent(
                WorkerEvent.newBuilder().setShardsStored(report.setIsFinal(isFinished).build()));
        report.clearShardIndexes().clearRelayIds().clearDataBytes().clearParityBytes();
    }

    void setReadyListener(Runnable listener) {
        readyListener = listener;
    }

    /** Call when the shards are about to be sent. {@code listener} runs when all have ended. */
    void startSending(WorkerLoop loop, Runnable listener) {
        finishListener = listener;
        if (pendingCount == 0) {
            finishUpload();
        } else if (!reportsWhenFinished) {
            scheduleTick(loop);
        }
    }

    private void scheduleTick(WorkerLoop loop) {
        loop.scheduleAction(
                TICK_INTERVAL,
                () -> {
                    if (++silentTickCount >= MAX_SILENT_TICK_COUNT) {
                        markReady();
                    } else if (!isReady) {
                        scheduleTick(loop);
                    }
                });
    }

    void acknowledgeChunk() {
        silentTickCount = 0;
    }

    void acknowledgeShard(int shardIndex, long relayId, long shardBytes) {
        report.addShardIndexes(shardIndex).addRelayIds(relayId);
        if (shardIndex < relays.getColumnCount()) {
            report.setDataBytes(report.getDataBytes() + shardBytes);
        } else {
            report.setParityBytes(report.getParityBytes() + shardBytes);
        }
        acknowledgedCount++;
        endShard();
    }

    /** Counts a shard that has been acknowledged or has failed. */
    void endShard() {
        if (--pendingCount == 0) {
            finishUpload();
        } else if (acknowledgedCount >= relays.getShardIndexesCount() - MAX_UNACKNOWLEDGED_COUNT) {
            markReady();
        }
    }

    private void finishUpload() {
        isFinished = true;
        if (reportsWhenFinished) {
            reportShards();
        }
        markReady();
        finishListener.run();
    }

    void markReady() {
        if (!isReady) {
            isReady = true;
            readyListener.run();
        }
    }
}
