package io.spotline.scheduler.lineage;

import io.spotline.protocol.message.BroadcastRelays;
import io.spotline.scheduler.model.GridPosition;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Arranges the readers of one broadcast stage in about √workers groups. Each member of a group
 * reads some files from their holders, and the rest from the other members. A holder then accepts a
 * connection from each group instead of each worker, and a group that is a column of the grid needs
 * no new connection. See journal/broadcast-groups.md.
 *
 * <p>A reader's relays are earlier readers, or readers that got the same list, so none waits for
 * itself.
 */
final class BroadcastGroups {
    private static final int MAX_RELAY_COUNT = 32;

    /** A relay sends at most this multiple of the stage, or else the holders' trees are faster. */
    private static final int MAX_SENT_FACTOR = 4;

    /** A relay may always send this much. */
    private static final long MIN_SENT_LIMIT_BYTES = 8 << 20;

    /** Fewer workers have connections to all holders anyway. */
    private static final int MIN_WORKER_COUNT = 16;

    private final StageRun stage;
    private final Set<WorkerState> readers = new HashSet<>();
    private final List<WorkerState> newReaders = new ArrayList<>();
    private final Map<Integer, List<WorkerState>> membersByGroup = new HashMap<>();

    BroadcastGroups(StageRun stage) {
        this.stage = stage;
    }

    /**
     * Call when {@code worker} has got a lease that reads the stage. Returns false if it had one.
     */
    boolean addReader(WorkerState worker) {
        return readers.add(worker) && newReaders.add(worker);
    }

    void removeWorker(WorkerState worker) {
        if (readers.remove(worker)) {
            newReaders.remove(worker);
            membersByGroup.values().forEach(members -> members.remove(worker));
        }
    }

    /** Adds the relays to the messages with the new readers' leases. */
    void sendRelays(int workerCount, Outbox outbox) {
        int groupCount = (int) Math.round(Math.sqrt(workerCount));
        if (workerCount >= MIN_WORKER_COUNT && hasSmallFiles(workerCount / groupCount)) {
            Map<Integer, List<WorkerState>> joinersByGroup = new LinkedHashMap<>();
            for (WorkerState worker : newReaders) {
                int group =
                        worker.gridPosition.equals(GridPosition.NONE)
                                ? worker.sequenceNumber % groupCount
                                : worker.gridPosition.columnIndex();
                joinersByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(worker);
            }
            joinersByGroup.forEach((group, joiners) -> joinGroup(group, joiners, outbox));
        }
        newReaders.clear();
    }

    private boolean hasSmallFiles(int groupSize) {
        long maxFileBytes =
                stage.partitions.stream().mapToLong(file -> file.storedBytes).max().orElse(0);
        return groupSize * maxFileBytes
                <= Math.max(MIN_SENT_LIMIT_BYTES, MAX_SENT_FACTOR * stage.results.storedBytes);
    }

    private void joinGroup(int group, List<WorkerState> joiners, Outbox outbox) {
        List<WorkerState> members = membersByGroup.computeIfAbsent(group, _ -> new ArrayList<>());
        int earlierCount = members.size();
        members.addAll(joiners);
        // The earlier members have the files already, so they suffice for as many joiners.
        List<WorkerState> candidates =
                joiners.size() > earlierCount ? members : members.subList(0, earlierCount);
        long nowMicros = outbox.getNowMicros();
        boolean hasWarmRelay = candidates.stream().anyMatch(worker -> isWarm(worker, nowMicros));
        BroadcastRelays.Builder relays =
                BroadcastRelays.newBuilder().setStage(LocationPublisher.createKey(stage));
        candidates.stream()
                .filter(worker -> hasWarmRelay ? isWarm(worker, nowMicros) : worker.acceptsData())
                .limit(MAX_RELAY_COUNT)
                .forEach(worker -> relays.addPeers(worker.peer));
        BroadcastRelays message = relays.build();
        joiners.forEach(worker -> outbox.getMessage(worker).addBroadcastRelays(message));
    }

    private static boolean isWarm(WorkerState worker, long nowMicros) {
        return worker.acceptsData() && !worker.isCold(nowMicros);
    }
}
