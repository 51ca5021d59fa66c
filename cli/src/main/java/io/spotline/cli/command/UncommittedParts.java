package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.coordinator.publication.AttemptCleaner;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the S3 parts of a job that ends with its temporary cluster. These objects are also the
 * data of a committed output, so all are deleted only if the job can no longer commit. Of a
 * completed job, it deletes what the leader's cleanup would.
 */
final class UncommittedParts implements LocalCluster.CloseListener {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);

    private final String jobId;
    private final String outputUri;
    private final String attemptsUri;
    private boolean isAborted;
    private @Nullable AttemptCleaner completedJobCleaner;

    private UncommittedParts(JobReport report) {
        jobId = report.getJobId();
        outputUri = report.getOutputUri();
        attemptsUri = OutputLayout.getAttemptsUri(outputUri, HexFormat.fromHexDigitsToLong(jobId));
    }

    /**
     * Leaves local parts to the cluster, and passes a listener for S3 parts to {@code register}.
     */
    static void deleteOnClose(
            LocalCluster cluster, JobReport report, Consumer<LocalCluster.CloseListener> register)
            throws IOException {
        UncommittedParts parts = new UncommittedParts(report);
        if (StorageUris.isS3Uri(parts.outputUri)) {
            register.accept(parts);
        } else {
            cluster.deleteOnClose(StorageUris.getPath(parts.attemptsUri));
        }
    }

    @Override
    public void prepareStop(LocalCluster cluster) {
        try (ApiClient client = cluster.createClient(RETRY_TIMEOUT)) {
            String state = client.getJob(jobId).getState();
            if (!JobStates.isTerminal(state)) {
                state = client.cancelJob(jobId).getState();
            }
            isAborted = Set.of(JobStates.FAILED, JobStates.CANCELLED).contains(state);
            if (state.equals(JobStates.COMPLETED)) {
                try (ObjectStore store = ObjectStores.createDefault()) {
                    completedJobCleaner =
                            AttemptCleaner.createFromLog(store, cluster.getStoreLayout());
                }
            }
        } catch (IOException e) {
            printWarning(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void handleStop() {
        try (ObjectStore store = ObjectStores.createDefault()) {
            if (completedJobCleaner != null) {
                completedJobCleaner.deleteAttempts(store, HexFormat.fromHexDigitsToLong(jobId));
            }
            // A publication can fail after the store has accepted its manifest.
            if (isAborted && store.findObject(OutputLayout.getManifestUri(outputUri)).isEmpty()) {
                store.deletePrefix(attemptsUri + "/");
                store.abortUploads(attemptsUri + "/");
            }
        } catch (IOException e) {
            printWarning(e);
        }
    }

    private void printWarning(IOException cause) {
        System.err.printf("objects may remain under %s/: %s%n", attemptsUri, cause.getMessage());
    }
}
