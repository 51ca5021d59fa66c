package io.spotline.coordinator.publication;

import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.tenure.Futures;
import io.spotline.coordinator.tenure.LeaderClock;
import io.spotline.coordinator.tenure.RecordAppender;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.protocol.message.RecordOutcome;
import io.spotline.storage.manifest.MalformedManifestException;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.output.OutputPublisher;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the outputs that another continuation of the decision log has published: the cluster that
 * ran after a backup was taken, or one on a copy of the store.
 */
public final class OutputFinder {
    private static final Logger LOG = LoggerFactory.getLogger(OutputFinder.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** Limits the wait of a job's end if nothing indicates that another execution has existed. */
    private static final Duration END_CHECK_TIMEOUT = Duration.ofSeconds(5);

    /** Creates a failure or cancellation once the check of the output has ended. */
    @FunctionalInterface
    public interface EndFactory {
        MetadataRecord.Builder createEnd() throws IOException, InterruptedException;
    }

    @FunctionalInterface
    private interface OutputCheck {
        Optional<OutputOutcome> checkOutput(JobMetadata job)
                throws IOException, InterruptedException;
    }

    private final PublishingTenure leader;
    private final OutputPublisher publisher;
    private final Map<Long, CompletableFuture<Optional<OutputOutcome>>> endChecksByJobId =
            new ConcurrentHashMap<>();
    private final Map<Long, String> stallReasonsByJobId = new ConcurrentHashMap<>();

    /** The jobs whose manifest was absent at the start of this tenure. */
    private final Set<Long> unpublishedJobIds = ConcurrentHashMap.newKeySet();

    public OutputFinder(PublishingTenure leader, ObjectStore store) {
        this.leader = leader;
        publisher = new OutputPublisher(store);
    }

    /** Starts to look for the job's manifest, so that its cleanup keeps the published parts. */
    public void startCheck(long jobId) {
        leader.startTask(() -> retryCheck(jobId, this::checkInheritedOutput, _ -> {}));
    }

    /** Returns why the job's failure or cancellation waits for its output. */
    public Optional<String> findStallReason(long jobId) {
        return Optional.ofNullable(stallReasonsByJobId.get(jobId));
    }

    public void proposeEnd(MetadataRecord end) {
        leader.startTask(() -> commitEnd(end.getJobId(), end::toBuilder));
    }

    /** Runs {@link #commitEnd}. Returns false if it continues after {@code timeout}. */
    public boolean awaitEnd(long jobId, EndFactory factory, Duration timeout)
            throws IOException, InterruptedException {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        leader.startTask(
                () -> {
                    try {
                        commitEnd(jobId, factory);
                        result.complete(true);
                    } finally {
                        result.completeExceptionally(Futures.createTenureEndedException());
                    }
                });
        return Futures.awaitResult(
                result.completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS));
    }

    /**
     * Commits a failure or cancellation. If the job's intact output exists, the job completes
     * instead, with the results in its manifest.
     */
    public void commitEnd(long jobId, EndFactory factory) throws IOException, InterruptedException {
        Optional<OutputOutcome> outcome = findIntactOutput(jobId);
        MetadataRecord.Builder end = factory.createEnd();
        if (outcome.isPresent()) {
            end.clearIsCommitAbandoned()
                    .getJobEndedBuilder()
                    .setState(JobStates.COMPLETED)
                    .clearFailure()
                    .clearForecast()
                    .clearStages()
                    .clearCounters()
                    .clearRejectedRecordCount();
            outcome.get().updateReport(end.getJobEndedBuilder());
        }
        leader.raiseWallTime(jobId, end.getJobEndedBuilder());
        // The retention starts now, however long the check has taken.
        LeaderClock clock = leader.getClock();
        end.setTimeMicros(clock.getNowMicros()).setSystemTimeMicros(clock.getSystemMicros());
        leader.getAppender().commitRecord(end);
    }

    /**
     * Commits the job's {@code output_found} record. Returns false after its end, or once its own
     * commit may have been published.
     */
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

    private Optional<OutputOutcome> checkInheritedOutput(JobMetadata job)
            throws IOException, InterruptedException {
        Optional<OutputOutcome> outcome = readOwnManifest(job);
        if (outcome.isEmpty()) {
            unpublishedJobIds.add(job.getJobId());
        } else if (publisher.isPublishedBy(job.getDefinition().getOutputUri(), job.getJobId())) {
            recordOutput(job.getJobId());
        }
        return outcome;
    }

    /**
     * Returns whether another execution of the job can have published. The log does not distinguish
     * the restore of a backup from another recovery.
     */
    private boolean mayHaveEarlierOutput(JobMetadata job) {
        return job.findRecord(RecordCase.OUTPUT_FOUND).isPresent()
                || (leader.isRecovered(job.getSubmission().getJobSubmitted())
                        && !unpublishedJobIds.contains(job.getJobId()));
    }

    /** Returns whether this or another execution of an unfinished job can have published. */
    boolean mayHaveOutput(long jobId) {
        return mayHaveEarlierOutput(jobId)
                || (leader.getPublisher().findUndecidedJob(jobId).isEmpty()
                        && !PublicationAttempts.hasUnpublishedCommit(leader, jobId));
    }

    boolean mayHaveEarlierOutput(long jobId) {
        return findUnfinishedJob(jobId).filter(this::mayHaveEarlierOutput).isPresent();
    }

    private Optional<OutputOutcome> findIntactOutput(long jobId)
            throws IOException, InterruptedException {
        if (leader.getPublisher().findUndecidedJob(jobId).isEmpty()
                && !(PublicationAttempts.hasUnpublishedCommit(leader, jobId)
                        && mayHaveEarlierOutput(jobId))) {
            return Optional.empty();
        }
        CompletableFuture<Optional<OutputOutcome>> check = startEndCheck(jobId);
        Optional<OutputOutcome> outcome =
                Futures.awaitResult(
                        check.copy()
                                .completeOnTimeout(
                                        Optional.empty(),
                                        END_CHECK_TIMEOUT.toMillis(),
                                        TimeUnit.MILLISECONDS));
        return outcome.isEmpty() && mayHaveEarlierOutput(jobId)
                ? Futures.awaitResult(check)
                : outcome;
    }

    /** Repeated cancellations share one check, which can read the whole output. */
    private CompletableFuture<Optional<OutputOutcome>> startEndCheck(long jobId) {
        CompletableFuture<Optional<OutputOutcome>> check = new CompletableFuture<>();
        CompletableFuture<Optional<OutputOutcome>> runningCheck =
                endChecksByJobId.putIfAbsent(jobId, check);
        if (runningCheck != null) {
            return runningCheck;
        }
        leader.startTask(
                () -> {
                    Optional<OutputOutcome> outcome =
                            retryCheck(
                                    jobId,
                                    this::recordAndVerifyOutput,
                                    error ->
                                            stallReasonsByJobId.put(
                                                    jobId,
                                                    "cannot check whether an earlier execution has published the output; retrying: "
                                                            + error.getMessage()));
                    stallReasonsByJobId.remove(jobId);
                    endChecksByJobId.remove(jobId);
                    check.complete(outcome);
                });
        return check;
    }

    /** Also records a damaged output, so that the cleanup keeps its remaining parts. */
    private Optional<OutputOutcome> recordAndVerifyOutput(JobMetadata job)
            throws IOException, InterruptedException {
        long jobId = job.getJobId();
        Optional<OutputOutcome> outcome = readOwnManifest(job);
        if (outcome.isEmpty()
                || (job.findRecord(RecordCase.OUTPUT_FOUND).isEmpty() && !recordOutput(jobId))) {
            return Optional.empty();
        }
        stallReasonsByJobId.putIfAbsent(
                jobId, "verifying the output that an earlier execution has published");
        return publisher.holdsIntactOutput(job.getDefinition().getOutputUri(), jobId)
                ? outcome
                : Optional.empty();
    }

    /** Throws if the manifest of an earlier execution can be on an absent volume or bucket. */
    private Optional<OutputOutcome> readOwnManifest(JobMetadata job) throws IOException {
        // The volume can be mounted or unmounted during the lookup.
        verifyVolume(job);
        Optional<OutputManifest> manifest =
                publisher.findOwnManifest(job.getDefinition().getOutputUri(), job.getJobId());
        verifyVolume(job);
        return manifest.map(OutputOutcome::readManifest);
    }

    private void verifyVolume(JobMetadata job) throws IOException {
        if (mayHaveEarlierOutput(job)) {
            MarkerCreator.verifyVolume(job);
            publisher.verifyBucket(job.getDefinition().getOutputUri());
        }
    }

    private Optional<OutputOutcome> retryCheck(
            long jobId, OutputCheck check, Consumer<IOException> retryListener)
            throws InterruptedException {
        for (Optional<JobMetadata> job = findUnfinishedJob(jobId);
                job.isPresent();
                job = findUnfinishedJob(jobId)) {
            try {
                return check.checkOutput(job.get());
            } catch (IOException e) {
                if (!isRetriable(jobId, e)) {
                    // The job's commit repeats the check, and reports the error.
                    LOG.warn(
                            "cannot read the manifest of {}: {}",
                            job.get().getDefinition().getOutputUri(),
                            e.toString());
                    break;
                }
                retryListener.accept(e);
                Thread.sleep(RETRY_DELAY);
            }
        }
        return Optional.empty();
    }

    private boolean isRetriable(long jobId, IOException error) {
        return error instanceof StoreUnavailableException
                || (!(error instanceof MalformedManifestException) && mayHaveEarlierOutput(jobId));
    }

    private Optional<JobMetadata> findUnfinishedJob(long jobId) {
        return leader.getState().findJob(jobId).filter(job -> !job.isEnded());
    }
}
