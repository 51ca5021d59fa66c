package io.spotline.coordinator.publication;

import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.plan.BranchPlans;
import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StateRecord;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.output.MountTable;
import io.spotline.storage.output.OutputMarker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Creates a job's {@link OutputMarker} only on the volume that the job has used so far. */
public final class MarkerCreator {
    private static final double ROUNDING_TOLERANCE_SECONDS = 0.001;

    private MarkerCreator() {}

    /**
     * Returns the parent identity for the job's {@code output_marked} record, if it has none yet.
     */
    static Optional<String> createMarker(JobMetadata metadata) throws IOException {
        return createMarker(metadata, MountTable.SYSTEM);
    }

    static Optional<String> createMarker(JobMetadata metadata, MountTable mounts)
            throws IOException {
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
        Optional<Path> barePoint =
                mounts.findBareMountPoint(StorageUris.getPath(job.getOutputUri()));
        if (barePoint.isPresent() && !marker.hasAttemptsDirectory()) {
            throw new StoreUnavailableException(
                    job.getOutputUri(),
                    new IOException(mounts.describeBareMountPoint(barePoint.get())));
        }
        // Releases before 0.4.0 wrote parts without a marker.
        if (!metadata.getSubmission().getJobSubmitted().getHasOutputMarker()
                && !marker.hasAttemptsDirectory()
                && hasWrittenParts(metadata)) {
            marker.verifyMarker();
        }
        marker.createMarker();
        return Optional.of(marker.readParentIdentity());
    }

    /** Throws unless the marker or the recorded parent directory identifies the output's volume. */
    static void verifyVolume(JobMetadata metadata) throws IOException {
        Optional<MetadataRecord> marking = metadata.findRecord(RecordCase.OUTPUT_MARKED);
        if (marking.isPresent()) {
            OutputMarker marker =
                    new OutputMarker(metadata.getDefinition().getOutputUri(), metadata.getJobId());
            if (!marker.hasParentIdentity(marking.get().getOutputParentIdentity())) {
                marker.verifyMarker();
            }
        }
    }

    /** Returns whether the records of an unfinished job prove that a sink's task has succeeded. */
    public static boolean hasWrittenParts(JobMetadata metadata) {
        return metadata.records().stream()
                        .anyMatch(committed -> committed.getJobUpgraded().getHasWrittenParts())
                || hasCompletedSink(metadata)
                || hasSucceededSinkTask(metadata);
    }

    /**
     * No record lists the tasks of an incomplete stage. One has succeeded if the accounted time of
     * successful attempts exceeds that of the completed stages and of their possible repetitions.
     */
    private static boolean hasSucceededSinkTask(JobMetadata metadata) {
        JobSubmitted submission = metadata.getSubmission().getJobSubmitted();
        Set<Integer> runningStageIndexes = new HashSet<>();
        JobReport accounting =
                metadata.findRecord(RecordCase.ACCOUNTING)
                        .orElse(MetadataRecord.getDefaultInstance())
                        .getAccounting();
        double remainingSeconds = accounting.getTaskRunningSeconds();
        double repeatedSeconds = 0;
        for (StateRecord committed : metadata.records()) {
            MetadataRecord record = committed.getRecord();
            if (record.getStageResolved().hasLayout()) {
                runningStageIndexes.add(record.getStageResolved().getStageIndex());
            } else if (record.hasStageCompleted()) {
                repeatedSeconds = accounting.getRecomputedSeconds();
                runningStageIndexes.remove(record.getStageCompleted().getStageIndex());
                for (long computeMicros : record.getStageCompleted().getComputeMicrosList()) {
                    remainingSeconds -= computeMicros / 1e6;
                }
            }
        }
        // The sample tasks of a resumed job belong to no running stage.
        return !submission.hasResumption()
                && remainingSeconds - repeatedSeconds > ROUNDING_TOLERANCE_SECONDS
                && !runningStageIndexes.isEmpty()
                && runningStageIndexes.stream().allMatch(createSinkTest(submission.getGraph()));
    }

    private static boolean hasCompletedSink(JobMetadata metadata) {
        StageGraph graph = metadata.getSubmission().getJobSubmitted().getGraph();
        return metadata.records().stream()
                .map(committed -> committed.getRecord().getStageCompleted())
                .filter(completion -> completion.getDigestsCount() > 0)
                .map(StageCompleted::getStageIndex)
                .anyMatch(createSinkTest(graph));
    }

    private static Predicate<Integer> createSinkTest(StageGraph graph) {
        BranchPlans plans = new BranchPlans(graph);
        return stageIndex ->
                RetainedResults.isSink(graph.getStages(plans.findTemplateIndex(stageIndex)));
    }
}
