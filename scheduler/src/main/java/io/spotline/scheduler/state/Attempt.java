package io.spotline.scheduler.state;

/** One lease of a task to a worker. */
public final class Attempt {
    public final long id;
    public final Task task;
    public final WorkerState worker;

    /** When the attempt was leased, was unblocked, or took a slot, whichever is latest. */
    public long progressMicros;

    public boolean hasFetchedInputs;
    public boolean hasStarted;

    /** Whether the attempt waits for a lost partition. A blocked attempt does not count as load. */
    public boolean isBlocked;

    public Attempt(long id, Task task, WorkerState worker, long nowMicros) {
        this.id = id;
        this.task = task;
        this.worker = worker;
        this.progressMicros = nowMicros;
    }
}
