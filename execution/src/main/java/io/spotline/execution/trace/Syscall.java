package io.spotline.execution.trace;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/**
 * A system call of x86-64 at which a traced process stops.
 *
 * @param pathIndex the index of the first path among the arguments, or -1 for only a descriptor
 * @param hasDirectory whether a descriptor precedes each path
 */
record Syscall(Operation operation, int pathIndex, boolean hasDirectory) {
    /** All later numbers stop the process, and count as unobservable unless they are listed. */
    static final int LAST_KNOWN_NUMBER = 456;

    /** mseal, which the dynamic loader may call. */
    static final int HARMLESS_NUMBER = 462;

    private static final int O_WRONLY = 1;

    /** O_ACCMODE, O_TRUNC and O_APPEND. */
    private static final int WRITE_MODE_MASK = 0x603;

    enum Operation {
        OPEN,
        OPEN_WITH_STRUCTURE,
        CREAT,
        EXECUTE,
        STAT,
        LSTAT,
        STAT_WITH_FLAGS,
        STATX,
        ACCESS,
        LOOK_UP,
        CHANGE_DIRECTORY,
        READ_LINK,
        READ_ATTRIBUTES,
        LIST,
        MODIFY,
        REMOVE,
        MAKE_DIRECTORY,
        MAKE_NODE,
        LINK,
        RENAME,
        RENAME_WITH_FLAGS,
        SOCKET,
        CONNECT,
        BIND,
        SECCOMP,
        PTRACE,
        /** Concerns signals or timeouts, and no dependency. */
        CONTROL,
        READ_SIGNAL,
        UNOBSERVABLE
    }

    private static final Syscall UNKNOWN = new Syscall(Operation.UNOBSERVABLE, -1, false);
    private static final Map<Integer, Syscall> SYSCALLS_BY_NUMBER = new TreeMap<>();

    static {
        addPathCalls(Operation.OPEN, List.of(2), List.of(257));
        addPathCalls(Operation.OPEN_WITH_STRUCTURE, List.of(), List.of(437));
        addPathCalls(Operation.CREAT, List.of(85), List.of());
        addPathCalls(Operation.EXECUTE, List.of(59), List.of(322));
        addPathCalls(Operation.STAT, List.of(4), List.of());
        addPathCalls(Operation.LSTAT, List.of(6), List.of());
        addPathCalls(Operation.STAT_WITH_FLAGS, List.of(), List.of(262));
        addPathCalls(Operation.STATX, List.of(), List.of(332));
        addPathCalls(Operation.ACCESS, List.of(21), List.of(269, 439));
        addPathCalls(Operation.CHANGE_DIRECTORY, List.of(80), List.of());
        // statfs
        addPathCalls(Operation.LOOK_UP, List.of(137), List.of());
        addPathCalls(Operation.READ_LINK, List.of(89), List.of(267));
        // getxattr and listxattr
        addPathCalls(Operation.READ_ATTRIBUTES, List.of(191, 192, 194, 195), List.of(464, 465));
        // truncate, chmod, chown, utime, setxattr and removexattr
        addPathCalls(
                Operation.MODIFY,
                List.of(76, 90, 92, 94, 132, 235, 188, 189, 197, 198),
                List.of(260, 261, 268, 280, 452, 463, 466));
        addPathCalls(Operation.REMOVE, List.of(84, 87), List.of(263));
        addPathCalls(Operation.MAKE_DIRECTORY, List.of(83), List.of(258));
        addPathCalls(Operation.MAKE_NODE, List.of(133), List.of(259));
        addPathCalls(Operation.LINK, List.of(86), List.of(265));
        addPathCalls(Operation.RENAME, List.of(82), List.of(264));
        addPathCalls(Operation.RENAME_WITH_FLAGS, List.of(), List.of(316));
        // symlink and symlinkat, whose first argument is the link's content
        addCalls(new Syscall(Operation.MAKE_NODE, 1, false), List.of(88));
        addCalls(new Syscall(Operation.MAKE_NODE, 2, true), List.of(266));
        addDescriptorCalls(Operation.READ_ATTRIBUTES, 193, 196);
        addDescriptorCalls(Operation.LIST, 78, 217);
        addDescriptorCalls(Operation.SOCKET, 41);
        addDescriptorCalls(Operation.CONNECT, 42);
        addDescriptorCalls(Operation.BIND, 49);
        addDescriptorCalls(Operation.SECCOMP, 317);
        addDescriptorCalls(Operation.PTRACE, 101);
        // The kill family, prctl and exit_group
        addDescriptorCalls(Operation.CONTROL, 62, 129, 200, 234, 297, 424, 157, 231);
        // The epoll_wait family, io_getevents and semtimedop
        addDescriptorCalls(Operation.CONTROL, 232, 281, 441, 208, 220);
        // rt_sigpending, rt_sigtimedwait and signalfd, which get a blocked signal without a stop
        addDescriptorCalls(Operation.READ_SIGNAL, 127, 128, 282, 289);
        // System V and POSIX IPC, keys, the kernel's log, file events, other processes and BPF
        addDescriptorCalls(
                Operation.UNOBSERVABLE,
                29,
                30,
                64,
                68,
                70,
                240,
                248,
                249,
                250,
                103,
                254,
                300,
                310,
                438,
                321);
        // uselib, mounts, roots, namespaces and file handles
        addDescriptorCalls(
                Operation.UNOBSERVABLE,
                134,
                155,
                161,
                165,
                166,
                272,
                303,
                304,
                308,
                428,
                429,
                430,
                433,
                442);
    }

    private static void addPathCalls(
            Operation operation, List<Integer> numbers, List<Integer> numbersWithDirectory) {
        addCalls(new Syscall(operation, 0, false), numbers);
        addCalls(new Syscall(operation, 1, true), numbersWithDirectory);
    }

    private static void addDescriptorCalls(Operation operation, Integer... numbers) {
        addCalls(new Syscall(operation, -1, false), List.of(numbers));
    }

    private static void addCalls(Syscall syscall, List<Integer> numbers) {
        numbers.forEach(number -> SYSCALLS_BY_NUMBER.put(number, syscall));
    }

    static List<Integer> listNumbers() {
        return List.copyOf(SYSCALLS_BY_NUMBER.keySet());
    }

    static Syscall getSyscall(int number) {
        return SYSCALLS_BY_NUMBER.getOrDefault(number, UNKNOWN);
    }

    /** Is also true for the open by which touch gets the descriptor whose times it sets. */
    static boolean canChangeAttributes(int number, IntToLongFunction getArgument) {
        Syscall syscall = getSyscall(number);
        return syscall.operation == Operation.MODIFY
                || (syscall.operation == Operation.OPEN
                        && (getArgument.applyAsLong(syscall.pathIndex + 1) & WRITE_MODE_MASK)
                                == O_WRONLY);
    }

    /** Returns the index of the second path of link and rename. */
    int getTargetIndex() {
        return pathIndex + (hasDirectory ? 2 : 1);
    }
}
