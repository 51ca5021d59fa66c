package io.spotline.scheduler.model;

import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CachedStage;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageReport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The branches that a job takes from its cache. A hit has none of its branch's stages, only a
 * <em>stand-in</em> for each sink and gathered stage: a completed stage without inputs, whose files
 * are in the cache. If one of those is lost, the branch runs like any other, and then replaces the
 * hit.
 */
public final class CacheHits {
    private final JobRun job;
    private final Map<Integer, BranchRun> hitsByIndex = new LinkedHashMap<>();
    private final BitSet damagedIndexes = new BitSet();
    private final Map<Integer, StageRun> standInsByIndex = new LinkedHashMap<>();
    private final Map<StageRun, Stage> standInPlansByTemplate = new HashMap<>();

    // Sums over the intact hits.
    private final int[] countsByShape;
    private final Map<Integer, StageReport.Builder> sideOutputsByTemplateIndex = new HashMap<>();
    private int count;
    private long computeMicros;

    CacheHits(JobRun job) {
        this.job = job;
        countsByShape = new int[job.submission.getGraph().getBranchShapesCount()];
    }

    /**
     * Its index follows those of all stages, so that the stage {@code stageIndex} can run beside
     * it.
     */
    StageRun createStandIn(BranchRun hit, int stageIndex) {
        StageRun template = job.stages.get(job.branches.plans.findTemplateIndex(stageIndex));
        StageRun standIn =
                new StageRun(
                        template,
                        hit,
                        job.branches.plans.getStageCount() + stageIndex,
                        standInPlansByTemplate.computeIfAbsent(
                                template, _ -> createStandInPlan(template.plan)));
        standInsByIndex.put(standIn.index, standIn);
        return standIn;
    }

    /**
     * As a nondeterministic stage, a stand-in is never computed, and its checkpoint is never
     * released.
     */
    private static Stage createStandInPlan(Stage template) {
        return template.toBuilder()
                .clearIsTemplate()
                .clearInputs()
                .clearCommandResources()
                .setIsInBranch(true)
                .setIsNondeterministic(!RetainedResults.isSink(template))
                .build();
    }

    void addHit(BranchRun hit) {
        hitsByIndex.put(hit.index, hit);
        addToSums(hit.index, 1);
    }

    void markDamaged(int branchIndex) {
        damagedIndexes.set(branchIndex);
        addToSums(branchIndex, -1);
    }

    private void addToSums(int branchIndex, int sign) {
        CacheEntry entry = job.cache.getEntry(branchIndex);
        count += sign;
        countsByShape[job.submission.getGraph().getBranches(branchIndex).getShapeIndex()] += sign;
        computeMicros += sign * entry.getComputeMicros();
        for (CachedStage stage : entry.getStagesList()) {
            if (stage.hasSideOutput()) {
                StageReport.Builder sum =
                        sideOutputsByTemplateIndex.computeIfAbsent(
                                job.branches
                                        .plans
                                        .getShape(branchIndex)
                                        .getStages(stage.getShapeStageIndex())
                                        .getTemplateIndex(),
                                _ -> StageReport.newBuilder());
                int rejectedCount = sign * stage.getSideOutput().getRejectedRecordsCount();
                job.addRejectedRecordCount(rejectedCount);
                sum.setRejectedRecordCount(sum.getRejectedRecordCount() + rejectedCount);
                stage.getSideOutput()
                        .getCountersMap()
                        .forEach(
                                (name, value) ->
                                        sum.putCounters(
                                                name,
                                                sum.getCountersOrDefault(name, 0) + sign * value));
            }
        }
    }

    /** Returns whether the job has taken the branch from the cache, even if it is damaged. */
    boolean isHit(int branchIndex) {
        return hitsByIndex.containsKey(branchIndex);
    }

    /** Returns whether the branch was a hit, and is computed after all. */
    public boolean isDamaged(int branchIndex) {
        return damagedIndexes.get(branchIndex);
    }

    public IntStream streamDamagedIndexes() {
        return damagedIndexes.stream();
    }

    public List<BranchRun> listIntactHits() {
        List<BranchRun> hits = new ArrayList<>(hitsByIndex.values());
        hits.removeIf(hit -> isDamaged(hit.index));
        return hits;
    }

    @Nullable StageRun findStandIn(int stageIndex) {
        return standInsByIndex.get(stageIndex);
    }

    /** {@code stage} is a gathered stage or a sink of a damaged hit's branch. */
    public StageRun getStandIn(StageRun stage) {
        return Objects.requireNonNull(
                findStandIn(job.branches.plans.getStageCount() + stage.index));
    }

    Stream<StageRun> streamStandIns() {
        return standInsByIndex.values().stream();
    }

    public int getCount() {
        return count;
    }

    public int getCount(int shapeIndex) {
        return countsByShape[shapeIndex];
    }

    /** Returns the slot time that the jobs which saved the hits have spent on them. */
    public long getComputeMicros() {
        return computeMicros;
    }

    /** The reports have only counters and the number of rejected records. */
    public Map<Integer, StageReport.Builder> getSideOutputsByTemplateIndex() {
        return Collections.unmodifiableMap(sideOutputsByTemplateIndex);
    }
}
