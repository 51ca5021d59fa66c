package io.spotline.scheduler;

import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.DependencyRecordId;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Stage;
import java.util.List;

/** An output of the {@link Scheduler}. */
public sealed interface SchedulerCommand {
    /** Unless {@code isUrgent}, it can wait for the worker's next message or heartbeat. */
    public record SendMessage(long workerId, LeaderMessage message, boolean isUrgent)
            implements SchedulerCommand {}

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
     * @param dependencyIds the records of {@code CacheEntry.dependency_digests}, where the job has
     *     them
     */
    public record SaveEntry(
            JobSubmitted job,
            int branchIndex,
            int firstStageIndex,
            List<Stage> stages,
            CacheEntry entry,
            List<DependencyRecordId> dependencyIds)
            implements SchedulerCommand {}

    /**
     * Copy the output files of these branches from the cache to the attempts of {@code job}. This
     * only shortens the commit, which copies whatever is absent.
     */
    public record CopyHits(JobSubmitted job, List<Integer> branchIndexes)
            implements SchedulerCommand {}

    /** Remove {@code entry} from its cache, because it is damaged or has failed its spot check. */
    public record DiscardEntry(String cachePath, CacheEntry entry) implements SchedulerCommand {}
}
