package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.display.JobFormats;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.WaitOptions;
import io.spotline.protocol.message.JobReport;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Shows a job's state and its progress per stage.")
final class StatusCommand extends JobCommand {
    @Option(
            names = "--wait",
            description = "Shows progress until the job ends, and exits with its result.")
    private boolean waits;

    @Mixin private WaitOptions waitOptions = new WaitOptions();

    @Override
    ExitCode showJob(ApiClient client, String jobId) throws IOException, InterruptedException {
        if (waits) {
            JobReport report = waitOptions.awaitJob(client, jobId);
            output.printResult(report, JobFormats.formatSummary(client.omitReleasedData(report)));
            return WaitOptions.getExitCode(report);
        }
        JobReport report = client.getJob(jobId);
        output.printResult(
                report,
                JobFormats.formatHeadline(report)
                        + "\n"
                        + JobFormats.formatForecast(report)
                        + JobFormats.formatProgress(JobFormats.listUsedStages(report))
                        + JobFormats.formatFailure(report));
        return ExitCode.SUCCESS;
    }
}
