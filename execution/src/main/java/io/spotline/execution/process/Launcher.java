package io.spotline.execution.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Spawns the shell that leads a program's session. The program is its child, because a leader can
 * call neither {@code setsid()} nor {@code setpgrp()}. That child writes its pid as the first line
 * of stdout, and executes the program after the first line of stdin.
 */
final class Launcher {
    /** The shell's {@code $0}. */
    static final String NAME = "spotline-launcher";

    // The traps let the shell outlive a `kill 0`, and report the program's status. Unlike an
    // ignored signal, a trap is not inherited.
    private static final String SCRIPT =
            """
            for spotline_fd in /proc/self/fd/*; do
              spotline_fd=${spotline_fd##*/}
              ((spotline_fd < 3)) || exec {spotline_fd}>&-
            done
            cd -- "$1" || exit
            unset OLDPWD
            shift
            trap : HUP INT QUIT ABRT USR1 USR2 PIPE ALRM TERM
            exec 3>&2 2>/dev/null
            (exec 2>&3 3>&-; echo "$BASHPID"; read -r spotline_line && exec -- "$@")
            exit
            """;

    private static final int POSIX_SPAWN_SETSIGMASK = 0x08;
    private static final int POSIX_SPAWN_SETSID = 0x80;

    /** Exceeds the sizes of posix_spawnattr_t and posix_spawn_file_actions_t. */
    private static final int STRUCTURE_BYTES = 1024;

    private Launcher() {}

    /** Returns the shell's pid. {@code descriptors} become its stdin, stdout and stderr. */
    static int spawnShell(
            List<String> arguments,
            Map<String, String> environment,
            Path workingDirectory,
            int... descriptors)
            throws IOException {
        // With -p, Bash reads no BASH_ENV and passes exported functions on. Dash would drop those.
        List<String> shellArguments =
                new ArrayList<>(List.of("bash", "--norc", "-p", "-c", SCRIPT, NAME));
        shellArguments.add(workingDirectory.toAbsolutePath().toString());
        shellArguments.addAll(arguments);
        List<byte[]> assignments = new ArrayList<>();
        for (Map.Entry<String, String> variable : environment.entrySet()) {
            assignments.add(encodeAssignment(variable.getKey() + "=" + variable.getValue()));
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment argumentVector =
                    allocateStrings(
                            arena,
                            shellArguments.stream().map(text -> text.getBytes(UTF_8)).toList());
            MemorySegment pid = arena.allocate(JAVA_INT);
            long attributes = arena.allocate(STRUCTURE_BYTES, Long.BYTES).address();
            long actions = arena.allocate(STRUCTURE_BYTES, Long.BYTES).address();
            // The initial signal mask of the attributes is empty.
            Libc.POSIX_SPAWNATTR_INIT.callChecked(attributes);
            Libc.POSIX_SPAWNATTR_SETFLAGS.callChecked(
                    attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
            Libc.POSIX_SPAWN_FILE_ACTIONS_INIT.callChecked(actions);
            try {
                for (int index = 0; index < descriptors.length; index++) {
                    Libc.POSIX_SPAWN_FILE_ACTIONS_ADDDUP2.callChecked(
                            actions, descriptors[index], index);
                }
                Libc.POSIX_SPAWNP.callChecked(
                        pid.address(),
                        argumentVector.get(JAVA_LONG, 0),
                        actions,
                        attributes,
                        argumentVector.address(),
                        allocateStrings(arena, assignments).address());
            } finally {
                Libc.POSIX_SPAWN_FILE_ACTIONS_DESTROY.callFunction(actions);
            }
            return pid.get(JAVA_INT, 0);
        }
    }

    /** An inherited variable that is not UTF-8 keeps its bytes. */
    private static byte[] encodeAssignment(String assignment) throws IOException {
        if (assignment.contains("\uFFFD")) {
            try (InputStream input = new FileInputStream("/proc/self/environ")) {
                for (String text : new String(input.readAllBytes(), ISO_8859_1).split("\0", -1)) {
                    byte[] bytes = text.getBytes(ISO_8859_1);
                    if (new String(bytes, UTF_8).equals(assignment)) {
                        return bytes;
                    }
                }
            }
        }
        return assignment.getBytes(UTF_8);
    }

    /** Returns a null-terminated array of C strings. */
    private static MemorySegment allocateStrings(Arena arena, List<byte[]> strings)
            throws IOException {
        MemorySegment vector = arena.allocate(JAVA_LONG, strings.size() + 1);
        for (int index = 0; index < strings.size(); index++) {
            byte[] bytes = strings.get(index);
            if (new String(bytes, ISO_8859_1).contains("\0")) {
                throw new IOException("an argument or a variable contains a null character");
            }
            MemorySegment string = arena.allocate(bytes.length + 1L);
            vector.setAtIndex(
                    JAVA_LONG, index, string.copyFrom(MemorySegment.ofArray(bytes)).address());
        }
        return vector;
    }
}
