package io.spotline.worker.job;

import io.spotline.execution.external.Dependencies;
import io.spotline.execution.external.DependencyDigester;
import io.spotline.protocol.DependencyRecords;
import io.spotline.protocol.message.DependencyChanges;
import io.spotline.protocol.message.DependencyCheck;
import io.spotline.protocol.message.DependencyRecord;
import io.spotline.protocol.message.DependencyRecordId;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.store.StoreClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Uploads a job's dependency records, and checks those of its reused stages. Thread-safe. */
public final class DependencyStore {
    private static final Logger LOG = LoggerFactory.getLogger(DependencyStore.class);

    /** A missing record only prevents a reuse, so no task waits for a slow store. */
    private static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    private static final int MAX_BACKGROUND_UPLOAD_COUNT = 64;

    private final WorkerLoop loop;
    private final StoreClient store;
    private final JobDefinition job;
    private final Map<DependencyRecordId, CompletableFuture<Boolean>> uploadsById =
            new ConcurrentHashMap<>();
    private final Map<DependencyRecordId, DependencyRecordId> shortenedIdsByWholeId =
            new ConcurrentHashMap<>();
    private final RecordBlocks blocks = new RecordBlocks();
    private final Semaphore backgroundPermits = new Semaphore(MAX_BACKGROUND_UPLOAD_COUNT);
    private final DependencyDigester taskDigester;
    private volatile boolean isEnded;

    DependencyStore(WorkerLoop loop, StoreClient store, JobDefinition job) {
        this.loop = loop;
        this.store = store;
        this.job = job;
        taskDigester = new DependencyDigester(job.getJarSha256());
    }

    /**
     * Computes the slow digest of the environment, so that the first command need not wait for it.
     */
    void prepareDigester() {
        loop.runBlocking(() -> taskDigester.addEnvironment(new Dependencies()));
    }

    public DependencyDigester getDigester() {
        return taskDigester;
    }

    /**
     * Uploads each distinct record once, and waits for that unless it is one of a long series.
     * After the timeout, the upload continues in the background.
     */
    public DependencyRecordId storeRecord(DependencyRecord record) {
        DependencyRecordId id = DependencyRecords.createId(job.getJobId(), record.toByteArray());
        if (uploadsById.containsKey(id) || !blocks.countInSeries(record)) {
            return uploadRecord(record, /* mayReturnEarly= */ false);
        }
        DependencyRecordId shortenedId = shortenedIdsByWholeId.get(id);
        if (shortenedId == null) {
            shortenedId =
                    uploadRecord(
                            blocks.shortenRecord(
                                    record,
                                    block -> uploadRecord(block, /* mayReturnEarly= */ true)),
                            /* mayReturnEarly= */ true);
            shortenedIdsByWholeId.put(id, shortenedId);
        }
        return shortenedId;
    }

    private DependencyRecordId uploadRecord(DependencyRecord record, boolean mayReturnEarly) {
        byte[] bytes = record.toByteArray();
        DependencyRecordId id = DependencyRecords.createId(job.getJobId(), bytes);
        CompletableFuture<Boolean> upload = new CompletableFuture<>();
        CompletableFuture<Boolean> earlierUpload = uploadsById.putIfAbsent(id, upload);
        if (earlierUpload != null) {
            earlierUpload.join();
            return id;
        }
        startUpload(id, bytes, upload);
        var _ = upload.completeOnTimeout(false, UPLOAD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        if (mayReturnEarly && backgroundPermits.tryAcquire()) {
            var _ = upload.thenRun(backgroundPermits::release);
        } else {
            upload.join();
        }
        return id;
    }

    private void startUpload(
            DependencyRecordId id, byte[] bytes, CompletableFuture<Boolean> upload) {
        String uri = DependencyRecords.formatUri(job.getCheckpointUri(), id);
        loop.runBlocking(
                () -> {
                    try {
                        store.callOnce(objects -> objects.putIfAbsent(uri, bytes));
                        upload.complete(true);
                    } catch (IOException e) {
                        LOG.info("Cannot upload {}: {}", uri, e.toString());
                        upload.complete(false);
                        loop.postAction(() -> scheduleRetry(id, bytes, upload));
                    }
                });
    }

    private void scheduleRetry(
            DependencyRecordId id, byte[] bytes, CompletableFuture<Boolean> upload) {
        loop.scheduleAction(
                RETRY_DELAY,
                () -> {
                    if (!isEnded) {
                        startUpload(id, bytes, upload);
                    }
                });
    }

    /** Reads the records and all files that they name. */
    DependencyChanges checkStages(DependencyCheck check) {
        return new DependencyComparison(
                        new DependencyDigester(job.getJarSha256()), this::readRecord)
                .compareRecords(check);
    }

    private Optional<DependencyRecord> readRecord(DependencyRecordId id) {
        String uri = DependencyRecords.formatUri(job.getCheckpointUri(), id);
        try {
            byte[] bytes =
                    store.callUntilAvailable(
                            objects -> isEnded ? new byte[0] : objects.readBytes(uri));
            return DependencyRecords.parseRecord(id, bytes);
        } catch (IOException e) {
            LOG.info("Cannot read {}: {}", uri, e.toString());
            return Optional.empty();
        }
    }

    void endJob() {
        isEnded = true;
    }
}
