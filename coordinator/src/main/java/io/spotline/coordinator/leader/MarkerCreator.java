package io.spotline.coordinator.leader;

import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.protocol.message.StageGraph;
import io.spotline.storage.OutputMarker;
import java.io.IOException;
import java.util.Optional;

/** Creates a job's {@link OutputMarker} only on the volume that the job has used so far. */
final class MarkerCreator {
    private MarkerCreator() {}

    /**
     * Returns the parent identity for the job's {@code output_marked} record, if it has none yet.
     */
    static Optional<String> createMarker(JobMetadata metadata) throws IOException {
        JobDefinition job = metadata.getDefinition();
        OutputMarker marker = new OutputMarker(job.getOutputUri(), job.getJobId());
        Optional<MetadataRecord> marking = metadata.findRecord(RecordCase.OUTPUT_MARKED);
        if (marking.isPresent()) {
            // A restored backup can revive a job whose cleanup has deleted the marker.
            String expectedIdentity = marking.get().getOutputParentIdentity();
            if (!marker.isVolumeMarked()
                    && !expectedIdentity.isEmpty()
                    && marker.readParentIdentity().startsWith(expectedIdentity)) {
                marker.createMarker();
            }
            return Optional.empty();
        }
        // Releases before 0.4.0 wrote parts without a marker.
        if (!metadata.getSubmission().getJobSubmitted().getHasOutputMarker()
                && hasWrittenParts(metadata)
                && !marker.hasAttemptsDirectory()) {
            marker.verifyMarker();
        }
        marker.createMarker();
        return Optional.of(marker.readParentIdentity());
    }

    private static boolean hasWrittenParts(JobMetadata metadata) {
        StageGraph graph = metadata.getSubmission().getJobSubmitted().getGraph();
        return metadata.records().stream()
                .map(committed -> committed.getRecord().getStageCompleted())
                .filter(completion -> completion.getDigestsCount() > 0)
                .anyMatch(
                        completion ->
                                RetainedResults.isSink(
                                        graph.getStages(completion.getStageIndex())));
    }
}
