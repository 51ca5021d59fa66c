package io.spotline.worker.shuffle;

import io.spotline.protocol.message.Peer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses where each slice of one fetch is read: on this worker, from its relay, or from one of its
 * holders. A slice whose sources have all failed is retried after a delay. Confined to the worker
 * loop.
 */
final class SliceAssigner {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    /** Up to this many slices of one holder, saving a request matters more than even load. */
    private static final int MAX_SHARED_REQUEST_SLICE_COUNT = 4;

    private final FetchContext context;
    private final LocationTable table;
    private final RelaySelector relays;
    private final FetchProgress progress;
    private final SliceLoader loader;
    private final RequestScheduler requests;
    private List<InputSlice> unassignedSlices = new ArrayList<>();
    private boolean isAssignmentDue;
    private boolean isRetryScheduled;

    SliceAssigner(
            FetchContext context,
            LocationTable table,
            RelaySelector relays,
            FetchProgress progress,
            SliceLoader loader,
            RequestScheduler requests) {
        this.context = context;
        this.table = table;
        this.relays = relays;
        this.progress = progress;
        this.loader = loader;
        this.requests = requests;
    }

    /** Adds a slice, which is then read from its start. */
    void addSlice(InputSlice slice) {
        slice.receivedBytes = 0;
        unassignedSlices.add(slice);
        markAssignmentDue();
    }

    /** Makes the next {@link #assignSlicesIfDue} examine the slices that wait for a holder. */
    void markAssignmentDue() {
        isAssignmentDue = true;
    }

    void assignSlicesIfDue() {
        if (!isAssignmentDue || unassignedSlices.isEmpty()) {
            return;
        }
        isAssignmentDue = false;
        List<InputSlice> waitingSlices = new ArrayList<>();
        List<InputSlice> localSlices = new ArrayList<>();
        // Whether a slice waits for its relay depends on how many lack one.
        unassignedSlices.forEach(relays::findRelay);
        for (InputSlice slice : unassignedSlices) {
            slice.readsStripe = false;
            if (isLocal(slice)) {
                slice.withdrawOffer();
                localSlices.add(slice);
                continue;
            }
            if (assignWithinGroup(slice)) {
                continue;
            }
            Peer relay = selectRelay(slice);
            slice.readsStripe = relay != null;
            boolean awaitsRefill = relay == null && relays.awaitsRefill(slice);
            Peer source = relay != null || awaitsRefill ? relay : selectHolder(slice);
            if (source == null) {
                waitingSlices.add(slice);
                if (awaitsRefill || slice.hasFailedWorkers()) {
                    scheduleRetry();
                }
            } else if (source.getWorkerId() == context.workerId()) {
                localSlices.add(slice);
            } else {
                requests.assignToHolder(slice, source);
            }
        }
        unassignedSlices = waitingSlices;
        if (!localSlices.isEmpty()) {
            loader.readLocalSlices(localSlices);
        }
    }

    /** Offers a broadcast's slice to the worker's group. Returns whether a member delivers it. */
    private boolean assignWithinGroup(InputSlice slice) {
        // A summary is the bucket after the others.
        boolean isGrouped = requests.isBroadcast() && slice.range.getFirstBucket() == 0;
        Peer member = isGrouped ? table.findBroadcastRelay(slice.row) : null;
        if (member == null || slice.wasRedirected) {
            return false;
        }
        slice.createOffer(context.relay());
        if (member.getWorkerId() == context.workerId() || !isHealthy(member)) {
            return false;
        }
        slice.mayPrecedeOffer = true;
        requests.assignToRelay(slice, member);
        return true;
    }

    /** A slice leaves a slow holder only once, so two slow holders cannot prevent progress. */
    boolean hasBetterHolder(InputSlice slice) {
        if (slice.hasLeftSlowHolder || slice.isMostlyReceived()) {
            return false;
        }
        return isHealthy(selectHolder(slice))
                || isHealthy(relays.findRelay(slice))
                || isLocal(slice);
    }

    private boolean isHealthy(@Nullable Peer peer) {
        return peer != null && !context.peers().isPeerSuspect(peer);
    }

    private @Nullable Peer selectRelay(InputSlice slice) {
        Peer relay = relays.findRelay(slice);
        return relay == null || isHealthy(relay) || !isHealthy(selectHolder(slice)) ? relay : null;
    }

    // If the table is wrong about this worker, the failed read reports that to the leader.
    private boolean isLocal(InputSlice slice) {
        if (slice.hasFailedOnWorker(context.workerId())) {
            return false;
        }
        Peer primary = table.getPrimaryHolder(slice.row);
        return (primary != null && primary.getWorkerId() == context.workerId())
                || context.partitions().findPartition(slice.getId(), slice.getDigest()) != null;
    }

    private @Nullable Peer selectHolder(InputSlice slice) {
        Peer primary = table.getPrimaryHolder(slice.row);
        Peer alternate = table.getAlternateHolder(slice.row);
        boolean isAlternateUsable = alternate != null && isUsable(alternate, slice);
        if (primary == null || !isUsable(primary, slice)) {
            return isAlternateUsable ? alternate : null;
        }
        if (alternate == null || !isAlternateUsable) {
            return primary;
        }
        if (context.peers().isPeerSuspect(primary)) {
            return context.peers().hasPeerFailed(alternate) ? primary : alternate;
        }
        if (context.peers().isPeerSuspect(alternate)) {
            return primary;
        }
        int primaryCount = requests.countQueuedSlices(primary);
        int alternateCount = requests.countQueuedSlices(alternate);
        boolean savesRequest =
                primaryCount == 0
                        && alternateCount > 0
                        && alternateCount < MAX_SHARED_REQUEST_SLICE_COUNT
                        && !requests.isBroadcast();
        // After losses, a few workers are the primary holders of most partitions.
        boolean isPrimaryOverloaded =
                primaryCount >= MAX_SHARED_REQUEST_SLICE_COUNT
                        && primaryCount > 2 * alternateCount + 1;
        return savesRequest || isPrimaryOverloaded ? alternate : primary;
    }

    private boolean isUsable(Peer holder, InputSlice slice) {
        return holder.getWorkerId() != context.workerId()
                && !context.peers().isPeerLost(holder)
                && !slice.hasFailedOnWorker(holder.getWorkerId());
    }

    private void scheduleRetry() {
        if (isRetryScheduled) {
            return;
        }
        isRetryScheduled = true;
        context.loop()
                .scheduleAction(
                        RETRY_DELAY,
                        () -> {
                            isRetryScheduled = false;
                            unassignedSlices.forEach(InputSlice::clearFailedWorkers);
                            markAssignmentDue();
                            progress.continueFetch();
                        });
    }
}
