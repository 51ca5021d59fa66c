package io.spotline.protocol;

/** The values of {@code JobReport.state}. */
public final class JobStates {
    public static final String RUNNING = "running";
    public static final String STALLED = "stalled";
    public static final String COMMITTING = "committing";
    public static final String COMPLETED = "completed";
    public static final String FAILED = "failed";
    public static final String CANCELLED = "cancelled";

    private JobStates() {}

    public static boolean isTerminal(String state) {
        return state.equals(COMPLETED) || state.equals(FAILED) || state.equals(CANCELLED);
    }
}
