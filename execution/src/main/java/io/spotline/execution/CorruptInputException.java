package io.spotline.execution;

import java.io.IOException;

/** The cause of a transient task failure: a block of an input segment fails verification. */
public final class CorruptInputException extends IOException {
    private static final long serialVersionUID = 1L;

    private final int segmentIndex;

    public CorruptInputException(int inputIndex, int segmentIndex, IOException cause) {
        super(
                "Segment %d of input %d is corrupt: %s"
                        .formatted(segmentIndex, inputIndex, cause.getMessage()),
                cause);
        this.segmentIndex = segmentIndex;
    }

    /** Returns an index into {@link TaskEnvironment#getInputSegments}. */
    public int getSegmentIndex() {
        return segmentIndex;
    }
}
