package io.spotline.scheduler;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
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
}
