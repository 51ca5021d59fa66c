package io.spotline.scheduler.model;

/** A component that has state for each unfinished job. */
public interface JobListener {
    /** Called when the submission of {@code job} is committed or replayed. */
    default void addJob(JobRun job) {}

    /** Called when the end of {@code job} is committed, after its attempts have been removed. */
    default void removeJob(JobRun job) {}
}
