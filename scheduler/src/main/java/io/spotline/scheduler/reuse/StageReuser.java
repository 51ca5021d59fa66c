package io.spotline.scheduler.reuse;

import io.spotline.plan.Resumptions;
import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.DependencyChanges;
import io.spotline.protocol.message.JobFiles;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.ReuseChecked;
import io.spotline.protocol.message.StageResolved;
import io.spotline.protocol.message.StageResult;
import io.spotline.protocol.message.StageReuse;
import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.model.ExpectedWorkers;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outages;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.progress.JobProgress;
import io.spotline.scheduler.progress.PartitionCatalog;
import io.spotline.scheduler.transfer.CheckpointTransfers;
import io.spotline.scheduler.transfer.StoreCopier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives a resumed job its reused stages as completed ones, collects their files from the workers,
 * and checks their samples. From then on they are ordinary stages: a file that is absent is
 * restored or rebuilt, and must have its digest. This is repeated for the stages after each
 * scatter, in {@linkplain Resumptions#computeRounds rounds}.
 */
public final class StageReuser implements JobListener {
    /** After the first worker's reply, the others are awaited for this long. */
    private static final long REPLY_TIMEOUT_MICROS = 10_000_000;

    private static final class Check {
        final Set<WorkerState> repliedWorkers = new HashSet<>();

        /** The stages whose files the job awaits. */
        final List<Integer> newStageIndexes = new ArrayList<>();

        final Set<Partition> pendingSamples = new LinkedHashSet<>();
        final ReuseChecked.Builder record = ReuseChecked.newBuilder();
        long deadlineMicros = Long.MAX_VALUE;
    }

    private final Map<JobRun, Check> checksByJob = new LinkedHashMap<>();
    private final Map<Long, JobRun> jobsById;
    private final Fleet fleet;
    private final Lineage lineage;
    private final JobProgress progress;
    private final PartitionCatalog catalog;
    private final CheckpointTransfers checkpoints;
    private final StoreCopier storeCopier;
    private final DependencyChecker dependencies;
    private final Outbox outbox;

    public StageReuser(
            Map<Long, JobRun> jobsById,
            Fleet fleet,
            Lineage lineage,
            JobProgress progress,
            PartitionCatalog catalog,
            CheckpointTransfers checkpoints,
            StoreCopier storeCopier,
            Outages outages,
            ExpectedWorkers expectedWorkers,
            Outbox outbox) {
        dependencies = new DependencyChecker(fleet, outages, expectedWorkers, outbox);
        this.jobsById = jobsById;
        this.fleet = fleet;
        this.lineage = lineage;
        this.progress = progress;
        this.catalog = catalog;
        this.checkpoints = checkpoints;
        this.storeCopier = storeCopier;
        this.outbox = outbox;
    }

    @Override
    public void addJob(JobRun job) {
        if (job.reuse.isAwaitingDependencies) {
            job.reuse.isAwaitingFiles = true;
        } else {
            adoptStages(job, DependencyChanges.getDefaultInstance());
        }
    }

    public void applyDependencyReply(WorkerState worker, DependencyChanges reply) {
        JobRun job = jobsById.get(reply.getJobId());
        if (job != null) {
            dependencies.applyReply(job, worker, reply);
        }
    }

    public void applyDependencyChanges(JobRun job, DependencyChanges record) {
        dependencies.removeCheck(job, record.getScatterIndex());
        job.cache.dependencies.applyChanges(record);
        if (Resumptions.findRound(record) > 0
                || (Resumptions.findRound(record) == 0 && job.reuse.isAwaitingDependencies)) {
            // A record of release 0.5.0 has no scatter_index.
            dependencies.removeCheck(job, Resumptions.encodeRound(0));
            List<Integer> stageIndexes = adoptStages(job, record);
            JobStart start =
                    job.createJobStart().toBuilder()
                            .setReuseOrder(job.reuse.createOrder(stageIndexes))
                            .build();
            fleet.getWorkers().forEach(worker -> outbox.getMessage(worker).addStartedJobs(start));
        }
    }

    /**
     * Applies the results of a round's unchanged stages as if they were the job's own records.
     * Returns those that have tasks.
     */
    private List<Integer> adoptStages(JobRun job, DependencyChanges changes) {
        List<Integer> stageIndexes = new ArrayList<>();
        for (int index : job.reuse.applyChanges(changes)) {
            StageRun stage = job.stages.get(index);
            adoptStage(stage);
            job.advancedStages.add(stage);
            if (job.reuse.getStage(index).getResult().hasCompletion()) {
                stageIndexes.add(index);
            }
        }
        if (!stageIndexes.isEmpty()) {
            Check check = checksByJob.computeIfAbsent(job, _ -> new Check());
            check.newStageIndexes.addAll(stageIndexes);
            check.repliedWorkers.clear();
            check.deadlineMicros = Long.MAX_VALUE;
            job.reuse.isUnchecked = true;
        }
        Check check = checksByJob.get(job);
        job.reuse.isAwaitingFiles = check != null && !check.newStageIndexes.isEmpty();
        return stageIndexes;
    }

    void adoptStage(StageRun stage) {
        JobRun job = stage.job;
        StageReuse reuse = job.reuse.getStage(stage.index);
        StageResult result = reuse.getResult();
        if (reuse.hasResult()) {
            progress.applyResolution(
                    job,
                    StageResolved.newBuilder()
                            .setStageIndex(stage.index)
                            .setLayout(result.getLayout())
                            .build(),
                    job.submittedMicros);
        }
        if (result.hasCompletion()) {
            progress.applyCompletion(job, result.getCompletion(), job.submittedMicros);
        }
        if (RetainedResults.isSaved(result)) {
            checkpoints.adoptCheckpoint(stage, result.getStoredFiles().getObjectIdsList());
        }
    }

    public void applyFiles(WorkerState worker, JobFiles files) {
        JobRun job = jobsById.get(files.getJobId());
        if (job == null) {
            return;
        }
        for (PartitionInfo info : files.getPartitionsList()) {
            Partition partition = job.findPartition(info.getKey());
            if (partition == null
                    || partition.digest != info.getDigest()
                    || partition.isSampled
                    || worker.isUnreachable()) {
                if (partition == null || !partition.holders.contains(worker)) {
                    outbox.getMessage(worker).addDeletedPartitions(info.getKey());
                }
            } else {
                catalog.acceptCopy(partition, worker);
            }
        }
        Check check = checksByJob.get(job);
        if (check == null) {
            return;
        }
        check.repliedWorkers.add(worker);
        check.deadlineMicros =
                Math.min(check.deadlineMicros, outbox.getNowMicros() + REPLY_TIMEOUT_MICROS);
    }

    /** Call before the catalog gets {@code result}, which fails the job if its digest differs. */
    public void observeResult(PartitionInfo result) {
        JobRun job = checksByJob.isEmpty() ? null : jobsById.get(result.getKey().getJobId());
        Check check = checksByJob.get(job);
        Partition partition = job == null ? null : job.findPartition(result.getKey());
        if (check != null
                && partition != null
                && partition.isSampled
                && result.getKey().getPieceId() == 0
                && result.getDigest() == partition.digest) {
            check.pendingSamples.remove(partition);
            check.record
                    .addStageIndexes(partition.stage.index)
                    .addTaskIndexes(partition.task.index);
            partition.isSampled = false;
            lineage.addDemand(partition, -1);
        }
    }

    public void applyCheck(JobRun job, ReuseChecked record) {
        job.reuse.isUnchecked = false;
        for (int row = 0; row < record.getStageIndexesCount(); row++) {
            job.reuse.sampledTaskIndexesByStage.put(
                    record.getStageIndexes(row), record.getTaskIndexes(row));
        }
    }

    /** Starts the jobs whose files have been reported, and proposes the end of their checks. */
    public void advanceChecks() {
        jobsById.values().forEach(dependencies::advanceChecks);
        checksByJob.entrySet().removeIf(entry -> advanceCheck(entry.getKey(), entry.getValue()));
    }

    /** Returns whether the check has ended. */
    private boolean advanceCheck(JobRun job, Check check) {
        if (job.isEnding) {
            // The leader can reject the commit, and the job then needs its files for the rebuild.
            return false;
        }
        if (job.reuse.isAwaitingFiles) {
            if (outbox.getNowMicros() < check.deadlineMicros
                    && (check.repliedWorkers.isEmpty()
                            || !check.repliedWorkers.containsAll(fleet.getWorkers()))) {
                return false;
            }
            startJob(job, check);
        }
        // A copy that was on its way must not take the place of the rebuild.
        check.pendingSamples.forEach(catalog::deleteFile);
        lineage.propagateChanges();
        boolean hasEnded = check.pendingSamples.isEmpty() && job.reuse.findNextRound().isEmpty();
        if (hasEnded && job.reuse.isUnchecked && !job.isEnding) {
            applyCheck(job, check.record.build());
            outbox.proposeRecord(job.id, MetadataRecord.newBuilder().setReuseChecked(check.record));
        }
        return hasEnded;
    }

    private void startJob(JobRun job, Check check) {
        job.reuse.isAwaitingFiles = false;
        for (int stageIndex : check.newStageIndexes) {
            StageRun stage = job.stages.get(stageIndex);
            StageResult result = job.reuse.getStage(stageIndex).getResult();
            if (result.getStoredFiles().getObjectIdsCount() > 0
                    && !RetainedResults.isSaved(result)) {
                for (Partition partition : stage.partitions) {
                    storeCopier.adoptCopy(
                            partition, result.getStoredFiles().getObjectIds(partition.index));
                }
            }
        }
        if (job.reuse.isUnchecked) {
            for (Partition partition : ReuseSamples.chooseSamples(job, check.newStageIndexes)) {
                check.pendingSamples.add(partition);
                partition.isSampled = true;
                lineage.addDemand(partition, 1);
            }
        }
        check.newStageIndexes.clear();
    }

    @Override
    public void removeJob(JobRun job) {
        dependencies.removeJob(job);
        checksByJob.remove(job);
    }
}
