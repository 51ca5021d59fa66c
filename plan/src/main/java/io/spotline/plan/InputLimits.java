package io.spotline.plan;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;

/** Raises the size limits of stage inputs in proportion to the size of a job's sources. */
public final class InputLimits {
    // Partitioning a table moves about twice the lookup's input, which pays for a broadcast to
    // 1,000 workers. See journal/large-lookups.md.
    private static final int SOURCE_BYTES_PER_TABLE_BYTE = 500;
    private static final long MAX_TABLE_BYTES = 4L << 30;

    // A join filter that drops nothing then costs little. See journal/join-plans.md.
    private static final int SOURCE_BYTES_PER_FILTER_INPUT_BYTE = 32;
    // Bounds a join filter to about 21 MiB.
    private static final long MAX_FILTER_INPUT_BYTES = 128 << 20;

    private InputLimits() {}

    /**
     * Call once the sources of {@code graph} have their tasks. A join filter's limit affects the
     * bytes of partitions, so the result depends on nothing but {@code graph}.
     */
    public static void scaleLimits(StageGraph.Builder graph) {
        double sourceBytes =
                graph.getStagesList().stream()
                        .filter(stage -> !ConditionalStages.isConditional(stage))
                        .mapToDouble(
                                stage -> (double) SourceTasks.sumEstimatedBytes(stage.getSource()))
                        .sum();
        long tableBytes =
                graph.getHasDefaultBroadcastLimit()
                        ? Math.min(
                                roundUpToPowerOfTwo(
                                        (long) sourceBytes / SOURCE_BYTES_PER_TABLE_BYTE),
                                MAX_TABLE_BYTES)
                        : 0;
        long filterInputBytes =
                Math.min(
                        roundUpToPowerOfTwo(
                                (long) sourceBytes / SOURCE_BYTES_PER_FILTER_INPUT_BYTE),
                        MAX_FILTER_INPUT_BYTES);
        for (Stage.Builder stage : graph.getStagesBuilderList()) {
            for (StageInput.Builder input : stage.getInputsBuilderList()) {
                if (input.hasBroadcastLimitBytes()) {
                    long limitBytes =
                            input.getKind() == InputKind.INPUT_KIND_SHUFFLE
                                    ? filterInputBytes
                                    : tableBytes;
                    input.setBroadcastLimitBytes(
                            Math.max(input.getBroadcastLimitBytes(), limitBytes));
                }
            }
        }
    }

    /** A stage is reused only with equal limits, so a small change of a source must keep them. */
    private static long roundUpToPowerOfTwo(long bytes) {
        return bytes <= 1 ? bytes : Long.highestOneBit(bytes - 1) << 1;
    }
}
