package io.spotline.execution.trace;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/**
 * Detaches from a command without a filter before it does what a tracee cannot: using ptrace, as a
 * debugger or a leak sanitizer does, or gaining privileges under a tracer without CAP_SYS_PTRACE.
 */
final class TracerRelease {
    private static final int SYS_CLONE = 56;
    private static final int SYS_PTRACE = 101;
    private static final int CLONE_UNTRACED = 0x800000;
    private static final int SET_ID_BITS = 06000;
    private static final int CAP_SYS_PTRACE = 19;

    private final Ptrace ptrace;
    private final Tracees tracees;

    /** The threads that must be detached before {@link #requesterPid} continues. */
    private final Set<Integer> awaitedPids = new HashSet<>();

    private int requesterPid;
    private boolean hasStarted;

    TracerRelease(Ptrace ptrace, Tracees tracees) {
        this.ptrace = ptrace;
        this.tracees = tracees;
    }

    /** If so, each thread must be given to {@link #detachThread} at its next stop. */
    boolean hasStarted() {
        return hasStarted;
    }

    /** Call at the entry of a system call. */
    void startIfNeeded(int pid, Registers call) {
        Set<Integer> processIds = new HashSet<>();
        if (call.getNumber() == SYS_PTRACE) {
            int target = (int) call.getArgument(1);
            if (target > 0) {
                processIds.add(tracees.getProcessId(target));
                // In a nested PID namespace, the target has another id than here.
                processIds.addAll(tracees.findReceivers(pid, new SentSignal(0, target, false)));
            }
        } else if (call.getNumber() == SYS_CLONE && (call.getArgument(0) & CLONE_UNTRACED) != 0) {
            processIds.add(tracees.getProcessId(pid));
        } else if (!wouldLosePrivileges(pid, call)) {
            return;
        }
        hasStarted = true;
        requesterPid = pid;
        // A target that is just forked is not among the tracees yet.
        for (int otherPid : Sets.union(Set.copyOf(tracees.listPids()), processIds)) {
            if (otherPid != pid
                    && processIds.contains(tracees.getProcessId(otherPid))
                    && !ThreadStatus.hasFlag(otherPid, ThreadStatus.PF_EXITING)
                    && ptrace.interruptProcess(otherPid) == 0) {
                awaitedPids.add(otherPid);
            }
        }
    }

    /** Delivers {@code signal} unless it is 0. */
    void detachThread(int pid, int signal) {
        if (pid != requesterPid) {
            ptrace.detachProcess(pid, signal);
        }
        removeThread(pid);
    }

    void removeThread(int pid) {
        awaitedPids.remove(pid);
        if (awaitedPids.isEmpty() && requesterPid != 0) {
            ptrace.detachProcess(requesterPid, 0);
            requesterPid = 0;
        }
    }

    private boolean wouldLosePrivileges(int pid, Registers call) {
        // The tracing thread keeps the capabilities with which it has attached.
        if (Syscall.getSyscall(call.getNumber()).operation() != Syscall.Operation.EXECUTE
                || ThreadStatus.hasOwnCapability(CAP_SYS_PTRACE)) {
            return false;
        }
        try {
            Path program = PathArgument.readArgument(ptrace, pid, call).path();
            for (int depth = 0;
                    program != null && Files.exists(program) && depth <= Interpreters.MAX_DEPTH;
                    depth++) {
                if (((int) Files.getAttribute(program, "unix:mode") & SET_ID_BITS) != 0
                        || Ptrace.hasCapabilities(program)) {
                    return true;
                }
                // A script gets the privileges of its interpreter.
                String name =
                        Files.isReadable(program) ? Interpreters.findInterpreter(program) : null;
                program =
                        name == null
                                ? null
                                : SyscallDecoder.resolveName(pid, SyscallDecoder.AT_FDCWD, name);
            }
            return false;
        } catch (IOException _) {
            return true;
        }
    }
}
