package io.spotline.scheduler.accounting;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.ShardsStored;
import io.spotline.scheduler.estimate.RevocationEstimator;
import io.spotline.scheduler.model.Codeword;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.StageRun;
import org.jspecify.annotations.Nullable;

/**
 * Attributes each copied byte to its cause, as in {@code JobReport.copied_bytes_by_cause}. Call
 * each method before the catalogs record the transfer.
 */
public final class CopyAccountant {
    private static final String DISCARDED = "discarded";

    private final RevocationEstimator estimator;
    private final Outbox outbox;

    public CopyAccountant(RevocationEstimator estimator, Outbox outbox) {
        this.estimator = estimator;
        this.outbox = outbox;
    }

    public void addShards(StageRun stage, ShardsStored event) {
        long byteCount = event.getDataBytes() + event.getParityBytes();
        StageGrid grid = stage.copies.grid;
        Partition file = stage.findFile(event.getKey().getPartitionIndex(), event.getDigest());
        if (grid == null || file == null) {
            addBytes(stage.job, stage, DISCARDED, (double) byteCount);
            return;
        }
        for (int shardIndex : event.getShardIndexesList()) {
            addBytes(
                    stage.job,
                    stage,
                    findShardCause(grid, file.codeword, shardIndex),
                    (double) byteCount / event.getShardIndexesCount());
        }
    }

    private String findShardCause(StageGrid grid, @Nullable Codeword codeword, int shardIndex) {
        boolean isStripe = grid.isShuffle && shardIndex < grid.columnCount;
        if (codeword != null && codeword.hasLostShard(shardIndex)) {
            return (isStripe ? "refill" : "shard_repair")
                    + findTrigger(codeword.isLatestLossAnnounced());
        }
        if (isStripe) {
            return "stripes";
        }
        return grid.isShuffle && shardIndex < grid.countBaseShards() ? "parity" : "burst_shards";
    }

    /** {@code file} is null if the leader no longer knows it. */
    public void addFile(JobRun job, @Nullable Partition file, long byteCount, boolean isDecoded) {
        if (file == null) {
            addBytes(job, null, DISCARDED, (double) byteCount);
        } else {
            addBytes(
                    job,
                    file.stage,
                    isDecoded ? "decoding" + findTrigger(false) : findCopyCause(file),
                    (double) byteCount);
        }
    }

    private String findCopyCause(Partition file) {
        if (file instanceof Piece piece && !piece.isRun()) {
            return "pieces";
        }
        boolean isDrained = file.countSafeHolders() < file.holders.size();
        return file.recordCopy() || isDrained ? "copy_repair" + findTrigger(isDrained) : "copies";
    }

    private String findTrigger(boolean isAnnounced) {
        if (isAnnounced) {
            return "_after_notice";
        }
        return estimator.isAfterBurst(outbox.getNowMicros()) ? "_after_burst" : "_after_loss";
    }

    private static void addBytes(
            JobRun job, @Nullable StageRun stage, String cause, double byteCount) {
        if (byteCount == 0) {
            return;
        }
        String key = cause;
        if (stage != null) {
            if (!stage.isFrontier() && !stage.hasActiveReader() && !cause.equals(DISCARDED)) {
                key = stage.isRetained() ? "retained_" + cause : DISCARDED;
            }
            stage.counters.addCopiedBytes(key, byteCount);
        }
        JobReport.Builder counters = job.counters;
        counters.setCopiedBytes(counters.getCopiedBytes() + byteCount)
                .putCopiedBytesByCause(
                        key, counters.getCopiedBytesByCauseOrDefault(key, 0) + byteCount);
    }
}
