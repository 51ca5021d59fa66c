package io.spotline.scheduler.dispatch;

import io.spotline.protocol.message.PartitionInfo;
import io.spotline.scheduler.accounting.StageAdvice;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Repeats one cheap task of each command some seconds after its result, and warns if the records
 * differ. A tool that writes a date is otherwise found only by a rebuild, which fails the job. The
 * second result is never used, and nothing waits for it.
 */
public final class CommandRepeater implements JobListener {
    /** Long enough for a time in seconds to change. */
    private static final long DELAY_MICROS = 2_000_000;

    /** A repetition costs at most this slot time, or the fraction of the job's work so far. */
    private static final long MIN_BUDGET_MICROS = 2_000_000;

    private static final double BUDGET_FRACTION = 0.01;

    /** A repetition is cancelled after this time and four times that of the first execution. */
    private static final long MIN_TIMEOUT_MICROS = 30_000_000;

    private static final int TIMEOUT_FACTOR = 4;

    /** Stages of one job with the same operators run the same command. */
    private record CommandKey(JobRun job, List<String> operatorNames) {}

    private final Map<StageRun, Long> dueMicrosByStage = new LinkedHashMap<>();
    private final Set<CommandKey> repeatedCommands = new HashSet<>();
    private final List<Attempt> repetitions = new ArrayList<>();
    private final Fleet fleet;
    private final Attempts attempts;
    private final LeaseManager leases;
    private final Outbox outbox;

    public CommandRepeater(Fleet fleet, Attempts attempts, LeaseManager leases, Outbox outbox) {
        this.fleet = fleet;
        this.attempts = attempts;
        this.leases = leases;
        this.outbox = outbox;
    }

    /** Call with each result of {@code stage}. A sink's parts are in the store, and not rebuilt. */
    public void observeResult(StageRun stage) {
        if (stage.hasCommand()
                && !stage.isSink()
                && !stage.plan.getIsNondeterministic()
                && !stage.job.submission.getDefinition().getVerifyDeterminism()
                && !repeatedCommands.contains(createKey(stage))) {
            dueMicrosByStage.putIfAbsent(stage, outbox.getNowMicros() + DELAY_MICROS);
        }
    }

    private static CommandKey createKey(StageRun stage) {
        return new CommandKey(stage.job, stage.plan.getOperatorNamesList());
    }

    /** Starts the repetitions that are due, and cancels those that would delay a rebuild. */
    public void updateRepetitions() {
        long nowMicros = outbox.getNowMicros();
        repetitions.removeIf(attempt -> !attempt.task.attempts.contains(attempt));
        for (Attempt attempt : repetitions) {
            Partition partition = attempt.task.partition;
            if (attempt.isBlocked
                    || !partition.isAvailable()
                    || attempt.getSlotMicros(nowMicros)
                            > MIN_TIMEOUT_MICROS + TIMEOUT_FACTOR * partition.computeMicros) {
                attempts.cancelAttempt(attempt);
            }
        }
        // A stage that a checkpoint covers must not run again.
        dueMicrosByStage
                .keySet()
                .removeIf(
                        stage ->
                                stage.job.isEnding
                                        || !stage.isFrontier()
                                        || stage.checkpoint.wasSaved
                                        || repeatedCommands.contains(createKey(stage)));
        for (Map.Entry<StageRun, Long> entry : dueMicrosByStage.entrySet()) {
            if (nowMicros >= entry.getValue()
                    && !repeatedCommands.contains(createKey(entry.getKey()))) {
                entry.setValue(nowMicros + DELAY_MICROS);
                findCheapestTask(entry.getKey()).ifPresent(this::repeatTask);
            }
        }
    }

    private Optional<Task> findCheapestTask(StageRun stage) {
        double maxMicros =
                Math.max(
                                (double) MIN_BUDGET_MICROS,
                                BUDGET_FRACTION * (double) stage.job.usefulMicros)
                        / stage.demand.coreCount();
        return stage.partitions.stream()
                .filter(
                        partition ->
                                partition.recordCount > 0 && partition.computeMicros <= maxMicros)
                .filter(partition -> outbox.getNowMicros() - partition.resultMicros >= DELAY_MICROS)
                .filter(Partition::isAvailable)
                .map(partition -> partition.task)
                .filter(task -> task.attempts.isEmpty() && task.division == null)
                .filter(task -> !stage.inputEdges.blocksTask(task))
                .min(Comparator.comparingLong(task -> task.partition.computeMicros));
    }

    private void repeatTask(Task task) {
        for (WorkerState worker : fleet.getWorkersByLoad()) {
            if (worker.heavyLoad.hasRoom(task.stage.demand, true)
                    && leases.tryLease(task, worker)) {
                Attempt attempt = task.attempts.getLast();
                attempts.markRepetition(attempt);
                repetitions.add(attempt);
                repeatedCommands.add(createKey(task.stage));
                return;
            }
        }
    }

    /** Applies the result of an attempt that {@link Attempt#isRepetition}. */
    public void compareResult(Attempt attempt, PartitionInfo result) {
        Partition partition = attempt.task.partition;
        StageRun stage = partition.stage;
        attempts.removeAttempt(attempt);
        stage.addVerificationMicros(result.getComputeMicros());
        if (!stage.isSink() && !partition.holders.contains(attempt.worker)) {
            outbox.getMessage(attempt.worker).addDeletedPartitions(result.getKey());
        }
        if (result.getDigest() != partition.digest) {
            stage.counters.recordDifferingResult();
            outbox.logMessage(stage.job.id, StageAdvice.describeDifferingResult(stage));
        }
    }

    @Override
    public void removeJob(JobRun job) {
        dueMicrosByStage.keySet().removeIf(stage -> stage.job == job);
        repeatedCommands.removeIf(key -> key.job == job);
        repetitions.removeIf(attempt -> attempt.task.stage.job == job);
    }
}
