package io.spotline.scheduler;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.StageLayouts;
import io.spotline.protocol.message.CommitDecided;
import io.spotline.protocol.message.CommittedOutput;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageLayout;
import io.spotline.protocol.message.StageResolved;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Proposes and applies the records that advance a job: stage layouts, digests and the commit. */
final class JobProgress {
    private final Lineage lineage;
    private final Outbox outbox;

    JobProgress(Lineage lineage, Outbox outbox) {
        this.lineage = lineage;
        this.outbox = outbox;
    }

    static void recordResult(Partition partition, PartitionInfo info) {
        StageRun stage = partition.stage;
        partition.hasResult = true;
        partition.digest = info.getDigest();
        partition.recordCount = info.getRecordCount();
        partition.rawBytes = info.getRawBytes();
        partition.storedBytes = info.getStoredBytes();
        partition.computeMicros = info.getComputeMicros();
        stage.rawBytes += info.getRawBytes();
        stage.storedBytes += info.getStoredBytes();
        stage.computeMicros += info.getComputeMicros();
        stage.maxTaskMicros = Math.max(stage.maxTaskMicros, info.getComputeMicros());
        stage.spilledBytes += info.getSpilledBytes();
        stage.addHeavyBuckets(info.getHeavyBucketsList());
        stage.job.usefulMicros += info.getComputeMicros();
        if (++stage.resultCount == stage.partitions.size()) {
            stage.job.advancedStages.add(stage);
        }
    }

    /** A stage's completion and its consumers' layouts share one batch, and so one round trip. */
    void proposeRecords(JobRun job) {
        for (StageRun stage; !job.isEnding && (stage = job.advancedStages.pollFirst()) != null; ) {
            if (!stage.isResolutionProposed
                    && stage.inputs.stream().allMatch(input -> input.isCompletionProposed)) {
                stage.isResolutionProposed = true;
                StageLayout layout =
                        StageLayouts.chooseLayout(stage.plan, stage.createInputShapes());
                outbox.proposeRecord(
                        job.id,
                        MetadataRecord.newBuilder()
                                .setStageResolved(
                                        StageResolved.newBuilder()
                                                .setStageIndex(stage.index)
                                                .setLayout(layout)));
            } else if (!stage.isCompletionProposed
                    && stage.isResolved()
                    && stage.resultCount == stage.partitions.size()) {
                stage.isCompletionProposed = true;
                outbox.proposeRecord(
                        job.id,
                        MetadataRecord.newBuilder().setStageCompleted(describeCompletion(stage)));
                job.advancedStages.addAll(stage.consumers);
            }
        }
        if (!job.isEnding
                && job.stallReason.isEmpty()
                && job.completionMicros.size() == job.stages.size()) {
            job.isEnding = true;
            outbox.proposeRecord(
                    job.id, MetadataRecord.newBuilder().setCommitDecided(describeCommit(job)));
        }
    }

    void failJob(JobRun job, Failure failure) {
        if (!job.isEnding) {
            job.isEnding = true;
            JobReport report =
                    JobReports.createReport(job, outbox.getNowMicros())
                            .setState(JobStates.FAILED)
                            .setFailure(failure)
                            .build();
            outbox.proposeRecord(job.id, MetadataRecord.newBuilder().setJobEnded(report));
        }
    }

    void applyResolution(JobRun job, StageResolved record, long timeMicros) {
        StageRun stage = job.stages.get(record.getStageIndex());
        stage.isResolutionProposed = true;
        stage.layout = record.getLayout();
        stage.inputShapes = stage.createInputShapes();
        stage.startMicros = timeMicros;
        stage.partitions =
                IntStream.range(0, stage.layout.getTaskCount())
                        .mapToObj(index -> new Partition(stage, index))
                        .toList();
        stage.partitionsByRank = stage.partitions;
        if (stage.plan.hasSource()) {
            // The largest tasks run first, which shortens the stage's tail.
            Source source = stage.plan.getSource();
            stage.partitionsByRank =
                    stage.partitions.stream()
                            .sorted(
                                    Comparator.comparingLong(
                                            task ->
                                                    -source.getTasks(task.index)
                                                            .getEstimatedBytes()))
                            .toList();
            for (int rank = 0; rank < stage.partitions.size(); rank++) {
                stage.partitionsByRank.get(rank).rank = rank;
            }
        }
        if (stage.isRetained()) {
            job.retainedStages.add(stage);
            job.frontierStages.add(stage);
        }
        lineage.activateStage(stage);
    }

    void applyCompletion(JobRun job, StageCompleted record, long timeMicros) {
        StageRun stage = job.stages.get(record.getStageIndex());
        for (Partition partition : stage.partitions) {
            int index = partition.index;
            if (!partition.hasResult) {
                recordResult(
                        partition,
                        PartitionInfo.newBuilder()
                                .setDigest(record.getDigests(index))
                                .setRecordCount(record.getRecordCounts(index))
                                .setRawBytes(record.getRawBytes(index))
                                .setStoredBytes(record.getStoredBytes(index))
                                .setComputeMicros(record.getComputeMicros(index))
                                .build());
                partition.objectId = stage.isSink() ? record.getObjectIds(index) : 0;
                lineage.markChanged(partition);
            }
        }
        // isCompleted is part of the sort key of runnableStages.
        job.runnableStages.remove(stage);
        stage.isCompletionProposed = true;
        stage.isCompleted = true;
        job.runnableStages.add(stage);
        stage.endMicros = timeMicros;
        stage.spilledBytes = record.getSpilledBytes();
        stage.heavyBytesByBucket.clear();
        stage.addHeavyBuckets(record.getHeavyBucketsList());
        for (StageRun input : stage.inputs) {
            if (--input.incompleteConsumerCount == 0) {
                job.frontierStages.remove(input);
            }
        }
        job.completionMicros.add(timeMicros);
        job.advancedStages.addAll(stage.consumers);
        Lineage.updateRetention(stage);
    }

    private static StageCompleted describeCompletion(StageRun stage) {
        StageCompleted.Builder record =
                StageCompleted.newBuilder()
                        .setStageIndex(stage.index)
                        .setSpilledBytes(stage.spilledBytes)
                        .addAllHeavyBuckets(stage.listHeavyBuckets());
        for (Partition partition : stage.partitions) {
            record.addDigests(partition.digest)
                    .addRecordCounts(partition.recordCount)
                    .addRawBytes(partition.rawBytes)
                    .addStoredBytes(partition.storedBytes)
                    .addComputeMicros(partition.computeMicros);
            if (stage.isSink()) {
                record.addObjectIds(partition.objectId);
            }
        }
        return record.build();
    }

    private static CommitDecided describeCommit(JobRun job) {
        CommitDecided.Builder record = CommitDecided.newBuilder();
        for (StageRun stage : job.stages) {
            if (stage.isSink()) {
                CommittedOutput.Builder output =
                        record.addOutputsBuilder()
                                .setOutputName(stage.plan.getOutputName())
                                .setFileSuffix(stage.plan.getFileSuffix());
                for (Partition part : stage.partitions) {
                    output.addObjectIds(part.objectId)
                            .addLengths(part.storedBytes)
                            .addDigests(part.digest);
                }
            }
        }
        return record.build();
    }
}
