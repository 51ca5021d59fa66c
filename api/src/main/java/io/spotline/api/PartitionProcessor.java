package io.spotline.api;

/** Processes the records of one partition in order, on one thread. */
@FunctionalInterface
public interface PartitionProcessor<T, R> {
    void process(T record, Emitter<R> output);

    /** Runs after the partition's last record, also for an empty partition. */
    default void finish(Emitter<R> output) {}
}
