package io.spotline.coordinator.leader;

import com.google.protobuf.util.JsonFormat;
import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.tenure.WebhookConfig;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.StateRecord;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Posts events at least once. No job waits for the receiver. */
final class WebhookNotifier {
    private static final Logger LOG = LoggerFactory.getLogger(WebhookNotifier.class);
    private static final JsonFormat.Printer PRINTER =
            JsonFormat.printer().preservingProtoFieldNames().alwaysPrintFieldsWithNoPresence();
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(1);
    private static final Duration MAX_END_AGE = Duration.ofDays(1);
    private static final int SAMPLES_PER_STALL_TIME = 10;

    /** These refuse one body, so a repetition would only delay the later events. */
    private static final Set<Integer> FINAL_ERROR_STATUSES = Set.of(400, 409, 413, 422);

    private final Leader leader;
    private final WebhookConfig config;

    private WebhookNotifier(Leader leader, WebhookConfig config) {
        this.leader = leader;
        this.config = config;
    }

    /** Precedes the scheduler, so that a new webhook gets exactly the ends from this tenure on. */
    static void startEndNotifications(Leader leader, WebhookConfig config)
            throws IOException, InterruptedException {
        WebhookNotifier notifier = new WebhookNotifier(leader, config);
        if (leader.getState().findNotifiedSequence().isEmpty()) {
            notifier.commitPosition(leader.getState().getPosition().getSequence());
        }
        leader.startTask(notifier::runEndNotifications);
    }

    /** Needs no store, so a leader that is elected during an outage posts that stall. */
    static void startStallNotifications(Leader leader, WebhookConfig config) {
        leader.startTask(new WebhookNotifier(leader, config)::runStallNotifications);
    }

    /**
     * Posts the ends in the order of the decision log, which no recovery revokes, until the thread
     * is interrupted. The replicated position lets the next leader continue.
     */
    private void runEndNotifications() throws IOException, InterruptedException {
        MetadataState state = leader.getState();
        long scannedSequence = state.findNotifiedSequence().orElseThrow();
        try (HttpClient client = createClient()) {
            while (true) {
                for (StateRecord committed : state.getRecordsAfter(scannedSequence)) {
                    MetadataRecord record = committed.getRecord();
                    if (record.hasJobEnded()) {
                        leader.getDecisions().awaitLogged(committed.getSequence());
                        deliverEnd(
                                client,
                                JobMetadata.summarizeReport(record.getJobEnded()),
                                record.getTimeMicros());
                        commitPosition(committed.getSequence());
                    }
                    scannedSequence = committed.getSequence();
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Posts each stall once per tenure, until the thread is interrupted. */
    private void runStallNotifications() throws IOException, InterruptedException {
        Map<String, Long> startNanosByJobId = new HashMap<>();
        Set<String> reportedJobIds = new HashSet<>();
        try (HttpClient client = createClient()) {
            while (true) {
                Thread.sleep(config.stallTime().dividedBy(SAMPLES_PER_STALL_TIME));
                List<JobReport> stalledJobs = leader.getReporter().listStalledSummaries();
                startNanosByJobId
                        .keySet()
                        .retainAll(
                                Set.copyOf(stalledJobs.stream().map(JobReport::getJobId).toList()));
                reportedJobIds.retainAll(startNanosByJobId.keySet());
                long nowNanos = System.nanoTime();
                for (JobReport job : stalledJobs) {
                    long startNanos =
                            startNanosByJobId.computeIfAbsent(job.getJobId(), _ -> nowNanos);
                    if (nowNanos - startNanos >= config.stallTime().toNanos()
                            && !reportedJobIds.contains(job.getJobId())) {
                        // A deposed leader has lost its workers, so all its jobs look stalled.
                        leader.getAppender().confirmLeadership();
                        if (tryPost(client, job)) {
                            reportedJobIds.add(job.getJobId());
                        }
                    }
                }
            }
        }
    }

    /** Some servers drop the body of a request that asks for an upgrade to HTTP/2. */
    private static HttpClient createClient() {
        return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    }

    private void deliverEnd(HttpClient client, JobReport job, long endMicros)
            throws IOException, InterruptedException {
        Duration delay = POLL_INTERVAL;
        while (Duration.of(leader.getClock().getNowMicros() - endMicros, ChronoUnit.MICROS)
                        .compareTo(MAX_END_AGE)
                < 0) {
            if (tryPost(client, job)) {
                return;
            }
            Thread.sleep(delay);
            delay = Collections.min(List.of(delay.multipliedBy(2), MAX_RETRY_DELAY));
        }
        LOG.warn("the webhook has not received the end of job {} within a day", job.getJobId());
    }

    private void commitPosition(long sequence) throws IOException, InterruptedException {
        leader.getAppender()
                .commitProposal(
                        StateRecord.newBuilder()
                                .setRecord(leader.getClock().createRecord(0))
                                .setNotifiedSequence(sequence)
                                .build());
    }

    /** Returns false if the request should be repeated. */
    private boolean tryPost(HttpClient client, JobReport job)
            throws IOException, InterruptedException {
        HttpRequest request =
                HttpRequest.newBuilder(URI.create(config.url()))
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString(PRINTER.print(job)))
                        .timeout(REQUEST_TIMEOUT)
                        .build();
        String problem;
        boolean isFinal = false;
        try {
            // The timeout does not cover the reply's body, so that is not read.
            var reply = client.send(request, HttpResponse.BodyHandlers.ofInputStream());
            reply.body().close();
            if (reply.statusCode() / 100 == 2) {
                return true;
            }
            problem = "HTTP status " + reply.statusCode();
            isFinal = FINAL_ERROR_STATUSES.contains(reply.statusCode());
        } catch (IOException | RuntimeException e) {
            // The client throws unchecked exceptions for some malformed replies.
            problem = e.toString();
        }
        LOG.warn(
                "the webhook failed for the {} job {}: {}",
                job.getState(),
                job.getJobId(),
                problem);
        return isFinal;
    }
}
