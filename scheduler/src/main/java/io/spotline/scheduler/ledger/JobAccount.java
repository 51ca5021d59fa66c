package io.spotline.scheduler.ledger;

import io.spotline.protocol.message.JobBreakdown;
import io.spotline.protocol.message.StageBreakdown;
import io.spotline.protocol.message.TimeBreakdown;
import io.spotline.scheduler.ledger.AttemptRecord.Kind;
import io.spotline.scheduler.ledger.SlotMeter.Usage;
import io.spotline.scheduler.ledger.SlotTimes.Cause;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageRun;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The fleet's time as one job has experienced it. It is updated only when the job's own attempts
 * change, so the passage of time costs nothing per job.
 */
final class JobAccount {
    // These limits bound the job's replicated records, whatever the size of its plan.
    private static final int MAX_RUNNING_STAGE_COUNT = 8;
    private static final int MAX_COMPLETED_STAGE_COUNT = 300;

    /** After this many stages, only those with {@link #MIN_STAGE_FRACTION} are reported. */
    private static final int UNCONDITIONAL_STAGE_COUNT = 100;

    private static final double MIN_STAGE_FRACTION = 0.01;

    final JobRun job;
    final WorkerIncidents incidents = new WorkerIncidents();
    private final SlotMeter meter;
    private final SlotTimes times = new SlotTimes();
    private final Map<StageRun, StageAccount> accountsByStage = new LinkedHashMap<>();
    private final PhaseValues attemptCounts = new PhaseValues();
    private int attemptCount;

    /** The attempts that compute a partition again. */
    private int rebuildingCount;

    private int expectedSlotCount;
    private boolean isObserved;
    private boolean isStalled;
    private Usage reading = Usage.ZERO;
    private long readingMicros;

    JobAccount(JobRun job, SlotMeter meter) {
        this.job = job;
        this.meter = meter;
    }

    /** Starts the account of a job that was submitted to this leader. */
    void startObservation(int slotCount, long nowMicros) {
        resumeObservation(slotCount, nowMicros);
        double submissionSeconds = job.getElapsedSeconds(nowMicros);
        times.addObservedSeconds(submissionSeconds);
        times.addSeconds(Cause.BARRIER, submissionSeconds * slotCount);
    }

    /** Continues from the replicated records. The time since them counts as a leader change. */
    void resumeObservation(int slotCount, long nowMicros) {
        updateTimes(nowMicros);
        isObserved = true;
        JobBreakdown inherited = job.counters.getBreakdown();
        times.addReport(inherited.getTimes());
        expectedSlotCount = Math.max(slotCount, inherited.getTimes().getSlotCount());
        incidents.addReports(inherited.getWorkersList());
        Map<Integer, TimeBreakdown> timesByStageIndex =
                inherited.getStagesList().stream()
                        .collect(
                                Collectors.toMap(
                                        StageBreakdown::getStageIndex, StageBreakdown::getTimes));
        job.history
                .getBreakdown()
                .getStagesList()
                .forEach(completed -> timesByStageIndex.remove(completed.getStageIndex()));
        for (StageRun stage : job.stages.getPlanStages()) {
            TimeBreakdown earlierTimes = timesByStageIndex.get(stage.index);
            if (earlierTimes == null && stage.isResolved() && !stage.isCompleted()) {
                startStage(stage, stage.progress.startMicros);
            } else if (earlierTimes != null) {
                accountsByStage.put(stage, new StageAccount(stage, earlierTimes, times));
                if (stage.isCompleted()) {
                    // It completed after the previous leader's last accounting record.
                    finishStage(stage, stage.progress.endMicros);
                }
            }
        }
    }

    void raiseSlotCount(int slotCount) {
        expectedSlotCount = Math.max(expectedSlotCount, slotCount);
    }

    /** Call when the leader retires workers, whose slots then do not count as absent. */
    void lowerSlotCount(int retiredSlotCount) {
        expectedSlotCount -= retiredSlotCount;
    }

    void updateTimes(long nowMicros) {
        if (nowMicros == readingMicros) {
            return;
        }
        Usage current = meter.getReading(nowMicros);
        if (isObserved) {
            addUsage(current.addMultiple(reading, -1), (nowMicros - readingMicros) / 1e6);
        }
        reading = current;
        readingMicros = nowMicros;
    }

    void updateStall(long nowMicros) {
        if (isStalled == job.stallReason.isEmpty()) {
            updateTimes(nowMicros);
            isStalled = !isStalled;
        }
    }

    private void addUsage(Usage usage, double seconds) {
        long computingCount = attemptCounts.getValue(Phase.COMPUTING);
        times.addObservedSeconds(seconds);
        times.addSeconds(Cause.COMPUTING, (computingCount - rebuildingCount) * seconds);
        times.addSeconds(Cause.REBUILDING, rebuildingCount * seconds);
        times.addSeconds(Cause.OTHER_WORK, usage.computing() / 1e6 - computingCount * seconds);
        if (isStalled) {
            times.addSeconds(Cause.STALLED_COMPUTING, (computingCount - rebuildingCount) * seconds);
            times.addSeconds(
                    Cause.STALLED,
                    (usage.fetching() + usage.output() + usage.lostInput() + usage.idle()) / 1e6);
            return;
        }
        times.addSeconds(Cause.FETCHING, usage.fetching() / 1e6);
        times.addSeconds(Cause.OUTPUT, usage.output() / 1e6);
        times.addSeconds(Cause.LOST_INPUT, usage.lostInput() / 1e6);
        double idleSeconds = usage.idle() / 1e6;
        if (attemptCount == 0) {
            times.addSeconds(Cause.BARRIER, idleSeconds);
        } else if (attemptCounts.getValue(Phase.LOST_INPUT) > 0) {
            times.addSeconds(Cause.LOST_INPUT, idleSeconds);
        } else {
            times.addSeconds(Cause.TAIL, idleSeconds);
            if (attemptCounts.getValue(Phase.FETCHING) > computingCount) {
                times.addSeconds(Cause.TAIL_FETCHING, idleSeconds);
            }
        }
    }

    /** Adds {@code change} to the counts of the current phase of {@code record}. */
    void countAttempt(StageRun stage, AttemptRecord record, int change, long nowMicros) {
        updateTimes(nowMicros);
        attemptCount += change;
        int slotChange = change * stage.demand.coreCount();
        attemptCounts.addValue(record.phase, slotChange);
        if (record.phase == Phase.COMPUTING && record.kind == Kind.REBUILD) {
            rebuildingCount += slotChange;
        } else if (record.phase == Phase.COMPUTING) {
            StageAccount account = findStage(stage);
            if (account != null) {
                account.addComputingCount(slotChange, nowMicros);
            }
        }
    }

    void recordEnd(StageRun stage, AttemptRecord record, long discardedMicros) {
        if (isObserved) {
            times.addSeconds(Cause.DISCARDED, discardedMicros / 1e6);
        }
        StageAccount account = findStage(stage);
        if (account != null) {
            account.recordEnd(record, discardedMicros);
        }
    }

    /** Takes back discarded time of attempts that a returning worker has continued. */
    void retractDiscardedMicros(long micros) {
        times.addSeconds(
                Cause.DISCARDED, -Math.min(micros / 1e6, times.getSeconds(Cause.DISCARDED)));
        long remainingMicros = micros;
        for (StageAccount account : accountsByStage.values()) {
            remainingMicros -= account.retractDiscardedMicros(remainingMicros);
        }
    }

    @Nullable StageAccount findStage(StageRun stage) {
        return accountsByStage.get(stage);
    }

    void startStage(StageRun stage, long startMicros) {
        double startSeconds = job.getElapsedSeconds(startMicros);
        TimeBreakdown emptyTimes =
                TimeBreakdown.newBuilder()
                        .setStartSeconds(startSeconds)
                        .setEndSeconds(startSeconds)
                        .build();
        accountsByStage.put(stage, new StageAccount(stage, emptyTimes, times));
    }

    void finishStage(StageRun stage, long endMicros) {
        StageAccount account = accountsByStage.remove(stage);
        if (account == null) {
            return;
        }
        double endSeconds = job.getElapsedSeconds(endMicros);
        double wallSeconds = endSeconds - account.startSeconds;
        account.recordDelays(incidents, wallSeconds);
        int reportedCount = job.history.getBreakdownOrBuilder().getStagesCount();
        if (reportedCount < UNCONDITIONAL_STAGE_COUNT
                || (reportedCount < MAX_COMPLETED_STAGE_COUNT
                        && wallSeconds >= MIN_STAGE_FRACTION * endSeconds)) {
            StageBreakdown.Builder report =
                    account.createReport(times, expectedSlotCount, endMicros);
            account.addLastAttempts(report);
            StageBreakdown breakdown = report.build();
            job.history.getBreakdownBuilder().addStages(breakdown);
            job.unproposedHistory.getBreakdownBuilder().addStages(breakdown);
        }
    }

    /** Returns the breakdown with the oldest running stages, and without completed ones. */
    JobBreakdown.Builder createReport(long nowMicros) {
        updateTimes(nowMicros);
        JobBreakdown.Builder report =
                JobBreakdown.newBuilder()
                        .setTimes(
                                times.createReport(
                                        0, job.getElapsedSeconds(nowMicros), expectedSlotCount))
                        .addAllWorkers(incidents.createReports());
        accountsByStage.values().stream()
                .limit(MAX_RUNNING_STAGE_COUNT)
                .forEach(
                        account ->
                                report.addStages(
                                        account.createReport(times, expectedSlotCount, nowMicros)));
        return report;
    }
}
