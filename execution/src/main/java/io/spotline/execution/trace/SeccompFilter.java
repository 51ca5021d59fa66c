package io.spotline.execution.trace;

import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;

/** Makes a stopped process install the filter, so that no thread of the JVM has it. */
final class SeccompFilter {
    static final int AUDIT_ARCH_X86_64 = 0xc000003e;

    private static final int BPF_LOAD_WORD = 0x20;
    private static final int BPF_JUMP_IF_EQUAL = 0x15;
    private static final int BPF_JUMP_IF_GREATER = 0x25;
    private static final int BPF_RETURN = 0x06;
    private static final int BPF_COPY_TO_INDEX = 0x07;
    private static final int BPF_SUBTRACT_INDEX = 0x1c;

    // Offsets in struct seccomp_data.
    private static final int NUMBER_OFFSET = 0;
    private static final int ARCHITECTURE_OFFSET = 4;
    private static final int INSTRUCTION_ADDRESS_OFFSET = 8;
    private static final int SECOND_ARGUMENT_OFFSET = 24;
    private static final int FOURTH_ARGUMENT_OFFSET = 40;

    private static final int RETURN_ALLOW = 0x7fff0000;
    private static final int RETURN_TRACE = 0x7ff00000;
    private static final int RETURN_ENOSYS = 0x00050026;

    private static final int SYS_PRCTL = 157;
    private static final int SYS_NEWFSTATAT = 262;
    private static final int SYS_SECCOMP = 317;
    private static final int SYS_IO_URING_SETUP = 425;
    private static final int AT_EMPTY_PATH = 0x1000;
    private static final int PR_SET_NO_NEW_PRIVS = 38;
    private static final int SECCOMP_SET_MODE_FILTER = 1;

    /** Without it, older kernels disable speculative stores in the process, which slows it. */
    private static final int SECCOMP_FILTER_FLAG_SPEC_ALLOW = 4;

    private static final int EACCES = 13;

    /** A shorter epoll_wait does not stop, so an ignored signal can make it up to twice as long. */
    private static final int MIN_TRACED_TIMEOUT_MILLIS = 100;

    private SeccompFilter() {}

    /** {@code pid} is in a ptrace stop before and after the call. */
    static void installFilter(Ptrace ptrace, int pid) throws IOException {
        long[] instructions = createInstructions();
        // A struct sock_fprog and its instructions, in the unused part of the stack.
        long address = (ptrace.readRegisters(pid)[Ptrace.RSP] - Ptrace.MAX_READ_BYTES) & -16;
        ptrace.writeMemory(
                pid,
                address,
                LongStream.concat(
                                LongStream.of(instructions.length, address + 2 * Long.BYTES),
                                LongStream.of(instructions))
                        .toArray());
        long result = loadFilter(ptrace, pid, address);
        if (result == -EACCES) {
            injectSyscall(ptrace, pid, SYS_PRCTL, PR_SET_NO_NEW_PRIVS, 1, 0);
            result = loadFilter(ptrace, pid, address);
        }
        Ptrace.checkResult("seccomp", result);
    }

    private static long loadFilter(Ptrace ptrace, int pid, long address) throws IOException {
        return injectSyscall(
                ptrace,
                pid,
                SYS_SECCOMP,
                SECCOMP_SET_MODE_FILTER,
                SECCOMP_FILTER_FLAG_SPEC_ALLOW,
                address);
    }

    /** Replaces the next system call of {@code pid}, and then rewinds it to repeat that one. */
    private static long injectSyscall(
            Ptrace ptrace, int pid, long number, long first, long second, long third)
            throws IOException {
        resumeUntilSyscallStop(ptrace, pid);
        // Throws before any change if the kernel is older than 5.3.
        long originalNumber = ptrace.readSyscallInfo(pid).numberOrResult();
        long[] savedRegisters = ptrace.readRegisters(pid);
        long[] registers = savedRegisters.clone();
        registers[Ptrace.ORIG_RAX] = number;
        registers[Ptrace.RDI] = first;
        registers[Ptrace.RSI] = second;
        registers[Ptrace.RDX] = third;
        registers[Ptrace.R10] = 0;
        registers[Ptrace.R8] = 0;
        ptrace.writeRegisters(pid, registers);
        resumeUntilSyscallStop(ptrace, pid);
        long result = ptrace.readRegisters(pid)[Ptrace.RAX];
        savedRegisters[Ptrace.RAX] = originalNumber;
        savedRegisters[Ptrace.RIP] -= Ptrace.SYSCALL_INSTRUCTION_BYTES;
        ptrace.writeRegisters(pid, savedRegisters);
        return result;
    }

    private static void resumeUntilSyscallStop(Ptrace ptrace, int pid) throws IOException {
        do {
            ptrace.resumeProcess(pid, /* stopsAtSyscall= */ true, 0);
        } while (ptrace.waitForStop(pid) != Ptrace.SYSCALL_STOP_SIGNAL);
    }

    /** io_uring would open files unseen. Its users fall back to system calls after ENOSYS. */
    private static long[] createInstructions() {
        List<Integer> numbers = Syscall.listNumbers();
        LongStream.Builder code =
                LongStream.builder()
                        .add(encodeInstruction(BPF_LOAD_WORD, 0, 0, ARCHITECTURE_OFFSET))
                        .add(encodeInstruction(BPF_JUMP_IF_EQUAL, 1, 0, AUDIT_ARCH_X86_64))
                        .add(encodeInstruction(BPF_RETURN, 0, 0, RETURN_TRACE))
                        .add(encodeInstruction(BPF_LOAD_WORD, 0, 0, NUMBER_OFFSET))
                        .add(encodeInstruction(BPF_JUMP_IF_EQUAL, 0, 1, SYS_IO_URING_SETUP))
                        .add(encodeInstruction(BPF_RETURN, 0, 0, RETURN_ENOSYS));
        addFstatRule(code);
        addEpollRule(code);
        code.add(
                encodeInstruction(
                        BPF_JUMP_IF_GREATER, numbers.size() + 1, 0, Syscall.LAST_KNOWN_NUMBER));
        for (int index = 0; index < numbers.size(); index++) {
            code.add(
                    encodeInstruction(
                            BPF_JUMP_IF_EQUAL, numbers.size() - index, 0, numbers.get(index)));
        }
        return code.add(encodeInstruction(BPF_RETURN, 0, 0, RETURN_ALLOW))
                .add(encodeInstruction(BPF_RETURN, 0, 0, RETURN_TRACE))
                .build()
                .toArray();
    }

    /** Decides newfstatat, and continues with the number of any other call. */
    private static void addFstatRule(LongStream.Builder code) {
        List<Integer> distances = FstatSites.listDistances();
        int count = distances.size();
        code.add(encodeInstruction(BPF_JUMP_IF_EQUAL, 0, count + 8, SYS_NEWFSTATAT))
                .add(encodeInstruction(BPF_LOAD_WORD, 0, 0, FOURTH_ARGUMENT_OFFSET))
                .add(encodeInstruction(BPF_JUMP_IF_EQUAL, 0, count + 4, AT_EMPTY_PATH))
                .add(encodeInstruction(BPF_LOAD_WORD, 0, 0, INSTRUCTION_ADDRESS_OFFSET))
                .add(encodeInstruction(BPF_COPY_TO_INDEX, 0, 0, 0))
                .add(encodeInstruction(BPF_LOAD_WORD, 0, 0, SECOND_ARGUMENT_OFFSET))
                .add(encodeInstruction(BPF_SUBTRACT_INDEX, 0, 0, 0));
        for (int index = 0; index < count; index++) {
            code.add(encodeInstruction(BPF_JUMP_IF_EQUAL, count - index, 0, distances.get(index)));
        }
        code.add(encodeInstruction(BPF_RETURN, 0, 0, RETURN_TRACE))
                .add(encodeInstruction(BPF_RETURN, 0, 0, RETURN_ALLOW));
    }

    /** Decides epoll_wait and epoll_pwait, and continues with the number of any other call. */
    private static void addEpollRule(LongStream.Builder code) {
        code.add(encodeInstruction(BPF_JUMP_IF_EQUAL, 1, 0, IgnoredSignals.SYS_EPOLL_WAIT))
                .add(encodeInstruction(BPF_JUMP_IF_EQUAL, 0, 5, IgnoredSignals.SYS_EPOLL_PWAIT))
                .add(encodeInstruction(BPF_LOAD_WORD, 0, 0, FOURTH_ARGUMENT_OFFSET))
                .add(encodeInstruction(BPF_JUMP_IF_GREATER, 2, 0, Integer.MAX_VALUE))
                .add(encodeInstruction(BPF_JUMP_IF_GREATER, 0, 1, MIN_TRACED_TIMEOUT_MILLIS - 1))
                .add(encodeInstruction(BPF_RETURN, 0, 0, RETURN_TRACE))
                .add(encodeInstruction(BPF_RETURN, 0, 0, RETURN_ALLOW));
    }

    /** Returns a struct sock_filter. */
    private static long encodeInstruction(
            long code, long trueOffset, long falseOffset, long value) {
        return code | trueOffset << 16 | falseOffset << 24 | value << 32;
    }
}
