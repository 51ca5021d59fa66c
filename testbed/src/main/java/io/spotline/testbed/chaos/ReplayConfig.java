package io.spotline.testbed.chaos;

/**
 * The part of a trace that one driver replays.
 *
 * @param timeScale divides every time and duration of the trace
 * @param firstSlot the lowest worker slot of this driver
 * @param slotCount the number of consecutive slots; rows of other slots are skipped
 * @param setsPrices whether this driver replays the price rows; one driver per cluster does
 */
public record ReplayConfig(double timeScale, int firstSlot, int slotCount, boolean setsPrices) {
    public ReplayConfig {
        if (!Double.isFinite(timeScale) || timeScale <= 0) {
            throw new IllegalArgumentException("timeScale=" + timeScale + " must be positive");
        }
        if (firstSlot < 0 || slotCount < 0) {
            throw new IllegalArgumentException(
                    "firstSlot=%d and slotCount=%d must not be negative"
                            .formatted(firstSlot, slotCount));
        }
    }

    boolean containsSlot(int slot) {
        return slot >= firstSlot && slot - firstSlot < slotCount;
    }
}
