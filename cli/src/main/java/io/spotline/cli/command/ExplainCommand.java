package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.display.JobFormats;
import io.spotline.cli.display.ResumeFormats;
import io.spotline.cli.error.ExitCode;
import io.spotline.protocol.message.JobReport;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
        name = "explain",
        description =
                "Shows which stages and branches a job reuses, and the policy's decisions with their inputs and expected gain.")
final class ExplainCommand extends JobCommand {
    @Override
    ExitCode showJob(ApiClient client, String jobId) throws IOException, InterruptedException {
        JobReport report = client.getJob(jobId);
        output.printResult(
                report,
                ResumeFormats.formatReuse(report)
                        + ResumeFormats.formatCacheMisses(report)
                        + JobFormats.formatDecisions(report));
        return ExitCode.SUCCESS;
    }
}
