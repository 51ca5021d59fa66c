package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ConnectionOptions;
import io.spotline.cli.option.OutputOptions;
import java.io.IOException;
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

    void configureClient(ApiClient client) {}

    @Override
    public final Integer call() throws IOException, InterruptedException {
        try (ApiClient client = connection.createClient()) {
            configureClient(client);
            return showJob(client, jobId != null ? jobId : client.findLatestJobId()).getNumber();
        }
    }
}
