package io.spotline.coordinator.leader;

import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.storage.ObjectStore;
import io.spotline.storage.OutputPublisher;
import io.spotline.storage.StoreUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the outputs that another continuation of the decision log has published: the cluster that
 * ran after a backup was taken, or one on a copy of the store.
 */
final class OutputFinder {
    private static final Logger LOG = LoggerFactory.getLogger(OutputFinder.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final Leader leader;
    private final OutputPublisher publisher;

    OutputFinder(Leader leader, ObjectStore store) {
        this.leader = leader;
        publisher = new OutputPublisher(store);
    }

    /** Checks each output. Checks that exceed {@code timeout} continue in the background. */
    void checkOutputs(List<JobMetadata> undecidedJobs, Duration timeout)
            throws InterruptedException {
        CountDownLatch pendingChecks = new CountDownLatch(undecidedJobs.size());
        for (JobMetadata job : undecidedJobs) {
            leader.startTask(
                    () -> {
                        if (isPublished(job.getDefinition())) {
                            recordOutput(leader, job.getJobId());
                        }
                        pendingChecks.countDown();
                    });
        }
        var _ = pendingChecks.await(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Commits the job's {@code output_found} record. */
    static void recordOutput(Leader leader, long jobId) throws IOException, InterruptedException {
        leader.getAppender()
                .proposeLogMessage(
                        jobId,
                        "an earlier execution of this job has published the output, which stays");
        leader.getAppender()
                .commitRecord(leader.getClock().createRecord(jobId).setOutputFound(true));
    }

    private boolean isPublished(JobDefinition job) throws InterruptedException {
        while (leader.getState().isJobUnfinished(job.getJobId())) {
            try {
                return publisher.isPublishedBy(job.getOutputUri(), job.getJobId());
            } catch (StoreUnavailableException _) {
                Thread.sleep(RETRY_DELAY);
            } catch (IOException e) {
                // The job's commit repeats the check, and reports the error.
                LOG.warn("cannot read the manifest of {}: {}", job.getOutputUri(), e.toString());
                break;
            }
        }
        return false;
    }
}
