package io.spotline.execution.trace;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.spotline.execution.process.Libc;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Hides the signals that a tracee ignores, such as SIGCHLD. The kernel discards those for other
 * processes, but interrupts a tracee's system call for them. It restarts most calls by itself, but
 * not those that fail with EINTR, or a transfer that has made progress. Here, a further call does
 * the remainder of such a call.
 */
final class IgnoredSignals {
    static final int SYS_EPOLL_WAIT = 232;
    static final int SYS_EPOLL_PWAIT = 281;

    private static final int SYS_CLOSE = 3;
    private static final int TIMESPEC_BYTES = 16;

    /** Beyond the 128 bytes below the stack pointer that a function may use. */
    private static final int SCRATCH_OFFSET = 128 + TIMESPEC_BYTES;

    /**
     * The index of the timeout of the epoll_wait family, rt_sigtimedwait, io_getevents and
     * semtimedop.
     */
    private static final Map<Integer, Integer> TIMEOUT_INDEXES_BY_NUMBER =
            Map.of(SYS_EPOLL_WAIT, 3, SYS_EPOLL_PWAIT, 3, 441, 3, 128, 2, 208, 4, 220, 3);

    /** {@code interrupted} is what the thread gets if it goes no further. */
    private record Continuation(Registers interrupted, long requestedBytes) {}

    private record Wait(long timeoutArgument, long startNanos) {}

    private final Ptrace ptrace;
    private final PartialTransfers transfers;
    private final Map<Integer, Continuation> continuationsByPid = new HashMap<>();
    private final Map<Integer, Wait> waitsByPid = new HashMap<>();

    IgnoredSignals(Ptrace ptrace) {
        this.ptrace = ptrace;
        transfers = new PartialTransfers(ptrace);
    }

    /** A wait whose entry is not reported counts from its first interruption. */
    void handleEntry(int pid, Registers call) {
        Integer timeoutIndex = TIMEOUT_INDEXES_BY_NUMBER.get(call.getNumber());
        if (timeoutIndex != null && !isContinuing(pid)) {
            waitsByPid.put(pid, new Wait(call.getArgument(timeoutIndex), System.nanoTime()));
        }
    }

    /** Call before {@code signal} is delivered. */
    void handleSignal(int pid, int signal) throws IOException {
        cancelContinuation(pid);
        Registers call = new Registers(ptrace.readRegisters(pid));
        // These two signals are the result of a write, which a continuation would repeat forever.
        boolean isPartial =
                call.getResult() > 0
                        && signal != Signals.SIGPIPE
                        && signal != Signals.SIGXFSZ
                        && transfers.isCompleteTransfer(pid, call);
        boolean isInterrupted =
                call.getResult() == -Libc.EINTR
                        && call.getNumber() >= 0
                        && call.getNumber() != SYS_CLOSE;
        if (!(isPartial || isInterrupted) || !new ThreadStatus(pid).isIgnoring(signal)) {
            waitsByPid.remove(pid);
        } else if (isPartial) {
            continueTransfer(pid, call);
        } else {
            startContinuation(
                    pid, call, shortenTimeout(pid, call).withRestart(call.getNumber()), 0);
        }
    }

    /** If so, {@link #handleExit} must follow the thread's next system call. */
    boolean isContinuing(int pid) {
        return continuationsByPid.containsKey(pid);
    }

    /** Restores the arguments of a continued call, and gives it the total result. */
    void handleExit(int pid, long result) throws IOException {
        Continuation continuation = continuationsByPid.remove(pid);
        if (continuation == null) {
            return;
        }
        long earlierBytes = continuation.interrupted.getResult();
        Registers call =
                continuation.interrupted.withResult(
                        earlierBytes > 0 ? earlierBytes + Math.max(0, result) : result);
        ptrace.writeRegisters(pid, call.values);
        if (result != -Libc.EINTR) {
            waitsByPid.remove(pid);
        }
        if (earlierBytes > 0 && result == continuation.requestedBytes) {
            continueTransfer(pid, call);
        }
    }

    /** For a thread that has not entered its continuation. */
    void cancelContinuation(int pid) throws IOException {
        Continuation continuation = continuationsByPid.remove(pid);
        if (continuation != null) {
            ptrace.writeRegisters(pid, continuation.interrupted.values);
        }
    }

    void removeThread(int pid) {
        continuationsByPid.remove(pid);
        waitsByPid.remove(pid);
    }

    private void continueTransfer(int pid, Registers call) throws IOException {
        PartialTransfers.Remainder remainder = transfers.findRemainder(pid, call);
        if (remainder != null) {
            startContinuation(pid, call, remainder.call(), remainder.byteCount());
        }
    }

    private Registers shortenTimeout(int pid, Registers call) throws IOException {
        Integer index = TIMEOUT_INDEXES_BY_NUMBER.get(call.getNumber());
        if (index == null) {
            return call;
        }
        long argument = call.getArgument(index);
        Wait wait = waitsByPid.get(pid);
        if (wait == null || wait.timeoutArgument != argument) {
            wait = new Wait(argument, System.nanoTime());
            waitsByPid.put(pid, wait);
        }
        long elapsedNanos = System.nanoTime() - wait.startNanos;
        if (call.getNumber() == SYS_EPOLL_WAIT || call.getNumber() == SYS_EPOLL_PWAIT) {
            long remainingMillis = (int) argument - elapsedNanos / MILLISECONDS.toNanos(1);
            return (int) argument < 0
                    ? call
                    : call.withArgument(index, Math.max(0, remainingMillis));
        }
        if (argument == 0) {
            return call;
        }
        ByteBuffer timeout = ptrace.readFully(pid, argument, TIMESPEC_BYTES);
        long secondNanos = SECONDS.toNanos(1);
        long seconds = timeout.getLong();
        long nanos = timeout.getLong() - elapsedNanos;
        seconds += Math.floorDiv(nanos, secondNanos);
        long address = call.values[Ptrace.RSP] - SCRATCH_OFFSET;
        ptrace.writeMemory(
                pid,
                address,
                seconds < 0
                        ? new long[2]
                        : new long[] {seconds, Math.floorMod(nanos, secondNanos)});
        return call.withArgument(index, address);
    }

    private void startContinuation(
            int pid, Registers interrupted, Registers remainder, long requestedBytes)
            throws IOException {
        ptrace.writeRegisters(pid, remainder.values);
        continuationsByPid.put(pid, new Continuation(interrupted, requestedBytes));
    }
}
