package io.spotline.scheduler.model;

import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.RunBoundaries;
import io.spotline.protocol.message.StageInput;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the stages that a job's largest output does not need for the time in which that output
 * waits for the store. It affects only the order of the leases. See journal/store-scheduling.md.
 */
public final class StageDeferral {
    /** The assumed size of a combiner's output, relative to its input. */
    private static final double COMBINED_FRACTION = 0.1;

    /** A stage is deferred only for an output of this multiple of its own outputs. */
    private static final double MIN_SIZE_RATIO = 4;

    /**
     * The inputs of a deferred stage need protection until the job's end. Their bytes times the
     * remaining stages may be this multiple of all bytes that the job has written.
     */
    private static final double MAX_RETENTION_FACTOR = 4;

    /** Deferred stages run once half of the slots were idle for this part of the job's time. */
    private static final double MAX_IDLE_FRACTION = 0.04;

    private final JobRun job;

    /** For each deferred stage, the stage that writes the large output. */
    private final Map<StageRun, StageRun> writersByStage = new HashMap<>();

    /** Negative until this leader has observed the load. */
    private long lastBusyMicros = -1;

    private int slotCount;
    private boolean isFleetIdle;

    StageDeferral(JobRun job) {
        this.job = job;
    }

    /** Returns whether no further task of {@code stage} may be leased now. */
    public boolean isDeferred(StageRun stage) {
        StageRun writer = writersByStage.get(stage);
        return writer != null
                && !writer.isResolved()
                && !stage.isCompleted()
                // A narrow stage cannot use the idle slots, and would then run by itself.
                && 2 * stage.partitions.size() > slotCount
                && !isFleetIdle
                && job.diskSchedule.firstStage == null;
    }

    /**
     * Returns whether a task of {@code stage} could start on {@code worker} before its writer's.
     */
    boolean wouldDelayWriter(StageRun stage, WorkerState worker) {
        StageRun writer = writersByStage.get(stage);
        return writer != null
                && !stage.isCompleted()
                && worker.attemptsById.values().stream()
                        .anyMatch(
                                attempt ->
                                        attempt.task.stage == writer
                                                && !attempt.hasStarted
                                                && !attempt.isBlocked);
    }

    /** Call before each round of leases. */
    public void observeLoad(int slotCount, long nowMicros) {
        this.slotCount = slotCount;
        int load = job.load;
        for (StageRun stage : writersByStage.keySet()) {
            load -= stage.demand.coreCount() * stage.attempts.size();
        }
        // A new leader has no evidence that the fleet was idle before its first pass.
        if (2 * load > slotCount || lastBusyMicros < 0) {
            lastBusyMicros = nowMicros;
        }
        isFleetIdle =
                nowMicros - lastBusyMicros > MAX_IDLE_FRACTION * (nowMicros - job.submittedMicros);
    }

    /** Decides whether to defer {@code stage}, whose inputs have just become complete. */
    public void addStage(StageRun stage) {
        List<StageRun> inputs = listMainInputs(stage);
        // The sizes of the branches that a stage gathers are unknown.
        if (!job.branches.getScatters().isEmpty()
                || inputs.isEmpty()
                || inputs.stream().anyMatch(input -> input.consumers.size() < 2)) {
            return;
        }
        List<StageRun> stages = job.stages.getPlanStages();
        double[] sizes = estimateSizes(stages);
        StageRun writer =
                stages.stream()
                        .filter(other -> other.writesOutput() && !other.isCompleted())
                        .max(Comparator.comparingDouble(other -> sizes[other.index]))
                        .orElse(stage);
        double retention =
                inputs.stream()
                        .mapToDouble(input -> (double) input.results.storedBytes * input.depth)
                        .sum();
        if (MIN_SIZE_RATIO * findLargestOutput(stages, stage, sizes) < sizes[writer.index]
                && retention <= MAX_RETENTION_FACTOR * job.writtenBytes) {
            writersByStage.put(stage, writer);
        }
    }

    /** Returns the producers of the records that flow through {@code stage}. */
    private List<StageRun> listMainInputs(StageRun stage) {
        List<StageRun> inputs = new ArrayList<>();
        for (StageInput input : stage.plan.getInputsList()) {
            if (input.getKind() == InputKind.INPUT_KIND_NARROW
                    || input.getKind() == InputKind.INPUT_KIND_SHUFFLE) {
                inputs.add(job.stages.get(input.getStageIndex()));
            }
        }
        return inputs;
    }

    /** Assumes that only a combiner changes the size, and that segments leave none behind. */
    private double[] estimateSizes(List<StageRun> stages) {
        double[] sizes = new double[stages.size()];
        for (StageRun stage : stages) {
            double inputBytes = (double) stage.sourceBytes;
            for (StageRun input : listMainInputs(stage)) {
                inputBytes += input.plan.getWritesSegments() ? 0 : sizes[input.index];
            }
            sizes[stage.index] =
                    stage.isCompleted()
                            ? (double) stage.results.rawBytes
                            : inputBytes * (hasCombiner(stage) ? COMBINED_FRACTION : 1);
        }
        return sizes;
    }

    /** Any other divisible stage that writes a shuffle can end a run at each position. */
    private static boolean hasCombiner(StageRun stage) {
        return stage.plan.getOutputKind() == OutputKind.OUTPUT_KIND_SHUFFLED
                && stage.plan.getDivision() != DivisionKind.DIVISION_KIND_NONE
                && stage.plan.getRunBoundaries() != RunBoundaries.RUN_BOUNDARIES_ANY
                && !stage.writesOutput();
    }

    /**
     * Returns the size of the largest output that depends on {@code origin}. It is infinite behind
     * a command, of which one task can outlast all other work.
     */
    private static double findLargestOutput(
            List<StageRun> stages, StageRun origin, double[] sizes) {
        double[] largestSizes = new double[stages.size()];
        for (StageRun stage : stages.reversed()) {
            largestSizes[stage.index] =
                    stage.hasCommand()
                            ? Double.POSITIVE_INFINITY
                            : stage.writesOutput() ? sizes[stage.index] : 0;
            for (StageRun consumer : stage.consumers) {
                largestSizes[stage.index] =
                        Math.max(largestSizes[stage.index], largestSizes[consumer.index]);
            }
        }
        return largestSizes[origin.index];
    }
}
