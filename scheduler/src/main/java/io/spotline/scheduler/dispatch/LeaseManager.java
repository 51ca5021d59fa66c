package io.spotline.scheduler.dispatch;

import io.spotline.scheduler.failure.FailureHandler;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Division;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import io.spotline.scheduler.model.WorkerState;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Creates every lease, after one eligibility check. Callers choose among the eligible workers, by
 * load and locality.
 */
public final class LeaseManager {
    /** A draining worker gets a task only if its notice covers this many mean task times. */
    private static final double DRAIN_SAFETY_FACTOR = 2;

    private final Fleet fleet;
    private final Attempts attempts;
    private final FailureHandler failures;
    private final DeterminismVerifier verifier;
    private final Outbox outbox;
    private Set<StageRun> reservingStages = Set.of();

    public LeaseManager(
            Fleet fleet,
            Attempts attempts,
            FailureHandler failures,
            DeterminismVerifier verifier,
            Outbox outbox) {
        this.fleet = fleet;
        this.attempts = attempts;
        this.failures = failures;
        this.verifier = verifier;
        this.outbox = outbox;
    }

    /** Returns whether {@code worker} should outlive a task of {@code stage} that starts now. */
    public static boolean canFinishTask(WorkerState worker, StageRun stage, long nowMicros) {
        return !worker.isDraining
                || (stage.results.count > 0
                        && nowMicros + DRAIN_SAFETY_FACTOR * stage.results.getMeanTaskMicros()
                                < worker.revocationMicros);
    }

    /** Returns whether {@code worker} is eligible for all tasks of {@code stage} but retries. */
    public boolean acceptsStage(WorkerState worker, StageRun stage) {
        for (StageRun other : reservingStages) {
            if (other.job.getPriority() > stage.job.getPriority() && suitsStage(worker, other)) {
                return false;
            }
        }
        return suitsStage(worker, stage);
    }

    /** Until the next call, the workers that suit {@code stages} accept no lower priority. */
    void reserveWorkers(Set<StageRun> stages) {
        reservingStages = stages;
    }

    private boolean suitsStage(WorkerState worker, StageRun stage) {
        return worker.acceptsTasks()
                && worker.canLoadJob(stage.job)
                && worker.hasRoomForOutput(stage)
                && canFinishTask(worker, stage, outbox.getNowMicros())
                && fleet.mayRunStage(worker, stage)
                && failures.acceptsStage(worker, stage);
    }

    /** Returns whether earlier attempts restrict the workers that are eligible for {@code task}. */
    boolean isRetry(Task task) {
        return task.failures != null || verifier.hasFirstRun(task);
    }

    /** Leases the whole {@code task}. Returns false if {@code worker} is not eligible. */
    boolean tryLease(Task task, WorkerState worker) {
        return tryLease(task, worker, Division.Gap.coverTask(task));
    }

    /** Leases {@code gap} of {@code task}. Returns false if {@code worker} is not eligible. */
    public boolean tryLease(Task task, WorkerState worker, Division.Gap gap) {
        return leaseIfEligible(task, worker, gap, null);
    }

    /** Leases the range of {@code original} again. Returns false if the worker is not eligible. */
    boolean tryDuplicate(Attempt original, WorkerState worker) {
        return leaseIfEligible(original.task, worker, original.createDuplicateGap(), original);
    }

    private boolean leaseIfEligible(
            Task task, WorkerState worker, Division.Gap gap, @Nullable Attempt original) {
        WorkerState originalWorker = original == null ? null : original.worker;
        if (!isEligible(task, worker, originalWorker)
                || !verifier.acceptsWorker(worker, task, other -> isEligible(task, other, null))) {
            return false;
        }
        Attempt attempt = attempts.leaseRange(task, worker, gap);
        if (original != null) {
            original.wasDuplicated = true;
            attempt.wasDuplicated = true;
        }
        return true;
    }

    /** {@code originalWorker} runs the attempt that is to be duplicated, if there is one. */
    private boolean isEligible(
            Task task, WorkerState worker, @Nullable WorkerState originalWorker) {
        return acceptsStage(worker, task.stage)
                && (originalWorker == null
                        || (worker != originalWorker && !worker.isBlockedByOverdueAttempt(task)))
                && failures.acceptsRetry(worker, task, originalWorker);
    }
}
