package io.spotline.cli.command;

import io.spotline.cli.CommandException;
import io.spotline.cli.ExitCode;
import io.spotline.cli.client.ApiClient;
import io.spotline.cli.display.Formats;
import io.spotline.cli.option.ConnectionOptions;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.ObjectStore;
import io.spotline.storage.OutputManifest;
import io.spotline.storage.OutputReader;
import io.spotline.storage.StorageUris;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "get",
        description = "Downloads a committed output as a plain directory, and verifies it.")
final class GetCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "JOB|URI", description = "A job's id, or its output URI.")
    private String source = "";

    @Parameters(index = "1", paramLabel = "DIR", description = "An absent or empty directory.")
    private Path directory = Path.of("");

    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        String outputUri =
                ApiClient.isJobId(source)
                        ? findOutputUri()
                        : StorageUris.resolveUri(source, Path.of(""));
        try (ObjectStore store = connection.createStore()) {
            OutputManifest manifest = new OutputReader(store).downloadOutput(outputUri, directory);
            long byteCount =
                    manifest.files().stream().mapToLong(OutputManifest.Entry::length).sum();
            System.out.printf(
                    "downloaded %d files (%s) to %s%n",
                    manifest.files().size(), Formats.formatBytes((double) byteCount), directory);
        }
        return ExitCode.SUCCESS.getNumber();
    }

    private String findOutputUri() throws IOException, InterruptedException {
        try (ApiClient client = connection.createClient()) {
            JobReport report = client.getJob(source);
            if (!report.getState().equals(JobStates.COMPLETED)) {
                throw new CommandException(
                        ExitCode.REFUSED,
                        "job " + source + " has no output: its state is " + report.getState());
            }
            return report.getOutputUri();
        }
    }
}
