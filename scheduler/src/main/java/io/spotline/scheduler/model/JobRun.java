package io.spotline.scheduler.model;

import io.spotline.plan.ConditionalStages;
import io.spotline.plan.SideFileStages;
import io.spotline.plan.StageLookup;
import io.spotline.protocol.message.DollarBill;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.PolicyDecision;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageReport;
import io.spotline.scheduler.PolicyKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The state of one job, from its submission to its end. */
public final class JobRun {
    /** A failure that takes longer counts as delayed. */
    private static final long END_TIMEOUT_MICROS = 60_000_000;

    /** Rebuilds first, then the oldest branch, then by {@link StageRun#getOrderRank}. */
    private static final Comparator<StageRun> URGENCY =
            Comparator.<StageRun, Boolean>comparing(stage -> !stage.isCompleted())
                    .thenComparingInt(stage -> stage.branch == null ? -1 : stage.branch.startRank)
                    .thenComparingInt(StageRun::getOrderRank)
                    .thenComparingInt(stage -> stage.index);

    /** Topological. */
    public static final Comparator<StageRun> STAGE_ORDER =
            Comparator.comparingLong(stage -> stage.sortKey);

    public final long id;
    public final JobSubmitted submission;
    public final PolicyKind policy;
    public final long submittedMicros;
    public final JobReuse reuse;
    private final JobStart jobStart;
    public final JobStages stages;
    public final JobBranches branches;
    public final JobCache cache;
    public final BranchTotals branchTotals = new BranchTotals();

    /** The stages whose commands state several cores, or their memory, except in ended branches. */
    public final Set<StageRun> heavyStages = new LinkedHashSet<>();

    private final List<StageRun> sourceStages = new ArrayList<>();

    /** Stages that may have runnable tasks. Remove a stage before changing {@code isCompleted}. */
    public final NavigableSet<StageRun> runnableStages = new TreeSet<>(URGENCY);

    public final NavigableSet<StageRun> restorableStages = new TreeSet<>(STAGE_ORDER);
    public final NavigableSet<StageRun> runningStages = new TreeSet<>(STAGE_ORDER);

    /** Resolved stages, other than sinks, that a first run or a rebuild could read. */
    public final NavigableSet<StageRun> retainedStages = new TreeSet<>(STAGE_ORDER);

    /** The retained stages that first runs of tasks still have to read. */
    public final NavigableSet<StageRun> frontierStages = new TreeSet<>(STAGE_ORDER);

    /** Stages that all first runs have read, until the disk reclaimer has considered them. */
    public final NavigableSet<StageRun> consumedStages = new TreeSet<>(STAGE_ORDER);

    /** Stages that are no longer retained and may still have partitions or checkpoint objects. */
    public final NavigableSet<StageRun> obsoleteStages = new TreeSet<>(STAGE_ORDER);

    /** Stages for which a {@code stage_resolved} or {@code stage_completed} record may be due. */
    public final NavigableSet<StageRun> advancedStages = new TreeSet<>(STAGE_ORDER);

    /** Counters that are replicated as {@code accounting}. */
    public final JobReport.Builder counters = JobReport.newBuilder();

    /** Decisions and timeline samples: all of them, and those that are not yet proposed. */
    public final JobReport.Builder history = JobReport.newBuilder();

    public final JobReport.Builder unproposedHistory = JobReport.newBuilder();
    private final Set<Map.Entry<Integer, String>> templateDecisionKinds = new HashSet<>();

    /** The time up to which earlier leaders have billed this job. */
    public long inheritedBillingMicros;

    private FleetMeter meter = new FleetMeter();

    /** The reading of {@link #meter} up to which {@link #counters} are billed. */
    private FleetMeter.Charge billedReading = meter.getReading();

    /** A worker that has loaded the job's jar. */
    public @Nullable WorkerState jarHolder;

    /** The times at which stages completed, in order. */
    public final List<Long> completionMicros = new ArrayList<>();

    /** The workers on which tasks of this job have failed. */
    public final Map<WorkerState, WorkerFailures> failuresByWorker = new LinkedHashMap<>();

    /** The highest compute time that this or an earlier leader has reported. */
    private double reportedComputeSeconds;

    public final WriteOffs writeOffs = new WriteOffs();

    /** The slot time that is counted for each cancelled attempt, until its end is reported. */
    public final Map<Long, CancelledAttempt> cancelledAttemptsById = new LinkedHashMap<>();

    public record CancelledAttempt(StageRun stage, long slotMicros) {}

    /** The slot time of the stored pieces of unfinished tasks. */
    private long pieceMicros;

    /** The number of stages that are known to run. */
    public int usedStageCount;

    public int maxDepth;
    public int savedCheckpointCount;
    public long savedCheckpointBytes;
    public int repairCount;
    public int rejectedRecordCount;
    public long usefulMicros;

    /** The stored size of the first results of all tasks, except those of sinks. */
    public long writtenBytes;

    /** The highest rate of one upload of a sink part. */
    double maxUploadBytesPerSecond = OutputUploads.MIN_BYTES_PER_SECOND;

    public double nextForecastSeconds;

    /** The stage in use after which the policy's next evaluation continues. */
    public @Nullable StageRun lastEvaluatedStage;

    /** The slots of the attempts that are not blocked. */
    public int load;

    /** Whether the commit or a failure has been proposed; no more work is started. */
    public boolean isEnding;

    /**
     * Whether a cancellation or failure waits for the job's output, possibly without a limit. The
     * job then has no claim to workers or to disk space.
     */
    public boolean isEndDelayed;

    /** When {@link #updateEndDelay} last found that the job was not failing. */
    private long lastActiveMicros;

    public boolean isCommitDecided;

    /** Whether the job changes JVM-wide state, or may have caused a crash beside other jobs. */
    public boolean needsDedicatedJvm;

    /** The crashes without a known cause at which this job shared a JVM with others. */
    public int sharedCrashCount;

    /** The machines on which tasks have failed since a retry last succeeded. */
    public final Set<String> failedMachineIds = new HashSet<>();

    public String stallReason = "";

    public final ProgressClock progressClock = new ProgressClock();

    /** When an attempt last succeeded. */
    public long lastResultMicros;

    /** When an attempt first exceeded a disk budget after {@link #lastResultMicros}. */
    public long fullDiskMicros = Long.MAX_VALUE;

    public final DiskSchedule diskSchedule = new DiskSchedule();
    public final StageDeferral deferral = new StageDeferral(this);

    /** The job to which this one has left the disks. Until its end, no work is started. */
    public @Nullable JobRun awaitedJob;

    /** When the job stops waiting for {@link #awaitedJob}, unless that is postponed. */
    public long resumptionMicros;

    /** When a job that had left the disks to this one last resumed during this one's stall. */
    public long unusedEvictionMicros;

    /** How often the job has left the disks to one with a lower priority. */
    public int priorityInversionCount;

    /** Since when the store has refused the object of a file, although it delivers others. */
    public final Map<Partition, Long> unreadableMicrosByFile = new HashMap<>();

    public JobRun(long id, JobSubmitted submission, long submittedMicros) {
        this.id = id;
        this.submission = submission;
        this.policy = PolicyKind.parseName(submission.getOptions().getPolicy());
        this.submittedMicros = submittedMicros;
        this.inheritedBillingMicros = submittedMicros;
        StageGraph.Builder graph =
                submission.getGraph().toBuilder().clearBranches().clearBranchShapes();
        // Workers need the reader names, and the commands of a job that release 0.3.0 resumed.
        if (!submission.hasResumption()
                && graph.getStageIdentitiesList().stream()
                        .allMatch(identity -> identity.getReaderNamesCount() == 0)) {
            graph.clearStageIdentities();
        }
        StageLookup lookup = new StageLookup(graph.getPlanVersion(), graph::getStages);
        for (int index = 0; index < graph.getStagesCount(); index++) {
            if (graph.getStages(index).hasSource() && !SideFileStages.isSource(lookup, index)) {
                graph.getStagesBuilder(index).getSourceBuilder().clearTasks().clearPackedTasks();
            }
        }
        this.reuse = new JobReuse(submission);
        JobStart.Builder start =
                JobStart.newBuilder()
                        .setHasOutputMarker(
                                submission.getDefinition().getOutputUri().startsWith("file:"))
                        .setDefinition(submission.getDefinition())
                        .setJarBytes(submission.getJarBytes())
                        .setGraph(graph)
                        .setIdleTimeoutSeconds(submission.getOptions().getIdleTimeoutSeconds())
                        .setRecordTimeoutSeconds(submission.getOptions().getRecordTimeoutSeconds());
        this.jobStart = start.build();
        List<StageRun> planStages = new ArrayList<>();
        for (Stage plan : ConditionalStages.shareSourceTasks(submission.getGraph())) {
            StageRun stage = new StageRun(this, planStages.size(), plan);
            connectStage(stage, planStages::get);
            planStages.add(stage);
            if (stage.inputs.isEmpty()) {
                sourceStages.add(stage);
            }
            usedStageCount += stage.isUnused() ? 0 : 1;
        }
        branches = new JobBranches(this, planStages);
        cache = new JobCache(this);
        stages = new JobStages(Collections.unmodifiableList(planStages), branches, cache.hits);
        usedStageCount += branches.countUnconditionalStages();
        updateDepths(planStages);
    }

    /** Connects the new {@code stage} to its producers, which {@code getStage} finds by index. */
    void connectStage(StageRun stage, IntFunction<StageRun> getStage) {
        for (StageInput edge : stage.plan.getInputsList()) {
            stage.connectInput(getStage.apply(edge.getStageIndex()), edge.getKind());
        }
        if (stage.demand.isHeavy()) {
            heavyStages.add(stage);
        }
        if (stage.inputs.isEmpty() || stage.branch != null) {
            advancedStages.add(stage);
        }
    }

    /** Returns the slot time of the accepted results, without their waits for the store. */
    public double computeUsefulCpuMicros() {
        double micros = (double) usefulMicros;
        for (StageRun stage : sourceStages) {
            micros -= stage.counters.storeWaitFraction * (double) stage.results.computeMicros;
        }
        return micros;
    }

    /** Call when {@code stage} is excluded. If it has completed, it stays in both counts. */
    void removeIncompleteStage(StageRun stage) {
        usedStageCount -= stage.isCompleted() || stage.isUnused() ? 0 : 1;
    }

    void addUsedStageCount(int stageCount) {
        usedStageCount += stageCount;
    }

    /** Call when the conditional {@code stage} has turned out to run. */
    void addUsedStage(StageRun stage) {
        usedStageCount++;
        updateDepths(stage.branch == null ? stages.getPlanStages() : stage.branch.stages);
    }

    /**
     * Derives the depths within the plan or within one branch. Unused stages add nothing to them.
     */
    void updateDepths(List<StageRun> subgraph) {
        // The depth is part of the sort key of runnableStages.
        List<StageRun> runnable = subgraph.stream().filter(runnableStages::contains).toList();
        runnable.forEach(runnableStages::remove);
        for (StageRun stage : subgraph.reversed()) {
            if (!stage.isUnused()) {
                maxDepth = Math.max(maxDepth, stage.depth);
            }
            for (StageRun input : stage.inputs) {
                if (input.branch == stage.branch
                        && (!stage.isUnused() || ConditionalStages.isConditional(input.plan))) {
                    input.depth = Math.max(input.depth, stage.depth + 1);
                }
            }
        }
        runnableStages.addAll(runnable);
    }

    /**
     * Returns the {@link WorkerState#jvmOwnerJobId} of the workers that may run this job's code.
     */
    public long getJvmOwnerId() {
        return needsDedicatedJvm ? id : 0;
    }

    public @Nullable StageRun findStage(int stageIndex) {
        return stages.findStage(stageIndex);
    }

    /** Returns the partition that {@code key} names, or null if its stage is not resolved. */
    public @Nullable Partition findPartition(PartitionKey key) {
        StageRun stage = findStage(key.getStageIndex());
        return stage == null ? null : stage.findPartition(key.getPartitionIndex(), key.getRunId());
    }

    public int getPriority() {
        return submission.getOptions().getPriority();
    }

    public double getElapsedSeconds(long nowMicros) {
        return Math.max(0, nowMicros - submittedMicros) / 1e6;
    }

    /**
     * Continues from the {@code accounting} record that an earlier leader made at {@code
     * timeMicros}.
     */
    public void inheritAccounting(JobReport record, long timeMicros) {
        counters.clear().mergeFrom(record).clearStages();
        inheritedBillingMicros = timeMicros;
        reportedComputeSeconds = record.getComputeSeconds();
        for (StageReport report : record.getStagesList()) {
            StageRun stage = stages.get(report.getStageIndex());
            stage.counters.inheritReport(report);
            raiseCommandMemory(stage, (long) report.getCommandMemoryBytes());
            stage.copies.setStripeCount(report.getStripeCount());
        }
    }

    /** Applies to the later attempts of {@code stage}, and of that stage in every other branch. */
    public void raiseCommandMemory(StageRun stage, long memoryBytes) {
        if (memoryBytes <= stage.demand.memoryBytes()) {
            return;
        }
        stage.counters.raiseMemory(memoryBytes);
        stages.stream()
                .filter(other -> other.planIndex == stage.planIndex)
                .forEach(StageRun::updateDemand);
        stages.listActiveStages().stream()
                .filter(other -> other.planIndex == stage.planIndex && !other.plan.getIsTemplate())
                .forEach(heavyStages::add);
    }

    public void startBilling(FleetMeter fleetMeter) {
        meter = fleetMeter;
        billedReading = meter.getReading();
    }

    /** Call before reading the billed times of {@link #counters}. */
    public void updateBill() {
        FleetMeter.Charge reading = meter.getReading();
        addCharge(reading.addScaled(billedReading, -1), 1);
        billedReading = reading;
    }

    /** Bills {@code factor} times {@code charge}. */
    public void addCharge(FleetMeter.Charge charge, double factor) {
        counters.setBilledWorkerSeconds(
                        counters.getBilledWorkerSeconds() + factor * charge.workerSeconds())
                .setBilledSlotSeconds(
                        counters.getBilledSlotSeconds() + factor * charge.slotSeconds())
                .setFleetSlotSeconds(
                        counters.getFleetSlotSeconds() + factor * charge.fleetSlotSeconds())
                .setPriceWeightedWorkerSeconds(
                        counters.getPriceWeightedWorkerSeconds()
                                + factor * charge.priceWeightedSeconds());
        if (charge.pricedWorkerSeconds() > 0) {
            DollarBill.Builder bill = counters.getDollarBillBuilder();
            bill.setWorkerDollars(bill.getWorkerDollars() + factor * charge.dollars())
                    .setPricedWorkerSeconds(
                            bill.getPricedWorkerSeconds() + factor * charge.pricedWorkerSeconds());
        }
    }

    void addRejectedRecordCount(int count) {
        rejectedRecordCount += count;
    }

    public void addPieceMicros(long micros) {
        pieceMicros += micros;
    }

    public void addRecomputedMicros(long micros) {
        counters.setRecomputedSeconds(Math.max(0, counters.getRecomputedSeconds() + micros / 1e6));
    }

    /** Returns the slot time of all attempts, the running ones included, as for a final report. */
    public double estimateComputeSeconds(long nowMicros) {
        return Math.max(reportedComputeSeconds, sumKnownComputeSeconds(nowMicros));
    }

    /**
     * Returns the slot time of all attempts up to their workers' last responses. It never
     * decreases.
     */
    public double updateConfirmedSeconds(long nowMicros) {
        long unconfirmedMicros =
                writeOffs.getUnconfirmedMicrosByWorkerId().values().stream().reduce(0L, Long::sum);
        for (StageRun stage : runningStages) {
            for (Attempt attempt : stage.attempts) {
                unconfirmedMicros += attempt.measureUnconfirmedMicros(nowMicros);
            }
        }
        reportedComputeSeconds =
                Math.max(
                        reportedComputeSeconds,
                        sumKnownComputeSeconds(nowMicros) - unconfirmedMicros / 1e6);
        return reportedComputeSeconds;
    }

    /**
     * Counts as recomputed what the known time lacks of the reported time and {@code minSeconds}.
     */
    public void recordLostCompute(double minSeconds, long nowMicros) {
        reportedComputeSeconds = Math.max(reportedComputeSeconds, minSeconds);
        long micros =
                (long)
                        (1e6
                                * Math.max(
                                        0,
                                        reportedComputeSeconds
                                                - sumKnownComputeSeconds(nowMicros)));
        addRecomputedMicros(micros);
        writeOffs.addMicros(WriteOffs.UNKNOWN_WORKER_ID, micros);
    }

    /**
     * Unlike {@link #updateConfirmedSeconds}, the sum falls when a true time replaces an estimate.
     */
    public double sumKnownComputeSeconds(long nowMicros) {
        long micros = usefulMicros + pieceMicros - reuse.computeMicros;
        for (StageRun stage : runningStages) {
            for (Attempt attempt : stage.attempts) {
                micros += stage.demand.coreCount() * attempt.getSlotMicros(nowMicros);
            }
        }
        return micros / 1e6 + counters.getRecomputedSeconds();
    }

    /**
     * Of the decisions for the stages of branches, keeps the first of each kind per template stage.
     */
    public void addDecision(PolicyDecision decision) {
        if (decision.getStageIndexesCount() == 1
                && decision.getStageIndexes(0) >= stages.getPlanStages().size()) {
            int templateIndex = branches.plans.findTemplateIndex(decision.getStageIndexes(0));
            if (!isFirstDecision(templateIndex, decision.getKind())) {
                return;
            }
            decision = decision.toBuilder().setStageIndexes(0, templateIndex).build();
        }
        history.addDecisions(decision);
        unproposedHistory.addDecisions(decision);
    }

    /** Returns true once for each template stage and kind of decision. */
    public boolean isFirstDecision(int templateIndex, String kind) {
        return templateDecisionKinds.add(Map.entry(templateIndex, kind));
    }

    public boolean hasJarHolder() {
        return jarHolder != null && jarHolder.isRegistered;
    }

    public JobStart createJobStart() {
        JobStart.Builder start = jobStart.toBuilder();
        if (!reuse.stageIndexes.isEmpty()) {
            start.setReuseOrder(reuse.createOrder());
        }
        return start.build();
    }

    public void setEnding(boolean isEnding) {
        this.isEnding = isEnding;
        isEndDelayed &= isEnding;
    }

    /** A failure waits for the minimum of workers, so the job must keep its claim to them. */
    public void updateEndDelay(long nowMicros, boolean hasEnoughWorkers) {
        // A commit reads the whole output, so its duration does not indicate a fault.
        if (!isEnding || !hasEnoughWorkers || completionMicros.size() == usedStageCount) {
            lastActiveMicros = nowMicros;
        } else if (nowMicros - lastActiveMicros > END_TIMEOUT_MICROS) {
            isEndDelayed = true;
        }
    }

    public void markEndDelayed() {
        isEndDelayed = true;
    }
}
