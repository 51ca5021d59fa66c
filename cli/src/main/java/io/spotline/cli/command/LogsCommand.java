package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.display.Formats;
import io.spotline.cli.error.ExitCode;
import io.spotline.protocol.message.JobLog;
import io.spotline.protocol.message.JobLogEntry;
import io.spotline.protocol.message.TaskLogEntry;
import io.spotline.protocol.message.TaskLogPage;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "logs",
        description = "Shows the events of a job, or the lines that its tasks have printed.")
final class LogsCommand extends JobCommand {
    @Option(
            names = "--stage",
            paramLabel = "INDEX",
            description = "Shows the lines of this stage's tasks. The report has the indexes.")
    private @Nullable Integer stageIndex;

    @Option(
            names = "--task",
            paramLabel = "INDEX",
            description = "Shows the lines of the task or partition with this index.")
    private @Nullable Integer taskIndex;

    @Option(names = "--all-tasks", description = "Shows the lines of all tasks.")
    private boolean showsAllTasks;

    @Option(
            names = "--branch",
            paramLabel = "NAME",
            description = "Shows the lines of this branch's tasks.")
    private @Nullable String branchName;

    @Override
    ExitCode showJob(ApiClient client, String jobId) throws IOException, InterruptedException {
        if (showsAllTasks || branchName != null || stageIndex != null || taskIndex != null) {
            printTaskLogs(client, jobId);
            return ExitCode.SUCCESS;
        }
        JobLog log = client.getJobLog(jobId);
        StringBuilder text = new StringBuilder();
        for (JobLogEntry entry : log.getEntriesList()) {
            text.append(Formats.formatTime(entry.getEpochSeconds()))
                    .append("  ")
                    .append(Formats.sanitizeText(entry.getMessage()))
                    .append('\n');
        }
        output.printResult(log, text.toString());
        return ExitCode.SUCCESS;
    }

    private void printTaskLogs(ApiClient client, String jobId)
            throws IOException, InterruptedException {
        Map<String, Double> lastNumbersByAttempt = new HashMap<>();
        String pageToken = "";
        do {
            TaskLogPage page = client.getTaskLogPage(jobId, stageIndex, taskIndex, pageToken);
            StringBuilder text = new StringBuilder();
            for (TaskLogEntry entry : page.getEntriesList()) {
                double omittedCount =
                        entry.getLineNumber()
                                - lastNumbersByAttempt.getOrDefault(entry.getAttemptId(), 0.0)
                                - 1;
                // A worker repeats the lines that a lost leader has not acknowledged.
                if (omittedCount >= 0
                        && (branchName == null || branchName.equals(entry.getBranchName()))) {
                    lastNumbersByAttempt.put(entry.getAttemptId(), entry.getLineNumber());
                    text.append(
                            output.isJson()
                                    ? Formats.formatJsonLine(entry) + "\n"
                                    : formatEntry(entry, omittedCount));
                }
            }
            System.out.print(text);
            pageToken = page.getNextPageToken();
        } while (!pageToken.isEmpty());
        if (branchName != null && lastNumbersByAttempt.isEmpty()) {
            System.err.println("spotline: the log has no line of a branch named " + branchName);
        }
    }

    private static String formatEntry(TaskLogEntry entry, double omittedCount) {
        String prefix =
                Formats.formatTime(entry.getEpochSeconds())
                        + "  "
                        + (entry.getBranchName().isEmpty()
                                ? ""
                                : Formats.sanitizeText(entry.getBranchName()) + " ")
                        + entry.getStageIndex()
                        + "/"
                        + entry.getPartitionIndex()
                        + " "
                        + entry.getAttemptId()
                        + "  ";
        return (omittedCount > 0
                        ? prefix + "(" + Formats.formatCount(omittedCount) + " lines omitted)\n"
                        : "")
                + prefix
                + Formats.sanitizeText(entry.getSource() + ": " + entry.getText())
                + "\n";
    }
}
