package io.spotline.scheduler.report;

import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.SlotPeriods;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.StageRun;

/**
 * One job's compute time while a new leader awaits the workers. The time in the last accounting
 * record that no registration claims was spent on the absent workers.
 */
final class InheritedCompute {
    private final JobRun job;

    /** The last accounting record. Only its provisional compute time changes. */
    private final MetadataRecord.Builder record;

    /** Negative if stages have completed after the record, until their workers register. */
    private double unclaimedSeconds;

    InheritedCompute(JobRun job, MetadataRecord accounting, long nowMicros) {
        this.job = job;
        record = accounting.toBuilder().setAccountedMicros(job.inheritedBillingMicros);
        unclaimedSeconds =
                accounting.getAccounting().getComputeSeconds()
                        - job.sumKnownComputeSeconds(nowMicros);
    }

    /** {@code adoptedSeconds} is what {@code registration} has added to the job's known time. */
    void claimSeconds(double adoptedSeconds, Registration registration, long nowMicros) {
        unclaimedSeconds -= adoptedSeconds - sumUnaccountedMicros(registration, nowMicros) / 1e6;
    }

    /** Returns the slot time that the worker has spent on the job since the record. */
    private long sumUnaccountedMicros(Registration registration, long nowMicros) {
        long recordAgeMicros = nowMicros - record.getAccountedMicros();
        long micros = 0;
        for (RunningTask task : registration.getTasksList()) {
            if (task.getKey().getJobId() == job.id
                    && !task.getIsPublishing()
                    && !task.getAwaitsPieces()) {
                micros +=
                        getCoreCount(task.getKey().getStageIndex())
                                * Math.max(0, Math.min(recordAgeMicros, task.getSlotMicros()));
            }
        }
        for (SlotPeriods periods : registration.getSlotPeriodsList()) {
            if (periods.getJobId() != job.id) {
                continue;
            }
            for (int index = 0; index < periods.getSlotMicrosCount(); index++) {
                long endMicros = recordAgeMicros - periods.getAgeMicros(index);
                micros +=
                        getCoreCount(periods.getStageIndexes(index))
                                * Math.max(0, Math.min(endMicros, periods.getSlotMicros(index)));
            }
        }
        return micros;
    }

    private int getCoreCount(int stageIndex) {
        StageRun stage = job.findStage(stageIndex);
        return stage == null ? 0 : stage.demand.coreCount();
    }

    /** The counters stay as they were, so the next leader bills all workers from the same time. */
    void proposeProvisionalTime(Outbox outbox) {
        double seconds = sumProvisionalSeconds(outbox.getNowMicros());
        if (seconds > record.getProvisionalComputeSeconds()) {
            outbox.proposeRecord(job.id, record.setProvisionalComputeSeconds(seconds));
        }
    }

    /** Returns the job's compute time if no further worker registers. */
    double sumProvisionalSeconds(long nowMicros) {
        return Math.max(
                record.getProvisionalComputeSeconds(),
                job.sumKnownComputeSeconds(nowMicros) + Math.max(0, unclaimedSeconds));
    }
}
