package io.spotline.cli.display;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageBreakdown;
import io.spotline.protocol.message.StageReport;
import java.io.PrintWriter;
import java.util.BitSet;
import java.util.List;

/**
 * Live progress of one job: a line for each completed stage and each change of state. On a
 * terminal, a table of the active stages is redrawn below those lines.
 */
public final class ProgressDisplay implements AutoCloseable {
    private static final int MAX_ACTIVE_STAGE_COUNT = 12;
    private static final double MIN_EXPLAINED_STAGE_SECONDS = 2;
    private static final String DISABLE_LINE_WRAP = "\033[?7l";
    private static final String ENABLE_LINE_WRAP = "\033[?7h";

    private final PrintWriter writer;
    private final boolean isTerminal;
    private final BitSet printedStageIndexes = new BitSet();
    private final BitSet explainedStageIndexes = new BitSet();
    private String printedState = "";
    private int printedWarningCount;
    private long tableLineCount;

    public ProgressDisplay(PrintWriter writer, boolean isTerminal) {
        this.writer = writer;
        this.isTerminal = isTerminal;
    }

    public void showReport(JobReport report) {
        eraseTable();
        for (StageReport stage : report.getStagesList()) {
            if (JobFormats.isComplete(stage) && !printedStageIndexes.get(stage.getStageIndex())) {
                printedStageIndexes.set(stage.getStageIndex());
                writer.printf(
                        "%9s  stage %s: %d tasks, %s records%n",
                        Formats.formatSeconds(report.getWallSeconds()),
                        JobFormats.formatStageName(stage),
                        stage.getTaskCount(),
                        Formats.formatCount(stage.getRecordCount()));
            }
        }
        printBreakdowns(report);
        String state = JobFormats.formatState(report);
        if (!state.equals(printedState)) {
            printedState = state;
            writer.printf("%9s  %s%n", Formats.formatSeconds(report.getWallSeconds()), state);
        }
        List<String> warnings = JobFormats.listWarnings(report);
        if (warnings.size() > printedWarningCount) {
            warnings.forEach(
                    warning ->
                            writer.printf(
                                    "%9s  warning: %s%n",
                                    Formats.formatSeconds(report.getWallSeconds()), warning));
        }
        printedWarningCount = warnings.size();
        if (isTerminal) {
            drawTable(report);
        }
        writer.flush();
    }

    private void printBreakdowns(JobReport report) {
        for (StageBreakdown stage : report.getBreakdown().getStagesList()) {
            int index = stage.getStageIndex();
            double endSeconds = stage.getTimes().getEndSeconds();
            if (index < report.getStagesCount()
                    && report.getStages(index).getEndSeconds() > 0
                    && endSeconds - stage.getTimes().getStartSeconds()
                            >= MIN_EXPLAINED_STAGE_SECONDS
                    && !explainedStageIndexes.get(index)) {
                explainedStageIndexes.set(index);
                writer.printf(
                        "%9s  stage %d took %s%n",
                        Formats.formatSeconds(endSeconds),
                        index,
                        BreakdownFormats.formatStageLine(stage));
            }
        }
    }

    @Override
    public void close() {
        eraseTable();
        writer.flush();
    }

    private void drawTable(JobReport report) {
        List<StageReport> activeStages =
                report.getStagesList().stream()
                        .filter(ProgressDisplay::isActive)
                        .limit(MAX_ACTIVE_STAGE_COUNT)
                        .toList();
        String text =
                JobFormats.formatHeadline(report)
                        + "\n"
                        + JobFormats.formatForecast(report)
                        + JobFormats.formatProgress(activeStages);
        writer.print(DISABLE_LINE_WRAP + text + ENABLE_LINE_WRAP);
        tableLineCount = text.lines().count();
    }

    private void eraseTable() {
        if (tableLineCount > 0) {
            // Moves the cursor up and erases to the end of the screen.
            writer.print("\033[" + tableLineCount + "F\033[J");
            tableLineCount = 0;
        }
    }

    private static boolean isActive(StageReport stage) {
        return stage.getRunningTaskCount() > 0
                || stage.getFinishedTaskCount() < stage.getTaskCount();
    }
}
