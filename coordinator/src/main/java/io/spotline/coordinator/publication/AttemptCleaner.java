package io.spotline.coordinator.publication;

import io.spotline.coordinator.metadata.DecisionLog;
import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.OutputPublisher;
import java.io.IOException;
import java.util.Optional;

/** Deletes the attempts that, according to {@code state}, belong to no published output. */
public record AttemptCleaner(MetadataState state) {
    /** Returns a cleaner for the state at the last entry of the decision log. */
    public static AttemptCleaner createFromLog(ObjectStore store, StoreLayout layout)
            throws IOException {
        DecisionLog log = new DecisionLog(store, layout);
        MetadataState state = new MetadataState();
        state.applyImage(log.replayEntries(log.readLastEntry(0)));
        return new AttemptCleaner(state);
    }

    /** Requires that the job has ended, or that its cluster never runs again. */
    public void deleteAttempts(ObjectStore store, long jobId) throws IOException {
        JobMetadata metadata = state.findJob(jobId).orElse(null);
        if (metadata == null) {
            return;
        }
        JobDefinition job = metadata.getDefinition();
        Optional<MetadataRecord> decision = metadata.findRecord(RecordCase.COMMIT_DECIDED);
        MetadataRecord end =
                metadata.findRecord(RecordCase.JOB_ENDED)
                        .orElse(MetadataRecord.getDefaultInstance());
        OutputPublisher publisher = new OutputPublisher(store);
        // A job loses its commit record when it is cleaned; under release 0.1.0, when it ended.
        boolean mayHavePublishedParts =
                StorageUris.isS3Uri(job.getOutputUri())
                        && (state.findActiveSubmission(jobId).isEmpty()
                                || end.getJobEnded().getState().equals(JobStates.COMPLETED));
        if (metadata.findRecord(RecordCase.OUTPUT_FOUND).isPresent()) {
            publisher.deleteRepeatedAttempts(job.getOutputUri(), jobId);
        } else if (decision.isPresent() && !end.getIsCommitAbandoned()) {
            publisher.deleteUncommittedAttempts(
                    JobPublisher.convertCommit(job, decision.get().getCommitDecided()));
        } else if (!mayHavePublishedParts) {
            publisher.deleteUnpublishedAttempts(job.getOutputUri(), jobId);
        }
    }
}
