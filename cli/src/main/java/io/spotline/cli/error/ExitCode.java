package io.spotline.cli.error;

import io.spotline.protocol.JobStates;

/** The exit codes of {@code spotline}. Scripts depend on the numbers. */
public enum ExitCode {
    SUCCESS(0, "Success."),
    JOB_FAILED(1, "The job failed."),
    USAGE(2, "An option, or a file that an option names, is invalid."),
    REFUSED(3, "The request was refused: bad jar, missing input, existing output, unknown job."),
    CANCELLED(4, "The job was cancelled."),
    UNAVAILABLE(5, "No coordinator leads, or the store is unreachable. Jobs may still be running."),
    TIMEOUT(6, "--timeout expired."),
    WRONG_OUTPUT(7, "The demo's output does not have the expected digests."),
    ERROR(8, "Any other error."),
    UNAUTHORIZED(9, "The credentials were rejected."),
    FAILED_BRANCHES(10, "The job published its output without some failed branches.");

    private final int number;
    private final String description;

    ExitCode(int number, String description) {
        this.number = number;
        this.description = description;
    }

    /** Returns {@link #SUCCESS} unless {@code jobState} is failed or cancelled. */
    public static ExitCode getForJobState(String jobState) {
        return switch (jobState) {
            case JobStates.FAILED -> JOB_FAILED;
            case JobStates.CANCELLED -> CANCELLED;
            default -> SUCCESS;
        };
    }

    public int getNumber() {
        return number;
    }

    public String getDescription() {
        return description;
    }
}
