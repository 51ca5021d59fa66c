package io.spotline.coordinator.submission;

/** The limits on requests. docs/reference/limits.md states them. */
public final class SizeLimits {
    public static final int MAX_JAR_BYTES = 512 << 20;
    public static final int MAX_REQUEST_BYTES = 32 << 20;
    public static final int MAX_NAME_LENGTH = 256;
    static final int MAX_STAGE_COUNT = 20_000;

    /** The leader needs about 4 KB for each; see journal/branches.md. */
    static final int MAX_BRANCH_STAGE_COUNT = 2_000_000;

    static final int MAX_FAILED_BRANCH_COUNT = 10_000;
    static final int MAX_INPUT_FILE_COUNT = 250_000;

    /**
     * Of the splits that the leader unpacks at once: those of one branch, or of all other stages.
     */
    static final int MAX_SPLIT_COUNT = 2_000_000;

    /** The submission record, with the URI and about 70 further bytes for each input file. */
    public static final int MAX_PLAN_BYTES = 64 << 20;

    private SizeLimits() {}

    public static void checkLimit(String quantity, long value, long limit)
            throws RequestRefusedException {
        if (value > limit) {
            throw ErrorCode.LIMIT_EXCEEDED.createException(formatExcess(quantity, value, limit));
        }
    }

    static String formatExcess(String quantity, long value, long limit) {
        return "%s is %d, which exceeds the limit of %d".formatted(quantity, value, limit);
    }
}
