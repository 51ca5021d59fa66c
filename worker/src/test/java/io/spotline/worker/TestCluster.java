package io.spotline.worker;

import static io.spotline.protocol.message.WorkerEvent.EventCase.TASK_SUCCEEDED;
import static io.spotline.protocol.message.WorkerEvent.EventCase.TRANSFER_FINISHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import io.spotline.format.partition.Compression;
import io.spotline.plan.StageLayouts;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.message.StageLayout;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.security.Credentials;
import io.spotline.protocol.transport.Transport;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.worker.FakeLeader.Session;
import io.spotline.worker.job.JarDownload;
import io.spotline.worker.job.TestJob;
import io.spotline.worker.process.Supervisor;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real workers, a {@link FakeLeader}, and the messages that run {@link TestJob} on them. */
@Timeout(60)
abstract class TestCluster {
    static final long JOB_ID = 7;
    static final StageKey SOURCE_STAGE = StageKey.newBuilder().setJobId(JOB_ID).build();

    @TempDir Path directory;
    Credentials credentials;
    Transport transport;
    FakeLeader leader;
    JobStart jobStart;
    private final List<Worker> workers = new ArrayList<>();
    private long lastId;

    record Node(Worker worker, Session session, Path dataDirectory) {
        Peer getPeer() {
            return session.registration().getPeer();
        }

        List<Path> listFiles(String suffix) {
            try (Stream<Path> files = Files.walk(dataDirectory)) {
                return files.filter(file -> file.toString().endsWith(suffix)).toList();
            } catch (IOException | UncheckedIOException _) {
                // The worker deleted a file during the walk.
                return listFiles(suffix);
            }
        }

        Path getPartitionFile() {
            List<Path> files = listFiles(".partition");
            assertThat(files).hasSize(1);
            return files.getFirst();
        }
    }

    @BeforeEach
    void startLeader() throws Exception {
        credentials = Credentials.createBundle(directory.resolve("credentials"));
        transport = new Transport(credentials, "fake-leader", 1);
        leader = new FakeLeader(transport);
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(getJarFile()));
                InputStream classFile = TestJob.class.getResourceAsStream("TestJob.class")) {
            jar.putNextEntry(new JarEntry(TestJob.class.getName().replace('.', '/') + ".class"));
            classFile.transferTo(jar);
            jar.putNextEntry(new JarEntry("table.txt"));
            jar.write(String.join("\n", generateLines(0, 400)).getBytes(StandardCharsets.UTF_8));
        }
        defineJob(Map.of("input", "unused"));
    }

    @AfterEach
    void stopCluster() {
        workers.forEach(Worker::close);
        leader.close();
        transport.close();
    }

    Path getJarFile() {
        return directory.resolve("job.jar");
    }

    void defineJob(Map<String, String> arguments) throws Exception {
        try (LoadedJob job = JobLoader.loadJob(new TestJob(), arguments)) {
            JobDefinition.Builder definition =
                    JobDefinition.newBuilder()
                            .setJobId(JOB_ID)
                            .setJarUri(StorageUris.formatFileUri(getJarFile()))
                            .setJarSha256(JarDownload.computeSha256(getJarFile()))
                            .setClassName(TestJob.class.getName())
                            .putAllArguments(arguments)
                            .setFingerprint(job.getStageGraph().getFingerprint())
                            .setOutputUri(StorageUris.formatFileUri(directory.resolve("output")))
                            .setCheckpointUri(
                                    StorageUris.formatFileUri(directory.resolve("checkpoints")));
            jobStart =
                    JobStart.newBuilder()
                            .setDefinition(definition)
                            .setGraph(job.getStageGraph())
                            .build();
        }
    }

    /** Makes workers use the shared copy of the jar, as under a real leader. */
    void shareJar() throws Exception {
        jobStart = jobStart.toBuilder().setJarBytes(Files.size(getJarFile())).build();
    }

    void changeDefinition(UnaryOperator<JobDefinition.Builder> change) {
        jobStart =
                jobStart.toBuilder()
                        .setDefinition(change.apply(jobStart.getDefinition().toBuilder()))
                        .build();
    }

    WorkerConfig.Builder configureWorker(String... coordinatorAddresses) {
        Path dataDirectory = directory.resolve("worker-" + workers.size());
        return WorkerConfig.createBuilder(List.of(coordinatorAddresses), dataDirectory, credentials)
                // Tests size their budgets and their expected traffic by the raw bytes of
                // partitions.
                .setCompression(Compression.NONE)
                .setSlotCount(1)
                .setMemoryBudgetBytes(64 << 20)
                .setLeaderTimeout(Duration.ofSeconds(60))
                .setPeerTimeout(Duration.ofSeconds(60))
                .setSlowPeerTimeout(Duration.ofHours(1));
    }

    Worker startWorker(WorkerConfig config) throws IOException {
        workers.add(Worker.start(config));
        return workers.getLast();
    }

    Worker startWorker(WorkerConfig config, Duration loopTimeout) throws IOException {
        workers.add(Worker.start(config, Supervisor.createAbsent(), loopTimeout));
        return workers.getLast();
    }

    Node startNode() throws Exception {
        return startNode(UnaryOperator.identity());
    }

    /** Starts a worker, accepts its registration and starts the job on it. */
    Node startNode(UnaryOperator<WorkerConfig.Builder> settings) throws Exception {
        WorkerConfig config = settings.apply(configureWorker(leader.getAddress())).buildConfig();
        Worker worker = startWorker(config);
        Session session = leader.acceptRegistration(1);
        session.sendMessage(LeaderMessage.newBuilder().addStartedJobs(jobStart));
        return new Node(worker, session, config.dataDirectory());
    }

    /** Returns incompressible lines of 100 characters. */
    static List<String> generateLines(int seed, int lineCount) {
        Random random = new Random(seed);
        List<String> lines = new ArrayList<>();
        for (byte[] bytes = new byte[50]; lines.size() < lineCount; ) {
            random.nextBytes(bytes);
            lines.add(HexFormat.of().formatHex(bytes));
        }
        return lines;
    }

    private StageLayout createLayout(int stageIndex, int taskCount) {
        Stage stage = jobStart.getGraph().getStages(stageIndex);
        boolean isShuffled = stage.getOutputKind() == OutputKind.OUTPUT_KIND_SHUFFLED;
        return StageLayout.newBuilder()
                .setTaskCount(taskCount)
                .setBucketCount(isShuffled ? 16 : 1)
                .build();
    }

    private TaskSpec.Builder createTask(int stageIndex, int partitionIndex) {
        return TaskSpec.newBuilder()
                .setAttemptId(++lastId)
                .setKey(
                        PartitionKey.newBuilder()
                                .setJobId(JOB_ID)
                                .setStageIndex(stageIndex)
                                .setPartitionIndex(partitionIndex));
    }

    TaskSpec createSourceTask(int partitionIndex, List<String> lines) throws IOException {
        Path file = Files.write(Files.createTempFile(directory, "input", ".txt"), lines);
        try (ObjectStore store = ObjectStores.createDefault()) {
            ObjectInfo object = store.headObject(StorageUris.formatFileUri(file));
            return createTask(0, partitionIndex)
                    .setLayout(createLayout(0, partitionIndex + 1))
                    .addSplits(
                            InputSplit.newBuilder()
                                    .setUri(object.uri())
                                    .setEtag(object.etag())
                                    .setObjectLength(object.length())
                                    .setEndOffset(object.length()))
                    .build();
        }
    }

    TaskSpec createSinkTask(int sourceTaskCount, int partitionIndex, int taskCount) {
        StageLayouts.InputShape input =
                new StageLayouts.InputShape(createLayout(0, sourceTaskCount), 0, List.of());
        Stage stage = jobStart.getGraph().getStages(1);
        return createTask(1, partitionIndex)
                .setLayout(createLayout(1, taskCount))
                .addAllInputs(
                        StageLayouts.computeInputRanges(
                                stage, List.of(input), createLayout(1, taskCount), partitionIndex))
                .build();
    }

    static TaskSpec leaseTask(Node node, TaskSpec task) {
        node.session().sendMessage(LeaderMessage.newBuilder().addTasks(task));
        return task;
    }

    static PartitionInfo awaitSuccess(Session session) throws Exception {
        return session.awaitEvent(TASK_SUCCEEDED).getTaskSucceeded().getPartition();
    }

    PartitionInfo runSourceTask(Node node, int partitionIndex, List<String> lines)
            throws Exception {
        leaseTask(node, createSourceTask(partitionIndex, lines));
        return awaitSuccess(node.session());
    }

    /** Sends a full table in which all {@code partitions} have the same holders: none to two. */
    static void sendTable(Node reader, List<PartitionInfo> partitions, Peer... holders) {
        LocationUpdate.Builder table = createUpdate(partitions.size(), holders);
        partitions.forEach(partition -> table.addDigests(partition.getDigest()));
        reader.session().sendMessage(LeaderMessage.newBuilder().addLocations(table));
    }

    static void sendDelta(Node reader, int partitionIndex, Peer... holders) {
        LocationUpdate.Builder delta = createUpdate(1, holders).addPartitionIndexes(partitionIndex);
        reader.session().sendMessage(LeaderMessage.newBuilder().addLocations(delta));
    }

    private static LocationUpdate.Builder createUpdate(int partitionCount, Peer... holders) {
        LocationUpdate.Builder update =
                LocationUpdate.newBuilder().setStage(SOURCE_STAGE).addAllPeers(List.of(holders));
        for (int index = 0; index < partitionCount; index++) {
            update.addPrimaryHolders(holders.length > 0 ? 1 : 0)
                    .addAlternateHolders(holders.length > 1 ? 2 : 0);
        }
        return update;
    }

    /** Waits for the next sink task of {@code node}, and returns the lines that it uploaded. */
    List<String> awaitSinkLines(Node node) throws Exception {
        PartitionInfo part = awaitSuccess(node.session());
        Stage stage = jobStart.getGraph().getStages(1);
        String uri =
                OutputLayout.getAttemptUri(
                        jobStart.getDefinition().getOutputUri(),
                        JOB_ID,
                        stage.getOutputName(),
                        stage.getFileSuffix(),
                        part.getKey().getPartitionIndex(),
                        part.getObjectId());
        return Files.readAllLines(StorageUris.getPath(uri));
    }

    static void assertSameLines(List<String> actual, List<String> expected) {
        assertThat(actual.stream().sorted().toList())
                .isEqualTo(expected.stream().sorted().toList());
    }

    Transfer.Builder createTransfer(TransferKind kind, PartitionInfo partition) {
        return Transfer.newBuilder()
                .setTransferId(++lastId)
                .setKind(kind)
                .setKey(partition.getKey())
                .setDigest(partition.getDigest());
    }

    static TransferFinished runTransfer(Node node, Transfer.Builder transfer) throws Exception {
        node.session().sendMessage(LeaderMessage.newBuilder().addTransfers(transfer));
        return node.session().awaitEvent(TRANSFER_FINISHED).getTransferFinished();
    }

    TransferFinished copyPartition(PartitionInfo partition, Node source, Node target)
            throws Exception {
        return runTransfer(
                target,
                createTransfer(TransferKind.TRANSFER_KIND_COPY, partition)
                        .setSource(source.getPeer()));
    }

    /**
     * Returns a peer with workerId=99 at the port of {@code server}, on the host of {@code node}.
     */
    static Peer createSilentPeer(Node node, ServerSocket server) {
        return node.getPeer().toBuilder().setWorkerId(99).setPort(server.getLocalPort()).build();
    }
}
