package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import io.spotline.cli.client.PlanningPendingException;
import io.spotline.cli.sql.ClusterQuery;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.SqlQuery;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.protocol.message.WorkerStatus;
import io.spotline.system.jobs.FaultyDefinitionJob;
import io.spotline.testsupport.Conditions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Submissions without a graph, which a worker plans. */
class PlanningIT {
    @TempDir private Path directory;
    private TestCluster cluster;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = new TestCluster(directory, "PlanningIT");
        Files.writeString(directory.resolve("lines.txt"), "a\nb\n");
        Files.writeString(directory.resolve("suffix.txt"), "!\n");
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    private SubmitRequest.Builder createRequest(String key) {
        return SubmitRequest.newBuilder()
                .setIdempotencyKey(key)
                .setWorkingDirectory(directory.toString());
    }

    private SubmitRequest.Builder createJarRequest(String fault) throws Exception {
        String sha256 = Hashing.sha256().hashBytes(Files.readAllBytes(cluster.jobsJar)).toString();
        cluster.client.uploadJar(cluster.jobsJar, sha256);
        return createRequest(fault)
                .setJarSha256(sha256)
                .setClassName(FaultyDefinitionJob.class.getName())
                .putArguments("fault", fault)
                .setOutputUri("output");
    }

    private SubmitRequest.Builder createSqlRequest(String key, String text) {
        return createRequest(key).setSql(SqlQuery.newBuilder().setText(text));
    }

    private JobReport submitJob(SubmitRequest.Builder request) throws Exception {
        return new ClusterQuery(cluster.client, request.build(), Conditions.TIMEOUT).submitJob();
    }

    private Future<JobReport> startSubmission(SubmitRequest.Builder request) {
        FutureTask<JobReport> submission = new FutureTask<>(() -> submitJob(request));
        Thread.ofPlatform().daemon().start(submission);
        return submission;
    }

    /** Returns a planner that runs the definition, and has not been returned before. */
    private ProcessHandle awaitPlanner() throws Exception {
        waitUntil("a planner runs the definition", () -> findPlannerMarker().isPresent());
        Path marker = findPlannerMarker().orElseThrow();
        Files.delete(marker);
        return ProcessHandle.of(
                        Long.parseLong(marker.getFileName().toString().replace("planner-", "")))
                .orElseThrow();
    }

    private Optional<Path> findPlannerMarker() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().startsWith("planner-"))
                    .findAny();
        }
    }

    private String findWorkerName(ProcessHandle planner) throws Exception {
        for (String name : TestCluster.listWorkerNames()) {
            if (cluster.processes.getProcesses().findProcess(name).stream()
                    .flatMap(ProcessHandle::descendants)
                    .anyMatch(planner::equals)) {
                return name;
            }
        }
        throw new AssertionError("no worker has started " + planner);
    }

    private static void awaitExit(ProcessHandle planner) throws Exception {
        // Unlike isAlive, this is false for a zombie.
        waitUntil("the planner has exited", () -> planner.info().command().isEmpty());
    }

    private String readResult(String jobId) throws Exception {
        cluster.awaitState(jobId, JobStates.COMPLETED);
        ByteArrayOutputStream rows = new ByteArrayOutputStream();
        List<Long> lengths = cluster.client.describeResult(jobId).getFileLengthsList();
        for (int index = 0; index < lengths.size(); index++) {
            for (int start = rows.size(); rows.size() - start < lengths.get(index); ) {
                rows.write(cluster.client.readResult(jobId, index, rows.size() - start));
            }
        }
        return rows.toString(UTF_8);
    }

    @Test
    void submitsOnceThroughTheLossOfPlannerWorkerAndLeader() throws Exception {
        SubmitRequest.Builder request = createJarRequest("hang");
        List<Future<JobReport>> submissions =
                List.of(startSubmission(request), startSubmission(request));

        awaitPlanner().destroyForcibly();
        ProcessHandle orphan = awaitPlanner();
        // Only the worker's JVM ends, so the planner must notice that itself.
        orphan.parent().orElseThrow().destroyForcibly();
        awaitExit(orphan);

        ProcessHandle paused = awaitPlanner();
        String pausedName = findWorkerName(paused);
        cluster.processes.getProcesses().pauseProcess(pausedName);
        ProcessHandle abandoned = awaitPlanner();
        cluster.processes.revokeProcesses(List.of(pausedName));

        cluster.revokeLeader(List.of());
        awaitExit(abandoned);
        awaitPlanner();
        assertThat(cluster.client.listJobs().getJobsList()).isEmpty();
        Files.createFile(directory.resolve("release"));

        String jobId = submissions.getFirst().get().getJobId();
        assertThat(submissions.getLast().get().getJobId()).isEqualTo(jobId);
        assertThat(cluster.awaitState(jobId, JobStates.COMPLETED).getName())
                .isEqualTo("FaultyDefinitionJob");
        assertThat(TestFiles.concatenateParts(directory.resolve("output/lines")))
                .isEqualTo("a!\nb!\n");

        // A repetition needs no worker, and the decision log has what identifies it.
        cluster.recoverWithoutWorkers();
        assertThat(submitJob(request).getJobId()).isEqualTo(jobId);
        assertThatThrownBy(() -> submitJob(request.putArguments("other", "1")))
                .hasMessageContaining("belongs to job " + jobId);
        assertThat(cluster.client.listJobs().getJobsList()).hasSize(1);
    }

    @Test
    void refusesFaultyDefinitionsWithoutHarmToWorkersOrQueries() throws Exception {
        List<String> workerIds = listWorkerIds();
        Future<JobReport> hanging =
                startSubmission(createJarRequest("hang").setPlanningTimeoutSeconds(20));
        ProcessHandle planner = awaitPlanner();

        SubmitRequest.Builder query = createSqlRequest("query", "SELECT 1 + 2");
        query.getSqlBuilder().setResultFormat("json");
        assertThat(readResult(submitJob(query).getJobId())).isEqualTo("[3]\n");
        assertThatThrownBy(() -> submitJob(createJarRequest("throw")))
                .hasMessageContainingAll("no sample sheet", "FaultyDefinitionJob.java");
        assertThatThrownBy(() -> submitJob(createJarRequest("exit")))
                .hasMessageContainingAll("exited with status 0", "from a command");
        assertThatThrownBy(() -> submitJob(createJarRequest("none").setClassName("a.B")))
                .hasMessageContaining("no class 'a.B'");
        assertThatThrownBy(hanging::get).hasMessageContaining("planning_timeout_seconds=20");

        awaitExit(planner);
        assertThat(listWorkerIds()).isEqualTo(workerIds);
        assertThat(cluster.client.listJobs().getJobsList()).hasSize(1);
    }

    private List<String> listWorkerIds() throws Exception {
        return cluster.client.getClusterStatus().getWorkersList().stream()
                .map(WorkerStatus::getWorkerId)
                .sorted()
                .toList();
    }

    @Test
    void relaysAnOrderedResultAcrossAFailoverAndDeletesIt() throws Exception {
        int rowCount = 1_000_000;
        SubmitRequest.Builder request =
                createSqlRequest("rows", "SELECT i FROM numbers ORDER BY i DESC");
        request.getSqlBuilder()
                .setResultFormat("json")
                .putTables("numbers", 0)
                .addViewsBuilder()
                .setText("SELECT i FROM generate_series(1, $count) g(i)")
                .putParameters("count", String.valueOf(rowCount));
        cluster.revokeWorkers();
        assertThatThrownBy(() -> cluster.client.submitJob(request.build()))
                .isInstanceOf(PlanningPendingException.class)
                .hasMessageContaining("no worker");
        cluster.startWorkers();
        String jobId = submitJob(request).getJobId();
        JobReport report = cluster.awaitState(jobId, JobStates.COMPLETED);

        cluster.revokeLeader(TestCluster.listWorkerNames());

        String expected =
                IntStream.range(0, rowCount)
                        .mapToObj(index -> "[" + (rowCount - index) + "]\n")
                        .collect(Collectors.joining());
        assertThat(readResult(jobId).equals(expected)).isTrue();
        assertThatThrownBy(() -> cluster.client.readResult(jobId, 0, Long.MAX_VALUE / 100))
                .hasMessageContaining("exceeds the file's length");
        assertThatThrownBy(() -> cluster.client.readResult(jobId, 99_999, 0))
                .hasMessageContaining("file_index=99999");
        cluster.client.deleteResult(jobId);
        cluster.client.deleteResult(jobId);
        assertThatThrownBy(() -> cluster.client.describeResult(jobId))
                .hasMessageContaining("has been deleted");
        assertThat(cluster.store.listObjects(report.getOutputUri() + "/")).isEmpty();
    }

    @Test
    void plansQueriesInOneProcessAndWritesParquetWithoutRows() throws Exception {
        Files.writeString(directory.resolve("a.csv"), "name,depth\nx,1\n");
        String text =
                "SELECT name, name, depth::DECIMAL(9, 2) AS d, NULL AS n FROM read_csv('a.csv') WHERE depth > $min";
        String jobId =
                submitJob(createSqlRequest("empty", text).putArguments("min", "5")).getJobId();
        List<ProcessHandle> planners = listPlanners();

        assertThat(readResult(jobId)).startsWith("PAR1").contains("c3").endsWith("PAR1");
        assertThat(cluster.client.describeResult(jobId).getColumnsList())
                .map(column -> column.getName() + " " + column.getType())
                .containsExactly("name VARCHAR", "name VARCHAR", "d DECIMAL(9, 2)", "n VARCHAR");
        assertThatThrownBy(() -> submitJob(createSqlRequest("bad", "SELECT\n  now()")))
                .hasMessageContaining("line 2, column 3: now");
        assertThatThrownBy(() -> submitJob(createSqlRequest("copy", "COPY (SELECT 1 AS a) TO 'a'")))
                .hasMessageContaining("COPY requires output_uri");
        assertThatThrownBy(() -> submitJob(createSqlRequest("", "SELECT 1")))
                .hasMessageContaining("needs an idempotency_key");
        assertThat(
                        new ClusterQuery(
                                        cluster.client,
                                        createSqlRequest("plan", text)
                                                .putArguments("min", "0")
                                                .build(),
                                        Conditions.TIMEOUT)
                                .explainPlans())
                .contains("a.csv");

        // The ended job makes the worker look for its leaked processes within 2 s.
        Thread.sleep(Duration.ofSeconds(4));
        assertThat(planners).hasSize(1);
        // The other worker has confirmed the invalid query.
        assertThat(listPlanners()).hasSize(2).containsAll(planners);
    }

    private List<ProcessHandle> listPlanners() throws Exception {
        List<ProcessHandle> planners = new ArrayList<>();
        for (String name : TestCluster.listWorkerNames()) {
            cluster.processes
                    .getProcesses()
                    .findProcess(name)
                    .orElseThrow()
                    .descendants()
                    .filter(
                            process ->
                                    process.info()
                                            .commandLine()
                                            .orElse("")
                                            .contains("plan-sql.aot"))
                    .forEach(planners::add);
        }
        return planners;
    }
}
