package io.spotline.scheduler.accounting;

import io.spotline.plan.ConditionalStages;
import io.spotline.plan.ExcludedItems;
import io.spotline.protocol.message.BranchCounts;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.ShapeStage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInputReport;
import io.spotline.protocol.message.StageReport;
import io.spotline.scheduler.model.BranchRun;
import io.spotline.scheduler.model.BranchTotals;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.ScatterRun;
import io.spotline.scheduler.model.StageRun;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Sums the stages of a job's branches in the reports of their template stages. */
final class BranchReports {
    private BranchReports() {}

    static BranchCounts countBranches(JobRun job) {
        return BranchCounts.newBuilder()
                .setPendingCount(job.branches.getPendingCount())
                .setCachedCount(job.cache.hits.getCount())
                .setRunningCount(job.branches.getRunningBranches().size())
                .setCompletedCount(
                        job.branches.getEndedBranches().size()
                                + ExcludedItems.countFailedDefinitions(job.submission.getGraph())
                                - job.branches.getFailures().size()
                                + job.cache.hits.getCount())
                .setFailedCount(job.branches.getFailures().size())
                .build();
    }

    /**
     * Completes the stages of {@code report}, in time proportional to the running branches and to
     * those that have ended since the previous call.
     */
    static void addBranches(
            JobRun job,
            JobReport.Builder report,
            Function<StageRun, StageReport.Builder> createReport) {
        if (job.branches.getScatters().isEmpty()) {
            return;
        }
        report.addAllFailedBranches(job.branches.getFailures());
        BranchTotals totals = job.branchTotals;
        if (totals.reportsByIndex.isEmpty()) {
            addPendingBranches(job.submission.getGraph(), totals.reportsByIndex);
        }
        List<BranchRun> endedBranches = job.branches.getEndedBranches();
        endedBranches
                .subList(totals.branchCount, endedBranches.size())
                .forEach(branch -> addBranch(branch, totals.reportsByIndex, createReport));
        totals.branchCount = endedBranches.size();
        Map<Integer, StageReport.Builder> sumsByIndex = new HashMap<>();
        totals.reportsByIndex.forEach((index, total) -> sumsByIndex.put(index, total.clone()));
        job.branches
                .getRunningBranches()
                .forEach(branch -> addBranch(branch, sumsByIndex, createReport));
        addHits(job, sumsByIndex);
        sumsByIndex.forEach(
                (index, sum) -> {
                    if (sum.getBranchCounts().getRunningCount() > 0) {
                        sum.clearEndSeconds();
                    }
                    report.getStagesBuilder(index)
                            .mergeFrom(sum.build())
                            .setUnused(
                                    sum.getTaskCount() == 0
                                            && isConditional(job.submission.getGraph(), index));
                });
        for (StageRun stage : job.runningStages) {
            if (stage.branch != null) {
                StageReport.Builder template = report.getStagesBuilder(stage.planIndex);
                template.setRunningTaskCount(
                        template.getRunningTaskCount() + stage.attempts.size());
            }
        }
        addGatheredInputs(job, report);
        for (StageReport.Builder stage : report.getStagesBuilderList()) {
            List<StageInputReport> inputs =
                    stage.getUnused()
                            ? List.of()
                            : stage.getInputsList().stream()
                                    .filter(
                                            input ->
                                                    !report.getStagesOrBuilder(
                                                                            input.getStageIndex())
                                                                    .getUnused()
                                                            && !input.getKind().equals("condition"))
                                    .toList();
            stage.clearInputs().addAllInputs(inputs);
        }
    }

    private static boolean isConditional(StageGraph graph, int templateIndex) {
        return ConditionalStages.isConditional(graph.getStages(templateIndex));
    }

    private static void addPendingBranches(
            StageGraph graph, Map<Integer, StageReport.Builder> sumsByIndex) {
        int[] branchCounts = new int[graph.getBranchShapesCount()];
        graph.getBranchesList().forEach(branch -> branchCounts[branch.getShapeIndex()]++);
        for (int shapeIndex = 0; shapeIndex < branchCounts.length; shapeIndex++) {
            for (int index : listTemplateIndexes(graph, shapeIndex)) {
                BranchCounts.Builder counts =
                        sumsByIndex
                                .computeIfAbsent(index, _ -> StageReport.newBuilder())
                                .getBranchCountsBuilder();
                counts.setPendingCount(counts.getPendingCount() + branchCounts[shapeIndex]);
            }
        }
    }

    private static int[] listTemplateIndexes(StageGraph graph, int shapeIndex) {
        return graph.getBranchShapes(shapeIndex).getStagesList().stream()
                .mapToInt(ShapeStage::getTemplateIndex)
                .distinct()
                .toArray();
    }

    /** A hit adds no tasks, bytes or time. */
    private static void addHits(JobRun job, Map<Integer, StageReport.Builder> sumsByIndex) {
        StageGraph graph = job.submission.getGraph();
        for (int shapeIndex = 0; shapeIndex < graph.getBranchShapesCount(); shapeIndex++) {
            int hitCount = job.cache.hits.getCount(shapeIndex);
            for (int index : hitCount == 0 ? new int[0] : listTemplateIndexes(graph, shapeIndex)) {
                BranchCounts.Builder counts =
                        Objects.requireNonNull(sumsByIndex.get(index)).getBranchCountsBuilder();
                counts.setPendingCount(counts.getPendingCount() - hitCount)
                        .setCompletedCount(counts.getCompletedCount() + hitCount)
                        .setCachedCount(counts.getCachedCount() + hitCount);
            }
        }
        job.cache
                .hits
                .getSideOutputsByTemplateIndex()
                .forEach(
                        (index, values) ->
                                addSideOutput(
                                        values, Objects.requireNonNull(sumsByIndex.get(index))));
    }

    private static void addSideOutput(StageReport.Builder stage, StageReport.Builder sum) {
        sum.setRejectedRecordCount(sum.getRejectedRecordCount() + stage.getRejectedRecordCount());
        stage.getCountersMap()
                .forEach(
                        (name, value) ->
                                sum.putCounters(name, sum.getCountersOrDefault(name, 0) + value));
    }

    /** A branch can have several stages of one template stage, such as one for each lane. */
    private static void addBranch(
            BranchRun branch,
            Map<Integer, StageReport.Builder> sumsByIndex,
            Function<StageRun, StageReport.Builder> createReport) {
        branch.getStages().stream()
                .collect(Collectors.groupingBy(stage -> stage.planIndex))
                .forEach(
                        (index, stages) -> {
                            StageReport.Builder sum =
                                    Objects.requireNonNull(sumsByIndex.get(index));
                            BranchCounts.Builder counts = sum.getBranchCountsBuilder();
                            if (branch.getState() == BranchRun.State.FAILED) {
                                counts.setFailedCount(counts.getFailedCount() + 1)
                                        .setPendingCount(counts.getPendingCount() - 1);
                                return;
                            }
                            if (stages.stream().allMatch(StageRun::isCompleted)) {
                                counts.setCompletedCount(counts.getCompletedCount() + 1);
                            } else if (stages.stream().anyMatch(StageRun::isResolved)) {
                                counts.setRunningCount(counts.getRunningCount() + 1);
                            } else {
                                return;
                            }
                            counts.setPendingCount(counts.getPendingCount() - 1);
                            stages.stream()
                                    .filter(StageRun::isResolved)
                                    .forEach(
                                            stage ->
                                                    addStage(
                                                            createReport.apply(stage),
                                                            branch.name,
                                                            sum));
                        });
    }

    private static void addStage(
            StageReport.Builder stage, String branchName, StageReport.Builder sum) {
        if (stage.getMaxTaskSeconds() > sum.getMaxTaskSeconds()) {
            sum.setMaxTaskSeconds(stage.getMaxTaskSeconds())
                    .setSlowestPartitionIndex(stage.getSlowestPartitionIndex())
                    .setSlowestBranchName(branchName);
        }
        if (stage.getMaxPartitionBytes() > sum.getMaxPartitionBytes()) {
            sum.setMaxPartitionBytes(stage.getMaxPartitionBytes())
                    .setLargestPartitionIndex(stage.getLargestPartitionIndex());
        }
        sum.setStartSeconds(
                        sum.getTaskCount() == 0
                                ? stage.getStartSeconds()
                                : Math.min(sum.getStartSeconds(), stage.getStartSeconds()))
                .setEndSeconds(Math.max(sum.getEndSeconds(), stage.getEndSeconds()))
                .setTaskCount(sum.getTaskCount() + stage.getTaskCount())
                .setFinishedTaskCount(sum.getFinishedTaskCount() + stage.getFinishedTaskCount())
                .setRunCount(sum.getRunCount() + stage.getRunCount())
                .setRecordCount(sum.getRecordCount() + stage.getRecordCount())
                .setRawBytes(sum.getRawBytes() + stage.getRawBytes())
                .setStoredBytes(sum.getStoredBytes() + stage.getStoredBytes())
                .setSourceBytes(sum.getSourceBytes() + stage.getSourceBytes())
                .setSpilledBytes(sum.getSpilledBytes() + stage.getSpilledBytes())
                .setComputeSeconds(sum.getComputeSeconds() + stage.getComputeSeconds())
                .setCopyCount(Math.max(sum.getCopyCount(), stage.getCopyCount()));
        addSideOutput(stage, sum);
        if (!stage.getAdvice().isEmpty()) {
            sum.setAdvice(stage.getAdvice());
        }
    }

    /** Shows the template stages of each gathered dataset as inputs of its readers. */
    private static void addGatheredInputs(JobRun job, JobReport.Builder report) {
        for (ScatterRun scatter : job.branches.getScatters()) {
            Set<Integer> templateIndexes =
                    scatter.templateStages.stream()
                            .map(stage -> stage.index)
                            .collect(Collectors.toSet());
            for (StageRun stage : scatter.gatherStages) {
                job.submission.getGraph().getBranchShapesList().stream()
                        .filter(
                                shape ->
                                        shape.getStagesCount() > 0
                                                && templateIndexes.contains(
                                                        shape.getStages(0).getTemplateIndex()))
                        .map(
                                shape ->
                                        shape.getStages(
                                                        shape.getGatheredStageIndexes(
                                                                stage.plan
                                                                        .getGather()
                                                                        .getDatasetIndex()))
                                                .getTemplateIndex())
                        .distinct()
                        .forEach(
                                index ->
                                        report.getStagesBuilder(stage.index)
                                                .addInputsBuilder()
                                                .setStageIndex(index)
                                                .setKind("narrow"));
            }
        }
    }
}
