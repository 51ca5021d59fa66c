package io.spotline.scheduler.fleet;

import io.spotline.scheduler.model.GridRow;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The shards that each row of the stages in use can spare, during one pass. A relay's shards stop
 * counting at the start of its drain, and a file that then lost its holder would be rebuilt from
 * earlier stages, which a burst may have destroyed. See journal/fleet-controller.md.
 */
final class ShardMargins {
    private static final int MIN_SPARE_SHARD_COUNT = 1;

    private final Map<GridRow, Integer> spareCountsByRow = new HashMap<>();

    /** Returns whether every file stays decodable without {@code relay}, and then counts it out. */
    boolean tryWithdrawRelay(WorkerState relay) {
        List<GridRow> rows =
                relay.cells.stream()
                        .map(GridRow.Cell::row)
                        .filter(ShardMargins::isProtected)
                        .toList();
        for (GridRow row : rows) {
            if (spareCountsByRow.computeIfAbsent(row, ShardMargins::countSpareShards)
                    <= MIN_SPARE_SHARD_COUNT) {
                return false;
            }
        }
        rows.forEach(row -> spareCountsByRow.merge(row, -1, Integer::sum));
        return true;
    }

    private static boolean isProtected(GridRow row) {
        StageRun stage = row.grid.stage;
        return stage.isCompleted()
                && (stage.isFrontier() || stage.hasActiveReader())
                && stage.job.policy.makesCopies();
    }

    private static int countSpareShards(GridRow row) {
        return row.files.stream()
                .filter(Partition::isCurrent)
                .mapToInt(file -> Objects.requireNonNull(file.codeword).countSpareShards())
                .min()
                .orElse(Integer.MAX_VALUE);
    }
}
