package io.spotline.execution.trace;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Detaches from a process without a filter before it does what a tracee cannot: getting another
 * tracer, such as a debugger or a leak sanitizer, or gaining privileges under a tracer without
 * CAP_SYS_PTRACE. The command's other processes stay traced, and so does the debugger.
 */
final class TracerRelease {
    private static final int SYS_CLONE = 56;
    private static final int SYS_PTRACE = 101;
    private static final int PTRACE_TRACEME = 0;
    private static final int PTRACE_ATTACH = 16;
    private static final int PTRACE_SEIZE = 0x4206;
    private static final int CLONE_UNTRACED = 0x800000;
    private static final int SET_ID_BITS = 06000;
    private static final int CAP_SYS_PTRACE = 19;

    private final Ptrace ptrace;
    private final Tracees tracees;

    /** A handle tells a released process from a later one with its id. */
    private final Map<Integer, ProcessHandle> releasedProcessesById = new HashMap<>();

    private final Set<ProcessHandle> runningProcesses = new HashSet<>();

    /**
     * The processes that had a signal to take when the last running one was found to have exited.
     */
    private final Set<Integer> signalledProcessIds = new HashSet<>();

    /** The threads that must be detached before each requesting thread continues. */
    private final SetMultimap<Integer, Integer> awaitedPidsByRequester = HashMultimap.create();

    TracerRelease(Ptrace ptrace, Tracees tracees) {
        this.ptrace = ptrace;
        this.tracees = tracees;
    }

    /** If so, the thread must be detached at its next stop. */
    boolean isReleased(int pid) {
        ProcessHandle process = releasedProcessesById.get(tracees.getProcessId(pid));
        return process != null && process.isAlive();
    }

    /** The exit of such a thread need not be reported. */
    boolean wasReleased(int pid) {
        return releasedProcessesById.containsKey(tracees.getProcessId(pid));
    }

    /** Returns whether a released process, or one of its descendants, can have sent a signal. */
    boolean canHaveSent(int senderPid, int receiverPid) {
        if (releasedProcessesById.isEmpty()) {
            return false;
        }
        Optional<ProcessHandle> sender = ProcessHandle.of(senderPid);
        if (sender.isEmpty()) {
            return releasedProcessesById.containsKey(senderPid) || canHaveSignalled(receiverPid);
        }
        return Stream.iterate(sender, Optional::isPresent, child -> child.get().parent())
                .map(Optional::get)
                .anyMatch(releasedProcessesById::containsValue);
    }

    /** For a signal to {@code pid} whose sender is unknown, such as SIGKILL. */
    boolean canHaveSignalled(int pid) {
        return !runningProcesses.isEmpty()
                || signalledProcessIds.contains(tracees.getProcessId(pid));
    }

    /** Call at each stop. A released process can exit before its signal is reported. */
    void observeExits() {
        if (runningProcesses.removeIf(process -> !process.isAlive())
                && runningProcesses.isEmpty()) {
            tracees.listPids().stream()
                    .filter(this::hasUnreportedSignal)
                    .forEach(pid -> signalledProcessIds.add(tracees.getProcessId(pid)));
        }
    }

    private boolean hasUnreportedSignal(int pid) {
        if (new ThreadStatus(pid).hasPendingSignal()
                || ThreadStatus.hasFlag(pid, ThreadStatus.PF_SIGNALED)) {
            return true;
        }
        ByteBuffer info = ptrace.readSignalInfo(pid);
        return info != null
                && info.getInt(0) != Signals.SIGTRAP
                && info.getInt(0) != Signals.SIGCHLD;
    }

    /**
     * Call at the entry of a system call. If the thread then {@link #isWaiting}, it must stay
     * stopped until {@link #removeThread} returns it.
     */
    void releaseIfNeeded(int pid, Registers call) {
        long request = call.getNumber() == SYS_PTRACE ? call.getArgument(0) : -1;
        int target = (int) call.getArgument(1);
        Set<Integer> processIds = new HashSet<>();
        if ((request == PTRACE_ATTACH || request == PTRACE_SEIZE) && target > 0) {
            // In a nested PID namespace, the target has another id than here.
            processIds.addAll(tracees.findReceivers(pid, new SentSignal(0, target, false)));
            // A target that is just forked is not among the tracees yet.
            if (processIds.isEmpty() && ptrace.interruptProcess(target) == 0) {
                tracees.addThread(target);
                processIds.add(tracees.getProcessId(target));
            }
        } else if (call.getNumber() == SYS_CLONE && (call.getArgument(0) & CLONE_UNTRACED) != 0) {
            processIds.add(tracees.getProcessId(pid));
        } else {
            if (request == PTRACE_TRACEME || wouldLosePrivileges(pid, call)) {
                releaseProcess(tracees.getProcessId(pid));
            }
            return;
        }
        processIds.forEach(this::releaseProcess);
        for (int otherPid : tracees.listPids()) {
            if (otherPid != pid
                    && processIds.contains(tracees.getProcessId(otherPid))
                    && !isWaiting(otherPid)
                    && !ThreadStatus.hasFlag(otherPid, ThreadStatus.PF_EXITING)
                    && ptrace.interruptProcess(otherPid) == 0) {
                awaitedPidsByRequester.put(pid, otherPid);
            }
        }
    }

    private void releaseProcess(int processId) {
        ProcessHandle.of(processId)
                .ifPresent(
                        process -> {
                            releasedProcessesById.put(processId, process);
                            runningProcesses.add(process);
                        });
    }

    boolean isWaiting(int pid) {
        return awaitedPidsByRequester.containsKey(pid);
    }

    /** Call for a thread that is detached or has exited. Returns those that no longer wait. */
    List<Integer> removeThread(int pid) {
        awaitedPidsByRequester.removeAll(pid);
        return List.copyOf(awaitedPidsByRequester.keySet()).stream()
                .filter(
                        requesterPid ->
                                awaitedPidsByRequester.remove(requesterPid, pid)
                                        && !isWaiting(requesterPid))
                .toList();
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
