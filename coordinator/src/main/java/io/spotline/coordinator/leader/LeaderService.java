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
import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.tenure.LeaderContext;
import io.spotline.coordinator.tenure.RecordAppender;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.AttemptPage;
import io.spotline.protocol.message.CacheList;
import io.spotline.protocol.message.ClusterStatus;
import io.spotline.protocol.message.ExportReport;
import io.spotline.protocol.message.ExportRequest;
import io.spotline.protocol.message.FleetOrders;
import io.spotline.protocol.message.FleetReport;
import io.spotline.protocol.message.JobList;
import io.spotline.protocol.message.JobLog;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.OutputFileList;
import io.spotline.protocol.message.PriceChanged;
import io.spotline.protocol.message.QueryExplanation;
import io.spotline.protocol.message.QueryResult;
import io.spotline.protocol.message.RetainedJobList;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.protocol.message.TaskLogPage;
import io.spotline.protocol.message.TokenList;
import io.spotline.protocol.message.TokenReport;
import io.spotline.protocol.message.TokenRequest;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerEvent;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The operations of the REST API. Every result is confirmed by a Raft commit, so a deposed leader
 * throws {@link io.spotline.coordinator.replication.NotLeaderException} instead of answering.
 */
public final class LeaderService {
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
    private final StateBarriers barriers;
    private final JobSubmitter submitter;

    LeaderService(Leader leader, LeaderContext context, PlanningService plannings) {
        this.plannings = plannings;
        tokens = new TokenService(leader);
        results = new QueryResults(context.store(), context.layout());
        this.leader = leader;
        this.context = context;
        state = leader.getState();
        appender = leader.getAppender();
        reporter = leader.getReporter();
        outputs = new OutputService(leader, context);
        barriers = new StateBarriers(leader, context);
        submitter = new JobSubmitter(leader, context, plannings, barriers);
    }

    /** Returns the generation in which to store a jar for the next submission. */
    public long getJarGeneration() throws IOException, InterruptedException {
        barriers.awaitRestoredState();
        return state.getJarGeneration();
    }

    /** Returns once the submission is in the decision log. */
    public JobReport submitJob(SubmitRequest request, String submissionId, Caller caller)
            throws IOException, InterruptedException {
        return submitter.submitJob(request, submissionId, caller);
    }

    /** Returns the id of the submission's job, if any. It creates none afterwards. */
    public JobList withdrawSubmission(String submissionId, Caller caller)
            throws IOException, InterruptedException {
        return submitter.withdrawSubmission(submissionId, caller);
    }

    /** Returns {@code jobId}, unless {@code caller} is neither the job's owner nor an admin. */
    public long checkOwner(long jobId, Caller caller) throws IOException, InterruptedException {
        if (caller.role() != Role.ADMIN) {
            barriers.confirmJobState(jobId);
            caller.checkOwner(
                    reporter.getJob(jobId).getOwner(), "job " + Identifiers.formatId(jobId));
        }
        return jobId;
    }

    /** Refuses a token whose revocation any leader has acknowledged. Does not call the store. */
    public Caller identifyCaller(String token) throws IOException, InterruptedException {
        barriers.confirmState();
        return TokenService.findCaller(state, token)
                .orElseThrow(TokenService::createUnauthorizedException);
    }

    public TokenList listTokens() throws IOException, InterruptedException {
        barriers.confirmState();
        TokenList list = tokens.listTokens();
        barriers.awaitDecision();
        return list;
    }

    /** Returns once the token is in the decision log. Repeating the request succeeds. */
    public TokenReport createToken(String name, TokenRequest request)
            throws IOException, InterruptedException {
        barriers.confirmState();
        Optional<TokenReport> report = tokens.createToken(name, request);
        barriers.awaitDecision();
        return report.orElseThrow(
                () ->
                        ErrorCode.TOKEN_EXISTS.createException(
                                "the name %s has a token already, or this token has been used before"
                                        .formatted(name)));
    }

    /** Returns once the revocation is in the decision log. */
    public void revokeToken(String name) throws IOException, InterruptedException {
        barriers.confirmState();
        tokens.revokeToken(name);
        barriers.awaitDecision();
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
        barriers.confirmJobState(jobId);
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
        barriers.awaitDecision();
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
            barriers.awaitRestoredState();
            leader.awaitJobEnd(jobId, waitTime);
        }
    }

    public JobReport getJob(long jobId) throws IOException, InterruptedException {
        // A final report never changes.
        if (state.findJob(jobId).filter(JobMetadata::isEnded).isEmpty()) {
            barriers.confirmJobState(jobId);
        } else {
            barriers.awaitRestoredState();
        }
        return reporter.findLoggedReport(jobId)
                .orElseThrow(() -> JobReporter.createNotFoundException(jobId));
    }

    public JobList listJobs() throws IOException, InterruptedException {
        barriers.confirmState();
        JobList list = JobList.newBuilder().addAllJobs(reporter.listLoggedSummaries()).build();
        // An unfinished job states an outage as its stall reason.
        if (list.getJobsList().stream().allMatch(job -> JobStates.isTerminal(job.getState()))) {
            barriers.confirmNoFence();
        }
        return list;
    }

    /** Lists only what is in the decision log. */
    public RetainedJobList listRetainedJobs() throws IOException, InterruptedException {
        barriers.confirmState();
        RetainedJobList list = RetentionService.listJobs(state);
        barriers.awaitDecision();
        return list;
    }

    /** Returns once no job can resume {@code jobId} any more. Deleting twice succeeds. */
    public void deleteRetainedData(long jobId) throws IOException, InterruptedException {
        barriers.confirmJobState(jobId);
        if (!reporter.getJob(jobId).isEnded()) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "job " + Identifiers.formatId(jobId) + " has not ended; cancel it first");
        }
        RetentionService.releaseData(leader, jobId, "the retained data is deleted on request");
        barriers.awaitDecision();
    }

    /** Shows no deletion that is not in the decision log. */
    public CacheList listCaches() throws IOException, InterruptedException {
        barriers.confirmState();
        CacheList list = leader.getCaches().listCaches();
        barriers.awaitDecision();
        return list;
    }

    /**
     * Returns once the deletion is in the decision log, and the objects are deleted. Deleting twice
     * succeeds.
     */
    public void deleteCache(String name, Caller caller) throws IOException, InterruptedException {
        barriers.confirmState();
        caller.checkOwner(state.findCacheOwner(name).orElse(caller.name()), "the cache " + name);
        Optional<Long> userId = leader.getCaches().commitDeletion(name);
        barriers.awaitDecision();
        if (userId.isPresent()) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "the unfinished job %s uses the cache %s"
                            .formatted(Identifiers.formatId(userId.get()), name));
        }
        barriers.confirmNoFence();
        leader.getCaches().deleteEarlierGenerations(name);
    }

    public AttemptPage listAttempts(long jobId, double sinceEpochSeconds)
            throws IOException, InterruptedException {
        barriers.confirmJobState(jobId);
        return reporter.listAttempts(jobId, Math.round(sinceEpochSeconds * 1e6));
    }

    public JobLog getJobLog(long jobId) throws IOException, InterruptedException {
        barriers.confirmJobState(jobId);
        return reporter.createLog(jobId);
    }

    public OutputFileList listFiles(long jobId, String outputName)
            throws IOException, InterruptedException {
        return outputs.listFiles(getJob(jobId), outputName);
    }

    public ExportReport exportFiles(long jobId, Caller caller, ExportRequest request)
            throws IOException, InterruptedException {
        JobReport report = getJob(jobId);
        // No SELECT has a report once it has left the list.
        if (state.findEvictedReport(jobId).isEmpty()
                && reporter.getJob(jobId).getSubmission().getJobSubmitted().hasQueryResult()) {
            caller.checkOwner(report.getOwner(), "job " + Identifiers.formatId(jobId));
        }
        return outputs.exportFiles(report, request);
    }

    public TaskLogPage readTaskLogs(TaskLogQuery query) throws IOException, InterruptedException {
        barriers.confirmJobState(query.jobId());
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
        barriers.awaitRestoredState();
        PriceChanged merged =
                state.getClusterRecords().stream()
                        .filter(MetadataRecord::hasPriceChanged)
                        .map(MetadataRecord::getPriceChanged)
                        .filter(previous -> previous.getPool().equals(price.getPool()))
                        .findAny()
                        .map(previous -> previous.toBuilder().mergeFrom(price).build())
                        .orElse(price);
        appender.commitRecord(leader.getClock().createRecord(0).setPriceChanged(merged));
        barriers.awaitDecision();
        return merged;
    }

    public FleetOrders exchangeFleetReport(FleetReport report)
            throws IOException, InterruptedException {
        if (!context.autoscaling().isEnabled()) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "a driver needs coordinators that were started with --autoscale");
        }
        barriers.awaitRestoredState();
        FleetOrders orders =
                leader.queryScheduler(
                        (scheduler, nowMicros) -> scheduler.exchangeFleetReport(report, nowMicros),
                        FleetOrders.getDefaultInstance());
        // A deposed leader has lost its workers, and would terminate their machines.
        appender.confirmLeadership();
        return orders;
    }

    public RevocationStatistics getStatistics() throws IOException, InterruptedException {
        barriers.confirmState();
        return state.getClusterRecords().stream()
                .filter(MetadataRecord::hasStatistics)
                .map(MetadataRecord::getStatistics)
                .map(LeaderService::removeSchedulerFields)
                .findAny()
                .orElse(RevocationStatistics.getDefaultInstance());
    }

    public void setStatistics(RevocationStatistics statistics)
            throws IOException, InterruptedException {
        barriers.awaitRestoredState();
        appender.commitRecord(
                leader.getClock().createRecord(0).setStatistics(removeSchedulerFields(statistics)));
        barriers.awaitDecision();
    }

    /** A scheduler ignores records with its own id. */
    private static RevocationStatistics removeSchedulerFields(RevocationStatistics statistics) {
        return statistics.toBuilder().clearSchedulerId().build();
    }
}
