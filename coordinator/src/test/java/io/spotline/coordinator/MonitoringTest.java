package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.testsupport.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.util.JsonFormat;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.spotline.coordinator.tenure.WebhookConfig;
import io.spotline.protocol.message.JobReport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The webhook, and the metrics by job name. Without a worker, each job is stalled. */
class MonitoringTest extends SingleMemberFixture {
    private static final Duration LONG_STALL_TIME = Duration.ofHours(1);

    private final class Receiver implements AutoCloseable {
        final List<JobReport> acceptedJobs = new CopyOnWriteArrayList<>();
        final List<JobReport> refusedJobs = new CopyOnWriteArrayList<>();
        volatile int status = 204;

        /** While set, requests get no reply, and their connections stay open. */
        volatile boolean isStalled;

        final AtomicInteger stalledRequestCount = new AtomicInteger();

        /** While set, a reply's Content-Length is not a number. */
        volatile boolean isMalformed;

        final AtomicInteger upgradeRequestCount = new AtomicInteger();

        private final HttpServer server;

        /** Restarts the coordinator with this receiver as its webhook. */
        Receiver(Duration stallTime) throws Exception {
            server =
                    HttpServer.create(
                            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
            server.createContext("/events", this::handleRequest);
            server.start();
            String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/events";
            group.webhook = Optional.of(new WebhookConfig(url, stallTime));
            restartCoordinator();
        }

        private void handleRequest(HttpExchange exchange) throws IOException {
            if (isStalled) {
                stalledRequestCount.incrementAndGet();
                return;
            }
            try (exchange) {
                int replyStatus = status;
                if (exchange.getRequestHeaders().containsKey("Upgrade")) {
                    upgradeRequestCount.incrementAndGet();
                }
                if (isMalformed) {
                    exchange.getResponseHeaders().add("Content-Length", "2, 2");
                }
                JobReport.Builder job = JobReport.newBuilder();
                JsonFormat.parser()
                        .merge(new String(exchange.getRequestBody().readAllBytes(), UTF_8), job);
                (replyStatus == 204 ? acceptedJobs : refusedJobs).add(job.build());
                exchange.sendResponseHeaders(replyStatus, -1);
            }
        }

        List<String> awaitJobIds(int count) throws Exception {
            waitUntil(count + " events are accepted", () -> acceptedJobs.size() >= count);
            return acceptedJobs.stream().map(JobReport::getJobId).toList();
        }

        @Override
        public void close() {
            server.stop(0);
        }
    }

    private void restartCoordinator() throws Exception {
        group.stopMember(0);
        group.startAllMembers();
    }

    private String runCancelledJob(String outputPath) throws Exception {
        String jobId = group.submitJob(outputPath);
        assertThat(group.cancelJob(jobId).statusCode()).isEqualTo(200);
        return jobId;
    }

    @Test
    void nextLeaderPostsOnlyTheUndeliveredEndsInOrder() throws Exception {
        runCancelledJob("before-the-webhook");
        try (Receiver receiver = new Receiver(LONG_STALL_TIME)) {
            String first = runCancelledJob("a");
            receiver.awaitJobIds(1);
            receiver.status = 503;
            String second = runCancelledJob("b");
            String third = runCancelledJob("c");
            waitUntil("a request is repeated", () -> receiver.refusedJobs.size() >= 2);

            group.stopMember(0);
            receiver.status = 204;
            group.startAllMembers();

            assertThat(receiver.awaitJobIds(3)).containsExactly(first, second, third);
            assertThat(receiver.acceptedJobs).allMatch(job -> job.getState().equals("cancelled"));
        }
    }

    @Test
    void evictsNoJobBeforeItsEndIsPosted() throws Exception {
        group.cleanupDelays = List.of(Duration.ZERO);
        try (Receiver receiver = new Receiver(LONG_STALL_TIME)) {
            receiver.status = 503;
            List<String> jobIds = new ArrayList<>(List.of(runCancelledJob("a")));
            waitUntil("a request is refused", () -> !receiver.refusedJobs.isEmpty());
            jobIds.add(runCancelledJob("b"));
            // Together, these exceed the limit on the bytes of cleaned jobs.
            for (String outputPath : List.of("c", "d")) {
                jobIds.add(
                        group.submitJob(
                                group.createRequest(outputPath)
                                        .putArguments("padding", "x".repeat(17 << 20))));
                assertThat(group.cancelJob(jobIds.getLast()).statusCode()).isEqualTo(200);
            }
            // A cleanup that ignores the webhook ends within this time.
            Thread.sleep(2000);

            receiver.status = 204;

            assertThat(receiver.awaitJobIds(4)).isEqualTo(jobIds);
            waitUntil("a job is evicted", () -> group.listJobIds().size() < 4);
        }
    }

    @Test
    void malformedReplyEndsNoTenure() throws Exception {
        try (Receiver receiver = new Receiver(LONG_STALL_TIME)) {
            String waiting = group.submitJob("waiting");
            int leaderChangeCount = group.getJob(waiting).getLeaderChangeCount();
            receiver.isMalformed = true;

            String cancelled = runCancelledJob("a");

            assertThat(receiver.awaitJobIds(3)).containsOnly(cancelled);
            assertThat(group.getJob(waiting).getLeaderChangeCount()).isEqualTo(leaderChangeCount);
        }
    }

    @Test
    void requestsNoProtocolUpgrade() throws Exception {
        try (Receiver receiver = new Receiver(LONG_STALL_TIME)) {
            runCancelledJob("a");
            receiver.awaitJobIds(1);

            assertThat(receiver.upgradeRequestCount).hasValue(0);
        }
    }

    @Test
    void refusesAWebhookPortOutOfRange() {
        assertThatThrownBy(() -> new WebhookConfig("http://host:80800/secret", LONG_STALL_TIME))
                .hasMessageContaining("80800")
                .hasMessageNotContaining("secret");
    }

    @Test
    void stalledReceiverBlocksNeitherJobsNorARestart() throws Exception {
        try (Receiver receiver = new Receiver(LONG_STALL_TIME)) {
            receiver.isStalled = true;
            String first = runCancelledJob("a");
            waitUntil("a request stalls", () -> receiver.stalledRequestCount.get() > 0);
            String second = runCancelledJob("b");

            restartCoordinator();
            int requestCount = receiver.stalledRequestCount.get();
            waitUntil(
                    "the next leader's request stalls",
                    () -> receiver.stalledRequestCount.get() > requestCount);
            receiver.isStalled = false;

            assertThat(receiver.awaitJobIds(2)).containsExactly(first, second);
        }
    }

    @Test
    void skipsEndWhoseBodyIsRefused() throws Exception {
        try (Receiver receiver = new Receiver(LONG_STALL_TIME)) {
            receiver.status = 400;
            runCancelledJob("a");
            waitUntil("the end is refused", () -> !receiver.refusedJobs.isEmpty());
            receiver.status = 204;
            String second = runCancelledJob("b");

            assertThat(receiver.awaitJobIds(1)).containsExactly(second);
        }
    }

    @Test
    void postsEachStallOnceAndNoEndThatARecoveryWouldRevoke() throws Exception {
        try (Receiver receiver = new Receiver(Duration.ofSeconds(1))) {
            String first = group.submitJob("a");
            receiver.awaitJobIds(1);
            String second = group.submitJob("b");
            assertThat(receiver.awaitJobIds(2)).containsExactly(first, second);

            group.store.refusesConditionalWrites = true;
            assertError(group.cancelJob(first), "store_unreachable", "decision log");
            assertThat(receiver.acceptedJobs)
                    .hasSize(2)
                    .allMatch(
                            job ->
                                    job.getState().equals("stalled")
                                            && !job.getStallReason().isEmpty());
            group.store.refusesConditionalWrites = false;

            assertThat(receiver.awaitJobIds(3)).containsExactly(first, second, first);
            assertThat(receiver.acceptedJobs.getLast().getState()).isEqualTo("cancelled");
        }
    }

    @Test
    void refusesInvalidUrlWithoutShowingIt() {
        assertThatThrownBy(() -> new WebhookConfig("host/secret", LONG_STALL_TIME))
                .hasMessageContaining("https://HOST/PATH")
                .hasMessageNotContaining("secret");
    }

    @Test
    void metricsOfNameOutliveItsJobsAndServeTheAlertRules() throws Exception {
        String name = "night \"1\"";
        String label = "name=\"night \\\"1\\\"\"}";
        String completedId = group.submitJob(group.createRequest("a").setName(name));
        JobReport completed;
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            completed = group.waitForJobEnd(completedId);
        }
        group.cancelJob(group.submitJob(group.createRequest("b").setName(name)));
        restartCoordinator();
        String stalledId = group.submitJob(group.createRequest("c").setName(name));

        String stalledLine =
                "spotline_job_stalled{job_id=\"%s\",%s 1.0".formatted(stalledId, label);
        waitUntil(
                "the job stalls",
                () -> group.callLeader("GET", "/metrics").body().contains(stalledLine));
        assertThat(group.callLeader("GET", "/metrics").body())
                .contains(
                        "spotline_last_job_failed{" + label + " 0.0",
                        "spotline_last_success_wall_seconds{"
                                + label
                                + " "
                                + completed.getWallSeconds())
                .contains(
                        Pattern.compile("spotline_\\w+")
                                .matcher(
                                        Files.readString(
                                                Path.of("../deploy/prometheus/alerts.yml")))
                                .results()
                                .map(MatchResult::group)
                                // Only a job with a forecast has this one.
                                .filter(metric -> !metric.equals("spotline_job_deadline_at_risk"))
                                .toList());
    }

    @Test
    void postsTheStallUnderALeaderThatCannotReadTheDecisionLog() throws Exception {
        String jobId = group.submitJob("a");
        try (Receiver receiver = new Receiver(LONG_STALL_TIME)) {
            group.stopMember(0);
            group.webhook =
                    group.webhook.map(
                            webhook -> new WebhookConfig(webhook.url(), Duration.ofSeconds(1)));
            group.store.isDown = true;

            group.startMember(0);

            assertThat(receiver.awaitJobIds(1)).containsExactly(jobId);
            assertThat(receiver.acceptedJobs.getFirst().getState()).isEqualTo("stalled");
        }
    }
}
