package io.spotline.scheduler.ledger;

import io.spotline.protocol.message.AttemptPage;
import io.spotline.protocol.message.JobBreakdown;
import io.spotline.protocol.message.SlowFetch;
import io.spotline.protocol.message.StageBreakdown;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.ledger.AttemptRecord.Kind;
import io.spotline.scheduler.ledger.AttemptRecord.Outcome;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Attributes every slot-second to a cause, and keeps the phases of recent attempts. Each hook of an
 * attempt takes constant time.
 *
 * <p>A job's totals are replicated in its counters, and each completed stage in its history. The
 * list of all attempts is soft state of one leader.
 */
public final class TimeLedger implements JobListener {
    /** An attempt takes about 200 bytes. */
    private static final int MAX_LOGGED_ATTEMPT_COUNT = 300_000;

    private static final int PAGE_SIZE = 5000;

    private record RunningAttempt(AttemptRecord record, JobAccount account, WorkerSlots slots) {}

    private final Fleet fleet;
    private final Outbox outbox;
    private final SlotMeter meter = new SlotMeter();
    private final AttemptLog log = new AttemptLog(MAX_LOGGED_ATTEMPT_COUNT, PAGE_SIZE);
    private final Map<JobRun, JobAccount> accountsByJob = new LinkedHashMap<>();
    private final Map<WorkerState, WorkerSlots> slotsByWorker = new LinkedHashMap<>();

    /** Never iterated, because its order is not deterministic. */
    private final Map<Attempt, RunningAttempt> runningAttempts = new HashMap<>();

    /** The slots of the workers that are not draining. */
    private int fleetSlotCount;

    private boolean isObserving;

    public TimeLedger(Fleet fleet, Outbox outbox) {
        this.fleet = fleet;
        this.outbox = outbox;
    }

    /** Call at the start of this leader's tenure. */
    public void startLog() {
        log.startLog(outbox.getNowMicros());
    }

    /** Call once the previous leader's workers are no longer awaited. Idempotent. */
    public void startObservation() {
        if (isObserving) {
            return;
        }
        isObserving = true;
        long nowMicros = outbox.getNowMicros();
        updateWorkers();
        for (JobAccount account : accountsByJob.values()) {
            account.resumeObservation(fleetSlotCount, nowMicros);
            for (StageRun stage : account.job.runningStages) {
                StageAccount stageAccount = account.findStage(stage);
                for (Attempt attempt : stage.attempts) {
                    AttemptRecord record = getRunningAttempt(attempt).record();
                    if (stageAccount != null
                            && record.phase == Phase.COMPUTING
                            && record.kind != Kind.REBUILD) {
                        stageAccount.addComputingCount(stage.demand.coreCount(), nowMicros);
                    }
                }
            }
        }
    }

    @Override
    public void addJob(JobRun job) {
        JobAccount account = new JobAccount(job, meter);
        accountsByJob.put(job, account);
        if (isObserving) {
            account.startObservation(fleetSlotCount, outbox.getNowMicros());
        }
    }

    @Override
    public void removeJob(JobRun job) {
        accountsByJob.remove(job);
    }

    /** Call after the stall reason of {@code job} has been updated. */
    public void updateStall(JobRun job) {
        Objects.requireNonNull(accountsByJob.get(job)).updateStall(outbox.getNowMicros());
    }

    /** Call when {@code micros} of slot time that counted as lost have turned out to be used. */
    public void retractDiscardedMicros(JobRun job, long micros) {
        Objects.requireNonNull(accountsByJob.get(job)).retractDiscardedMicros(micros);
    }

    /** Call after {@code stage} has been resolved or completed. */
    public void updateStage(StageRun stage) {
        JobAccount account = accountsByJob.get(stage.job);
        // The stages of branches overlap, so only the job has a breakdown of their time.
        if (account == null || !isObserving || stage.branch != null) {
            return;
        }
        long nowMicros = outbox.getNowMicros();
        account.updateTimes(nowMicros);
        if (stage.isCompleted()) {
            account.finishStage(stage, nowMicros);
        } else {
            account.startStage(stage, nowMicros);
        }
    }

    /** Observes which workers have joined, have left, or have ceased to accept tasks. */
    public void updateWorkers() {
        long nowMicros = outbox.getNowMicros();
        fleetSlotCount = 0;
        int retiredSlotCount = 0;
        for (WorkerSlots slots : slotsByWorker.values()) {
            WorkerState worker = slots.worker;
            if (slots.hasAvailabilityChanged()) {
                slots.updateUsage(meter, nowMicros);
            }
            retiredSlotCount += worker.isRetiring && !slots.isRetiring ? worker.slotCount : 0;
            slots.isRetiring = worker.isRetiring;
            fleetSlotCount += worker.isRegistered && !worker.isDraining ? worker.slotCount : 0;
        }
        if (slotsByWorker.size() != fleet.getWorkerCount()) {
            slotsByWorker.keySet().removeIf(worker -> !worker.isRegistered);
        }
        for (JobAccount account : accountsByJob.values()) {
            account.lowerSlotCount(retiredSlotCount);
            account.raiseSlotCount(fleetSlotCount);
        }
    }

    /** Call when {@code worker} has registered. {@link #updateWorkers} observes the rest. */
    public void addWorker(WorkerState worker) {
        slotsByWorker.put(worker, new WorkerSlots(worker));
    }

    /** Notes in the report of {@code job} that the leader has judged {@code worker} faulty. */
    public void recordVerdict(JobRun job, WorkerState worker, String verdict) {
        Objects.requireNonNull(accountsByJob.get(job))
                .incidents
                .recordVerdict(
                        getSlots(worker).identity,
                        verdict,
                        job.getElapsedSeconds(outbox.getNowMicros()));
    }

    /** Call after {@code attempt} has been added to its task. */
    public void addAttempt(Attempt attempt) {
        StageRun stage = attempt.task.stage;
        JobAccount account = Objects.requireNonNull(accountsByJob.get(stage.job));
        WorkerSlots slots = getSlots(attempt.worker);
        StageAccount stageAccount = account.findStage(stage);
        AttemptRecord record =
                new AttemptRecord(
                        attempt,
                        classifyAttempt(attempt, stageAccount),
                        slots.identity,
                        outbox.getNowMicros());
        if (stageAccount != null) {
            stageAccount.recordLease(record);
        }
        RunningAttempt running = new RunningAttempt(record, account, slots);
        runningAttempts.put(attempt, running);
        record.enterPhase(findPhase(attempt, running), outbox.getNowMicros());
        countAttempt(attempt, running, 1);
        slots.updateUsage(meter, outbox.getNowMicros());
    }

    private static Kind classifyAttempt(Attempt attempt, @Nullable StageAccount stageAccount) {
        if (attempt.task.partition.hasResult) {
            return Kind.REBUILD;
        }
        for (Attempt other : attempt.task.attempts) {
            if (other != attempt && other.range.getFirst() == attempt.range.getFirst()) {
                return Kind.DUPLICATE;
            }
        }
        if (attempt.extracts.isEmpty()
                && stageAccount != null
                && stageAccount.wasInterrupted(attempt.task.index)) {
            return Kind.RETRY;
        }
        return attempt.isPartial() ? Kind.RANGE : Kind.FIRST;
    }

    /** Call after a change that {@link Phase#findPhase} may depend on. Ignores other changes. */
    public void updatePhase(Attempt attempt) {
        RunningAttempt running = runningAttempts.get(attempt);
        if (running == null) {
            return;
        }
        Phase phase = findPhase(attempt, running);
        if (phase != running.record().phase) {
            countAttempt(attempt, running, -1);
            running.record().enterPhase(phase, outbox.getNowMicros());
            countAttempt(attempt, running, 1);
            updateSlots(running.slots());
        }
    }

    private static Phase findPhase(Attempt attempt, RunningAttempt running) {
        Phase phase = running.record().isPublishing ? Phase.OUTPUT : Phase.findPhase(attempt);
        // A worker can report a start before the end of the slot's previous attempt, and a new
        // leader assumes that all attempts with inputs have started.
        if (phase == Phase.COMPUTING
                && running.record().phase != Phase.COMPUTING
                && !running.slots().hasFreeSlot()) {
            running.slots().hasDeferredStart = true;
            return Phase.QUEUED;
        }
        return phase;
    }

    /** Call before {@code attempt} is changed for its removal. */
    public void removeAttempt(Attempt attempt) {
        RunningAttempt running = runningAttempts.remove(attempt);
        if (running == null) {
            return;
        }
        long nowMicros = outbox.getNowMicros();
        AttemptRecord record = running.record();
        countAttempt(attempt, running, -1);
        record.enterPhase(record.phase, nowMicros);
        if (record.outcome == Outcome.RUNNING) {
            record.outcome = attempt.worker.isRegistered ? Outcome.CANCELLED : Outcome.LOST;
        }
        // Slot time that a stored piece accounts for is not discarded.
        long discardedMicros =
                record.outcome == Outcome.SUCCEEDED || record.kind == Kind.REBUILD
                        ? 0
                        : Math.min(
                                attempt.getSlotMicros(nowMicros),
                                record.phaseMicros.getValue(Phase.COMPUTING));
        running.account()
                .recordEnd(
                        attempt.task.stage,
                        record,
                        attempt.task.stage.demand.coreCount() * discardedMicros);
        log.addRecord(record);
        updateSlots(running.slots());
    }

    private void countAttempt(Attempt attempt, RunningAttempt running, int change) {
        running.account()
                .countAttempt(attempt.task.stage, running.record(), change, outbox.getNowMicros());
        running.slots()
                .attemptCounts
                .addValue(
                        running.record().phase,
                        (long) change * attempt.task.stage.demand.coreCount());
    }

    private void updateSlots(WorkerSlots slots) {
        slots.updateUsage(meter, outbox.getNowMicros());
        if (slots.hasDeferredStart && slots.hasFreeSlot()) {
            slots.hasDeferredStart = false;
            slots.worker.attemptsById.values().forEach(this::updatePhase);
        }
    }

    /** Call before the scheduler applies {@code event}. */
    public void observeEvent(WorkerState worker, WorkerEvent event) {
        switch (event.getEventCase()) {
            case TASK_SUCCEEDED ->
                    setOutcome(worker, event.getTaskSucceeded().getAttemptId(), Outcome.SUCCEEDED);
            case TASK_FAILED ->
                    setOutcome(worker, event.getTaskFailed().getAttemptId(), Outcome.FAILED);
            case PUBLISHING_ATTEMPT_ID -> {
                Attempt attempt = worker.attemptsById.get(event.getPublishingAttemptId());
                if (attempt != null) {
                    getRunningAttempt(attempt).record().isPublishing = true;
                    updatePhase(attempt);
                }
            }
            case SLOW_FETCH -> recordSlowFetch(worker, event.getSlowFetch());
            case PEER_UNREACHABLE -> {
                WorkerState peer = fleet.findWorker(event.getPeerUnreachable().getWorkerId());
                if (peer != null) {
                    WorkerSlots.Identity identity = getSlots(peer).identity;
                    accountsByJob
                            .values()
                            .forEach(account -> account.incidents.recordUnreachability(identity));
                }
            }
            default -> {}
        }
    }

    private void setOutcome(WorkerState worker, long attemptId, Outcome outcome) {
        Attempt attempt = worker.attemptsById.get(attemptId);
        if (attempt != null) {
            getRunningAttempt(attempt).record().outcome = outcome;
        }
    }

    private void recordSlowFetch(WorkerState reader, SlowFetch fetch) {
        Attempt attempt = reader.attemptsById.get(fetch.getAttemptId());
        if (attempt == null) {
            return;
        }
        RunningAttempt running = getRunningAttempt(attempt);
        running.record().recordSlowFetch(fetch);
        WorkerState holder = fleet.findWorker(fetch.getHolderId());
        if (holder != null) {
            running.account()
                    .incidents
                    .recordSlowRequest(getSlots(holder).identity, fetch.getRequestMicros() / 1e6);
        }
    }

    private RunningAttempt getRunningAttempt(Attempt attempt) {
        return Objects.requireNonNull(runningAttempts.get(attempt));
    }

    private WorkerSlots getSlots(WorkerState worker) {
        return slotsByWorker.computeIfAbsent(worker, WorkerSlots::new);
    }

    /** Stores what the next leader needs in the counters of {@code job}. */
    public void updateCounters(JobRun job) {
        JobAccount account = accountsByJob.get(job);
        if (account != null && isObserving) {
            job.counters.setBreakdown(account.createReport(outbox.getNowMicros()));
        }
    }

    /** Returns the completed stages, and the running ones with their oldest attempts. */
    public JobBreakdown createBreakdown(JobRun job) {
        updateCounters(job);
        JobBreakdown.Builder current = job.counters.getBreakdown().toBuilder();
        JobAccount account = accountsByJob.get(job);
        JobBreakdown.Builder result =
                current.clone()
                        .clearStages()
                        .addAllStages(job.history.getBreakdownOrBuilder().getStagesList());
        for (StageBreakdown.Builder report : current.getStagesBuilderList()) {
            StageRun stage = job.stages.get(report.getStageIndex());
            StageAccount stageAccount = account == null ? null : account.findStage(stage);
            if (stageAccount != null) {
                stage.attempts.stream()
                        .limit(StageAccount.LAST_ATTEMPT_COUNT)
                        .map(attempt -> getRunningAttempt(attempt).record())
                        .forEach(
                                record -> {
                                    record.enterPhase(record.phase, outbox.getNowMicros());
                                    report.addLastAttempts(stageAccount.explainAttempt(record));
                                });
            }
            if (!stage.isCompleted()) {
                result.addStages(report);
            }
        }
        return result.build();
    }

    /** Lists the attempts of a job that ended at {@code startMicros} or later. */
    public AttemptPage listAttempts(long jobId, long startMicros) {
        // Further attempts of a running job can end in the current microsecond.
        boolean isRunning = accountsByJob.keySet().stream().anyMatch(job -> job.id == jobId);
        return log.createPage(jobId, startMicros, outbox.getNowMicros() + (isRunning ? 0 : 1));
    }
}
