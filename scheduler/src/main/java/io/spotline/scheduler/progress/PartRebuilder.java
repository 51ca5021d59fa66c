package io.spotline.scheduler.progress;

import io.spotline.protocol.RetainedResults;
import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Partition;
import io.spotline.scheduler.state.StageRun;
import java.util.List;
import java.util.Map;

/** Resumes a job whose commit the leader has rejected, so that its damaged parts are rebuilt. */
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
            RetainedResults.findSegmentStage(stage.plan, job.submission.getGraph())
                    .ifPresent(index -> discardSegments(job.stages.get(index)));
            for (int index : indexes) {
                Partition part = stage.partitions.get(index);
                part.discardObject();
                lineage.markChanged(part);
                lineage.addDemand(part, 1);
            }
        }
        lineage.propagateChanges();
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
