package io.spotline.coordinator.leader;

import io.spotline.coordinator.access.Caller;
import io.spotline.coordinator.access.Role;
import io.spotline.coordinator.access.TokenService;
import io.spotline.coordinator.catalog.QueryResults;
import io.spotline.coordinator.catalog.RetentionService;
import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.planning.PlanningRequest;
import io.spotline.coordinator.planning.PlanningService;
import io.spotline.coordinator.publication.OutputFinder;
import io.spotline.coordinator.publication.OutputService;
import io.spotline.coordinator.submission.AccessProbes;
import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.PackedBranches;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.coordinator.submission.ResumptionPlanner;
import io.spotline.coordinator.tenure.LeaderContext;
import io.spotline.coordinator.tenure.RecordAppender;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.AttemptPage;
import io.spotline.protocol.message.CacheList;
import io.spotline.protocol.message.CacheOwner;
import io.spotline.protocol.message.ClusterStatus;
import io.spotline.protocol.message.ExportReport;
import io.spotline.protocol.message.ExportRequest;
import io.spotline.protocol.message.FleetOrders;
import io.spotline.protocol.message.FleetReport;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobList;
import io.spotline.protocol.message.JobLog;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.OutputFileList;
import io.spotline.protocol.message.PriceChanged;
import io.spotline.protocol.message.QueryExplanation;
import io.spotline.protocol.message.QueryResult;
import io.spotline.protocol.message.RecordOutcome;
import io.spotline.protocol.message.RetainedJobList;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.protocol.message.StateRecord;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.protocol.message.TaskLogPage;
import io.spotline.protocol.message.TokenList;
import io.spotline.protocol.message.TokenReport;
import io.spotline.protocol.message.TokenRequest;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/**
 * The operations of the REST API. Every result is confirmed by a Raft commit, so a deposed leader
 * throws {@link io.spotline.coordinator.replication.NotLeaderException} instead of answering.
 */
public final class LeaderService {
    private static final Duration DECISION_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration WORKER_POLL_INTERVAL = Duration.ofMillis(50);

    private final Leader leader;
    private final LeaderContext context;
    private final MetadataState state;
    private final RecordAppender appender;
    private final JobReporter reporter;
    private final OutputService outputs;
    private final PlanningService plannings;
    private final QueryResults results;
    private final TokenService tokens;

    @FunctionalInterface
    private interface SubmissionFactory {
        JobSubmitted createSubmission() throws IOException, InterruptedException;
    }

    LeaderService(Leader leader, LeaderContext context, PlanningService plannings) {
        this.plannings = plannings;
        tokens = new TokenService(leader);
        results = new QueryResults(context.store());
        this.leader = leader;
        this.context = context;
        state = leader.getState();
        appender = leader.getAppender();
        reporter = leader.getReporter();
        outputs = new OutputService(leader, context);
    }

    /** Returns the generation in which to store a jar for the next submission. */
    public long getJarGeneration() throws IOException, InterruptedException {
        awaitRestoredState();
        return state.getJarGeneration();
    }

    /** Returns once the submission is in the decision log. */
    public JobReport submitJob(SubmitRequest request, Caller caller)
            throws IOException, InterruptedException {
        long jobId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        String key = request.getIdempotencyKey();
        if (request.hasGraph() && !request.hasSql()) {
            JobSubmitted submission =
                    context.planner()
                            .createSubmission(PackedBranches.unpackBranches(request), jobId);
            return submitOnce(
                    caller,
                    key,
                    jobId,
                    () -> submission,
                    existing -> hasSameDefinition(existing, submission));
        }
        PlanningRequest planning = new PlanningRequest(request);
        return submitOnce(
                caller,
                key,
                jobId,
                () -> plannings.planSubmission(planning, jobId),
                existing -> existing.getRequestDigest().equals(planning.getDigest()));
    }

    /** Returns the job that has {@code key}, or else commits a new one with {@code newJobId}. */
    private JobReport submitOnce(
            Caller caller,
            String key,
            long newJobId,
            SubmissionFactory factory,
            Predicate<JobSubmitted> isSameSubmission)
            throws IOException, InterruptedException {
        long jobId = newJobId;
        awaitRestoredState();
        context.planner().getJars().beginRequest();
        try {
            if (state.findJobByIdempotencyKey(key).isEmpty()) {
                commitSubmission(
                        factory.createSubmission().toBuilder().setOwner(caller.name()).build());
            }
        } catch (RequestRefusedException e) {
            // A concurrent request with the same key may have reserved or published the output.
            appender.confirmLeadership();
            if (state.findJobByIdempotencyKey(key).isEmpty()) {
                throw e;
            }
        } finally {
            context.planner().getJars().endRequest();
        }
        Optional<JobMetadata> keyOwner = state.findJobByIdempotencyKey(key);
        if (keyOwner.isPresent() && keyOwner.get().getJobId() != jobId) {
            appender.confirmLeadership();
            awaitDecision();
            jobId = keyOwner.get().getJobId();
            if (!caller.canActFor(keyOwner.get().getOwner())
                    || !isSameSubmission.test(keyOwner.get().getSubmission().getJobSubmitted())) {
                throw ErrorCode.IDEMPOTENCY_CONFLICT.createException(
                        "idempotency_key=%s belongs to job %s, which has another owner, name, jar, class, query, arguments or output"
                                .formatted(key, Identifiers.formatId(jobId)));
            }
        } else {
            awaitDecision();
        }
        leader.getPublisher().awaitMarker(jobId);
        return reporter.findLoggedReport(jobId).orElseThrow();
    }

    private void commitSubmission(JobSubmitted submission)
            throws IOException, InterruptedException {
        JobDefinition definition = submission.getDefinition();
        checkOutput(definition.getOutputUri());
        JobSubmitted pinned =
                ResumptionPlanner.addResumption(
                        context.planner().pinInputs(submission, state.getJarGeneration()),
                        state,
                        context.store());
        AccessProbes.checkAccess(context.store(), pinned);
        JobSubmitted planned = leader.getCaches().addLookup(pinned);
        // Another job can have published and ended while the inputs were listed.
        checkOutput(definition.getOutputUri());
        claimCache(planned);
        int groupEpoch = leader.getMember().getGroup().getGroupEpoch();
        RecordOutcome outcome =
                appender.commitRecord(
                        leader.getClock()
                                .createRecord(definition.getJobId())
                                .setJobSubmitted(
                                        planned.toBuilder()
                                                .setGroupEpoch(groupEpoch)
                                                .setHasOutputMarker(
                                                        !StorageUris.isS3Uri(
                                                                definition.getOutputUri()))));
        if (outcome == RecordOutcome.RECORD_OUTCOME_ACCEPTED) {
            return;
        }
        if (outcome == RecordOutcome.RECORD_OUTCOME_CACHE_DELETED) {
            commitSubmission(submission);
            return;
        }
        if (outcome == RecordOutcome.RECORD_OUTCOME_DATA_RELEASED) {
            throw ResumptionPlanner.createRefusal(
                    submission.getOptions().getResumedJobId(),
                    "its data has just expired or been deleted");
        }
        if (outcome == RecordOutcome.RECORD_OUTCOME_JAR_EXPIRED) {
            throw ErrorCode.BAD_JAR.createException(
                    "jar " + definition.getJarSha256() + " has expired; upload it again");
        }
        throw createReservationRefusal(definition.getOutputUri());
    }

    /** Precedes the submission, so that no cache has entries without an owner. */
    private void claimCache(JobSubmitted submission) throws IOException, InterruptedException {
        String cacheName = submission.getOptions().getCacheName();
        if (!cacheName.isEmpty() && state.findCacheOwner(cacheName).isEmpty()) {
            appender.commitProposal(
                    StateRecord.newBuilder()
                            .setRecord(leader.getClock().createRecord(0))
                            .setCacheOwner(
                                    CacheOwner.newBuilder()
                                            .setCacheName(cacheName)
                                            .setGeneration(
                                                    submission.getCacheLookup().getGeneration())
                                            .setOwner(submission.getOwner()))
                            .build());
        }
    }

    /** Reads the reservation first, because a job publishes before it releases its output. */
    private void checkOutput(String outputUri) throws IOException, InterruptedException {
        if (state.findOutputOwner(outputUri).isPresent()) {
            throw createReservationRefusal(outputUri);
        }
        context.planner().checkOutputIsAbsent(outputUri);
    }

    private RequestRefusedException createReservationRefusal(String outputUri)
            throws IOException, InterruptedException {
        String owner =
                state.findOutputOwner(outputUri)
                        .map(ownerId -> "job " + Identifiers.formatId(ownerId))
                        .orElse("another job");
        // The reservation must not vanish in a recovery.
        awaitDecision();
        return ErrorCode.OUTPUT_RESERVED.createException(
                "output %s equals, contains or is inside the output that %s has reserved"
                        .formatted(outputUri, owner));
    }

    private static boolean hasSameDefinition(JobSubmitted existing, JobSubmitted repeated) {
        JobDefinition expected = existing.getDefinition();
        return repeated.getDefinition().toBuilder()
                .setJobId(expected.getJobId())
                .setJarUri(expected.getJarUri())
                .setCheckpointUri(expected.getCheckpointUri())
                .setRetainsNothing(expected.getRetainsNothing())
                .build()
                .equals(expected);
    }

    /** Returns {@code jobId}, unless {@code caller} is neither the job's owner nor an admin. */
    public long checkOwner(long jobId, Caller caller) throws IOException, InterruptedException {
        if (caller.role() != Role.ADMIN) {
            confirmJobState(jobId);
            caller.checkOwner(
                    reporter.getJob(jobId).getOwner(), "job " + Identifiers.formatId(jobId));
        }
        return jobId;
    }

    /** Refuses a token whose revocation any leader has acknowledged. Does not call the store. */
    public Caller identifyCaller(String token) throws IOException, InterruptedException {
        confirmState();
        return TokenService.findCaller(state, token)
                .orElseThrow(TokenService::createUnauthorizedException);
    }

    public TokenList listTokens() throws IOException, InterruptedException {
        confirmState();
        TokenList list = tokens.listTokens();
        awaitDecision();
        return list;
    }

    /** Returns once the token is in the decision log. Repeating the request succeeds. */
    public TokenReport createToken(String name, TokenRequest request)
            throws IOException, InterruptedException {
        confirmState();
        Optional<TokenReport> report = tokens.createToken(name, request);
        awaitDecision();
        return report.orElseThrow(
                () ->
                        ErrorCode.TOKEN_EXISTS.createException(
                                "the name %s has a token already, or this token has been used before"
                                        .formatted(name)));
    }

    /** Returns once the revocation is in the decision log. */
    public void revokeToken(String name) throws IOException, InterruptedException {
        confirmState();
        tokens.revokeToken(name);
        awaitDecision();
    }

    public QueryExplanation explainQuery(SubmitRequest request)
            throws IOException, InterruptedException {
        return plannings.explainQuery(new PlanningRequest(request));
    }

    public QueryResult describeResult(long jobId) throws IOException, InterruptedException {
        JobReport report = getJob(jobId);
        return results.describeResult(reporter.getJob(jobId), report);
    }

    public byte[] readResult(long jobId, int fileIndex, long offset)
            throws IOException, InterruptedException {
        JobReport report = getJob(jobId);
        return results.readRange(reporter.getJob(jobId), report, fileIndex, offset);
    }

    public void deleteResult(long jobId) throws IOException, InterruptedException {
        JobReport report = getJob(jobId);
        results.deleteResult(reporter.getJob(jobId), report);
    }

    /**
     * Returns once the cancellation is in the decision log. Cancelling twice succeeds. A new leader
     * first waits for the workers, because the final report includes their compute time.
     */
    public JobReport cancelJob(long jobId) throws IOException, InterruptedException {
        confirmJobState(jobId);
        while (state.isJobUnfinished(jobId)
                && leader.queryScheduler((scheduler, _) -> scheduler.isAwaitingWorkers(), false)) {
            leader.awaitJobEnd(jobId, WORKER_POLL_INTERVAL);
        }
        JobMetadata job = reporter.getJob(jobId);
        OutputFinder finder = leader.getOutputFinder();
        if (!finder.awaitEnd(jobId, () -> createCancellation(job), CANCELLATION_TIMEOUT)) {
            leader.postEvent(new SchedulerEvent.CancellationPending(jobId));
            appender.confirmLeadership();
            throw ErrorCode.STORE_UNREACHABLE.createException(
                    "the cancellation of job %s is pending; repeat it%s"
                            .formatted(
                                    Identifiers.formatId(jobId),
                                    finder.findStallReason(jobId).map(": "::concat).orElse("")));
        }
        JobReport result = reporter.createReport(jobId);
        awaitDecision();
        if (!result.getState().equals(JobStates.CANCELLED)) {
            String reason =
                    JobStates.isTerminal(result.getState())
                            ? "it has " + result.getState()
                            : "its commit has been decided";
            throw ErrorCode.NOT_CANCELLABLE.createException(
                    "job " + result.getJobId() + " cannot be cancelled: " + reason);
        }
        return result;
    }

    private MetadataRecord.Builder createCancellation(JobMetadata job)
            throws IOException, InterruptedException {
        JobReport.Builder report = reporter.createReport(job).toBuilder();
        return leader.getClock()
                .createRecord(job.getJobId())
                .setJobEnded(report.setState(JobStates.CANCELLED).clearStallReason())
                .setIsCommitAbandoned(true);
    }

    /** Waits up to {@code waitTime} for the job to end. Does not call the store. */
    public void awaitJobEnd(long jobId, Duration waitTime)
            throws IOException, InterruptedException {
        if (waitTime.isPositive()) {
            // The state of an outdated disk can lack the job.
            awaitRestoredState();
            leader.awaitJobEnd(jobId, waitTime);
        }
    }

    public JobReport getJob(long jobId) throws IOException, InterruptedException {
        // A final report never changes.
        if (state.findJob(jobId).filter(JobMetadata::isEnded).isEmpty()) {
            confirmJobState(jobId);
        } else {
            awaitRestoredState();
        }
        return reporter.findLoggedReport(jobId)
                .orElseThrow(() -> JobReporter.createNotFoundException(jobId));
    }

    public JobList listJobs() throws IOException, InterruptedException {
        confirmState();
        JobList list = JobList.newBuilder().addAllJobs(reporter.listLoggedSummaries()).build();
        // An unfinished job states an outage as its stall reason.
        if (list.getJobsList().stream().allMatch(job -> JobStates.isTerminal(job.getState()))) {
            confirmNoFence();
        }
        return list;
    }

    /** Lists only what is in the decision log. */
    public RetainedJobList listRetainedJobs() throws IOException, InterruptedException {
        confirmState();
        RetainedJobList list = RetentionService.listJobs(state);
        awaitDecision();
        return list;
    }

    /** Returns once no job can resume {@code jobId} any more. Deleting twice succeeds. */
    public void deleteRetainedData(long jobId) throws IOException, InterruptedException {
        confirmJobState(jobId);
        if (!reporter.getJob(jobId).isEnded()) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "job " + Identifiers.formatId(jobId) + " has not ended; cancel it first");
        }
        RetentionService.releaseData(leader, jobId, "the retained data is deleted on request");
        awaitDecision();
    }

    /** Shows no deletion that is not in the decision log. */
    public CacheList listCaches() throws IOException, InterruptedException {
        confirmState();
        CacheList list = leader.getCaches().listCaches();
        awaitDecision();
        return list;
    }

    /**
     * Returns once the deletion is in the decision log, and the objects are deleted. Deleting twice
     * succeeds.
     */
    public void deleteCache(String name, Caller caller) throws IOException, InterruptedException {
        confirmState();
        caller.checkOwner(state.findCacheOwner(name).orElse(caller.name()), "the cache " + name);
        Optional<Long> userId = leader.getCaches().commitDeletion(name);
        awaitDecision();
        if (userId.isPresent()) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "the unfinished job %s uses the cache %s"
                            .formatted(Identifiers.formatId(userId.get()), name));
        }
        confirmNoFence();
        leader.getCaches().deleteEarlierGenerations(name);
    }

    public AttemptPage listAttempts(long jobId, double sinceEpochSeconds)
            throws IOException, InterruptedException {
        confirmJobState(jobId);
        return reporter.listAttempts(jobId, Math.round(sinceEpochSeconds * 1e6));
    }

    public JobLog getJobLog(long jobId) throws IOException, InterruptedException {
        confirmJobState(jobId);
        return reporter.createLog(jobId);
    }

    public OutputFileList listFiles(long jobId, String outputName)
            throws IOException, InterruptedException {
        return outputs.listFiles(getJob(jobId), outputName);
    }

    public ExportReport exportFiles(long jobId, ExportRequest request)
            throws IOException, InterruptedException {
        return outputs.exportFiles(getJob(jobId), request);
    }

    public TaskLogPage readTaskLogs(TaskLogQuery query) throws IOException, InterruptedException {
        confirmJobState(query.jobId());
        JobMetadata job = reporter.getJob(query.jobId());
        if (query.pageToken().isEmpty()) {
            query.checkIndexes(reporter.createReport(job));
            leader.getTaskLogs().writeBatches();
        }
        return query.readPage(context.store(), context.layout());
    }

    public ClusterStatus getClusterStatus() throws IOException, InterruptedException {
        appender.confirmLeadership();
        return leader
                .queryScheduler(
                        (scheduler, _) -> scheduler.createFleetStatus(),
                        ClusterStatus.getDefaultInstance())
                .toBuilder()
                .setLeaderId(leader.getMember().getMemberId())
                .addAllCoordinators(leader.getMember().createMemberStatuses())
                .addAllWorkers(leader.queryScheduler(Scheduler::createWorkerStatuses, List.of()))
                .setUsableWorkerCount(
                        leader.queryScheduler(
                                (scheduler, _) -> scheduler.getUsableWorkerCount(), 0))
                .setStoreReachable(leader.isStoreReachable())
                .setStoreUri(context.layout().storeUri())
                .setRelease(Releases.CURRENT)
                .build();
    }

    /** Returns the pool's new record, which keeps the fields that {@code price} lacks. */
    public PriceChanged setPrice(PriceChanged price) throws IOException, InterruptedException {
        awaitRestoredState();
        PriceChanged merged =
                state.getClusterRecords().stream()
                        .filter(MetadataRecord::hasPriceChanged)
                        .map(MetadataRecord::getPriceChanged)
                        .filter(previous -> previous.getPool().equals(price.getPool()))
                        .findAny()
                        .map(previous -> previous.toBuilder().mergeFrom(price).build())
                        .orElse(price);
        appender.commitRecord(leader.getClock().createRecord(0).setPriceChanged(merged));
        awaitDecision();
        return merged;
    }

    public FleetOrders exchangeFleetReport(FleetReport report)
            throws IOException, InterruptedException {
        if (!context.autoscaling().isEnabled()) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "a driver needs coordinators that were started with --autoscale");
        }
        awaitRestoredState();
        FleetOrders orders =
                leader.queryScheduler(
                        (scheduler, nowMicros) -> scheduler.exchangeFleetReport(report, nowMicros),
                        FleetOrders.getDefaultInstance());
        // A deposed leader has lost its workers, and would terminate their machines.
        appender.confirmLeadership();
        return orders;
    }

    public RevocationStatistics getStatistics() throws IOException, InterruptedException {
        confirmState();
        return state.getClusterRecords().stream()
                .filter(MetadataRecord::hasStatistics)
                .map(MetadataRecord::getStatistics)
                .map(LeaderService::removeSchedulerFields)
                .findAny()
                .orElse(RevocationStatistics.getDefaultInstance());
    }

    public void setStatistics(RevocationStatistics statistics)
            throws IOException, InterruptedException {
        awaitRestoredState();
        appender.commitRecord(
                leader.getClock().createRecord(0).setStatistics(removeSchedulerFields(statistics)));
        awaitDecision();
    }

    /** A scheduler ignores records with its own id. */
    private static RevocationStatistics removeSchedulerFields(RevocationStatistics statistics) {
        return statistics.toBuilder().clearSchedulerId().build();
    }

    private void confirmState() throws IOException, InterruptedException {
        awaitRestoredState();
        appender.confirmLeadership();
    }

    private void confirmJobState(long jobId) throws IOException, InterruptedException {
        confirmState();
        if (state.findJob(jobId).isEmpty()) {
            confirmNoFence();
        }
    }

    /** A fenced group keeps its Raft quorum, but lacks the jobs of its successor. */
    private void confirmNoFence() throws IOException {
        String problem = "it is unreachable";
        if (leader.isStoreReachable()) {
            try {
                leader.getDecisions().probeLog();
                return;
            } catch (IOException e) {
                problem = e.toString();
            }
        }
        throw ErrorCode.STORE_UNREACHABLE.createException(
                "the leader cannot confirm in the store %s that it knows all jobs: %s"
                        .formatted(context.layout().storeUri(), problem));
    }

    /** Until the tenure has started, the decision log may hold records that the state lacks. */
    private void awaitRestoredState() throws IOException, InterruptedException {
        if (!leader.awaitSchedulerStart()) {
            throw ErrorCode.STORE_UNREACHABLE.createException(
                    "all jobs are stalled: the leader cannot read the decision log in "
                            + context.layout().storeUri());
        }
    }

    private void awaitDecision() throws IOException, InterruptedException {
        if (!leader.awaitLogged(state.getPosition().getSequence(), DECISION_TIMEOUT)) {
            throw ErrorCode.STORE_UNREACHABLE.createException(
                    "the request is replicated but not yet in the decision log in %s; repeat it"
                            .formatted(context.layout().storeUri()));
        }
    }
}
