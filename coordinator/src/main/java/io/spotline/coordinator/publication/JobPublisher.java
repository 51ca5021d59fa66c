package io.spotline.coordinator.publication;

import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.submission.ReusedParts;
import io.spotline.coordinator.tenure.Futures;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.CommitDecided;
import io.spotline.protocol.message.CommittedOutput;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.protocol.message.TsvColumns;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.storage.manifest.JobTotals;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputLimitException;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.manifest.TsvValues;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.object.VersionDigests;
import io.spotline.storage.output.AttemptFiles;
import io.spotline.storage.output.OutputConflictException;
import io.spotline.storage.output.OutputMarker;
import io.spotline.storage.output.OutputPublisher;
import io.spotline.storage.output.PartVerifier;
import io.spotline.storage.output.PartVerifier.PartId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides a commit that the scheduler proposes once its files are verified and staged, and
 * publishes it once it is in the decision log. Until the decision, the job can be cancelled or
 * rebuild parts.
 */
public final class JobPublisher {
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration DENIED_RETRY_DELAY = Duration.ofSeconds(2);
    private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MARKER_POLL_INTERVAL = Duration.ofMillis(2);

    /** The object id of a part with inline content, in commits of releases before 0.4.0. */
    private static final long LEGACY_CONTENT_OBJECT_ID = 1;

    /** Bounds the rebuilds of parts that workers keep writing to another store. */
    private static final int MAX_REJECTION_COUNT = 10;

    private static final String DAMAGED_OUTPUT_REASON =
            "an earlier execution of this job has published it, but a file of its manifest is absent or has another length or checksum";

    @FunctionalInterface
    private interface Step {
        void runStep() throws IOException, InterruptedException;
    }

    private final PublishingTenure leader;
    private final ObjectStore store;
    private final StoreLayout layout;
    private final OutputPublisher publisher;
    private final MountWatchdog watchdog;
    private final HitCopier hitCopier;
    private final Map<Long, String> problemsByJobId = new ConcurrentHashMap<>();
    private final FileWorkers workers;
    private final Map<Long, AttemptFiles> attemptFilesByJobId = new ConcurrentHashMap<>();
    private final Map<Long, Integer> rejectionCountsByJobId = new ConcurrentHashMap<>();

    public JobPublisher(
            PublishingTenure leader, ObjectStore store, StoreLayout layout, FileWorkers workers) {
        this.workers = workers;
        this.layout = layout;
        this.leader = leader;
        this.store = store;
        publisher = new OutputPublisher(store);
        watchdog = new MountWatchdog(leader);
        hitCopier = new HitCopier(leader);
    }

    /** Copies the output files of the hits {@code branchIndexes} in the background. */
    public void startCopies(JobSubmitted job, List<Integer> branchIndexes) {
        hitCopier.startCopies(job, branchIndexes);
    }

    /** Returns why the job's verification or publication is blocked or being retried. */
    public Optional<String> findProblem(long jobId) {
        return watchdog.isBlocked(jobId)
                ? Optional.of("the file system of the output does not respond on the leader")
                : Optional.ofNullable(problemsByJobId.get(jobId));
    }

    /** Creates the marker of a directory output, unless the path may lead to a bare mount point. */
    public void markOutput(JobDefinition job) throws IOException, InterruptedException {
        if (StorageUris.isS3Uri(job.getOutputUri())) {
            return;
        }
        retryStep(
                job,
                () -> {
                    waitWhileMarkedByManifest(job);
                    Optional<JobMetadata> metadata = findUndecidedJob(job.getJobId());
                    Optional<String> parentIdentity =
                            metadata.isEmpty()
                                    ? Optional.empty()
                                    : MarkerCreator.createMarker(metadata.get());
                    if (parentIdentity.isPresent()) {
                        leader.getAppender()
                                .commitRecord(
                                        leader.getClock()
                                                .createRecord(job.getJobId())
                                                .setOutputMarked(true)
                                                .setOutputParentIdentity(parentIdentity.get()));
                    }
                });
    }

    /** A restored job needs a marker only once the output of its earlier execution is deleted. */
    private void waitWhileMarkedByManifest(JobDefinition job)
            throws IOException, InterruptedException {
        OutputMarker marker = new OutputMarker(job.getOutputUri(), job.getJobId());
        while (findUndecidedJob(job.getJobId()).isPresent()
                && !needsMarker(job.getJobId())
                && marker.isMarkedOnlyByManifest()) {
            Thread.sleep(RETRY_DELAY);
        }
    }

    /** Returns once {@link #markOutput} has succeeded, or after {@link #MARKER_TIMEOUT}. */
    public void awaitMarker(long jobId) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (needsMarker(jobId) && System.nanoTime() - startNanos < MARKER_TIMEOUT.toNanos()) {
            Thread.sleep(MARKER_POLL_INTERVAL);
        }
    }

    private boolean needsMarker(long jobId) {
        return findUndecidedJob(jobId)
                .filter(job -> !StorageUris.isS3Uri(job.getDefinition().getOutputUri()))
                .filter(job -> job.findRecord(RecordCase.OUTPUT_MARKED).isEmpty())
                .isPresent();
    }

    Optional<JobMetadata> findUndecidedJob(long jobId) {
        return leader.getState()
                .findJob(jobId)
                .filter(
                        job ->
                                !job.isEnded()
                                        && job.findRecord(RecordCase.COMMIT_DECIDED).isEmpty());
    }

    /** Starts to verify a {@code commit_decided} record that the scheduler has proposed. */
    public void startDecision(MetadataRecord proposal) {
        JobSubmitted job = leader.getState().findActiveSubmission(proposal.getJobId()).orElse(null);
        if (job != null) {
            CommitDecided commit = addContentObjectIds(proposal.getCommitDecided());
            leader.startTask(() -> retryStep(job.getDefinition(), () -> decideCommit(job, commit)));
        }
    }

    /** The object id is the digest, because another execution may have uploaded other content. */
    private static CommitDecided addContentObjectIds(CommitDecided proposal) {
        CommitDecided.Builder result = proposal.toBuilder();
        for (CommittedOutput.Builder output : result.getOutputsBuilderList()) {
            if (output.hasContent()) {
                byte[] content = output.getContent().toByteArray();
                output.addObjectIds(OutputCommit.Part.describeContent(0, content).digest());
            }
        }
        return result.build();
    }

    private static long getContentObjectId(CommittedOutput output) {
        return output.getObjectIdsCount() > 0 ? output.getObjectIds(0) : LEGACY_CONTENT_OBJECT_ID;
    }

    private void decideCommit(JobSubmitted submission, CommitDecided proposal)
            throws IOException, InterruptedException {
        JobDefinition job = submission.getDefinition();
        OutputCommit commit = convertCommit(job, proposal);
        CommitDecided.Builder decision = proposal.toBuilder().setIsVerified(true);
        hitCopier.stopCopies(job.getJobId());
        verifyMarker(submission);
        if (publisher.holdsEarlierOutput(commit)) {
            leader.getOutputFinder().recordOutput(job.getJobId());
            if (!publisher.holdsIntactOutput(job.getOutputUri(), job.getJobId())) {
                failJob(job, DAMAGED_OUTPUT_REASON);
                return;
            }
        } else {
            PartVerifier verifier = prepareVerification(submission, proposal);
            List<PartId> damagedParts = verifier.findDamagedParts();
            verifyMarker(submission);
            if (!damagedParts.isEmpty()) {
                rejectCommit(job, damagedParts);
                return;
            }
            recordVersionDigests(decision, verifier);
            try {
                decision.setStagingName(
                        new OutputPublisher(getAttemptFiles(job)).stageOutput(commit));
            } catch (ObjectNotFoundException | ObjectChangedException e) {
                throw new IOException(
                        "a part changed after its verification: " + e.getMessage(), e);
            }
            verifyMarker(submission);
            decision.setIsUnpublished(true);
        }
        leader.getAppender()
                .proposeRecords(
                        List.of(
                                leader.getClock()
                                        .createRecord(job.getJobId())
                                        .setCommitDecided(decision)
                                        .build()));
    }

    /** On S3, a later leader then reads no file that this one has verified. */
    private static void recordVersionDigests(
            CommitDecided.Builder decision, PartVerifier verifier) {
        for (CommittedOutput.Builder output : decision.getOutputsBuilderList()) {
            output.clearVersionDigests();
            for (int index = 0;
                    !output.hasContent() && index < output.getObjectIdsCount();
                    index++) {
                output.addVersionDigests(
                        verifier.getVersionDigest(new PartId(output.getOutputName(), index)));
            }
        }
    }

    static void verifyMarker(JobSubmitted submission) throws IOException {
        JobDefinition job = submission.getDefinition();
        if (!StorageUris.isS3Uri(job.getOutputUri())) {
            new OutputMarker(job.getOutputUri(), job.getJobId()).verifyMarker();
        }
    }

    /** Uploads the part files whose bytes are in {@code proposal}. */
    private PartVerifier prepareVerification(JobSubmitted submission, CommitDecided proposal)
            throws IOException {
        JobDefinition job = submission.getDefinition();
        for (CommittedOutput output : proposal.getOutputsList()) {
            if (output.hasContent()) {
                String uri =
                        OutputLayout.getAttemptUri(
                                job.getOutputUri(),
                                job.getJobId(),
                                output.getOutputName(),
                                output.getFileSuffix(),
                                0,
                                getContentObjectId(output));
                if (!store.putIfAbsent(uri, output.getContent().toByteArray())) {
                    throw new ObjectChangedException(uri, null);
                }
            }
        }
        return new PartVerifier(
                getAttemptFiles(job),
                convertCommit(job, proposal),
                ReusedParts.findSourceUris(submission, proposal, layout));
    }

    /** Returns the same object until the job ends. */
    public AttemptFiles getAttemptFiles(JobDefinition job) {
        AttemptFiles files =
                attemptFilesByJobId.computeIfAbsent(
                        job.getJobId(),
                        _ -> new AttemptFiles(store, new WorkerTransfers(workers, store, job)));
        if (!leader.getState().isJobUnfinished(job.getJobId())) {
            removeJob(job.getJobId());
        }
        return files;
    }

    private void rejectCommit(JobDefinition job, List<PartId> damagedParts)
            throws IOException, InterruptedException {
        String problem =
                "%d files of the output are absent or damaged, such as partition %d of \"%s\""
                        .formatted(
                                damagedParts.size(),
                                damagedParts.getFirst().partitionIndex(),
                                damagedParts.getFirst().outputName());
        if (rejectionCountsByJobId.merge(job.getJobId(), 1, Integer::sum) > MAX_REJECTION_COUNT) {
            failJob(
                    job,
                    problem + ", also after rebuilds; check that all workers use the same store");
            return;
        }
        leader.getAppender().proposeLogMessage(job.getJobId(), problem + "; rebuilding them");
        leader.postEvent(
                new SchedulerEvent.CommitRejected(
                        job.getJobId(),
                        damagedParts.stream()
                                .collect(
                                        Collectors.groupingBy(
                                                PartId::outputName,
                                                Collectors.mapping(
                                                        PartId::partitionIndex,
                                                        Collectors.toList())))));
    }

    /** Publishes the output and ends the job, unless it has ended. */
    public void publishJob(JobSubmitted submission, CommitDecided decision)
            throws IOException, InterruptedException {
        JobDefinition job = submission.getDefinition();
        PublicationAttempts attempts =
                new PublicationAttempts(
                        leader, convertCommit(job, decision), decision, getAttemptFiles(job));
        retryStep(
                job,
                () -> {
                    try {
                        boolean hasFiles = publishOutput(submission, decision, attempts);
                        if (attempts.mayFollowEarlierExecution(submission)
                                && holdsDamagedOutput(job)) {
                            // With these records, the cleanup keeps the published parts.
                            attempts.recordDenial();
                            leader.getOutputFinder().recordOutput(job.getJobId());
                            failJob(job, DAMAGED_OUTPUT_REASON);
                            return;
                        }
                        if (!hasFiles) {
                            failJob(
                                    job,
                                    "all of its files were deleted or moved before the job had completed");
                            return;
                        }
                    } catch (StorageException e) {
                        if (isDenial(job, e)) {
                            attempts.recordDenial();
                        }
                        throw e;
                    }
                    OutputOutcome outcome = readOutcome(submission, decision, attempts);
                    endJob(
                            job,
                            report -> outcome.updateReport(report.setState(JobStates.COMPLETED)));
                });
    }

    /** The manifest that stays can be that of another execution, with other failed branches. */
    private OutputOutcome readOutcome(
            JobSubmitted submission, CommitDecided decision, PublicationAttempts attempts)
            throws IOException {
        JobDefinition job = submission.getDefinition();
        OutputCommit commit = convertCommit(job, decision);
        Optional<OutputManifest> manifest =
                attempts.mayFollowEarlierExecution(submission)
                                || leader.getOutputFinder().mayHaveEarlierOutput(job.getJobId())
                        ? publisher.findOwnManifest(job.getOutputUri(), job.getJobId())
                        : Optional.empty();
        return manifest.map(OutputOutcome::readManifest)
                .orElse(new OutputOutcome(commit.failedBranches(), commit.totals()));
    }

    /** An output that a user has moved, even during this check, is not damaged. */
    private boolean holdsDamagedOutput(JobDefinition job) throws IOException {
        try {
            return !publisher.holdsIntactOutput(job.getOutputUri(), job.getJobId())
                    && publisher.hasOwnManifest(job.getOutputUri(), job.getJobId());
        } catch (ObjectNotFoundException | ObjectChangedException e) {
            throw new IOException("a file changed during its verification: " + e.getMessage(), e);
        }
    }

    /** Returns whether the publication needs an operator, and not only the end of an outage. */
    private static boolean isDenial(JobDefinition job, StorageException exception)
            throws IOException {
        return !(exception instanceof StoreUnavailableException)
                || (!StorageUris.isS3Uri(job.getOutputUri())
                        && !new OutputMarker(job.getOutputUri(), job.getJobId()).isVolumeMarked());
    }

    /** Releases the state of a job that has ended. */
    public void removeJob(long jobId) {
        attemptFilesByJobId.remove(jobId);
        rejectionCountsByJobId.remove(jobId);
    }

    /** Returns false if all files of an S3 output are gone. */
    private boolean publishOutput(
            JobSubmitted submission, CommitDecided decision, PublicationAttempts attempts)
            throws IOException, InterruptedException {
        JobDefinition job = submission.getDefinition();
        OutputCommit commit = convertCommit(job, decision);
        OutputPublisher jobPublisher = new OutputPublisher(getAttemptFiles(job));
        // Releases before 0.4.0 decided without a verification.
        if (!decision.getIsVerified()
                && !publisher.holdsOutput(commit)
                && !prepareVerification(submission, decision).findDamagedParts().isEmpty()
                && !publisher.holdsOutput(commit)) {
            throw new ObjectChangedException(
                    OutputLayout.getAttemptsUri(job.getOutputUri(), job.getJobId()), null);
        }
        attempts.verifyUnlessJustDecided();
        // The end of the tenure must not interrupt the withdrawal of a stale manifest.
        CompletableFuture<Boolean> publication = new CompletableFuture<>();
        // On a blocked mount, a virtual thread would keep its carrier thread.
        Thread.ofPlatform()
                .daemon()
                .name("publication")
                .start(
                        () -> {
                            try {
                                jobPublisher.publishOutput(
                                        commit, decision.getStagingName(), attempts);
                                publication.complete(true);
                            } catch (IOException | RuntimeException | Error e) {
                                publication.completeExceptionally(e);
                            }
                        });
        try {
            Futures.awaitResult(publication);
        } catch (ObjectNotFoundException e) {
            if (!StorageUris.isS3Uri(job.getOutputUri())
                    || e.isBucketAbsent()
                    || !jobPublisher.areAllPartsAbsent(commit)) {
                throw e;
            }
            // The move of a published output leaves the same objects as the deletion of its parts.
            return false;
        }
        return !publisher.hasOrphanedManifest(commit);
    }

    /**
     * Retries every error after which the output may be published or may still become so. An
     * unchecked exception stalls only this job, because every successor would throw it too.
     */
    private void retryStep(JobDefinition job, Step step) throws IOException, InterruptedException {
        long jobId = job.getJobId();
        // A user may have moved or deleted the output of an ended job.
        while (leader.getState().isJobUnfinished(jobId)) {
            try {
                runWatchedStep(job, step);
                break;
            } catch (IOException | RuntimeException e) {
                if (isFinalError(jobId, e)) {
                    failJob(job, String.valueOf(e.getMessage()));
                    break;
                }
                String problem = "cannot publish the output; retrying: " + e;
                if (!Thread.currentThread().isInterrupted()
                        && leader.getState().isJobUnfinished(jobId)
                        && problemsByJobId.put(jobId, problem) == null) {
                    leader.getAppender().proposeLogMessage(jobId, problem);
                }
                Thread.sleep(
                        e instanceof StoreAccessDeniedException ? DENIED_RETRY_DELAY : RETRY_DELAY);
            }
        }
        problemsByJobId.remove(jobId);
        if (!leader.getState().isJobUnfinished(jobId)) {
            removeJob(jobId);
        }
    }

    /** Requests to S3 have timeouts, but file operations do not. */
    private void runWatchedStep(JobDefinition job, Step step)
            throws IOException, InterruptedException {
        String uri = job.getOutputUri();
        try (var _ =
                StorageUris.isS3Uri(uri)
                        ? null
                        : watchdog.startWatch(job.getJobId(), () -> store.findObject(uri))) {
            step.runStep();
        }
    }

    private boolean isFinalError(long jobId, Exception error) {
        return switch (error) {
            // Like an unmounted volume, an absent bucket can return with a published output.
            case ObjectNotFoundException e when e.isBucketAbsent() ->
                    !leader.getOutputFinder().mayHaveOutput(jobId);
            case OutputConflictException _,
                    OutputLimitException _,
                    ObjectNotFoundException _,
                    ObjectChangedException _ ->
                    true;
            default -> false;
        };
    }

    private void failJob(JobDefinition job, String reason)
            throws IOException, InterruptedException {
        String message = "cannot publish " + job.getOutputUri() + ": " + reason;
        endJob(
                job,
                report ->
                        report.setState(JobStates.FAILED)
                                .setFailure(Failure.newBuilder().setMessage(message)));
    }

    private void endJob(JobDefinition job, Consumer<JobReport.Builder> setOutcome)
            throws IOException, InterruptedException {
        JobReport.Builder report =
                leader.createReport(job.getJobId()).toBuilder().clearStallReason();
        setOutcome.accept(report);
        leader.getAppender()
                .commitRecord(
                        leader.getClock()
                                .createRecord(job.getJobId())
                                .setJobEnded(report)
                                .setSystemTimeMicros(leader.getClock().getSystemMicros())
                                .setIsCommitAbandoned(
                                        report.hasFailure()
                                                && PublicationAttempts.hasUnpublishedCommit(
                                                        leader, job.getJobId())));
    }

    static OutputCommit convertCommit(JobDefinition job, CommitDecided decision) {
        return new OutputCommit(
                job.getOutputUri(),
                job.getJobId(),
                decision.getOutputsList().stream().map(JobPublisher::convertOutput).toList(),
                decision.getFailedBranchesList().stream()
                        .map(OutputOutcome::convertFailure)
                        .toList(),
                decision.hasTotals()
                        ? new JobTotals(
                                decision.getTotals().getCountersMap(),
                                decision.getTotals().getRejectedRecordCount())
                        : null);
    }

    private static OutputCommit.Output convertOutput(CommittedOutput output) {
        List<OutputCommit.Part> parts =
                output.hasContent()
                        ? List.of(
                                OutputCommit.Part.describeContent(
                                        getContentObjectId(output),
                                        output.getContent().toByteArray()))
                        : IntStream.range(0, output.getObjectIdsCount())
                                .mapToObj(
                                        index ->
                                                new OutputCommit.Part(
                                                        output.getObjectIds(index),
                                                        output.getLengths(index),
                                                        output.getDigests(index),
                                                        index < output.getVersionDigestsCount()
                                                                ? output.getVersionDigests(index)
                                                                : VersionDigests.NONE))
                                .toList();
        TsvColumns columns = output.getTsvColumns();
        return new OutputCommit.Output(
                output.getOutputName(),
                output.getFileSuffix(),
                parts,
                output.hasTsvColumns()
                        ? new TsvValues(
                                columns.getPeriodColumnsList(),
                                columns.getNullColumnsList(),
                                columns.getHasCsvRows())
                        : null,
                output.getTaskIndexesList());
    }
}
