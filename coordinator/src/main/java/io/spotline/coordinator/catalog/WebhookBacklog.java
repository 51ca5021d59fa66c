package io.spotline.coordinator.catalog;

import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.protocol.Identifiers;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps ended jobs in the state, from which the webhook reads their ends. Thread-safe. */
final class WebhookBacklog {
    private static final Logger LOG = LoggerFactory.getLogger(WebhookBacklog.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    /** A receiver that stays down must not exhaust the coordinators' heap. */
    private static final int MAX_JOB_COUNT = 10_000;

    private final Semaphore permits = new Semaphore(MAX_JOB_COUNT);
    private final MetadataState state;

    WebhookBacklog(MetadataState state) {
        this.state = state;
    }

    /** Returns once the webhook has posted the end of the job, or has given up on it. */
    void awaitDelivery(long jobId) throws InterruptedException {
        if (!permits.tryAcquire()) {
            LOG.warn(
                    "the webhook can miss the end of job {}, because {} others wait for it",
                    Identifiers.formatId(jobId),
                    MAX_JOB_COUNT);
            return;
        }
        try {
            long endSequence =
                    state.findJob(jobId).map(JobMetadata::getDecisionSequence).orElse(0L);
            while (state.findNotifiedSequence().orElse(endSequence) < endSequence) {
                Thread.sleep(POLL_INTERVAL);
            }
        } finally {
            permits.release();
        }
    }
}
