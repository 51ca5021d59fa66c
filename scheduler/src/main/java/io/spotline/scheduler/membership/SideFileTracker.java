package io.spotline.scheduler.membership;

import io.spotline.protocol.message.SideFilePeers;
import io.spotline.protocol.message.StageKey;
import io.spotline.scheduler.model.Edge;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Knows which workers have or download each set of side files, and introduces them to each other.
 * Only the earliest of them may read the store, for the chunks that its neighbors lack. No result
 * depends on this state.
 */
public final class SideFileTracker {
    private static final int PEER_COUNT = 8;

    /** A smaller set reaches all workers about as soon as a prefetch would start. */
    private static final long MIN_PREFETCH_BYTES = 32 << 20;

    /** In the order of their first report. */
    private final Map<Long, List<WorkerState>> workersByKey = new LinkedHashMap<>();

    private final SplittableRandom random = new SplittableRandom(0);
    private final Fleet fleet;
    private final Outbox outbox;

    public SideFileTracker(Fleet fleet, Outbox outbox) {
        this.fleet = fleet;
        this.outbox = outbox;
    }

    /** Returns all workers of {@code key}. */
    public List<WorkerState> addCopy(WorkerState worker, long key) {
        List<WorkerState> workers = workersByKey.computeIfAbsent(key, _ -> new ArrayList<>());
        workers.removeIf(other -> !other.isRegistered);
        if (!workers.contains(worker)) {
            workers.add(worker);
        }
        return workers;
    }

    public void sendPeers(WorkerState reader, long key) {
        List<WorkerState> candidates = new ArrayList<>(addCopy(reader, key));
        candidates.removeIf(worker -> worker != reader && worker.isUnreachable());
        WorkerState storeReader =
                candidates.stream().filter(fleet::mayUseStore).findFirst().orElse(reader);
        SideFilePeers.Builder reply =
                SideFilePeers.newBuilder().setKey(key).setReadsStore(storeReader == reader);
        candidates.remove(reader);
        while (!candidates.isEmpty() && reply.getPeersCount() < PEER_COUNT) {
            reply.addPeers(candidates.remove(random.nextInt(candidates.size())).peer);
        }
        outbox.getMessage(reader).addSideFilePeers(reply);
    }

    /**
     * Lets idle workers download the side files whose source stage is running, instead of starting
     * only after it. Call every second, because a worker cancels a download that nothing renews.
     */
    public void orderPrefetches(JobRun job) {
        for (StageRun stage : job.runningStages) {
            if (stage.plan.getSource().hasSideFiles()
                    && stage.branch == null
                    && stage.sourceBytes >= MIN_PREFETCH_BYTES
                    && stage.attempts.stream().anyMatch(attempt -> attempt.hasStarted)
                    && estimateReaderCount(stage) >= fleet.getWorkerCount()) {
                StageKey key =
                        StageKey.newBuilder().setJobId(job.id).setStageIndex(stage.index).build();
                fleet.getWorkers().stream()
                        .filter(worker -> !worker.isBusy() && worker.acceptsData())
                        .filter(worker -> worker.canLoadJob(job))
                        .forEach(worker -> outbox.getMessage(worker).addPrefetchedSideFiles(key));
            }
        }
    }

    /**
     * Returns the number of tasks that read {@code sideFiles}, a source or a union of sources. A
     * stage has no tasks before its inputs are complete, so those of its widest input stand in.
     */
    private static long estimateReaderCount(StageRun sideFiles) {
        long count = 0;
        for (Edge edge : sideFiles.outputEdges) {
            StageRun reader = edge.consumer;
            if (!edge.isSideInput) {
                count += estimateReaderCount(reader);
            } else if (!reader.isUnused()) {
                count +=
                        reader.inputs.stream()
                                .mapToInt(input -> input.layout.getTaskCount())
                                .reduce(reader.plan.getSource().getTasksCount(), Math::max);
            }
        }
        return count;
    }

    public void removeCopy(WorkerState worker, long key) {
        workersByKey.getOrDefault(key, new ArrayList<>()).remove(worker);
        workersByKey
                .values()
                .removeIf(workers -> workers.stream().noneMatch(other -> other.isRegistered));
    }
}
