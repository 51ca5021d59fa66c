package io.spotline.scheduler.model;

import io.spotline.plan.Resumptions;
import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.DependencyChanges;
import io.spotline.protocol.message.DependencySummary;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.Resumption;
import io.spotline.protocol.message.ReuseOrder;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageLayout;
import io.spotline.protocol.message.StageResult;
import io.spotline.protocol.message.StageReuse;
import io.spotline.protocol.message.StoredFiles;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What a job takes over from the job that it resumes, and from its cache. */
public final class JobReuse {
    private final JobSubmitted submission;
    private Resumption resumption;
    private final Map<Integer, StageReuse> cachedStagesByIndex = new HashMap<>();

    /** See {@link Resumptions#computeRounds}. */
    private final int[] roundsByStageIndex;

    private final Map<Integer, String> differencesByStageIndex = new HashMap<>();

    /** The stages that are reused unless the record of their round excludes them. */
    private final BitSet undecidedIndexes = new BitSet();

    /** The reused stages that have tasks, ascending. */
    public List<Integer> stageIndexes = List.of();

    /** Their slot time with this job's core counts, which its useful time includes. */
    public long computeMicros;

    /** The slot time that the jobs which computed them have spent. */
    public long originalComputeMicros;

    /**
     * Whether the job waits for the {@code dependency_changes} record of round 0. Until then it
     * reuses nothing.
     */
    public boolean isAwaitingDependencies;

    /** Whether the job waits for the workers to report the files that they have retained. */
    public boolean isAwaitingFiles;

    /** Not empty while a check of dependencies waits for further workers. */
    public String stallReason = "";

    /** The stages and template stages whose dependencies a running check has yet to confirm. */
    public final Set<StageRun> unconfirmedStages = new LinkedHashSet<>();

    /** Whether the commit must wait, because no {@code reuse_checked} record has been proposed. */
    public boolean isUnchecked;

    /** The task of each stage whose sample has been rebuilt. */
    public final Map<Integer, Integer> sampledTaskIndexesByStage = new HashMap<>();

    JobReuse(JobSubmitted submission) {
        this.submission = submission;
        resumption = submission.getResumption();
        roundsByStageIndex =
                submission.hasResumption()
                        ? Resumptions.computeRounds(submission.getGraph())
                        : new int[0];
        for (int index = 0; index < resumption.getStagesCount(); index++) {
            undecidedIndexes.set(index, resumption.getStages(index).hasResult());
        }
        isAwaitingDependencies = !listDependencies(0, Map.of()).isEmpty();
    }

    public boolean isUndecided(int stageIndex) {
        return undecidedIndexes.get(stageIndex);
    }

    /** Returns the first round that has yet to decide a stage. */
    public OptionalInt findNextRound() {
        return undecidedIndexes.stream().map(index -> roundsByStageIndex[index]).min();
    }

    /** Returns the layouts that the undecided stages of {@code round} had, by their indexes. */
    public Map<Integer, StageLayout> listLayouts(int round) {
        return undecidedIndexes.stream()
                .filter(index -> roundsByStageIndex[index] == round)
                .boxed()
                .collect(
                        Collectors.toMap(
                                index -> index,
                                index -> resumption.getStages(index).getResult().getLayout()));
    }

    /** Returns what a worker must confirm in {@code round}, beside the {@code knownDifferences}. */
    public Map<Integer, DependencySummary> listDependencies(
            int round, Map<Integer, String> knownDifferences) {
        Map<Integer, String> differences = new HashMap<>(differencesByStageIndex);
        differences.putAll(knownDifferences);
        Map<Integer, DependencySummary> summaries =
                Resumptions.listDependencies(Resumptions.applyChanges(submission, differences));
        summaries.keySet().removeIf(index -> roundsByStageIndex[index] != round);
        return summaries;
    }

    /** Fixes the reuse of the stages in the round of {@code changes}. Returns the decided ones. */
    public List<Integer> applyChanges(DependencyChanges changes) {
        isAwaitingDependencies = false;
        differencesByStageIndex.putAll(changes.getDifferencesByStageIndexMap());
        resumption = Resumptions.applyChanges(submission, differencesByStageIndex);
        List<Integer> decidedIndexes =
                undecidedIndexes.stream()
                        .filter(
                                index ->
                                        roundsByStageIndex[index] <= Resumptions.findRound(changes)
                                                || !resumption.getStages(index).hasResult())
                        .boxed()
                        .toList();
        decidedIndexes.forEach(undecidedIndexes::clear);
        stageIndexes =
                IntStream.range(0, resumption.getStagesCount())
                        .filter(index -> getStage(index).getResult().hasCompletion())
                        .boxed()
                        .toList();
        computeMicros = 0;
        originalComputeMicros = 0;
        for (int index : stageIndexes) {
            addComputeMicros(
                    submission.getGraph().getStages(index),
                    getStage(index).getResult().getCompletion());
        }
        return decidedIndexes;
    }

    private void addComputeMicros(Stage plan, StageCompleted completion) {
        computeMicros +=
                RetainedResults.sumSlotMicros(
                        plan, completion.toBuilder().clearCoreCount().build());
        originalComputeMicros += RetainedResults.sumSlotMicros(plan, completion);
    }

    public StageReuse getStage(int stageIndex) {
        if (isUndecided(stageIndex)) {
            return Resumptions.createRerun(
                    roundsByStageIndex[stageIndex] == 0
                            ? "the workers have not yet checked the recorded dependencies"
                            : "it is reused if the branches give the same records, which is not known yet");
        }
        return stageIndex < resumption.getStagesCount()
                ? resumption.getStages(stageIndex)
                : cachedStagesByIndex.getOrDefault(stageIndex, StageReuse.getDefaultInstance());
    }

    /** {@code stage} is the stand-in of a hit. */
    public void addCachedStage(StageRun stage, StageResult result) {
        cachedStagesByIndex.put(stage.index, StageReuse.newBuilder().setResult(result).build());
    }

    ReuseOrder createOrder() {
        return createOrder(stageIndexes);
    }

    public ReuseOrder createOrder(List<Integer> indexes) {
        ReuseOrder.Builder order =
                ReuseOrder.newBuilder().setSourceJobId(resumption.getSourceJobId());
        for (int index : indexes) {
            order.addStageIndexes(index)
                    .addSourceStageIndexes(getStage(index).getSourceStageIndex());
        }
        return order.build();
    }

    /** Returns the URI of {@code objectId} if the resumed job stored it for {@code file}, or "". */
    String findObjectUri(Partition file, long objectId) {
        StoredFiles files = getStage(file.stage.index).getResult().getStoredFiles();
        return file.index < files.getObjectIdsCount() && files.getObjectIds(file.index) == objectId
                ? RetainedResults.formatObjectUri(files.getPrefixUri(), file.task.index, objectId)
                : "";
    }

    /** Returns how the reuse of a stage has been checked, or why the stage is not reused. */
    public String describeStage(int stageIndex) {
        StageReuse stage = getStage(stageIndex);
        if (!stage.hasResult()) {
            return stage.getReason();
        }
        Integer taskIndex = sampledTaskIndexesByStage.get(stageIndex);
        return "has the plan, code, values and input of stage %d; %s"
                .formatted(
                        stage.getSourceStageIndex(),
                        isUnchecked
                                ? "its checks have not finished"
                                : taskIndex == null
                                        ? "no sample was rebuilt"
                                        : "a rebuild of partition "
                                                + taskIndex
                                                + " gave the same records");
    }
}
