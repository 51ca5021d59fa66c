package io.spotline.execution.trace;

import static io.spotline.execution.trace.Signals.SIGALRM;
import static io.spotline.execution.trace.Signals.SIGCHLD;
import static io.spotline.execution.trace.Signals.SIGCONT;
import static io.spotline.execution.trace.Signals.SIGKILL;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/**
 * Notices each signal that reaches a process of a command, unless the command has provably caused
 * it or it has no effect. The command can exit with status 0 and partial output after any other.
 */
final class ExternalSignals {
    private static final int SYS_READ = 0;
    private static final int SYS_RT_SIGPENDING = 127;
    private static final int SYS_RT_SIGTIMEDWAIT = 128;
    private static final int SYS_EXIT_GROUP = 231;
    private static final int SYS_SIGNALFD = 282;
    private static final int SYS_SIGNALFD4 = 289;

    /** The size of siginfo_t and of struct signalfd_siginfo, and the offsets of their fields. */
    private static final int INFO_BYTES = 128;

    private static final int CODE_OFFSET = 8;
    private static final int SENDER_OFFSET = 16;
    private static final int SIGNALFD_SENDER_OFFSET = 12;

    /**
     * SI_TIMER, SI_ASYNCIO and SI_SIGIO. A positive code also means that no process has sent it.
     */
    private static final Set<Integer> REQUESTED_CODES = Set.of(-2, -4, -5);

    /** The kernel sends these for a limit, a shutdown, or a fault of a file or of the memory. */
    private static final Set<Integer> MACHINE_SIGNALS =
            Set.of(Signals.SIGBUS, Signals.SIGTERM, Signals.SIGXCPU, Signals.SIGXFSZ);

    private final Ptrace ptrace;
    private final Tracees tracees;
    private final TracerRelease release;
    private final boolean observesSyscalls;

    /** The threads in rt_sigpending or rt_sigtimedwait. */
    private final Set<Integer> queryingPids = new HashSet<>();

    private final Set<Integer> signalfdProcessIds = new HashSet<>();
    private int lastSignal;

    ExternalSignals(
            Ptrace ptrace, Tracees tracees, TracerRelease release, boolean observesSyscalls) {
        this.release = release;
        this.ptrace = ptrace;
        this.tracees = tracees;
        this.observesSyscalls = observesSyscalls;
    }

    /** Returns 0 if there was none. */
    int getLastSignal() {
        return lastSignal;
    }

    /** Call before {@code signal} is delivered to {@code pid}. */
    void handleSignal(int pid, int signal) {
        ByteBuffer info = ptrace.readSignalInfo(pid);
        // Without it, the thread has been killed, and does not get the signal.
        if (info != null && isExternal(pid, info, SENDER_OFFSET)) {
            ThreadStatus status = new ThreadStatus(pid);
            boolean isStop = signal >= Signals.SIGSTOP && signal <= Signals.SIGTTOU;
            if (!status.isIgnoring(signal) && (!isStop || status.isHandling(signal))) {
                lastSignal = signal;
            }
        }
    }

    /** A program can take a blocked signal, or react to it, without a delivery. */
    void handleEntry(int pid, Registers call) {
        switch (call.getNumber()) {
            case SYS_RT_SIGPENDING, SYS_RT_SIGTIMEDWAIT -> queryingPids.add(pid);
            case SYS_SIGNALFD, SYS_SIGNALFD4 -> {
                ByteBuffer mask = ptrace.findBytes(pid, call.getArgument(1), Long.BYTES);
                if (mask == null || (mask.getLong() & ~(1L << (SIGCHLD - 1))) != 0) {
                    signalfdProcessIds.add(tracees.getProcessId(pid));
                }
            }
            case SYS_EXIT_GROUP -> {
                if (hasSignalfd(pid)) {
                    checkPendingSignals(pid);
                }
            }
            default -> {}
        }
    }

    /** If so, {@link #handleExit} must follow the thread's next system call. */
    boolean needsExit(int pid) {
        return queryingPids.contains(pid) || hasSignalfd(pid);
    }

    void handleExit(int pid, Registers call) {
        queryingPids.remove(pid);
        long result = call.getResult();
        if (call.getNumber() == SYS_RT_SIGPENDING) {
            checkPendingSignals(pid);
        } else if (call.getNumber() == SYS_RT_SIGTIMEDWAIT && result > 0) {
            int signal = (int) result;
            ByteBuffer info = ptrace.findBytes(pid, call.getArgument(1), INFO_BYTES);
            if (info == null
                    ? !isExpected(signal) && !release.canHaveSignalled(pid)
                    : isExternal(pid, info, SENDER_OFFSET)) {
                lastSignal = signal;
            }
        } else if (call.getNumber() == SYS_READ
                && result > 0
                && hasSignalfd(pid)
                && isSignalfd(pid, (int) call.getArgument(0))) {
            for (long offset = 0; offset < result; offset += INFO_BYTES) {
                ByteBuffer info = ptrace.findBytes(pid, call.getArgument(1) + offset, INFO_BYTES);
                if (info != null && isExternal(pid, info, SIGNALFD_SENDER_OFFSET)) {
                    lastSignal = info.getInt(0);
                }
            }
        }
    }

    /** SIGKILL, as from the OOM killer, causes no stop. */
    void handleDeath(int pid, int signal) {
        if (signal == SIGKILL
                && !tracees.isKilledByCommand(pid)
                && !release.canHaveSignalled(pid)) {
            lastSignal = SIGKILL;
        }
        queryingPids.remove(pid);
        signalfdProcessIds.remove(pid);
    }

    private boolean hasSignalfd(int pid) {
        return !signalfdProcessIds.isEmpty()
                && signalfdProcessIds.contains(tracees.getProcessId(pid));
    }

    private static boolean isSignalfd(int pid, int descriptor) {
        try {
            return Files.readSymbolicLink(Path.of("/proc/" + pid, "fd/" + descriptor))
                    .toString()
                    .equals("anon_inode:[signalfd]");
        } catch (IOException _) {
            return false;
        }
    }

    private void checkPendingSignals(int pid) {
        for (ByteBuffer info : ptrace.listPendingSignals(pid)) {
            if (isExternal(pid, info, SENDER_OFFSET)) {
                lastSignal = info.getInt(0);
            }
        }
    }

    /** For a signal whose sender the receiver has not asked for. */
    private boolean isExpected(int signal) {
        return signal == SIGCHLD
                || signal == SIGCONT
                || signal == SIGALRM
                || signal == Signals.SIGPIPE
                || tracees.hasSentSignal(signal);
    }

    private boolean isExternal(int pid, ByteBuffer info, int senderOffset) {
        int signal = info.getInt(0);
        int code = info.getInt(CODE_OFFSET);
        int senderPid = info.getInt(senderOffset);
        if (signal == SIGCONT) {
            return false;
        }
        // The kernel names the writer as the sender of SIGXFSZ.
        if (code > 0 || signal == Signals.SIGXFSZ) {
            return MACHINE_SIGNALS.contains(signal);
        }
        return !REQUESTED_CODES.contains(code)
                && !tracees.isOwnSender(senderPid, pid, signal)
                && !release.canHaveSent(senderPid, pid)
                && !(tracees.hasExited(senderPid)
                        && (!observesSyscalls || tracees.hasSentSignal(signal)));
    }
}
