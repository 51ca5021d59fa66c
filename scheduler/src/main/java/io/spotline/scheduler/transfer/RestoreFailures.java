package io.spotline.scheduler.transfer;

import io.spotline.protocol.message.ObjectFault;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;

/** Makes failed restores a reason for a stall, and bounds the retries of an unreadable object. */
final class RestoreFailures {
    private static final long REFUSAL_TIMEOUT_MICROS = 30_000_000;

    /** Internal errors are usually transient, but a damaged disk block causes them permanently. */
    private static final long INTERNAL_ERROR_TIMEOUT_MICROS = 600_000_000;

    private RestoreFailures() {}

    /**
     * Returns the outcome of {@code result}, or that of a corrupt object if the store has failed
     * every restore of {@code file} with an {@link ObjectFault} for that fault's timeout.
     */
    static TransferOutcome reviewRestore(Partition file, TransferFinished result, Outbox outbox) {
        JobRun job = file.stage.job;
        ObjectFault fault = result.getObjectFault();
        if (fault == ObjectFault.OBJECT_FAULT_NONE) {
            job.unreadableMicrosByFile.remove(file);
        }
        if (result.getOutcome() != TransferOutcome.TRANSFER_OUTCOME_FAILED) {
            return result.getOutcome();
        }
        String message = "the restore of " + file.task + " failed: " + result.getErrorMessage();
        if (job.progressClock.getFailureCount() == 0) {
            outbox.logMessage(job.id, message);
        }
        job.progressClock.recordFailure(message);
        long nowMicros = outbox.getNowMicros();
        long timeoutMicros =
                fault == ObjectFault.OBJECT_FAULT_REFUSED
                        ? REFUSAL_TIMEOUT_MICROS
                        : INTERNAL_ERROR_TIMEOUT_MICROS;
        if (fault == ObjectFault.OBJECT_FAULT_NONE
                || nowMicros - job.unreadableMicrosByFile.computeIfAbsent(file, _ -> nowMicros)
                        < timeoutMicros) {
            return result.getOutcome();
        }
        job.unreadableMicrosByFile.remove(file);
        return TransferOutcome.TRANSFER_OUTCOME_SOURCE_INVALID;
    }
}
