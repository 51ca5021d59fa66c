package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.client.JobSubmission;
import io.spotline.cli.display.JobFormats;
import io.spotline.cli.display.ResumeFormats;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ConnectionOptions;
import io.spotline.cli.option.JobJarOptions;
import io.spotline.cli.option.OutputOptions;
import io.spotline.cli.option.WaitOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "submit",
        description = "Submits a job and prints its id, or with --wait its report.")
final class SubmitCommand implements Callable<Integer> {
    @Mixin private JobJarOptions jobOptions = new JobJarOptions();

    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description =
                    "Submitting again with the same key returns the same job. Default: random.")
    private String idempotencyKey = "";

    @Option(names = "--wait", description = "Shows progress per stage until the job ends.")
    private boolean waits;

    @Mixin private WaitOptions waitOptions = new WaitOptions();
    @Mixin private OutputOptions output = new OutputOptions();
    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (ApiClient client = connection.createClient();
                ObjectStore store = connection.createStore()) {
            JobSubmission submission = jobOptions.planJob(store);
            if (!idempotencyKey.isEmpty()) {
                submission =
                        submission.editRequest(
                                request -> request.setIdempotencyKey(idempotencyKey));
            }
            JobReport report = submission.submitJob(client);
            System.err.print(ResumeFormats.formatReuse(report));
            if (!waits) {
                output.printResult(report, report.getJobId() + "\n");
                return ExitCode.SUCCESS.getNumber();
            }
            System.err.println("submitted job " + report.getJobId());
            report = waitOptions.awaitJob(client, report.getJobId());
            output.printResult(report, JobFormats.formatSummary(report));
            return WaitOptions.getExitCode(report).getNumber();
        }
    }
}
