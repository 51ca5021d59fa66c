package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Job;
import io.spotline.cli.client.ApiClient;
import io.spotline.cli.client.JobSubmission;
import io.spotline.cli.cluster.ClusterConfig;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.output.OutputReader;
import io.spotline.storage.s3.S3Config;
import io.spotline.system.jobs.GatedJob;
import io.spotline.testbed.store.FaultClient;
import io.spotline.testsupport.Conditions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A temporary cluster with a store, three coordinators and two workers, and clients for it. */
final class TestCluster implements AutoCloseable {
    static final int WORKER_COUNT = 2;
    static final String OUTPUT_URI = "s3://" + LocalCluster.BUCKET_NAME + "/output";

    final LocalCluster processes;
    final ApiClient client;
    final FaultClient storeFaults;
    final ObjectStore store;
    final Path jobsJar;
    private final Path directory;
    private final Path controlDirectory;

    /** The process logs are kept in {@code target/cluster-logs/<name>/<cluster>}. */
    TestCluster(Path directory, String name, String... workerArguments) throws Exception {
        this(directory, name, WORKER_COUNT, 2, workerArguments);
    }

    TestCluster(
            Path directory, String name, int workerCount, int coreCount, String... workerArguments)
            throws Exception {
        this(directory, name, createConfig(workerCount, coreCount, workerArguments));
    }

    TestCluster(Path directory, String name, ClusterConfig config) throws Exception {
        this.directory = directory;
        controlDirectory = Files.createDirectory(directory.resolve("control"));
        jobsJar = TestFiles.createJobsJar(directory);
        new Launcher(directory).checkCommand("create-cache");
        processes = LocalCluster.startTemporaryCluster(directory, config);
        processes.keepLogs(
                Path.of("target", "cluster-logs", name)
                        .resolve(processes.getDirectory().getFileName()));
        client = processes.createClient(Conditions.TIMEOUT);
        S3Config s3Config = processes.getS3Config();
        storeFaults = new FaultClient(s3Config.endpoint(), s3Config.accessKey());
        store = ObjectStores.createStore(s3Config);
    }

    static ClusterConfig createConfig(int workerCount, int coreCount, String... workerArguments) {
        ClusterConfig config =
                new ClusterConfig()
                        .setWorkerSlots(0, workerCount)
                        .addWorkerArgument("--cores=" + coreCount);
        (workerArguments.length == 0 ? Stream.of("--memory=512m") : Stream.of(workerArguments))
                .forEach(config::addWorkerArgument);
        return config;
    }

    /** Submits a {@link GatedJob} that writes to {@link #OUTPUT_URI}, and returns its id. */
    String submitGatedJob(String policy, int minWorkerCount, boolean isRandom) throws Exception {
        Map<String, String> arguments =
                Map.of("control", controlDirectory.toString(), "random", String.valueOf(isRandom));
        JobOptions options =
                JobOptions.newBuilder().setPolicy(policy).setMinWorkerCount(minWorkerCount).build();
        return JobSubmission.planJob(
                        jobsJar, GatedJob.class.getName(), arguments, OUTPUT_URI, options)
                .submitJob(client)
                .getJobId();
    }

    /** Submits a job of the package {@code jobs} under the policy {@code lineage}. */
    String submitJob(
            Class<? extends Job> jobClass, Map<String, String> jobArguments, String outputUri)
            throws Exception {
        return submitJob(jobClass, jobArguments, outputUri, "lineage");
    }

    String submitJob(
            Class<? extends Job> jobClass,
            Map<String, String> jobArguments,
            String outputUri,
            String policy)
            throws Exception {
        return submitJob(
                jobClass,
                jobArguments,
                outputUri,
                JobOptions.newBuilder().setPolicy(policy).build());
    }

    String submitJob(
            Class<? extends Job> jobClass,
            Map<String, String> jobArguments,
            String outputUri,
            JobOptions options)
            throws Exception {
        Map<String, String> arguments = new HashMap<>(jobArguments);
        arguments.put("control", controlDirectory.toString());
        return JobSubmission.planJob(
                        jobsJar, jobClass.getName(), arguments, outputUri, options, store)
                .submitJob(client)
                .getJobId();
    }

    String submitGatedJob(String policy) throws Exception {
        return submitGatedJob(policy, 0, false);
    }

    void holdStage(int stageIndex) throws Exception {
        Files.createFile(controlDirectory.resolve("hold-" + stageIndex));
    }

    void releaseStage(int stageIndex) throws Exception {
        Files.delete(controlDirectory.resolve("hold-" + stageIndex));
    }

    /** Lets the first task that reaches the held stage's gate pass. */
    void releaseOneTask(int stageIndex) throws Exception {
        Files.createFile(controlDirectory.resolve("pass-" + stageIndex));
    }

    /** Returns how many attempts of the stage have started, by the job's own record. */
    long countAttempts(int stageIndex) throws Exception {
        try (Stream<Path> files = Files.list(controlDirectory)) {
            return files.filter(
                            file -> file.getFileName().toString().startsWith("run-" + stageIndex))
                    .count();
        }
    }

    void awaitStageStart(int stageIndex) throws Exception {
        waitUntil("stage " + stageIndex + " runs", () -> countAttempts(stageIndex) > 0);
    }

    /** Returns the first report that satisfies {@code condition}; fails if the job ends first. */
    JobReport awaitReport(String jobId, String description, Predicate<JobReport> condition)
            throws Exception {
        JobReport[] lastReport = new JobReport[1];
        waitUntil(
                description,
                () -> {
                    lastReport[0] = client.getJob(jobId);
                    return condition.test(lastReport[0])
                            || JobStates.isTerminal(lastReport[0].getState());
                });
        assertThat(lastReport[0]).matches(condition, description);
        return lastReport[0];
    }

    JobReport awaitState(String jobId, String state) throws Exception {
        return awaitReport(jobId, "the job is " + state, job -> job.getState().equals(state));
    }

    /** Waits for a {@link GatedJob} to complete, and checks its output. */
    JobReport awaitCorrectOutput(String jobId) throws Exception {
        JobReport report = awaitState(jobId, JobStates.COMPLETED);
        assertThat(readOutput()).isEqualTo(GatedJob.computeExpectedOutput());
        return report;
    }

    String readOutput() throws Exception {
        return readOutput(OUTPUT_URI);
    }

    String readOutput(String outputUri) throws Exception {
        Path output = Files.createTempDirectory(directory, "output");
        new OutputReader(store).downloadOutput(outputUri, output);
        return TestFiles.concatenateParts(output);
    }

    /** Returns the environment of a process that uses this cluster's store. */
    Map<String, String> getStoreVariables() {
        S3Config config = processes.getS3Config();
        return Map.of(
                "AWS_ENDPOINT_URL",
                config.endpoint().toString(),
                "AWS_ACCESS_KEY_ID",
                config.accessKey().id(),
                "AWS_SECRET_ACCESS_KEY",
                config.accessKey().secret());
    }

    static List<String> listWorkerNames() {
        return IntStream.range(0, WORKER_COUNT).mapToObj(LocalCluster::getWorkerName).toList();
    }

    void revokeWorkers() throws Exception {
        processes.revokeProcesses(listWorkerNames());
    }

    /** Kills all workers and coordinators, and starts a new group from the decision log. */
    void recoverWithoutWorkers() throws Exception {
        revokeWorkers();
        processes.revokeProcesses(
                IntStream.range(0, 3).mapToObj(LocalCluster::getCoordinatorName).toList());
        processes.recoverGroup();
        for (int index = 0; index < 3; index++) {
            processes.startCoordinator(index);
        }
    }

    /** Kills the leader and {@code otherNames} together, and returns the leader's index. */
    int revokeLeader(List<String> otherNames) throws Exception {
        int leaderIndex = processes.findLeaderIndex(client);
        Stream<String> leaderName = Stream.of(LocalCluster.getCoordinatorName(leaderIndex));
        processes.revokeProcesses(Stream.concat(leaderName, otherNames.stream()).toList());
        return leaderIndex;
    }

    void startWorkers() throws Exception {
        for (int slot = 0; slot < WORKER_COUNT; slot++) {
            processes.startWorker(slot);
        }
    }

    @Override
    public void close() {
        client.close();
        storeFaults.close();
        store.close();
        processes.close();
    }
}
