package io.spotline.system;

import static io.spotline.system.TestCluster.OUTPUT_URI;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.system.jobs.DeepChainJob;
import io.spotline.system.jobs.ShellPipeJob;
import io.spotline.system.jobs.SleepingJob;
import io.spotline.system.jobs.SpillingJob;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Misconfigured workers, their limits, and commands that hang. */
class BadWorkerIT extends WorkerFaultFixture {
    private static final int TASK_COUNT = 24;

    private String submitScript(String script) throws Exception {
        return cluster.submitJob(
                ShellPipeJob.class,
                Map.of("count", String.valueOf(TASK_COUNT), "script", script),
                OUTPUT_URI);
    }

    private String submitSleepingJob() throws Exception {
        return cluster.submitJob(
                SleepingJob.class,
                Map.of("count", String.valueOf(TASK_COUNT), "millis", "500"),
                OUTPUT_URI);
    }

    @Test
    void quarantinesWorkerThatLacksAProgram() throws Exception {
        startClusterWithOneWorker();
        Path toolDirectory = Files.createDirectory(directory.resolve("tools"));
        Path tool =
                Files.writeString(
                        toolDirectory.resolve("slow-copy"), "#!/bin/sh\nsleep 0.3; cat\n");
        assertThat(tool.toFile().setExecutable(true)).isTrue();
        startExtraWorker(Map.of("PATH", toolDirectory + ":" + System.getenv("PATH")));
        String badWorkerId = listWorkerIds().getFirst();
        awaitWorkerCount(2);

        String jobId = submitScript("slow-copy");

        awaitNumbers(jobId, TASK_COUNT);
        assertThat(readJobLog(jobId))
                .anyMatch(line -> line.contains("quarantin") && line.contains(badWorkerId));
    }

    @Test
    void quarantinesWorkerWithAWrongStoreSecret() throws Exception {
        startClusterWithOneWorker();
        startExtraWorker(Map.of("AWS_SECRET_ACCESS_KEY", "wrong"));
        awaitWorkerCount(2);

        String jobId = submitSleepingJob();

        awaitNumbers(jobId, TASK_COUNT);
        assertThat(readJobLog(jobId))
                .anyMatch(line -> line.contains("quarantin") && line.contains("denied"));
        assertThat(readWorkerLog(EXTRA_WORKER))
                .contains("FAILURE_KIND_WORKER")
                .doesNotContain("FAILURE_KIND_TASK", "is unavailable");
    }

    @Test
    void survivesCredentialsEndpointThatFailsAfterItHasAnswered() throws Exception {
        startCluster();
        cluster.revokeWorkers();
        AtomicBoolean isFailing = new AtomicBoolean();
        HttpServer endpoint = startCredentialsEndpoint(isFailing);
        try {
            startExtraWorker(
                    Map.of(
                            "AWS_ACCESS_KEY_ID", "",
                            "AWS_SECRET_ACCESS_KEY", "",
                            "AWS_CONFIG_FILE", "/dev/null",
                            "AWS_SHARED_CREDENTIALS_FILE", "/dev/null",
                            "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "",
                            "AWS_CONTAINER_CREDENTIALS_FULL_URI",
                                    "http://127.0.0.1:" + endpoint.getAddress().getPort()));
            String jobId = submitSleepingJob();
            cluster.awaitReport(
                    jobId,
                    "a part is uploaded",
                    job -> job.getStagesCount() > 0 && job.getStages(0).getFinishedTaskCount() > 0);

            isFailing.set(true);
            waitUntil(
                    "a task fails",
                    () ->
                            readWorkerLog(EXTRA_WORKER)
                                    .matches("(?s).*(FAILURE_KIND|is unavailable).*"));
            isFailing.set(false);

            assertThat(readWorkerLog(EXTRA_WORKER))
                    .contains("FAILURE_KIND_WORKER")
                    .doesNotContain("is unavailable");
            awaitNumbers(jobId, TASK_COUNT);
        } finally {
            endpoint.stop(0);
        }
    }

    /** Serves credentials that are about to expire, so that the client keeps requesting them. */
    private HttpServer startCredentialsEndpoint(AtomicBoolean isFailing) throws Exception {
        Map<String, String> variables = cluster.getStoreVariables();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext(
                "/",
                exchange -> {
                    byte[] body =
                            "{\"AccessKeyId\": \"%s\", \"SecretAccessKey\": \"%s\", \"Expiration\": \"%s\"}"
                                    .formatted(
                                            variables.get("AWS_ACCESS_KEY_ID"),
                                            variables.get("AWS_SECRET_ACCESS_KEY"),
                                            Instant.now().plusSeconds(1))
                                    .getBytes(StandardCharsets.UTF_8);
                    try (exchange) {
                        exchange.sendResponseHeaders(isFailing.get() ? 503 : 200, body.length);
                        exchange.getResponseBody().write(body);
                    }
                });
        server.start();
        return server;
    }

    @Test
    void failsJobWhoseSpillFilesExceedTheDiskBudgetAndSparesTheOther() throws Exception {
        startCluster("--memory=256m", "--disk-budget=64m");
        String healthyJobId = startJobWithHeldUpload();

        JobReport report =
                cluster.awaitState(submitSideJob(SpillingJob.class, Map.of()), JobStates.FAILED);

        assertThat(report.getFailure().getMessage()).contains("diskBudgetBytes=", "--disk-budget");
        assertThat(cluster.client.getJob(healthyJobId).getStallReason())
                .doesNotContain("diskBudgetBytes");
        releaseUpload();
        cluster.awaitCorrectOutput(healthyJobId);
        assertThat(readJobLog(healthyJobId)).noneMatch(line -> line.contains("failed"));
    }

    @Test
    void givesHangingCommandASecondAttempt() throws Exception {
        // With one slot, a second task is queued behind the hanging one. Two unfinished tasks of 12
        // are too many for the rule that duplicates the tail of a stage.
        cluster = new TestCluster(directory, getClass().getSimpleName(), 4, 1);
        String script = "if mkdir \"$0/first\"; then echo $$ >\"$0/pid\"; exec sleep 600; fi; cat";

        String jobId =
                cluster.submitJob(
                        ShellPipeJob.class, Map.of("count", "12", "script", script), OUTPUT_URI);

        awaitNumbers(jobId, 12);
        awaitExit(Long.parseLong(Files.readString(getControlFile("pid")).strip()));
    }

    @Test
    void readsMorePartitionFilesThanItsDescriptorLimit() throws Exception {
        startCluster();
        cluster.revokeWorkers();
        startExtraWorker(Map.of(), "prlimit", "--nofile=256");

        String jobId = cluster.submitJob(DeepChainJob.class, Map.of("depth", "500"), OUTPUT_URI);

        assertThat(cluster.awaitState(jobId, JobStates.COMPLETED).getRebuiltPartitionCount())
                .isZero();
        assertThat(cluster.readOutput()).isEqualTo("500\n501\n502\n503\n");
        assertThat(readWorkerLog(EXTRA_WORKER)).doesNotContain("Too many open files");
    }
}
