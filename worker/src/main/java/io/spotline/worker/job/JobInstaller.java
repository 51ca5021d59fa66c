package io.spotline.worker.job;

import io.spotline.execution.DefinitionMismatchException;
import io.spotline.execution.InvalidJobException;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.Peer;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.worker.disk.JarCache;
import io.spotline.worker.store.StoreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains a job's jar and builds its graph, on the calling thread. Every job gets a new class
 * loader, because static state left by an earlier job could change its results.
 */
final class JobInstaller {
    private static final Logger LOG = LoggerFactory.getLogger(JobInstaller.class);
    // Each silent peer costs a timeout.
    private static final int MAX_PEER_COUNT = 2;
    private static final int MAX_DOWNLOAD_COUNT = 3;

    private final TaskServices services;
    private final JobStart start;
    private final JobDefinition definition;
    private final Supplier<List<Peer>> jarHolders;
    private final Path jarFile;

    /** The caller deletes {@code jarFile} after the job. */
    JobInstaller(
            TaskServices services, JobStart start, Supplier<List<Peer>> jarHolders, Path jarFile) {
        this.jarHolders = jarHolders;
        this.services = services;
        this.start = start;
        this.definition = start.getDefinition();
        this.jarFile = jarFile;
    }

    /** See {@link JobLoader#loadSubmittedJob} for {@code jvmWideCallListener}. */
    LoadedJob installJob(Consumer<String> jvmWideCallListener)
            throws TaskFailedException, IOException {
        if (!linkCachedJar()) {
            downloadJar();
            services.jars().addJar(definition.getJobId(), definition.getJarSha256(), jarFile);
        }
        LoadedJob job;
        try {
            job = JobLoader.loadSubmittedJob(jarFile, start, jvmWideCallListener);
        } catch (InvalidJobException e) {
            verifyJar();
            // The job has loaded at its submission, so any other error can be this worker's.
            FailureKind kind =
                    e.getCause() instanceof DefinitionMismatchException
                            ? FailureKind.FAILURE_KIND_FATAL
                            : FailureKind.FAILURE_KIND_TASK;
            throw TaskFailures.createFailure(kind, String.valueOf(e.getMessage()), e);
        }
        try {
            // The class loader detects only the damage that follows its own first read.
            verifyJar();
            return job;
        } catch (IOException e) {
            job.close();
            throw e;
        }
    }

    private void verifyJar() throws IOException {
        if (!hasExpectedHash()) {
            throw new IOException(jarFile + " was damaged after its download");
        }
    }

    /**
     * Waits while no peer has the jar and this worker does not reach the store. The requests are
     * bounded, because the job's leases keep other jobs from running.
     */
    private void downloadJar() throws TaskFailedException, IOException {
        int failureCount = 0;
        while (!downloadFromPeers()) {
            try {
                if (services.store().isReachable()) {
                    downloadFromStore();
                    return;
                }
            } catch (StoreUnavailableException e) {
                if (++failureCount == MAX_DOWNLOAD_COUNT) {
                    throw e;
                }
                LOG.debug("Cannot download the jar from the store", e);
            }
            StoreClient.sleepBeforeRetry("downloading the jar");
        }
    }

    private boolean linkCachedJar() {
        try {
            return services.jars()
                            .linkJar(definition.getJobId(), definition.getJarSha256(), jarFile)
                    && hasExpectedHash();
        } catch (IOException e) {
            LOG.info("Cannot use the cached jar: {}", e.toString());
            return false;
        }
    }

    private boolean downloadFromPeers() {
        List<Peer> holders = new ArrayList<>(jarHolders.get());
        holders.removeIf(holder -> holder.getWorkerId() == services.fetchContext().workerId());
        Collections.shuffle(holders);
        for (Peer holder : holders.subList(0, Math.min(holders.size(), MAX_PEER_COUNT))) {
            try {
                Files.deleteIfExists(jarFile);
                services.createDownloader().downloadJar(holder, definition.getJarSha256(), jarFile);
                if (hasExpectedHash()) {
                    return true;
                }
            } catch (IOException e) {
                LOG.debug("Cannot download the jar from a peer", e);
            }
        }
        return false;
    }

    private void downloadFromStore() throws IOException, TaskFailedException {
        // Only a repeated mismatch shows that the store is at fault, and not the local disk.
        for (int downloadIndex = 0; downloadIndex < MAX_DOWNLOAD_COUNT; downloadIndex++) {
            Files.deleteIfExists(jarFile);
            services.store()
                    .callOnce(
                            store -> {
                                store.downloadContentAddressedFile(definition.getJarUri(), jarFile);
                                return jarFile;
                            });
            if (hasExpectedHash()) {
                return;
            }
        }
        throw TaskFailures.createFailure(
                FailureKind.FAILURE_KIND_FATAL,
                "the jar %s does not have sha256=%s"
                        .formatted(definition.getJarUri(), definition.getJarSha256()));
    }

    private boolean hasExpectedHash() throws IOException {
        return JarCache.computeSha256(jarFile).equalsIgnoreCase(definition.getJarSha256());
    }
}
