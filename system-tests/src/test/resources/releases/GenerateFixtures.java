import io.spotline.cli.client.ApiClient;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageReport;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.protocol.security.Credentials;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.s3.S3Config;
import io.spotline.testbed.store.FaultClient;
import io.spotline.testbed.store.FaultRule;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/**
 * Writes VERSION.zip with the processes of a release. Run it in this directory, where INSTALLATION
 * is the unpacked archive of that release:
 *
 * <pre>java -cp 'INSTALLATION/lib/*' GenerateFixtures.java INSTALLATION</pre>
 *
 * The archive holds coordinator/ and store/ (the disks of a killed cluster with a completed, a
 * cancelled and several stopped runs of one job), output/ (the job's output in a directory),
 * history.json and cluster.json. Stored URIs name only the bucket, and the coordinator has a host
 * name that a hosts file maps to any loopback address, so nothing depends on the location.
 */
public final class GenerateFixtures {
    /** @param jobClass a class with a jar of its own, or null for the release's job */
    private record StoppedJob(String name, int stageIndex, String jobClass) {
        StoppedJob(String name, int stageIndex) {
            this(name, stageIndex, null);
        }
    }

    /**
     * @param jobClasses the job's class, and those that it uses
     * @param compressions the option of each worker
     * @param encodings the block encodings that the checkpoints must contain
     * @param completedJobOptions further options of the completed job
     * @param stoppedJobs by descending stage index, because a held upload stops every later job
     */
    private record Release(
            List<String> jobClasses,
            List<String> compressions,
            Set<Integer> encodings,
            String completedJobOptions,
            List<StoppedJob> stoppedJobs) {}

    private static final Map<String, Release> RELEASES_BY_VERSION = Map.of(
            // Commit b666102. The jobs stop at the second pipe, and at the join's right side.
            "0.1.0", new Release(
                    List.of("FrozenJob"),
                    List.of("none", "lz4", "zstd"),
                    Set.of(0, 1, 2),
                    "",
                    List.of(new StoppedJob("stopped-late", 10), new StoppedJob("stopped-early", 2))),
            // Commit 9a20082. The jobs stop at the second divided stage, at the responses of the
            // second lookup, at the shuffle of its table, and at the join's right side.
            "0.2.0", new Release(
                    List.of("FrozenLookupJob", "FrozenJob"),
                    List.of("adaptive", "adaptive", "adaptive"),
                    Set.of(0, 2, 3),
                    "",
                    List.of(new StoppedJob("stopped-late", 32), new StoppedJob("stopped-lookup", 25),
                            new StoppedJob("stopped-table", 21), new StoppedJob("stopped-early", 2))),
            // Commit 059e595. The jobs stop behind the stage with runs, at the second divided stage,
            // at the responses of the second lookup, and at the join.
            "0.3.0", new Release(
                    List.of("FrozenRunsJob", "FrozenLookupJob", "FrozenJob"),
                    List.of("adaptive", "adaptive", "adaptive"),
                    Set.of(0, 2, 3),
                    " --retain-completed --retain=87600h",
                    List.of(new StoppedJob("stopped-runs", 36), new StoppedJob("stopped-late", 33),
                            new StoppedJob("stopped-lookup", 26), new StoppedJob("stopped-early", 4))),
            // Commit 3ec2dd6. The jobs of 0.3.0, and one with a checkpoint of Math's intrinsics.
            "0.4.0", new Release(
                    List.of("FrozenRunsJob", "FrozenLookupJob", "FrozenJob"),
                    List.of("adaptive", "adaptive", "adaptive"),
                    Set.of(0, 2, 3),
                    " --retain-completed --retain=87600h",
                    List.of(new StoppedJob("stopped-runs", 36), new StoppedJob("stopped-late", 33),
                            new StoppedJob("stopped-lookup", 26), new StoppedJob("stopped-early", 4),
                            new StoppedJob("stopped-math", 1, "FrozenMathJob"))),
            // Commit d591aa9. The jobs of 0.3.0, and those of addBranchesAndQueries.
            "0.5.0", new Release(
                    List.of("FrozenRunsJob", "FrozenLookupJob", "FrozenJob"),
                    List.of("adaptive", "adaptive", "adaptive"),
                    Set.of(0),
                    " --retain-completed --retain=87600h",
                    List.of(new StoppedJob("stopped-runs", 36), new StoppedJob("stopped-late", 33),
                            new StoppedJob("stopped-lookup", 26), new StoppedJob("stopped-early", 4))));

    private static final String HOST_NAME = "coordinator.test";
    private static final int COORDINATOR_PORT = 7070;
    private static final int STORE_PORT = 7080;
    private static final int ENCODING_OFFSET = 14;
    private static final S3Config.AccessKey ACCESS_KEY =
            new S3Config.AccessKey("dummyaccess", "dummysecret123");

    private final String host = "127.77.%d.1".formatted(ThreadLocalRandom.current().nextInt(256));
    private final URI storeEndpoint = URI.create("http://" + host + ":" + STORE_PORT);
    private final List<Process> processes = new ArrayList<>();
    private Path installation;
    private String version;
    private Release release;
    private String submitCommand;
    private Path work;
    private Path fixtures;

    void main(String[] arguments) throws Exception {
        installation = Path.of(arguments[0]).toAbsolutePath();
        work = Files.createTempDirectory("fixtures");
        fixtures = Files.createDirectory(work.resolve("fixtures"));
        Files.writeString(work.resolve("hosts"), host + " " + HOST_NAME + "\n127.0.0.1 localhost\n");
        version = runCommand("--version").replace("spotline ", "");
        release = RELEASES_BY_VERSION.get(version);
        if (release == null) {
            throw new IllegalArgumentException("RELEASES_BY_VERSION lacks version=" + version);
        }
        submitCommand = "submit job.jar " + release.jobClasses().getFirst();
        createJobFiles();
        try {
            createClusterDisks();
        } finally {
            for (Process process : processes) {
                process.destroyForcibly().waitFor();
            }
        }
        LocalFiles.deleteTree(fixtures.resolve("store/.temporary"));
        checkEncodings();
        createLocalClusterFiles();
        runCommand("simulate --trace=crash --workers=20 --data-scale=0.01"
                + " --save-history=fixtures/history.json");
        String archive = version + ".zip";
        Files.deleteIfExists(Path.of(archive));
        runTool("jar", "--create", "--no-manifest", "--file=" + archive, "-C", fixtures + "", ".");
        LocalFiles.deleteTree(work);
    }

    private void createJar(String jarName, List<String> jobClasses) {
        String classes = work.resolve("classes-" + jarName).toString();
        runTool("javac", Stream.concat(
                        Stream.of("-cp", System.getProperty("java.class.path"), "-d", classes),
                        jobClasses.stream().map(name -> name + ".java"))
                .toArray(String[]::new));
        runTool("jar", "--create", "--file=" + work.resolve(jarName), "-C", classes, ".");
    }

    private void createJobFiles() throws Exception {
        createJar("job.jar", release.jobClasses());
        // Most rows have key 7, so the join divides that key's range among several tasks.
        StringBuilder input = new StringBuilder();
        for (int index = 0; index < 3000; index++) {
            int key = index % 3 > 0 ? 7 : index * 17 % 1200;
            input.append(key + "\t" + (index % 97 + 1) * 0.1 + "\t" + "N".repeat(700) + "\n");
        }
        Files.writeString(work.resolve("rows.tsv"), input);
    }

    private void createClusterDisks() throws Exception {
        String address = HOST_NAME + ":" + COORDINATOR_PORT;
        String connection = " --coordinators=" + address + " --credentials=credentials";
        runCommand("credentials create credentials");
        startProcess("store --data-directory=fixtures/store --bucket=spotline --host=%s --port=%d"
                .formatted(host, STORE_PORT));
        startProcess("coordinator --data-directory=fixtures/coordinator"
                + " --store=s3://spotline/cluster --address=" + address + connection);
        for (String compression : release.compressions()) {
            startProcess("worker --cores=1 --memory=512m --compression=%s --data-directory=disk-%d%s"
                    .formatted(compression, processes.size(), connection));
        }
        try (ApiClient client = new ApiClient(
                        List.of(new CoordinatorAddress(host, COORDINATOR_PORT)),
                        Credentials.loadBundle(work.resolve("credentials")),
                        Duration.ofMinutes(2));
                FaultClient faults = new FaultClient(storeEndpoint, ACCESS_KEY)) {
            waitUntil(() -> client.getClusterStatus().getWorkersCount() == release.compressions().size());
            runCommand("put rows.tsv s3://spotline/input" + connection);
            String submit = submitCommand + " --input=s3://spotline/input/rows.tsv"
                    + connection + " --name=%1$s --idempotency-key=%1$s --output=s3://spotline/%1$s";
            runCommand(submit.formatted("completed") + " --wait" + release.completedJobOptions());
            if (version.compareTo("0.5.0") >= 0) {
                addBranchesAndQueries(client, faults, connection);
            }

            // Under checkpoint-all, a job stops at the stage whose uploads the store holds.
            submit += " --policy=checkpoint-all";
            for (StoppedJob job : release.stoppedJobs()) {
                holdCheckpoint(faults, job.stageIndex());
                String command = submit.formatted(job.name());
                if (job.jobClass() != null) {
                    createJar(job.name() + ".jar", List.of(job.jobClass()));
                    command = command.replace(submitCommand, "submit " + job.name() + ".jar " + job.jobClass())
                            .replaceFirst(" --input=\\S+", "");
                }
                String jobId = runCommand(command);
                waitUntil(() -> isStoppedAt(client.getJob(jobId), job.stageIndex()));
                printStages(client.getJob(jobId));
            }

            // Each reply commits a Raft entry, and a snapshot follows 4,096 entries.
            while (listFiles(fixtures.resolve("coordinator")).stream()
                    .noneMatch(file -> file.toString().endsWith(".md5"))) {
                for (int index = 0; index < 100; index++) {
                    client.getStatistics();
                }
            }
            // These follow the snapshot. The last puts all records in the decision log.
            client.cancelJob(runCommand(submit.formatted("cancelled")));
            client.setPrice(0, 0.25);
            client.setStatistics(client.getStatistics());
        }
    }

    /**
     * Adds a token, a cache, the result of a SELECT, and jobs that stop at the upload of their last
     * output: one with branches, one that has taken them from the cache, and a COPY.
     */
    private void addBranchesAndQueries(ApiClient client, FaultClient faults, String connection)
            throws Exception {
        runCommand("token create analyst token" + connection);
        createJar("branches.jar", List.of("FrozenBranchJob"));
        String options = connection + " --name=%1$s --output=s3://spotline/%1$s";
        String submit = "submit branches.jar FrozenBranchJob" + options;
        String cache = " --cache=frozen --cache-ttl=87600h";
        runCommand(submit.formatted("cached") + cache + " --wait");
        waitUntil(() -> client.listCaches().getCachesList().stream()
                .anyMatch(report -> report.getEntryCount() == 3));

        String query = "SELECT n % 3 AS k, count(*) AS c FROM generate_series(1, 3000) t(n) GROUP BY 1";
        SubmitRequest.Builder select =
                SubmitRequest.newBuilder().setIdempotencyKey("select").setName("select");
        select.getSqlBuilder().setText(query + " ORDER BY 1").setResultFormat("json");
        String selectId = client.submitJob(select.build()).getJobId();
        waitUntil(() -> client.getJob(selectId).getState().equals("completed"));

        Files.writeString(work.resolve("copy.sql"), "COPY (" + query + ") TO 'cohort' (FORMAT csv)");
        faults.addRule(FaultRule.createRule("PUT", "stopped-.*/cohort/", FaultRule.Action.HOLD_BEFORE)
                .withCount(Integer.MAX_VALUE));
        for (String command : List.of(
                submit.formatted("stopped-branches"),
                submit.formatted("stopped-cached") + cache,
                "sql copy.sql --no-wait" + options.formatted("stopped-copy"))) {
            String jobId = runCommand(command + " --policy=checkpoint-all");
            waitUntil(() -> client.getJob(jobId).getStagesList().reversed().get(1)
                    .getCheckpointState().equals("saved"));
            printStages(client.getJob(jobId));
        }
    }

    private void holdCheckpoint(FaultClient faults, int stageIndex) throws Exception {
        String keyPattern = "/checkpoints/\\w+/" + stageIndex + "/";
        faults.addRule(FaultRule.createRule("PUT", keyPattern, FaultRule.Action.HOLD_BEFORE)
                .withCount(Integer.MAX_VALUE));
    }

    private boolean isStoppedAt(JobReport report, int stageIndex) {
        // An unused stage has neither tasks nor inputs.
        StageReport heldStage = report.getStages(stageIndex);
        return heldStage.getCheckpointState().equals("pending")
                && heldStage.getFinishedTaskCount() == heldStage.getTaskCount()
                && report.getStagesList().subList(0, stageIndex).stream()
                        .filter(stage -> stage.getTaskCount() + stage.getInputsCount() > 0)
                        .allMatch(stage -> stage.getCheckpointState().matches("saved|released"));
    }

    private void printStages(JobReport report) {
        System.out.print(report.toBuilder().clearStages().clearDecisions().clearTimeline());
        for (StageReport stage : report.getStagesList()) {
            System.out.printf("stage %d: %d of %d tasks, checkpoint %s, %s%n", stage.getStageIndex(),
                    stage.getFinishedTaskCount(), stage.getTaskCount(), stage.getCheckpointState(),
                    stage.getOperatorNamesList());
        }
    }

    private void checkEncodings() throws Exception {
        Set<Integer> codes = new TreeSet<>();
        for (Path file : listFiles(fixtures.resolve("store/spotline/cluster/checkpoints"))) {
            codes.add((int) Files.readAllBytes(file)[ENCODING_OFFSET]);
        }
        if (!codes.containsAll(release.encodings())) {
            throw new IllegalStateException("the checkpoints have only the encodings " + codes);
        }
    }

    private void createLocalClusterFiles() throws Exception {
        runCommand("cluster up --cluster=local --workers=1 --worker-memory=512m"
                + " --worker-option=--disk-budget=1g");
        try {
            runCommand(submitCommand + " --input=rows.tsv --output=fixtures/output --wait"
                    + " --cluster=local");
        } finally {
            runCommand("cluster down --cluster=local");
        }
        Files.writeString(
                fixtures.resolve("cluster.json"),
                Files.readString(work.resolve("local/cluster.json"))
                        .replace(work.resolve("local").toRealPath().toString(), "CLUSTER_DIRECTORY"));
    }

    private ProcessBuilder createProcessBuilder(String arguments) {
        List<String> command = new ArrayList<>(List.of(installation + "/bin/spotline"));
        command.addAll(List.of(arguments.split(" ")));
        ProcessBuilder builder = new ProcessBuilder(command).directory(work.toFile());
        builder.environment().putAll(Map.of(
                "AWS_ENDPOINT_URL", storeEndpoint.toString(),
                "AWS_ACCESS_KEY_ID", ACCESS_KEY.id(),
                "AWS_SECRET_ACCESS_KEY", ACCESS_KEY.secret(),
                "AWS_REGION", "us-east-1",
                "AWS_EC2_METADATA_DISABLED", "true",
                "SPOTLINE_AOT", "off",
                "SPOTLINE_JVM_OPTIONS", "-Djdk.net.hosts.file=" + work.resolve("hosts")));
        return builder.redirectError(ProcessBuilder.Redirect.appendTo(work.resolve("log").toFile()));
    }

    private void startProcess(String arguments) throws Exception {
        processes.add(createProcessBuilder(arguments).start());
    }

    /** Returns the standard output. */
    private String runCommand(String arguments) throws Exception {
        Process process = createProcessBuilder(arguments).start();
        String output = process.inputReader().readAllAsString().strip();
        if (process.waitFor() != 0) {
            throw new IllegalStateException(arguments + " failed; see " + work + "/log\n" + output);
        }
        return output;
    }

    private void runTool(String name, String... arguments) {
        if (ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments) != 0) {
            throw new IllegalStateException(name + " failed");
        }
    }

    private List<Path> listFiles(Path directory) throws Exception {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }

    private void waitUntil(Callable<Boolean> condition) throws Exception {
        for (int attemptIndex = 0; !condition.call(); attemptIndex++) {
            if (attemptIndex == 600) {
                throw new IllegalStateException("timeout; see " + work + "/log");
            }
            Thread.sleep(100);
        }
    }
}
