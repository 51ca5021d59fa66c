package io.spotline.coordinator.tenure;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.StateRecord;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Selects the committed records for one scheduler, in log order. A {@code checkpoint_saved} or
 * {@code branch_failed} record is held until it is in the decision log. So is a submission, because
 * no leader could delete the uploads of a job that a recovery has dropped. Of a job that ended
 * before the tenure, only the final report is delivered.
 */
public final class RecordFeed {
    /** Copies committed records to the decision log. */
    public interface DecisionFlusher {
        long getLoggedSequence();

        void requestFlush();

        void requestDeferredFlush(long sequence);
    }

    private final DecisionFlusher decisions;
    private final Consumer<MetadataRecord> receiver;
    private final Set<Long> unfinishedJobIds = new HashSet<>();
    private final Map<Long, List<Double>> accountedTimesByJobId = new HashMap<>();
    private final Queue<StateRecord> heldRecords = new ArrayDeque<>();
    private long deliveredSequence;
    private long resolvedSequence;

    public RecordFeed(DecisionFlusher decisions, Consumer<MetadataRecord> receiver) {
        this.decisions = decisions;
        this.receiver = receiver;
    }

    /** Skips records that were passed before, and releases held ones that have been logged. */
    public void deliverRecords(List<StateRecord> records) {
        // A cancellation in records must not overtake its submission.
        releaseLoggedRecords();
        for (StateRecord committed : records) {
            if (committed.getSequence() <= deliveredSequence
                    || committed.getRecord().hasOutputMarked()
                    || committed.getAnnotationCase()
                            != StateRecord.AnnotationCase.ANNOTATION_NOT_SET) {
                continue;
            }
            deliveredSequence = committed.getSequence();
            if (committed.getRecord().hasStageResolved()) {
                resolvedSequence = deliveredSequence;
            }
            if (committed.getRecord().hasStageResolved()
                    || updateAccountedTimes(committed.getRecord())
                    || (committed.getRecord().hasFleetChanged() && !unfinishedJobIds.isEmpty())) {
                decisions.requestDeferredFlush(deliveredSequence);
            }
            if ((committed.getRecord().hasCheckpointSaved()
                            || committed.getRecord().hasBranchFailed()
                            || committed.getRecord().hasJobSubmitted())
                    && deliveredSequence > decisions.getLoggedSequence()) {
                heldRecords.add(committed);
                decisions.requestFlush();
            } else {
                deliverRecord(committed.getRecord());
            }
        }
        releaseLoggedRecords();
    }

    /**
     * Returns whether {@code record} has compute or billed time that a recovery would otherwise
     * lose. A job without workers thus writes no entries.
     */
    private boolean updateAccountedTimes(MetadataRecord record) {
        if (!record.hasAccounting()) {
            return false;
        }
        JobReport accounting = record.getAccounting();
        List<Double> times =
                List.of(accounting.getComputeSeconds(), accounting.getBilledWorkerSeconds());
        return !times.equals(accountedTimesByJobId.put(record.getJobId(), times));
    }

    public void releaseLoggedRecords() {
        while (!heldRecords.isEmpty()
                && heldRecords.element().getSequence() <= decisions.getLoggedSequence()) {
            deliverRecord(heldRecords.remove().getRecord());
        }
    }

    /**
     * Returns the sequence number of the latest {@code stage_resolved} record that was delivered.
     */
    public long getResolvedSequence() {
        return resolvedSequence;
    }

    private void deliverRecord(MetadataRecord record) {
        long jobId = record.getJobId();
        // The submission of an ended job has no graph.
        if (record.getJobSubmitted().hasGraph()) {
            unfinishedJobIds.add(jobId);
        }
        if (jobId == 0
                || record.hasJobEnded()
                || record.hasDataReleased()
                || unfinishedJobIds.contains(jobId)) {
            receiver.accept(record);
        }
        if (record.hasJobEnded()) {
            unfinishedJobIds.remove(jobId);
            accountedTimesByJobId.remove(jobId);
        }
    }
}
