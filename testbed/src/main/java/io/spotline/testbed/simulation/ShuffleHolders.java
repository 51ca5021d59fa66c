package io.spotline.testbed.simulation;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The workers that serve a stage to all-to-all fetches. The fetches that start at one instant are
 * charged to each holder as one batch, so no event exists per reader and holder.
 */
final class ShuffleHolders {
    private static final class Holder {
        int partitionCount;

        /** The totals of the holder's own fetches in the pending batch, which it does not serve. */
        double ownFetchBytes;

        int ownFetchCount;
    }

    private final EventQueue clock;
    private final int partitionCount;
    private final Map<SimulatedWorker, Holder> holders = new LinkedHashMap<>();
    private final BitSet holderIds = new BitSet();
    private final List<DoubleConsumer> pendingFetches = new ArrayList<>();
    private double pendingBytes;

    ShuffleHolders(EventQueue clock, int partitionCount) {
        this.clock = clock;
        this.partitionCount = partitionCount;
    }

    void movePartition(@Nullable SimulatedWorker oldWorker, @Nullable SimulatedWorker newWorker) {
        if (newWorker != null) {
            holders.computeIfAbsent(newWorker, _ -> new Holder()).partitionCount++;
            holderIds.set((int) newWorker.workerId);
        }
        Holder oldHolder = holders.get(oldWorker);
        if (oldWorker != null && oldHolder != null && --oldHolder.partitionCount == 0) {
            holders.remove(oldWorker);
            holderIds.clear((int) oldWorker.workerId);
        }
    }

    /**
     * Fetches {@code byteCount} bytes, evenly from all partitions, and runs {@code onCompletion}
     * when the reader and the slowest holder have handled them.
     */
    void startFetch(SimulatedWorker reader, double byteCount, Runnable onCompletion) {
        reader.machine.connectToPeers(holderIds);
        double remoteBytes = byteCount;
        int requestCount = holders.size();
        Holder ownHolder = holders.get(reader);
        if (ownHolder != null) {
            ownHolder.ownFetchBytes += byteCount;
            ownHolder.ownFetchCount++;
            remoteBytes -= byteCount * ownHolder.partitionCount / partitionCount;
            requestCount--;
        }
        // The other requests continue while one stalls.
        double readerSeconds =
                Math.max(
                        reader.machine.receiveFetch(remoteBytes, requestCount),
                        reader.health.routeRequests(holderIds));
        if (pendingFetches.isEmpty()) {
            clock.scheduleAfter(0, this::servePendingFetches);
        }
        pendingBytes += byteCount;
        pendingFetches.add(
                holderSeconds ->
                        reader.scheduleAfter(Math.max(readerSeconds, holderSeconds), onCompletion));
    }

    private void servePendingFetches() {
        double maxSeconds = 0;
        for (Map.Entry<SimulatedWorker, Holder> entry : holders.entrySet()) {
            Holder holder = entry.getValue();
            int requestCount = pendingFetches.size() - holder.ownFetchCount;
            if (requestCount > 0 && entry.getKey().isResponsive()) {
                double byteCount =
                        (pendingBytes - holder.ownFetchBytes)
                                * holder.partitionCount
                                / partitionCount;
                maxSeconds =
                        Math.max(
                                maxSeconds,
                                entry.getKey().machine.serveFetch(byteCount, requestCount));
            }
            holder.ownFetchBytes = 0;
            holder.ownFetchCount = 0;
        }
        for (DoubleConsumer fetch : pendingFetches) {
            fetch.accept(maxSeconds);
        }
        pendingFetches.clear();
        pendingBytes = 0;
    }
}
