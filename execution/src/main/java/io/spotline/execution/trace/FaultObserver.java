package io.spotline.execution.trace;

import io.spotline.execution.trace.Syscall.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes the system calls and the exits of a command's processes to a {@link FaultLog}. */
final class FaultObserver {
    private static final int SYS_WRITE = 1;
    private static final int SYS_WRITEV = 20;
    private static final int SYS_CONNECT = 42;
    private static final int SYS_BIND = 49;
    private static final int SYS_FCNTL = 72;
    private static final int SYS_FLOCK = 73;
    private static final int SYS_EXIT_GROUP = 231;
    private static final int AF_UNIX = 1;
    private static final int AF_INET = 2;
    private static final int AF_INET6 = 10;
    private static final int MAX_ADDRESS_BYTES = 128;
    private static final int DNS_PORT = 53;
    private static final int ENOENT = 2;
    private static final int EAGAIN = 11;
    private static final int ETIMEDOUT = 110;
    private static final int MIN_RESTART_ERRNO = 512;

    private static final int O_DIRECTORY = 0x10000;
    private static final int MAX_LINK_COUNT = 40;

    /** F_SETLK, F_SETLKW, F_OFD_SETLK and F_OFD_SETLKW. */
    private static final Set<Long> LOCK_COMMANDS = Set.of(6L, 7L, 37L, 38L);

    /** The C library connects to these for the names of users and hosts, and for the system log. */
    private static final Pattern LIBRARY_SOCKET =
            Pattern.compile("(/var)?/run/(nscd|systemd)/.*|/var/lib/sss/.*|/dev/log");

    /** O_WRONLY, O_RDWR and O_CREAT. */
    private static final int WRITE_FLAGS = 0x43;

    /**
     * The errors of probes and of missing features. Any other one, such as ENOSPC, ENOMEM, EMFILE
     * or EIO, is a fault. {@link MissingFiles} judges those of paths.
     */
    private static final Set<Integer> ROUTINE_ERRNOS =
            Set.of(
                    1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 13, 14, 17, 18, 19, 20, 21, 22, 25, 29, 30, 32,
                    34, 36, 38, 39, 40, 61, 88, 92, 93, 95, 97, 115);

    /** clone, fork, vfork and clone3, whose EAGAIN is a limit. */
    private static final Set<Integer> FORK_NUMBERS = Set.of(56, 57, 58, 435);

    /**
     * msync, mincore, madvise, mlock, futex and pkey_alloc, whose errors are answers, and the calls
     * on sockets, whose peers count instead.
     */
    private static final Set<Integer> QUERY_NUMBERS =
            Set.of(26, 27, 28, 149, 202, 330, 44, 45, 46, 47, 48, 49, 52, 299, 307);

    /** The sleep, poll, select and epoll_wait families, which return 0 after their timeouts. */
    private static final Set<Integer> TIMED_WAIT_NUMBERS =
            Set.of(35, 230, 7, 271, 23, 270, 232, 281, 441);

    /** The statuses that POSIX defines for a program that cannot be executed or found. */
    private static final Set<Integer> MISSING_PROGRAM_STATUSES = Set.of(126, 127);

    /** A program causes these itself. */
    private static final Set<Integer> PROGRAM_SIGNALS =
            Set.of(
                    Signals.SIGTRAP,
                    Signals.SIGABRT,
                    Signals.SIGFPE,
                    Signals.SIGSEGV,
                    Signals.SIGPIPE);

    private static final Set<Operation> OPENING_OPERATIONS =
            Set.of(Operation.OPEN, Operation.OPEN_WITH_STRUCTURE, Operation.CREAT);

    private static final Set<Operation> WRITING_OPERATIONS =
            Set.of(
                    Operation.CREAT,
                    Operation.MODIFY,
                    Operation.REMOVE,
                    Operation.MAKE_DIRECTORY,
                    Operation.MAKE_NODE,
                    Operation.RENAME,
                    Operation.RENAME_WITH_FLAGS);

    /** A signal from another process of the command. */
    private record Delivery(int receiverPid, int signal) {}

    private final Ptrace ptrace;
    private final Tracees tracees;
    private final FaultLog log;
    private final Map<Integer, PathArgument> pathsByPid = new HashMap<>();
    private final Map<Integer, String> programsByPid = new HashMap<>();
    private final Set<String> executedPrograms = new HashSet<>();

    /** The threads that have written anything, or have failed to execute a program. */
    private final Set<Integer> reportingPids = new HashSet<>();

    private final Set<Integer> networkPids = new HashSet<>();
    private final Set<Delivery> deliveries = new HashSet<>();
    private final Set<ByteBuffer> ownSocketAddresses = new HashSet<>();

    /** By the parent of each process group that has failed, the threads that were running then. */
    private final Map<Integer, List<Integer>> survivorsByParentId = new HashMap<>();

    private boolean hasExpiredTimer;

    FaultObserver(Ptrace ptrace, Tracees tracees, FaultLog log) {
        this.ptrace = ptrace;
        this.tracees = tracees;
        this.log = log;
    }

    /** If so, {@link #handleExit} must follow the thread's next system call. */
    boolean needsExit(int pid) {
        return log.observesResults() || programsByPid.containsKey(pid);
    }

    void handleEntry(int pid, Registers call) {
        Syscall syscall = Syscall.getSyscall(call.getNumber());
        SentSignal sent = SentSignal.decodeCall(call);
        int status = (int) call.getArgument(0);
        if (syscall.pathIndex() >= 0) {
            handlePath(pid, syscall, call);
        } else if (sent != null) {
            handleSentSignal(pid, sent);
        } else if (call.getNumber() == SYS_CONNECT) {
            handleConnection(pid, call);
        } else if (call.getNumber() == SYS_BIND) {
            ownSocketAddresses.add(readSocketAddress(pid, call));
        } else if (call.getNumber() == SYS_EXIT_GROUP
                && MISSING_PROGRAM_STATUSES.contains(status)) {
            // Unlike a test with 'command -v', a failed start prints an error.
            log.recordEvent(
                    "one of its processes had status %d, as after a missing program (test for an optional one with 'command -v')"
                            .formatted(status),
                    reportingPids.contains(pid));
        } else if (call.getNumber() == SYS_EXIT_GROUP && status != 0) {
            ThreadStatus thread = new ThreadStatus(pid);
            if (thread.getId("NSpgid") == tracees.getProcessId(pid)) {
                survivorsByParentId.put(thread.getId("PPid"), tracees.listPids());
            }
        }
    }

    /**
     * A runner of jobs, such as {@code parallel --halt now}, gives each a process group. It polls,
     * and ends the others once one has failed.
     */
    private boolean followsFailedJob(int pid, SentSignal sent) {
        return !sent.isDescriptor()
                && survivorsByParentId
                        .getOrDefault(tracees.getProcessId(pid), List.of())
                        .contains(-sent.target());
    }

    private void handlePath(int pid, Syscall syscall, Registers call) {
        PathArgument argument;
        try {
            argument = PathArgument.readArgument(ptrace, pid, call);
        } catch (IOException _) {
            // The error of the call still counts.
            return;
        }
        Operation operation = syscall.operation();
        if (operation == Operation.EXECUTE) {
            programsByPid.put(pid, String.valueOf(argument.path().getFileName()));
        }
        if (argument.name().isEmpty()) {
            return;
        }
        boolean isWrite = WRITING_OPERATIONS.contains(operation);
        long flags = operation == Operation.OPEN ? call.getArgument(syscall.pathIndex() + 1) : 0;
        // The removal of a link does not write its target.
        Path path = isWrite ? argument.path() : resolveOwnLinks(argument.path());
        if (isExternal(path)) {
            log.recordAccess(path, isWrite || (flags & WRITE_FLAGS) != 0);
            if ((flags & O_DIRECTORY) != 0) {
                log.recordListing(path.normalize());
            }
        }
        if (log.observesResults()) {
            pathsByPid.put(pid, argument);
        }
    }

    private boolean isExternal(Path path) {
        return !path.normalize().startsWith(log.getOwnDirectory())
                && !PathScope.isIgnored(path)
                && (!path.startsWith("/dev") || path.startsWith("/dev/shm"));
    }

    /** Follows the links in the command's own directory, also if their targets are absent. */
    private Path resolveOwnLinks(Path path) {
        for (int linkCount = 0; linkCount < MAX_LINK_COUNT; linkCount++) {
            Path link = findOwnLink(path);
            if (link == null) {
                break;
            }
            try {
                path =
                        link.resolveSibling(Files.readSymbolicLink(link))
                                .resolve(link.relativize(path));
            } catch (IOException _) {
                // Another process has removed the link.
                break;
            }
        }
        return path;
    }

    /** Returns the link that a lookup of {@code path} follows first. */
    private @Nullable Path findOwnLink(Path path) {
        Path link = null;
        for (Path ancestor = path;
                ancestor != null && ancestor.startsWith(log.getOwnDirectory());
                ancestor = ancestor.getParent()) {
            if (Files.isSymbolicLink(ancestor)) {
                link = ancestor;
            }
        }
        return link;
    }

    /** Ending a helper process is routine, but whether a timeout acts depends on the machine. */
    private void handleSentSignal(int pid, SentSignal sent) {
        if (sent.signal() == 0 || sent.signal() == Signals.SIGCONT) {
            return;
        }
        Set<Integer> receivers = tracees.findReceivers(pid, sent);
        if (receivers.isEmpty() && sent.target() > 0) {
            // A process that has just been forked is unknown until its first stop.
            receivers = Set.of(sent.target());
        }
        for (int receiver : receivers) {
            if (receiver != tracees.getProcessId(pid)
                    && deliveries.add(new Delivery(receiver, sent.signal()))) {
                log.recordEvent(
                        "its command has sent signal %d, as after a timeout"
                                .formatted(sent.signal()),
                        hasExpiredTimer && !followsFailedJob(pid, sent));
            }
        }
    }

    /** Programs also resolve the machine's own name, and connect to port 0 to choose a route. */
    private void handleConnection(int pid, Registers call) {
        ByteBuffer address = ptrace.findBytes(pid, call.getArgument(1), 2 * Short.BYTES);
        int family = address == null ? 0 : address.getShort();
        if (address != null && (family == AF_INET || family == AF_INET6)) {
            networkPids.add(pid);
            int port = Short.toUnsignedInt(Short.reverseBytes(address.getShort()));
            if (port != 0 && port != DNS_PORT) {
                log.recordServerUse();
            }
        } else if (family == AF_UNIX && isServerSocket(pid, call)) {
            log.recordServerUse();
        }
    }

    private boolean isServerSocket(int pid, Registers call) {
        try {
            Path path =
                    SyscallDecoder.readSocketPath(
                            ptrace, pid, call.getArgument(1), (int) call.getArgument(2));
            if (path == null) {
                // The address is in the abstract namespace.
                return !ownSocketAddresses.contains(readSocketAddress(pid, call));
            }
            return isExternal(path)
                    && !LIBRARY_SOCKET.matcher(path.toString()).matches()
                    && Files.exists(path);
        } catch (IOException _) {
            return true;
        }
    }

    private ByteBuffer readSocketAddress(int pid, Registers call) {
        int byteCount = Math.clamp(call.getArgument(2), 1, MAX_ADDRESS_BYTES);
        return Objects.requireNonNullElse(
                ptrace.findBytes(pid, call.getArgument(1), byteCount), ByteBuffer.allocate(0));
    }

    /** Another task or job can hold the lock of a shared file. */
    private void handleFailedLock(int pid, int descriptor) {
        try {
            Path path = SyscallDecoder.resolveName(pid, descriptor, "");
            if (path != null && isExternal(path)) {
                log.recordFault("its command could not lock " + path);
            }
        } catch (IOException _) {
            log.recordFault("its command could not lock a file");
        }
    }

    void handleExit(int pid, Registers call) {
        int number = call.getNumber();
        long result = call.getResult();
        int errno = result < 0 && result > -MIN_RESTART_ERRNO ? (int) -result : 0;
        String program = programsByPid.remove(pid);
        if (program != null && !executedPrograms.contains(program)) {
            log.recordEvent(describeMissingProgram(program), true);
            reportingPids.add(pid);
        }
        PathArgument argument = pathsByPid.remove(pid);
        boolean isOpen = OPENING_OPERATIONS.contains(Syscall.getSyscall(number).operation());
        if (argument != null
                && (isExternal(argument.path())
                        || (isOpen && (errno == 0 || findOwnLink(argument.path()) != null)))) {
            // Calls such as mkdir and readlink fail also for a path that exists.
            boolean isFound =
                    errno == 0 || (!isOpen && errno != ENOENT && Files.exists(argument.path()));
            log.missingFiles.recordLookup(argument, isOpen, isFound);
        }
        if (result < 0
                && (number == SYS_FLOCK
                        || (number == SYS_FCNTL && LOCK_COMMANDS.contains(call.getArgument(1))))) {
            handleFailedLock(pid, (int) call.getArgument(0));
        }
        if (number == SYS_WRITE || number == SYS_WRITEV) {
            reportingPids.add(pid);
        }
        hasExpiredTimer |=
                errno == ETIMEDOUT || (result == 0 && TIMED_WAIT_NUMBERS.contains(number));
        boolean isRoutine =
                networkPids.remove(pid)
                        || QUERY_NUMBERS.contains(number)
                        || (ROUTINE_ERRNOS.contains(errno)
                                && !(errno == EAGAIN && FORK_NUMBERS.contains(number)));
        if (errno != 0 && !isRoutine) {
            log.recordFault(
                    "system call %d of its command has failed with errno=%d%s"
                            .formatted(
                                    number,
                                    errno,
                                    argument == null ? "" : " for " + argument.path()));
        }
    }

    void handleSignal(int signal) {
        hasExpiredTimer |= signal == Signals.SIGALRM;
    }

    /** A search of PATH fails in each directory before that of the program. */
    void handleExecution(int pid, int formerPid) {
        String program = programsByPid.remove(formerPid);
        if (program != null && executedPrograms.add(program)) {
            log.removeEvent(describeMissingProgram(program));
        }
        PathArgument argument = pathsByPid.remove(formerPid);
        if (argument != null) {
            log.missingFiles.recordLookup(argument, /* isOpen= */ true, /* hasSucceeded= */ true);
        }
        reportingPids.remove(pid);
        if (log.observesResults()) {
            log.missingFiles.recordArguments(ThreadStatus.readFile(pid, "cmdline"));
        }
    }

    /** {@code signal} is 0 after a normal exit. */
    void handleDeath(int pid, int signal) {
        if (signal != 0 && !PROGRAM_SIGNALS.contains(signal) && tracees.getProcessId(pid) == pid) {
            log.recordEvent(
                    "signal %d has ended one of its processes".formatted(signal),
                    !deliveries.contains(new Delivery(pid, signal)));
        }
        pathsByPid.remove(pid);
        programsByPid.remove(pid);
        reportingPids.remove(pid);
        networkPids.remove(pid);
    }

    private static String describeMissingProgram(String program) {
        return "its command could not execute " + program;
    }
}
