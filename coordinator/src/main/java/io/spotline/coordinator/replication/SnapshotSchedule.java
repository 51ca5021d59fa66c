package io.spotline.coordinator.replication;

/**
 * Postpones the snapshots of a large state, during which a member applies no entry. Ratis asks for
 * one after a fixed number of entries, and then again after each further entry.
 */
final class SnapshotSchedule {
    /** A smaller snapshot takes under 0.1 s, and is never postponed. */
    private static final long MIN_LARGE_SNAPSHOT_BYTES = 8 << 20;

    /** Applying an entry after a restart takes about as long as this many bytes of a snapshot. */
    private static final int ENTRY_OVERHEAD_BYTES = 2048;

    private long snapshotBytes;
    private long logBytes;

    void recordEntry(int byteCount) {
        logBytes += byteCount + ENTRY_OVERHEAD_BYTES;
    }

    void recordSnapshot(long byteCount) {
        snapshotBytes = byteCount;
        logBytes = 0;
    }

    /** The snapshots then write at most twice the bytes of the log. */
    boolean isSnapshotDue() {
        return snapshotBytes < MIN_LARGE_SNAPSHOT_BYTES || 2 * logBytes >= snapshotBytes;
    }
}
