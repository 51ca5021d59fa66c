package io.spotline.coordinator.leader;

import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobLog;
import io.spotline.protocol.message.JobLogEntry;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.protocol.message.StateRecord;
import io.spotline.scheduler.PolicyKind;
import java.io.IOException;
import java.util.Optional;

/** Creates reports and logs from the local state, which the caller has confirmed to be current. */
final class JobReporter {
    private static final double MICROS_PER_SECOND = 1e6;

    private final Leader leader;

    JobReporter(Leader leader) {
        this.leader = leader;
    }

    JobMetadata getJob(long jobId) throws RequestRefusedException {
        return leader.getState()
                .findJob(jobId)
                .orElseThrow(
                        () ->
                                ErrorCode.NOT_FOUND.createException(
                                        "there is no job " + Identifiers.formatId(jobId)));
    }

    JobReport createReport(long jobId) throws IOException, InterruptedException {
        return createReport(getJob(jobId));
    }

    JobReport createReport(JobMetadata job) throws IOException, InterruptedException {
        Optional<MetadataRecord> end = job.findRecord(RecordCase.JOB_ENDED);
        if (end.isPresent()) {
            return end.get().getJobEnded();
        }
        long jobId = job.getJobId();
        Optional<JobReport> liveReport =
                leader.queryScheduler(
                        (scheduler, nowMicros) -> scheduler.createJobReport(jobId, nowMicros),
                        Optional.empty());
        if (!leader.getState().isJobUnfinished(jobId)) {
            return createReport(jobId);
        }
        JobReport.Builder report = liveReport.orElseGet(() -> createStoredReport(job)).toBuilder();
        Optional<String> stallReason = leader.getFinisher().findPublicationProblem(jobId);
        if (!leader.isStoreReachable()) {
            stallReason = Optional.of("the object store is unreachable");
        }
        if (stallReason.isPresent()) {
            report.setState(JobStates.STALLED).setStallReason(stallReason.get());
        } else if (job.findRecord(RecordCase.COMMIT_DECIDED).isPresent()) {
            report.setState(JobStates.COMMITTING).clearStallReason();
        } else if (JobStates.isTerminal(report.getState())) {
            // A job has ended only once its job_ended record is committed.
            report.setState(JobStates.RUNNING).clearFailure();
        }
        return report.build();
    }

    /** Returns the last replicated counters, for the time in which no scheduler runs. */
    private JobReport createStoredReport(JobMetadata job) {
        MetadataRecord submission = job.getSubmission();
        String policy = submission.getJobSubmitted().getOptions().getPolicy();
        long elapsedMicros = leader.getClock().getNowMicros() - submission.getTimeMicros();
        return job.findRecord(RecordCase.ACCOUNTING)
                .map(record -> record.getAccounting().toBuilder())
                .orElseGet(JobReport::newBuilder)
                .setJobId(Identifiers.formatId(job.getJobId()))
                .setName(job.getDefinition().getName())
                .setState(JobStates.STALLED)
                .setStallReason("the scheduler is restarting")
                .setPolicy(PolicyKind.parseName(policy).getName())
                .setOutputUri(job.getDefinition().getOutputUri())
                .setSubmittedEpochSeconds(submission.getTimeMicros() / MICROS_PER_SECOND)
                .setWallSeconds(elapsedMicros / MICROS_PER_SECOND)
                .build();
    }

    JobLog createLog(long jobId) throws RequestRefusedException {
        JobLog.Builder log = JobLog.newBuilder();
        for (StateRecord retained : getJob(jobId).records()) {
            MetadataRecord record = retained.getRecord();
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
        return report.hasFailure()
                ? report.getState() + ": " + report.getFailure().getMessage()
                : report.getState();
    }
}
