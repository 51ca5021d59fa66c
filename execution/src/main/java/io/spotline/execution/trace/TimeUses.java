package io.spotline.execution.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the files whose modification time a command can have used. Nearly all programs get the
 * times of the files that they read, and new workers have other times. So a time counts only if a
 * program examines the file without reading it, as find, make and test do. A shell examines each
 * executable too, so an executed file's time does not count.
 */
final class TimeUses {
    private static final String GROUP_LABEL = "\nTgid:\t";

    /** The accesses of a process since it has executed its program. */
    private static final class Program {
        final Set<Path> examinedFiles = new HashSet<>();
        final Set<Path> readFiles = new HashSet<>();

        void addUnreadFiles(Set<Path> files) {
            examinedFiles.stream().filter(file -> !readFiles.contains(file)).forEach(files::add);
        }
    }

    private final Map<Integer, Program> programsByThreadId = new HashMap<>();
    private final Map<Integer, Program> programsByProcessId = new HashMap<>();
    private final Set<Path> unreadFiles = new HashSet<>();
    private final Set<Path> executedFiles = new HashSet<>();

    void addExamination(int threadId, Path file) throws IOException {
        getProgram(threadId).examinedFiles.add(file);
    }

    void addRead(int threadId, Path file) throws IOException {
        getProgram(threadId).readFiles.add(file);
    }

    void addExecution(Path file) {
        executedFiles.add(file);
    }

    /** Call when the thread has exited or has executed another program. */
    void endThread(int threadId) {
        programsByThreadId.remove(threadId);
        Program program = programsByProcessId.remove(threadId);
        if (program != null) {
            program.addUnreadFiles(unreadFiles);
        }
    }

    Set<Path> listFiles() {
        Set<Path> files = new HashSet<>(unreadFiles);
        programsByProcessId.values().forEach(program -> program.addUnreadFiles(files));
        files.removeAll(executedFiles);
        return files;
    }

    private Program getProgram(int threadId) throws IOException {
        Program program = programsByThreadId.get(threadId);
        if (program == null) {
            String status = Files.readString(Path.of("/proc/" + threadId, "status"), ISO_8859_1);
            int index = status.indexOf(GROUP_LABEL) + GROUP_LABEL.length();
            int processId = Integer.parseInt(status, index, status.indexOf('\n', index), 10);
            program = programsByProcessId.computeIfAbsent(processId, _ -> new Program());
            programsByThreadId.put(threadId, program);
        }
        return program;
    }
}
