package io.spotline.coordinator.submission;

import static io.spotline.plan.Resumptions.createRerun;

import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.metadata.RetainedDataBuilder;
import io.spotline.plan.Resumptions;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.DependencySummary;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.LookupStep;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.protocol.message.RejectedRecord;
import io.spotline.protocol.message.Resumption;
import io.spotline.protocol.message.RetainedData;
import io.spotline.protocol.message.RetainedStage;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageIdentity;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageResult;
import io.spotline.protocol.message.StageReuse;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which stages of a submission take their results from the job that it resumes. A stage is
 * reused only if it equals a completed stage of that job, and all its inputs are reused.
 */
public final class ResumptionPlanner {
    private static final int MAX_LISTED_STAGE_COUNT = 20;
    private static final String CHANGED_INPUT_REASON = "its input or side files have changed";

    private final ObjectStore store;
    private final JobSubmitted submission;
    private final JobDefinition source;
    private final RetainedData data;
    private final List<RetainedStage> stages;
    private final BitSet rerunSourceIndexes = new BitSet();
    private final BitSet rerunIndexes = new BitSet();
    private BitSet followsRerunIndexes = new BitSet();
    private final Resumption.Builder resumption = Resumption.newBuilder();
    private final Map<RetainedStage, Deque<Integer>> sourceIndexesByContent = new HashMap<>();
    private final Map<String, Integer> sourceIndexesByName = new HashMap<>();
    private final boolean hasOtherArguments;

    private ResumptionPlanner(
            ObjectStore store, JobSubmitted submission, JobDefinition source, RetainedData data) {
        this.store = store;
        this.submission = submission;
        this.source = source;
        this.data = data;
        stages = RetainedDataBuilder.describeStages(submission.getGraph());
        hasOtherArguments =
                !source.getArgumentsMap().equals(submission.getDefinition().getArgumentsMap())
                        || data.getLoadedFilesDigest()
                                != RetainedDataBuilder.digestLoadedFiles(submission.getGraph());
        for (int index = 0; index < data.getStagesCount(); index++) {
            RetainedStage stage = data.getStages(index);
            sourceIndexesByContent
                    .computeIfAbsent(
                            describeContent(stage, stage.getPlan()), _ -> new ArrayDeque<>())
                    .add(index);
            sourceIndexesByName.putIfAbsent(stage.getPlan().getName(), index);
        }
    }

    /** Returns {@code submission}, whose inputs are pinned, with its resumption if it has one. */
    public static JobSubmitted addResumption(
            JobSubmitted submission, MetadataState state, ObjectStore store) throws IOException {
        String sourceId = submission.getOptions().getResumedJobId();
        if (sourceId.isEmpty()) {
            return submission;
        }
        long jobId = HexFormat.fromHexDigitsToLong(sourceId);
        JobMetadata source =
                state.findJob(jobId)
                        .orElseThrow(() -> createRefusal(sourceId, "there is no such job"));
        RetainedData data =
                source.findRecord(RecordCase.JOB_ENDED)
                        .filter(MetadataRecord::hasRetainedData)
                        .orElseThrow(() -> createRefusal(sourceId, explainAbsence(source)))
                        .getRetainedData();
        if (submission.getGraph().getStageIdentitiesCount() == 0) {
            throw createRefusal(sourceId, "the graph has no stage_identities");
        }
        return submission.toBuilder()
                .setResumption(
                        new ResumptionPlanner(store, submission, source.getDefinition(), data)
                                .planStages())
                .build();
    }

    public static RequestRefusedException createRefusal(String sourceId, String reason) {
        return ErrorCode.NOT_RESUMABLE.createException(
                "job %s cannot be resumed: %s".formatted(sourceId, reason));
    }

    private static String explainAbsence(JobMetadata job) {
        if (!job.isEnded()) {
            return "it has not ended";
        }
        JobReport report = job.findRecord(RecordCase.JOB_ENDED).orElseThrow().getJobEnded();
        JobOptions options = job.getSubmission().getJobSubmitted().getOptions();
        if (report.getRetainedUntilEpochSeconds() > 0) {
            return "its data has expired or was deleted";
        }
        if (!report.getRetentionRefusal().isEmpty()) {
            return "it retained no data, because " + report.getRetentionRefusal();
        }
        if (report.getFailure().getIsStaleReuse()) {
            return "it reused a stale stage; resume job " + report.getResumedJobId() + " instead";
        }
        if (options.getRetentionSeconds() == 0) {
            return "it was submitted without retention";
        }
        return report.getState().equals(JobStates.COMPLETED) && !options.getRetainsCompleted()
                ? "it has completed, and was submitted without --retain-completed"
                : "it has no completed stage to reuse"
                        + (options.getCacheName().isEmpty()
                                ? ""
                                : "; --cache without --resume reuses its branches");
    }

    private Resumption planStages() throws IOException {
        String sourceId = Identifiers.formatId(source.getJobId());
        if (data.getReleaseDigest() != RetainedDataBuilder.digestRelease(submission.getGraph())) {
            throw createRefusal(sourceId, "another release of Spotline has planned it");
        }
        for (String name : submission.getOptions().getRerunStagesList()) {
            markRerunStages(name);
        }
        addRerunIndexes();
        followsRerunIndexes =
                RerunBranches.findStageIndexes(
                        submission.toBuilder().setResumption(resumption).build());
        Set<Long> ownerJobIds = new TreeSet<>();
        for (int index = 0; index < stages.size(); index++) {
            Resumptions.addStage(resumption, submission.getGraph(), planStage(index));
        }
        for (DependencySummary summary :
                Resumptions.listDependencies(resumption.build()).values()) {
            summary.getRecordIdsList().forEach(id -> ownerJobIds.add(id.getOwnerJobId()));
        }
        for (StageReuse reuse : resumption.getStagesList()) {
            if (reuse.getResult().hasStoredFiles()) {
                ownerJobIds.add(reuse.getResult().getStoredFiles().getOwnerJobId());
            }
        }
        return resumption.setSourceJobId(source.getJobId()).addAllOwnerJobIds(ownerJobIds).build();
    }

    private void markRerunStages(String name) throws RequestRefusedException {
        BitSet sourceIndexes = findStages(data.getStagesList(), name);
        IntStream.range(0, data.getStagesCount())
                .filter(index -> name.equals(Integer.toString(index)))
                .forEach(sourceIndexes::set);
        for (int index : sourceIndexes.stream().toArray()) {
            Stage plan = data.getStages(index).getPlan();
            if (RetainedResults.isSink(plan)) {
                sourceIndexes.or(findStages(data.getStagesList(), plan.getName()));
            }
        }
        BitSet indexes = findStages(stages, name);
        if (sourceIndexes.isEmpty() && indexes.isEmpty()) {
            throw createRefusal(
                    Identifiers.formatId(source.getJobId()),
                    "--rerun '%s' names no stage or operator. Its stages are %s"
                            .formatted(name, listSourceStages()));
        }
        rerunSourceIndexes.or(sourceIndexes);
        rerunIndexes.or(indexes);
    }

    /** A number names a stage of the resumed job, whose index can differ in this one. */
    private void addRerunIndexes() {
        Set<String> sourceNames =
                rerunSourceIndexes.stream()
                        .mapToObj(index -> data.getStages(index).getPlan().getName())
                        .collect(Collectors.toSet());
        IntStream.range(0, stages.size())
                .filter(
                        index ->
                                rerunIndexes.get(index)
                                        || sourceNames.contains(
                                                stages.get(index).getPlan().getName()))
                .forEach(resumption::addRerunStageIndexes);
    }

    private static BitSet findStages(List<RetainedStage> stages, String name) {
        BitSet indexes = new BitSet();
        for (int index = 0; index < stages.size(); index++) {
            Stage plan = stages.get(index).getPlan();
            indexes.set(
                    index,
                    plan.getName().equals(name)
                            || listOperatorNames(stages.get(index)).contains(name));
        }
        return indexes;
    }

    private String listSourceStages() {
        int firstIndex = Math.max(0, data.getStagesCount() - MAX_LISTED_STAGE_COUNT);
        return IntStream.range(firstIndex, data.getStagesCount())
                .mapToObj(
                        index ->
                                "%d (%s)"
                                        .formatted(
                                                index, data.getStages(index).getPlan().getName()))
                .collect(Collectors.joining(", ", firstIndex > 0 ? "..., " : "", ""));
    }

    private StageReuse planStage(int index) throws IOException {
        if (!data.getStagesList().stream().allMatch(stage -> stage.getIdentity().hasJarDigest())) {
            return createRerun(
                    "the digests of an earlier release do not prove that it is unchanged");
        }
        Optional<StageReuse> inputRerun =
                Resumptions.findInputRerun(resumption, submission.getGraph());
        if (inputRerun.isPresent()) {
            return inputRerun.get();
        }
        RetainedStage stage = stages.get(index);
        if (stage.getPlan().getIsTemplate()) {
            return createRerun("only a cache reuses the branches of a scatter");
        }
        if (stage.getPlan().hasGather() && followsRerunIndexes.get(index)) {
            return createRerun("--rerun names it, or a stage before it");
        }
        Stage.Builder plan = stage.getPlan().toBuilder();
        for (StageInput.Builder input : plan.getInputsBuilderList()) {
            input.setStageIndex(resumption.getStages(input.getStageIndex()).getSourceStageIndex());
        }
        RetainedStage content = describeContent(stage, plan.build());
        Integer sourceIndex =
                sourceIndexesByContent.getOrDefault(content, new ArrayDeque<>()).poll();
        if (sourceIndex == null ? rerunIndexes.get(index) : isNamedByRerun(index, sourceIndex)) {
            return createRerun("--rerun names it");
        }
        if (sourceIndex == null) {
            return createRerun(explainDifference(index, content));
        }
        Optional<String> obstacle = findObstacle(stage, data.getStages(sourceIndex));
        if (obstacle.isPresent()) {
            return createRerun(obstacle.get());
        }
        StageResult.Builder result = data.getStages(sourceIndex).getResult().toBuilder();
        if (result.hasCompletion()) {
            result.getCompletionBuilder().setStageIndex(index);
        }
        if (result.getCompletion().getSideOutput().getRejectedRecordsCount() > 0
                && !renameRejects(
                        result,
                        listOperatorNames(data.getStages(sourceIndex)),
                        listOperatorNames(stage))) {
            return createRerun(
                    "the operator of a rejected record cannot be identified by its former name");
        }
        return StageReuse.newBuilder().setSourceStageIndex(sourceIndex).setResult(result).build();
    }

    private boolean isNamedByRerun(int index, int sourceIndex) {
        RetainedStage previous = data.getStages(sourceIndex);
        if (previous.getPlan().getLookupStep() == LookupStep.LOOKUP_STEP_TABLE
                && previous.hasResult()
                && previous.getResult().getLayout().getTaskCount() == 0) {
            // A skipped stage ran no function, so the name of one of its lookups does not select
            // it.
            List<String> names = submission.getOptions().getRerunStagesList();
            return names.contains(Integer.toString(sourceIndex))
                    || names.contains(previous.getPlan().getName())
                    || names.contains(stages.get(index).getPlan().getName());
        }
        return rerunIndexes.get(index) || rerunSourceIndexes.get(sourceIndex);
    }

    private static List<String> listOperatorNames(RetainedStage stage) {
        return Stream.concat(
                        stage.getPlan().getOperatorNamesList().stream(),
                        stage.getIdentity().getDelegatingOperatorNamesList().stream())
                .toList();
    }

    /** A default name has a line number. Returns false if a record has no unique new name. */
    private static boolean renameRejects(
            StageResult.Builder result, List<String> sourceNames, List<String> names) {
        if (sourceNames.equals(names)) {
            return true;
        }
        if (sourceNames.size() != names.size()) {
            return false;
        }
        for (RejectedRecord.Builder record :
                result.getCompletionBuilder()
                        .getSideOutputBuilder()
                        .getRejectedRecordsBuilderList()) {
            List<String> candidates =
                    IntStream.range(0, names.size())
                            .filter(
                                    index ->
                                            sourceNames.get(index).equals(record.getOperatorName()))
                            .mapToObj(names::get)
                            .distinct()
                            .toList();
            if (candidates.size() != 1) {
                return false;
            }
            record.setOperatorName(candidates.getFirst());
        }
        return true;
    }

    /** Returns what must be equal. {@code plan} refers to the stages of the resumed job. */
    private static RetainedStage describeContent(RetainedStage stage, Stage plan) {
        return stage.toBuilder()
                .clearResult()
                .clearLocalFileDigests()
                .setPlan(plan.toBuilder().clearName().clearOperatorNames().clearCommandResources())
                .setIdentity(
                        stage.getIdentity().toBuilder()
                                .clearUnknownOperatorName()
                                .clearDelegatingOperatorNames()
                                .clearReaderNames()
                                .clearOpaqueOperatorName())
                .build();
    }

    /** Compares a stage that has no equal with the one of its name, or else of its index. */
    private String explainDifference(int index, RetainedStage content) {
        int sourceIndex =
                sourceIndexesByName.getOrDefault(stages.get(index).getPlan().getName(), index);
        if (sourceIndex >= data.getStagesCount()) {
            return "the resumed job has no such stage";
        }
        RetainedStage previous =
                describeContent(data.getStages(sourceIndex), data.getStages(sourceIndex).getPlan());
        StageIdentity identity = content.getIdentity();
        if (previous.getInputDigest() != content.getInputDigest()) {
            return CHANGED_INPUT_REASON;
        }
        if (previous.getIdentity().getPlanDigest() != identity.getPlanDigest()
                || !previous.getPlan().equals(content.getPlan())) {
            return "its operators, their types or their parameters have changed";
        }
        if (previous.getIdentity().getCodeDigest() != identity.getCodeDigest()) {
            return "the code of its functions has changed";
        }
        return previous.getIdentity().getJarDigest() != identity.getJarDigest()
                ? "a library, its configuration, a resource or a class that its functions can reach has changed"
                : "a value that its functions capture, or a static field that they read, has changed";
    }

    /** Returns why a stage is not reused, although it equals {@code previous}. */
    private Optional<String> findObstacle(RetainedStage stage, RetainedStage previous)
            throws IOException {
        if (!RetainedDataBuilder.haveEqualInputs(stage, previous)) {
            return Optional.of(CHANGED_INPUT_REASON);
        }
        if (!previous.hasResult()) {
            return Optional.of(
                    RetainedResults.isSink(stage.getPlan())
                                    || stage.getPlan().getStartsFileOutput()
                                    || stage.getPlan().getWritesSegments()
                            ? "its files were not complete, or have been published"
                            : "it had not completed");
        }

        if (stage.getPlan().getIsNondeterministic()
                && !RetainedResults.isSaved(previous.getResult())) {
            return Optional.of("its nondeterministic results had not been saved");
        }
        if (submission.getDefinition().getVerifyDeterminism() && !source.getVerifyDeterminism()) {
            return Optional.of("it ran without --verify-determinism");
        }
        StageCompleted completion = previous.getResult().getCompletion();
        if (RetainedResults.isSink(stage.getPlan())
                && !ReusedParts.describeParts(store, previous.getPlan(), previous.getResult())
                        .arePresent()) {
            return Optional.of("its files have been deleted");
        }

        StageIdentity identity = stage.getIdentity();
        String doubt = null;
        if (!identity.getUnknownOperatorName().isEmpty()) {
            doubt =
                    "operator '%s' holds a value that cannot be compared"
                            .formatted(identity.getUnknownOperatorName());
        } else if (hasOtherArguments && !identity.getOpaqueOperatorName().isEmpty()) {
            doubt =
                    "an argument or a loaded file has changed, and may reach operator '%s' through a library or a value that cannot be compared"
                            .formatted(identity.getOpaqueOperatorName());
        } else if (!completion.getSideOutput().getDependencies().getUnprovenReason().isEmpty()) {
            doubt = completion.getSideOutput().getDependencies().getUnprovenReason();
        }
        return Optional.ofNullable(doubt);
    }
}
