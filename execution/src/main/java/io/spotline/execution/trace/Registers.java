package io.spotline.execution.trace;

/** The struct user_regs_struct of a stopped thread on x86-64. */
final class Registers {
    private static final int[] ARGUMENT_INDEXES = {
        Ptrace.RDI, Ptrace.RSI, Ptrace.RDX, Ptrace.R10, Ptrace.R8, Ptrace.R9
    };

    private static final int CODE_SEGMENT_INDEX = 17;
    private static final int CODE_SEGMENT_64_BIT = 0x33;
    private static final int ENOSYS = 38;

    final long[] values;

    Registers(long[] values) {
        this.values = values;
    }

    /** Returns -1 outside a system call, and in a 32-bit program. */
    int getNumber() {
        return values[CODE_SEGMENT_INDEX] == CODE_SEGMENT_64_BIT
                ? (int) values[Ptrace.ORIG_RAX]
                : -1;
    }

    long getArgument(int index) {
        return values[ARGUMENT_INDEXES[index]];
    }

    long getResult() {
        return values[Ptrace.RAX];
    }

    /** Is also true at the exit of a call that the kernel does not implement. */
    boolean isEntry() {
        return getResult() == -ENOSYS;
    }

    Registers withArgument(int index, long value) {
        Registers copy = new Registers(values.clone());
        copy.values[ARGUMENT_INDEXES[index]] = value;
        return copy;
    }

    Registers withResult(long result) {
        Registers copy = new Registers(values.clone());
        copy.values[Ptrace.RAX] = result;
        return copy;
    }

    /** Makes a thread that is leaving a system call enter the call {@code number}. */
    Registers withRestart(int number) {
        Registers copy = withResult(number);
        copy.values[Ptrace.ORIG_RAX] = -1;
        copy.values[Ptrace.RIP] -= Ptrace.SYSCALL_INSTRUCTION_BYTES;
        return copy;
    }
}
