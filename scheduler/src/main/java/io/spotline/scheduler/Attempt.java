package io.spotline.scheduler;

/** One lease of a task to a worker. */
final class Attempt {
    final long id;
    final Partition partition;
    final WorkerState worker;

    /** When the attempt was leased, was unblocked, or took a slot, whichever is latest. */
    long progressMicros;

    boolean hasFetchedInputs;
    boolean hasStarted;

    /** Whether the attempt waits for a lost partition. A blocked attempt does not count as load. */
    boolean isBlocked;

    Attempt(long id, Partition partition, WorkerState worker, long nowMicros) {
        this.id = id;
        this.partition = partition;
        this.worker = worker;
        this.progressMicros = nowMicros;
    }
}
