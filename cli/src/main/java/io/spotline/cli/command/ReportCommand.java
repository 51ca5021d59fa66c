package io.spotline.cli.command;

import io.spotline.cli.ExitCode;
import io.spotline.cli.client.ApiClient;
import io.spotline.cli.display.JobFormats;
import io.spotline.protocol.message.JobReport;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "report", description = "Shows a job's time and bill, and the cost of each stage.")
final class ReportCommand extends JobCommand {
    @Override
    ExitCode showJob(ApiClient client, String jobId) throws IOException, InterruptedException {
        JobReport report = client.getJob(jobId);
        output.printResult(
                report,
                JobFormats.formatSummary(report)
                        + "\n"
                        + JobFormats.formatStageCosts(report)
                        + JobFormats.formatFailure(report));
        return ExitCode.SUCCESS;
    }
}
