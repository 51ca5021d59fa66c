package io.spotline.execution.trace;

import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_EXTENDED_ATTRIBUTES;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_INODE;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_LISTING;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_MODIFICATION_TIME;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_PERMISSIONS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.execution.trace.AccessRecorder.Completion;
import io.spotline.execution.trace.Syscall.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads the arguments of a system call, and reports its accesses to an {@link AccessRecorder}. */
final class SyscallDecoder {
    static final int AT_FDCWD = -100;
    private static final int AT_SYMLINK_NOFOLLOW = 0x100;
    private static final int O_ACCMODE = 3;
    private static final int O_RDONLY = 0;
    private static final int O_WRONLY = 1;
    private static final int O_CREAT = 0x40;
    private static final int O_EXCL = 0x80;
    private static final int O_TRUNC = 0x200;
    private static final int O_DIRECTORY = 0x10000;
    private static final int O_NOFOLLOW = 0x20000;
    private static final int O_CLOEXEC = 0x80000;
    private static final int O_PATH = 0x200000;
    private static final int RESOLVE_IN_ROOT = 0x10;
    private static final int RENAME_EXCHANGE = 2;
    private static final int STATX_MTIME = 0x40;
    private static final int STATX_INO = 0x100;
    private static final int STATX_BASIC_STATS = 0x7ff;

    /** STATX_NLINK, STATX_ATIME, STATX_CTIME, STATX_BLOCKS and STATX_BTIME. */
    private static final int STATX_INODE_FIELDS = 0xca4;

    private static final int AF_UNIX = 1;
    private static final int SOCKET_TYPE_MASK = 0xf;
    private static final int SOCK_STREAM = 1;
    private static final int SOCKET_ADDRESS_BYTES = 110;
    private static final int SECCOMP_FILTER_FLAG_NEW_LISTENER = 8;

    private final Ptrace ptrace;
    private final AccessRecorder recorder;
    private final boolean hasSandbox;
    private int executionCount;
    private boolean hasReadSignals;

    SyscallDecoder(Ptrace ptrace, AccessRecorder recorder, boolean hasSandbox) {
        this.ptrace = ptrace;
        this.recorder = recorder;
        this.hasSandbox = hasSandbox;
    }

    /** Records the executable of {@code pid}, which can be an interpreter of binfmt_misc. */
    void decodeExecution(int pid) throws IOException {
        executionCount++;
        if (recorder.isProven()) {
            recordExecution(pid, Path.of("/proc/" + pid, "exe"));
            recorder.recordInheritedFiles(pid);
        }
    }

    /** Is complete only while the recorder {@link AccessRecorder#isProven}. */
    boolean hasReadSignals() {
        return hasReadSignals;
    }

    /** Returns what needs the call's result, if anything does. */
    @Nullable Completion decodeSyscall(int pid, Ptrace.SyscallInfo info) throws IOException {
        int number = (int) info.numberOrResult();
        long[] arguments = info.arguments();
        Syscall syscall = Syscall.getSyscall(number);
        if (info.architecture() != SeccompFilter.AUDIT_ARCH_X86_64) {
            recorder.markUnproven("its command has run a 32-bit program");
        } else if (syscall.operation() == Operation.PTRACE) {
            recorder.markObstructed("called ptrace");
        }
        if (!recorder.isProven()
                || number == Syscall.HARMLESS_NUMBER
                || (hasSandbox
                        && executionCount == 1
                        && syscall.operation() != Operation.EXECUTE)) {
            return null;
        }
        if (syscall.pathIndex() < 0) {
            return decodeDescriptorCall(pid, number, syscall.operation(), arguments);
        }
        Path path = readPath(pid, syscall, arguments, syscall.pathIndex());
        if (syscall.operation() == Operation.STAT_WITH_FLAGS
                && path == null
                && isEmptyString(pid, arguments[1])) {
            FstatSites.addCall(pid, info.instructionAddress(), arguments[1]);
        }
        if (syscall.operation() == Operation.STATX) {
            decodeSelectedFields(pid, path, arguments);
        }
        return path == null ? null : decodePathCall(pid, syscall, arguments, path);
    }

    private @Nullable Completion decodePathCall(
            int pid, Syscall syscall, long[] arguments, Path path) throws IOException {
        long nextArgument = arguments[syscall.pathIndex() + 1];
        long secondNextArgument = arguments[syscall.pathIndex() + 2];
        switch (syscall.operation()) {
            case OPEN -> {
                return decodeOpen(pid, path, nextArgument, secondNextArgument);
            }
            case CREAT -> {
                return decodeOpen(pid, path, O_WRONLY | O_CREAT | O_TRUNC, nextArgument);
            }
            case OPEN_WITH_STRUCTURE -> {
                // struct open_how: flags, mode and resolve.
                ByteBuffer how = ptrace.readMemory(pid, nextArgument, 3 * Long.BYTES);
                if (how == null || (how.getLong(16) & RESOLVE_IN_ROOT) != 0) {
                    throw new IOException("openat2 has another root");
                }
                return decodeOpen(pid, path, how.getLong(0), how.getLong(8));
            }
            case MAKE_DIRECTORY -> {
                return recorder.recordCreation(pid, path, isPrivate(nextArgument));
            }
            case MAKE_NODE -> {
                return recorder.recordCreation(pid, path, /* isPrivate= */ false);
            }
            case MODIFY -> {
                return recorder.recordModification(pid, path);
            }
            case LINK -> {
                recorder.recordRead(pid, path);
                Path target = readPath(pid, syscall, arguments, syscall.getTargetIndex());
                return target == null
                        ? null
                        : recorder.recordCreation(pid, target, /* isPrivate= */ false);
            }
            case RENAME, RENAME_WITH_FLAGS -> {
                long flags = syscall.operation() == Operation.RENAME ? 0 : (int) arguments[4];
                Path target = readPath(pid, syscall, arguments, syscall.getTargetIndex());
                if (target == null) {
                    return null;
                }
                return Completion.combineCompletions(
                        recorder.recordRemoval(pid, path),
                        (flags & RENAME_EXCHANGE) != 0
                                ? recorder.recordRemoval(pid, target)
                                : recorder.recordReplacement(pid, target, flags != 0));
            }
            case REMOVE -> {
                return recorder.recordRemoval(pid, path);
            }
            case EXECUTE -> recordExecution(pid, path);
            case STAT, LSTAT ->
                    recorder.recordStatus(
                            pid, path, syscall.operation() == Operation.STAT, /* hasTime= */ true);
            case CHANGE_DIRECTORY -> recorder.recordDirectoryChange(pid, path);
            case STAT_WITH_FLAGS ->
                    recorder.recordStatus(
                            pid,
                            path,
                            (secondNextArgument & AT_SYMLINK_NOFOLLOW) == 0,
                            /* hasTime= */ true);
            case STATX ->
                    recorder.recordStatus(
                            pid,
                            path,
                            (nextArgument & AT_SYMLINK_NOFOLLOW) == 0,
                            (secondNextArgument & STATX_MTIME) != 0);
            case ACCESS -> recorder.recordLookup(pid, path, true, DEPENDENCY_KIND_PERMISSIONS);
            case READ_ATTRIBUTES ->
                    recorder.recordLookup(pid, path, true, DEPENDENCY_KIND_EXTENDED_ATTRIBUTES);
            case READ_LINK -> recorder.recordLookup(pid, path, /* followsLink= */ false);
            default -> recorder.recordLookup(pid, path, /* followsLink= */ true);
        }
        return null;
    }

    /** A caller that selects its fields, as stat and ls do, shows that it uses them. */
    private void decodeSelectedFields(int pid, @Nullable Path path, long[] arguments)
            throws IOException {
        long mask = arguments[3];
        if ((mask & STATX_BASIC_STATS) == STATX_BASIC_STATS) {
            return;
        }
        Path target = path == null ? resolveName(pid, (int) arguments[0], "") : path;
        boolean followsLink = (arguments[2] & AT_SYMLINK_NOFOLLOW) == 0;
        Path file = target == null ? null : recorder.recordLookup(pid, target, followsLink);
        if (file == null) {
            return;
        }
        if ((mask & STATX_MTIME) != 0) {
            recorder.recordLookup(pid, file, followsLink, DEPENDENCY_KIND_MODIFICATION_TIME);
        }
        // A recursive ls detects cycles by the inode numbers of directories.
        if ((mask & STATX_INODE_FIELDS) != 0
                || ((mask & STATX_INO) != 0 && !Files.isDirectory(file))) {
            recorder.recordLookup(pid, file, followsLink, DEPENDENCY_KIND_INODE);
        }
    }

    private @Nullable Completion decodeOpen(int pid, Path path, long flags, long mode)
            throws IOException {
        boolean creates = (flags & O_CREAT) != 0;
        boolean truncates = (flags & O_TRUNC) != 0;
        if ((flags & (O_PATH | O_DIRECTORY)) != 0) {
            recorder.recordStatus(pid, path, (flags & O_NOFOLLOW) == 0, /* hasTime= */ false);
            recorder.recordLookup(
                    pid, path, (flags & O_NOFOLLOW) == 0, DEPENDENCY_KIND_PERMISSIONS);
            return null;
        }
        if (creates && (flags & O_EXCL) != 0) {
            return recorder.recordCreation(pid, path, isPrivate(mode));
        }
        if ((flags & O_ACCMODE) == O_WRONLY || truncates) {
            return recorder.recordWrite(pid, path, creates, truncates);
        }
        if ((flags & O_ACCMODE) != O_RDONLY) {
            recorder.recordLookup(pid, path, true, DEPENDENCY_KIND_PERMISSIONS);
        }
        if (creates) {
            return recorder.recordReadOrCreation(pid, path);
        }
        if ((flags & O_CLOEXEC) == 0) {
            recorder.recordInheritableRead(pid, path);
        } else {
            recorder.recordRead(pid, path);
        }
        return null;
    }

    private static boolean isPrivate(long mode) {
        return (mode & 077) == 0;
    }

    /** The kernel opens a program's interpreters without a system call. */
    private void recordExecution(int pid, Path program) throws IOException {
        Path path = program;
        for (int depth = 0; path != null && depth <= Interpreters.MAX_DEPTH; depth++) {
            Path file = recorder.recordExecution(pid, path);
            String name = file == null ? null : Interpreters.findInterpreter(file);
            path = name == null ? null : resolveName(pid, AT_FDCWD, name);
        }
    }

    private @Nullable Completion decodeDescriptorCall(
            int pid, int number, Operation operation, long[] arguments) throws IOException {
        switch (operation) {
            case LIST, READ_ATTRIBUTES -> {
                Path path = resolveName(pid, (int) arguments[0], "");
                if (path != null) {
                    recorder.recordLookup(
                            pid,
                            path,
                            true,
                            operation == Operation.LIST
                                    ? DEPENDENCY_KIND_LISTING
                                    : DEPENDENCY_KIND_EXTENDED_ATTRIBUTES);
                }
            }
            case SOCKET -> {
                // A stream socket has no peer before connect or bind.
                if ((arguments[1] & SOCKET_TYPE_MASK) != SOCK_STREAM) {
                    recorder.markUnproven("its command has used a datagram socket");
                }
            }
            case CONNECT, BIND -> {
                return decodeSocketAddress(pid, operation, arguments[1], (int) arguments[2]);
            }
            case READ_SIGNAL -> hasReadSignals = true;
            case SECCOMP -> {
                if ((arguments[1] & SECCOMP_FILTER_FLAG_NEW_LISTENER) != 0) {
                    recorder.markUnproven("its command has emulated system calls");
                }
            }
            default ->
                    recorder.markUnproven(
                            "its command has made system call %d, whose result cannot be compared"
                                    .formatted(number));
        }
        return null;
    }

    /** Returns null unless the address is that of a Unix socket in the file system. */
    static @Nullable Path readSocketPath(Ptrace ptrace, int pid, long address, int length)
            throws IOException {
        ByteBuffer socketAddress =
                ptrace.readMemory(pid, address, Math.clamp(length, 2, SOCKET_ADDRESS_BYTES));
        String name =
                socketAddress == null || socketAddress.getShort() != AF_UNIX
                        ? ""
                        : decodeString(socketAddress);
        return name.isEmpty() ? null : resolveName(pid, AT_FDCWD, name);
    }

    private @Nullable Completion decodeSocketAddress(
            int pid, Operation operation, long address, int length) throws IOException {
        Path path = readSocketPath(ptrace, pid, address, length);
        if (path == null) {
            recorder.markUnproven("its command has used the network");
        } else if (operation == Operation.BIND) {
            return recorder.recordCreation(pid, path, /* isPrivate= */ false);
        } else {
            recorder.recordRead(pid, path);
        }
        return null;
    }

    /** Returns null if the call fails whatever the files are, or concerns only an open file. */
    private @Nullable Path readPath(int pid, Syscall syscall, long[] arguments, int pathIndex)
            throws IOException {
        ByteBuffer memory = ptrace.readMemory(pid, arguments[pathIndex], Ptrace.MAX_READ_BYTES);
        String name = memory == null ? "" : decodeString(memory);
        if (name.isEmpty() && syscall.operation() != Operation.EXECUTE) {
            return null;
        }
        return resolveName(
                pid,
                syscall.hasDirectory() ? (int) arguments[pathIndex - 1] : AT_FDCWD,
                // A final slash makes even lstat follow a link.
                name.endsWith("/") && syscall.operation() != Operation.MAKE_DIRECTORY
                        ? name + "."
                        : name);
    }

    private boolean isEmptyString(int pid, long address) throws IOException {
        ByteBuffer memory = ptrace.readMemory(pid, address, 1);
        return memory != null && memory.get() == 0;
    }

    static String decodeString(ByteBuffer memory) throws IOException {
        int endIndex = memory.position();
        while (endIndex < memory.limit() && memory.get(endIndex) != 0) {
            endIndex++;
        }
        String text = UTF_8.decode(memory.limit(endIndex)).toString();
        if (text.contains("\uFFFD")) {
            throw new IOException("path=" + text + " is not UTF-8");
        }
        return text;
    }

    /** Returns null if {@code descriptor} is needed, and is not that of a file. */
    static @Nullable Path resolveName(int pid, int descriptor, String name) throws IOException {
        if (name.startsWith("/")) {
            return Path.of(name);
        }
        Path link = Path.of("/proc/" + pid, descriptor == AT_FDCWD ? "cwd" : "fd/" + descriptor);
        try {
            Path directory = Files.readSymbolicLink(link);
            return directory.isAbsolute() ? directory.resolve(name) : null;
        } catch (NoSuchFileException _) {
            return null;
        }
    }
}
