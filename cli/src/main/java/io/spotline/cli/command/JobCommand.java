package io.spotline.cli.command;

import io.spotline.cli.CommandException;
import io.spotline.cli.ExitCode;
import io.spotline.cli.client.ApiClient;
import io.spotline.cli.option.ConnectionOptions;
import io.spotline.cli.option.OutputOptions;
import io.spotline.protocol.message.JobReport;
import java.io.IOException;
import java.util.Comparator;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command that reads one job, by default the latest. */
abstract class JobCommand implements Callable<Integer> {
    @Parameters(
            arity = "0..1",
            paramLabel = "JOB",
            description = "The job's id. Default: the latest job.")
    private @Nullable String jobId;

    @Mixin OutputOptions output = new OutputOptions();
    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    abstract ExitCode showJob(ApiClient client, String selectedJobId)
            throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        try (ApiClient client = connection.createClient()) {
            return showJob(client, jobId != null ? jobId : findLatestJobId(client)).getNumber();
        }
    }

    private static String findLatestJobId(ApiClient client)
            throws IOException, InterruptedException {
        return client.listJobs().getJobsList().stream()
                .max(Comparator.comparingDouble(JobReport::getSubmittedEpochSeconds))
                .orElseThrow(
                        () -> new CommandException(ExitCode.REFUSED, "the cluster has no jobs"))
                .getJobId();
    }
}
