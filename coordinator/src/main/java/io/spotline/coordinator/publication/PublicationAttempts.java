package io.spotline.coordinator.publication;

import static io.spotline.protocol.message.PublicationState.PUBLICATION_STATE_DENIED;
import static io.spotline.protocol.message.PublicationState.PUBLICATION_STATE_REFUSED;
import static io.spotline.protocol.message.PublicationState.PUBLICATION_STATE_STARTED;
import static io.spotline.protocol.message.PublicationState.PUBLICATION_STATE_UNSPECIFIED;

import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.tenure.Futures;
import io.spotline.protocol.message.CommitDecided;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.protocol.message.PublicationState;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.output.AttemptFiles;
import io.spotline.storage.output.OutputPublisher;
import io.spotline.storage.output.PublicationGuard;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Replicates whether the output of a decided commit may have been visible. Each attempt at the
 * atomic step is first in the decision log, so every successor and recovered group knows of it.
 */
final class PublicationAttempts implements PublicationGuard {
    private static final Duration INITIAL_LOG_TIMEOUT = Duration.ofSeconds(10);

    private final PublishingTenure leader;
    private final OutputPublisher publisher;
    private final OutputCommit commit;
    private final CommitDecided decision;
    private final AttemptFiles attemptFiles;
    private volatile PublicationState stateAfterRefusal = PUBLICATION_STATE_STARTED;
    private volatile Duration logTimeout = INITIAL_LOG_TIMEOUT;
    private volatile boolean isRefused;
    private volatile boolean wasRefusedBeforeAttempt;
    private volatile boolean hasAttempted;
    private volatile boolean hasVerifiedParts;
    private boolean isFirstCall = true;

    PublicationAttempts(
            PublishingTenure leader,
            OutputCommit commit,
            CommitDecided decision,
            AttemptFiles attemptFiles) {
        this.leader = leader;
        publisher = new OutputPublisher(attemptFiles);
        this.commit = commit;
        this.decision = decision;
        this.attemptFiles = attemptFiles;
    }

    /**
     * Finds damage before an attempt is recorded. The first attempt of the leader that has verified
     * the parts for the decision needs only the check in {@link #beginAttempt}.
     */
    void verifyUnlessJustDecided() throws IOException {
        boolean isJustDecided = isFirstCall && attemptFiles.hasVerifiedObjects();
        isFirstCall = false;
        if (!isJustDecided) {
            verifyParts();
        }
    }

    private void verifyParts() throws IOException {
        hasVerifiedParts = publisher.verifyPendingParts(commit, decision.getStagingName());
    }

    @Override
    public boolean hasVerifiedParts() {
        return hasVerifiedParts;
    }

    @Override
    public boolean isUnpublished() {
        return hasUnpublishedCommit(leader, commit.jobId());
    }

    @Override
    public boolean wasRefused() {
        return isRefused || (isUnpublished() && getState() != PUBLICATION_STATE_UNSPECIFIED);
    }

    @Override
    public void beginAttempt() throws IOException {
        PublicationState state = getState();
        stateAfterRefusal =
                state == PUBLICATION_STATE_UNSPECIFIED ? PUBLICATION_STATE_REFUSED : state;
        wasRefusedBeforeAttempt = isRefused;
        commitState(PUBLICATION_STATE_STARTED);
        try {
            awaitLoggedAttempt();
            // An outage can have delayed that write.
            verifyParts();
        } catch (IOException e) {
            abortAttempt();
            throw e;
        } catch (InterruptedException _) {
            throw restoreInterrupt();
        }
        if (!leader.getState().isJobUnfinished(commit.jobId())) {
            throw new IOException("the job has ended");
        }
        isRefused = false;
        hasAttempted = true;
    }

    /**
     * Returns whether a published output can be that of the cluster that ran after a backup. The
     * log does not distinguish the restore of a backup from another recovery.
     */
    boolean mayFollowEarlierExecution(JobSubmitted submission) {
        return isUnpublished() || (!hasAttempted && leader.isRecovered(submission));
    }

    /**
     * The timeout withdraws an attempt during an outage, so that a successor does not count it as
     * applied. It doubles, because the probe can report a very slow store as unreachable.
     */
    private void awaitLoggedAttempt() throws IOException, InterruptedException {
        Duration timeout = logTimeout;
        CompletableFuture<Boolean> flush = leader.getDecisions().flushAsync();
        while (!Futures.awaitResult(
                flush.copy().completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS))) {
            if (!leader.isStoreReachable()) {
                logTimeout = timeout.multipliedBy(2);
                throw new IOException("the decision log was not written within timeout=" + timeout);
            }
        }
    }

    @Override
    public void abortAttempt() throws IOException {
        isRefused = wasRefusedBeforeAttempt;
        commitState(stateAfterRefusal);
    }

    @Override
    public void recordRefusal() throws IOException {
        isRefused = true;
        commitState(stateAfterRefusal);
    }

    /** Lets the job be cancelled, unless its output may have been visible. */
    void recordDenial() throws IOException {
        if (isUnpublished()) {
            commitState(PUBLICATION_STATE_DENIED);
        }
    }

    @Override
    public boolean isCurrentLeader() {
        try {
            leader.getAppender().confirmLeadership();
            return leader.getState().isJobUnfinished(commit.jobId());
        } catch (IOException _) {
            return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** Returns whether the job has a decided commit whose output has never been visible. */
    static boolean hasUnpublishedCommit(PublishingTenure leader, long jobId) {
        return readState(leader, jobId) != PUBLICATION_STATE_STARTED;
    }

    private PublicationState getState() {
        return readState(leader, commit.jobId());
    }

    private static PublicationState readState(PublishingTenure leader, long jobId) {
        Optional<JobMetadata> job = leader.getState().findJob(jobId);
        boolean isUnpublishedAtDecision =
                job.flatMap(found -> found.findRecord(RecordCase.COMMIT_DECIDED))
                        .filter(record -> record.getCommitDecided().getIsUnpublished())
                        .isPresent();
        return job.flatMap(found -> found.findRecord(RecordCase.PUBLICATION_STATE))
                .map(MetadataRecord::getPublicationState)
                .orElse(
                        isUnpublishedAtDecision
                                ? PUBLICATION_STATE_UNSPECIFIED
                                : PUBLICATION_STATE_STARTED);
    }

    /** Has no effect once the job has ended. */
    private void commitState(PublicationState state) throws IOException {
        try {
            if (getState() != state) {
                leader.getAppender()
                        .commitRecord(
                                leader.getClock()
                                        .createRecord(commit.jobId())
                                        .setPublicationState(state));
                // After a recovery, an attempt whose refusal is not logged counts as applied.
                leader.getDecisions().requestFlush();
            }
        } catch (InterruptedException _) {
            throw restoreInterrupt();
        }
    }

    private InterruptedIOException restoreInterrupt() {
        Thread.currentThread().interrupt();
        return new InterruptedIOException("interrupted while publishing " + commit.outputUri());
    }
}
