package io.spotline.cli.command;

import io.spotline.cli.CommandException;
import io.spotline.cli.ExitCode;
import io.spotline.cli.Main;
import io.spotline.cli.cluster.FreePorts;
import io.spotline.cli.cluster.Installation;
import io.spotline.coordinator.Coordinator;
import io.spotline.coordinator.CoordinatorConfig;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.security.Credentials;
import io.spotline.storage.S3Config;
import io.spotline.testbed.store.StoreConfig;
import io.spotline.testbed.store.StoreServer;
import io.spotline.worker.Worker;
import io.spotline.worker.WorkerConfig;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * The training run of the ahead-of-time cache: word count on a whole cluster inside one JVM, so
 * that the classes of every kind of process are loaded. The services end with the JVM.
 */
@Command(name = "train", hidden = true)
final class TrainCommand implements Callable<Integer> {
    private static final int COORDINATOR_COUNT = 3;
    private static final int WORKER_COUNT = 2;
    private static final int FILE_COUNT = 4;
    private static final int LINE_COUNT = 20_000;

    @Parameters(paramLabel = "DIR", description = "An empty directory, which the caller deletes.")
    private Path directory = Path.of("");

    private final List<String> connectionArguments = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        startStore();
        startCluster();
        runCommand("put", writeInput().toString(), "s3://training/input");
        runCommand(
                "submit",
                Installation.getExamplesJar().toString(),
                "io.spotline.examples.WordCount",
                "--input=s3://training/input/*",
                "--output=s3://training/output",
                "--policy=checkpoint-all",
                "--min-workers=" + WORKER_COUNT,
                "--wait");
        runCommand("get", "s3://training/output", directory.resolve("output").toString());
        runCommand("cluster", "status");
        runCommand("report", "--json");
        return ExitCode.SUCCESS.getNumber();
    }

    private void startStore() throws IOException {
        var accessKey = new S3Config.AccessKey("training", UUID.randomUUID().toString());
        StoreServer store =
                StoreServer.start(
                        StoreConfig.createBuilder(directory.resolve("store"), accessKey)
                                .addBucket("training")
                                .buildConfig());
        // System properties take precedence over the user's AWS configuration.
        Map.of(
                        "aws.endpointUrl", store.getEndpoint().toString(),
                        "aws.endpointUrlS3", store.getEndpoint().toString(),
                        "aws.accessKeyId", accessKey.id(),
                        "aws.secretAccessKey", accessKey.secret(),
                        "aws.region", "us-east-1",
                        "aws.disableEc2Metadata", "true")
                .forEach(System::setProperty);
    }

    private void startCluster() throws IOException {
        Credentials credentials = Credentials.createBundle(directory.resolve("credentials"));
        int firstPort = FreePorts.findPorts(COORDINATOR_COUNT * CoordinatorAddress.PORT_COUNT);
        List<CoordinatorAddress> addresses =
                Stream.iterate(firstPort, port -> port + CoordinatorAddress.PORT_COUNT)
                        .limit(COORDINATOR_COUNT)
                        .map(port -> new CoordinatorAddress("127.0.0.1", port))
                        .toList();
        for (CoordinatorAddress address : addresses) {
            Coordinator.start(
                    CoordinatorConfig.createDefault(
                            address,
                            addresses,
                            directory.resolve("coordinator-" + address.port()),
                            "s3://training/cluster",
                            credentials.getDirectory()));
        }
        List<String> endpoints =
                addresses.stream().map(CoordinatorAddress::getWorkerEndpoint).toList();
        for (int index = 0; index < WORKER_COUNT; index++) {
            Path dataDirectory = directory.resolve("worker-" + index);
            Worker.start(
                    WorkerConfig.createBuilder(endpoints, dataDirectory, credentials)
                            .setSlotCount(1)
                            .buildConfig());
        }
        connectionArguments.add("--credentials=" + credentials.getDirectory());
        connectionArguments.add(
                addresses.stream()
                        .map(CoordinatorAddress::toString)
                        .collect(Collectors.joining(",", "--coordinators=", "")));
    }

    private Path writeInput() throws IOException {
        Path inputDirectory = Files.createDirectories(directory.resolve("input"));
        for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
            Path file = inputDirectory.resolve(fileIndex + ".txt.gz");
            try (Writer writer =
                    new OutputStreamWriter(
                            new GZIPOutputStream(Files.newOutputStream(file)),
                            StandardCharsets.UTF_8)) {
                for (int lineIndex = 0; lineIndex < LINE_COUNT; lineIndex++) {
                    writer.write("file " + fileIndex + " line " + lineIndex + "\n");
                }
            }
        }
        return inputDirectory;
    }

    private void runCommand(String... arguments) throws CommandException {
        String[] allArguments =
                Stream.concat(Stream.of(arguments), connectionArguments.stream())
                        .toArray(String[]::new);
        int exitCode = Main.createCommandLine().execute(allArguments);
        if (exitCode != ExitCode.SUCCESS.getNumber()) {
            throw new CommandException(
                    ExitCode.ERROR, "'" + arguments[0] + "' exited with code " + exitCode);
        }
    }
}
