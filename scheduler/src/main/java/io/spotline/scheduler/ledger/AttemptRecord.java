package io.spotline.scheduler.ledger;

import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.AttemptReport;
import io.spotline.protocol.message.SlowFetch;
import io.spotline.scheduler.model.Attempt;
import java.util.Locale;

/** The phases of one attempt. It refers to no scheduler state, so it can outlive its job. */
final class AttemptRecord {
    enum Kind {
        FIRST,
        RANGE,
        RETRY,
        DUPLICATE,
        REBUILD
    }

    enum Outcome {
        RUNNING,
        SUCCEEDED,
        FAILED,
        CANCELLED,
        LOST
    }

    final long jobId;
    final int partitionIndex;
    final Kind kind;
    final WorkerSlots.Identity worker;
    final long leaseMicros;
    final PhaseValues phaseMicros = new PhaseValues();
    Outcome outcome = Outcome.RUNNING;
    boolean isPublishing;
    Phase phase;

    /** The time of the latest change of {@link #phase}, and finally that of the attempt's end. */
    long changeMicros;

    private final long attemptId;
    private final long submissionMicros;
    private final int stageIndex;
    private final String branchName;

    // 0 until they happen.
    private long fetchEndMicros;
    private long slotStartMicros;
    private long slotEndMicros;
    private long slowHolderId;
    private long slowRequestMicros;

    AttemptRecord(Attempt attempt, Kind kind, WorkerSlots.Identity worker, long nowMicros) {
        this.kind = kind;
        this.worker = worker;
        attemptId = attempt.id;
        jobId = attempt.task.stage.job.id;
        submissionMicros = attempt.task.stage.job.submittedMicros;
        stageIndex = attempt.task.stage.planIndex;
        branchName = attempt.task.stage.getBranchName();
        partitionIndex = attempt.task.index;
        leaseMicros = nowMicros;
        changeMicros = nowMicros;
        phase = Phase.FETCHING;
    }

    /** Adds the time since the previous call to the current phase, and enters {@code nextPhase}. */
    void enterPhase(Phase nextPhase, long nowMicros) {
        phaseMicros.addValue(phase, nowMicros - changeMicros);
        changeMicros = nowMicros;
        if (fetchEndMicros == 0 && nextPhase != Phase.FETCHING && nextPhase != Phase.LOST_INPUT) {
            fetchEndMicros = nowMicros;
        }
        if (slotStartMicros == 0 && nextPhase == Phase.COMPUTING) {
            slotStartMicros = nowMicros;
        }
        if (phase == Phase.COMPUTING && nextPhase != Phase.COMPUTING) {
            slotEndMicros = nowMicros;
        }
        phase = nextPhase;
    }

    void recordSlowFetch(SlowFetch fetch) {
        slowHolderId = fetch.getHolderId();
        slowRequestMicros = fetch.getRequestMicros();
    }

    AttemptReport.Builder createReport() {
        return AttemptReport.newBuilder()
                .setAttemptId(Identifiers.formatId(attemptId))
                .setStageIndex(stageIndex)
                .setBranchName(branchName)
                .setPartitionIndex(partitionIndex)
                .setKind(formatConstant(kind))
                .setOutcome(formatConstant(outcome))
                .setWorkerId(worker.formattedId())
                .setWorkerAddress(worker.address())
                .setLeaseSeconds(convertTime(leaseMicros))
                .setFetchEndSeconds(convertTime(fetchEndMicros))
                .setSlotStartSeconds(convertTime(slotStartMicros))
                .setSlotEndSeconds(convertTime(slotEndMicros))
                .setEndSeconds(convertTime(changeMicros))
                .setLostInputSeconds(phaseMicros.getValue(Phase.LOST_INPUT) / 1e6)
                .setSlowHolderId(slowHolderId == 0 ? "" : Identifiers.formatId(slowHolderId))
                .setSlowRequestSeconds(slowRequestMicros / 1e6);
    }

    private double convertTime(long timeMicros) {
        return Math.max(0, timeMicros - submissionMicros) / 1e6;
    }

    static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
