package io.spotline.execution.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Locale;

/**
 * Functions of the C library. On 64-bit Linux, integers and pointers are passed alike and further
 * arguments are ignored, so all share one method handle.
 */
@SuppressWarnings({"restricted", "ImmutableEnumChecker"})
public enum Libc {
    CLOSE,
    FCNTL,
    GETRUSAGE,
    GETXATTR,
    PIPE2,
    POSIX_SPAWNATTR_INIT,
    POSIX_SPAWNATTR_SETFLAGS,
    POSIX_SPAWNP,
    POSIX_SPAWN_FILE_ACTIONS_ADDDUP2,
    POSIX_SPAWN_FILE_ACTIONS_DESTROY,
    POSIX_SPAWN_FILE_ACTIONS_INIT,
    PROCESS_VM_READV,
    PROCESS_VM_WRITEV,
    PTRACE,
    SYSCALL,
    WAIT4;

    public static final int EINTR = 4;

    private static final int MAX_ARGUMENT_COUNT = 6;
    private static final MethodHandle HANDLE =
            Linker.nativeLinker()
                    .downcallHandle(
                            FunctionDescriptor.of(
                                    JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
                                    JAVA_LONG),
                            Linker.Option.captureCallState("errno"),
                            Linker.Option.firstVariadicArg(1));

    /** On Linux, errno is the only member of the captured state. */
    private static final ThreadLocal<MemorySegment> ERRNO =
            ThreadLocal.withInitial(
                    () -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));

    private final MemorySegment address =
            Linker.nativeLinker().defaultLookup().findOrThrow(name().toLowerCase(Locale.ROOT));

    /** Returns the function's result, or the negated errno in place of -1. */
    public int callFunction(long... arguments) {
        long[] values = Arrays.copyOf(arguments, MAX_ARGUMENT_COUNT);
        MemorySegment errno = ERRNO.get();
        try {
            int result =
                    (int)
                            HANDLE.invokeExact(
                                    address, errno, values[0], values[1], values[2], values[3],
                                    values[4], values[5]);
            return result == -1 ? -errno.get(JAVA_INT, 0) : result;
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call function=" + this, failure);
        }
    }

    /** Calls a function that returns 0 on success. */
    void callChecked(long... arguments) throws IOException {
        int result = callFunction(arguments);
        if (result != 0) {
            throw new IOException(
                    "%s failed with errno=%d"
                            .formatted(name().toLowerCase(Locale.ROOT), Math.abs(result)));
        }
    }
}
