package io.spotline.worker.attempt;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.UploadStarted;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.object.VersionDigests;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.job.Outcome;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HexFormat;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Uploads the part that an attempt of a sink has written, without a slot. */
final class UploadPhase {
    private final AttemptContext context;
    private final PartitionInfo part;
    private final UploadWatchdog watchdog;
    private volatile @Nullable Thread uploadThread;

    UploadPhase(AttemptContext context, PartitionInfo part) {
        this.context = context;
        this.part = part;
        watchdog = new UploadWatchdog(getByteCount(), this::measureCpuNanos, this::lookUpOutput);
    }

    static boolean isRequired(AttemptContext context) {
        return context.stage().getOutputKind() == OutputKind.OUTPUT_KIND_SINK
                && Positions.isHead(context.spec());
    }

    long getByteCount() {
        return part.getStoredBytes();
    }

    /** Call on the worker loop, where {@code outcomeHandler} runs too. */
    void startUpload(Consumer<Outcome<PartitionInfo>> outcomeHandler) {
        context.job()
                .reportEvent(
                        WorkerEvent.newBuilder()
                                .setUploadStarted(
                                        UploadStarted.newBuilder()
                                                .setAttemptId(context.spec().getAttemptId())
                                                .setByteCount(getByteCount())));
        context.runStep(this::uploadPart, outcomeHandler);
    }

    /**
     * Call on the worker loop, once per {@code interval}. Returns the failure of an upload that is
     * blocked. Requests to S3 have timeouts of their own.
     */
    @Nullable IOException checkProgress(Duration interval) {
        return StorageUris.isS3Uri(getOutputUri()) || !watchdog.checkProgress(interval)
                ? null
                : new StoreUnavailableException(
                        getOutputUri(),
                        new IOException(
                                "its volume has not answered for %d s; check the mount"
                                        .formatted(UploadWatchdog.TIMEOUT.toSeconds())));
    }

    private String getOutputUri() {
        return context.job().getDefinition().getOutputUri();
    }

    /** Advances with every system call that returns. */
    private long measureCpuNanos() {
        Thread thread = uploadThread;
        return thread == null
                ? 0
                : ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
    }

    private void lookUpOutput(Runnable completionAction) {
        context.services()
                .getLoop()
                .runBlocking(
                        () -> {
                            var _ = Files.exists(StorageUris.getPath(getOutputUri()));
                            completionAction.run();
                        });
    }

    private PartitionInfo uploadPart() throws IOException {
        uploadThread = Thread.currentThread();
        TaskSpec spec = context.spec();
        String uri =
                OutputLayout.getAttemptUri(
                        getOutputUri(),
                        spec.getKey().getJobId(),
                        context.stage().getOutputName(),
                        context.stage().getFileSuffix(),
                        spec.getKey().getPartitionIndex(),
                        spec.getAttemptId());
        String digest = HexFormat.of().toHexDigits(part.getDigest());
        PartitionInfo.Builder result = part.toBuilder().setObjectId(spec.getAttemptId());
        // That of part covers the files which the part lists.
        context.job()
                .createOutputStore()
                .callUntilAvailable(
                        store ->
                                result.setVersionDigest(
                                        part.getVersionDigest()
                                                + VersionDigests.verifyUpload(
                                                        uri,
                                                        store.putFile(uri, context.outputFile()),
                                                        digest)));
        DataDirectory.deleteTree(context.outputFile());
        return result.build();
    }
}
