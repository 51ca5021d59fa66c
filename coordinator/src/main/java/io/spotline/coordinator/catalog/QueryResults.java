package io.spotline.coordinator.catalog;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.coordinator.tenure.LeaderContext;
import io.spotline.coordinator.tenure.Tenure;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.QueryResult;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.output.OutputReader;
import io.spotline.storage.output.VerifiedFile;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Relays and deletes the rows of SELECTs, which are the only data that passes through a
 * coordinator; see journal/planning-on-workers.md. Thread-safe.
 */
public final class QueryResults {
    /** The size of a reply, which stays on the heap until the client has read it. */
    private static final int RANGE_BYTES = 4 << 20;

    private static final long MAX_RESULT_BYTES = 4L << 30;
    private static final Duration LIFETIME = Duration.ofHours(24);
    private static final int MAX_CACHED_RESULT_COUNT = 32;

    private final ObjectStore store;
    private final StoreLayout layout;
    private final Cache<String, List<VerifiedFile>> filesByOutputUri =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_RESULT_COUNT).build();

    public QueryResults(ObjectStore store, StoreLayout layout) {
        this.store = store;
        this.layout = layout;
    }

    /** In a moved or copied store, the job's own output URI is that of the original. */
    private String getResultUri(JobMetadata job) {
        return layout.getResultUri(job.getJobId());
    }

    public QueryResult describeResult(JobMetadata job, JobReport report) throws IOException {
        filesByOutputUri.invalidate(getResultUri(job));
        return job.getSubmission().getJobSubmitted().getQueryResult().toBuilder()
                .addAllFileLengths(
                        pinFiles(job, report).stream().map(VerifiedFile::getLength).toList())
                .build();
    }

    public byte[] readRange(JobMetadata job, JobReport report, int fileIndex, long offset)
            throws IOException {
        List<VerifiedFile> files = pinFiles(job, report);
        if (fileIndex >= files.size()) {
            throw ErrorCode.NOT_FOUND.createException(
                    "file_index=%d, but the result has %d files"
                            .formatted(fileIndex, files.size()));
        }
        VerifiedFile file = files.get(fileIndex);
        if (offset > file.getLength()) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "offset=%d exceeds the file's length of %d"
                            .formatted(offset, file.getLength()));
        }
        return file.readRange(offset, (int) Math.min(RANGE_BYTES, file.getLength() - offset));
    }

    /** Deleting twice succeeds. */
    public void deleteResult(JobMetadata job, JobReport report) throws IOException {
        checkState(job, report, JobStates.isTerminal(report.getState()));
        store.deletePrefix(getResultUri(job));
        filesByOutputUri.invalidate(getResultUri(job));
    }

    private List<VerifiedFile> pinFiles(JobMetadata job, JobReport report) throws IOException {
        checkState(job, report, report.getState().equals(JobStates.COMPLETED));
        String outputUri = getResultUri(job);
        List<VerifiedFile> files = filesByOutputUri.getIfPresent(outputUri);
        if (files != null) {
            return files;
        }
        OutputReader reader = new OutputReader(store);
        try {
            OutputManifest manifest = reader.readManifest(outputUri, report.getJobId());
            if (manifest.sumLengths() > MAX_RESULT_BYTES) {
                throw ErrorCode.LIMIT_EXCEEDED.createException(
                        "the result has %d bytes, which exceeds the limit of %d; write it with COPY"
                                .formatted(manifest.sumLengths(), MAX_RESULT_BYTES));
            }
            files = reader.openFiles(outputUri, manifest);
        } catch (ObjectNotFoundException _) {
            throw ErrorCode.NOT_FOUND.createException(
                    "the result of job " + report.getJobId() + " has been deleted");
        }
        filesByOutputUri.put(outputUri, files);
        return files;
    }

    private static void checkState(JobMetadata job, JobReport report, boolean isStateValid)
            throws RequestRefusedException {
        if (!job.getSubmission().getJobSubmitted().hasQueryResult()) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "job "
                            + report.getJobId()
                            + " has no result: it was not submitted as a SELECT");
        } else if (!isStateValid) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "job "
                            + report.getJobId()
                            + " has no result: its state is "
                            + report.getState());
        }
    }

    /** Deletes the results that their clients have left, and those of evicted jobs. */
    static void deleteExpiredResults(Tenure leader, LeaderContext context)
            throws IOException, InterruptedException {
        String resultsUri = context.layout().getResultsUri();
        List<Long> jobIds =
                context.store().listAllPages(resultsUri, false).directoryUris().stream()
                        .map(uri -> uri.substring(resultsUri.length()).replace("/", ""))
                        .filter(name -> name.matches("[0-9a-f]{16}"))
                        .map(Identifiers::parseId)
                        .toList();
        // A former leader, or a fenced group, would not know the latest jobs.
        leader.getAppender().confirmLeadership();
        leader.getDecisions().probeLog();
        long oldestEndMicros =
                leader.getClock().getNowMicros() - TimeUnit.MICROSECONDS.convert(LIFETIME);
        for (long jobId : jobIds) {
            Optional<JobMetadata> job = leader.getState().findJob(jobId);
            if (job.isEmpty()
                    || job.get()
                            .findRecord(MetadataRecord.RecordCase.JOB_ENDED)
                            .filter(end -> end.getTimeMicros() < oldestEndMicros)
                            .isPresent()) {
                context.store().deletePrefix(context.layout().getResultUri(jobId));
            }
        }
    }
}
