package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ConnectionOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "delete",
        description = "Deletes the data of ended jobs, once no job that resumes them needs it.")
final class RetainedDeleteCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "JOB", description = "The jobs' ids.")
    private List<String> jobIds = new ArrayList<>();

    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (ApiClient client = connection.createClient()) {
            for (String jobId : jobIds) {
                client.deleteRetainedData(jobId);
            }
        }
        return ExitCode.SUCCESS.getNumber();
    }
}
