package io.spotline.cli.error;

import java.io.IOException;

/** Ends a command with a message and an exit code, and without a stack trace. */
public final class CommandException extends IOException {
    private static final long serialVersionUID = 1;

    private final ExitCode exitCode;

    public CommandException(ExitCode exitCode, String message) {
        super(message);
        this.exitCode = exitCode;
    }

    public CommandException(ExitCode exitCode, Exception cause) {
        super(cause.getMessage(), cause);
        this.exitCode = exitCode;
    }

    public ExitCode getExitCode() {
        return exitCode;
    }

    public boolean isRefusal() {
        return exitCode == ExitCode.REFUSED || exitCode == ExitCode.UNAUTHORIZED;
    }

    /** Refuses what the coordinators would refuse, without sending it. */
    public static void checkLimit(String quantity, long value, long limit) throws CommandException {
        if (value > limit) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "%s is %d, which exceeds the limit of %d".formatted(quantity, value, limit));
        }
    }
}
