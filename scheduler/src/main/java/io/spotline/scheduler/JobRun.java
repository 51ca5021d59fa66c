package io.spotline.scheduler;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.PolicyDecision;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The state of one job, from its submission to its end. */
final class JobRun {
    /** Rebuilds first, then the stages that are farthest from a sink. */
    private static final Comparator<StageRun> URGENCY =
            Comparator.<StageRun, Boolean>comparing(stage -> !stage.isCompleted)
                    .thenComparingInt(stage -> -stage.depth)
                    .thenComparingInt(stage -> stage.index);

    static final Comparator<StageRun> STAGE_ORDER = Comparator.comparingInt(stage -> stage.index);

    final long id;
    final JobSubmitted submission;
    final PolicyKind policy;
    final long submittedMicros;
    private final JobStart jobStart;
    final List<StageRun> stages = new ArrayList<>();

    /** Stages that may have runnable tasks. Remove a stage before changing {@code isCompleted}. */
    final NavigableSet<StageRun> runnableStages = new TreeSet<>(URGENCY);

    final NavigableSet<StageRun> restorableStages = new TreeSet<>(STAGE_ORDER);
    final NavigableSet<StageRun> runningStages = new TreeSet<>(STAGE_ORDER);

    /** Resolved stages, other than sinks, that a first run or a rebuild could read. */
    final NavigableSet<StageRun> retainedStages = new TreeSet<>(STAGE_ORDER);

    /** The retained stages that first runs of tasks still have to read. */
    final NavigableSet<StageRun> frontierStages = new TreeSet<>(STAGE_ORDER);

    /** Stages that are no longer retained and may still have partitions or checkpoint objects. */
    final NavigableSet<StageRun> obsoleteStages = new TreeSet<>(STAGE_ORDER);

    /** Stages for which a {@code stage_resolved} or {@code stage_completed} record may be due. */
    final NavigableSet<StageRun> advancedStages = new TreeSet<>(STAGE_ORDER);

    /** Counters that are replicated as {@code accounting}. */
    final JobReport.Builder counters = JobReport.newBuilder();

    /** Decisions and timeline samples: all of them, and those that are not yet proposed. */
    final JobReport.Builder history = JobReport.newBuilder();

    final JobReport.Builder unproposedHistory = JobReport.newBuilder();

    /** The time up to which earlier leaders have billed this job. */
    long inheritedBillingMicros;

    /** A worker that has loaded the job's jar. */
    @Nullable WorkerState jarHolder;

    /** The times at which stages completed, in order. */
    final List<Long> completionMicros = new ArrayList<>();

    /** The workers on which tasks of this job have failed. */
    final Map<WorkerState, WorkerStanding> standings = new LinkedHashMap<>();

    /** The highest compute time that this or an earlier leader has reported. */
    double reportedComputeSeconds;

    int maxDepth;
    int savedCheckpointCount;
    long savedCheckpointBytes;
    int repairCount;
    long usefulMicros;
    double nextForecastSeconds;

    /** The number of attempts that are not blocked. */
    int load;

    /** Whether the commit or a failure has been proposed; no more work is started. */
    boolean isEnding;

    boolean isCommitDecided;

    String stallReason = "";

    JobRun(long id, JobSubmitted submission, long submittedMicros) {
        this.id = id;
        this.submission = submission;
        this.policy = PolicyKind.parseName(submission.getOptions().getPolicy());
        this.submittedMicros = submittedMicros;
        this.inheritedBillingMicros = submittedMicros;
        StageGraph.Builder graph = submission.getGraph().toBuilder();
        graph.getStagesBuilderList().stream()
                .filter(Stage.Builder::hasSource)
                .forEach(stage -> stage.getSourceBuilder().clearTasks());
        this.jobStart =
                JobStart.newBuilder()
                        .setDefinition(submission.getDefinition())
                        .setGraph(graph)
                        .build();
        for (Stage plan : submission.getGraph().getStagesList()) {
            StageRun stage = new StageRun(this, stages.size(), plan);
            for (StageInput edge : plan.getInputsList()) {
                StageRun input = stages.get(edge.getStageIndex());
                stage.inputs.add(input);
                input.consumers.add(stage);
                input.retentionCount++;
                input.incompleteConsumerCount++;
                // An unresolved consumer will read every partition.
                input.wideDemandCount++;
            }
            stages.add(stage);
            if (stage.inputs.isEmpty()) {
                advancedStages.add(stage);
            }
        }
        for (StageRun stage : stages.reversed()) {
            for (StageRun input : stage.inputs) {
                input.depth = Math.max(input.depth, stage.depth + 1);
                maxDepth = Math.max(maxDepth, input.depth);
            }
        }
    }

    @Nullable StageRun findStage(int stageIndex) {
        return stageIndex >= 0 && stageIndex < stages.size() ? stages.get(stageIndex) : null;
    }

    /** Returns the partition that {@code key} names, or null if its stage is not resolved. */
    @Nullable Partition findPartition(PartitionKey key) {
        StageRun stage = findStage(key.getStageIndex());
        List<Partition> partitions = stage == null ? List.of() : stage.partitions;
        int index = key.getPartitionIndex();
        return index >= 0 && index < partitions.size() ? partitions.get(index) : null;
    }

    double getElapsedSeconds(long nowMicros) {
        return Math.max(0, nowMicros - submittedMicros) / 1e6;
    }

    void addRecomputedMicros(long micros) {
        counters.setRecomputedSeconds(counters.getRecomputedSeconds() + micros / 1e6);
    }

    /** Returns the slot time of all attempts, the running ones included. It never decreases. */
    double updateComputeSeconds(long nowMicros) {
        reportedComputeSeconds =
                Math.max(reportedComputeSeconds, sumKnownComputeSeconds(nowMicros));
        return reportedComputeSeconds;
    }

    /** Counts as recomputed what an earlier leader has reported, but no worker holds any more. */
    void recordLostCompute(long nowMicros) {
        addRecomputedMicros(
                (long)
                        (1e6
                                * Math.max(
                                        0,
                                        reportedComputeSeconds
                                                - sumKnownComputeSeconds(nowMicros))));
    }

    private double sumKnownComputeSeconds(long nowMicros) {
        long micros = usefulMicros;
        for (StageRun stage : runningStages) {
            for (Attempt attempt : stage.attempts) {
                micros += attempt.hasStarted ? nowMicros - attempt.progressMicros : 0;
            }
        }
        return micros / 1e6 + counters.getRecomputedSeconds();
    }

    void addDecision(PolicyDecision decision) {
        history.addDecisions(decision);
        unproposedHistory.addDecisions(decision);
    }

    JobStart createJobStart() {
        return jarHolder == null || !jarHolder.isRegistered
                ? jobStart
                : jobStart.toBuilder().addJarHolders(jarHolder.peer).build();
    }
}
