package io.spotline.scheduler.state;

/**
 * Where a worker is in the fleet's grid.
 *
 * @param relayRowIndex the row that receives its shards
 * @param columnFraction the start of its column, as a fraction of the key space
 */
public record GridPosition(int relayRowIndex, int columnIndex, double columnFraction) {
    static final GridPosition NONE = new GridPosition(0, 0, 0);
}
