package io.spotline.cli.command;

import io.spotline.cli.ExitCode;
import io.spotline.cli.client.ApiClient;
import io.spotline.cli.display.JobFormats;
import io.spotline.cli.option.HtmlReportOption;
import io.spotline.protocol.message.JobReport;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "report", description = "Shows a job's time and bill, and the cost of each stage.")
final class ReportCommand extends JobCommand {
    @Mixin private HtmlReportOption htmlReport = new HtmlReportOption();

    @Override
    ExitCode showJob(ApiClient client, String jobId) throws IOException, InterruptedException {
        JobReport report = client.getJob(jobId);
        htmlReport.prepareOutput();
        htmlReport.writeReport(report);
        output.printResult(
                report,
                JobFormats.formatSummary(report)
                        + "\n"
                        + JobFormats.formatStageCosts(report)
                        + JobFormats.formatFailure(report));
        return ExitCode.SUCCESS;
    }
}
