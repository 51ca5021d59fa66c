package io.spotline.worker.job;

import io.spotline.execution.TaskFailedException;
import io.spotline.execution.sidefile.SideFileCopy;
import io.spotline.format.source.SideFileSet;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.StageKey;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.worker.sidefile.SideFileCache;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The jar of one job on this worker. Workers exchange it like a side file, so the store delivers it
 * once. One thread at a time may use it.
 */
public final class JarDownload {
    private static final Logger LOG = LoggerFactory.getLogger(JarDownload.class);
    private static final int MAX_DOWNLOAD_COUNT = 3;

    private final TaskServices services;
    private final JobDefinition definition;
    private final long jarBytes;

    /** Is held until the job ends, for the workers that join later. */
    private SideFileCache.@Nullable Entry entry;

    JarDownload(TaskServices services, JobStart start) {
        this.services = services;
        definition = start.getDefinition();
        jarBytes = start.getJarBytes();
    }

    /** Returns the SHA-256 of {@code file} in lowercase hexadecimal. */
    public static String computeSha256(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            new DigestInputStream(input, digest).transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("SHA-256 is unavailable", e);
        }
    }

    boolean hasExpectedHash(Path file) throws IOException {
        return computeSha256(file).equalsIgnoreCase(definition.getJarSha256());
    }

    /**
     * Creates {@code file} with the verified jar. Waits while neither a peer nor the store has it.
     */
    void createFile(Path file) throws IOException, TaskFailedException {
        // The second call replaces a cached copy that the first has found damaged.
        for (int callCount = 0; jarBytes > 0 && callCount < 2; callCount++) {
            if (linkSharedCopy(file)) {
                return;
            }
        }
        releaseCopy();
        downloadFromStore(file);
    }

    private boolean linkSharedCopy(Path file) throws IOException {
        releaseCopy();
        SideFileCache.Entry acquired =
                services.sideFiles()
                        .acquireEntry(
                                SideFileSet.describeJar(definition.getJarSha256(), jarBytes),
                                StageKey.newBuilder().setJobId(definition.getJobId()).build(),
                                this::readChunks);
        entry = acquired;
        SideFileCopy copy;
        try {
            copy = acquired.getSealedCopy().get();
        } catch (ExecutionException e) {
            // The requests are bounded, because the job's leases keep other jobs from running.
            if (e.getCause() instanceof StoreUnavailableException failure) {
                throw failure;
            }
            LOG.debug("Cannot obtain the shared copy of the jar", e);
            return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("cancelled while waiting for the jar");
        }
        try {
            Files.deleteIfExists(file);
            if (hasExpectedHash(Files.createLink(file, copy.getFile(0)))) {
                return true;
            }
        } catch (IOException e) {
            LOG.info("Cannot use the shared copy of the jar: {}", e.toString());
        }
        copy.markDamaged();
        return false;
    }

    private void readChunks(SideFileCopy copy, int firstChunkIndex, int endChunkIndex)
            throws IOException {
        services.store()
                .callUntilAvailable(
                        store -> {
                            copy.readFromStore(
                                    firstChunkIndex,
                                    endChunkIndex,
                                    (split, offset) ->
                                            store.openRange(
                                                    store.headObject(definition.getJarUri()),
                                                    offset,
                                                    split.getEndOffset()));
                            return copy;
                        });
    }

    private void downloadFromStore(Path file) throws IOException, TaskFailedException {
        // Only a repeated mismatch shows that the store is at fault, and not the local disk.
        for (int downloadIndex = 0; downloadIndex < MAX_DOWNLOAD_COUNT; downloadIndex++) {
            services.store()
                    .callUntilAvailable(
                            store -> {
                                Files.deleteIfExists(file);
                                store.downloadContentAddressedFile(definition.getJarUri(), file);
                                return file;
                            });
            if (hasExpectedHash(file)) {
                return;
            }
        }
        throw TaskFailures.createFailure(
                FailureKind.FAILURE_KIND_FATAL,
                "the jar %s does not have sha256=%s"
                        .formatted(definition.getJarUri(), definition.getJarSha256()));
    }

    /** Lets the cache evict the shared copy. Idempotent. */
    void releaseCopy() {
        if (entry != null) {
            services.sideFiles().releaseEntry(entry);
            entry = null;
        }
    }
}
