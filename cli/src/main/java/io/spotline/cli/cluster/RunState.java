package io.spotline.cli.cluster;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.display.Formats;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.coordinator.Coordinator;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.RetainedJobReport;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.OutputMarker;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;

/**
 * The store of successive temporary clusters, so that one can resume the job of another. Each forms
 * a new group from the decision log.
 */
public final class RunState implements AutoCloseable {
    private static final String LOCK_FILE_NAME = "run.lock";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final FileChannel lockFile;
    private final Path storeDirectory;

    /** Locks {@code directory}, which must be absent, empty, or the state of an earlier run. */
    public RunState(Path directory) throws IOException {
        Path lockPath = Files.createDirectories(directory).resolve(LOCK_FILE_NAME);
        if (!Files.exists(lockPath) && !LocalFiles.isAbsentOrEmpty(directory)) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "--state-directory="
                            + directory
                            + " is neither empty nor the state of an earlier run");
        }
        storeDirectory = directory.toRealPath().resolve("store");
        lockFile = FileChannel.open(lockPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lockFile.tryLock() == null) {
            lockFile.close();
            throw new CommandException(
                    ExitCode.REFUSED, "another run is using --state-directory=" + directory);
        }
    }

    /** Makes the cluster of {@code config} the successor of the previous run's. */
    public void configureCluster(ClusterConfig config) throws IOException {
        String storeUri = StorageUris.formatFileUri(storeDirectory);
        if (Files.exists(StorageUris.getPath(new StoreLayout(storeUri).getDescriptorUri(0)))) {
            Coordinator.recoverGroup(storeUri);
        }
        config.setStoreUri(storeUri);
    }

    /** Cancels the job of a run that was interrupted, which then retains its checkpoints. */
    public void cancelInterruptedJobs(LocalCluster cluster, ApiClient client)
            throws IOException, InterruptedException {
        StartupProbe.awaitStart(cluster, /* workerCount= */ 0);
        for (JobReport job : client.listJobs().getJobsList()) {
            if (!JobStates.isTerminal(job.getState())
                    && !job.getState().equals(JobStates.COMMITTING)) {
                cancelJob(client, job);
            }
        }
    }

    /** A job whose cancellation is pending runs no task, so the new run can continue beside it. */
    private static void cancelJob(ApiClient client, JobReport job)
            throws IOException, InterruptedException {
        try {
            restoreOutputMarker(job);
        } catch (StorageException _) {
            // The cancellation reports the absent marker.
        }
        try {
            client.cancelJob(job.getJobId());
        } catch (CommandException e) {
            if (e.getExitCode() != ExitCode.UNAVAILABLE
                    || !client.getJob(job.getJobId()).getState().equals(JobStates.STALLED)) {
                throw e;
            }
            System.err.println(Formats.sanitizeText("spotline: " + e.getMessage()));
        }
    }

    /**
     * Without the marker, a recovered group waits for the output's volume, on which another
     * execution of the job could have published. The lock excludes such an execution.
     */
    private static void restoreOutputMarker(JobReport job) throws IOException {
        if (!StorageUris.isS3Uri(job.getOutputUri())) {
            OutputMarker marker =
                    new OutputMarker(job.getOutputUri(), Identifiers.parseId(job.getJobId()));
            if (!marker.isVolumeMarked()) {
                marker.createMarker();
            }
        }
    }

    /** Returns once the workers, whose disks do not outlive the run, have saved their files. */
    public void awaitSavedData(ApiClient client) throws IOException, InterruptedException {
        while (client.listRetainedJobs().getJobsList().stream()
                .anyMatch(RetainedJobReport::getSaving)) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }
}
