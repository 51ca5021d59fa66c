package io.spotline.scheduler.progress;

import io.spotline.protocol.SideOutputs;
import io.spotline.protocol.message.CommitDecided;
import io.spotline.protocol.message.CommittedOutput;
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

/** Lists the files that a job commits. */
final class JobCommits {
    private JobCommits() {}

    /** Returns the stages outside branches and those of completed branches, in the plan's order. */
    static List<StageRun> listAcceptedStages(JobRun job) {
        return job.stages.listInPlanOrder().stream()
                .filter(
                        stage ->
                                stage.branch == null
                                        ? !stage.plan.getIsTemplate()
                                        : stage.branch.getState() == BranchRun.State.COMPLETED)
                .toList();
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
        List<SideOutputs.StageSum> sums =
                listAcceptedStages(job).stream()
                        .map(
                                stage ->
                                        new SideOutputs.StageSum(
                                                stage.index,
                                                stage.plan,
                                                stage.results.sideOutput.sumResults()))
                        .toList();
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
        if (graph.hasRejectsOutput()) {
            record.addOutputsBuilder()
                    .setOutputName(graph.getRejectsOutput().getOutputName())
                    .setFileSuffix(SideOutputs.REJECTS_FILE_SUFFIX)
                    .setContent(
                            SideOutputs.formatRejects(
                                    sums.stream().map(SideOutputs.StageSum::sum).toList()));
        }
        return record.build();
    }
}
