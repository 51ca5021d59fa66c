package io.spotline.scheduler;

import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.WorkerReport;
import java.util.List;
import java.util.Map;

/** An input of the {@link Scheduler}. */
public sealed interface SchedulerEvent {
    /** A second registration of the same worker id replaces the first. */
    public record WorkerRegistered(Registration registration) implements SchedulerEvent {}

    /** A worker was told to delete these results, because the metadata behind them was lost. */
    public record ResultsDiscarded(Registration registration) implements SchedulerEvent {}

    public record WorkerReported(long workerId, WorkerReport report) implements SchedulerEvent {}

    /** The worker has just sent a message, which may be a heartbeat. */
    public record WorkerResponded(long workerId) implements SchedulerEvent {}

    /**
     * The worker's connection ended or timed out. The worker may register again. For a worker that
     * has not registered, this ends a new leader's wait for it.
     */
    public record WorkerLost(long workerId) implements SchedulerEvent {}

    /**
     * A record was committed and accepted. A {@code checkpoint_saved} record may be delayed past
     * later records, until it is in the decision log.
     */
    public record RecordCommitted(MetadataRecord record) implements SchedulerEvent {}

    /**
     * The job's proposed {@code commit_decided} record was dropped, because these parts are absent
     * or damaged. The scheduler rebuilds them and proposes another.
     */
    public record CommitRejected(
            long jobId, Map<String, List<Integer>> partitionIndexesByOutputName)
            implements SchedulerEvent {}

    /**
     * This leader ends the job once it has checked the output, so the job needs no further task.
     */
    public record CancellationPending(long jobId) implements SchedulerEvent {}

    /** The result of the leader's own requests to the object store changed. */
    public record StoreReachabilityChanged(boolean reachable) implements SchedulerEvent {}

    /**
     * A {@link SchedulerCommand.SaveEntry} has succeeded or failed, and reads no further object.
     */
    public record SaveFinished(long jobId, int branchIndex) implements SchedulerEvent {}
}
