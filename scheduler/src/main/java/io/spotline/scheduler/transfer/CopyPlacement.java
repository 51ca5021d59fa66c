package io.spotline.scheduler.transfer;

import io.spotline.scheduler.accounting.Accountant;
import io.spotline.scheduler.estimate.RevocationEstimator;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the workers for a partition's copies.
 *
 * <p>A rebuild costs about the same time for one lost partition as for a hundred, so placement
 * minimizes the probability that any is lost. Each stage arranges the workers in a ring that
 * alternates between pools, and cuts the ring into groups of its copy count. All partitions of one
 * producer stay within its group, so a loss needs one of few groups to fail as a whole.
 *
 * <p>A group repairs a lost member at the speed of one link. Where that is too slow, and the copies
 * are too few to survive a burst anyway, each goes to any worker with a short backlog.
 */
public final class CopyPlacement {
    /** Copies leave room for task output, and those of older stages also for newer copies. */
    private static final double MAX_FRONTIER_DISK_FRACTION = 0.8;

    private static final double MAX_BACKING_DISK_FRACTION = 0.6;

    /** Bounds the search when most disks are full. */
    private static final int MAX_CANDIDATE_COUNT = 64;

    /** With this many copies, a large burst takes a whole group almost certainly. */
    private static final int MAX_SCATTERED_COPY_COUNT = 3;

    private static final int SAMPLED_CANDIDATE_COUNT = 8;

    /** The weight of stored bytes against planned bytes, which evens out the holders' load. */
    private static final double STORED_BYTES_WEIGHT = 0.02;

    private static final class Ring {
        final List<WorkerState> workers = new ArrayList<>();
        final Map<WorkerState, Integer> indexesByWorker = new HashMap<>();

        int getIndex(WorkerState worker) {
            return indexesByWorker.computeIfAbsent(
                    worker,
                    _ -> {
                        workers.add(worker);
                        return workers.size() - 1;
                    });
        }

        /** Gives {@code worker} the index of a lost worker, of its own pool if possible. */
        void addWorker(WorkerState worker) {
            WorkerState replaced = null;
            for (WorkerState other : workers) {
                if (!other.isRegistered && (replaced == null || other.pool.equals(worker.pool))) {
                    replaced = other;
                }
            }
            if (replaced == null) {
                getIndex(worker);
            } else {
                int index = getIndex(replaced);
                indexesByWorker.remove(replaced);
                indexesByWorker.put(worker, index);
                workers.set(index, worker);
            }
        }
    }

    private final Map<StageRun, Ring> ringsByStage = new HashMap<>();
    private final Random sampleRandom = new Random(0);
    private final Fleet fleet;
    private final RevocationEstimator estimator;
    private final Accountant accountant;

    public CopyPlacement(Fleet fleet, RevocationEstimator estimator, Accountant accountant) {
        this.accountant = accountant;
        this.fleet = fleet;
        this.estimator = estimator;
    }

    /** Fills a gap in each ring, because the workers after a gap receive all of its repairs. */
    public void addWorker(WorkerState worker) {
        ringsByStage
                .entrySet()
                .removeIf(
                        entry ->
                                (entry.getKey().copies.targetCount == 0
                                                && entry.getKey().attempts.isEmpty())
                                        || entry.getValue().workers.size()
                                                > 2 * fleet.getWorkerCount());
        ringsByStage.values().forEach(ring -> ring.addWorker(worker));
    }

    public void removeStage(StageRun stage) {
        ringsByStage.remove(stage);
    }

    /** Returns a worker for one more copy of an available partition, or null if none suits. */
    @Nullable WorkerState chooseDestination(Partition partition) {
        WorkerState holder = partition.holders.getFirst();
        double secondsPerByte =
                accountant.hasSeveralZones()
                        ? accountant.computeCrossZoneSecondsPerByte(holder)
                        : 0;
        Predicate<WorkerState> anyZone = worker -> acceptsCopy(worker, partition);
        if (secondsPerByte == 0) {
            return chooseDestination(partition, anyZone);
        }
        Predicate<WorkerState> sameZone =
                anyZone.and(worker -> worker.peer.getZone().equals(holder.peer.getZone()));
        WorkerState destination = chooseDestination(partition, sameZone);
        if (destination == null) {
            destination =
                    fleet.getWorkersByLoad().stream().filter(sameZone).findFirst().orElse(null);
        }
        // Another zone gets a copy that costs less than its rebuild, or that a drain or upload
        // awaits.
        boolean mayLeaveZone =
                partition.storedBytes * secondsPerByte < partition.computeMicros / 1e6
                        || partition.countSafeHolders() < partition.holders.size()
                        || partition.minCopyCount > 0;
        return destination == null && mayLeaveZone
                ? chooseDestination(partition, anyZone)
                : destination;
    }

    private @Nullable WorkerState chooseDestination(
            Partition partition, Predicate<WorkerState> filter) {
        Ring ring = ringsByStage.computeIfAbsent(partition.stage, this::createRing);
        WorkerState destination =
                partition.stage.copies.needsParallelRepair
                                && partition.getTargetCopyCount() <= MAX_SCATTERED_COPY_COUNT
                        ? sampleDestination(partition, ring.workers, filter)
                        : null;
        return destination != null ? destination : chooseGroupMember(partition, ring, filter);
    }

    /** Returns the least loaded of a few random workers, in another pool if possible. */
    private @Nullable WorkerState sampleDestination(
            Partition partition, List<WorkerState> workers, Predicate<WorkerState> filter) {
        String sourcePool = partition.holders.getFirst().pool;
        return sampleRandom
                .ints(
                        workers.isEmpty() ? 0 : SAMPLED_CANDIDATE_COUNT,
                        0,
                        Math.max(1, workers.size()))
                .mapToObj(workers::get)
                .filter(filter)
                .min(
                        Comparator.<WorkerState, Boolean>comparing(
                                        worker -> estimator.isPoolRisky(worker.pool))
                                .thenComparing(worker -> worker.pool.equals(sourcePool))
                                .thenComparingDouble(
                                        worker ->
                                                worker.copies.plannedBytes
                                                        + STORED_BYTES_WEIGHT * worker.storedBytes))
                .orElse(null);
    }

    private @Nullable WorkerState chooseGroupMember(
            Partition partition, Ring ring, Predicate<WorkerState> filter) {
        int groupSize = partition.getTargetCopyCount();
        int firstIndex = ring.getIndex(partition.holders.getFirst()) / groupSize * groupSize;
        // The copy must finish before the holder's revocationMicros, so it may go to any group.
        if (partition.countSafeHolders() == 0) {
            firstIndex += partition.index;
        }
        WorkerState fallback = null;
        for (int offset = 0;
                offset < Math.min(ring.workers.size(), MAX_CANDIDATE_COUNT);
                offset++) {
            // In a large ring, the second half of the candidates is spread out, and so includes new
            // workers.
            int stride =
                    offset < MAX_CANDIDATE_COUNT / 2 || ring.workers.size() <= MAX_CANDIDATE_COUNT
                            ? 1
                            : 1 + 2 * ring.workers.size() / MAX_CANDIDATE_COUNT;
            WorkerState worker =
                    ring.workers.get((firstIndex + offset * stride) % ring.workers.size());
            if (filter.test(worker)) {
                if (!estimator.isPoolRisky(worker.pool)) {
                    return worker;
                }
                fallback = fallback == null ? worker : fallback;
            }
        }
        return fallback;
    }

    private static boolean acceptsCopy(WorkerState worker, Partition partition) {
        return worker.acceptsData()
                && hasRoom(worker, partition)
                && !partition.holders.contains(worker)
                && !partition.plannedHolders.contains(worker);
    }

    public static boolean hasRoom(WorkerState worker, Partition partition) {
        double maxFraction =
                partition.stage.isFrontier()
                        ? MAX_FRONTIER_DISK_FRACTION
                        : MAX_BACKING_DISK_FRACTION;
        return worker.getUsedBytes()
                                + worker.reservedBytes
                                + worker.copies.incomingBytes
                                + partition.storedBytes
                        < (long) (maxFraction * (double) worker.diskBudgetBytes)
                && !worker.isFailing();
    }

    private Ring createRing(StageRun stage) {
        Map<String, List<WorkerState>> workersByPool = new TreeMap<>();
        for (WorkerState worker : fleet.getWorkers()) {
            workersByPool.computeIfAbsent(worker.pool, _ -> new ArrayList<>()).add(worker);
        }
        // Groups differ between stages, so that one failed group does not break every level of a
        // rebuild. Each pool is spread evenly around the ring, whatever its size.
        Random random = new Random(stage.index * 0x9E3779B97F4A7C15L);
        Map<WorkerState, Double> positions = new HashMap<>();
        for (List<WorkerState> workers : workersByPool.values()) {
            Collections.shuffle(workers, random);
            double phase = random.nextDouble();
            for (int index = 0; index < workers.size(); index++) {
                positions.put(workers.get(index), (index + phase) / workers.size());
            }
        }
        Ring ring = new Ring();
        fleet.getWorkers().stream()
                .sorted(Comparator.comparingDouble(worker -> positions.getOrDefault(worker, 0.0)))
                .forEachOrdered(ring::getIndex);
        return ring;
    }
}
