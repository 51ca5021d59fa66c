package io.spotline.scheduler.model;

/** The checkpoint of one stage. Its objects are in {@link Partition#objectId}. */
public final class StageCheckpoint {
    public CheckpointState state = CheckpointState.NONE;

    /** Stays set after the release. */
    public boolean wasSaved;

    public long uploadedBytes;

    /** The number of partitions in {@link #uploadedBytes}. */
    public int uploadedCount;

    /** Whether a leader has started the upload of a {@link Partition#storeCopyId store copy}. */
    public boolean hasStoreCopies;

    /** The number of restores in flight. */
    public int restoreCount;

    /** The number of an earlier leader's store copies that this one has yet to adopt. */
    public int inheritedCopyCount;
}
