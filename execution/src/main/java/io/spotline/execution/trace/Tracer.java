package io.spotline.execution.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.spotline.execution.process.ProcessTracer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Dispatches the ptrace stops of one process and its descendants. */
final class Tracer implements ProcessTracer {
    private static final int EVENT_EXEC = 4;
    private static final int EVENT_SECCOMP = 7;
    private static final int EVENT_STOP = 128;
    private static final int SIGTRAP = 5;
    private static final int SIGCHLD = 17;

    private final Ptrace ptrace = new Ptrace();
    private final IgnoredSignals ignoredSignals = new IgnoredSignals(ptrace);
    private final ExternalSignals externalSignals = new ExternalSignals(ptrace);
    private final Map<Integer, AccessRecorder.Completion> completionsByPid = new HashMap<>();
    private final Set<Integer> sentSignals = new HashSet<>();
    private final AccessRecorder recorder;
    private final SyscallDecoder decoder;
    private boolean hasDeliveredSignal;

    Tracer(AccessRecorder recorder, boolean hasSandbox) {
        this.recorder = recorder;
        decoder = new SyscallDecoder(ptrace, recorder, hasSandbox);
    }

    @Override
    public boolean attachProcess(int pid) {
        try {
            if (!System.getProperty("os.arch").equals("amd64")) {
                throw new IOException("the processor is not x86-64");
            }
            Ptrace.checkResult("PTRACE_SEIZE", ptrace.seizeProcess(pid));
            ptrace.waitForStop(pid);
            SeccompFilter.installFilter(ptrace, pid);
            ptrace.resumeProcess(pid, /* stopsAtSyscall= */ false, 0);
            return true;
        } catch (IOException exception) {
            ptrace.detachProcess(pid);
            recorder.markUnproven("its command could not be traced: " + exception.getMessage());
            return false;
        }
    }

    @Override
    public void handleStop(int pid, int waitStatus) {
        int signal = waitStatus >> 8 & 0xff;
        int event = waitStatus >> 16;
        externalSignals.addProcess(pid);
        if (event == EVENT_STOP && signal != SIGTRAP) {
            ptrace.listenToProcess(pid);
            return;
        }
        boolean isSignal = event == 0 && signal != Ptrace.SYSCALL_STOP_SIGNAL;
        hasDeliveredSignal |= isSignal && signal != SIGCHLD;
        synchronized (recorder) {
            try {
                recorder.beginStop(pid);
                if (isSignal) {
                    externalSignals.handleSignal(pid, signal);
                    ignoredSignals.handleSignal(pid, signal);
                } else if (event == 0 || event == EVENT_SECCOMP) {
                    handleSyscall(pid, event, ptrace.readSyscallInfo(pid));
                } else if (event == EVENT_EXEC) {
                    handleExit(pid);
                    decoder.decodeExecution(pid);
                }
            } catch (IOException | RuntimeException exception) {
                // A process that has been killed does not make its system call.
                if (ptrace.isStopped(pid)) {
                    recorder.markUnproven(
                            "a system call of its command could not be observed: "
                                    + exception.getMessage());
                }
            }
        }
        ptrace.resumeProcess(
                pid,
                completionsByPid.containsKey(pid) || ignoredSignals.isContinuingWrite(pid),
                isSignal ? signal : 0);
    }

    private void handleSyscall(int pid, int event, Ptrace.SyscallInfo info) throws IOException {
        if (event == EVENT_SECCOMP
                && info.architecture() == SeccompFilter.AUDIT_ARCH_X86_64
                && Syscall.getSyscall((int) info.numberOrResult()).operation()
                        == Syscall.Operation.KILL) {
            recordSignal(pid, (int) info.arguments()[0], (int) info.arguments()[1]);
        } else if (event == EVENT_SECCOMP) {
            AccessRecorder.Completion completion = decoder.decodeSyscall(pid, info);
            if (completion != null) {
                completionsByPid.put(pid, completion);
            }
        } else if (info.isExit()) {
            ignoredSignals.finishWrite(pid, info.numberOrResult());
            AccessRecorder.Completion completion = completionsByPid.remove(pid);
            if (completion != null) {
                completion.recordResult(info.numberOrResult() >= 0);
            }
        }
    }

    /**
     * A process signals itself to pass on a signal that it has received, and whether {@code
     * timeout} acts depends on the machine.
     */
    private void recordSignal(int senderPid, int targetPid, int signal) throws IOException {
        if (senderPid != targetPid
                && !Files.readString(Path.of("/proc/" + senderPid, "comm"), ISO_8859_1)
                        .equals("timeout\n")) {
            sentSignals.add(signal);
        }
    }

    @Override
    public Set<Integer> listSentSignals() {
        return Set.copyOf(sentSignals);
    }

    @Override
    public int getExternalSignal() {
        return externalSignals.getLastSignal();
    }

    /** An unproven command can have a peer outside its descendants, which a signal also ends. */
    @Override
    public boolean excludesSignals() {
        synchronized (recorder) {
            return !hasDeliveredSignal && !decoder.hasReadSignals() && recorder.isProven();
        }
    }

    @Override
    public void handleExit(int pid) {
        completionsByPid.remove(pid);
        ignoredSignals.removeProcess(pid);
        recorder.endProgram(pid);
    }
}
