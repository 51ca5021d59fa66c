package io.spotline.cli.display;

import io.spotline.protocol.message.CacheMiss;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageReport;

/** Text forms of what a job reuses and retains. Each is empty if there is nothing to say. */
public final class ResumeFormats {
    private ResumeFormats() {}

    /** Returns a line for each stage of a job that resumes another. */
    public static String formatReuse(JobReport report) {
        if (report.getResumedJobId().isEmpty()) {
            return "";
        }
        Table table = new Table().addRow("STAGE", "REUSED", "REASON");
        for (StageReport stage : JobFormats.listUsedStages(report)) {
            table.addRow(
                    JobFormats.formatStageName(stage),
                    stage.getReused() ? "yes" : "no",
                    stage.getReuseDescription());
        }
        return "job %s resumes job %s, and reuses %s of its compute time\n%s\n"
                .formatted(
                        report.getJobId(),
                        report.getResumedJobId(),
                        Formats.formatSeconds(report.getReusedComputeSeconds()),
                        table.formatTable());
    }

    /** Returns a line for each reason for which a job with a cache computes branches. */
    public static String formatCacheMisses(JobReport report) {
        if (report.getCacheName().isEmpty()) {
            return "";
        }
        StringBuilder text =
                new StringBuilder(
                        "job %s takes %d branches from the cache %s\n"
                                .formatted(
                                        report.getJobId(),
                                        report.getBranchCounts().getCachedCount(),
                                        report.getCacheName()));
        for (CacheMiss miss : report.getCacheMissesList()) {
            int unlistedCount = miss.getBranchCount() - miss.getBranchNamesCount();
            text.append(
                            Formats.sanitizeText(
                                    "computes %s%s: %s"
                                            .formatted(
                                                    String.join(", ", miss.getBranchNamesList()),
                                                    unlistedCount > 0
                                                            ? " and " + unlistedCount + " more"
                                                            : "",
                                                    miss.getReason())))
                    .append('\n');
        }
        return text.append('\n').toString();
    }

    static String formatReusedTime(JobReport report) {
        return report.getResumedJobId().isEmpty()
                ? ""
                : "the job reuses %s of compute time from job %s\n"
                        .formatted(
                                Formats.formatSeconds(report.getReusedComputeSeconds()),
                                report.getResumedJobId());
    }

    static String formatRetention(JobReport report) {
        if (!report.getRetentionRefusal().isEmpty()) {
            return "the job retains no data, because " + report.getRetentionRefusal() + "\n";
        }
        return report.getRetainedUntilEpochSeconds() == 0
                ? ""
                : "the job retains its data until %s; to reuse it, add --resume %s\n"
                        .formatted(
                                Formats.formatTime(report.getRetainedUntilEpochSeconds()),
                                report.getJobId());
    }
}
