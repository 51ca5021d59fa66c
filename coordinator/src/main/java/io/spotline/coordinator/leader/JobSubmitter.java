package io.spotline.coordinator.leader;

import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.spotline.coordinator.access.Caller;
import io.spotline.coordinator.metadata.IdempotencyKeys;
import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.planning.PlanningRequest;
import io.spotline.coordinator.planning.PlanningService;
import io.spotline.coordinator.submission.AccessProbes;
import io.spotline.coordinator.submission.ByteBudget;
import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.PackedBranches;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.coordinator.submission.ResumptionPlanner;
import io.spotline.coordinator.submission.SizeLimits;
import io.spotline.coordinator.submission.StalePlanException;
import io.spotline.coordinator.submission.SubmissionRegistry;
import io.spotline.coordinator.submission.UnfinishedPlans;
import io.spotline.coordinator.tenure.LeaderContext;
import io.spotline.coordinator.tenure.RecordAppender;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.CacheOwner;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobList;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.KeyOwner;
import io.spotline.protocol.message.RecordOutcome;
import io.spotline.protocol.message.StateRecord;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/** Commits submissions, each idempotency key at most once. */
final class JobSubmitter {
    @FunctionalInterface
    private interface SubmissionFactory {
        JobSubmitted createSubmission() throws IOException, InterruptedException;
    }

    private static final int MAX_STALE_PLAN_COUNT = 3;
    private static final int MAX_REPLANNED_REQUEST_COUNT = 1000;

    // A slow planning spans several repetitions of its request.
    private final Map<ByteString, Integer> stalePlanCountsByDigest =
            CacheBuilder.newBuilder()
                    .maximumSize(MAX_REPLANNED_REQUEST_COUNT)
                    .<ByteString, Integer>build()
                    .asMap();
    private final ByteBudget planningBudget =
            new ByteBudget("the submissions that are being planned", SizeLimits.MAX_PLAN_BYTES);
    private final SubmissionRegistry registry = new SubmissionRegistry();
    private final UnfinishedPlans unfinishedPlans;
    private final Leader leader;
    private final LeaderContext context;
    private final PlanningService plannings;
    private final StateBarriers barriers;
    private final MetadataState state;
    private final RecordAppender appender;

    JobSubmitter(
            Leader leader,
            LeaderContext context,
            PlanningService plannings,
            StateBarriers barriers) {
        this.leader = leader;
        this.context = context;
        this.plannings = plannings;
        this.barriers = barriers;
        state = leader.getState();
        appender = leader.getAppender();
        unfinishedPlans = new UnfinishedPlans(this::listUnfinishedSubmissions);
    }

    /** Returns once the submission is in the decision log. */
    JobReport submitJob(SubmitRequest request, String submissionId, Caller caller)
            throws IOException, InterruptedException {
        SubmissionRegistry.Entry entry = registry.getEntry(caller.name(), submissionId);
        try (ByteBudget.Reservation memory = planningBudget.openReservation()) {
            return entry.runRequest(() -> submitJob(request, entry, caller, memory));
        }
    }

    /** Does not wait for the decision log, so a store outage hides no job from the client. */
    JobList withdrawSubmission(String submissionId, Caller caller)
            throws IOException, InterruptedException {
        registry.withdrawSubmission(caller.name(), submissionId);
        barriers.confirmState();
        JobList.Builder jobs = JobList.newBuilder();
        for (JobMetadata job : state.getJobs()) {
            if (job.getSubmission().getJobSubmitted().getSubmissionId().equals(submissionId)
                    && job.getOwner().equals(caller.name())) {
                jobs.addJobsBuilder().setJobId(Identifiers.formatId(job.getJobId()));
            }
        }
        return jobs.build();
    }

    private JobReport submitJob(
            SubmitRequest request,
            SubmissionRegistry.Entry entry,
            Caller caller,
            ByteBudget.Reservation memory)
            throws IOException, InterruptedException {
        long jobId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        String key = request.getIdempotencyKey();
        if (request.hasGraph() && !request.hasSql()) {
            JobSubmitted submission =
                    context.planner()
                            .createSubmission(
                                    PackedBranches.unpackBranches(request, memory), jobId);
            return submitOnce(
                    entry,
                    caller,
                    key,
                    jobId,
                    memory,
                    () -> submission,
                    existing ->
                            existing.getDefinitionSha256()
                                    .equals(
                                            IdempotencyKeys.digestDefinition(
                                                    submission.getDefinition())));
        }
        PlanningRequest planning = new PlanningRequest(request);
        while (true) {
            try {
                return submitOnce(
                        entry,
                        caller,
                        key,
                        jobId,
                        memory,
                        () -> plannings.planSubmission(planning, jobId),
                        existing -> planning.matchesDigest(existing.getRequestDigest()));
            } catch (StalePlanException e) {
                if (stalePlanCountsByDigest.merge(planning.getDigest(), 1, Integer::sum)
                        >= MAX_STALE_PLAN_COUNT) {
                    stalePlanCountsByDigest.remove(planning.getDigest());
                    throw e;
                }
            }
        }
    }

    /** Returns the job that has {@code key}, or else commits a new one with {@code newJobId}. */
    private JobReport submitOnce(
            SubmissionRegistry.Entry entry,
            Caller caller,
            String key,
            long newJobId,
            ByteBudget.Reservation memory,
            SubmissionFactory factory,
            Predicate<KeyOwner> isSameSubmission)
            throws IOException, InterruptedException {
        long jobId = newJobId;
        barriers.awaitRestoredState();
        context.planner().getJars().beginRequest();
        try {
            if (state.findKeyOwner(key).isEmpty()) {
                entry.checkNotWithdrawn();
                commitSubmission(
                        factory.createSubmission().toBuilder()
                                .setOwner(caller.name())
                                .setSubmissionId(entry.getSubmissionId())
                                .build(),
                        entry,
                        caller,
                        memory);
            }
        } catch (RequestRefusedException e) {
            // A concurrent request with the same key may have reserved or published the output.
            appender.confirmLeadership();
            if (state.findKeyOwner(key).isEmpty()) {
                throw e;
            }
        } finally {
            context.planner().getJars().endRequest();
        }
        Optional<KeyOwner> keyOwner = state.findKeyOwner(key);
        if (keyOwner.isPresent() && keyOwner.get().getJobId() != jobId) {
            appender.confirmLeadership();
            barriers.awaitDecision();
            jobId = keyOwner.get().getJobId();
            if (!caller.canActFor(keyOwner.get().getOwner())
                    || !isSameSubmission.test(keyOwner.get())) {
                throw ErrorCode.IDEMPOTENCY_CONFLICT.createException(
                        "idempotency_key=%s belongs to job %s, which has another owner, name, jar, class, query, arguments or output"
                                .formatted(key, Identifiers.formatId(jobId)));
            }
        } else {
            barriers.awaitDecision();
        }
        leader.getPublisher().awaitMarker(jobId);
        return leader.getReporter().findLoggedReport(jobId).orElseThrow();
    }

    private void commitSubmission(
            JobSubmitted submission,
            SubmissionRegistry.Entry entry,
            Caller caller,
            ByteBudget.Reservation memory)
            throws IOException, InterruptedException {
        JobDefinition definition = submission.getDefinition();
        checkOutput(submission);
        JobSubmitted pinned =
                ResumptionPlanner.addResumption(
                        context.planner().pinInputs(submission, state.getJarGeneration(), memory),
                        state,
                        context.store());
        AccessProbes.checkAccess(context.store(), pinned);
        JobSubmitted planned = leader.getCaches().addLookup(pinned, caller);
        // Another job can have published and ended while the inputs were listed.
        checkOutput(submission);
        RecordOutcome outcome =
                unfinishedPlans.admitSubmission(
                        planned, () -> entry.runCommit(() -> commitPlan(planned)));
        if (outcome == RecordOutcome.RECORD_OUTCOME_ACCEPTED) {
            return;
        }
        if (outcome == RecordOutcome.RECORD_OUTCOME_CACHE_DELETED) {
            commitSubmission(submission, entry, caller, memory);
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

    private RecordOutcome commitPlan(JobSubmitted planned)
            throws IOException, InterruptedException {
        claimCache(planned);
        JobDefinition definition = planned.getDefinition();
        int groupEpoch = leader.getMember().getGroup().getGroupEpoch();
        return appender.commitRecord(
                leader.getClock()
                        .createRecord(definition.getJobId())
                        .setJobSubmitted(
                                planned.toBuilder()
                                        .setGroupEpoch(groupEpoch)
                                        .setHasOutputMarker(
                                                !StorageUris.isS3Uri(definition.getOutputUri()))));
    }

    private List<JobSubmitted> listUnfinishedSubmissions() {
        return state.getJobs().stream()
                .filter(job -> !job.isEnded())
                .map(job -> job.getSubmission().getJobSubmitted())
                .toList();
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
    private void checkOutput(JobSubmitted submission) throws IOException, InterruptedException {
        if (submission.hasQueryResult()) {
            // Only this job's id names its result, inside the cluster's own directories.
            return;
        }
        String outputUri = submission.getDefinition().getOutputUri();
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
        barriers.awaitDecision();
        return ErrorCode.OUTPUT_RESERVED.createException(
                "output %s equals, contains or is inside the output that %s has reserved"
                        .formatted(outputUri, owner));
    }
}
