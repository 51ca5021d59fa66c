package io.spotline.scheduler.transfer;

import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.Partition;

/** Makes failed restores a reason for a stall, and bounds the retries of an unreadable object. */
final class RestoreFailures {
    private static final long UNREADABLE_TIMEOUT_MICROS = 30_000_000;

    private RestoreFailures() {}

    /**
     * Returns the outcome of {@code result}, or that of a corrupt object if the store has refused
     * only the object of {@code file} for {@link #UNREADABLE_TIMEOUT_MICROS}.
     */
    static TransferOutcome reviewRestore(Partition file, TransferFinished result, Outbox outbox) {
        JobRun job = file.stage.job;
        if (result.getOutcome() != TransferOutcome.TRANSFER_OUTCOME_FAILED) {
            job.unreadableMicrosByFile.remove(file);
            return result.getOutcome();
        }
        String message = "the restore of " + file.task + " failed: " + result.getErrorMessage();
        if (job.progressClock.getFailureCount() == 0) {
            outbox.logMessage(job.id, message);
        }
        job.progressClock.recordFailure(message);
        long nowMicros = outbox.getNowMicros();
        if (!result.getIsObjectUnreadable()
                || nowMicros - job.unreadableMicrosByFile.computeIfAbsent(file, _ -> nowMicros)
                        < UNREADABLE_TIMEOUT_MICROS) {
            return result.getOutcome();
        }
        job.unreadableMicrosByFile.remove(file);
        return TransferOutcome.TRANSFER_OUTCOME_SOURCE_INVALID;
    }
}
