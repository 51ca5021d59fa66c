package io.spotline.worker.attempt;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.UploadStarted;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.VersionDigests;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.job.Outcome;
import java.io.IOException;
import java.util.HexFormat;
import java.util.function.Consumer;

/** Uploads the part that an attempt of a sink has written, without a slot. */
final class UploadPhase {
    private final AttemptContext context;
    private final PartitionInfo part;

    UploadPhase(AttemptContext context, PartitionInfo part) {
        this.context = context;
        this.part = part;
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
        context.runStep(
                () -> {
                    try (var _ = context.mountCalls().beginCall(getOutputUri(), getByteCount())) {
                        return uploadPart();
                    }
                },
                outcomeHandler);
    }

    private String getOutputUri() {
        return context.job().getDefinition().getOutputUri();
    }

    private PartitionInfo uploadPart() throws IOException {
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
