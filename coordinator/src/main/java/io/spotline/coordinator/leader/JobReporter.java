package io.spotline.coordinator.leader;

import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.AttemptPage;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.JobLog;
import io.spotline.protocol.message.JobLogEntry;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.protocol.message.StateRecord;
import io.spotline.scheduler.PolicyKind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Creates reports and logs from the local state, which the caller has confirmed to be current. */
final class JobReporter {
    private static final double MICROS_PER_SECOND = 1e6;
    private static final Duration DECISION_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration ACCOUNTING_TIMEOUT = Duration.ofMillis(250);

    /**
     * Exceeds the accounting interval, so that the next leader's clock starts after a reported
     * time.
     */
    private static final double MAX_WALL_LAG_SECONDS = 2;

    private static final String STORE_STALL_REASON = "the object store is unreachable";

    private final Leader leader;

    JobReporter(Leader leader) {
        this.leader = leader;
    }

    JobMetadata getJob(long jobId) throws RequestRefusedException {
        return leader.getState().findJob(jobId).orElseThrow(() -> createNotFoundException(jobId));
    }

    static RequestRefusedException createNotFoundException(long jobId) {
        return ErrorCode.NOT_FOUND.createException(
                "there is no job " + Identifiers.formatId(jobId));
    }

    /**
     * Returns a report that no recovery can revoke. While the store is unreachable, a job whose
     * submission is not in the decision log is absent, and one whose end is not there is stalled.
     */
    Optional<JobReport> findLoggedReport(long jobId) throws IOException, InterruptedException {
        Optional<JobMetadata> job = leader.getState().findJob(jobId);
        if (job.isEmpty()) {
            return leader.getState().findEvictedReport(jobId);
        }
        if (!awaitLogged(job.get().getSubmissionSequence())) {
            return Optional.empty();
        }
        awaitLoggedAccounting(List.of(job.get()));
        JobReport report = createReport(job.get());
        boolean isLogged = awaitLogged(getDecisionSequence(jobId));
        return Optional.of(replaceUnloggedTimes(jobId, report, isLogged));
    }

    /**
     * Returns what {@link #findLoggedReport} would for each job, without the stages and the
     * history. It takes one scheduler query, because each query waits for a scheduling pass over
     * all jobs.
     */
    List<JobReport> listLoggedSummaries() throws IOException, InterruptedException {
        List<JobMetadata> jobs = leader.getState().getJobs();
        awaitLogged(jobs.stream().mapToLong(JobMetadata::getSubmissionSequence).max().orElse(0));
        long loggedSequence = leader.getDecisions().getLoggedSequence();
        List<JobMetadata> loggedJobs =
                jobs.stream().filter(job -> job.getSubmissionSequence() <= loggedSequence).toList();
        awaitLoggedAccounting(loggedJobs);
        Map<Long, JobReport> liveReportsByJobId = queryLiveReports(loggedJobs);
        Map<Long, JobReport> reportsByJobId = new LinkedHashMap<>();
        for (JobMetadata job : loggedJobs) {
            reportsByJobId.put(job.getJobId(), completeReport(job, liveReportsByJobId));
        }
        Map<Long, Long> decisionSequencesByJobId =
                reportsByJobId.keySet().stream()
                        .collect(Collectors.toMap(jobId -> jobId, this::getDecisionSequence));
        awaitLogged(decisionSequencesByJobId.values().stream().reduce(0L, Math::max));
        List<JobReport> summaries = new ArrayList<>();
        loggedJobs.forEach(
                job -> {
                    long jobId = job.getJobId();
                    JobReport report = Objects.requireNonNull(reportsByJobId.get(jobId));
                    boolean isLogged =
                            decisionSequencesByJobId.getOrDefault(jobId, 0L)
                                    <= leader.getDecisions().getLoggedSequence();
                    summaries.add(
                            JobMetadata.summarizeReport(
                                    replaceUnloggedTimes(jobId, report, isLogged)));
                });
        return summaries;
    }

    /** Until a tenure has read the decision log, all unfinished jobs are stalled. */
    List<JobReport> listStalledSummaries() throws IOException, InterruptedException {
        Stream<JobReport> summaries =
                leader.hasScheduler()
                        ? listLoggedSummaries().stream()
                        : leader.getState().getJobs().stream()
                                .filter(job -> !job.isEnded())
                                .map(
                                        job ->
                                                JobMetadata.summarizeReport(
                                                        completeReport(job, Map.of())));
        return summaries.filter(job -> job.getState().equals(JobStates.STALLED)).toList();
    }

    /** Has the latest accounting of {@code jobs} logged, unless the store is slow. */
    private void awaitLoggedAccounting(List<JobMetadata> jobs)
            throws IOException, InterruptedException {
        long sequence =
                jobs.stream()
                        .filter(job -> !job.isEnded())
                        .flatMap(job -> job.records().stream())
                        .filter(retained -> retained.getRecord().hasAccounting())
                        .mapToLong(StateRecord::getSequence)
                        .max()
                        .orElse(0);
        if (leader.isStoreReachable()) {
            leader.awaitLogged(sequence, ACCOUNTING_TIMEOUT);
        }
    }

    /**
     * Takes the times from the decision log, unless {@code report} is final. A recovered group
     * continues from there, so later values could decrease. Only the wall time advances without the
     * log, because every leader derives it from the submission.
     */
    private JobReport replaceUnloggedTimes(long jobId, JobReport report, boolean isDecisionLogged) {
        boolean isEnded = JobStates.isTerminal(report.getState());
        if (isEnded && isDecisionLogged) {
            return report;
        }
        JobReport accounting = leader.getDecisions().getLoggedAccounting(jobId);
        JobReport.Builder logged =
                (isDecisionLogged ? report : markStalled(jobId, report)).toBuilder();
        JobMetadata.copyAccountedTimes(accounting, logged);
        // An end's report is older than the replies that have overtaken its commit.
        double elapsedSeconds =
                isEnded
                        ? leader.getClock().getNowMicros() / MICROS_PER_SECOND
                                - report.getSubmittedEpochSeconds()
                        : report.getWallSeconds();
        double wallSeconds =
                Math.max(
                        accounting.getWallSeconds(),
                        Math.min(report.getWallSeconds(), elapsedSeconds - MAX_WALL_LAG_SECONDS));
        return logged.setWallSeconds(wallSeconds)
                .setAccountedWallSeconds(accounting.getWallSeconds())
                .build();
    }

    /**
     * Raises the times of a delayed {@code finalReport} to the present, so that they are not below
     * those of a report from the delay. Half of {@link #MAX_WALL_LAG_SECONDS} needs no correction.
     */
    void raiseWallTime(long jobId, JobReport.Builder finalReport) {
        JobMetadata job = leader.getState().findJob(jobId).orElse(null);
        if (job == null) {
            return;
        }
        job.copyLaterAccounting(finalReport);
        long elapsedMicros = leader.getClock().getNowMicros() - job.getSubmission().getTimeMicros();
        double wallSeconds = elapsedMicros / MICROS_PER_SECOND;
        if (wallSeconds - finalReport.getWallSeconds() > MAX_WALL_LAG_SECONDS / 2) {
            finalReport.setWallSeconds(wallSeconds);
        }
    }

    private long getDecisionSequence(long jobId) {
        return leader.getState().findJob(jobId).map(JobMetadata::getDecisionSequence).orElse(0L);
    }

    /** Hides the commit or the end of a job, which is not in the decision log yet. */
    private JobReport markStalled(long jobId, JobReport report) {
        JobReport.Builder stalled =
                report.toBuilder()
                        .setState(JobStates.STALLED)
                        .setStallReason(STORE_STALL_REASON)
                        .clearFailure();
        leader.getState().findJob(jobId).ifPresent(ended -> hideUnloggedRecords(ended, stalled));
        return stalled.build();
    }

    /** A final report lists every replicated exclusion, and every such checkpoint as saved. */
    private void hideUnloggedRecords(JobMetadata job, JobReport.Builder report) {
        long loggedSequence = leader.getDecisions().getLoggedSequence();
        List<Failure> loggedFailures = job.listFailedBranches(loggedSequence);
        if (loggedFailures.size() < job.listFailedBranches(Long.MAX_VALUE).size()) {
            report.clearFailedBranches().addAllFailedBranches(loggedFailures);
        }
        for (StateRecord retained : job.records()) {
            if (retained.getRecord().hasCheckpointSaved()
                    && retained.getSequence() > loggedSequence) {
                int stageIndex = retained.getRecord().getCheckpointSaved().getStageIndex();
                if (stageIndex < report.getStagesCount()
                        && report.getStages(stageIndex).getCheckpointState().equals("saved")) {
                    report.getStagesBuilder(stageIndex).setCheckpointState("pending");
                    report.setSavedCheckpointCount(report.getSavedCheckpointCount() - 1);
                }
            }
        }
    }

    private boolean awaitLogged(long sequence) throws IOException, InterruptedException {
        return leader.awaitLogged(sequence, DECISION_TIMEOUT);
    }

    JobReport createReport(long jobId) throws IOException, InterruptedException {
        return createReport(getJob(jobId));
    }

    JobReport createReport(JobMetadata job) throws IOException, InterruptedException {
        return completeReport(job, queryLiveReports(List.of(job)));
    }

    private Map<Long, JobReport> queryLiveReports(List<JobMetadata> jobs)
            throws IOException, InterruptedException {
        List<Long> jobIds =
                jobs.stream().filter(job -> !job.isEnded()).map(JobMetadata::getJobId).toList();
        if (jobIds.isEmpty()) {
            return Map.of();
        }
        return leader.queryScheduler(
                (scheduler, nowMicros) -> {
                    Map<Long, JobReport> reportsByJobId = new HashMap<>();
                    for (long jobId : jobIds) {
                        scheduler
                                .createJobReport(jobId, nowMicros)
                                .ifPresent(report -> reportsByJobId.put(jobId, report));
                    }
                    return reportsByJobId;
                },
                Map.of());
    }

    /** Combines the scheduler's report of a job with the job's replicated records. */
    private JobReport completeReport(
            JobMetadata queriedJob, Map<Long, JobReport> liveReportsByJobId) {
        long jobId = queriedJob.getJobId();
        // The job may have ended during the query.
        JobMetadata job = leader.getState().findJob(jobId).orElse(queriedJob);
        Optional<MetadataRecord> end = job.findRecord(RecordCase.JOB_ENDED);
        if (end.isPresent()) {
            return end.get().getJobEnded().toBuilder().setOwner(job.getOwner()).build();
        }
        JobReport.Builder report =
                Objects.requireNonNullElseGet(
                        liveReportsByJobId.get(jobId), () -> createStoredReport(job))
                        .toBuilder();
        Optional<String> stallReason =
                leader.getOutputFinder()
                        .findStallReason(jobId)
                        .or(() -> leader.getPublisher().findProblem(jobId));
        if (!leader.isStoreReachable()) {
            stallReason = Optional.of(STORE_STALL_REASON);
        }
        if (stallReason.isPresent()) {
            report.setState(JobStates.STALLED).setStallReason(stallReason.get());
        } else if (job.findRecord(RecordCase.COMMIT_DECIDED).isPresent()) {
            report.setState(JobStates.COMMITTING).clearStallReason();
        } else if (JobStates.isTerminal(report.getState())) {
            // A job has ended only once its job_ended record is committed.
            report.setState(JobStates.RUNNING).clearFailure();
        }
        if (report.getState().equals(JobStates.RUNNING)) {
            leader.findWorkerShortage(job)
                    .ifPresent(reason -> report.setState(JobStates.STALLED).setStallReason(reason));
        }
        return report.setOwner(job.getOwner()).build();
    }

    /** Returns the last replicated counters, for the time in which no scheduler runs. */
    private JobReport createStoredReport(JobMetadata job) {
        MetadataRecord submission = job.getSubmission();
        String policy = submission.getJobSubmitted().getOptions().getPolicy();
        long elapsedMicros = leader.getClock().getNowMicros() - submission.getTimeMicros();
        return job.findRecord(RecordCase.ACCOUNTING)
                .map(record -> record.getAccounting().toBuilder())
                .orElseGet(JobReport::newBuilder)
                .clearStages()
                .addAllFailedBranches(
                        job.listFailedBranches(leader.getDecisions().getLoggedSequence()))
                .setJobId(Identifiers.formatId(job.getJobId()))
                .setName(job.getDefinition().getName())
                .setState(JobStates.STALLED)
                .setStallReason(leader.getSchedulerStallReason())
                .setPolicy(PolicyKind.parseName(policy).getName())
                .setPriority(submission.getJobSubmitted().getOptions().getPriority())
                .setOutputUri(job.getDefinition().getOutputUri())
                .setSubmittedEpochSeconds(submission.getTimeMicros() / MICROS_PER_SECOND)
                .setWallSeconds(elapsedMicros / MICROS_PER_SECOND)
                .build();
    }

    AttemptPage listAttempts(long jobId, long startMicros)
            throws IOException, InterruptedException {
        if (leader.getState().findJob(jobId).isEmpty()) {
            throw createNotFoundException(jobId);
        }
        return leader.queryScheduler(
                (scheduler, nowMicros) -> scheduler.listAttempts(jobId, startMicros, nowMicros),
                AttemptPage.getDefaultInstance());
    }

    /** Ends before an exclusion, a commit decision or an end that is not in the decision log. */
    JobLog createLog(long jobId) throws IOException, InterruptedException {
        JobMetadata job = getJob(jobId);
        awaitLogged(job.getDecisionSequence());
        long loggedSequence = leader.getDecisions().getLoggedSequence();
        JobLog.Builder log = JobLog.newBuilder();
        for (StateRecord retained : job.records()) {
            MetadataRecord record = retained.getRecord();
            if ((record.hasCommitDecided() || record.hasJobEnded() || record.hasBranchFailed())
                    && retained.getSequence() > loggedSequence) {
                break;
            }
            String message =
                    retained.hasLogMessage() ? retained.getLogMessage() : describeRecord(record);
            if (!message.isEmpty()) {
                log.addEntries(
                        JobLogEntry.newBuilder()
                                .setEpochSeconds(record.getTimeMicros() / MICROS_PER_SECOND)
                                .setMessage(message));
            }
        }
        return log.build();
    }

    private static String describeRecord(MetadataRecord record) {
        if (record.hasJobSubmitted()) {
            return "submitted with output "
                    + record.getJobSubmitted().getDefinition().getOutputUri();
        }
        JobReport report = record.getJobEnded();
        return report.getState()
                + (report.hasFailure() ? ": " + report.getFailure().getMessage() : "")
                + (report.getRetentionRefusal().isEmpty()
                        ? ""
                        : "; it retains no data, because " + report.getRetentionRefusal());
    }
}
