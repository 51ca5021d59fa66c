package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.display.Formats;
import io.spotline.cli.display.TraceEventWriter;
import io.spotline.protocol.message.AttemptPage;
import io.spotline.protocol.message.AttemptReport;
import io.spotline.protocol.message.JobReport;
import java.io.IOException;

/** Copies a job's attempts from its successive leaders to a file, each attempt once. */
final class AttemptExport {
    private final ApiClient client;
    private final TraceEventWriter writer;
    private final JobReport job;
    private double nextEpochSeconds;

    AttemptExport(ApiClient client, JobReport job, TraceEventWriter writer) {
        this.client = client;
        this.job = job;
        this.writer = writer;
        nextEpochSeconds = job.getSubmittedEpochSeconds();
    }

    /** Writes the attempts that have ended since the previous call, and reports any gap. */
    void copyAttempts() throws IOException, InterruptedException {
        AttemptPage page;
        do {
            page = client.listAttempts(job.getJobId(), nextEpochSeconds);
            if (page.getCompleteSinceEpochSeconds() > nextEpochSeconds) {
                System.err.printf(
                        "spotline: the leader lacks attempts that ended between %s and %s after the submission%n",
                        formatOffset(nextEpochSeconds),
                        formatOffset(page.getCompleteSinceEpochSeconds()));
            }
            for (AttemptReport attempt : page.getAttemptsList()) {
                writer.writeAttempt(attempt);
            }
            nextEpochSeconds = Math.max(nextEpochSeconds, page.getNextEpochSeconds());
        } while (page.getHasMore());
    }

    private String formatOffset(double epochSeconds) {
        return Formats.formatSeconds(epochSeconds - job.getSubmittedEpochSeconds());
    }
}
