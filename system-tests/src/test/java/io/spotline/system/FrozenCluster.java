package io.spotline.system;

import com.google.protobuf.ByteString;
import io.spotline.cli.client.ApiClient;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.DecisionEntry;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.StoredEnvelope;
import io.spotline.protocol.security.Credentials;
import io.spotline.storage.object.LocalFiles;
import io.spotline.testsupport.Conditions;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Runs this build's processes on the disks of a cluster of an earlier release. The Raft storage
 * fixes the coordinator's host name and port, so a hosts file gives each instance its own loopback
 * address.
 */
final class FrozenCluster implements AutoCloseable {
    private static final Path ARCHIVE_DIRECTORY = Path.of("src/test/resources/releases");
    private static final String HOST_NAME = "coordinator.test";
    private static final int COORDINATOR_PORT = 7070;
    private static final int STORE_PORT = 7080;
    private static final String COORDINATORS =
            "--coordinators=" + HOST_NAME + ":" + COORDINATOR_PORT;
    private static final String CREDENTIALS = "--credentials=credentials";
    private static final String STORE = "--store=s3://spotline/cluster";

    final ApiClient client;
    private final Path directory;
    private final Launcher launcher;
    private final List<Launcher.RunningCommand> commands = new ArrayList<>();

    /** Starts the store on the fixtures that have been extracted to {@code directory}. */
    FrozenCluster(Path directory) throws Exception {
        this.directory = directory;
        int suffix = ThreadLocalRandom.current().nextInt(1 << 16, 255 << 16);
        String host = "127.%d.%d.%d".formatted(suffix >> 16, suffix >> 8 & 255, suffix & 255);
        Path hostsFile = directory.resolve("hosts");
        Files.writeString(hostsFile, host + " " + HOST_NAME + "\n127.0.0.1 localhost\n");
        launcher =
                new Launcher(directory)
                        .setVariable("SPOTLINE_JVM_OPTIONS", "-Djdk.net.hosts.file=" + hostsFile)
                        .setVariable("AWS_ENDPOINT_URL", "http://" + host + ":" + STORE_PORT);
        Credentials.createBundle(directory.resolve("credentials"));
        client =
                new ApiClient(
                        List.of(new CoordinatorAddress(host, COORDINATOR_PORT)),
                        Credentials.loadBundle(directory.resolve("credentials")),
                        Conditions.TIMEOUT);
        startProcess("store", "--data-directory=store", "--host=" + host, "--port=" + STORE_PORT);
    }

    static void extractFixtures(String version, Path directory) throws IOException {
        try (FileSystem archive =
                        FileSystems.newFileSystem(ARCHIVE_DIRECTORY.resolve(version + ".zip"));
                Stream<Path> entries = Files.walk(archive.getPath(""))) {
            for (Path entry : entries.skip(1).toList()) {
                Files.copy(entry, directory.resolve(entry.toString()));
            }
        }
    }

    /** Returns the directory that holds the objects under {@code s3://spotline/cluster/<name>}. */
    Path getStoreDirectory(String name) {
        return directory.resolve("store/spotline/cluster").resolve(name);
    }

    void startCoordinator() throws IOException {
        String address = "--address=" + HOST_NAME + ":" + COORDINATOR_PORT;
        startProcess(
                "coordinator",
                address,
                COORDINATORS,
                CREDENTIALS,
                STORE,
                "--data-directory=coordinator");
    }

    void startWorkers() throws IOException {
        for (int index = 0; index < 2; index++) {
            startProcess(
                    "worker",
                    COORDINATORS,
                    CREDENTIALS,
                    "--cores=2",
                    "--memory=512m",
                    "--data-directory=worker-" + index);
        }
    }

    /** Discards the Raft storage, so that the next coordinator reads the decision log alone. */
    void recoverGroup() throws Exception {
        LocalFiles.deleteTree(directory.resolve("coordinator"));
        Conditions.waitUntil(
                "the store serves the recovery",
                () -> launcher.runCommand("coordinator", "recover", STORE).exitCode() == 0);
    }

    /** Submits {@code className} from the jar in the fixtures' store that has it. */
    void submitStoredJar(String className, String jobName, String option) throws Exception {
        for (Path jar : TestFiles.listFiles(getStoreDirectory("jars"))) {
            try (FileSystem archive = FileSystems.newFileSystem(jar)) {
                if (Files.exists(archive.getPath(className + ".class"))) {
                    launcher.checkCommand(
                            "submit",
                            jar,
                            className,
                            "--name=" + jobName,
                            "--output=s3://spotline/" + jobName,
                            option,
                            COORDINATORS,
                            CREDENTIALS);
                    return;
                }
            }
        }
        throw new IllegalStateException("no stored jar has className=" + className);
    }

    /** Downloads and verifies the output of the job {@code jobName}, and returns the directory. */
    Path downloadOutput(String jobName) throws Exception {
        Path destination = directory.resolve("download-" + jobName);
        launcher.checkCommand(
                "get", "s3://spotline/" + jobName, destination, COORDINATORS, CREDENTIALS);
        return destination;
    }

    /**
     * Pins the extracted input in the decision log. An ETag of {@code spotline store} contains the
     * inode number, which no archive preserves.
     *
     * <p>The jobs named {@code continuedJobNames} are also marked as upgraded, so that they keep
     * their records. No correction changes those, but a command restarts its job.
     */
    void editSubmissions(Set<String> continuedJobNames) throws IOException {
        Path input = directory.resolve("store/spotline/input/rows.tsv");
        String etag = LocalFiles.findFile(input).orElseThrow().etag();
        editDecisions(
                record -> {
                    if (!record.getJobSubmitted().hasGraph()) {
                        return;
                    }
                    JobSubmitted.Builder submission = record.getJobSubmittedBuilder();
                    streamSplits(submission).forEach(split -> split.setEtag(etag));
                    if (continuedJobNames.contains(submission.getDefinition().getName())) {
                        submission.setUpgradedProtocolVersion(Releases.PROTOCOL_VERSION);
                    }
                });
    }

    /** Applies {@code edit} to each record of the decision log, which keeps its format version. */
    void editDecisions(Consumer<MetadataRecord.Builder> edit) throws IOException {
        for (Path file : TestFiles.listFiles(getStoreDirectory("decisions"))) {
            StoredEnvelope envelope = StoredEnvelope.parseFrom(Files.readAllBytes(file));
            DecisionEntry.Builder entry =
                    DecisionEntry.parseFrom(envelope.getPayload()).toBuilder();
            entry.getChangesBuilder()
                    .getRecordsBuilderList()
                    .forEach(record -> edit.accept(record.getRecordBuilder()));
            ByteString payload = entry.build().toByteString();
            CRC32C checksum = new CRC32C();
            checksum.update(payload.asReadOnlyByteBuffer());
            Files.write(
                    file,
                    envelope.toBuilder()
                            .setPayload(payload)
                            .setPayloadCrc32C((int) checksum.getValue())
                            .build()
                            .toByteArray());
        }
    }

    private static Stream<InputSplit.Builder> streamSplits(JobSubmitted.Builder submission) {
        return submission.getGraphBuilder().getStagesBuilderList().stream()
                .filter(stage -> stage.hasSource())
                .flatMap(stage -> stage.getSourceBuilder().getTasksBuilderList().stream())
                .flatMap(task -> task.getSplitsBuilderList().stream());
    }

    private void startProcess(Object... arguments) throws IOException {
        commands.add(launcher.startCommand(arguments));
    }

    /** Kills the processes and prints their logs. */
    @Override
    public void close() throws IOException {
        client.close();
        commands.forEach(command -> command.process().destroyForcibly().onExit().join());
        for (Launcher.RunningCommand command : commands) {
            System.err.print(Files.readString(command.errorFile()));
        }
    }
}
