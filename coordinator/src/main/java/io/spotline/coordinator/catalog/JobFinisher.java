package io.spotline.coordinator.catalog;

import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.publication.AttemptCleaner;
import io.spotline.coordinator.publication.PublishingTenure;
import io.spotline.coordinator.tenure.Futures;
import io.spotline.coordinator.tenure.LeaderContext;
import io.spotline.coordinator.tenure.Tenure;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.StateRecord;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes decided commits and deletes released data, each once its record is in the decision log.
 * A new leader starts from the first retained record, and so repeats whatever may be unfinished.
 * Every deleted name contains the job's id, so no other job's data is affected.
 */
public final class JobFinisher {
    private static final Logger LOG = LoggerFactory.getLogger(JobFinisher.class);
    private static final Duration DELETION_RETRY_DELAY = Duration.ofSeconds(5);
    private static final Duration RETENTION_POLL_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_CONCURRENT_DELETION_COUNT = 4;

    @FunctionalInterface
    private interface Deletion {
        void deleteObjects() throws IOException;
    }

    private final PublishingTenure leader;
    private final LeaderContext context;
    private final MetadataState state;
    private final WebhookBacklog webhookBacklog;
    private final Semaphore deletionPermits = new Semaphore(MAX_CONCURRENT_DELETION_COUNT, true);

    public JobFinisher(PublishingTenure leader, LeaderContext context) {
        this.leader = leader;
        this.context = context;
        state = leader.getState();
        webhookBacklog = new WebhookBacklog(state);
    }

    /** Starts the work that follows from committed records. A repeated record does no harm. */
    public void handleRecords(List<StateRecord> records) {
        for (StateRecord committed : records) {
            MetadataRecord record = committed.getRecord();
            switch (record.getRecordCase()) {
                case JOB_SUBMITTED ->
                        startTask(
                                leader::startTask,
                                committed,
                                job -> leader.getPublisher().markOutput(job.getDefinition()));
                case COMMIT_DECIDED ->
                        startTask(
                                leader::startTask,
                                committed,
                                job ->
                                        leader.getPublisher()
                                                .publishJob(job, record.getCommitDecided()));
                case CHECKPOINT_RELEASED ->
                        startTask(
                                leader::startVirtualTask,
                                committed,
                                job -> deleteCheckpoint(job.getDefinition(), record));
                case JOB_ENDED -> {
                    leader.getPublisher().removeJob(record.getJobId());
                    startTask(
                            leader::startVirtualTask,
                            committed,
                            job -> cleanJob(job.getDefinition(), record));
                }
                default -> {}
            }
        }
    }

    @FunctionalInterface
    private interface JobTask {
        void runTask(JobSubmitted job) throws IOException, InterruptedException;
    }

    private void startTask(Consumer<Tenure.Task> taskStarter, StateRecord decision, JobTask task) {
        state.findActiveSubmission(decision.getRecord().getJobId())
                .ifPresent(
                        job ->
                                taskStarter.accept(
                                        () -> {
                                            leader.getDecisions()
                                                    .awaitLogged(decision.getSequence());
                                            task.runTask(job);
                                        }));
    }

    private void deleteCheckpoint(JobDefinition job, MetadataRecord release)
            throws IOException, InterruptedException {
        String directoryUri =
                StorageUris.joinUri(
                        context.layout().getCheckpointUri(job.getJobId()),
                        Integer.toString(release.getCheckpointReleased().getStageIndex()));
        retryDeletion(job, () -> context.store().deletePrefix(directoryUri));
    }

    private void cleanJob(JobDefinition job, MetadataRecord end)
            throws IOException, InterruptedException {
        long startMicros = end.getTimeMicros();
        if (end.getJobEnded().getRetainedUntilEpochSeconds() > 0) {
            awaitUnusedData(job, end);
            startMicros = leader.getClock().getNowMicros();
        }
        Duration elapsed =
                Duration.of(leader.getClock().getNowMicros() - startMicros, ChronoUnit.MICROS);
        Duration previousDelay = elapsed.isNegative() ? Duration.ZERO : elapsed;
        for (Duration delay : context.cleanupDelays()) {
            if (delay.compareTo(previousDelay) > 0) {
                Thread.sleep(delay.minus(previousDelay));
                previousDelay = delay;
            }
            retryDeletion(job, () -> deleteAttempts(job));
            retryDeletion(
                    job,
                    () ->
                            context.store()
                                    .deletePrefix(
                                            context.layout().getCheckpointUri(job.getJobId())));
        }
        // Only a cleaned job can be evicted.
        if (context.webhook().isPresent()) {
            webhookBacklog.awaitDelivery(job.getJobId());
        }
        leader.getAppender()
                .commitProposal(
                        StateRecord.newBuilder()
                                .setRecord(leader.getClock().createRecord(job.getJobId()))
                                .setCleaned(true)
                                .build());
    }

    /** Meanwhile deletes the job's attempts at the usual times, unless a sink retains its parts. */
    private void awaitUnusedData(JobDefinition job, MetadataRecord end)
            throws IOException, InterruptedException {
        Deque<Duration> delays = new ArrayDeque<>();
        if (end.hasRetainedData()
                && end.getRetainedData().getStagesList().stream()
                        .noneMatch(
                                stage ->
                                        RetainedResults.isSink(stage.getPlan())
                                                && stage.getResult()
                                                                .getStoredFiles()
                                                                .getOwnerJobId()
                                                        == job.getJobId())) {
            delays.addAll(context.cleanupDelays());
        }
        while (state.isDataInUse(job.getJobId())) {
            long elapsedMicros = leader.getClock().getNowMicros() - end.getTimeMicros();
            if (!delays.isEmpty()
                    && elapsedMicros >= TimeUnit.MICROSECONDS.convert(delays.element())) {
                delays.remove();
                retryDeletion(job, () -> deleteAttempts(job));
            } else {
                Thread.sleep(RETENTION_POLL_INTERVAL);
            }
        }
        // A recovery must not return to a state in which the data is in use.
        leader.getDecisions().awaitLogged(state.getPosition().getSequence());
    }

    private void deleteAttempts(JobDefinition job) throws IOException {
        if (context.layout().isStoreOf(job)) {
            new AttemptCleaner(state).deleteAttempts(context.store(), job.getJobId());
        }
    }

    private void retryDeletion(JobDefinition job, Deletion deletion)
            throws IOException, InterruptedException {
        while (!tryDeletionOnPlatformThread(job, deletion)) {
            Thread.sleep(DELETION_RETRY_DELAY);
        }
    }

    /** If the task throws, the tenure ends, which interrupts the caller. */
    private boolean tryDeletionOnPlatformThread(JobDefinition job, Deletion deletion)
            throws IOException, InterruptedException {
        deletionPermits.acquire();
        try {
            CompletableFuture<Boolean> result = new CompletableFuture<>();
            leader.startTask(() -> result.complete(tryDeletion(job, deletion)));
            return Futures.awaitResult(result);
        } finally {
            deletionPermits.release();
        }
    }

    /** Returns false if the store is unavailable. Other errors are left to the next pass. */
    private boolean tryDeletion(JobDefinition job, Deletion deletion) throws InterruptedException {
        try {
            deletion.deleteObjects();
            return true;
        } catch (IOException | RuntimeException e) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            LOG.warn(
                    "cannot delete temporary data of job {}: {}",
                    Identifiers.formatId(job.getJobId()),
                    e.toString());
            return !(e instanceof StoreUnavailableException);
        }
    }
}
