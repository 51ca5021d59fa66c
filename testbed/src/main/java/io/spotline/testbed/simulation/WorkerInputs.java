package io.spotline.testbed.simulation;

import io.spotline.protocol.message.BroadcastRelays;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.PeerUnreachable;
import io.spotline.protocol.message.WorkerEvent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** What one worker knows about the locations of its inputs. */
final class WorkerInputs {
    private static final double PEER_REPORT_INTERVAL_SECONDS = 1;

    private final SimulatedCluster cluster;
    private final SimulatedWorker worker;
    private final Map<SimulatedStage, LocationTable> tables = new LinkedHashMap<>();
    private final Map<SimulatedStage, List<SimulatedWorker>> relaysByBroadcast = new HashMap<>();
    private final Set<SimulatedStage> requestedBroadcasts = new HashSet<>();
    private final Set<SimulatedStage> cachedBroadcasts = new HashSet<>();
    private final Set<SimulatedWorker> avoidedPeers = new HashSet<>();
    private final Set<SimulatedWorker> recentlyReportedPeers = new HashSet<>();

    WorkerInputs(SimulatedCluster cluster, SimulatedWorker worker) {
        this.cluster = cluster;
        this.worker = worker;
    }

    boolean hasTable(SimulatedStage stage) {
        return tables.containsKey(stage);
    }

    LocationTable getTable(SimulatedStage stage) {
        LocationTable table = tables.get(stage);
        if (table == null) {
            throw new InvariantViolationException(
                    "%s has a task that reads %s, but no location table".formatted(worker, stage));
        }
        return table;
    }

    void applyUpdate(LocationUpdate update) {
        SimulatedStage stage = cluster.getStage(update.getStage());
        LocationTable table = tables.get(stage);
        if (table == null) {
            if (update.getDigestsCount() == 0) {
                throw new InvariantViolationException(
                        "%s received a delta of %s before a full table".formatted(worker, stage));
            }
            table =
                    cluster.hasPrivateTables || stage.tables.isEmpty()
                            ? new LocationTable(
                                    cluster, stage, cluster.hasPrivateTables ? worker : null)
                            : stage.tables.getFirst();
            table.addReference();
            tables.put(stage, table);
        }
        table.applyUpdate(update);
        if (!avoidedPeers.isEmpty()) {
            update.getPeersList()
                    .forEach(peer -> avoidedPeers.remove(cluster.getWorker(peer.getWorkerId())));
            refreshTables();
        }
    }

    void releaseStages(Predicate<SimulatedStage> stageFilter) {
        for (SimulatedStage stage : tables.keySet().stream().filter(stageFilter).toList()) {
            getTable(stage).removeReference();
            tables.remove(stage);
        }
        relaysByBroadcast.keySet().removeIf(stageFilter);
        requestedBroadcasts.removeIf(stageFilter);
        cachedBroadcasts.removeIf(stageFilter);
    }

    /** Returns whether this is the worker's first request for {@code stage}. */
    boolean requestBroadcast(SimulatedStage stage) {
        return requestedBroadcasts.add(stage);
    }

    void setBroadcastRelays(BroadcastRelays relays) {
        relaysByBroadcast.put(
                cluster.getStage(relays.getStage()),
                relays.getPeersList().stream()
                        .map(peer -> cluster.getWorker(peer.getWorkerId()))
                        .toList());
    }

    List<SimulatedWorker> getBroadcastRelays(SimulatedStage stage) {
        return relaysByBroadcast.getOrDefault(stage, List.of());
    }

    boolean isBroadcastCached(SimulatedStage stage) {
        return cachedBroadcasts.contains(stage);
    }

    void cacheBroadcast(SimulatedStage stage) {
        cachedBroadcasts.add(stage);
    }

    boolean isAvoided(SimulatedWorker peer) {
        return avoidedPeers.contains(peer);
    }

    void avoidPeer(long workerId) {
        if (cluster.hasPrivateTables) {
            avoidedPeers.add(cluster.getWorker(workerId));
            refreshTables();
        }
    }

    void refreshTables() {
        tables.values().forEach(LocationTable::refreshAllPartitions);
    }

    /** Has the effects of one round of requests: reports of silent peers and of corrupt files. */
    void probeHolders(SimulatedStage stage, InputRange range) {
        getTable(stage).visitFailingHolders(range, this::probeHolder);
    }

    private void probeHolder(SimulatedWorker holder, SimulatedPartition partition) {
        if (!isAvoided(holder)) {
            requestReplica(holder, partition);
        }
    }

    /** Returns whether {@code holder} serves {@code partition}. A failure is reported. */
    boolean requestReplica(SimulatedWorker holder, SimulatedPartition partition) {
        if (worker.canReach(holder)) {
            return holder.readReplica(partition) != null;
        }
        if (cluster.hasPrivateTables && recentlyReportedPeers.add(holder)) {
            worker.reportEvent(
                    WorkerEvent.newBuilder()
                            .setPeerUnreachable(
                                    PeerUnreachable.newBuilder().setWorkerId(holder.workerId)));
            worker.scheduleAfter(
                    PEER_REPORT_INTERVAL_SECONDS, () -> recentlyReportedPeers.remove(holder));
        }
        return false;
    }
}
