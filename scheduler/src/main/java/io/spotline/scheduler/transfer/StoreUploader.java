package io.spotline.scheduler.transfer;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.RetainedUpload;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.scheduler.estimate.StoreBandwidthEstimator;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.WorkerState;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Starts and tracks every background upload to the object store: of checkpoints, cache entries,
 * store copies and retained stages. A few run at full speed, so that a revocation wastes little.
 * Unless they are urgent, they yield to restores, input and output, which block progress.
 */
public final class StoreUploader implements JobListener {
    private static final int YIELDING_UPLOAD_COUNT = 2;
    private static final int MIN_UPLOAD_COUNT = 4;
    private static final int MAX_UPLOAD_COUNT = 32;

    /**
     * While uploads are this small and quick, request latency limits throughput, so more of them
     * run.
     */
    private static final long MIN_UPLOAD_BYTES = 32L << 20;

    private static final long MIN_YIELDING_UPLOAD_BYTES = 8L << 20;
    private static final long MAX_LATENCY_MICROS = 250_000;

    /**
     * Store copies have a small budget of their own, so that neither they nor checkpoints starve.
     */
    private static final int MAX_STORE_COPY_COUNT = 64;

    private static final long MAX_STORE_COPY_BYTES = 8L << 20;

    private static final long RETRY_DELAY_MICROS = 200_000;
    private static final int FAILING_WRITER_THRESHOLD = 2;
    private static final Comparator<WorkerState> WRITER_ORDER =
            Comparator.<WorkerState, Boolean>comparing(holder -> !holder.reachesStore)
                    .thenComparingInt(holder -> holder.failedUploadCount)
                    .thenComparing(holder -> holder.isDraining || !holder.isHealthy());

    /**
     * @param file null for a file of an ended job
     * @param endListener runs when the upload ends or is abandoned
     */
    private record Upload(
            @Nullable Partition file,
            WorkerState writer,
            long byteCount,
            long startMicros,
            boolean isStoreCopy,
            Runnable endListener) {}

    private static final class Load {
        int uploadCount;
        long byteCount;
    }

    /** By transfer id, or by the key of a retained file. */
    private final Map<Object, Upload> uploadsByKey = new LinkedHashMap<>();

    private final Fleet fleet;
    private final Replicator replicator;
    private final StoreBandwidthEstimator bandwidth;
    private final Outbox outbox;
    private boolean isStoreBusy;
    private final Load load = new Load();
    private final Load storeCopyLoad = new Load();
    private long lastUploadMicros = MAX_LATENCY_MICROS;
    private long retryMicros;

    public StoreUploader(
            Fleet fleet, Replicator replicator, StoreBandwidthEstimator bandwidth, Outbox outbox) {
        this.fleet = fleet;
        this.replicator = replicator;
        this.bandwidth = bandwidth;
        this.outbox = outbox;
    }

    /** {@code isBusy} is whether tasks or restores use the store. */
    void setStoreBusy(boolean isBusy) {
        isStoreBusy = isBusy;
    }

    /** Returns whether another upload may start now. */
    public boolean hasCapacity(boolean isUrgent) {
        boolean mustYield = isStoreBusy && !isUrgent;
        int maxCount =
                mustYield
                        ? YIELDING_UPLOAD_COUNT
                        : Math.clamp(
                                fleet.getWorkerCount() / 6, MIN_UPLOAD_COUNT, MAX_UPLOAD_COUNT);
        return outbox.getNowMicros() >= retryMicros
                && load.uploadCount < (isLatencyBound(mustYield) ? MAX_UPLOAD_COUNT : maxCount);
    }

    boolean hasStoreCopyCapacity() {
        return outbox.getNowMicros() >= retryMicros
                && storeCopyLoad.uploadCount < MAX_STORE_COPY_COUNT
                && storeCopyLoad.byteCount < MAX_STORE_COPY_BYTES;
    }

    private boolean isLatencyBound(boolean mustYield) {
        return load.byteCount < (mustYield ? MIN_YIELDING_UPLOAD_BYTES : MIN_UPLOAD_BYTES)
                && lastUploadMicros < MAX_LATENCY_MICROS;
    }

    /** Returns the holder that is most likely to complete an upload. */
    public static WorkerState chooseWriter(Collection<WorkerState> holders) {
        return Collections.min(holders, WRITER_ORDER);
    }

    /**
     * Uploads {@code file}, which has a holder. Returns false if it must first be copied to
     * another.
     */
    boolean tryUpload(Partition file, Transfer.Builder transfer, Runnable endListener) {
        WorkerState writer = chooseWriter(file.holders);
        if (!fleet.mayUseStore(writer) && replicator.addHolder(file)) {
            return false;
        }
        addUpload(
                transfer.getTransferId(),
                new Upload(
                        file,
                        writer,
                        file.storedBytes,
                        outbox.getNowMicros(),
                        transfer.getStoreCopy(),
                        endListener));
        outbox.getMessage(writer).addTransfers(transfer);
        return true;
    }

    /** Uploads a file of an ended job from {@code writer}. */
    public void startUpload(
            RetainedUpload order, WorkerState writer, long byteCount, Runnable endListener) {
        addUpload(
                order.getKey(),
                new Upload(null, writer, byteCount, outbox.getNowMicros(), false, endListener));
        outbox.getMessage(writer).addRetainedUploads(order);
    }

    private void addUpload(Object key, Upload upload) {
        uploadsByKey.put(key, upload);
        changeLoad(upload, 1);
    }

    private void changeLoad(Upload upload, int sign) {
        Load changed = upload.isStoreCopy() ? storeCopyLoad : load;
        changed.uploadCount += sign;
        changed.byteCount += sign * upload.byteCount();
    }

    /** Returns false if this leader does not track the upload with {@code key}. */
    public boolean finishUpload(Object key, TransferOutcome outcome) {
        if (outcome != TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED) {
            retryMicros = outbox.getNowMicros() + RETRY_DELAY_MICROS;
        }
        Upload upload = removeUpload(key);
        if (upload == null) {
            return false;
        }
        WorkerState writer = upload.writer();
        writer.failedUploadCount =
                outcome == TransferOutcome.TRANSFER_OUTCOME_FAILED
                        ? writer.failedUploadCount + 1
                        : 0;
        Partition file = upload.file();
        // A retained file whose object exists is not sent again, so its time shows no bandwidth.
        if (file != null && outcome == TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED) {
            bandwidth.addUpload(upload.byteCount());
        } else if (file != null
                && writer.reachesStore
                && file.holders.stream()
                        .allMatch(holder -> holder.failedUploadCount >= FAILING_WRITER_THRESHOLD)) {
            replicator.addHolder(file);
        }
        return true;
    }

    static void countUpload(Partition file) {
        JobReport.Builder counters = file.stage.job.counters;
        counters.setUploadedBytes(counters.getUploadedBytes() + (double) file.storedBytes);
    }

    /** Call once per pass, after the checkpoints' uploads have started. */
    void observeBandwidth(double elapsedSeconds) {
        bandwidth.observeInterval(
                elapsedSeconds,
                load.uploadCount,
                !isStoreBusy
                        && load.uploadCount >= MIN_UPLOAD_COUNT
                        && uploadsByKey.values().stream().allMatch(upload -> upload.file() != null),
                load.byteCount >= MIN_YIELDING_UPLOAD_BYTES || !isLatencyBound(isStoreBusy));
    }

    boolean isWriting(WorkerState worker) {
        return uploadsByKey.values().stream().anyMatch(upload -> upload.writer() == worker);
    }

    void removeWorker(WorkerState worker) {
        removeUploads(upload -> upload.writer() == worker);
    }

    @Override
    public void removeJob(JobRun job) {
        removeUploads(upload -> upload.file() != null && upload.file().stage.job == job);
    }

    private void removeUploads(Predicate<Upload> predicate) {
        uploadsByKey.entrySet().stream()
                .filter(entry -> predicate.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::removeUpload);
    }

    private @Nullable Upload removeUpload(Object key) {
        Upload upload = uploadsByKey.remove(key);
        if (upload != null) {
            changeLoad(upload, -1);
            if (!upload.isStoreCopy()) {
                lastUploadMicros = outbox.getNowMicros() - upload.startMicros();
            }

            upload.endListener().run();
        }
        return upload;
    }
}
