package io.spotline.scheduler.model;

/** The life cycle of a stage's checkpoint. */
public enum CheckpointState {
    NONE,
    /** Partitions are being uploaded. */
    PENDING,
    /** All partitions are uploaded, and the record is not yet committed. */
    PROPOSED,
    SAVED,
    RELEASED
}
