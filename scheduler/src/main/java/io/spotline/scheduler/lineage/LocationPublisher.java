package io.spotline.scheduler.lineage;

import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.StageKey;
import io.spotline.scheduler.model.Edge;
import io.spotline.scheduler.model.GridRow;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells readers where partitions are. All subscribers of a stage share one table and the same
 * deltas. A delta is sent at once when an advertised holder is gone or a lost partition is back.
 * Second holders that the table lacks, and the holders of files that are read from relays, follow
 * in batches, and further copies cause no traffic.
 */
public final class LocationPublisher implements JobListener {
    /** Limits the deltas that only add second holders to 200 messages per second and stage. */
    public static final long COPY_DELAY_MICROS_PER_SUBSCRIBER = 5000;

    /**
     * Limits the deltas of a striped stage, of which a burst causes thousands, to 10,000 messages
     * per second.
     */
    private static final long STRIPED_DELAY_MICROS_PER_SUBSCRIBER = 100;

    /** The mean number of subscriptions that one pass checks for a release. */
    private static final int RELEASE_CHECKS_PER_PASS = 64;

    private static final class Subscription {
        final Set<WorkerState> subscribers = new LinkedHashSet<>();
        final Set<Partition> changedPartitions = new LinkedHashSet<>();

        /** The changed files that wait for the end of their stage's rebuild. */
        final Set<Partition> withheldPartitions = new LinkedHashSet<>();

        final List<Partition> copiedPartitions = new ArrayList<>();
        final Set<GridRow.Cell> changedCells = new LinkedHashSet<>();
        boolean isReleaseDue;
        long firstCopyMicros;
        long lastDeltaMicros;
        @Nullable LocationUpdate table;

        boolean hasChanges() {
            return !changedPartitions.isEmpty()
                    || !withheldPartitions.isEmpty()
                    || !changedCells.isEmpty();
        }
    }

    private final Map<StageRun, Subscription> subscriptionsByStage = new LinkedHashMap<>();

    /** The subscriptions that have changed or copied partitions. */
    private final Map<StageRun, Subscription> pendingByStage = new LinkedHashMap<>();

    private final Map<StageRun, BroadcastGroups> groupsByStage = new HashMap<>();
    private final Set<BroadcastGroups> joinedGroups = new LinkedHashSet<>();
    private final Outbox outbox;
    private int releaseBudget;

    public LocationPublisher(Outbox outbox) {
        this.outbox = outbox;
    }

    public void subscribeToInputs(WorkerState worker, Task task) {
        task.stage.inputEdges.listProducers(task).forEach(input -> subscribeToStage(worker, input));
        for (StageRun input : task.stage.inputEdges.listBroadcastProducers()) {
            BroadcastGroups groups = groupsByStage.computeIfAbsent(input, BroadcastGroups::new);
            if (groups.addReader(worker)) {
                joinedGroups.add(groups);
            }
        }
    }

    /** Call after the leases of a pass. */
    public void publishBroadcastRelays(int workerCount) {
        joinedGroups.forEach(groups -> groups.sendRelays(workerCount, outbox));
        joinedGroups.clear();
    }

    /** {@code stage} must be completed. */
    public void subscribeToStage(WorkerState worker, StageRun stage) {
        Subscription subscription =
                subscriptionsByStage.computeIfAbsent(stage, _ -> new Subscription());
        subscription.isReleaseDue = false;
        if (subscription.subscribers.add(worker)) {
            if (subscription.table == null) {
                subscription.table = createUpdate(stage, stage.partitions, listCells(stage), true);
            }
            outbox.getMessage(worker).addLocations(subscription.table);
        }
    }

    /** Call if no attempt reads {@code stage}. Returns false until its subscription has ended. */
    public boolean releaseStage(StageRun stage) {
        Subscription subscription = subscriptionsByStage.get(stage);
        if (subscription != null) {
            subscription.isReleaseDue = true;
        }
        return subscription == null;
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
        boolean isReadFromRelays =
                partition.codeword != null
                        && partition.stage.outputEdges.stream().allMatch(Edge::isShuffle);
        if (!isCurrent && !isReadFromRelays) {
            updateRow(partition);
        } else if (!isCurrent
                || (partition.alternateHolder == null && partition.holders.size() == 2)) {
            if (subscription.copiedPartitions.isEmpty()) {
                subscription.firstCopyMicros = outbox.getNowMicros();
            }
            subscription.copiedPartitions.add(partition);
            pendingByStage.put(partition.stage, subscription);
        }
    }

    /** Call after the grid row of {@code partition} has changed. */
    public void updateRow(Partition partition) {
        changeTable(partition.stage, subscription -> subscription.changedPartitions.add(partition));
    }

    /** Call after the relay of {@code cell} has changed. */
    public void updateRelay(GridRow.Cell cell) {
        if (cell.shardIndex() < cell.row().grid.columnCount) {
            changeTable(cell.row().grid.stage, subscription -> subscription.changedCells.add(cell));
        }
    }

    private void changeTable(StageRun stage, Consumer<Subscription> change) {
        Subscription subscription = subscriptionsByStage.get(stage);
        if (subscription != null) {
            change.accept(subscription);
            subscription.table = null;
            pendingByStage.put(stage, subscription);
        }
    }

    public void removeWorker(WorkerState worker) {
        subscriptionsByStage
                .values()
                .forEach(subscription -> subscription.subscribers.remove(worker));
        groupsByStage.values().forEach(groups -> groups.removeWorker(worker));
    }

    @Override
    public void removeJob(JobRun job) {
        subscriptionsByStage.keySet().removeIf(stage -> stage.job == job);
        pendingByStage.keySet().removeIf(stage -> stage.job == job);
        groupsByStage.keySet().removeIf(stage -> stage.job == job);
    }

    public void publishDeltas() {
        pendingByStage.forEach(
                (stage, subscription) -> {
                    addDueCopies(subscription);
                    if (!subscription.hasChanges() || !isDeltaDue(stage, subscription)) {
                        return;
                    }
                    subscription.lastDeltaMicros = outbox.getNowMicros();
                    List<Partition> rows = takeChangedRows(stage, subscription);
                    if (!rows.isEmpty() || !subscription.changedCells.isEmpty()) {
                        LocationUpdate delta =
                                createUpdate(stage, rows, subscription.changedCells, false);
                        subscription.changedCells.clear();

                        subscription.subscribers.forEach(
                                worker -> outbox.getMessage(worker).addLocations(delta));
                    }
                });
        pendingByStage
                .values()
                .removeIf(
                        subscription ->
                                subscription.copiedPartitions.isEmpty()
                                        && !subscription.hasChanges());
    }

    /**
     * While a striped stage is being rebuilt, its files are announced together at the end. Each
     * delta would otherwise cause a request of every waiting reader. Readers over narrow edges have
     * only some files rebuilt.
     */
    private static List<Partition> takeChangedRows(StageRun stage, Subscription subscription) {
        boolean isRebuilding =
                stage.copies.grid != null
                        && stage.lineage.hasWideDemand()
                        && !stage.lineage.missingIndexes.isEmpty();
        if (!isRebuilding) {
            subscription.changedPartitions.addAll(subscription.withheldPartitions);
        }
        List<Partition> rows = new ArrayList<>();
        for (Partition partition : subscription.changedPartitions) {
            if (isRebuilding && partition.isAvailable()) {
                subscription.withheldPartitions.add(partition);
            } else {
                subscription.withheldPartitions.remove(partition);
                rows.add(partition);
            }
        }
        subscription.changedPartitions.clear();
        return rows;
    }

    private boolean isDeltaDue(StageRun stage, Subscription subscription) {
        return stage.copies.grid == null
                || outbox.getNowMicros() - subscription.lastDeltaMicros
                        >= STRIPED_DELAY_MICROS_PER_SUBSCRIBER * subscription.subscribers.size();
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
            if (entry.getValue().isReleaseDue
                    || (!entry.getKey().isFrontier() && !entry.getKey().hasActiveReader())) {
                StageKey key = createKey(entry.getKey());
                entry.getValue()
                        .subscribers
                        .forEach(worker -> outbox.getMessage(worker).addReleasedInputs(key));
                pendingByStage.remove(entry.getKey());
                groupsByStage.remove(entry.getKey());
                entries.remove();
            }
        }
    }

    public static StageKey createKey(StageRun stage) {
        return StageKey.newBuilder().setJobId(stage.job.id).setStageIndex(stage.index).build();
    }

    private static List<GridRow.Cell> listCells(StageRun stage) {
        StageGrid grid = stage.copies.grid;
        return grid == null
                ? List.of()
                : grid.rows.stream()
                        .flatMap(
                                row ->
                                        IntStream.range(0, grid.columnCount)
                                                .mapToObj(index -> new GridRow.Cell(row, index)))
                        .toList();
    }

    private static LocationUpdate createUpdate(
            StageRun stage,
            Collection<Partition> partitions,
            Collection<GridRow.Cell> cells,
            boolean isFullTable) {
        LocationUpdate.Builder update = LocationUpdate.newBuilder().setStage(createKey(stage));
        Map<WorkerState, Integer> peerNumbers = new HashMap<>();
        for (Partition partition : partitions) {
            partition.primaryHolder = chooseHolder(partition, partition.primaryHolder, null);
            partition.alternateHolder =
                    chooseHolder(partition, partition.alternateHolder, partition.primaryHolder);
            if (isFullTable) {
                update.addDigests(partition.digest);
                if (stage.hasRunPartitions()) {
                    update.addTaskIndexes(partition.task.index);
                }
            } else {
                update.addPartitionIndexes(partition.index);
            }
            update.addPrimaryHolders(addPeer(update, peerNumbers, partition.primaryHolder));
            update.addAlternateHolders(addPeer(update, peerNumbers, partition.alternateHolder));
            if (stage.copies.grid != null) {
                update.addGridRows(
                        partition.codeword == null ? 0 : 1 + partition.codeword.row.index);
            }
        }
        if (stage.copies.grid != null) {
            update.setColumnCount(stage.copies.grid.columnCount);
            for (GridRow.Cell cell : cells) {
                update.addCellIndexes(
                                cell.row().index * update.getColumnCount() + cell.shardIndex())
                        .addCellRelays(
                                addPeer(
                                        update,
                                        peerNumbers,
                                        cell.row().getRelay(cell.shardIndex())));
            }
        }
        return update.build();
    }

    /** Returns a table of {@code pieces}, which belong to one task and have holders. */
    static LocationUpdate describePieces(List<Piece> pieces) {
        LocationUpdate.Builder update =
                LocationUpdate.newBuilder().setStage(createKey(pieces.getFirst().stage));
        Map<WorkerState, Integer> peerNumbers = new HashMap<>();
        for (Piece piece : pieces) {
            List<WorkerState> holders = listNamedHolders(piece);
            update.addPieceIds(piece.id)
                    .addDigests(piece.digest)
                    .addPrimaryHolders(addPeer(update, peerNumbers, holders.getFirst()))
                    .addAlternateHolders(
                            addPeer(
                                    update,
                                    peerNumbers,
                                    holders.size() > 1 ? holders.get(1) : null));
        }
        return update.build();
    }

    /** Returns the primary and, if there is one, the alternate holder of {@code piece}. */
    static List<WorkerState> listNamedHolders(Piece piece) {
        return piece.holders.stream()
                .filter(holder -> canAdvertise(piece, holder))
                .limit(2)
                .toList();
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
