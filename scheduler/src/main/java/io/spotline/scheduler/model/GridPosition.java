package io.spotline.scheduler.model;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.PositionRange;

/**
 * Where a worker is in the fleet's grid.
 *
 * @param relayRowIndex the row that receives its shards
 * @param columnFraction the start of its column, as a fraction of the key space
 */
public record GridPosition(int relayRowIndex, int columnIndex, double columnFraction) {
    public static final GridPosition NONE = new GridPosition(0, 0, 0);

    /**
     * Returns the columns between this column's middle and that of {@code keys}: at most 0.5 within
     * it.
     */
    public double measureDistance(PositionRange keys, StageGrid grid) {
        double keyFraction = (keys.getFirst() + keys.getEnd()) / 2.0 / Positions.KEY_POSITION_COUNT;
        return Math.abs((keyFraction - columnFraction) * grid.columnCount - 0.5);
    }
}
