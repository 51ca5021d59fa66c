package io.spotline.coordinator.leader;

import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.StateRecord;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Selects the committed records for one scheduler, in log order. A {@code checkpoint_saved} record
 * is held until it is in the decision log. Jobs that ended before their delivery are left out.
 */
final class RecordFeed {
    private final MetadataState state;
    private final DecisionWriter decisions;
    private final Set<Long> unfinishedJobIds = new HashSet<>();
    private final Queue<StateRecord> heldCheckpoints = new ArrayDeque<>();
    private long deliveredSequence;

    RecordFeed(MetadataState state, DecisionWriter decisions) {
        this.state = state;
        this.decisions = decisions;
    }

    void deliverRecords(Consumer<MetadataRecord> receiver) {
        for (StateRecord committed : state.getRecordsAfter(deliveredSequence)) {
            deliveredSequence = committed.getSequence();
            if (committed.getRecord().hasCheckpointSaved()
                    && deliveredSequence > decisions.getLoggedSequence()) {
                heldCheckpoints.add(committed);
                decisions.requestFlush();
            } else if (committed.getAnnotationCase()
                    == StateRecord.AnnotationCase.ANNOTATION_NOT_SET) {
                deliverRecord(committed.getRecord(), receiver);
            }
        }
        while (!heldCheckpoints.isEmpty()
                && heldCheckpoints.element().getSequence() <= decisions.getLoggedSequence()) {
            deliverRecord(heldCheckpoints.remove().getRecord(), receiver);
        }
    }

    private void deliverRecord(MetadataRecord record, Consumer<MetadataRecord> receiver) {
        long jobId = record.getJobId();
        // The submission of an ended job has no graph.
        if (record.getJobSubmitted().hasGraph()) {
            unfinishedJobIds.add(jobId);
        }
        if (jobId == 0 || unfinishedJobIds.contains(jobId)) {
            receiver.accept(record);
        }
        if (record.hasJobEnded()) {
            unfinishedJobIds.remove(jobId);
        }
    }
}
