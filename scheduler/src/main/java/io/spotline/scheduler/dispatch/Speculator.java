package io.spotline.scheduler.dispatch;

import io.spotline.protocol.message.PositionRange;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.dispatch.AttemptClassifier.Status;
import io.spotline.scheduler.health.HealthMonitor;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Uses idle slots for second attempts of tasks that are slow, late, on a new JVM, or likely to be
 * lost, and for further ones while no attempt makes progress.
 */
public final class Speculator {
    /** Above this many expected silent losses per task time, idle slots duplicate the tail. */
    private static final double HEDGING_LOSS_COUNT = 0.15;

    private static final int SCANS_PER_TASK_TIME = 32;
    private static final long MAX_SCAN_INTERVAL_MICROS = 500_000;

    /** Per range. A function that hangs everywhere must not occupy every slot. */
    private static final int MAX_ATTEMPT_COUNT = 4;

    /** Before a third attempt: the least time for which the others have waited for their inputs. */
    private static final long MIN_FETCH_STALL_MICROS = 1_000_000;

    /** The same in a slot. Longer than two intervals between the reports of an active attempt. */
    private static final long MIN_SLOT_STALL_MICROS = 12_000_000;

    /** Multiplies those times for each further attempt. */
    private static final double STALL_BACKOFF_FACTOR = 4;

    private final Fleet fleet;
    private final Attempts attempts;
    private final LeaseManager leases;
    private final AttemptClassifier classifier;
    private final HealthMonitor health;
    private final Outbox outbox;
    private final TailRule tailRule;
    private long nextScanMicros;

    public Speculator(
            Fleet fleet,
            Attempts attempts,
            LeaseManager leases,
            AttemptClassifier classifier,
            HealthMonitor health,
            Outbox outbox) {
        this.fleet = fleet;
        this.attempts = attempts;
        this.leases = leases;
        this.classifier = classifier;
        this.health = health;
        this.outbox = outbox;
        tailRule = new TailRule(classifier);
    }

    /** Call after the dispatcher, so that a slot is idle only if no runnable task can use it. */
    public void launchDuplicates(List<JobRun> jobs, double unannouncedRate) {
        long nowMicros = outbox.getNowMicros();
        tailRule.observeLoad(jobs, fleet.getSlotCount(), nowMicros);
        if (nowMicros < nextScanMicros || !fleet.hasIdleSlot()) {
            return;
        }
        long intervalMicros =
                jobs.stream().allMatch(job -> job.runningStages.isEmpty())
                        ? 0
                        : MAX_SCAN_INTERVAL_MICROS;
        List<Attempt> urgentAttempts = new ArrayList<>();
        List<Attempt> stalledAttempts = new ArrayList<>();
        List<Attempt> lateAttempts = new ArrayList<>();
        List<Attempt> backupAttempts = new ArrayList<>();
        List<Attempt> hedgedAttempts = new ArrayList<>();
        for (JobRun job : jobs) {
            for (StageRun stage : job.runningStages) {
                double meanMicros = stage.results.getMeanTaskMicros();
                // Before the first result, the stage's age is a lower bound of its task time.
                double taskMicros =
                        stage.results.count > 0
                                ? meanMicros
                                : (double) (nowMicros - stage.progress.startMicros);
                intervalMicros =
                        Math.min(intervalMicros, (long) (taskMicros / SCANS_PER_TASK_TIME));
                classifier.markOverdueAttempts(stage);
                if (stage.inputEdges.blocksAllTasks()) {
                    continue;
                }
                // A second attempt would only take the store's bandwidth from the first.
                boolean isHedged =
                        job.policy != PolicyKind.LINEAGE
                                && job.policy != PolicyKind.NONE
                                && !stage.isDivisible()
                                && !stage.isSink()
                                && unannouncedRate * fleet.getWorkerCount() * meanMicros / 1e6
                                        > HEDGING_LOSS_COUNT;
                for (Attempt attempt : stage.attempts) {
                    if ((attempt.isBlocked && !attempt.isUploading())
                            || attempt.isRepetition
                            || !attempt.task.partition.isRequired()) {
                        continue;
                    }
                    if (attempt.hasDuplicate()) {
                        if (needsFurtherAttempt(attempt, nowMicros)) {
                            stalledAttempts.add(attempt);
                        }
                    } else if (isUrgent(attempt)) {
                        urgentAttempts.add(attempt);
                    } else if (tailRule.isLate(attempt, nowMicros)) {
                        lateAttempts.add(attempt);
                    } else if (ColdStartRule.needsBackup(attempt, classifier, nowMicros)
                            || SourceTailRule.needsBackup(attempt, nowMicros)) {
                        backupAttempts.add(attempt);
                    } else if (isHedged && !attempt.isLimitedByStore()) {
                        hedgedAttempts.add(attempt);
                    }
                }
            }
        }
        nextScanMicros = nowMicros + intervalMicros;
        // Moving one queued attempt can free the slot of the next.
        for (Attempt attempt : urgentAttempts) {
            if (isUrgent(attempt)) {
                boolean isQueued = classifier.classifyAttempt(attempt) == Status.QUEUED;
                duplicateAttempt(
                        attempt,
                        worker ->
                                !(isQueued
                                        && ColdStartRule.delaysStart(attempt, worker, nowMicros)));
            }
        }
        stalledAttempts.forEach(attempt -> duplicateAttempt(attempt, _ -> true));
        for (Attempt attempt : lateAttempts) {
            duplicateAttempt(attempt, worker -> !worker.isCold(nowMicros));
            attempt.isLate = attempt.hasDuplicate();
        }
        backupAttempts.forEach(
                attempt -> duplicateAttempt(attempt, worker -> !worker.isCold(nowMicros)));
        // The latest attempts have the longest exposure ahead of them.
        hedgedAttempts.reversed().forEach(attempt -> duplicateAttempt(attempt, _ -> true));
    }

    /** Returns true only for the newest attempt of a range, if none of them makes progress. */
    private boolean needsFurtherAttempt(Attempt attempt, long nowMicros) {
        List<Attempt> duplicates = attempt.listDuplicates();
        double backoffFactor = Math.pow(STALL_BACKOFF_FACTOR, duplicates.size() - 1);
        return duplicates.size() + 1 < MAX_ATTEMPT_COUNT
                && isStalled(attempt, backoffFactor, nowMicros)
                && duplicates.stream()
                        .allMatch(
                                other ->
                                        other.id < attempt.id
                                                && isStalled(other, backoffFactor, nowMicros));
    }

    private boolean isStalled(Attempt attempt, double backoffFactor, long nowMicros) {
        long minMicros = attempt.hasStarted ? MIN_SLOT_STALL_MICROS : MIN_FETCH_STALL_MICROS;
        return !attempt.isBlocked
                && attempt.measureInactiveMicros(nowMicros) > backoffFactor * minMicros
                && (attempt.isLate
                        || !classifier.isNormal(attempt)
                        || tailRule.isLate(attempt, nowMicros));
    }

    private boolean isUrgent(Attempt attempt) {
        return classifier.classifyAttempt(attempt) != Status.NORMAL
                || (!attempt.isUploading()
                        && endsAfterRevocation(
                                attempt, attempt.task.stage.results.getMeanTaskMicros()));
    }

    private void duplicateAttempt(Attempt attempt, Predicate<WorkerState> isSuitable) {
        List<WorkerState> busyWorkers =
                attempt.listDuplicates().stream().map(other -> other.worker).toList();
        for (WorkerState worker : listIdleWorkers(attempt)) {
            if (isSuitable.test(worker)
                    && !busyWorkers.contains(worker)
                    && worker.heavyLoad.hasRoom(attempt.task.stage.demand, false)
                    && leases.tryDuplicate(attempt, worker)) {
                Status status = classifier.classifyAttempt(attempt);
                if (status == Status.QUEUED) {
                    attempts.cancelAttempt(attempt);
                } else if (status == Status.STRAGGLING || status == Status.HANGING) {
                    health.recordStraggler(attempt.worker);
                }
                return;
            }
        }
    }

    /**
     * Suspects come last: a worker whose attempts stall loses them, and so is often idle. Of the
     * others, those come first that have connections to the relays of the attempt's keys.
     */
    private List<WorkerState> listIdleWorkers(Attempt attempt) {
        Comparator<WorkerState> order =
                Comparator.comparing(worker -> worker.isSuspect(outbox.getNowMicros()));
        StageGrid grid = attempt.task.stage.inputEdges.findInputGrid();
        if (grid != null) {
            PositionRange keys = attempt.task.clipKeyRange(attempt.range);
            order =
                    order.thenComparingDouble(
                            worker -> worker.gridPosition.measureDistance(keys, grid));
        }
        return fleet.getWorkersByLoad().stream()
                .takeWhile(worker -> worker.load < worker.slotCount)
                .sorted(order)
                .toList();
    }

    private boolean endsAfterRevocation(Attempt attempt, double meanMicros) {
        long nowMicros = outbox.getNowMicros();
        double endMicros =
                attempt.forecast.isKnown() || attempt.isPartial()
                        ? (double)
                                (nowMicros
                                        + SlotForecast.estimateRemainingMicros(attempt, nowMicros))
                        : (attempt.hasStarted ? attempt.progressMicros : nowMicros)
                                + 1.5 * meanMicros;
        return attempt.worker.isDraining
                && attempt.pieceIntervalMicros == 0
                && endMicros > attempt.worker.revocationMicros;
    }
}
