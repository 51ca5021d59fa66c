package io.spotline.coordinator.tenure;

import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.scheduler.SchedulerEvent;
import java.io.IOException;

/** What a leader provides to its components while it runs one scheduler within one Raft term. */
public interface Tenure {
    @FunctionalInterface
    interface Task {
        void runTask() throws IOException, InterruptedException;
    }

    MetadataState getState();

    LeaderClock getClock();

    RecordAppender getAppender();

    DecisionWriter getDecisions();

    TaskLogWriter getTaskLogs();

    boolean isStoreReachable();

    /** Returns whether the group has been recovered from the decision log since the submission. */
    boolean isRecovered(JobSubmitted submission);

    /** Does nothing before the scheduler has started. */
    void postEvent(SchedulerEvent event);

    /**
     * Runs {@code task} on a platform thread until the tenure ends. Its failure ends the tenure.
     */
    void startTask(Task task);

    /**
     * Like {@link #startTask}, for tasks of which thousands can wait. {@code task} must not call
     * the store: a file operation on a blocked mount would keep one of the few carrier threads.
     */
    void startVirtualTask(Task task);
}
