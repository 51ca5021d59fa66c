package io.spotline.worker.job;

import io.spotline.execution.JobFrames;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.process.JobIdentity;
import io.spotline.worker.process.Supervisor;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes what ended jobs and cancelled tasks leave behind. It interrupts threads and kills child
 * processes. Only a new JVM removes a thread that ignores interrupts or a class loader that the JDK
 * still references, so it requests one: at once if the worker has no job, and otherwise when the
 * leak has cost as much as the restart would. Confined to the worker loop.
 */
public final class LeakMonitor {
    /**
     * Set this system property to true in a JVM that records an ahead-of-time cache. Such a JVM
     * keeps the class loaders of its profiles, and its successor would overwrite the recording.
     */
    public static final String IGNORES_LOADERS_PROPERTY = "spotline.ignoresLeakedLoaders";

    private static final Logger LOG = LoggerFactory.getLogger(LeakMonitor.class);
    private static final int CHECK_INTERVAL_SECONDS = 2;
    // The start of a JVM and its compilation of the running jobs.
    private static final int RESTART_SECONDS_PER_SLOT = 10;
    // A waiting thread or a class loader holds only memory. It is charged this fraction of a core.
    private static final double IDLE_LEAK_CORE_FRACTION = 0.05;
    // Idle leaks together cost no more than a running task gains, so that they never outpace it.
    private static final double MAX_IDLE_LEAK_CORE_COUNT = 1;
    // Only a full collection shows whether a class loader has leaked, and it pauses running tasks.
    private static final int IDLE_COLLECTION_LOADER_COUNT = 4;
    private static final int BUSY_COLLECTION_LOADER_COUNT = 16;

    private final WorkerLoop loop;
    private final SlotPool slots;
    private final Supervisor supervisor;
    private final Set<Long> runningJobIds = new HashSet<>();
    private final Map<JobIdentity, Integer> checkCountsByEndedJob = new HashMap<>();
    private final List<WeakReference<ClassLoader>> closedLoaders = new ArrayList<>();
    private final Map<ProcessHandle, Set<Long>> possibleOwnersByProcess = new HashMap<>();
    private int leakedLoaderCount;
    private double wastedCoreSeconds;
    private boolean isCheckScheduled;
    private boolean isRestartAllowed;

    public LeakMonitor(WorkerLoop loop, SlotPool slots, Supervisor supervisor) {
        this.loop = loop;
        this.slots = slots;
        this.supervisor = supervisor;
        isRestartAllowed = supervisor.isPresent();
        // The JDK's thread for timeouts never ends, and would belong to the first job that uses
        // one.
        CompletableFuture.delayedExecutor(0, TimeUnit.SECONDS, Runnable::run).execute(() -> {});
    }

    /** A draining worker must keep serving its partitions, and is about to end anyway. */
    public void forbidRestart() {
        isRestartAllowed = false;
    }

    boolean isRestartAllowed() {
        return isRestartAllowed;
    }

    /** Exact only after a full collection, which precedes an {@link OutOfMemoryError}. */
    boolean hasUncollectedLoader() {
        return closedLoaders.stream().anyMatch(loader -> !loader.refersTo(null));
    }

    void addRunningJob(long jobId) {
        runningJobIds.add(jobId);
    }

    void addEndedJob(long jobId, JobIdentity job) {
        runningJobIds.remove(jobId);
        checkCountsByEndedJob.put(job, 0);
        scheduleCheck();
    }

    void addClosedLoader(ClassLoader loader) {
        if (!Boolean.getBoolean(IGNORES_LOADERS_PROPERTY)) {
            closedLoaders.add(new WeakReference<>(loader));
        }
        scheduleCheck();
    }

    /** Checks periodically until no leak is left. */
    public void scheduleCheck() {
        if (!isCheckScheduled) {
            isCheckScheduled = true;
            loop.scheduleAction(Duration.ofSeconds(CHECK_INTERVAL_SECONDS), this::checkLeaks);
        }
    }

    private void checkLeaks() {
        isCheckScheduled = false;
        if (checkCountsByEndedJob.containsValue(0)) {
            loop.runBlocking(supervisor::listChildProcesses, this::killOwnerlessProcesses);
        }
        List<Thread> leakedThreads = interruptLeakedThreads();
        long poolThreadCount = countLeakedPoolThreads();
        countLeakedLoaders();
        // An abandoned task of an ended job is also a leaked thread.
        long runnableThreadCount =
                poolThreadCount
                        + Math.max(
                                slots.countAbandonedTasks(),
                                leakedThreads.stream()
                                        .filter(
                                                thread ->
                                                        thread.getState() == Thread.State.RUNNABLE)
                                        .count());
        // Each retry on a blocked mount adds one, which must not cost other jobs their tasks.
        long busyThreadCount = Math.max(0, runnableThreadCount - slots.countBlockedTasks());
        long threadCount = Math.max(runnableThreadCount, poolThreadCount + leakedThreads.size());
        boolean hasLeak = threadCount + leakedLoaderCount > 0;
        if (hasLeak) {
            long idleLeakCount = threadCount - busyThreadCount + leakedLoaderCount;
            restartIfWorthwhile(
                    // No job can use a common pool whose threads have all leaked.
                    poolThreadCount >= ForkJoinPool.getCommonPoolParallelism()
                            ? Double.POSITIVE_INFINITY
                            : busyThreadCount
                                    + Math.min(
                                            MAX_IDLE_LEAK_CORE_COUNT,
                                            IDLE_LEAK_CORE_FRACTION * idleLeakCount),
                    "a planned restart, because jobs left %d threads and %d class loaders behind"
                            .formatted(threadCount, leakedLoaderCount));
        } else {
            wastedCoreSeconds = 0;
        }
        if (hasLeak || !checkCountsByEndedJob.isEmpty()) {
            scheduleCheck();
        }
    }

    /** Returns the threads of ended jobs that have outlived an earlier interrupt. */
    private List<Thread> interruptLeakedThreads() {
        Set<Thread> allThreads = Thread.getAllStackTraces().keySet();
        List<Thread> leakedThreads = new ArrayList<>();
        for (JobIdentity job : List.copyOf(checkCountsByEndedJob.keySet())) {
            List<Thread> threads = allThreads.stream().filter(job::ownsThread).toList();
            int checkCount = checkCountsByEndedJob.merge(job, 1, Integer::sum);
            if (threads.isEmpty()) {
                checkCountsByEndedJob.remove(job);
            } else if (checkCount == 1) {
                // The interrupt of a thread on a blocked mount blocks too.
                threads.forEach(thread -> loop.runBlocking(thread::interrupt));
            } else {
                leakedThreads.addAll(threads);
                if (checkCount == 2) {
                    LOG.warn("Threads of an ended job ignore interrupts: {}", threads);
                }
            }
        }
        return leakedThreads;
    }

    /** These are not interrupted, because each can begin the work of another job at any time. */
    private long countLeakedPoolThreads() {
        List<ClassLoader> loaders =
                closedLoaders.stream().map(WeakReference::get).filter(Objects::nonNull).toList();
        return Thread.getAllStackTraces().entrySet().stream()
                .filter(
                        stack ->
                                stack.getKey() instanceof ForkJoinWorkerThread thread
                                        && thread.getPool().equals(ForkJoinPool.commonPool()))
                .filter(
                        stack ->
                                loaders.stream()
                                        .anyMatch(
                                                loader ->
                                                        JobFrames.containsCodeOf(
                                                                stack.getValue(), loader)))
                .count();
    }

    /** Fewer loaders than the threshold are tolerated: the JDK's soft references can hold some. */
    private void countLeakedLoaders() {
        closedLoaders.removeIf(loader -> loader.refersTo(null));
        int threshold =
                runningJobIds.isEmpty()
                        ? IDLE_COLLECTION_LOADER_COUNT
                        : BUSY_COLLECTION_LOADER_COUNT;
        if (isRestartAllowed && leakedLoaderCount == 0 && closedLoaders.size() >= threshold) {
            System.gc();
            closedLoaders.removeIf(loader -> loader.refersTo(null));
            leakedLoaderCount = closedLoaders.size();
        }
        leakedLoaderCount = Math.min(leakedLoaderCount, closedLoaders.size());
        if (leakedLoaderCount < IDLE_COLLECTION_LOADER_COUNT) {
            leakedLoaderCount = 0;
        }
    }

    private void restartIfWorthwhile(double wastedCoreCount, String cause) {
        wastedCoreSeconds += wastedCoreCount * CHECK_INTERVAL_SECONDS;
        // With the losses of earlier restarts, a recurring leak lets a long task finish eventually.
        long discardedSlotSeconds =
                slots.measureUnfinishedWork().toSeconds()
                        + supervisor
                                .getPredecessor()
                                .map(predecessor -> predecessor.record().getDiscardedSlotSeconds())
                                .orElse(0L);
        long restartCoreSeconds =
                discardedSlotSeconds + (long) RESTART_SECONDS_PER_SLOT * slots.getSlotCount();
        if (isRestartAllowed
                && (runningJobIds.isEmpty() || wastedCoreSeconds >= restartCoreSeconds)) {
            supervisor
                    .getCrashRecord()
                    .setDiscardedSlotSeconds(runningJobIds.isEmpty() ? 0 : discardedSlotSeconds);
            supervisor.restartJvm(cause, /* areJobsSuspect= */ false);
        }
    }

    /**
     * A process belongs to one of the jobs that were running when it was first seen, or to none.
     */
    private void killOwnerlessProcesses(List<ProcessHandle> processes) {
        possibleOwnersByProcess.keySet().retainAll(Set.copyOf(processes));
        for (ProcessHandle process : processes) {
            Set<Long> ownerIds =
                    possibleOwnersByProcess.computeIfAbsent(
                            process, _ -> new HashSet<>(runningJobIds));
            ownerIds.retainAll(runningJobIds);
            if (ownerIds.isEmpty()) {
                LOG.info("Killing process {}, which an ended job left running", process.pid());
                process.destroyForcibly();
            }
        }
    }
}
