package io.spotline.testbed.simulation;

import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.RunBoundaries;

/**
 * How workers can share a stage's tasks.
 *
 * @param itemCount the keys, records or batches of each task; an attempt cannot release part of one
 * @param costSpread the time per item varies along a task within this fraction of its mean
 */
public record DivisionProfile(
        DivisionKind kind, int itemCount, double costSpread, RunBoundaries runBoundaries) {
    public static final DivisionProfile NONE = createDefault(DivisionKind.DIVISION_KIND_NONE);

    /** Reading an input without running a function on it. */
    static final double SCAN_CPU_SECONDS_PER_BYTE = 1e-9;

    /** Writing an extract or a piece, or reading a piece. */
    static final double CODEC_CPU_SECONDS_PER_BYTE = 2.5e-9;

    /** Creates a profile whose divided tasks have heads. */
    DivisionProfile(DivisionKind kind, int itemCount, double costSpread) {
        this(kind, itemCount, costSpread, RunBoundaries.RUN_BOUNDARIES_NONE);
    }

    /** {@code boundaries} has an effect only in a divisible stage that shuffles. */
    DivisionProfile withRuns(RunBoundaries boundaries) {
        return new DivisionProfile(kind, itemCount, costSpread, boundaries);
    }

    /** Returns tasks of many small items with nearly equal cost. */
    static DivisionProfile createDefault(DivisionKind kind) {
        return new DivisionProfile(kind, 10_000, 0.05);
    }

    boolean isDivisible() {
        return kind != DivisionKind.DIVISION_KIND_NONE;
    }

    boolean isKeyed() {
        return kind == DivisionKind.DIVISION_KIND_BY_KEY;
    }
}
