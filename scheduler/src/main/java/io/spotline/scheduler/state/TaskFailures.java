package io.spotline.scheduler.state;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The failed attempts of one task since its last success. */
public final class TaskFailures {
    public final Map<WorkerState, Integer> countsByWorker = new HashMap<>();

    /** A restarted worker reports a crash to every leader that it registers with. */
    public final Set<Long> crashedAttemptIds = new HashSet<>();

    public int taskFaultCount;
    public int workerFaultCount;
    public long firstWorkerFaultMicros;

    /** Started attempts that ended with their worker: by a revocation, or by a crash. */
    public int lossCount;

    /** Whether the task was one of several suspects of a crash. */
    public boolean needsIsolation;

    /** The task is not leased before this time. */
    public long retryMicros;
}
