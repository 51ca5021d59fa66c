package io.spotline.scheduler.transfer;

import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.StoreCopies;
import io.spotline.protocol.message.StoreCopy;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.StageRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** Replicates the list of each stage's store copies, for {@link InheritedStoreCopies}. */
final class StoreCopyRecorder {
    /** The cheapest files are omitted from a record that would exceed this size. */
    private static final int MAX_RECORD_BYTES = 1 << 20;

    /** Each record lists its whole stage, so records are limited to 100 kB/s. */
    private static final long MICROS_PER_BYTE = 10;

    private static final long MIN_INTERVAL_MICROS = 500_000;

    private final SequencedSet<StageRun> changedStages = new LinkedHashSet<>();
    private final Outbox outbox;
    private long nextProposalMicros;

    StoreCopyRecorder(Outbox outbox) {
        this.outbox = outbox;
    }

    void markChanged(StageRun stage) {
        changedStages.add(stage);
    }

    void proposeRecordIfDue() {
        if (changedStages.isEmpty() || outbox.getNowMicros() < nextProposalMicros) {
            return;
        }
        StageRun stage = changedStages.removeFirst();
        if (stage.job.isEnding) {
            return;
        }
        if (stage.checkpoint.inheritedCopyCount > 0) {
            changedStages.add(stage);
            return;
        }
        StoreCopies record = describeCopies(stage);
        nextProposalMicros =
                outbox.getNowMicros()
                        + Math.max(
                                MIN_INTERVAL_MICROS, MICROS_PER_BYTE * record.getSerializedSize());
        outbox.proposeRecord(stage.job.id, MetadataRecord.newBuilder().setStoreCopies(record));
    }

    private static StoreCopies describeCopies(StageRun stage) {
        List<Partition> files = new ArrayList<>(stage.partitions);
        for (Partition partition : stage.partitions) {
            if (partition.task.division != null && !partition.hasStoreCopy()) {
                files.addAll(partition.task.division.getPieces());
            }
        }
        files.removeIf(file -> !file.hasStoreCopy());
        files.sort(Comparator.comparingLong(file -> -file.computeMicros));
        StoreCopies.Builder record = StoreCopies.newBuilder().setStageIndex(stage.index);
        long byteCount = 0;
        for (Partition file : files) {
            StoreCopy copy = describeCopy(file);
            byteCount += copy.getSerializedSize();
            if (byteCount > MAX_RECORD_BYTES) {
                break;
            }
            record.addCopies(copy);
        }
        return record.build();
    }

    private static StoreCopy describeCopy(Partition file) {
        StoreCopy.Builder copy =
                StoreCopy.newBuilder()
                        .setPartitionIndex(file.task.index)
                        .setPieceId(file.createKey().getPieceId())
                        .setRunId(file.runId)
                        .setDigest(file.digest)
                        .setObjectId(file.storeCopyId)
                        .setComputeMicros(file.computeMicros);
        if (file instanceof Piece piece && piece.range != null) {
            copy.setPieceRange(piece.range).setInputDigests(piece.inputDigests);
        }
        if (file.sideOutput != null) {
            copy.setSideOutput(file.sideOutput.createMessage());
        }
        return copy.build();
    }
}
