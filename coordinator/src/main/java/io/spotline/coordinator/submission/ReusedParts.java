package io.spotline.coordinator.submission;

import io.spotline.coordinator.metadata.RecordRelocator;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.BranchLookup;
import io.spotline.protocol.message.CommitDecided;
import io.spotline.protocol.message.CommittedOutput;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageResult;
import io.spotline.protocol.message.StoredFiles;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.output.PartVerifier.PartId;
import io.spotline.storage.output.UnpublishedParts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The part files of reused sinks: among the attempts of the job that wrote them, or in a cache. */
public final class ReusedParts {
    private ReusedParts() {}

    /**
     * Returns the attempts URI that holds each part of {@code commit} that {@code submission}
     * reuses.
     */
    public static Map<PartId, String> findSourceUris(
            JobSubmitted submission, CommitDecided commit, StoreLayout layout) {
        JobSubmitted job =
                new RecordRelocator(layout)
                        .relocateRecord(
                                MetadataRecord.newBuilder().setJobSubmitted(submission).build())
                        .getJobSubmitted();
        Map<PartId, String> sourceUrisByPart = new HashMap<>();
        for (int index = 0; index < job.getResumption().getStagesCount(); index++) {
            Stage plan = job.getGraph().getStages(index);
            StageResult result = job.getResumption().getStages(index).getResult();
            if (!RetainedResults.isSink(plan) || !result.hasCompletion()) {
                continue;
            }
            StoredFiles files = result.getStoredFiles();
            String sourceUri =
                    OutputLayout.getAttemptsUri(files.getPrefixUri(), files.getOwnerJobId());
            CommittedOutput output =
                    commit.getOutputsList().stream()
                            .filter(
                                    candidate ->
                                            candidate.getOutputName().equals(plan.getOutputName()))
                            .findAny()
                            .orElseThrow();
            int partCount =
                    Math.min(
                            output.getObjectIdsCount(), result.getCompletion().getObjectIdsCount());
            for (int partIndex = 0; partIndex < partCount; partIndex++) {
                // A part that has been rebuilt, or whose stage has run again, has another object
                // id.
                if (output.getObjectIds(partIndex)
                        == result.getCompletion().getObjectIds(partIndex)) {
                    sourceUrisByPart.put(new PartId(plan.getOutputName(), partIndex), sourceUri);
                }
            }
        }
        addCachedParts(job, commit, sourceUrisByPart);
        return sourceUrisByPart;
    }

    static UnpublishedParts describeParts(ObjectStore store, Stage sink, StageResult result) {
        StoredFiles files = result.getStoredFiles();
        return new UnpublishedParts(
                store,
                describeCommit(
                        files.getPrefixUri(), files.getOwnerJobId(), sink, result.getCompletion()));
    }

    /**
     * Returns a commit of only the parts of {@code sink}, which the job {@code jobId} has written.
     */
    private static OutputCommit describeCommit(
            String outputUri, long jobId, Stage sink, StageCompleted completion) {
        List<OutputCommit.Part> parts =
                IntStream.range(0, completion.getObjectIdsCount())
                        .mapToObj(
                                index ->
                                        new OutputCommit.Part(
                                                completion.getObjectIds(index),
                                                completion.getStoredBytes(index),
                                                completion.getDigests(index)))
                        .toList();
        return new OutputCommit(
                outputUri,
                jobId,
                List.of(
                        new OutputCommit.Output(
                                sink.getOutputName(), sink.getFileSuffix(), parts)));
    }

    /** Returns the parts of {@code sink}, relative to the attempts of {@code job}. */
    public static List<OutputManifest.Entry> listParts(
            JobDefinition job, Stage sink, StageCompleted completion) {
        return OutputManifest.createManifest(
                        describeCommit(job.getOutputUri(), job.getJobId(), sink, completion),
                        OutputLayout.getAttemptsUri(job.getOutputUri(), job.getJobId()))
                .files();
    }

    /** The object id identifies a part, because a branch that runs again gets new ones. */
    private static void addCachedParts(
            JobSubmitted job, CommitDecided commit, Map<PartId, String> sourceUrisByPart) {
        Map<Long, String> sourceUrisByObjectId = new HashMap<>();
        for (BranchLookup branch : job.getCacheLookup().getBranchesList()) {
            if (!CacheEntries.isHit(branch)) {
                continue;
            }
            String filesUri = CacheEntries.formatFilesUri(job, branch.getEntry());
            branch.getEntry().getStagesList().stream()
                    .flatMap(stage -> stage.getCompletion().getObjectIdsList().stream())
                    .forEach(objectId -> sourceUrisByObjectId.put(objectId, filesUri));
        }
        for (CommittedOutput output : commit.getOutputsList()) {
            for (int partIndex = 0; partIndex < output.getObjectIdsCount(); partIndex++) {
                String sourceUri = sourceUrisByObjectId.get(output.getObjectIds(partIndex));
                if (sourceUri != null) {
                    sourceUrisByPart.put(new PartId(output.getOutputName(), partIndex), sourceUri);
                }
            }
        }
    }
}
