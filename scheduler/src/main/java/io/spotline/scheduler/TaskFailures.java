package io.spotline.scheduler;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The failed attempts of one task since its last success. */
final class TaskFailures {
    final Map<WorkerState, Integer> countsByWorker = new HashMap<>();

    /** A restarted worker reports a crash to every leader that it registers with. */
    final Set<Long> crashedAttemptIds = new HashSet<>();

    int taskFaultCount;
    int workerFaultCount;
    long firstWorkerFaultMicros;

    /** Started attempts that ended with their worker: by a revocation, or by a crash. */
    int lossCount;

    /** Whether the task was one of several suspects of a crash. */
    boolean needsIsolation;

    /** The task is not leased before this time. */
    long retryMicros;
}
