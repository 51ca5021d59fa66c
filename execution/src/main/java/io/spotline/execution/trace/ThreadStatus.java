package io.spotline.execution.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A thread's status in /proc, which is readable also if it is not dumpable. The ids of a thread
 * that no longer exists are 0, and it handles every signal.
 */
final class ThreadStatus {
    /** The flags of a thread that has begun to exit, and of one that a signal is ending. */
    static final int PF_EXITING = 0x4;

    static final int PF_SIGNALED = 0x400;

    private static final Set<Integer> IGNORED_BY_DEFAULT =
            Set.of(Signals.SIGCHLD, Signals.SIGCONT, Signals.SIGURG, Signals.SIGWINCH);

    /** Among the fields of /proc/PID/stat after the program's name. */
    private static final int FLAGS_INDEX = 6;

    private final String text;

    ThreadStatus(int pid) {
        text = readFile(pid, "status");
    }

    /** Returns "" if the file cannot be read. */
    static String readFile(int pid, String name) {
        return readFile("/proc/" + pid + "/" + name);
    }

    private static String readFile(String path) {
        try (InputStream input = new FileInputStream(path)) {
            return new String(input.readAllBytes(), ISO_8859_1);
        } catch (IOException _) {
            return "";
        }
    }

    /** Returns the value of a line "name: value" that is not the first of {@code text}, or "0". */
    static String findField(String text, String name) {
        int lineIndex = text.indexOf("\n" + name + ":");
        return lineIndex < 0
                ? "0"
                : text.substring(lineIndex + name.length() + 2, text.indexOf('\n', lineIndex + 1))
                        .strip();
    }

    /** Returns whether the calling thread has {@code capability} in its effective set. */
    static boolean hasOwnCapability(int capability) {
        String mask = findField(readFile("/proc/thread-self/status"), "CapEff");
        return (Long.parseUnsignedLong(mask, 16) >>> capability & 1) != 0;
    }

    /** Is true also if the thread no longer exists. */
    static boolean hasFlag(int pid, int flag) {
        String text = readFile(pid, "stat");
        String[] fields = text.substring(text.lastIndexOf(')') + 1).strip().split(" ", -1);
        return fields.length <= FLAGS_INDEX || (Long.parseLong(fields[FLAGS_INDEX]) & flag) != 0;
    }

    /** For NSpid and NSpgid, returns one id per PID namespace, the outermost first. */
    List<Integer> listIds(String name) {
        return Stream.of(findField(text, name).split("\t")).map(Integer::valueOf).toList();
    }

    int getId(String name) {
        return listIds(name).getFirst();
    }

    boolean isHandling(int signal) {
        return text.isEmpty() || hasSignal("SigCgt", signal);
    }

    boolean isIgnoring(int signal) {
        return hasSignal("SigIgn", signal)
                || (IGNORED_BY_DEFAULT.contains(signal) && !isHandling(signal));
    }

    /** SIGCHLD does not count. */
    boolean hasPendingSignal() {
        return Stream.of("SigPnd", "ShdPnd")
                .mapToLong(name -> Long.parseUnsignedLong(findField(text, name), 16))
                .anyMatch(mask -> (mask & ~(1L << (Signals.SIGCHLD - 1))) != 0);
    }

    private boolean hasSignal(String name, int signal) {
        return (Long.parseUnsignedLong(findField(text, name), 16) >>> (signal - 1) & 1) != 0;
    }
}
