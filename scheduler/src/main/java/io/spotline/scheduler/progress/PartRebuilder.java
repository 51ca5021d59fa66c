package io.spotline.scheduler.progress;

import io.spotline.protocol.RetainedResults;
import io.spotline.scheduler.lineage.Lineage;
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
        for (StageRun stage : job.stages) {
            List<Integer> indexes = partitionIndexesByOutputName.get(stage.plan.getOutputName());
            if (!stage.isSink() || indexes == null) {
                continue;
            }
            findSegmentStage(stage).ifPresent(this::discardSegments);
            for (int index : indexes) {
                Partition part = stage.partitions.get(index);
                part.discardObject();
                lineage.markChanged(part);
                lineage.addDemand(part, 1);
            }
        }
        lineage.propagateChanges();
    }

    /** Writes the stored segments again if {@code stage} assembles named files from them. */
    public void rebuildSegments(StageRun stage) {
        findSegmentStage(stage).ifPresent(this::discardSegments);
        lineage.propagateChanges();
    }

    private static Optional<StageRun> findSegmentStage(StageRun stage) {
        return RetainedResults.findSegmentStage(stage.plan, stage.job.submission.getGraph())
                .stream()
                .mapToObj(stage.job.stages::get)
                .findFirst();
    }

    /** Returns whether {@code job} has completed its stages, but cannot propose its commit yet. */
    public static boolean isRebuilding(JobRun job) {
        return !job.isEnding
                && job.completionMicros.size() == job.usedStageCount
                && !job.stages.stream()
                        .filter(StageRun::isSink)
                        .flatMap(stage -> stage.partitions.stream())
                        .allMatch(Partition::isAvailable);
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
