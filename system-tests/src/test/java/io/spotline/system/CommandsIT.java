package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.spotline.cli.cluster.Installation;
import io.spotline.coordinator.submission.SizeLimits;
import io.spotline.examples.WordCount;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.protocol.message.WorkerStatus;
import io.spotline.protocol.security.Credentials;
import io.spotline.protocol.transport.Addresses;
import io.spotline.system.Launcher.Result;
import io.spotline.system.jobs.ParseNumbersJob;
import io.spotline.system.jobs.SleepingJob;
import io.spotline.testsupport.Conditions;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The client commands, their messages and their exit codes, against one shared cluster. */
@Execution(ExecutionMode.SAME_THREAD)
class CommandsIT {
    private static TestCluster cluster;

    @TempDir private Path directory;
    private Launcher launcher;

    @BeforeAll
    static void startCluster(@TempDir Path clusterDirectory) throws Exception {
        cluster = new TestCluster(clusterDirectory, "commands");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createLauncher() throws Exception {
        launcher = new Launcher(directory, cluster.processes.getDirectory());
        Files.writeString(directory.resolve("words.txt"), "b a\r\nb");
    }

    @Test
    void runsJobWithRelativePathsAndReportsOnIt() throws Exception {
        Result result = submitWordCount("--output=out put", "--wait", "--json").expectExitCode(0);

        JsonObject report = result.parseJson();
        assertThat(report.get("state").getAsString()).isEqualTo(JobStates.COMPLETED);
        assertThat(report.get("wall_seconds").getAsDouble()).isPositive();
        assertThat(report.get("compute_seconds").getAsDouble()).isPositive();
        assertThat(report.has("saved_checkpoint_count")).isTrue();
        assertThat(result.errors()).contains("stage 0");
        assertThat(TestFiles.concatenateParts(directory.resolve("out put")))
                .isEqualTo("b\t2\na\t1\n");
        String jobId = report.get("job_id").getAsString();
        for (String command : List.of("status", "report", "explain")) {
            assertThat(launcher.checkCommand(command, jobId).output()).contains(jobId);
        }
        assertThat(launcher.checkCommand("jobs").output()).contains(jobId);
        assertThat(launcher.checkCommand("logs", jobId).output()).contains(JobStates.COMPLETED);
    }

    @Test
    void reportExplainsStagesAndExportsEveryAttempt() throws Exception {
        String jobId = submitWordCount("--output=explained").expectExitCode(0).output().strip();

        Result result =
                launcher.checkCommand("report", jobId, "--wait", "--trace-events=events.json");

        assertThat(result.output()).contains("Wall seconds by cause", "LOST INPUT", "succeeded");
        assertThat(result.errors()).doesNotContain("lacks attempts");
        List<JsonObject> events =
                JsonParser.parseString(Files.readString(directory.resolve("events.json")))
                        .getAsJsonObject()
                        .getAsJsonArray("traceEvents")
                        .asList()
                        .stream()
                        .map(JsonElement::getAsJsonObject)
                        .toList();
        assertThat(events)
                .extracting(event -> event.get("name").getAsString())
                .containsOnlyOnce("stage 0 first", "stage 1 first");
        assertThat(events)
                .filteredOn(
                        event -> event.has("cat") && event.get("cat").getAsString().equals("stage"))
                .hasSize(5);
    }

    @Test
    void returnsSameJobForSameIdempotencyKey() throws Exception {
        Object[] options = {"--output=output", "--idempotency-key=night-1"};
        String jobId = submitWordCount(options).expectExitCode(0).output().strip();
        launcher.checkCommand("status", "--wait", jobId);

        assertThat(submitWordCount(options).expectExitCode(0).output().strip()).isEqualTo(jobId);
    }

    @Test
    void showsUserExceptionWithOperatorInputAndStackTrace() throws Exception {
        Result result = parseNumbers("1\t10\n2\tten\n").expectExitCode(1);

        assertThat(result.errors())
                .contains("NumberFormatException", "\"ten\"", "operator: parse-text", "numbers.tsv")
                .contains("at " + ParseNumbersJob.class.getName() + ".parseText")
                .containsPattern("attempts: [1-9]\\n");
        assertThat(directory.resolve("output")).doesNotExist();
    }

    @Test
    void namesFileAndLineOfMalformedRecord() throws Exception {
        Result result = parseNumbers("1\t10\n2\t20\nthree\t30\n").expectExitCode(1);

        assertThat(result.errors()).contains("numbers.tsv", "line 3", "three");
    }

    @Test
    void refusesMissingInput() throws Exception {
        Files.delete(directory.resolve("words.txt"));

        assertThat(submitWordCount("--output=output").expectExitCode(3).errors())
                .contains("words.txt")
                .hasLineCount(1);
    }

    @Test
    void refusesExistingOutputAndLeavesIt() throws Exception {
        Path file = Files.createDirectory(directory.resolve("results")).resolve("notes");
        Files.writeString(file, "keep");

        assertThat(submitWordCount("--output=results").expectExitCode(3).errors())
                .contains("results")
                .hasLineCount(1);
        assertThat(file).hasContent("keep");
    }

    @Test
    void refusesBadJarAndUnknownClass() throws Exception {
        Result badJar = launcher.runCommand("submit", "words.txt", "a.Job", "--output=output");
        Result badClass =
                launcher.runCommand("submit", cluster.jobsJar, "a.Job", "--output=output");

        assertThat(badJar.expectExitCode(3).errors()).contains("words.txt").hasLineCount(1);
        assertThat(badClass.expectExitCode(3).errors()).contains("a.Job").hasLineCount(1);
    }

    @Test
    void refusesOversizedJarAndRequest() throws Exception {
        try (var jar = new RandomAccessFile(directory.resolve("large.jar").toFile(), "rw")) {
            jar.setLength(SizeLimits.MAX_JAR_BYTES + 1);
        }

        assertThat(
                        launcher.runCommand("submit", "large.jar", "a.Job", "--output=output")
                                .expectExitCode(3)
                                .errors())
                .contains("large.jar", "exceeds the limit of 536870912")
                .hasLineCount(1);
        assertThatThrownBy(
                        () ->
                                cluster.client.submitJob(
                                        SubmitRequest.newBuilder()
                                                .putArguments(
                                                        "padding",
                                                        "x".repeat(SizeLimits.MAX_REQUEST_BYTES))
                                                .build()))
                .hasMessageContaining("exceeds the limit of 33554432");
    }

    @Test
    void sendsARequestThatWouldExceedTheLimitWithIndentation() {
        SubmitRequest.Builder request = SubmitRequest.newBuilder();
        // An entry has 32 bytes, with its quotes, colon and comma.
        for (int index = 0; index < SizeLimits.MAX_REQUEST_BYTES / 32 - 100; index++) {
            request.putArguments("%026d".formatted(index), "");
        }

        // Only the leader notices that the request names no job.
        assertThatThrownBy(() -> cluster.client.submitJob(request.build()))
                .hasMessageContaining("needs either sql, or jar_sha256");
    }

    @Test
    void refusesUnknownJob() throws Exception {
        assertThat(launcher.runCommand("status", "0123456789abcdef").expectExitCode(3).errors())
                .contains("0123456789abcdef");
    }

    @Test
    void sharesSlotsWithLaterJobAndCancelsTheEarlierOne() throws Exception {
        // Alone on the four slots, this job's single stage would take over eight minutes.
        String longJobId =
                launcher.checkCommand(
                                "submit",
                                cluster.jobsJar,
                                SleepingJob.class.getName(),
                                "--arg=count=1000",
                                "--arg=millis=2000",
                                "--output=long")
                        .output()
                        .strip();
        cluster.awaitReport(
                longJobId,
                "it holds all slots",
                job -> job.getStages(0).getRunningTaskCount() >= 4);

        submitWordCount("--output=short", "--wait").expectExitCode(0);
        // Each of the short job's five stages waits for a few of the long job's tasks at most.
        assertThat(cluster.client.getJob(longJobId).getStages(0).getFinishedTaskCount())
                .isLessThan(500);
        launcher.runCommand("status", longJobId, "--wait", "--timeout=100ms").expectExitCode(6);

        launcher.checkCommand("cancel", longJobId);
        launcher.runCommand("status", longJobId, "--wait").expectExitCode(4);
        launcher.runCommand("get", longJobId, "copy").expectExitCode(3);
        assertThat(directory.resolve("long")).doesNotExist();
        waitUntil(
                "the workers are idle",
                () ->
                        cluster.client.getClusterStatus().getWorkersList().stream()
                                .mapToInt(WorkerStatus::getRunningTaskCount)
                                .allMatch(count -> count == 0));
    }

    @Test
    void apiAndStoreRejectRequestsWithoutCredentials() throws Exception {
        for (CoordinatorAddress address : cluster.processes.getCoordinatorAddresses()) {
            assertThat(getStatusCode(address.getApiUrl() + "/v1/jobs")).isEqualTo(401);
        }
        assertThat(getStatusCode(cluster.processes.getS3Config().endpoint() + "/spotline"))
                .isEqualTo(403);
    }

    @Test
    void workerRaftAndPartitionPortsRejectForeignCertificate() throws Exception {
        Credentials ownCredentials = cluster.processes.loadCredentials();
        SSLContext foreignContext = SSLContext.getInstance("TLS");
        foreignContext.init(
                Credentials.createBundle(directory.resolve("foreign"))
                        .createKeyManagerFactory()
                        .getKeyManagers(),
                new TrustManager[] {ownCredentials.createTrustManager()},
                null);
        int leaderIndex = cluster.processes.findLeaderIndex(cluster.client);
        CoordinatorAddress leader = cluster.processes.getCoordinatorAddresses().get(leaderIndex);
        String partitionServer = cluster.client.getClusterStatus().getWorkers(0).getAddress();

        for (String address :
                List.of(leader.getWorkerEndpoint(), leader.getRaftEndpoint(), partitionServer)) {
            assertThatNoException()
                    .as(address)
                    .isThrownBy(
                            () ->
                                    readOverTls(
                                            address,
                                            ownCredentials.createSslContext(),
                                            Duration.ofSeconds(1)));
            assertThatIOException()
                    .as(address)
                    .isThrownBy(() -> readOverTls(address, foreignContext, Conditions.TIMEOUT));
        }
    }

    @Test
    void raftPortServesNoClientWithoutCertificate() throws Exception {
        SSLContext anonymousContext = SSLContext.getInstance("TLS");
        anonymousContext.init(
                null,
                new TrustManager[] {cluster.processes.loadCredentials().createTrustManager()},
                null);

        for (CoordinatorAddress address : cluster.processes.getCoordinatorAddresses()) {
            assertThatIOException()
                    .isThrownBy(
                            () ->
                                    readOverTls(
                                            address.getRaftEndpoint(),
                                            anonymousContext,
                                            Conditions.TIMEOUT));
        }
    }

    @Test
    void clientNeedsThisClustersCredentials() throws Exception {
        launcher.checkCommand("credentials", "create", "foreign");
        String coordinators = "--coordinators=" + cluster.processes.formatCoordinatorAddresses();
        Path ownCredentials = cluster.processes.loadCredentials().getDirectory();

        launcher.checkCommand("jobs", coordinators, "--credentials", ownCredentials);
        launcher.runCommand("jobs", coordinators, "--credentials=foreign").expectExitCode(9);
    }

    @Test
    void secretsStayOutOfArgumentsAndLogs() throws Exception {
        Result job =
                submitWordCount("--output=s3://spotline/secrets-test", "--wait", "--json")
                        .expectExitCode(0);
        Path keyFile = cluster.processes.loadCredentials().getDirectory().resolve("node-key.pem");
        String[] secrets = {
            Files.readAllLines(keyFile).get(1),
            cluster.processes.loadCredentials().getApiToken(),
            cluster.processes.getS3Config().accessKey().secret()
        };
        String jobId = job.parseJson().get("job_id").getAsString();
        for (Result result :
                List.of(
                        job,
                        launcher.checkCommand("logs", jobId),
                        launcher.checkCommand("cluster", "status", "--json"))) {
            assertThat(result.output() + result.errors()).doesNotContain(secrets);
        }
        var table = cluster.processes.getProcesses();
        assertThat(table.listRunningNames()).hasSize(6);
        for (String name : table.listRunningNames()) {
            // ProcessHandle truncates long command lines.
            assertThat(
                            Files.readString(
                                    Path.of(
                                            "/proc/"
                                                    + table.findProcess(name).orElseThrow().pid()
                                                    + "/cmdline")))
                    .doesNotContain(secrets);
        }
        for (Path log : TestFiles.listFiles(table.getLogDirectory())) {
            assertThat(log).content().doesNotContain(secrets);
        }
    }

    private Result submitWordCount(Object... options) throws Exception {
        Stream<Object> arguments =
                Stream.of(
                        "submit",
                        Installation.getExamplesJar(),
                        WordCount.class.getName(),
                        "--input=words.txt");
        return launcher.runCommand(Stream.concat(arguments, Stream.of(options)).toArray());
    }

    private Result parseNumbers(String content) throws Exception {
        Files.writeString(directory.resolve("numbers.tsv"), content);
        return launcher.runCommand(
                "submit",
                cluster.jobsJar,
                ParseNumbersJob.class.getName(),
                "--input=numbers.tsv",
                "--output=output",
                "--wait");
    }

    /** Under TLS 1.3, the rejection of a client's certificate arrives with the first read. */
    private static void readOverTls(String address, SSLContext context, Duration readTimeout)
            throws IOException {
        InetSocketAddress server = Addresses.parseAddress(address);
        try (var socket =
                (SSLSocket)
                        context.getSocketFactory()
                                .createSocket(server.getHostString(), server.getPort())) {
            SSLParameters parameters = socket.getSSLParameters();
            parameters.setApplicationProtocols(new String[] {"h2"});
            socket.setSSLParameters(parameters);
            socket.startHandshake();
            socket.setSoTimeout((int) readTimeout.toMillis());
            if (socket.getInputStream().read() < 0) {
                throw new EOFException(address + " closed the connection");
            }
        } catch (SocketTimeoutException _) {
            // The server has accepted the connection and waits for a request.
        }
    }

    private static int getStatusCode(String url) throws Exception {
        var connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
        try {
            return connection.getResponseCode();
        } finally {
            connection.disconnect();
        }
    }
}
