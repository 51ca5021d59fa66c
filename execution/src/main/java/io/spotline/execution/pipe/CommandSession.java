package io.spotline.execution.pipe;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.spotline.execution.process.ChildProcess;
import io.spotline.execution.process.ProcessTracer;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The session and process group of one command. Its {@code kill 0} does not reach the worker, and a
 * notice to the worker's process group does not reach it. A watchdog process kills the session at
 * the end of its stdin, so that the command also ends if the JVM is killed. A traced command ends
 * with its tracer, so it gets a watchdog only to be killed. Thread-safe.
 */
public final class CommandSession {
    private static final String MARKER_VARIABLE = "SPOTLINE_COMMAND";

    /** Is in the environment of commands, by which the worker finds their orphans. */
    public static final String MARKER_ASSIGNMENT = MARKER_VARIABLE + "=1";

    /** The watchdog's {@code $0}, which ends its command line. */
    public static final String WATCHDOG_NAME = "spotline-watchdog";

    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(5);

    // Indexes of the fields of /proc/PID/stat after the program's name.
    private static final int STATE_INDEX = 0;
    private static final int SESSION_INDEX = 3;
    private static final int USER_TICKS_INDEX = 11;
    private static final int SYSTEM_TICKS_INDEX = 12;

    // The loop finds the sessions' other process groups, such as that of `timeout`.
    private static final String WATCHDOG_SCRIPT =
            """
            read -r leader_pid program_pid || exit 0
            read -r end_of_input
            kill -s KILL -- "-$leader_pid"
            set -- $(grep -slE "\\) . [0-9]+ [0-9]+ ($leader_pid|$program_pid) " /proc/[0-9]*/stat)
            for path; do
              path=${path%/stat}
              kill -s KILL "${path#/proc/}"
            done
            """;

    /** A wait with a timeout. */
    interface TimedWait {
        boolean waitOnce() throws InterruptedException;
    }

    private final Path workingDirectory;
    private volatile List<Integer> sessionIds = List.of();
    private @Nullable Process watchdog;
    private boolean isEnded;

    /** The worker attributes a process to its job by {@code workingDirectory}. */
    CommandSession(Path workingDirectory) {
        this.workingDirectory = workingDirectory;
    }

    /** Call once. The program starts only after a tracer or the watchdog knows it. */
    synchronized ChildProcess startProcess(
            List<String> arguments, Map<String, String> environment, @Nullable ProcessTracer tracer)
            throws IOException {
        Map<String, String> markedEnvironment = new HashMap<>(environment);
        markedEnvironment.put(MARKER_VARIABLE, "1");
        ChildProcess process =
                new ChildProcess(arguments, markedEnvironment, workingDirectory, tracer);
        try {
            sessionIds = process.listSessionIds();
            if (!process.isTraced()) {
                startWatchdog(workingDirectory);
            }
            process.executeProgram();
            return process;
        } catch (IOException | RuntimeException exception) {
            process.close();
            releaseSession();
            throw exception;
        }
    }

    private Process startWatchdog(Path directory) throws IOException {
        ProcessBuilder builder =
                new ProcessBuilder("setsid", "sh", "-c", WATCHDOG_SCRIPT, WATCHDOG_NAME)
                        .directory(directory.toFile())
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().put(MARKER_VARIABLE, "1");
        watchdog = builder.start();
        OutputStream input = watchdog.getOutputStream();
        input.write((sessionIds.getFirst() + " " + sessionIds.getLast() + "\n").getBytes(US_ASCII));
        input.flush();
        return watchdog;
    }

    /** A tick is 10 ms of CPU time. */
    record ProcessStatus(String name, int sessionId, boolean hasExited, long cpuTicks) {}

    /**
     * Returns the session's running processes. Omits {@code sleep}, which a killed timer leaves and
     * which writes no file.
     */
    List<ProcessStatus> listProcesses() {
        List<ProcessStatus> processes = new ArrayList<>();
        Set<String> visitedPids = new HashSet<>();
        // A listed process that has exited can have started a child that is not listed.
        boolean mayBeIncomplete = true;
        while (mayBeIncomplete && processes.isEmpty()) {
            mayBeIncomplete = false;
            for (String pid : Objects.requireNonNull(new File("/proc").list())) {
                if (!Character.isDigit(pid.charAt(0)) || !visitedPids.add(pid)) {
                    continue;
                }
                ProcessStatus status = readStatus(pid);
                if (status != null && !sessionIds.contains(status.sessionId)) {
                    continue;
                }
                if (status == null || status.hasExited || status.name.equals("sleep")) {
                    mayBeIncomplete = true;
                } else {
                    processes.add(status);
                }
            }
        }
        return processes;
    }

    /** Returns null if the process no longer exists. */
    private static @Nullable ProcessStatus readStatus(String pid) {
        String status;
        try (InputStream input = new FileInputStream("/proc/" + pid + "/stat")) {
            status = new String(input.readAllBytes(), ISO_8859_1);
        } catch (IOException _) {
            return null;
        }
        int nameEndIndex = status.lastIndexOf(')');
        String[] fields =
                status.substring(nameEndIndex + 1).strip().split(" ", SYSTEM_TICKS_INDEX + 2);
        // A process that is being reaped has the session -1.
        if (fields.length <= SYSTEM_TICKS_INDEX || fields[SESSION_INDEX].equals("-1")) {
            return null;
        }
        return new ProcessStatus(
                status.substring(status.indexOf('(') + 1, nameEndIndex),
                Integer.parseInt(fields[SESSION_INDEX]),
                fields[STATE_INDEX].equals("Z"),
                Long.parseLong(fields[USER_TICKS_INDEX])
                        + Long.parseLong(fields[SYSTEM_TICKS_INDEX]));
    }

    /** Ends the watchdog, and leaves the session's processes running. */
    synchronized void releaseSession() {
        isEnded = true;
        if (watchdog != null) {
            // Process.destroyForcibly would also close the stdin, which the watchdog acts on.
            watchdog.toHandle().destroyForcibly();
        }
    }

    /** Kills the session's processes, unless it has been released. */
    synchronized void killSession() {
        if (isEnded) {
            return;
        }
        isEnded = true;
        try {
            // The command may have deleted its working directory.
            Process killer = watchdog == null ? startWatchdog(Path.of("/")) : watchdog;
            killer.getOutputStream().close();
            waitDespiteInterrupt(() -> killer.waitFor(KILL_TIMEOUT));
        } catch (IOException _) {
            // No watchdog runs. The worker kills the orphans at the job's end.
        }
    }

    /** Also waits on a thread that was interrupted before the call, as in a cancelled task. */
    static void waitDespiteInterrupt(TimedWait wait) {
        boolean wasInterrupted = Thread.interrupted();
        try {
            wait.waitOnce();
        } catch (InterruptedException _) {
            wasInterrupted = true;
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
