package io.spotline.scheduler.model;

import io.spotline.protocol.message.Registration;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The registered workers, indexed by how much work they can take. */
public final class Fleet {
    private static final long MIN_BACKOFF_MICROS = 50_000;
    private static final long MAX_BACKOFF_MICROS = 10_000_000;

    private final Map<Long, WorkerState> workersById = new LinkedHashMap<>();
    private final Set<Resources> knownCapacities = new LinkedHashSet<>();
    private final Set<WorkerState> backoffWorkers = new LinkedHashSet<>();
    private final Set<WorkerState> drainingWorkers = new LinkedHashSet<>();
    private final Set<WorkerState> workersWithoutStore = new LinkedHashSet<>();

    /** The workers that accept data. Ties prefer older workers, whose code is already compiled. */
    private final NavigableSet<WorkerState> workersByLoad = new TreeSet<>(Fleet::compareLoad);

    /** Whether a worker is replacing its JVM at the leader's request, and so may be absent. */
    public boolean hasRestartingWorker;

    private final int slotSampleFactor;
    private int slotCount;

    private long maxDiskBudgetBytes;
    private int registrationCount;
    private int heavyAttemptCount;

    public Fleet() {
        this(1);
    }

    /** See {@code SchedulerConfig.slotSampleFactor}. */
    public Fleet(int slotSampleFactor) {
        this.slotSampleFactor = slotSampleFactor;
    }

    private static int compareLoad(WorkerState left, WorkerState right) {
        int order = Integer.compare(left.load * right.slotCount, right.load * left.slotCount);
        return order != 0 ? order : Integer.compare(left.sequenceNumber, right.sequenceNumber);
    }

    public WorkerState addWorker(Registration registration, long nowMicros) {
        WorkerState worker = new WorkerState(registration, registrationCount++, nowMicros);
        workersById.put(worker.id, worker);
        knownCapacities.add(worker.capacity);
        recordDiskBudget(worker.diskBudgetBytes);
        slotCount += worker.slotCount;
        return worker;
    }

    public void markRecorded(WorkerState worker) {
        worker.isRecorded = true;
        indexWorker(worker);
    }

    public void removeWorker(WorkerState worker) {
        worker.isRegistered = false;
        workersById.remove(worker.id);
        workersByLoad.remove(worker);
        backoffWorkers.remove(worker);
        workersWithoutStore.remove(worker);
        drainingWorkers.remove(worker);
        slotCount -= worker.slotCount;
    }

    public @Nullable WorkerState findWorker(long workerId) {
        return workersById.get(workerId);
    }

    public Collection<WorkerState> getWorkers() {
        return workersById.values();
    }

    /** Returns the workers that accept data, least loaded first. */
    public NavigableSet<WorkerState> getWorkersByLoad() {
        return workersByLoad;
    }

    public Collection<WorkerState> getDrainingWorkers() {
        return drainingWorkers;
    }

    /**
     * Returns the sizes of all workers that have registered with this leader, lost ones included.
     */
    public Set<Resources> getKnownCapacities() {
        return knownCapacities;
    }

    /** Returns the largest budget among the workers of {@link #getKnownCapacities}. */
    public long getMaxDiskBudgetBytes() {
        return maxDiskBudgetBytes;
    }

    public double sumDiskBudgetBytes() {
        return getWorkers().stream().mapToDouble(worker -> (double) worker.diskBudgetBytes).sum();
    }

    public int getWorkerCount() {
        return workersById.size();
    }

    public boolean hasIdleSlot() {
        NavigableSet<WorkerState> workers = getWorkersByLoad();
        return !workers.isEmpty() && workers.first().load < workers.first().slotCount;
    }

    public int getSlotCount() {
        return slotCount;
    }

    /**
     * Returns an interval that grows with the fleet, and so limits the leader's work per second.
     */
    public long scaleInterval(long microsPerSlot) {
        return microsPerSlot * slotCount * slotSampleFactor;
    }

    public boolean hasHeavyLoad() {
        return heavyAttemptCount > 0;
    }

    /**
     * Adds {@code attemptCount} attempts with {@code demand}, or removes them if it is negative.
     */
    public void addLoad(WorkerState worker, Resources demand, int attemptCount) {
        heavyAttemptCount += demand.isHeavy() ? attemptCount : 0;
        workersByLoad.remove(worker);
        worker.load +=
                demand.isHeavy()
                        ? worker.heavyLoad.addAttempts(demand, attemptCount)
                        : attemptCount;
        indexWorker(worker);
    }

    /** Drains {@code worker} after a notice, which replaces its retirement. */
    public void markDraining(WorkerState worker, long revocationMicros) {
        worker.isRetiring = false;
        worker.isDraining = true;
        worker.revocationMicros = revocationMicros;
        drainingWorkers.add(worker);
        indexWorker(worker);
    }

    /** Drains {@code worker} because the jobs cannot use it. */
    public void markRetiring(WorkerState worker, long nowMicros) {
        markDraining(worker, nowMicros);
        worker.isRetiring = true;
    }

    public void withdrawRetirement(WorkerState worker) {
        worker.isRetiring = false;
        worker.isDraining = false;
        drainingWorkers.remove(worker);
        indexWorker(worker);
    }

    public void setHealth(WorkerState worker, WorkerHealth health) {
        worker.health = health;
        indexWorker(worker);
    }

    public void setReachesStore(WorkerState worker, boolean reachesStore) {
        worker.reachesStore = reachesStore;
        if (reachesStore) {
            workersWithoutStore.remove(worker);
        } else {
            workersWithoutStore.add(worker);
        }
    }

    /** Returns whether a worker that accepts data reaches the store. */
    public boolean hasWorkerWithStore() {
        return workersByLoad.size() > workersWithoutStore.size()
                || workersByLoad.stream().anyMatch(worker -> worker.reachesStore);
    }

    /** Returns false if {@code worker} does not reach the store, while another can do its work. */
    public boolean mayUseStore(WorkerState worker) {
        return worker.reachesStore || !hasWorkerWithStore();
    }

    /**
     * Returns whether the health of {@code worker}, its size and its access to the store suit
     * {@code stage}. Leases, failures, stall reports and the allocation of JVMs all use this
     * predicate.
     */
    public boolean mayRunStage(WorkerState worker, StageRun stage) {
        return worker.isHealthy()
                && worker.canHoldTask(stage)
                && (mayUseStore(worker) || !stage.needsStoreAccess());
    }

    /** Returns the workers that accept data and may run {@code stage}, least loaded first. */
    public Stream<WorkerState> streamCandidates(StageRun stage) {
        return workersByLoad.stream().filter(worker -> mayRunStage(worker, stage));
    }

    public void recordPreemption(WorkerState worker) {
        worker.failureCount++;
    }

    public void clearFailures(WorkerState worker) {
        worker.failureCount = 0;
    }

    /** Withholds work from a worker whose disk or network failed, for longer after each failure. */
    public void startBackoff(WorkerState worker, long nowMicros) {
        if (worker.backoffEndMicros == 0) {
            long backoffMicros = MIN_BACKOFF_MICROS << Math.min(worker.failureCount++, 10);
            worker.backoffEndMicros = nowMicros + Math.min(backoffMicros, MAX_BACKOFF_MICROS);
            backoffWorkers.add(worker);
            indexWorker(worker);
        }
    }

    public void endExpiredBackoffs(long nowMicros) {
        for (Iterator<WorkerState> workers = backoffWorkers.iterator(); workers.hasNext(); ) {
            WorkerState worker = workers.next();
            if (worker.backoffEndMicros <= nowMicros) {
                worker.backoffEndMicros = 0;
                workers.remove();
                indexWorker(worker);
            }
        }
    }

    private void indexWorker(WorkerState worker) {
        if (worker.acceptsData()) {
            workersByLoad.add(worker);
        } else {
            workersByLoad.remove(worker);
        }
    }

    public void recordDiskBudget(long budgetBytes) {
        maxDiskBudgetBytes = Math.max(maxDiskBudgetBytes, budgetBytes);
    }

    public void forgetFormerDiskBudgets() {
        maxDiskBudgetBytes = 0;
        getWorkers().forEach(worker -> recordDiskBudget(worker.diskBudgetBytes));
    }
}
