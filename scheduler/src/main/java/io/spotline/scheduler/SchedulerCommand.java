package io.spotline.scheduler;

import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Stage;
import java.util.List;

/** An output of the {@link Scheduler}. */
public sealed interface SchedulerCommand {
    public record SendMessage(long workerId, LeaderMessage message) implements SchedulerCommand {}

    /**
     * Replicate {@code records} after those of earlier commands. The scheduler proposes a record
     * once: a leader that cannot commit one must discard the scheduler and create another.
     */
    public record ProposeRecords(List<MetadataRecord> records) implements SchedulerCommand {}

    /** Add a line to the job's log, or to the cluster's if {@code jobId} is 0. */
    public record LogMessage(long jobId, String message) implements SchedulerCommand {}

    /**
     * Copy a completed branch of {@code job} to its cache, and then post {@link
     * SchedulerEvent.SaveFinished}.
     *
     * @param stages parallel to those of {@code entry}
     */
    public record SaveEntry(JobSubmitted job, int branchIndex, List<Stage> stages, CacheEntry entry)
            implements SchedulerCommand {}

    /** Remove {@code entry} from its cache, because one of its objects is absent or damaged. */
    public record DiscardEntry(String cacheName, CacheEntry entry) implements SchedulerCommand {}
}
