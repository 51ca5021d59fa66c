package io.spotline.plan;

import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageLayout;
import io.spotline.protocol.message.TaskSpec;

/** Positions within a task; see {@link io.spotline.protocol.message.DivisionKind}. */
public final class Positions {
    /** The end of the last range of every task. */
    public static final long END = Long.MAX_VALUE;

    public static final PositionRange WHOLE_TASK = createRange(0, END);

    private static final int KEY_POSITION_BITS = 32;

    /** The positions of keys are below this. */
    public static final long KEY_POSITION_COUNT = 1L << KEY_POSITION_BITS;

    /** Why a stage runs undivided after the input digests of two ranges have differed. */
    public static final String INPUT_MISMATCH_REASON =
            "two attempts of a task produced different records, or the same ones in another order";

    /** The pieces of a task, or those of a stage on one worker, get this part of a disk budget. */
    public static final int PIECE_DISK_BUDGET_DIVISOR = 4;

    private Positions() {}

    public static PositionRange createRange(long first, long end) {
        return PositionRange.newBuilder().setFirst(first).setEnd(end).build();
    }

    /** Returns the positions of the file that the head of {@code spec} writes. */
    public static PositionRange getOutputRange(TaskSpec spec) {
        return spec.hasRunRange() ? spec.getRunRange() : WHOLE_TASK;
    }

    /** Returns the positions that {@code spec} leases. */
    public static PositionRange getLeasedRange(TaskSpec spec) {
        return spec.hasRange() ? spec.getRange() : getOutputRange(spec);
    }

    /** Returns whether the attempt of {@code spec} appends the pieces of the later positions. */
    public static boolean isHead(TaskSpec spec) {
        return !spec.getPublishesRuns()
                && getLeasedRange(spec).getFirst() == getOutputRange(spec).getFirst();
    }

    /** Returns the power of two at whose multiples the ranges of a task meet. */
    public static long getStep(StageLayout layout) {
        return Math.max(1, layout.getRunStep());
    }

    /**
     * Returns the next multiple of {@code step} from {@code position}, or {@code maxEnd} if less.
     */
    public static long roundUpEnd(long position, long step, long maxEnd) {
        return position >= maxEnd ? maxEnd : Math.min(maxEnd, Math.ceilDiv(position, step) * step);
    }

    /** Returns the position of a key: the high bits of its hash, which also give its bucket. */
    public static long computeKeyPosition(long hash) {
        return (hash ^ Long.MIN_VALUE) >>> (Long.SIZE - KEY_POSITION_BITS);
    }

    /** Returns the key positions of the buckets in {@code input}. */
    public static PositionRange computeKeyRange(InputRange input) {
        long width = KEY_POSITION_COUNT / input.getBucketCount();
        return createRange(width * input.getFirstBucket(), width * input.getEndBucket());
    }

    /** Returns whether a stage's reader, and not a later step, reads {@code input}. */
    public static boolean isMainInput(StageInput input) {
        return input.getKind() == InputKind.INPUT_KIND_NARROW
                || input.getKind() == InputKind.INPUT_KIND_SHUFFLE;
    }

    /** Returns whether an attempt of {@code stage} extracts the input of the ranges it releases. */
    public static boolean hasExtracts(Stage stage) {
        return stage.getDivision() == DivisionKind.DIVISION_KIND_BY_KEY
                || stage.getDivision() == DivisionKind.DIVISION_KIND_BY_OFFSET;
    }

    /** Returns the number of a range's extracts, which replace the first inputs of the stage. */
    public static int countExtractedInputs(Stage stage) {
        return (int) stage.getInputsList().stream().filter(Positions::isMainInput).count();
    }

    /** Returns {@code spec} with only the buckets that can hold the keys of its range. */
    public static TaskSpec restrictInputs(TaskSpec spec, Stage stage) {
        if (!spec.hasRange() || stage.getDivision() != DivisionKind.DIVISION_KIND_BY_KEY) {
            return spec;
        }
        TaskSpec.Builder restricted = spec.toBuilder();
        for (int index = 0; index < stage.getInputsCount(); index++) {
            if (stage.getInputs(index).getKind() == InputKind.INPUT_KIND_SHUFFLE) {
                restricted.setInputs(
                        index, restrictBuckets(spec.getInputs(index), spec.getRange()));
            }
        }
        return restricted.build();
    }

    /** Returns the part of {@code input} whose buckets can hold keys of {@code keyRange}. */
    public static InputRange restrictBuckets(InputRange input, PositionRange keyRange) {
        long width = KEY_POSITION_COUNT / input.getBucketCount();
        int endBucket =
                Math.clamp(
                        Math.ceilDiv(keyRange.getEnd(), width),
                        input.getFirstBucket(),
                        input.getEndBucket());
        return input.toBuilder()
                .setFirstBucket(
                        Math.clamp(keyRange.getFirst() / width, input.getFirstBucket(), endBucket))
                .setEndBucket(endBucket)
                .build();
    }
}
