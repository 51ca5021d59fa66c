package io.spotline.scheduler.lineage;

import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.StageKey;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.Partition;
import io.spotline.scheduler.state.Piece;
import io.spotline.scheduler.state.StageRun;
import io.spotline.scheduler.state.Task;
import io.spotline.scheduler.state.WorkerState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells readers where partitions are. All subscribers of a stage share one table and the same
 * deltas. A delta is sent at once when an advertised holder is gone or a lost partition is back.
 * Second holders that the table lacks follow in batches, and further copies cause no traffic.
 */
public final class LocationPublisher {
    /** Limits the deltas that only add second holders to 200 messages per second and stage. */
    public static final long COPY_DELAY_MICROS_PER_SUBSCRIBER = 5000;

    /** The mean number of subscriptions that one pass checks for a release. */
    private static final int RELEASE_CHECKS_PER_PASS = 64;

    private static final class Subscription {
        final Set<WorkerState> subscribers = new LinkedHashSet<>();
        final Set<Partition> changedPartitions = new LinkedHashSet<>();
        final List<Partition> copiedPartitions = new ArrayList<>();
        long firstCopyMicros;
        @Nullable LocationUpdate table;
    }

    private final Map<StageRun, Subscription> subscriptionsByStage = new LinkedHashMap<>();

    /** The subscriptions that have changed or copied partitions. */
    private final Map<StageRun, Subscription> pendingByStage = new LinkedHashMap<>();

    private final Outbox outbox;
    private int releaseBudget;

    public LocationPublisher(Outbox outbox) {
        this.outbox = outbox;
    }

    public void subscribeToInputs(WorkerState worker, Task task) {
        task.stage.inputEdges.listProducers(task).forEach(input -> subscribeToStage(worker, input));
    }

    /** {@code stage} must be completed. */
    public void subscribeToStage(WorkerState worker, StageRun stage) {
        Subscription subscription =
                subscriptionsByStage.computeIfAbsent(stage, _ -> new Subscription());
        if (subscription.subscribers.add(worker)) {
            if (subscription.table == null) {
                subscription.table = createUpdate(stage, stage.partitions, true);
            }
            outbox.getMessage(worker).addLocations(subscription.table);
        }
    }

    /** Call after the holders of {@code partition} have changed. */
    public void updateHolders(Partition partition) {
        Subscription subscription = subscriptionsByStage.get(partition.stage);
        if (subscription == null) {
            return;
        }
        boolean isCurrent =
                partition.primaryHolder != null
                        && canAdvertise(partition, partition.primaryHolder)
                        && (partition.alternateHolder == null
                                || canAdvertise(partition, partition.alternateHolder));
        if (!isCurrent) {
            subscription.changedPartitions.add(partition);
            pendingByStage.put(partition.stage, subscription);
            subscription.table = null;
        } else if (partition.alternateHolder == null && partition.holders.size() == 2) {
            if (subscription.copiedPartitions.isEmpty()) {
                subscription.firstCopyMicros = outbox.getNowMicros();
            }
            subscription.copiedPartitions.add(partition);
            pendingByStage.put(partition.stage, subscription);
        }
    }

    public void removeWorker(WorkerState worker) {
        subscriptionsByStage
                .values()
                .forEach(subscription -> subscription.subscribers.remove(worker));
    }

    public void removeJob(JobRun job) {
        subscriptionsByStage.keySet().removeIf(stage -> stage.job == job);
        pendingByStage.keySet().removeIf(stage -> stage.job == job);
    }

    public void publishDeltas() {
        pendingByStage.forEach(
                (stage, subscription) -> {
                    addDueCopies(subscription);
                    if (!subscription.changedPartitions.isEmpty()) {
                        LocationUpdate delta =
                                createUpdate(stage, subscription.changedPartitions, false);
                        subscription.changedPartitions.clear();
                        subscription.subscribers.forEach(
                                worker -> outbox.getMessage(worker).addLocations(delta));
                    }
                });
        pendingByStage.values().removeIf(subscription -> subscription.copiedPartitions.isEmpty());
    }

    private void addDueCopies(Subscription subscription) {
        long delayMicros = COPY_DELAY_MICROS_PER_SUBSCRIBER * subscription.subscribers.size();
        if (!subscription.copiedPartitions.isEmpty()
                && outbox.getNowMicros() >= subscription.firstCopyMicros + delayMicros) {
            subscription.changedPartitions.addAll(subscription.copiedPartitions);
            subscription.copiedPartitions.clear();
            subscription.table = null;
        }
    }

    /** Must be the last step of a pass, because workers apply releases after tables. */
    public void releaseUnreadStages() {
        releaseBudget += RELEASE_CHECKS_PER_PASS;
        if (releaseBudget < subscriptionsByStage.size()) {
            return;
        }
        releaseBudget = 0;
        for (var entries = subscriptionsByStage.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<StageRun, Subscription> entry = entries.next();
            if (!entry.getKey().isFrontier() && !entry.getKey().hasActiveReader()) {
                StageKey key = createKey(entry.getKey());
                entry.getValue()
                        .subscribers
                        .forEach(worker -> outbox.getMessage(worker).addReleasedInputs(key));
                pendingByStage.remove(entry.getKey());
                entries.remove();
            }
        }
    }

    public static StageKey createKey(StageRun stage) {
        return StageKey.newBuilder().setJobId(stage.job.id).setStageIndex(stage.index).build();
    }

    private static LocationUpdate createUpdate(
            StageRun stage, Collection<Partition> partitions, boolean isFullTable) {
        LocationUpdate.Builder update = LocationUpdate.newBuilder().setStage(createKey(stage));
        Map<WorkerState, Integer> peerNumbers = new HashMap<>();
        for (Partition partition : partitions) {
            partition.primaryHolder = chooseHolder(partition, partition.primaryHolder, null);
            partition.alternateHolder =
                    chooseHolder(partition, partition.alternateHolder, partition.primaryHolder);
            if (isFullTable) {
                update.addDigests(partition.digest);
            } else {
                update.addPartitionIndexes(partition.index);
            }
            update.addPrimaryHolders(addPeer(update, peerNumbers, partition.primaryHolder));
            update.addAlternateHolders(addPeer(update, peerNumbers, partition.alternateHolder));
        }
        return update.build();
    }

    /** Returns rows for {@code results} of an incomplete stage. No deltas follow them. */
    public static LocationUpdate describeResults(StageRun stage, List<Partition> results) {
        LocationUpdate.Builder update =
                LocationUpdate.newBuilder()
                        .setStage(createKey(stage))
                        .setPartitionCount(stage.partitions.size());
        Map<WorkerState, Integer> peerNumbers = new HashMap<>();
        for (Partition partition : results) {
            WorkerState primary = chooseHolder(partition, null, null);
            update.addPartitionIndexes(partition.index)
                    .addDigests(partition.digest)
                    .addPrimaryHolders(addPeer(update, peerNumbers, primary))
                    .addAlternateHolders(
                            addPeer(update, peerNumbers, chooseHolder(partition, null, primary)));
        }
        return update.build();
    }

    /** Returns a table of {@code pieces}, which belong to one task and have holders. */
    static LocationUpdate describePieces(List<Piece> pieces) {
        LocationUpdate.Builder update =
                LocationUpdate.newBuilder().setStage(createKey(pieces.getFirst().stage));
        Map<WorkerState, Integer> peerNumbers = new HashMap<>();
        for (Piece piece : pieces) {
            update.addPieceIds(piece.id)
                    .addDigests(piece.digest)
                    .addPrimaryHolders(addPeer(update, peerNumbers, piece.holders.getFirst()))
                    .addAlternateHolders(
                            addPeer(
                                    update,
                                    peerNumbers,
                                    piece.holders.size() > 1 ? piece.holders.get(1) : null));
        }
        return update.build();
    }

    /** Keeps an advertised holder while it lasts, so that all subscribers agree on it. */
    private static @Nullable WorkerState chooseHolder(
            Partition partition, @Nullable WorkerState advertised, @Nullable WorkerState excluded) {
        if (advertised != null && advertised != excluded && canAdvertise(partition, advertised)) {
            return advertised;
        }
        WorkerState choice = null;
        for (WorkerState holder : partition.holders) {
            if (holder != excluded
                    && canAdvertise(partition, holder)
                    && (choice == null || (choice.isDraining && !holder.isDraining))) {
                choice = holder;
            }
        }
        return choice;
    }

    /** Readers are sent to a quarantined holder only if there is no healthy one. */
    private static boolean canAdvertise(Partition partition, WorkerState worker) {
        return partition.holders.contains(worker)
                && (worker.isHealthy()
                        || partition.holders.stream().noneMatch(WorkerState::isHealthy));
    }

    private static int addPeer(
            LocationUpdate.Builder update,
            Map<WorkerState, Integer> peerNumbers,
            @Nullable WorkerState worker) {
        return worker == null
                ? 0
                : peerNumbers.computeIfAbsent(
                        worker, _ -> update.addPeers(worker.peer).getPeersCount());
    }
}
