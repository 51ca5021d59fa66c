package io.spotline.scheduler.ledger;

import io.spotline.protocol.message.AttemptReport;
import io.spotline.protocol.message.StageBreakdown;
import io.spotline.protocol.message.TimeBreakdown;
import io.spotline.scheduler.ledger.AttemptRecord.Kind;
import io.spotline.scheduler.ledger.AttemptRecord.Outcome;
import io.spotline.scheduler.ledger.SlotTimes.Cause;
import io.spotline.scheduler.model.StageRun;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;

/** The time of one stage that has started and not completed, and its latest attempts. */
final class StageAccount {
    static final int LAST_ATTEMPT_COUNT = 5;

    /** A smaller delay is not attributed to a worker. */
    private static final double MIN_DELAY_SECONDS = 0.5;

    private static final double MIN_DELAY_FRACTION = 0.05;

    /** {@code gapMicros} is the time since the stage's previous result, or 0 without one. */
    private record EndedAttempt(AttemptRecord record, long gapMicros) {}

    final StageRun stage;
    final double startSeconds;

    /** The job's times at the stage's start. */
    private final SlotTimes baseline = new SlotTimes();

    private final SlotTimes inheritedTimes = new SlotTimes();
    private final Deque<EndedAttempt> lastAttempts = new ArrayDeque<>();
    private final BitSet interruptedTasks = new BitSet();
    private final PhaseValues succeededPhaseMicros = new PhaseValues();
    private final PhaseValues firstAttemptPhaseMicros = new PhaseValues();
    private int succeededCount;
    private int firstAttemptCount;
    private long lastResultMicros;
    private long lastFirstLeaseMicros;
    private int computingCount;
    private long computingMicros;
    private long countChangeMicros;
    private long discardedMicros;

    StageAccount(StageRun stage, TimeBreakdown earlierTimes, SlotTimes jobTimes) {
        this.stage = stage;
        startSeconds = earlierTimes.getStartSeconds();
        inheritedTimes.addReport(earlierTimes);
        baseline.addMultiple(jobTimes, 1);
    }

    boolean wasInterrupted(int partitionIndex) {
        return interruptedTasks.get(partitionIndex);
    }

    void recordLease(AttemptRecord record) {
        if (record.kind == Kind.FIRST) {
            lastFirstLeaseMicros = record.leaseMicros;
        }
    }

    void addComputingCount(int change, long nowMicros) {
        computingMicros += computingCount * (nowMicros - countChangeMicros);
        countChangeMicros = nowMicros;
        computingCount += change;
    }

    void recordEnd(AttemptRecord record, long discardedSlotMicros) {
        discardedMicros += discardedSlotMicros;
        long gapMicros = 0;
        if (record.outcome == Outcome.SUCCEEDED) {
            gapMicros = succeededCount == 0 ? 0 : record.changeMicros - lastResultMicros;
            lastResultMicros = record.changeMicros;
            succeededCount++;
            succeededPhaseMicros.addValues(record.phaseMicros);
            if (record.kind == Kind.FIRST) {
                firstAttemptCount++;
                firstAttemptPhaseMicros.addValues(record.phaseMicros);
            }
        } else {
            interruptedTasks.set(record.partitionIndex);
        }
        lastAttempts.addFirst(new EndedAttempt(record, gapMicros));
        if (lastAttempts.size() > LAST_ATTEMPT_COUNT) {
            lastAttempts.removeLast();
        }
    }

    /** Returns the part of {@code maxMicros} that this stage had discarded. */
    long retractDiscardedMicros(long maxMicros) {
        long micros = Math.min(maxMicros, discardedMicros);
        discardedMicros -= micros;
        return micros;
    }

    StageBreakdown.Builder createReport(SlotTimes jobTimes, int slotCount, long nowMicros) {
        addComputingCount(0, nowMicros);
        SlotTimes times = new SlotTimes().addMultiple(jobTimes, 1).addMultiple(baseline, -1);
        double otherStageSeconds = times.getSeconds(Cause.COMPUTING) - computingMicros / 1e6;
        times.addSeconds(Cause.COMPUTING, -otherStageSeconds);
        times.addSeconds(Cause.OTHER_WORK, otherStageSeconds);
        times.addSeconds(
                Cause.DISCARDED, discardedMicros / 1e6 - times.getSeconds(Cause.DISCARDED));
        double endSeconds = stage.job.getElapsedSeconds(nowMicros);
        return StageBreakdown.newBuilder()
                .setStageIndex(stage.index)
                .setTimes(
                        times.addMultiple(inheritedTimes, 1)
                                .createReport(startSeconds, endSeconds, slotCount));
    }

    void addLastAttempts(StageBreakdown.Builder report) {
        lastAttempts.forEach(ended -> report.addLastAttempts(explainAttempt(ended.record())));
    }

    /** Attributes the waits for the stage's last results to the workers that produced them. */
    void recordDelays(WorkerIncidents incidents, double wallSeconds) {
        // With few results, a long interval between two of them is normal.
        if (succeededCount <= LAST_ATTEMPT_COUNT) {
            return;
        }
        for (EndedAttempt ended : lastAttempts) {
            double gapSeconds = ended.gapMicros() / 1e6;
            if (gapSeconds >= Math.max(MIN_DELAY_SECONDS, MIN_DELAY_FRACTION * wallSeconds)) {
                incidents.recordStageDelay(ended.record().worker, gapSeconds);
            }
        }
    }

    /** Names the phase that most exceeds the mean of the stage's successful attempts. */
    AttemptReport.Builder explainAttempt(AttemptRecord record) {
        AttemptReport.Builder report = record.createReport();
        if (record.kind != Kind.FIRST && lastFirstLeaseMicros != 0) {
            proposeDelay(report, "late_lease", record.leaseMicros - lastFirstLeaseMicros);
        }
        // Released ranges are short, and would make every first attempt seem slow.
        boolean isFirst = record.kind == Kind.FIRST && firstAttemptCount > 0;
        PhaseValues totalMicros = isFirst ? firstAttemptPhaseMicros : succeededPhaseMicros;
        int attemptCount = isFirst ? firstAttemptCount : Math.max(1, succeededCount);
        for (Phase phase : Phase.values()) {
            proposeDelay(
                    report,
                    AttemptRecord.formatConstant(phase),
                    record.phaseMicros.getValue(phase)
                            - totalMicros.getValue(phase) / attemptCount);
        }
        return report;
    }

    private static void proposeDelay(AttemptReport.Builder report, String cause, long micros) {
        if (micros / 1e6 > report.getDelaySeconds()) {
            report.setDelayCause(cause).setDelaySeconds(micros / 1e6);
        }
    }
}
