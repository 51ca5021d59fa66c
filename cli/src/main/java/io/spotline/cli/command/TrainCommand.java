package io.spotline.cli.command;

import io.spotline.cli.cluster.Installation;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.coordinator.Coordinator;
import io.spotline.coordinator.CoordinatorConfig;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.FreePorts;
import io.spotline.protocol.message.PlanningOrder;
import io.spotline.protocol.message.PlanningReply;
import io.spotline.protocol.message.SqlQuery;
import io.spotline.protocol.security.Credentials;
import io.spotline.storage.s3.S3Config;
import io.spotline.testbed.store.StoreConfig;
import io.spotline.testbed.store.StoreServer;
import io.spotline.worker.Worker;
import io.spotline.worker.WorkerConfig;
import io.spotline.worker.job.LeakMonitor;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * The training run of the ahead-of-time caches. This JVM runs a whole cluster, so that it loads the
 * classes of every command; the services end with it. One more worker is a process of its own, and
 * writes {@code worker.aot} to the directory after this JVM has stopped it. A SQL client writes
 * {@code sql.aot}, and a planner {@code plan-sql.aot}.
 */
@Command(name = "train", hidden = true)
final class TrainCommand implements Callable<Integer> {
    private static final int COORDINATOR_COUNT = 3;
    private static final int WORKER_COUNT = 3;
    private static final int FILE_COUNT = 4;
    private static final int LINE_COUNT = 20_000;
    private static final int ORDER_COUNT = 400_000;
    private static final String PROCESS_TIMEOUT_SECONDS = "900";
    private static final String SQL_TABLES =
            """
            CREATE VIEW reads AS SELECT i, i % 3 AS sample, 'chr' || (i % 2) AS contig, i::DECIMAL(9, 2) AS depth,
              DATE '2026-01-01' + i::INT AS day FROM generate_series(1, 100) g(i);
            COPY (SELECT * FROM reads) TO 'reads.parquet';
            COPY (SELECT DISTINCT sample, 's' || sample AS name FROM reads) TO 'samples.csv'""";
    private static final String SQL_QUERY =
            """
            CREATE VIEW reads AS SELECT * FROM read_parquet('s3://training/tables/reads');
            WITH totals AS (
              SELECT s.name, extract(year FROM day) AS y, count(*) AS n, count(DISTINCT i) AS kinds, avg(depth * (1 - 0.5)) AS mean,
                sum(CASE WHEN r.contig LIKE 'c%' THEN depth ELSE 0 END) AS total, max(substring(g.name, 1, 2)) AS gene
              FROM reads r JOIN read_bed('genes.bed') g ON r.contig = g.contig AND i < end_position AND start_position < i
              LEFT JOIN read_csv('s3://training/tables/samples') s USING (sample)
              WHERE day BETWEEN '2026-01-01' AND DATE '2026-01-01' + INTERVAL '1' MONTH AND r.contig IN ('chr0', 'chr1')
                AND EXISTS (SELECT 1 FROM reads o WHERE o.i = r.i AND o.sample = 1) AND depth > (SELECT min(depth) FROM reads)
              GROUP BY 1, 2 HAVING count(*) > 0)
            SELECT name, y, n + kinds, round(mean, 2), total::DOUBLE, coalesce(gene, ''), rank() OVER (ORDER BY n) FROM totals
            UNION ALL SELECT NULL, 1, 2, 3, 4, 'x', 5 ORDER BY 1 LIMIT 10""";
    // Whatever is compiled in training, every worker compiles on first use. These classes are hot
    // only because the training run has no cache; see journal/cold-workers.md.
    private static final String RECORDING_JVM_OPTIONS =
            Stream.of(
                            "java.io.",
                            "java.lang.classfile.",
                            "java.math.",
                            "java.util.jar.",
                            "java.util.zip.ZipFile",
                            "jdk.internal.classfile.",
                            "jdk.internal.loader.",
                            "sun.nio.fs.",
                            "sun.security.ec.",
                            "sun.security.util.",
                            "sun.util.")
                    .map(" -XX:CompileCommand=CompileThresholdScaling,%s*::*,1000.0"::formatted)
                    .collect(Collectors.joining("", "-XX:AOTCacheOutput=worker.aot", ""));

    @Parameters(paramLabel = "DIR", description = "An empty directory, which the caller deletes.")
    private Path directory = Path.of("");

    private final List<String> connectionArguments = new ArrayList<>();
    private final SequencedMap<CoordinatorAddress, Coordinator> coordinatorsByAddress =
            new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Map<String, String> storeEnvironment = startStore();
        startCluster();
        Process worker = startRecordingWorker(storeEnvironment);
        try {
            Process sqlClient = startSqlClients(storeEnvironment);
            Process planner = startRecordingPlanner(storeEnvironment);
            runJobs();
            checkExitCode("sql", sqlClient.waitFor());
            checkExitCode("plan-sql", planner.waitFor());
        } finally {
            worker.toHandle().destroy();
        }
        return ExitCode.SUCCESS.getNumber();
    }

    private void runJobs() throws IOException {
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
        runCommand(
                "submit",
                Installation.getExamplesJar().toString(),
                "io.spotline.examples.WordCount",
                "--input=s3://training/input/*",
                "--output=s3://training/striped-output",
                "--policy=adaptive-grid",
                "--wait");
        replaceCoordinator();
        runCommand(
                "submit",
                Installation.getExamplesJar().toString(),
                "io.spotline.examples.OperatorTour",
                "--arg=orders=" + ORDER_COUNT,
                "--output=s3://training/tour",
                "--wait");
        runCommand("get", "s3://training/output", directory.resolve("output").toString());
        runCommand("cluster", "status");
        runCommand("report", "--json");
    }

    private Process startRecordingWorker(Map<String, String> storeEnvironment) throws IOException {
        return startLauncher(
                storeEnvironment,
                RECORDING_JVM_OPTIONS + " -D" + LeakMonitor.IGNORES_LOADERS_PROPERTY + "=true",
                "worker",
                "--cores=1",
                "--memory=1g",
                "--notice=100ms",
                "--loopback-tls",
                "--compression=adaptive",
                "--data-directory=worker-process");
    }

    /** The first client writes the files that the recording one reads. */
    private Process startSqlClients(Map<String, String> storeEnvironment)
            throws IOException, InterruptedException {
        startLauncher(
                        storeEnvironment,
                        "",
                        "sql",
                        "--output=s3://training/tables",
                        "-c",
                        SQL_TABLES)
                .waitFor();
        Files.writeString(directory.resolve("genes.bed"), "chr1\t0\t50\ta\n");
        return startLauncher(
                storeEnvironment, "-XX:AOTCacheOutput=sql.aot", "sql", "-c", SQL_QUERY);
    }

    private Process startRecordingPlanner(Map<String, String> storeEnvironment) throws IOException {
        Process planner =
                createLauncher(
                                storeEnvironment,
                                "-XX:AOTCacheOutput=plan-sql.aot",
                                List.of("plan-sql"))
                        .redirectInput(ProcessBuilder.Redirect.PIPE)
                        .redirectOutput(ProcessBuilder.Redirect.PIPE)
                        .start();
        try (OutputStream orders = planner.getOutputStream()) {
            for (String format : List.of("json", "parquet")) {
                PlanningOrder.newBuilder()
                        .setSql(SqlQuery.newBuilder().setText(SQL_QUERY).setResultFormat(format))
                        .setWorkingDirectory(directory.toAbsolutePath().toString())
                        .build()
                        .writeDelimitedTo(orders);
                orders.flush();
                PlanningReply reply = PlanningReply.parseDelimitedFrom(planner.getInputStream());
                if (reply == null || reply.hasError()) {
                    throw new CommandException(ExitCode.ERROR, "'plan-sql' replied " + reply);
                }
            }
        }
        return planner;
    }

    private Process startLauncher(
            Map<String, String> storeEnvironment, String jvmOptions, String... arguments)
            throws IOException {
        return createLauncher(
                        storeEnvironment,
                        jvmOptions,
                        Stream.concat(Stream.of(arguments), connectionArguments.stream()).toList())
                .start();
    }

    private ProcessBuilder createLauncher(
            Map<String, String> storeEnvironment, String jvmOptions, List<String> arguments) {
        // If this JVM is killed, the worker would otherwise wait for its cluster, and the launcher
        // for the worker, until the timeout.
        List<String> command = new ArrayList<>(List.of("setpriv", "--pdeathsig", "TERM"));
        command.addAll(List.of("timeout", "--foreground", "--signal=KILL"));
        command.addAll(List.of(PROCESS_TIMEOUT_SECONDS, Installation.getLauncher().toString()));
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
        Map<String, String> environment = builder.inheritIO().environment();
        environment.keySet().removeIf(name -> name.startsWith("AWS_"));
        environment.putAll(storeEnvironment);
        environment.put("SPOTLINE_AOT", "off");
        environment.put("SPOTLINE_JVM_OPTIONS", jvmOptions);
        return builder;
    }

    /** Returns the environment variables that select the store. */
    private Map<String, String> startStore() throws IOException {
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
        return Map.of(
                "AWS_ENDPOINT_URL_S3", store.getEndpoint().toString(),
                "AWS_ACCESS_KEY_ID", accessKey.id(),
                "AWS_SECRET_ACCESS_KEY", accessKey.secret(),
                "AWS_REGION", "us-east-1",
                "AWS_EC2_METADATA_DISABLED", "true");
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
            coordinatorsByAddress.put(address, startCoordinator(address, addresses));
        }
        List<String> endpoints =
                addresses.stream().map(CoordinatorAddress::getWorkerEndpoint).toList();
        // One peer uses TLS, as the recording worker and peers on other machines do.
        for (boolean usesTls : List.of(false, true)) {
            Worker.start(
                    WorkerConfig.createBuilder(
                                    endpoints, directory.resolve("worker-" + usesTls), credentials)
                            .setSlotCount(1)
                            .setLoopbackTlsEnabled(usesTls)
                            .buildConfig());
        }
        connectionArguments.add("--credentials=" + credentials.getDirectory());
        connectionArguments.add(
                addresses.stream()
                        .map(CoordinatorAddress::toString)
                        .collect(Collectors.joining(",", "--coordinators=", "")));
    }

    private Coordinator startCoordinator(
            CoordinatorAddress address, List<CoordinatorAddress> addresses) throws IOException {
        return Coordinator.start(
                CoordinatorConfig.createDefault(
                        address,
                        addresses,
                        Files.createTempDirectory(directory, "coordinator"),
                        "s3://training/cluster",
                        directory.resolve("credentials")));
    }

    /** A group of three cannot survive another loss while a replacement loads these classes. */
    private void replaceCoordinator() throws IOException {
        Map.Entry<CoordinatorAddress, Coordinator> replaced = coordinatorsByAddress.firstEntry();
        replaced.getValue().close();
        startCoordinator(replaced.getKey(), List.copyOf(coordinatorsByAddress.keySet()));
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
        checkExitCode(arguments[0], CommandLines.createCommandLine().execute(allArguments));
    }

    private static void checkExitCode(String command, int exitCode) throws CommandException {
        if (exitCode != ExitCode.SUCCESS.getNumber()) {
            throw new CommandException(
                    ExitCode.ERROR, "'" + command + "' exited with code " + exitCode);
        }
    }
}
