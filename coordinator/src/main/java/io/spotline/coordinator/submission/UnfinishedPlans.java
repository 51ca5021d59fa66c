package io.spotline.coordinator.submission;

import io.spotline.plan.GraphSources;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.RecordOutcome;
import io.spotline.protocol.message.Source;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Limits the sum of the plans of unfinished jobs, which every coordinator, snapshot and full entry
 * of the decision log holds. See journal/bugs/queued-plans-exhaust-the-heap.md. Thread-safe.
 */
public final class UnfinishedPlans {
    /** A plan takes about four times its counted size on the leader's heap. */
    private static final long MAX_TOTAL_BYTES = 192 << 20;

    /** Large plans leave room for the small jobs of other users. */
    private static final long SMALL_PLAN_RESERVE_BYTES = 64 << 20;

    private static final long MAX_SMALL_PLAN_BYTES = 1 << 20;

    // The leader creates the stages and splits outside branches for each job at once.
    private static final int STAGE_BYTES = 1000;
    private static final int SPLIT_BYTES = 100;

    // Small messages take more heap for each encoded byte.
    private static final int BRANCH_BYTES = 100;
    private static final int RANGE_TASK_BYTES = 10;

    /** Commits one submission, and returns once the state has it. */
    @FunctionalInterface
    public interface Commit {
        RecordOutcome commitSubmission() throws IOException, InterruptedException;
    }

    private final Supplier<List<JobSubmitted>> listUnfinishedSubmissions;
    private final ReentrantLock largePlanLock = new ReentrantLock();
    private Map<Long, Long> bytesByJobId = Map.of();

    public UnfinishedPlans(Supplier<List<JobSubmitted>> listUnfinishedSubmissions) {
        this.listUnfinishedSubmissions = listUnfinishedSubmissions;
    }

    /**
     * Calls {@code commit} if {@code submission} fits, or if no job is unfinished. Large plans are
     * committed one at a time, so that each check includes the earlier ones.
     */
    public RecordOutcome admitSubmission(JobSubmitted submission, Commit commit)
            throws IOException, InterruptedException {
        long planBytes = measurePlan(submission);
        if (planBytes <= MAX_SMALL_PLAN_BYTES) {
            checkTotal(planBytes, MAX_TOTAL_BYTES + SMALL_PLAN_RESERVE_BYTES);
            return commit.commitSubmission();
        }
        largePlanLock.lockInterruptibly();
        try {
            checkTotal(planBytes, MAX_TOTAL_BYTES);
            return commit.commitSubmission();
        } finally {
            largePlanLock.unlock();
        }
    }

    private synchronized void checkTotal(long planBytes, long limitBytes)
            throws RequestRefusedException {
        Map<Long, Long> currentBytesByJobId = new HashMap<>();
        for (JobSubmitted job : listUnfinishedSubmissions.get()) {
            long jobId = job.getDefinition().getJobId();
            Long knownBytes = bytesByJobId.get(jobId);
            currentBytesByJobId.put(jobId, knownBytes == null ? measurePlan(job) : knownBytes);
        }
        bytesByJobId = currentBytesByJobId;
        long otherBytes = bytesByJobId.values().stream().mapToLong(Long::longValue).sum();
        if (otherBytes > 0 && otherBytes + planBytes > limitBytes) {
            throw ErrorCode.LIMIT_EXCEEDED.createException(
                    "the plan counts as %d bytes, and those of the %d unfinished jobs as %d, which together exceed the limit of %d; submit it when one of them has ended, or cancel one"
                            .formatted(planBytes, bytesByJobId.size(), otherBytes, limitBytes));
        }
    }

    private static long measurePlan(JobSubmitted submission) {
        return submission.getSerializedSize()
                + (long) STAGE_BYTES * submission.getGraph().getStagesCount()
                + (long) BRANCH_BYTES * submission.getGraph().getBranchesCount()
                + RANGE_TASK_BYTES
                        * GraphSources.streamSources(submission.getGraph())
                                .mapToLong(Source::getTasksCount)
                                .sum()
                + SPLIT_BYTES * PlanLimits.countSharedSplits(submission.getGraph());
    }
}
