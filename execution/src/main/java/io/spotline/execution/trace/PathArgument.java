package io.spotline.execution.trace;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** The first path of a system call: its {@code name} as it was passed, and the absolute form. */
record PathArgument(String name, Path path) {
    /** {@code call} must have a path. An empty name denotes the descriptor before it. */
    static PathArgument readArgument(Ptrace ptrace, int pid, Registers call) throws IOException {
        Syscall syscall = Syscall.getSyscall(call.getNumber());
        ByteBuffer memory =
                ptrace.readMemory(
                        pid, call.getArgument(syscall.pathIndex()), Ptrace.MAX_READ_BYTES);
        String name = memory == null ? "" : SyscallDecoder.decodeString(memory);
        int descriptor =
                syscall.hasDirectory()
                        ? (int) call.getArgument(syscall.pathIndex() - 1)
                        : SyscallDecoder.AT_FDCWD;
        Path path = SyscallDecoder.resolveName(pid, descriptor, name);
        if (path == null) {
            throw new IOException("descriptor=" + descriptor + " is not that of a file");
        }
        return new PathArgument(name, path);
    }
}
