package io.spotline.execution.trace;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.spotline.execution.process.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** The requests of one tracing thread. Each fails if the tracee has been killed meanwhile. */
final class Ptrace {
    // Indexes in struct user_regs_struct.
    static final int R10 = 7;
    static final int R8 = 9;
    static final int RAX = 10;
    static final int RDX = 12;
    static final int RSI = 13;
    static final int RDI = 14;
    static final int ORIG_RAX = 15;
    static final int RIP = 16;
    static final int RSP = 19;

    /** The stop signal at the entry or exit of a system call: SIGTRAP | 0x80. */
    static final int SYSCALL_STOP_SIGNAL = 0x85;

    static final int MAX_READ_BYTES = 4096;

    private static final int PTRACE_CONT = 7;
    private static final int PTRACE_GETREGS = 12;
    private static final int PTRACE_SETREGS = 13;
    private static final int PTRACE_DETACH = 17;
    private static final int PTRACE_SYSCALL = 24;
    private static final int PTRACE_GETSIGINFO = 0x4202;
    private static final int PTRACE_SEIZE = 0x4206;
    private static final int PTRACE_INTERRUPT = 0x4207;
    private static final int PTRACE_LISTEN = 0x4208;
    private static final int PTRACE_GET_SYSCALL_INFO = 0x420e;

    /** TRACESYSGOOD, TRACEFORK, TRACEVFORK, TRACECLONE, TRACEEXEC, TRACESECCOMP and EXITKILL. */
    private static final int SEIZE_OPTIONS = 0x10009f;

    private static final int REGISTER_COUNT = 27;
    private static final int SYSCALL_INFO_BYTES = 88;
    private static final int SYSCALL_INFO_EXIT = 2;
    private static final int SI_USER = 0;
    private static final int WALL = 0x40000000;
    private static final int EFAULT = 14;
    private static final int ESRCH = 3;

    /** At the exit of a system call, only {@code isExit} and {@code numberOrResult} are defined. */
    record SyscallInfo(
            boolean isExit,
            int architecture,
            long instructionAddress,
            long numberOrResult,
            long[] arguments) {}

    private final Arena arena = Arena.ofAuto();
    private final MemorySegment buffer = arena.allocate(MAX_READ_BYTES, Long.BYTES);
    private final MemorySegment ioVectors = arena.allocate(JAVA_LONG, 4);

    /** Attaches to {@code pid} and stops it. Returns 0 or a negated errno. */
    int seizeProcess(int pid) {
        int result = Libc.PTRACE.callFunction(PTRACE_SEIZE, pid, 0, SEIZE_OPTIONS);
        return result < 0 ? result : Libc.PTRACE.callFunction(PTRACE_INTERRUPT, pid);
    }

    void detachProcess(int pid) {
        Libc.PTRACE.callFunction(PTRACE_DETACH, pid);
    }

    /** Delivers {@code signal} unless it is 0. */
    void resumeProcess(int pid, boolean stopsAtSyscall, int signal) {
        Libc.PTRACE.callFunction(stopsAtSyscall ? PTRACE_SYSCALL : PTRACE_CONT, pid, 0, signal);
    }

    /** Leaves {@code pid} in its group-stop, until SIGCONT. */
    void listenToProcess(int pid) {
        Libc.PTRACE.callFunction(PTRACE_LISTEN, pid);
    }

    /** Returns the signal of the next stop of {@code pid}. */
    int waitForStop(int pid) throws IOException {
        int result;
        do {
            result = Libc.WAIT4.callFunction(pid, buffer.address(), WALL);
        } while (result == -Libc.EINTR);
        int status = buffer.get(JAVA_INT, 0);
        if (result < 0 || (status & 0xff) != 0x7f) {
            throw new IOException("pid=" + pid + " has exited");
        }
        return status >> 8 & 0xff;
    }

    boolean isStopped(int pid) {
        return Libc.PTRACE.callFunction(PTRACE_GETREGS, pid, 0, buffer.address()) != -ESRCH;
    }

    SyscallInfo readSyscallInfo(int pid) throws IOException {
        checkResult(
                "PTRACE_GET_SYSCALL_INFO",
                Libc.PTRACE.callFunction(
                        PTRACE_GET_SYSCALL_INFO, pid, SYSCALL_INFO_BYTES, buffer.address()));
        return new SyscallInfo(
                buffer.get(JAVA_BYTE, 0) == SYSCALL_INFO_EXIT,
                buffer.get(JAVA_INT, 4),
                buffer.get(JAVA_LONG, 8),
                buffer.get(JAVA_LONG, 24),
                buffer.asSlice(32, 6 * Long.BYTES).toArray(JAVA_LONG));
    }

    /**
     * Returns the process that has sent the signal of this stop with {@code kill}, by its id in the
     * PID namespace of {@code pid}. That is 0 for a sender outside the namespace.
     */
    OptionalInt readSignalSender(int pid) throws IOException {
        checkResult(
                "PTRACE_GETSIGINFO",
                Libc.PTRACE.callFunction(PTRACE_GETSIGINFO, pid, 0, buffer.address()));
        return buffer.get(JAVA_INT, /* si_code */ 8) == SI_USER
                ? OptionalInt.of(buffer.get(JAVA_INT, /* si_pid */ 16))
                : OptionalInt.empty();
    }

    long[] readRegisters(int pid) throws IOException {
        checkResult(
                "PTRACE_GETREGS",
                Libc.PTRACE.callFunction(PTRACE_GETREGS, pid, 0, buffer.address()));
        return buffer.asSlice(0, REGISTER_COUNT * Long.BYTES).toArray(JAVA_LONG);
    }

    void writeRegisters(int pid, long[] registers) throws IOException {
        buffer.copyFrom(MemorySegment.ofArray(registers));
        checkResult(
                "PTRACE_SETREGS",
                Libc.PTRACE.callFunction(PTRACE_SETREGS, pid, 0, buffer.address()));
    }

    /**
     * Returns up to {@code byteCount} bytes, which end before an unmapped page. Returns null if
     * {@code address} is unmapped, so that the tracee's system call fails too.
     */
    @Nullable ByteBuffer readMemory(int pid, long address, int byteCount) throws IOException {
        int result = copyMemory(Libc.PROCESS_VM_READV, pid, address, byteCount);
        return result == -EFAULT
                ? null
                : ByteBuffer.wrap(
                                buffer.asSlice(0, checkResult("process_vm_readv", result))
                                        .toArray(JAVA_BYTE))
                        .order(ByteOrder.LITTLE_ENDIAN);
    }

    void writeMemory(int pid, long address, long[] words) throws IOException {
        buffer.copyFrom(MemorySegment.ofArray(words));
        checkResult(
                "process_vm_writev",
                copyMemory(Libc.PROCESS_VM_WRITEV, pid, address, words.length * Long.BYTES));
    }

    private int copyMemory(Libc function, int pid, long address, int byteCount) {
        ioVectors.copyFrom(
                MemorySegment.ofArray(
                        new long[] {buffer.address(), byteCount, address, byteCount}));
        return function.callFunction(
                pid, ioVectors.address(), 1, ioVectors.address() + 2 * Long.BYTES, 1);
    }

    static int checkResult(String operation, long result) throws IOException {
        if (result < 0) {
            throw new IOException("%s failed with errno=%d".formatted(operation, -result));
        }
        return (int) result;
    }
}
