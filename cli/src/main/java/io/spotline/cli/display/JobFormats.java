package io.spotline.cli.display;

import static io.spotline.cli.display.Formats.formatBytes;
import static io.spotline.cli.display.Formats.formatCount;
import static io.spotline.cli.display.Formats.formatSeconds;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.BranchCounts;
import io.spotline.protocol.message.DollarBill;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.Forecast;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.PolicyDecision;
import io.spotline.protocol.message.StageReport;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Text forms of a {@link JobReport}. Results of several lines end with a line feed. */
public final class JobFormats {
    private static final double MAX_ACCOUNTING_AGE_SECONDS = 5;

    private static final int MAX_STAGE_NAME_LENGTH = 40;

    private JobFormats() {}

    /** Returns one line with the state, the elapsed time and the number of complete stages. */
    public static String formatHeadline(JobReport report) {
        return "job %s %s: %s%d of %d stages, %s, %d revocations, %d checkpoints"
                .formatted(
                        report.getJobId(),
                        formatState(report),
                        report.hasBranchCounts()
                                ? formatBranchProgress(report.getBranchCounts()) + " branches, "
                                : "",
                        report.getStagesList().stream().filter(JobFormats::isComplete).count(),
                        listUsedStages(report).size(),
                        formatSeconds(report.getWallSeconds()),
                        report.getRevocationCount(),
                        report.getSavedCheckpointCount());
    }

    private static String formatBranchProgress(BranchCounts counts) {
        return "%d/%d"
                .formatted(
                        counts.getCompletedCount(),
                        counts.getPendingCount()
                                + counts.getRunningCount()
                                + counts.getCompletedCount());
    }

    static String formatState(JobReport report) {
        String reason = Formats.sanitizeText(report.getStallReason());
        return formatOutcome(report) + (reason.isEmpty() ? "" : " (" + reason + ")");
    }

    /** Returns the state, with the number of branches that a completed job's output lacks. */
    public static String formatOutcome(JobReport report) {
        int failedCount = report.getBranchCounts().getFailedCount();
        return report.getState().equals(JobStates.COMPLETED) && failedCount > 0
                ? "completed ("
                        + failedCount
                        + (failedCount == 1 ? " branch" : " branches")
                        + " failed)"
                : report.getState();
    }

    /**
     * Returns a line with the forecast unless the job is stalled or has ended, and one for each
     * warning.
     */
    public static String formatForecast(JobReport report) {
        StringBuilder text = new StringBuilder();
        if (report.hasForecast()
                && !JobStates.isTerminal(report.getState())
                && !report.getState().equals(JobStates.STALLED)) {
            Forecast forecast = report.getForecast();
            text.append(
                    String.format(
                            Locale.ROOT,
                            "forecast (%s): %s in total, ending at %s; bill %s price-weighted, %.2f of on-demand\n",
                            forecast.getReferenceJobId().isEmpty()
                                    ? "extrapolated"
                                    : "from job " + forecast.getReferenceJobId(),
                            formatSeconds(forecast.getWallSeconds()),
                            Formats.formatTime(
                                    report.getSubmittedEpochSeconds() + forecast.getWallSeconds()),
                            formatSeconds(forecast.getPriceWeightedWorkerSeconds()),
                            forecast.getBillRatio()));
        }
        listWarnings(report)
                .forEach(warning -> text.append("warning: ").append(warning).append('\n'));
        return text.toString();
    }

    static List<String> listWarnings(JobReport report) {
        return Stream.concat(
                        Stream.of(
                                report.getForecast().getDeadlineWarning(),
                                report.getForecast().getBillWarning()),
                        report.getStagesList().stream().map(StageReport::getAdvice))
                .filter(warning -> !warning.isEmpty())
                .toList();
    }

    /** Returns the job's accounting. */
    public static String formatSummary(JobReport report) {
        Table table =
                new Table()
                        .addRow("job", report.getJobId() + " (" + report.getName() + ")")
                        .addRow("state", formatState(report))
                        .addRow("output", report.getOutputUri())
                        .addRow("owner", report.getOwner())
                        .addRow("policy", report.getPolicy())
                        .addRow("priority", report.getPriority())
                        .addRow("wall time", formatSeconds(report.getWallSeconds()))
                        .addRow("compute time", formatSeconds(report.getComputeSeconds()))
                        .addRow("  recomputed", formatSeconds(report.getRecomputedSeconds()))
                        .addRow(
                                "billed worker time",
                                formatSeconds(report.getBilledWorkerSeconds()))
                        .addRow(
                                "  price-weighted",
                                formatSeconds(report.getPriceWeightedWorkerSeconds()));
        if (!JobStates.isTerminal(report.getState())
                && report.getWallSeconds() - report.getAccountedWallSeconds()
                        > MAX_ACCOUNTING_AGE_SECONDS) {
            table.addRow("compute and bill as of", formatSeconds(report.getAccountedWallSeconds()));
        }
        if (report.hasDollarBill()) {
            addDollarRows(table, report);
        }
        if (report.hasBranchCounts()) {
            table.addRow("branches", formatBranchCounts(report));
        }
        if (!report.getCacheName().isEmpty()) {
            table.addRow(
                    "cache",
                    "%d branches and %s of compute time from %s"
                            .formatted(
                                    report.getBranchCounts().getCachedCount(),
                                    Formats.formatSeconds(report.getReusedComputeSeconds()),
                                    report.getCacheName()));
        }
        return table.addRow("revocations", report.getRevocationCount())
                        .addRow("released workers", report.getReleasedWorkerCount())
                        .addRow("leader changes", report.getLeaderChangeCount())
                        .addRow("saved checkpoints", report.getSavedCheckpointCount())
                        .addRow("uploaded", formatBytes(report.getUploadedBytes()))
                        .addRow("copied to peers", formatBytes(report.getCopiedBytes()))
                        .addRow(
                                "partitions",
                                "%d rebuilt, %d restored, %d corrupt on workers, %d corrupt in checkpoints"
                                        .formatted(
                                                report.getRebuiltPartitionCount(),
                                                report.getRestoredPartitionCount(),
                                                report.getCorruptPartitionCount(),
                                                report.getCorruptCheckpointPartitionCount()))
                        .formatTable()
                + formatCounters(report)
                + formatForecast(report)
                + ResumeFormats.formatReusedTime(report)
                + ResumeFormats.formatRetention(report);
    }

    private static String formatBranchCounts(JobReport report) {
        BranchCounts counts = report.getBranchCounts();
        int unfinishedCount = counts.getRunningCount() + counts.getPendingCount();
        if (unfinishedCount == 0 || !JobStates.isTerminal(report.getState())) {
            return "%d completed, %d running, %d pending, %d failed"
                    .formatted(
                            counts.getCompletedCount(),
                            counts.getRunningCount(),
                            counts.getPendingCount(),
                            counts.getFailedCount());
        }
        // The branch that has failed the job was not excluded, so it counts as running.
        int fatalCount =
                report.getFailure().getBranchName().isEmpty()
                        ? 0
                        : Math.min(1, counts.getRunningCount());
        return "%d completed, %d failed, %d unfinished"
                .formatted(
                        counts.getCompletedCount(),
                        counts.getFailedCount() + fatalCount,
                        unfinishedCount - fatalCount);
    }

    private static String formatCounters(JobReport report) {
        Table table = new Table();
        if (report.getRejectedRecordCount() > 0) {
            table.addRow("bad records", report.getRejectedRecordCount());
        }
        new TreeMap<>(report.getCountersMap())
                .forEach((name, value) -> table.addRow("counter " + name, value));
        return table.formatTable();
    }

    /** Returns the progress and protection of {@code stages}. */
    public static String formatProgress(List<StageReport> stages) {
        Table table =
                new Table().addRow("STAGE", "TASKS", "RUNNING", "REBUILT", "COPIES", "CHECKPOINT");
        for (StageReport stage : stages) {
            table.addRow(
                    formatStageName(stage),
                    stage.hasBranchCounts()
                            ? formatBranchProgress(stage.getBranchCounts()) + " branches"
                            : stage.getTaskCount() == 0
                                    ? "-"
                                    : stage.getFinishedTaskCount() + "/" + stage.getTaskCount(),
                    stage.getRunningTaskCount(),
                    stage.getRebuiltTaskCount(),
                    stage.getCopyCount(),
                    stage.getCheckpointState());
        }
        return table.formatTable();
    }

    /** Returns the sizes, times and skew of each stage. */
    public static String formatStageCosts(JobReport report) {
        Table table = new Table();
        table.addRow(
                "STAGE",
                "TASKS",
                "RECORDS",
                "STORED",
                "SPILLED",
                "COMPUTE",
                "SLOWEST TASK",
                "LARGEST PARTITION",
                "REBUILT",
                "CHECKPOINT");
        for (StageReport stage : listUsedStages(report)) {
            table.addRow(
                    formatStageName(stage),
                    stage.getTaskCount(),
                    formatCount(stage.getRecordCount()),
                    formatBytes(stage.getStoredBytes()),
                    formatBytes(stage.getSpilledBytes()),
                    formatSeconds(stage.getComputeSeconds()),
                    formatSeconds(stage.getMaxTaskSeconds())
                            + (" " + Formats.sanitizeText(stage.getSlowestBranchName()))
                                    .stripTrailing()
                            + " #"
                            + stage.getSlowestPartitionIndex(),
                    formatBytes(stage.getMaxPartitionBytes())
                            + " #"
                            + stage.getLargestPartitionIndex(),
                    stage.getRebuiltTaskCount(),
                    stage.getCheckpointState());
        }
        return table.formatTable();
    }

    /**
     * Returns the causes of the failed branches, and the cause, location and stack trace of the
     * job's failure.
     */
    public static String formatFailure(JobReport report) {
        StringBuilder text = new StringBuilder();
        for (Failure failure : report.getFailedBranchesList()) {
            text.append("failed branch ")
                    .append(failure.getBranchName())
                    .append(": ")
                    .append(failure.getMessage().stripTrailing())
                    .append('\n');
            appendField(text, "stage", failure.getStageName());
            appendField(text, "input", failure.getInput());
        }
        if (!report.hasFailure()) {
            return Formats.sanitizeText(text.toString());
        }
        Failure failure = report.getFailure();
        text.append("failure: ").append(failure.getMessage()).append('\n');
        appendField(text, "branch", failure.getBranchName());
        appendField(text, "stage", failure.getStageName());
        appendField(text, "operator", failure.getOperatorName());
        appendField(text, "input", failure.getInput());
        if (failure.getAttemptCount() > 0) {
            appendField(text, "attempts", Integer.toString(failure.getAttemptCount()));
        }
        return Formats.sanitizeText(text + failure.getStackTrace().indent(2));
    }

    /** Returns each decision of the policy with its inputs and expected gain. */
    public static String formatDecisions(JobReport report) {
        StringBuilder text = new StringBuilder();
        text.append(
                "policy %s made %d decisions for job %s\n"
                        .formatted(
                                report.getPolicy(), report.getDecisionsCount(), report.getJobId()));
        for (PolicyDecision decision : report.getDecisionsList()) {
            text.append(
                    "\n%s, %s, stages %s: %s\n"
                            .formatted(
                                    formatSeconds(decision.getTimeSeconds()),
                                    decision.getKind(),
                                    decision.getStageIndexesList(),
                                    Formats.sanitizeText(decision.getDescription())));
            Table table = new Table();
            table.addRow("expected gain", formatSeconds(decision.getExpectedGainSeconds()));
            new TreeMap<>(decision.getInputsMap())
                    .forEach(
                            (name, value) ->
                                    table.addRow(name, String.format(Locale.ROOT, "%.4g", value)));
            text.append(table.formatTable().indent(2));
        }
        return text.toString();
    }

    public static List<StageReport> listUsedStages(JobReport report) {
        return report.getStagesList().stream().filter(stage -> !stage.getUnused()).toList();
    }

    static boolean isComplete(StageReport stage) {
        return stage.getTaskCount() > 0
                && stage.getFinishedTaskCount() >= stage.getTaskCount()
                && stage.getBranchCounts().getPendingCount()
                                + stage.getBranchCounts().getRunningCount()
                        == 0;
    }

    static String formatStageName(StageReport stage) {
        String name = Formats.sanitizeText(stage.getName());
        if (name.length() > MAX_STAGE_NAME_LENGTH) {
            name = name.substring(0, MAX_STAGE_NAME_LENGTH - 3) + "...";
        }
        return stage.getStageIndex() + " " + name;
    }

    private static void appendField(StringBuilder text, String name, String value) {
        if (!value.isEmpty()) {
            text.append("  ").append(name).append(": ").append(value).append('\n');
        }
    }

    private static void addDollarRows(Table table, JobReport report) {
        DollarBill bill = report.getDollarBill();
        double pricedFraction = bill.getPricedWorkerSeconds() / report.getBilledWorkerSeconds();
        if (pricedFraction > 0) {
            table.addRow(
                    "  in dollars",
                    String.format(
                            Locale.ROOT,
                            "$%,.2f, for %.0f%% of that time",
                            bill.getWorkerDollars(),
                            100 * pricedFraction));
        }
        if (bill.getCrossZoneBytes() > 0) {
            table.addRow(
                    "traffic between zones",
                    String.format(
                            Locale.ROOT,
                            "%s, $%,.2f",
                            formatBytes(bill.getCrossZoneBytes()),
                            bill.getCrossZoneDollars()));
        }
    }
}
