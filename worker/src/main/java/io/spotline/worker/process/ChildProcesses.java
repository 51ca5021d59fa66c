package io.spotline.worker.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.spotline.execution.pipe.CommandSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the processes that this JVM or its predecessors have started. An orphan is no descendant
 * any more, but it keeps the environment variable that the supervisor sets, and either the JVM's
 * session or the variable of a command. Its process group can be another, as under {@code timeout}.
 */
final class ChildProcesses {
    static final String PLANNER_VARIABLE = "SPOTLINE_PLANNER";
    private static final String MARKER_VARIABLE = "SPOTLINE_SUPERVISOR_PID";
    private static final long MILLIS_PER_TICK = 10;

    // Among the fields of /proc/<pid>/stat that follow the command name.
    private static final int[] SESSION_INDEXES = {3};
    // The user and system time of the process, and those of its ended children.
    private static final int[] CPU_TIME_INDEXES = {11, 12, 13, 14};

    private ChildProcesses() {}

    /** Omits this JVM's planners and their descendants, but not the orphans that they leave. */
    static List<ProcessHandle> listProcesses() {
        ProcessHandle jvm = ProcessHandle.current();
        long sessionId = sumStatusFields(jvm, SESSION_INDEXES);
        Stream<ProcessHandle> markedProcesses =
                ProcessHandle.allProcesses()
                        .filter(process -> !process.equals(jvm))
                        .filter(process -> isMarked(process, sessionId));
        Set<ProcessHandle> descendants = jvm.descendants().collect(Collectors.toSet());
        return Stream.concat(descendants.stream(), markedProcesses)
                .distinct()
                .filter(
                        process ->
                                !(descendants.contains(process)
                                        && listVariables(process)
                                                .contains(PLANNER_VARIABLE + "=1")))
                .toList();
    }

    static Duration measureCpuTime(ProcessHandle process) {
        return Duration.ofMillis(MILLIS_PER_TICK * sumStatusFields(process, CPU_TIME_INDEXES));
    }

    static Optional<Path> findWorkingDirectory(ProcessHandle process) {
        try {
            return Optional.of(Files.readSymbolicLink(Path.of("/proc/" + process.pid(), "cwd")));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static boolean isMarked(ProcessHandle process, long sessionId) {
        List<String> variables = listVariables(process);
        return variables.contains(MARKER_VARIABLE + "=" + System.getenv(MARKER_VARIABLE))
                && (variables.contains(CommandSession.MARKER_ASSIGNMENT)
                        || sumStatusFields(process, SESSION_INDEXES) == sessionId);
    }

    private static List<String> listVariables(ProcessHandle process) {
        return List.of(readProcessFile(process, "environ").split("\0", -1));
    }

    /** Returns 0 if the process has ended. */
    private static long sumStatusFields(ProcessHandle process, int[] indexes) {
        String status = readProcessFile(process, "stat");
        if (status.isEmpty()) {
            return 0;
        }
        String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
        return IntStream.of(indexes).mapToLong(index -> Long.parseLong(fields[index])).sum();
    }

    /** Returns an empty string if the process has ended or belongs to another user. */
    private static String readProcessFile(ProcessHandle process, String name) {
        try {
            return Files.readString(Path.of("/proc/" + process.pid(), name), ISO_8859_1);
        } catch (IOException _) {
            return "";
        }
    }
}
