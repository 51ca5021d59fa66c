package io.spotline.worker.attempt;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.job.TaskServices;
import io.spotline.worker.job.WorkerJob;
import io.spotline.worker.stripe.ShardSender;
import io.spotline.worker.stripe.ShardUpload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores the files of one attempt, sends them to its relays, and reports them in order. It outlives
 * the attempt while reports are pending. Confined to the worker loop.
 */
final class AttemptOutputs {
    private final PartitionStore partitions;
    private final ShardSender shardSender;
    private final WorkerJob job;
    private final TaskSpec spec;
    private final Deque<Report> pendingReports = new ArrayDeque<>();
    private @Nullable Relays relays;

    private record Report(
            WorkerEvent.Builder event, PartitionInfo file, @Nullable ShardUpload upload) {}

    AttemptOutputs(TaskServices services, WorkerJob job, TaskSpec spec) {
        this.job = job;
        this.spec = spec;
        partitions = services.fetchContext().partitions();
        shardSender = services.shardSender();
        relays = spec.hasRelays() ? spec.getRelays() : null;
    }

    void setRelaysIfAbsent(Relays newRelays) {
        relays = Objects.requireNonNullElse(relays, newRelays);
    }

    /** Adds {@code file} as a run, a piece or the partition, and returns its description. */
    PartitionInfo storeFile(PartitionInfo info, Path file) throws IOException {
        if (spec.getPublishesRuns() && info.hasPieceRange()) {
            return partitions.addRun(spec.getKey(), info, file);
        }
        if (!spec.getPublishesRuns() && !Positions.isHead(spec)) {
            return partitions.addPiece(spec.getKey(), info, file);
        }
        PartitionInfo.Builder partition = info.toBuilder().setKey(spec.getKey());
        if (spec.hasRunRange()) {
            partition.setPieceRange(spec.getRunRange());
        }
        partitions.addPartition(partition.build(), spec.getAttemptId(), file);
        return partition.build();
    }

    /** Reports {@code event} after the earlier ones, and once the relays have {@code file}. */
    void publishFile(PartitionInfo file, WorkerEvent.Builder event) {
        pendingReports.add(
                new Report(
                        event,
                        file,
                        relays != null && file.getKey().getPieceId() == 0 && !job.isEnded()
                                ? shardSender.sendOutput(
                                        file, relays, job::reportEvent, this::sendReadyReports)
                                : null));
        sendReadyReports();
        if (event.hasTaskSucceeded() && !pendingReports.isEmpty()) {
            job.reportEvent(WorkerEvent.newBuilder().setPublishingAttemptId(spec.getAttemptId()));
        }
    }

    /** Reports the pending files without waiting for their relays, and then {@code event}. */
    void reportFailure(WorkerEvent.Builder event) {
        while (!pendingReports.isEmpty()) {
            sendReport(pendingReports.remove());
        }
        job.reportEvent(event);
    }

    private void sendReadyReports() {
        while (!pendingReports.isEmpty()) {
            ShardUpload upload = pendingReports.element().upload();
            if (upload != null && !upload.isReady()) {
                return;
            }
            sendReport(pendingReports.remove());
        }
    }

    private void sendReport(Report report) {
        job.reportEvent(report.event());
        if (report.upload() != null && !job.isEnded()) {
            report.upload().startReports();
            // The leader may have deleted an equal file meanwhile, and this one with it.
            partitions.reportIfAbsent(PartitionId.fromKey(report.file().getKey()));
        }
    }
}
