package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ConnectionOptions;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.OutputReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that reads a committed output from the store. */
abstract class CommittedOutputCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "JOB|URI", description = "A job's id, or its output URI.")
    private String source = "";

    @Option(
            names = "--only",
            paramLabel = "NAME",
            description = "Selects one of the job's outputs. Can be repeated. Default: all.")
    private List<String> outputNames = new ArrayList<>();

    @Mixin ConnectionOptions connection = new ConnectionOptions();

    abstract void readOutput(ObjectStore store, String outputUri, OutputManifest manifest)
            throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        boolean isJobId = ApiClient.isJobId(source);
        String outputUri = isJobId ? findOutputUri() : StorageUris.resolveUri(source, Path.of(""));
        try (ObjectStore store = connection.createStore()) {
            OutputReader reader = new OutputReader(store);
            OutputManifest manifest =
                    isJobId
                            ? reader.readManifest(outputUri, source)
                            : reader.readManifest(outputUri);
            readOutput(store, outputUri, manifest.selectOutputs(outputNames));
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
