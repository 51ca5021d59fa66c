package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.display.BreakdownFormats;
import io.spotline.cli.display.CommandFormats;
import io.spotline.cli.display.JobFormats;
import io.spotline.cli.display.TraceEventWriter;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ExperimentFiles;
import io.spotline.cli.option.HtmlReportOption;
import io.spotline.cli.option.WaitOptions;
import io.spotline.protocol.message.JobReport;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "report",
        description = "Shows a job's time and bill, and what each stage cost and waited for.")
final class ReportCommand extends JobCommand {
    @Mixin private HtmlReportOption htmlReport = new HtmlReportOption();

    @Option(
            names = "--trace-events",
            paramLabel = "FILE",
            description =
                    "Writes the job's attempts in the Trace Event format, which Perfetto opens."
                            + " A name that ends with .gz is compressed.")
    private @Nullable Path traceEventPath;

    @Option(
            names = "--wait",
            description =
                    "Shows progress until the job ends. --trace-events then also has the attempts"
                            + " of leaders that fail meanwhile.")
    private boolean waits;

    @Mixin private WaitOptions waitOptions = new WaitOptions();

    @Override
    void configureClient(ApiClient client) {
        if (waits) {
            client.enableStoreWait(waitOptions.getTimeout());
        }
    }

    @Override
    ExitCode showJob(ApiClient client, String jobId) throws IOException, InterruptedException {
        JobReport report = client.getJob(jobId);
        htmlReport.prepareOutput();
        ExperimentFiles.prepareOutput(traceEventPath);
        if (traceEventPath != null) {
            report = exportAttempts(client, report, traceEventPath);
        } else if (waits) {
            report = waitOptions.awaitJob(client, jobId);
        }
        htmlReport.writeReport(report);
        output.printResult(
                report,
                JobFormats.formatSummary(client.omitReleasedData(report))
                        + "\n"
                        + JobFormats.formatStageCosts(report)
                        + CommandFormats.formatCommands(report)
                        + BreakdownFormats.formatBreakdown(report)
                        + JobFormats.formatFailure(report));
        return waits ? WaitOptions.getExitCode(report) : ExitCode.SUCCESS;
    }

    /** Returns the job's last report. */
    private JobReport exportAttempts(ApiClient client, JobReport firstReport, Path path)
            throws IOException, InterruptedException {
        try (TraceEventWriter writer = new TraceEventWriter(path)) {
            AttemptExport export = new AttemptExport(client, firstReport, writer);
            JobReport report = firstReport;
            if (waits) {
                report =
                        waitOptions.awaitJob(client, report.getJobId(), _ -> export.copyAttempts());
            } else {
                export.copyAttempts();
            }
            writer.writeStages(report);
            return report;
        }
    }
}
