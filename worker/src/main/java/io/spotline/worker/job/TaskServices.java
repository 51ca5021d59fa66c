package io.spotline.worker.job;

import io.spotline.format.partition.Compression;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.log.LogSender;
import io.spotline.worker.process.CrashRecord;
import io.spotline.worker.shuffle.FetchContext;
import io.spotline.worker.shuffle.NetworkMeter;
import io.spotline.worker.shuffle.PeerDownloader;
import io.spotline.worker.sidefile.SideFileCache;
import io.spotline.worker.store.StoreClient;
import io.spotline.worker.stripe.ShardSender;

/** The parts of a worker that all its jobs share. */
public record TaskServices(
        FetchContext fetchContext,
        EventSink events,
        StoreClient store,
        SideFileCache sideFiles,
        SlotPool slots,
        LeakMonitor leaks,
        JvmOwnership ownership,
        CrashRecord crashRecord,
        NetworkMeter networkMeter,
        ShardSender shardSender,
        LogSender logs,
        Compression compression) {
    public WorkerLoop getLoop() {
        return fetchContext.loop();
    }

    public PeerDownloader createDownloader() {
        return new PeerDownloader(fetchContext.loop(), fetchContext.peers());
    }
}
