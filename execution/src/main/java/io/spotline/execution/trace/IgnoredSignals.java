package io.spotline.execution.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Hides the signals that a tracee ignores, such as SIGCHLD. The kernel discards those for other
 * processes, but interrupts a tracee's system call for them. It restarts most calls by itself, but
 * not those that fail with EINTR, or a write that has made progress.
 */
final class IgnoredSignals {
    private static final long SYS_WRITE = 1;

    /** semop, rt_sigtimedwait, io_getevents, semtimedop and the epoll_wait family. */
    private static final Set<Long> UNRESTARTED_SYSCALLS =
            Set.of(65L, 128L, 208L, 220L, 232L, 281L, 441L);

    /** SIGCHLD, SIGCONT, SIGURG and SIGWINCH. */
    private static final Set<Integer> IGNORED_BY_DEFAULT = Set.of(17, 18, 23, 28);

    private static final int EINTR = 4;

    /** Restarts the call, or becomes EINTR if a handler runs first. */
    private static final int ERESTARTNOHAND = 514;

    private final Ptrace ptrace;

    /** The registers after the first part of each write whose remainder is being written. */
    private final Map<Integer, long[]> writeRegistersByPid = new HashMap<>();

    IgnoredSignals(Ptrace ptrace) {
        this.ptrace = ptrace;
    }

    /** Call before {@code signal} is delivered. */
    void handleSignal(int pid, int signal) throws IOException {
        finishWrite(pid, 0);
        long[] registers = ptrace.readRegisters(pid);
        long number = registers[Ptrace.ORIG_RAX];
        long result = registers[Ptrace.RAX];
        boolean isPartialWrite =
                number == SYS_WRITE && result > 0 && result < registers[Ptrace.RDX];
        if ((isPartialWrite || (result == -EINTR && UNRESTARTED_SYSCALLS.contains(number)))
                && isIgnored(pid, signal)) {
            if (isPartialWrite) {
                writeRegistersByPid.put(pid, registers.clone());
                registers[Ptrace.RSI] += result;
                registers[Ptrace.RDX] -= result;
            }
            registers[Ptrace.RAX] = -ERESTARTNOHAND;
            ptrace.writeRegisters(pid, registers);
        }
    }

    /** If so, {@link #finishWrite} must follow the exit of the process's next system call. */
    boolean isContinuingWrite(int pid) {
        return writeRegistersByPid.containsKey(pid);
    }

    /** Gives the process the total byte count of its write, if that has been continued. */
    void finishWrite(int pid, long remainderResult) throws IOException {
        long[] registers = writeRegistersByPid.remove(pid);
        if (registers != null) {
            registers[Ptrace.RAX] += Math.max(0, remainderResult);
            ptrace.writeRegisters(pid, registers);
        }
    }

    void removeProcess(int pid) {
        writeRegistersByPid.remove(pid);
    }

    private static boolean isIgnored(int pid, int signal) throws IOException {
        String status = Files.readString(Path.of("/proc/" + pid, "status"), ISO_8859_1);
        return hasSignal(status, "\nSigIgn:\t", signal)
                || (IGNORED_BY_DEFAULT.contains(signal)
                        && !hasSignal(status, "\nSigCgt:\t", signal));
    }

    private static boolean hasSignal(String status, String label, int signal) {
        int maskIndex = status.indexOf(label) + label.length();
        long mask = Long.parseUnsignedLong(status, maskIndex, status.indexOf('\n', maskIndex), 16);
        return (mask >>> (signal - 1) & 1) != 0;
    }
}
