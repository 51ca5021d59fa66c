package io.spotline.worker.job;

import com.google.common.collect.EvictingQueue;
import io.spotline.protocol.message.Registration;
import java.util.Queue;

/**
 * The slot periods of the latest jobs that this worker has deleted. A recovery can lose a job's end
 * and its last accounting, and the job then continues. Confined to the worker loop.
 */
public final class DeletedJobs {
    /** Bounds a registration. Only the ends since the last write of the decision log are lost. */
    private static final int MAX_JOB_COUNT = 8;

    private final Queue<EndedAttempts> jobAttempts = EvictingQueue.create(MAX_JOB_COUNT);

    /** The attempts that are still running add their periods to {@code attempts} as they end. */
    public void addJob(EndedAttempts attempts) {
        jobAttempts.add(attempts);
    }

    public void describeJobs(Registration.Builder registration) {
        for (EndedAttempts attempts : jobAttempts) {
            attempts.describeSlotPeriods().ifPresent(registration::addDeletedJobSlotPeriods);
        }
    }
}
