package io.spotline.cli.option;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.display.JobFormats;
import io.spotline.cli.display.ProgressDisplay;
import io.spotline.cli.error.ExitCode;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Follows a job until it ends. */
public final class WaitOptions {
    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "Stops waiting for the job after this long. Default: no limit.")
    private @Nullable Duration timeout;

    @Option(names = "--quiet", description = "Shows no progress.")
    private boolean isQuiet;

    public @Nullable Duration getTimeout() {
        return timeout;
    }

    /** Shows progress and any failure on standard error, and returns the last report. */
    public JobReport awaitJob(ApiClient client, String jobId)
            throws IOException, InterruptedException {
        return awaitJob(client, jobId, _ -> {});
    }

    /** Also passes each report to {@code listener}, the last one included. */
    @SuppressWarnings("SystemConsoleNull") // JDK 25 again returns null without a terminal.
    public JobReport awaitJob(ApiClient client, String jobId, ApiClient.ReportListener listener)
            throws IOException, InterruptedException {
        Console console = System.console();
        boolean isTerminal =
                console != null && console.isTerminal() && !"dumb".equals(System.getenv("TERM"));
        PrintWriter writer =
                isQuiet
                        ? new PrintWriter(Writer.nullWriter())
                        : new PrintWriter(System.err, false, System.err.charset());
        JobReport report;
        try (ProgressDisplay display = new ProgressDisplay(writer, isTerminal)) {
            report =
                    client.awaitJob(
                            jobId,
                            timeout,
                            current -> {
                                display.showReport(current);
                                listener.handleReport(current);
                            });
        }
        System.err.print(JobFormats.formatFailure(report));
        if (getExitCode(report) == ExitCode.TIMEOUT) {
            System.err.println("spotline: --timeout expired; the job is " + report.getState());
        }
        return report;
    }

    /** Returns the exit code for a result of {@link #awaitJob}. */
    public static ExitCode getExitCode(JobReport report) {
        if (report.getState().equals(JobStates.COMPLETED)
                && report.getBranchCounts().getFailedCount() > 0) {
            return ExitCode.FAILED_BRANCHES;
        }
        return JobStates.isTerminal(report.getState())
                ? ExitCode.getForJobState(report.getState())
                : ExitCode.TIMEOUT;
    }
}
