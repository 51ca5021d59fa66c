package io.spotline.execution.trace;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Notices when a process outside a command asks one of its processes to terminate. A handler can
 * then exit with status 0 and partial output.
 */
final class ExternalSignals {
    /** SIGHUP, SIGINT, SIGQUIT and SIGTERM. */
    private static final Set<Integer> TERMINATION_SIGNALS = Set.of(1, 2, 3, 15);

    private final Ptrace ptrace;

    /** Includes exited processes, because a sender can exit before its signal is delivered. */
    private final Set<Integer> tracedPids = new HashSet<>();

    private volatile int lastSignal;

    ExternalSignals(Ptrace ptrace) {
        this.ptrace = ptrace;
    }

    void addProcess(int pid) {
        tracedPids.add(pid);
    }

    /** Call before {@code signal} is delivered to {@code pid}. */
    void handleSignal(int pid, int signal) throws IOException {
        if (TERMINATION_SIGNALS.contains(signal)) {
            OptionalInt sender = ptrace.readSignalSender(pid);
            if (sender.isPresent() && isExternal(sender.getAsInt(), pid)) {
                lastSignal = signal;
            }
        }
    }

    /** Returns 0 if there was none. Any thread may call this. */
    int getLastSignal() {
        return lastSignal;
    }

    /** A PID namespace that the command has created contains only its own processes. */
    private boolean isExternal(int senderPid, int receiverPid) throws IOException {
        return readPidNamespace("self").equals(readPidNamespace(String.valueOf(receiverPid)))
                ? !tracedPids.contains(senderPid)
                : senderPid == 0;
    }

    private static Path readPidNamespace(String process) throws IOException {
        return Files.readSymbolicLink(Path.of("/proc", process, "ns/pid"));
    }
}
