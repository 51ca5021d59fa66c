package io.spotline.scheduler.accounting;

import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Registration;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;

/**
 * One job's compute time while a new leader awaits the workers. The time in the last accounting
 * record that no registration claims was spent on the absent workers, or on results that were
 * deleted after lost records.
 */
final class InheritedCompute {
    private final JobRun job;

    /** The last accounting record. Only its provisional compute time changes. */
    private final MetadataRecord.Builder record;

    private final double inheritedProvisionalSeconds;

    /** Negative if stages have completed after the record, until their workers register. */
    private double unclaimedSeconds;

    InheritedCompute(JobRun job, MetadataRecord accounting, long nowMicros) {
        this.job = job;
        record = accounting.toBuilder().setAccountedMicros(job.inheritedBillingMicros);
        inheritedProvisionalSeconds = accounting.getProvisionalComputeSeconds();
        unclaimedSeconds =
                accounting.getAccounting().getComputeSeconds()
                        + accounting.getUnconfirmedComputeSeconds()
                        - job.sumKnownComputeSeconds(nowMicros);
    }

    /** Returns what the workers have shown to a leader that did not finish its takeover, or 0. */
    double getInheritedProvisionalSeconds() {
        return inheritedProvisionalSeconds;
    }

    /** {@code adoptedSeconds} is what {@code registration} has added to the job's known time. */
    void claimSeconds(double adoptedSeconds, Registration registration, long nowMicros) {
        long unaccountedMicros =
                new SlotTimes(job, registration)
                        .sumRecentMicros(nowMicros - record.getAccountedMicros());
        unclaimedSeconds -= adoptedSeconds - unaccountedMicros / 1e6;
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
