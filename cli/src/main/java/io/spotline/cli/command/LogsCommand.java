package io.spotline.cli.command;

import io.spotline.cli.ExitCode;
import io.spotline.cli.client.ApiClient;
import io.spotline.cli.display.Formats;
import io.spotline.protocol.message.JobLog;
import io.spotline.protocol.message.JobLogEntry;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "logs", description = "Shows the events of a job.")
final class LogsCommand extends JobCommand {
    @Override
    ExitCode showJob(ApiClient client, String jobId) throws IOException, InterruptedException {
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
}
