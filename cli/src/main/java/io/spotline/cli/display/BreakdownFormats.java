package io.spotline.cli.display;

import static io.spotline.cli.display.Formats.formatSeconds;

import io.spotline.protocol.message.AttemptReport;
import io.spotline.protocol.message.JobBreakdown;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageBreakdown;
import io.spotline.protocol.message.TimeBreakdown;
import io.spotline.protocol.message.WorkerIncidentReport;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Text forms of a {@link JobBreakdown}. */
public final class BreakdownFormats {
    /** The number of stages whose last attempts are listed. */
    private static final int EXPLAINED_STAGE_COUNT = 8;

    record Cause(String name, ToDoubleFunction<TimeBreakdown> accessor) {
        double getSeconds(TimeBreakdown times) {
            return accessor.applyAsDouble(times);
        }
    }

    /** A name in parentheses is a part of the preceding cause. */
    static final List<Cause> CAUSES =
            List.of(
                    new Cause("compute", TimeBreakdown::getComputingSeconds),
                    new Cause("(discarded)", TimeBreakdown::getDiscardedSeconds),
                    new Cause("rebuild", TimeBreakdown::getRebuildingSeconds),
                    new Cause("other", TimeBreakdown::getOtherWorkSeconds),
                    new Cause("fetch", TimeBreakdown::getFetchingSeconds),
                    new Cause("output", TimeBreakdown::getOutputSeconds),
                    new Cause("lost input", TimeBreakdown::getLostInputSeconds),
                    new Cause("tail", TimeBreakdown::getTailSeconds),
                    new Cause("(fetching)", TimeBreakdown::getTailFetchingSeconds),
                    new Cause("barrier", TimeBreakdown::getBarrierSeconds),
                    new Cause("stalled", TimeBreakdown::getStalledSeconds),
                    new Cause("absent", TimeBreakdown::getAbsentSeconds),
                    new Cause("leader", TimeBreakdown::getLeaderChangeSeconds));

    private BreakdownFormats() {}

    /** Returns sections that each start with an empty line, or "" for an earlier release's job. */
    public static String formatBreakdown(JobReport report) {
        return report.getBreakdown().hasTimes()
                ? formatTimes(report) + formatLastAttempts(report) + formatWorkers(report)
                : "";
    }

    private static String formatTimes(JobReport report) {
        Table table = new Table();
        table.addRow(
                Stream.concat(
                                Stream.of("STAGE", "START", "END", "WALL"),
                                CAUSES.stream().map(cause -> cause.name().toUpperCase(Locale.ROOT)))
                        .toArray());
        for (StageBreakdown stage : report.getBreakdown().getStagesList()) {
            addTimes(table, formatStageName(report, stage), stage.getTimes());
        }
        TimeBreakdown total = report.getBreakdown().getTimes();
        addTimes(table, "job", total);
        return "\nWall seconds by cause (slot-seconds / %d slots):\n%s"
                .formatted(total.getSlotCount(), table.formatTable());
    }

    private static void addTimes(Table table, String name, TimeBreakdown times) {
        Stream<Double> seconds =
                Stream.concat(
                        Stream.of(
                                times.getStartSeconds(),
                                times.getEndSeconds(),
                                computeWallSeconds(times)),
                        CAUSES.stream().map(cause -> cause.getSeconds(times)));
        table.addRow(
                Stream.concat(Stream.of(name), seconds.map(BreakdownFormats::formatNumber))
                        .toArray());
    }

    private static String formatLastAttempts(JobReport report) {
        List<StageBreakdown> stages =
                report.getBreakdown().getStagesList().stream()
                        .filter(stage -> stage.getLastAttemptsCount() > 0)
                        .sorted(Comparator.comparingDouble(stage -> -computeIdleSeconds(stage)))
                        .limit(EXPLAINED_STAGE_COUNT)
                        .sorted(Comparator.comparingInt(StageBreakdown::getStageIndex))
                        .toList();
        if (stages.isEmpty()) {
            return "";
        }
        Table table = new Table();
        table.addRow(
                "STAGE", "TASK", "KIND", "OUTCOME", "WORKER", "LEASED", "FETCHED", "STARTED",
                "ENDED", "DELAY");
        for (StageBreakdown stage : stages) {
            for (AttemptReport attempt : stage.getLastAttemptsList()) {
                table.addRow(
                        attempt.getStageIndex(),
                        attempt.getPartitionIndex(),
                        attempt.getKind(),
                        attempt.getOutcome(),
                        attempt.getWorkerId() + " " + attempt.getWorkerAddress(),
                        formatNumber(attempt.getLeaseSeconds()),
                        formatNumber(attempt.getFetchEndSeconds()),
                        formatNumber(attempt.getSlotStartSeconds()),
                        formatNumber(attempt.getEndSeconds()),
                        formatDelay(attempt));
            }
        }
        return "\nThe last attempts of the stages with the most idle time:\n" + table.formatTable();
    }

    private static String formatDelay(AttemptReport attempt) {
        if (attempt.getDelayCause().isEmpty()) {
            return "-";
        }
        String delay =
                attempt.getDelayCause().replace('_', ' ')
                        + " +"
                        + formatSeconds(attempt.getDelaySeconds());
        return attempt.getSlowHolderId().isEmpty()
                ? delay
                : "%s; a request to %s took %s"
                        .formatted(
                                delay,
                                attempt.getSlowHolderId(),
                                formatSeconds(attempt.getSlowRequestSeconds()));
    }

    private static String formatWorkers(JobReport report) {
        if (report.getBreakdown().getWorkersCount() == 0) {
            return "";
        }
        Table table = new Table();
        table.addRow("WORKER", "POOL", "DELAYED STAGES", "SLOW REQUESTS", "UNREACHABLE", "VERDICT");
        for (WorkerIncidentReport worker : report.getBreakdown().getWorkersList()) {
            table.addRow(
                    worker.getWorkerId() + " " + worker.getAddress(),
                    worker.getPool(),
                    formatSeconds(worker.getStageDelaySeconds()),
                    worker.getSlowRequestCount()
                            + ", "
                            + formatSeconds(worker.getSlowRequestSeconds()),
                    worker.getUnreachableReportCount(),
                    worker.getVerdictCount() == 0
                            ? "-"
                            : "%s (number %d, at %s)"
                                    .formatted(
                                            worker.getVerdict(),
                                            worker.getVerdictCount(),
                                            formatSeconds(worker.getVerdictSeconds())));
        }
        return "\nSlow or unreachable workers:\n" + table.formatTable();
    }

    /** Returns a stage's wall time, its causes and its last attempt, without a line feed. */
    static String formatStageLine(StageBreakdown stage) {
        TimeBreakdown times = stage.getTimes();
        String line =
                CAUSES.stream()
                        .filter(cause -> isVisible(cause.getSeconds(times)))
                        .map(cause -> cause.name() + " " + formatNumber(cause.getSeconds(times)))
                        .collect(Collectors.joining(", "));
        return Formats.sanitizeText(
                formatSeconds(computeWallSeconds(times))
                        + (line.isEmpty() ? "" : ": " + line)
                        + stage.getLastAttemptsList().stream()
                                .max(Comparator.comparingDouble(AttemptReport::getDelaySeconds))
                                .filter(attempt -> isVisible(attempt.getDelaySeconds()))
                                .map(
                                        attempt ->
                                                "; %s: %s"
                                                        .formatted(
                                                                attempt.getWorkerAddress(),
                                                                formatDelay(attempt)))
                                .orElse(""));
    }

    static String formatStageName(JobReport report, StageBreakdown stage) {
        // A report has no stages while the scheduler restarts.
        return stage.getStageIndex() < report.getStagesCount()
                ? JobFormats.formatStageName(report.getStages(stage.getStageIndex()))
                : Integer.toString(stage.getStageIndex());
    }

    private static double computeWallSeconds(TimeBreakdown times) {
        return times.getEndSeconds() - times.getStartSeconds();
    }

    private static double computeIdleSeconds(StageBreakdown stage) {
        TimeBreakdown times = stage.getTimes();
        return times.getTailSeconds() + times.getLostInputSeconds() + times.getFetchingSeconds();
    }

    private static boolean isVisible(double seconds) {
        return seconds >= 0.05;
    }

    private static String formatNumber(double seconds) {
        return isVisible(seconds) ? String.format(Locale.ROOT, "%.1f", seconds) : "-";
    }
}
