package io.spotline.scheduler.progress;

import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.model.BranchRun;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Rebuilds the parts and segments that are absent or damaged in the output's store. */
public final class PartRebuilder {
    private final Lineage lineage;
    private final PartitionCatalog catalog;

    public PartRebuilder(Lineage lineage, PartitionCatalog catalog) {
        this.lineage = lineage;
        this.catalog = catalog;
    }

    public void rebuildParts(JobRun job, Map<String, List<Integer>> partitionIndexesByOutputName) {
        job.setEnding(false);
        JobCommits.listPartsByOutputName(job)
                .forEach(
                        (outputName, parts) -> {
                            List<Partition> damagedParts =
                                    partitionIndexesByOutputName
                                            .getOrDefault(outputName, List.of())
                                            .stream()
                                            .map(parts::get)
                                            .toList();
                            damagedParts.stream()
                                    .map(part -> part.stage)
                                    .distinct()
                                    .flatMap(stage -> findSegmentStage(stage).stream())
                                    .forEach(this::discardSegments);
                            damagedParts.forEach(this::rebuildPart);
                        });
        lineage.propagateChanges();
    }

    private void rebuildPart(Partition part) {
        BranchRun branch = part.stage.branch;
        if (branch != null && branch.isCached()) {
            part.stage.job.branches.releaseBranch(branch.index);
        } else {
            part.discardObject();
            lineage.markChanged(part);
            lineage.addDemand(part, 1);
        }
    }

    /** Writes the stored segments again if {@code stage} assembles named files from them. */
    public void rebuildSegments(StageRun stage) {
        findSegmentStage(stage).ifPresent(this::discardSegments);
        lineage.propagateChanges();
    }

    private static Optional<StageRun> findSegmentStage(StageRun stage) {
        return stage.inputs.stream().filter(input -> input.plan.getWritesSegments()).findFirst();
    }

    /** Returns whether {@code job} has completed its stages, but cannot propose its commit yet. */
    public static boolean isRebuilding(JobRun job) {
        return !job.isEnding
                && job.completionMicros.size() == job.usedStageCount
                && job.stages.stream()
                        .anyMatch(
                                stage ->
                                        stage.isSink()
                                                && JobCommits.isAccepted(stage)
                                                && !stage.lineage.missingIndexes.isEmpty());
    }

    /** The stored segments may be lost too, or belong to the job that this one resumes. */
    private void discardSegments(StageRun stage) {
        for (Partition partition : stage.partitions) {
            partition.discardObject();
            catalog.deleteFile(partition);
            lineage.markChanged(partition);
        }
    }
}
