package io.spotline.worker.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the processes that this JVM or its predecessors have started. An orphan is no descendant
 * any more, but it keeps its process group and the environment variable that the supervisor sets.
 */
final class ChildProcesses {
    private static final String MARKER_VARIABLE = "SPOTLINE_SUPERVISOR_PID";
    // Among the fields of /proc/<pid>/stat that follow the command name.
    private static final int PROCESS_GROUP_INDEX = 2;

    private ChildProcesses() {}

    static List<ProcessHandle> listProcesses() {
        ProcessHandle jvm = ProcessHandle.current();
        String processGroup = readProcessGroup(jvm);
        Stream<ProcessHandle> markedProcesses =
                ProcessHandle.allProcesses()
                        .filter(process -> !process.equals(jvm))
                        .filter(process -> readProcessGroup(process).equals(processGroup))
                        .filter(ChildProcesses::hasMarker);
        return Stream.concat(jvm.descendants(), markedProcesses).distinct().toList();
    }

    private static boolean hasMarker(ProcessHandle process) {
        return List.of(readProcessFile(process, "environ").split("\0", -1))
                .contains(MARKER_VARIABLE + "=" + System.getenv(MARKER_VARIABLE));
    }

    private static String readProcessGroup(ProcessHandle process) {
        String status = readProcessFile(process, "stat");
        return status.isEmpty()
                ? ""
                : status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[PROCESS_GROUP_INDEX];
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
