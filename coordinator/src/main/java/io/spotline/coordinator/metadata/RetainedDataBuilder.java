package io.spotline.coordinator.metadata;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.MessageLite;
import io.spotline.format.source.InputSplits;
import io.spotline.plan.ConditionalStages;
import io.spotline.plan.SourceTasks;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.CheckpointRepaired;
import io.spotline.protocol.message.CheckpointSaved;
import io.spotline.protocol.message.DataSaved;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PackedTasks;
import io.spotline.protocol.message.RetainedData;
import io.spotline.protocol.message.RetainedStage;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.SourceTask;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageResult;
import io.spotline.protocol.message.StageReuse;
import io.spotline.protocol.message.StateRecord;
import io.spotline.protocol.message.StoredFiles;
import io.spotline.storage.directory.LocalInputs;
import io.spotline.storage.object.StorageUris;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Folds the records of a job that ends into what a later job can reuse. Deterministic. */
public final class RetainedDataBuilder {
    private final JobSubmitted submission;
    private final List<RetainedStage.Builder> stages = new ArrayList<>();

    private RetainedDataBuilder(JobSubmitted submission) {
        this.submission = submission;
    }

    /** Returns empty if the job, whose {@code records} precede {@code end}, retains nothing. */
    static Optional<RetainedData> buildData(List<StateRecord> records, MetadataRecord end) {
        JobSubmitted submission = new JobMetadata(records).getCheckedSubmission();
        JobOptions options = submission.getOptions();
        String state = end.getJobEnded().getState();
        if (options.getRetentionSeconds() == 0
                || submission.getGraph().getStageIdentitiesCount() == 0
                || end.getJobEnded().getFailure().getIsStaleReuse()
                || (state.equals(JobStates.COMPLETED) && !options.getRetainsCompleted())) {
            return Optional.empty();
        }
        RetainedDataBuilder builder = new RetainedDataBuilder(submission);
        builder.addStages();
        List<MetadataRecord> planRecords =
                records.stream()
                        .map(StateRecord::getRecord)
                        .filter(builder::concernsPlanStage)
                        .toList();
        planRecords.forEach(builder::addRecord);
        planRecords.forEach(builder::removeReleasedCheckpoint);
        RetainedData data = builder.buildData(state, end.getTimeMicros());
        return data.getStagesList().stream().anyMatch(stage -> stage.getResult().hasCompletion())
                ? Optional.of(data)
                : Optional.empty();
    }

    /** Returns the stages of {@code graph}, whose inputs are pinned, without results. */
    public static List<RetainedStage> describeStages(StageGraph graph) {
        List<RetainedStage> stages = new ArrayList<>();
        for (Stage plan : ConditionalStages.shareSourceTasks(graph)) {
            stages.add(
                    describeStage(plan)
                            .setIdentity(graph.getStageIdentities(stages.size()))
                            .build());
        }
        return stages;
    }

    /**
     * Returns {@code plan}, whose input is pinned, with the digests of that input. Those of a
     * packed source differ from those of its unpacked form.
     */
    public static RetainedStage.Builder describeStage(Stage plan) {
        RetainedStage.Builder stage = RetainedStage.newBuilder().setPlan(plan);
        if (plan.hasSource()) {
            stage.setInputDigest(digestInput(plan.getSource()));
            stage.addAllLocalFileDigests(listLocalFileDigests(plan.getSource()));
            stage.getPlanBuilder().setSource(SourceTasks.removeTasks(plan.getSource()));
        }
        return stage;
    }

    /** Compares the content digest of each local file that both submissions have hashed. */
    public static boolean haveEqualInputs(RetainedStage first, RetainedStage second) {
        return first.getInputDigest() == second.getInputDigest()
                && haveEqualContents(
                        first.getLocalFileDigestsList(), second.getLocalFileDigestsList());
    }

    /** Compares two {@code local_file_digests} of the same files, in which 0 is unknown. */
    public static boolean haveEqualContents(List<Long> first, List<Long> second) {
        return IntStream.range(0, Math.min(first.size(), second.size()))
                .filter(index -> first.get(index) != 0 && second.get(index) != 0)
                .allMatch(index -> first.get(index).equals(second.get(index)));
    }

    private static List<Long> listLocalFileDigests(Source source) {
        return SourceTasks.streamFiles(source)
                .map(InputSplits::convertToObject)
                .filter(file -> !StorageUris.isS3Uri(file.uri()))
                .distinct()
                .map(
                        file ->
                                LocalInputs.removeDigest(file).equals(file.etag())
                                        ? 0
                                        : Hashing.xxh3_64().hashCharsToLong(file.etag()))
                .toList();
    }

    /** Whether the submission has hashed a local file depends on the job's other sources. */
    private static long digestInput(Source source) {
        if (!source.hasPackedTasks()) {
            return digestMessages(
                    source.getTasksList().stream()
                            .map(RetainedDataBuilder::removeLocalDigests)
                            .toList());
        }
        PackedTasks.Builder tasks =
                source.getPackedTasks().toBuilder()
                        .clearFiles()
                        .addAllFiles(SourceTasks.listPackedFiles(source));
        tasks.getFilesBuilderList().forEach(file -> removeLocalDigests(file.getObjectBuilder()));
        if (tasks.hasFirstObject()) {
            removeLocalDigests(tasks.getFirstObjectBuilder());
        }
        return digestMessages(List.of(tasks.build()));
    }

    private static SourceTask removeLocalDigests(SourceTask task) {
        SourceTask.Builder result = task.toBuilder();
        result.getSplitsBuilderList().forEach(RetainedDataBuilder::removeLocalDigests);
        if (result.hasFirstObject()) {
            removeLocalDigests(result.getFirstObjectBuilder());
        }
        return result.build();
    }

    private static void removeLocalDigests(InputSplit.Builder split) {
        split.setEtag(LocalInputs.removeDigest(InputSplits.convertToObject(split.build())));
        if (split.hasMate()) {
            removeLocalDigests(split.getMateBuilder());
        }
    }

    public static long digestRelease(StageGraph graph) {
        return Hashing.xxh3_64()
                .hashStream()
                .putString(graph.getCapturedState().getReleaseName())
                .putInt(graph.getPlanVersion())
                .getAsLong();
    }

    public static long digestLoadedFiles(StageGraph graph) {
        return digestMessages(graph.getPinnedInputsList());
    }

    private static long digestMessages(List<? extends MessageLite> messages) {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        messages.forEach(message -> hash.putByteArray(message.toByteArray()));
        return hash.getAsLong();
    }

    /** Returns {@code data} with the store copies of {@code saved}. */
    static RetainedData addCopies(RetainedData data, long jobId, DataSaved saved) {
        RetainedData.Builder result = data.toBuilder().clearSavingStageIndexes();
        for (CheckpointSaved copies : saved.getStagesList()) {
            StageResult inherited = data.getStages(copies.getStageIndex()).getResult();
            StageResult own =
                    inherited.toBuilder()
                            .setStoredFiles(
                                    StoredFiles.newBuilder()
                                            .setOwnerJobId(jobId)
                                            .setPrefixUri(
                                                    RetainedResults.formatCopyPrefix(
                                                            data.getCheckpointUri(),
                                                            copies.getStageIndex()))
                                            .addAllObjectIds(copies.getObjectIdsList()))
                            .build();
            if (RetainedResults.countStoredFiles(own)
                    > RetainedResults.countStoredFiles(inherited)) {
                result.getStagesBuilder(copies.getStageIndex()).setResult(own);
            }
        }
        return result.build();
    }

    private void addStages() {
        describeStages(submission.getGraph()).forEach(stage -> stages.add(stage.toBuilder()));
        List<StageReuse> reuses = submission.getResumption().getStagesList();
        for (int index = 0; index < reuses.size(); index++) {
            if (reuses.get(index).hasResult()) {
                stages.get(index).setResult(reuses.get(index).getResult());
            }
        }
    }

    /** Returns false for the record of a stage of a branch. */
    private boolean concernsPlanStage(MetadataRecord record) {
        return IntStream.of(
                        record.getStageResolved().getStageIndex(),
                        record.getStageCompleted().getStageIndex(),
                        record.getCheckpointSaved().getStageIndex(),
                        record.getCheckpointRepaired().getStageIndex(),
                        record.getCheckpointReleased().getStageIndex())
                .allMatch(index -> index < stages.size());
    }

    private void addRecord(MetadataRecord record) {
        JobDefinition job = submission.getDefinition();
        switch (record.getRecordCase()) {
            case STAGE_RESOLVED ->
                    getResult(record.getStageResolved().getStageIndex())
                            .setLayout(record.getStageResolved().getLayout());
            case STAGE_COMPLETED -> {
                int index = record.getStageCompleted().getStageIndex();
                Stage plan = stages.get(index).getPlan();
                getResult(index).setCompletion(record.getStageCompleted());
                if (RetainedResults.isSink(plan)) {
                    getResult(index).setStoredFiles(createStoredFiles(job.getOutputUri()));
                }
            }
            case CHECKPOINT_SAVED -> {
                CheckpointSaved saved = record.getCheckpointSaved();
                getResult(saved.getStageIndex())
                        .setStoredFiles(
                                createStoredFiles(
                                                job.getCheckpointUri()
                                                        + "/"
                                                        + saved.getStageIndex()
                                                        + "/")
                                        .addAllObjectIds(saved.getObjectIdsList()));
            }
            case CHECKPOINT_REPAIRED -> {
                CheckpointRepaired repair = record.getCheckpointRepaired();
                if (ownsFiles(repair.getStageIndex())) {
                    getResult(repair.getStageIndex())
                            .getStoredFilesBuilder()
                            .setObjectIds(repair.getPartitionIndex(), repair.getObjectId());
                }
            }
            default -> {}
        }
    }

    /** A release can precede the checkpoint's record. */
    private void removeReleasedCheckpoint(MetadataRecord record) {
        int index = record.getCheckpointReleased().getStageIndex();
        if (record.hasCheckpointReleased() && ownsFiles(index)) {
            getResult(index).clearStoredFiles();
        }
    }

    private StageResult.Builder getResult(int stageIndex) {
        return stages.get(stageIndex).getResultBuilder();
    }

    private boolean ownsFiles(int stageIndex) {
        return stages.get(stageIndex).getResult().getStoredFiles().getOwnerJobId()
                == submission.getDefinition().getJobId();
    }

    private StoredFiles.Builder createStoredFiles(String prefixUri) {
        return StoredFiles.newBuilder()
                .setOwnerJobId(submission.getDefinition().getJobId())
                .setPrefixUri(prefixUri);
    }

    /** Returns the stages whose results no later job can use. */
    private BitSet findDroppedStages(String state) {
        BitSet outputIndexes = new BitSet();
        BitSet droppedIndexes = new BitSet();
        for (int index = 0; index < stages.size(); index++) {
            Stage plan = stages.get(index).getPlan();
            StageResult result = stages.get(index).getResult();
            outputIndexes.set(
                    index,
                    RetainedResults.isSink(plan)
                            || plan.getStartsFileOutput()
                            || plan.getInputsList().stream()
                                    .anyMatch(input -> outputIndexes.get(input.getStageIndex())));
            droppedIndexes.set(
                    index, result.getLayout().getTaskCount() > 0 && !result.hasCompletion());
            if (!result.hasCompletion()) {
                RetainedResults.findSegmentStage(plan, submission.getGraph())
                        .ifPresent(droppedIndexes::set);
            }
        }
        // A published output is the user's to move or change.
        if (state.equals(JobStates.COMPLETED)) {
            droppedIndexes.or(outputIndexes);
        }
        return droppedIndexes;
    }

    private RetainedData buildData(String state, long endMicros) {
        RetainedData.Builder data =
                RetainedData.newBuilder()
                        .setExpiryMicros(
                                endMicros
                                        + (long)
                                                (submission.getOptions().getRetentionSeconds()
                                                        * 1e6))
                        .setReleaseDigest(digestRelease(submission.getGraph()))
                        .setLoadedFilesDigest(digestLoadedFiles(submission.getGraph()))
                        .setCheckpointUri(submission.getDefinition().getCheckpointUri())
                        .addAllOwnerJobIds(submission.getResumption().getOwnerJobIdsList());
        BitSet droppedIndexes = findDroppedStages(state);
        BitSet frontierIndexes = new BitSet();
        for (RetainedStage.Builder stage : stages) {
            if (droppedIndexes.get(data.getStagesCount())) {
                stage.clearResult();
            }
            if (!stage.hasResult()) {
                stage.getPlan()
                        .getInputsList()
                        .forEach(input -> frontierIndexes.set(input.getStageIndex()));
            }
            data.addStages(stage);
        }
        // A user who cancels a job does not expect further work from it.
        if (!state.equals(JobStates.CANCELLED)) {
            frontierIndexes.stream()
                    .filter(
                            index ->
                                    stages.get(index).getResult().hasCompletion()
                                            && !RetainedResults.isSaved(
                                                    stages.get(index).getResult()))
                    .forEach(data::addSavingStageIndexes);
        }
        return data.build();
    }
}
