package io.spotline.scheduler.model;

/** The leader's verdict on a worker. Only a healthy worker gets new tasks and data. */
public enum WorkerHealth {
    HEALTHY,
    /** Computes several times slower than other workers. Its data is copied to them. */
    SLOW,
    /** Has many more failed links than other workers. Its data is copied to them. */
    BROKEN_LINKS,
    /** Has failed probes of its links and its disk. Its data is copied to other workers. */
    DEGRADED,
    /** Cannot exchange data with a peer on any route. Its data counts as lost. */
    UNREACHABLE
}
