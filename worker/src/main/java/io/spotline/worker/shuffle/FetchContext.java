package io.spotline.worker.shuffle;

import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.disk.ShardStore;

/** The parts of a worker that all its fetches share. */
public record FetchContext(
        long workerId,
        WorkerLoop loop,
        DataDirectory directory,
        PartitionStore partitions,
        ShardStore shards,
        PeerClient peers,
        BroadcastRelay relay,
        MemoryPool memory) {}
