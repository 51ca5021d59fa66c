package io.spotline.coordinator.catalog;

import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.tenure.Tenure;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.RecordOutcome;
import io.spotline.protocol.message.RetainedData;
import io.spotline.protocol.message.RetainedJobList;
import io.spotline.protocol.message.RetainedJobReport;
import io.spotline.protocol.message.RetainedStage;
import io.spotline.protocol.message.StageCompleted;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Lists and releases the data that ended jobs retain. {@link JobFinisher} deletes it. */
public final class RetentionService {
    private static final Duration EXPIRY_INTERVAL = Duration.ofMillis(500);

    private RetentionService() {}

    /** Releases expired data until the thread is interrupted. */
    public static void runExpiry(Tenure leader) throws IOException, InterruptedException {
        while (true) {

            for (MetadataRecord end : leader.getState().listRetainingEnds()) {

                if (leader.getClock().isRetentionExpired(end)) {
                    releaseData(leader, end.getJobId(), "the retained data has expired");
                }
            }
            Thread.sleep(EXPIRY_INTERVAL);
        }
    }

    /** Does nothing if the job retains no data. */
    public static void releaseData(Tenure leader, long jobId, String logMessage)
            throws IOException, InterruptedException {
        RecordOutcome outcome =
                leader.getAppender()
                        .commitRecord(leader.getClock().createRecord(jobId).setDataReleased(true));
        if (outcome == RecordOutcome.RECORD_OUTCOME_ACCEPTED) {
            leader.getAppender().proposeLogMessage(jobId, logMessage);
        }
    }

    public static RetainedJobList listJobs(MetadataState state) {
        RetainedJobList.Builder list = RetainedJobList.newBuilder();
        for (MetadataRecord end : state.listRetainingEnds()) {
            RetainedData data = end.getRetainedData();
            RetainedJobReport.Builder job =
                    list.addJobsBuilder()
                            .setJobId(Identifiers.formatId(end.getJobId()))
                            .setName(end.getJobEnded().getName())
                            .setState(end.getJobEnded().getState())
                            .setExpiryEpochSeconds(data.getExpiryMicros() / 1e6)
                            .setSaving(data.getSavingStageIndexesCount() > 0);
            data.getStagesList().stream()
                    .filter(stage -> stage.getResult().hasCompletion())
                    .forEach(stage -> addStage(job, stage));
        }
        return list.build();
    }

    private static void addStage(RetainedJobReport.Builder job, RetainedStage stage) {
        StageCompleted completion = stage.getResult().getCompletion();
        List<Long> objectIds =
                RetainedResults.isSink(stage.getPlan())
                        ? completion.getObjectIdsList()
                        : stage.getResult().getStoredFiles().getObjectIdsList();
        long storedBytes =
                IntStream.range(0, objectIds.size())
                        .filter(index -> objectIds.get(index) != 0)
                        .mapToLong(completion::getStoredBytes)
                        .sum();
        long computeMicros = RetainedResults.sumSlotMicros(stage.getPlan(), completion);
        job.setCompletedStageCount(job.getCompletedStageCount() + 1)
                .setComputeSeconds(job.getComputeSeconds() + computeMicros / 1e6)
                .setStoredBytes(job.getStoredBytes() + (double) storedBytes);
    }
}
