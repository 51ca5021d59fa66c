package io.spotline.worker.process;

import io.spotline.protocol.message.ActiveAttempt;
import io.spotline.protocol.message.ProcessCrash;
import io.spotline.protocol.message.ProcessRecord;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Derives the cause and the suspects of a JVM's end from what it left behind. */
final class CrashAnalysis {
    private static final int SIGNAL_STATUS_BASE = 128;
    private static final int SIGKILL_STATUS = SIGNAL_STATUS_BASE + 9;

    private CrashAnalysis() {}

    /** {@code errorReport} is the content of HotSpot's {@code -XX:ErrorFile}, or empty. */
    static ProcessCrash describeCrash(ProcessRecord record, int exitStatus, String errorReport) {
        Optional<String> threadName =
                findText(errorReport, "^Current thread .*?JavaThread \"([^\"]+)\"");
        List<ActiveAttempt> crashedAttempts =
                record.getAttemptsList().stream()
                        .filter(attempt -> threadName.equals(Optional.of(attempt.getThreadName())))
                        .toList();
        ProcessCrash.Builder crash =
                ProcessCrash.newBuilder()
                        .setPreviousWorkerId(record.getWorkerId())
                        .setIsKilled(
                                !record.hasRestartCause()
                                        && !record.getHasCalledExit()
                                        && errorReport.isEmpty()
                                        && exitStatus > SIGNAL_STATUS_BASE)
                        .setCause(describeCause(record, exitStatus, errorReport));
        if (crashedAttempts.isEmpty() && record.getLoadedJobIdsCount() > 1) {
            // A job without a running task has initializers, threads and static fields too.
            return crash.addAllSuspectJobIds(record.getLoadedJobIdsList()).build();
        }
        (crashedAttempts.isEmpty() ? record.getAttemptsList() : crashedAttempts)
                .forEach(attempt -> crash.addSuspects(attempt.getTask()));
        return crash.build();
    }

    private static String describeCause(ProcessRecord record, int exitStatus, String errorReport) {
        if (record.hasRestartCause()) {
            return record.getRestartCause();
        } else if (record.getHasCalledExit()) {
            return "System.exit(" + exitStatus + ")";
        } else if (!errorReport.isEmpty()) {
            return findText(errorReport, "^# +(SIG[A-Z]+) \\(").orElse("a fatal error of the JVM")
                    + findText(errorReport, "^# Problematic frame:\\n# \\w +(.+)")
                            .map(frame -> " in " + frame.strip())
                            .orElse("");
        } else if (exitStatus == SIGKILL_STATUS) {
            return "signal 9 (SIGKILL), which the kernel sends when memory is exhausted";
        }
        return exitStatus > SIGNAL_STATUS_BASE
                ? "signal " + (exitStatus - SIGNAL_STATUS_BASE)
                : "exit status " + exitStatus;
    }

    private static Optional<String> findText(String errorReport, String regex) {
        return Pattern.compile(regex, Pattern.MULTILINE)
                .matcher(errorReport)
                .results()
                .findFirst()
                .map(match -> match.group(1));
    }
}
