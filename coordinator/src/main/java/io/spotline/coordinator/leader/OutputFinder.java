package io.spotline.coordinator.leader;

import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.RecordOutcome;
import io.spotline.storage.ObjectStore;
import io.spotline.storage.OutputPublisher;
import io.spotline.storage.StoreUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the outputs that another continuation of the decision log has published: the cluster that
 * ran after a backup was taken, or one on a copy of the store.
 */
final class OutputFinder {
    private static final Logger LOG = LoggerFactory.getLogger(OutputFinder.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** A job must also end while its output is unreachable. */
    private static final Duration END_CHECK_TIMEOUT = Duration.ofSeconds(5);

    @FunctionalInterface
    private interface OutputCheck {
        boolean checkOutput(String outputUri, long jobId) throws IOException, InterruptedException;
    }

    private final Leader leader;
    private final OutputPublisher publisher;

    OutputFinder(Leader leader, ObjectStore store) {
        this.leader = leader;
        publisher = new OutputPublisher(store);
    }

    /** Starts to look for the job's manifest, so that its cleanup keeps the published parts. */
    void startCheck(JobDefinition job) {
        leader.startTask(
                () -> {
                    if (retryCheck(job, publisher::isPublishedBy)) {
                        recordOutput(job.getJobId());
                    }
                });
    }

    /** Runs {@link #commitEnd} in the background. */
    void proposeEnd(MetadataRecord end) {
        leader.startTask(() -> commitEnd(end.toBuilder()));
    }

    /**
     * Commits a failure or cancellation. If the job's complete output is found within {@link
     * #END_CHECK_TIMEOUT}, the job completes instead, without the totals of its partial repetition.
     */
    void commitEnd(MetadataRecord.Builder end) throws IOException, InterruptedException {
        if (hasCompleteOutput(end.getJobId())) {
            end.getJobEndedBuilder()
                    .setState(JobStates.COMPLETED)
                    .clearFailure()
                    .clearForecast()
                    .clearStages()
                    .clearCounters()
                    .clearRejectedRecordCount();
        }
        leader.getReporter().raiseWallTime(end.getJobId(), end.getJobEndedBuilder());
        leader.getAppender().commitRecord(end);
    }

    /** Commits the job's {@code output_found} record. Returns false after its decision or end. */
    boolean recordOutput(long jobId) throws IOException, InterruptedException {
        RecordAppender appender = leader.getAppender();
        boolean isAccepted =
                appender.commitRecord(leader.getClock().createRecord(jobId).setOutputFound(true))
                        == RecordOutcome.RECORD_OUTCOME_ACCEPTED;
        if (isAccepted) {
            appender.proposeLogMessage(
                    jobId,
                    "an earlier execution of this job has published the output, which stays");
        }
        return isAccepted;
    }

    private boolean hasCompleteOutput(long jobId) throws IOException, InterruptedException {
        JobMetadata job = leader.getPublisher().findUndecidedJob(jobId).orElse(null);
        if (job == null) {
            return false;
        }
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        leader.startTask(
                () ->
                        result.complete(
                                retryCheck(job.getDefinition(), this::recordAndVerifyOutput)));
        return Futures.awaitResult(
                result.completeOnTimeout(
                        false, END_CHECK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    }

    /** Also records an incomplete output, so that the cleanup keeps its remaining parts. */
    private boolean recordAndVerifyOutput(String outputUri, long jobId)
            throws IOException, InterruptedException {
        return publisher.hasOwnManifest(outputUri, jobId)
                && recordOutput(jobId)
                && publisher.holdsCompleteOutput(outputUri, jobId);
    }

    private boolean retryCheck(JobDefinition job, OutputCheck check) throws InterruptedException {
        while (leader.getState().isJobUnfinished(job.getJobId())) {
            try {
                return check.checkOutput(job.getOutputUri(), job.getJobId());
            } catch (StoreUnavailableException _) {
                Thread.sleep(RETRY_DELAY);
            } catch (IOException e) {
                // The job's commit repeats the check, and reports the error.
                LOG.warn("cannot read the manifest of {}: {}", job.getOutputUri(), e.toString());
                break;
            }
        }
        return false;
    }
}
