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
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests of one tracing thread. Each fails if the tracee has been killed meanwhile. */
final class Ptrace {
    // Indexes in struct user_regs_struct.
    static final int R10 = 7;
    static final int R9 = 8;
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
    static final int SYSCALL_INSTRUCTION_BYTES = 2;

    private static final int PTRACE_CONT = 7;
    private static final int PTRACE_GETREGS = 12;
    private static final int PTRACE_SETREGS = 13;
    private static final int PTRACE_DETACH = 17;
    private static final int PTRACE_SYSCALL = 24;
    private static final int PTRACE_GETEVENTMSG = 0x4201;
    private static final int PTRACE_GETSIGINFO = 0x4202;
    private static final int PTRACE_SEIZE = 0x4206;
    private static final int PTRACE_INTERRUPT = 0x4207;
    private static final int PTRACE_LISTEN = 0x4208;
    private static final int PTRACE_PEEKSIGINFO = 0x4209;
    private static final int PTRACE_GET_SYSCALL_INFO = 0x420e;

    /** TRACESYSGOOD, TRACEFORK, TRACEVFORK, TRACECLONE, TRACEEXEC, TRACESECCOMP and EXITKILL. */
    private static final int SEIZE_OPTIONS = 0x10009f;

    private static final int REGISTER_COUNT = 27;
    private static final int SYSCALL_INFO_BYTES = 88;
    private static final int SYSCALL_INFO_EXIT = 2;
    private static final int SIGNAL_INFO_BYTES = 128;
    private static final int PTRACE_PEEKSIGINFO_SHARED = 1;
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
        return result < 0 ? result : interruptProcess(pid);
    }

    /** Returns 0 or a negated errno. */
    int interruptProcess(int pid) {
        return Libc.PTRACE.callFunction(PTRACE_INTERRUPT, pid);
    }

    /** Delivers {@code signal} unless it is 0. */
    void detachProcess(int pid, int signal) {
        Libc.PTRACE.callFunction(PTRACE_DETACH, pid, 0, signal);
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

    /** Returns the siginfo_t of this stop, or null if the thread has been killed. */
    @Nullable ByteBuffer readSignalInfo(int pid) {
        return Libc.PTRACE.callFunction(PTRACE_GETSIGINFO, pid, 0, buffer.address()) < 0
                ? null
                : copyBuffer(SIGNAL_INFO_BYTES);
    }

    /** Returns the siginfo_t of each signal in the queues of the thread and of its process. */
    List<ByteBuffer> listPendingSignals(int pid) {
        List<ByteBuffer> infos = new ArrayList<>();
        for (long flags = 0; flags <= PTRACE_PEEKSIGINFO_SHARED; flags++) {
            for (long index = 0; ; index++) {
                // struct ptrace_peeksiginfo_args: the offset, the flags and a count of 1.
                ioVectors.copyFrom(MemorySegment.ofArray(new long[] {index, flags | 1L << 32}));
                if (Libc.PTRACE.callFunction(
                                PTRACE_PEEKSIGINFO, pid, ioVectors.address(), buffer.address())
                        <= 0) {
                    break;
                }
                infos.add(copyBuffer(SIGNAL_INFO_BYTES));
            }
        }
        return infos;
    }

    int readEventMessage(int pid) throws IOException {
        checkResult(
                "PTRACE_GETEVENTMSG",
                Libc.PTRACE.callFunction(PTRACE_GETEVENTMSG, pid, 0, buffer.address()));
        return (int) buffer.get(JAVA_LONG, 0);
    }

    /** Returns whether {@code program} has file capabilities, which a tracee does not gain. */
    static boolean hasCapabilities(Path program) {
        try (Arena strings = Arena.ofConfined()) {
            return Libc.GETXATTR.callFunction(
                            strings.allocateFrom(program.toString()).address(),
                            strings.allocateFrom("security.capability").address())
                    > 0;
        }
    }

    /** Returns the protocol of a socket, such as "TCP", or "" for another descriptor. */
    String readProtocolName(int pid, long descriptor) {
        try (Arena strings = Arena.ofConfined()) {
            int byteCount =
                    Libc.GETXATTR.callFunction(
                            strings.allocateFrom("/proc/" + pid + "/fd/" + (int) descriptor)
                                    .address(),
                            strings.allocateFrom("system.sockprotoname").address(),
                            buffer.address(),
                            MAX_READ_BYTES);
            return byteCount > 0 ? buffer.getString(0) : "";
        }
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
        return result == -EFAULT ? null : copyBuffer(checkResult("process_vm_readv", result));
    }

    /** Returns null unless all bytes can be read. */
    @Nullable ByteBuffer findBytes(int pid, long address, int byteCount) {
        return copyMemory(Libc.PROCESS_VM_READV, pid, address, byteCount) == byteCount
                ? copyBuffer(byteCount)
                : null;
    }

    ByteBuffer readFully(int pid, long address, int byteCount) throws IOException {
        ByteBuffer bytes = findBytes(pid, address, byteCount);
        if (bytes == null) {
            throw new IOException("address=%x of pid=%d is unreadable".formatted(address, pid));
        }
        return bytes;
    }

    private ByteBuffer copyBuffer(int byteCount) {
        return ByteBuffer.wrap(buffer.asSlice(0, byteCount).toArray(JAVA_BYTE))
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
