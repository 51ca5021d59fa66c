package io.spotline.execution.trace;

import io.spotline.execution.process.ProcessTracer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Dispatches the ptrace stops of one process and its descendants. Without the seccomp filter, it
 * records no dependencies, and stops at every system call.
 */
final class Tracer implements ProcessTracer {
    static final boolean IS_X86_64 = System.getProperty("os.arch").equals("amd64");

    private static final int EVENT_EXEC = 4;
    private static final int EVENT_SECCOMP = 7;
    private static final int EVENT_STOP = 128;
    private static final int SIGNAL_MASK = 0x7f;
    private static final Duration DEATH_TIMEOUT = Duration.ofMinutes(1);

    private final Ptrace ptrace = new Ptrace();
    private final Tracees tracees = new Tracees();
    private final IgnoredSignals ignoredSignals = new IgnoredSignals(ptrace);
    private final TracerRelease release = new TracerRelease(ptrace, tracees);
    private final Map<Integer, AccessRecorder.Completion> completionsByPid = new HashMap<>();
    private final ExternalSignals externalSignals;
    private final boolean observesSyscalls;
    private final @Nullable AccessRecorder recorder;
    private final @Nullable SyscallDecoder decoder;
    private final @Nullable FaultLog faultLog;
    private final @Nullable FaultObserver faults;
    private final @Nullable Consumer<Path> prepareChange;
    private boolean hasFilter;
    private boolean hasDeliveredSignal;

    /**
     * @param recorder null for a process that must not get the filter
     * @param observesSyscalls false on a processor whose registers are not known here
     */
    Tracer(
            @Nullable AccessRecorder recorder,
            boolean hasSandbox,
            @Nullable TraceListeners listeners,
            boolean observesSyscalls) {
        faultLog = listeners == null ? null : listeners.faultLog();
        prepareChange = listeners == null ? null : listeners.prepareChange();
        faults =
                faultLog == null || !observesSyscalls
                        ? null
                        : new FaultObserver(ptrace, tracees, faultLog);
        this.recorder = recorder;
        this.observesSyscalls = observesSyscalls;
        decoder = recorder == null ? null : new SyscallDecoder(ptrace, recorder, hasSandbox);
        externalSignals = new ExternalSignals(ptrace, tracees, release, observesSyscalls);
    }

    @Override
    public synchronized boolean attachProcess(int pid) {
        // Nothing would show when to release the process.
        if (recorder == null && !observesSyscalls) {
            return false;
        }
        try {
            Ptrace.checkResult("PTRACE_SEIZE", ptrace.seizeProcess(pid));
            ptrace.waitForStop(pid);
        } catch (IOException exception) {
            ptrace.detachProcess(pid, 0);
            markUnproven("its command could not be traced", exception);
            return false;
        }
        tracees.addThread(pid);
        try {
            if (!observesSyscalls) {
                throw new IOException("the processor is not x86-64");
            } else if (recorder != null) {
                SeccompFilter.installFilter(ptrace, pid);
                hasFilter = true;
            }
        } catch (IOException exception) {
            markUnproven("its command could not be traced", exception);
        }
        if (faultLog != null && observesSyscalls) {
            faultLog.startObservation();
        }
        resumeThread(pid, 0);
        return hasFilter;
    }

    @Override
    public synchronized void handleStop(int pid, int waitStatus) {
        int event = waitStatus >> 16;
        int stopSignal = waitStatus >> 8 & 0xff;
        int signal = event == 0 && stopSignal != Ptrace.SYSCALL_STOP_SIGNAL ? stopSignal : 0;
        tracees.addThread(pid);
        release.observeExits();
        if (mustDetach(pid)) {
            detachThread(pid, signal);
            return;
        }
        if (event == EVENT_STOP && stopSignal != Signals.SIGTRAP) {
            ptrace.listenToProcess(pid);
            return;
        }
        try {
            if (signal != 0) {
                handleSignal(pid, signal);
            } else if (event == 0) {
                handleSyscallStop(pid);
            } else if (event == EVENT_SECCOMP && hasFilter) {
                handleFilterStop(pid);
            } else if (event == EVENT_EXEC) {
                handleExecution(pid);
            }
        } catch (IOException | RuntimeException exception) {
            // A process that has been killed does not make its system call.
            if (hasFilter && ptrace.isStopped(pid)) {
                markUnproven("a system call of its command could not be observed", exception);
            }
        }
        if (!release.isWaiting(pid)) {
            continueThread(pid, signal);
        }
    }

    /** A continued call must first get its arguments back. */
    private boolean mustDetach(int pid) {
        return release.isReleased(pid) && !ignoredSignals.isContinuing(pid);
    }

    private void continueThread(int pid, int signal) {
        if (mustDetach(pid)) {
            detachThread(pid, signal);
        } else {
            resumeThread(pid, signal);
        }
    }

    private void detachThread(int pid, int signal) {
        ptrace.detachProcess(pid, signal);
        if (faultLog != null) {
            faultLog.recordFault("its command could not be observed to its end");
        }
        handleExit(pid, 0);
    }

    private void resumeThread(int pid, int signal) {
        ptrace.resumeProcess(
                pid,
                (observesSyscalls && !hasFilter)
                        || completionsByPid.containsKey(pid)
                        || ignoredSignals.isContinuing(pid)
                        || tracees.isKilling(pid)
                        || externalSignals.needsExit(pid)
                        || (faults != null && faults.needsExit(pid)),
                signal);
    }

    private void markUnproven(String reason, Exception cause) {
        if (recorder != null) {
            recorder.markUnproven(reason + ": " + cause.getMessage());
        }
    }

    private void handleSignal(int pid, int signal) throws IOException {
        hasDeliveredSignal |= signal != Signals.SIGCHLD;
        if (release.isReleased(pid)) {
            ignoredSignals.cancelContinuation(pid);
            return;
        }
        externalSignals.handleSignal(pid, signal);
        if (faults != null) {
            faults.handleSignal(signal);
        }
        if (observesSyscalls) {
            ignoredSignals.handleSignal(pid, signal);
        }
    }

    private void handleSyscallStop(int pid) throws IOException {
        Registers call = new Registers(ptrace.readRegisters(pid));
        if (call.isEntry() && (!hasFilter || !ptrace.readSyscallInfo(pid).isExit())) {
            if (!hasFilter) {
                handleEntry(pid, call);
                release.releaseIfNeeded(pid, call);
            }
            return;
        }
        tracees.handleExit(pid);
        externalSignals.handleExit(pid, call);
        if (faults != null) {
            faults.handleExit(pid, call);
        }
        ignoredSignals.handleExit(pid, call.getResult());
        AccessRecorder.Completion completion = completionsByPid.remove(pid);
        if (completion != null && recorder != null) {
            synchronized (recorder) {
                recorder.beginStop(pid);
                completion.recordResult(call.getResult() >= 0);
            }
        }
    }

    private void handleFilterStop(int pid) throws IOException {
        Ptrace.SyscallInfo info = ptrace.readSyscallInfo(pid);
        Syscall.Operation operation = Syscall.getSyscall((int) info.numberOrResult()).operation();
        if (info.architecture() == SeccompFilter.AUDIT_ARCH_X86_64
                && (faults != null
                        || (prepareChange != null
                                && Syscall.canChangeAttributes(
                                        (int) info.numberOrResult(),
                                        index -> info.arguments()[index]))
                        || operation == Syscall.Operation.CONTROL
                        || operation == Syscall.Operation.READ_SIGNAL)) {
            handleEntry(pid, new Registers(ptrace.readRegisters(pid)));
            if (operation == Syscall.Operation.CONTROL) {
                return;
            }
        }
        if (recorder != null && decoder != null) {
            synchronized (recorder) {
                recorder.beginStop(pid);
                AccessRecorder.Completion completion = decoder.decodeSyscall(pid, info);
                if (completion != null) {
                    completionsByPid.put(pid, completion);
                }
            }
        }
    }

    private void handleEntry(int pid, Registers call) {
        tracees.handleEntry(pid, call);
        externalSignals.handleEntry(pid, call);
        ignoredSignals.handleEntry(pid, call);
        if (prepareChange != null
                && Syscall.canChangeAttributes(call.getNumber(), call::getArgument)) {
            try {
                PathArgument argument = PathArgument.readArgument(ptrace, pid, call);
                // An open descriptor keeps its file.
                if (!argument.name().isEmpty()) {
                    prepareChange.accept(argument.path());
                }
            } catch (IOException _) {
                // The argument names no side file.
            }
        }
        if (faults != null) {
            faults.handleEntry(pid, call);
        }
    }

    private void handleExecution(int pid) throws IOException {
        // Another thread than the first takes over the id of the process, and has no exit.
        int formerPid = ptrace.readEventMessage(pid);
        if (faults != null) {
            faults.handleExecution(pid, formerPid);
        }
        if (formerPid != pid) {
            handleExit(formerPid, 0);
        }
        endProgram(pid);
        if (hasFilter && recorder != null && decoder != null) {
            synchronized (recorder) {
                recorder.beginStop(pid);
                decoder.decodeExecution(pid);
            }
        }
    }

    /** A killed process closes its pipes before its exit is reported, so this waits for that. */
    @Override
    public synchronized int findExternalSignal() throws InterruptedException {
        long deadlineNanos = System.nanoTime() + DEATH_TIMEOUT.toNanos();
        while (externalSignals.getLastSignal() == 0 && hasDyingThread()) {
            long remainingMillis = Duration.ofNanos(deadlineNanos - System.nanoTime()).toMillis();
            if (remainingMillis <= 0) {
                return Signals.SIGKILL;
            }
            wait(remainingMillis);
        }
        return externalSignals.getLastSignal();
    }

    private boolean hasDyingThread() {
        return tracees.listPids().stream()
                .filter(pid -> !release.wasReleased(pid))
                .anyMatch(pid -> ThreadStatus.hasFlag(pid, ThreadStatus.PF_SIGNALED));
    }

    /** An unproven command can have a peer outside its descendants, which a signal also ends. */
    @Override
    public boolean excludesSignals() {
        if (recorder == null || decoder == null) {
            return false;
        }
        synchronized (recorder) {
            return !hasDeliveredSignal && !decoder.hasReadSignals() && recorder.isProven();
        }
    }

    @Override
    public synchronized void handleExit(int pid, int waitStatus) {
        externalSignals.handleDeath(pid, waitStatus & SIGNAL_MASK);
        if (faults != null) {
            faults.handleDeath(pid, waitStatus & SIGNAL_MASK);
        }
        tracees.removeThread(pid);
        endProgram(pid);
        release.removeThread(pid).forEach(requesterPid -> continueThread(requesterPid, 0));
        notifyAll();
    }

    private void endProgram(int pid) {
        completionsByPid.remove(pid);
        ignoredSignals.removeThread(pid);
        if (recorder != null) {
            recorder.endProgram(pid);
        }
    }
}
