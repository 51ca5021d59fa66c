package io.spotline.scheduler.progress;

import io.spotline.protocol.SideOutputs;
import io.spotline.protocol.message.CachedStage;
import io.spotline.protocol.message.CommitDecided;
import io.spotline.protocol.message.CommitTotals;
import io.spotline.protocol.message.CommittedOutput;
import io.spotline.protocol.message.SideOutput;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.TsvColumns;
import io.spotline.scheduler.model.BranchRun;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Lists the files that a job commits. */
final class JobCommits {
    private JobCommits() {}

    /**
     * Returns the stages outside branches, of completed branches and of hits, in the plan's order.
     */
    private static List<StageRun> listAcceptedStages(JobRun job) {
        return job.stages.stream()
                .filter(JobCommits::isAccepted)
                .sorted(JobRun.STAGE_ORDER)
                .toList();
    }

    static boolean isAccepted(StageRun stage) {
        BranchRun branch = stage.branch;
        if (branch == null) {
            return !stage.plan.getIsTemplate() && !stage.job.branches.isUnused(stage);
        }
        return branch.isCached()
                ? !stage.job.cache.hits.isDamaged(branch.index)
                : branch.getState() == BranchRun.State.COMPLETED;
    }

    static SideOutputs.StageSum sumStage(StageRun stage) {
        return new SideOutputs.StageSum(
                stage.index, stage.plan, stage.results.sideOutput.sumResults());
    }

    /** Returns the side outputs of the accepted stages, with all stages of a hit that has any. */
    static List<SideOutputs.StageSum> listStageSums(JobRun job) {
        List<SideOutputs.StageSum> sums = new ArrayList<>();
        for (StageRun stage : listAcceptedStages(job)) {
            if (stage.branch == null || !stage.branch.isCached()) {
                sums.add(sumStage(stage));
            } else if (stage == stage.branch.getStages().getFirst()) {
                addHit(job, stage.branch.index, sums);
            }
        }
        return sums;
    }

    private static void addHit(JobRun job, int branchIndex, List<SideOutputs.StageSum> sums) {
        Map<Integer, SideOutput> sumsByShapeIndex =
                job.cache.getEntry(branchIndex).getStagesList().stream()
                        .filter(CachedStage::hasSideOutput)
                        .collect(
                                Collectors.toMap(
                                        CachedStage::getShapeStageIndex,
                                        CachedStage::getSideOutput));
        List<Stage> plans =
                sumsByShapeIndex.isEmpty()
                        ? List.of()
                        : job.branches.plans.createPackedStages(branchIndex);
        for (int index = 0; index < plans.size(); index++) {
            sums.add(
                    new SideOutputs.StageSum(
                            job.branches.plans.getFirstStageIndex(branchIndex) + index,
                            plans.get(index),
                            sumsByShapeIndex.getOrDefault(index, SideOutput.getDefaultInstance())));
        }
    }

    /** Returns the parts of each output, in the order of the commit. */
    static Map<String, List<Partition>> listPartsByOutputName(JobRun job) {
        Map<String, List<Partition>> partsByOutputName = new LinkedHashMap<>();
        for (StageRun stage : listAcceptedStages(job)) {
            if (stage.isSink()) {
                partsByOutputName
                        .computeIfAbsent(stage.plan.getOutputName(), _ -> new ArrayList<>())
                        .addAll(stage.partitions);
            }
        }
        return partsByOutputName;
    }

    static CommitDecided describeCommit(JobRun job) {
        StageGraph graph = job.submission.getGraph();
        List<SideOutputs.StageSum> sums = listStageSums(job);
        Map<String, TsvColumns> columnsByOutput = SideOutputs.describeTsvOutputs(graph, sums);
        CommitDecided.Builder record =
                CommitDecided.newBuilder().addAllFailedBranches(job.branches.getFailures());
        listPartsByOutputName(job)
                .forEach(
                        (outputName, parts) -> {
                            CommittedOutput.Builder output =
                                    record.addOutputsBuilder()
                                            .setOutputName(outputName)
                                            .setFileSuffix(
                                                    parts.getFirst().stage.plan.getFileSuffix());
                            Optional.ofNullable(columnsByOutput.get(outputName))
                                    .ifPresent(output::setTsvColumns);
                            for (Partition part : parts) {
                                output.addObjectIds(part.objectId)
                                        .addLengths(part.storedBytes)
                                        .addDigests(part.digest)
                                        .addVersionDigests(part.versionDigest);
                                if (part.stage.branch != null) {
                                    output.addTaskIndexes(part.index);
                                }
                            }
                        });
        List<SideOutput> sideOutputs = sums.stream().map(SideOutputs.StageSum::sum).toList();
        if (graph.hasRejectsOutput() || graph.getCounterNamesCount() > 0) {
            CommitTotals.Builder totals = record.getTotalsBuilder();
            graph.getCounterNamesList().forEach(name -> totals.putCounters(name, 0));
            SideOutput sum = SideOutputs.sumParts(sideOutputs);
            totals.putAllCounters(sum.getCountersMap())
                    .setRejectedRecordCount(sum.getRejectedRecordsCount());
        }
        if (graph.hasRejectsOutput()) {
            record.addOutputsBuilder()
                    .setOutputName(graph.getRejectsOutput().getOutputName())
                    .setFileSuffix(SideOutputs.REJECTS_FILE_SUFFIX)
                    .setContent(SideOutputs.formatRejects(sideOutputs));
        }
        return record.build();
    }
}
