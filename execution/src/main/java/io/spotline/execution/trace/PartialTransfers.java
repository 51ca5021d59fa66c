package io.spotline.execution.trace;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the call that completes a transfer which a signal has interrupted after some bytes. */
final class PartialTransfers {
    private static final int SYS_WRITE = 1;
    private static final int SYS_WRITEV = 20;
    private static final int SYS_SENDFILE = 40;
    private static final int SYS_SENDTO = 44;
    private static final int SYS_RECVFROM = 45;
    private static final int SYS_SENDMSG = 46;
    private static final int SYS_RECVMSG = 47;
    private static final int SYS_SPLICE = 275;
    private static final int MSG_PEEK = 0x2;
    private static final int MSG_WAITALL = 0x100;
    private static final int SPLICE_F_NONBLOCK = 0x2;
    private static final int IOVEC_BYTES = 16;

    /** The size of struct msghdr, and the offsets of msg_iov, msg_iovlen and msg_control. */
    private static final int MESSAGE_BYTES = 56;

    private static final int VECTOR_OFFSET = 16;
    private static final int VECTOR_COUNT_OFFSET = 24;
    private static final int CONTROL_OFFSET = 32;

    /** Before Linux 5.15, a Unix stream has the name of a Unix datagram socket. */
    private static final Set<String> STREAM_PROTOCOLS = Set.of("TCP", "TCPv6", "UNIX-STREAM");

    /** {@code call} restarts the thread, and asks for {@code byteCount} bytes. */
    record Remainder(Registers call, long byteCount) {}

    private final Ptrace ptrace;

    PartialTransfers(Ptrace ptrace) {
        this.ptrace = ptrace;
    }

    /** Returns whether the call would have gone on without a signal, if any bytes remain. */
    boolean isCompleteTransfer(int pid, Registers call) {
        return switch (call.getNumber()) {
            case SYS_WRITE, SYS_WRITEV, SYS_SENDTO, SYS_SENDMSG -> true;
            case SYS_RECVFROM -> waitsForAllBytes(pid, call, call.getArgument(3));
            case SYS_RECVMSG -> waitsForAllBytes(pid, call, call.getArgument(2));
            // A transfer into a pipe ends when that is full.
            case SYS_SENDFILE -> !isPipe(pid, call.getArgument(0));
            case SYS_SPLICE -> isPipe(pid, call.getArgument(0));
            default -> false;
        };
    }

    /** A datagram can be shorter than the buffer. */
    private boolean waitsForAllBytes(int pid, Registers call, long flags) {
        return (flags & (MSG_WAITALL | MSG_PEEK)) == MSG_WAITALL
                && STREAM_PROTOCOLS.contains(ptrace.readProtocolName(pid, call.getArgument(0)));
    }

    /** Is also true for a named pipe. */
    private static boolean isPipe(int pid, long descriptor) {
        try {
            Path link = Path.of("/proc/" + pid, "fd/" + (int) descriptor);
            return ((int) Files.getAttribute(link, "unix:mode") & 0170000) == 0010000;
        } catch (IOException _) {
            return false;
        }
    }

    /** Returns the rest of the first incomplete buffer, if there is one. */
    @Nullable Remainder findRemainder(int pid, Registers call) throws IOException {
        long doneBytes = call.getResult();
        return switch (call.getNumber()) {
            case SYS_WRITEV ->
                    findInVectors(
                            pid,
                            call.withRestart(SYS_WRITE),
                            call.getArgument(1),
                            call.getArgument(2),
                            doneBytes);
            case SYS_SENDMSG, SYS_RECVMSG -> findInMessage(pid, call);
            // The kernel has advanced the offsets of these two.
            case SYS_SENDFILE ->
                    createRemainder(
                            call.withRestart(SYS_SENDFILE), 3, call.getArgument(3) - doneBytes);
            // The call ends when its pipe is empty.
            case SYS_SPLICE ->
                    createRemainder(
                            call.withArgument(5, call.getArgument(5) | SPLICE_F_NONBLOCK)
                                    .withRestart(SYS_SPLICE),
                            4,
                            call.getArgument(4) - doneBytes);
            default ->
                    createRemainder(
                            call.withArgument(1, call.getArgument(1) + doneBytes)
                                    .withRestart(call.getNumber()),
                            2,
                            call.getArgument(2) - doneBytes);
        };
    }

    /** The first call has sent the control data. A further one could lose what it receives. */
    private @Nullable Remainder findInMessage(int pid, Registers call) throws IOException {
        ByteBuffer message = ptrace.readFully(pid, call.getArgument(1), MESSAGE_BYTES);
        boolean isSending = call.getNumber() == SYS_SENDMSG;
        if (!isSending && message.getLong(CONTROL_OFFSET) != 0) {
            return null;
        }
        return findInVectors(
                pid,
                call.withArgument(3, call.getArgument(2))
                        .withArgument(4, 0)
                        .withArgument(5, 0)
                        .withRestart(isSending ? SYS_SENDTO : SYS_RECVFROM),
                message.getLong(VECTOR_OFFSET),
                message.getLong(VECTOR_COUNT_OFFSET),
                call.getResult());
    }

    private @Nullable Remainder findInVectors(
            int pid, Registers restart, long vectorAddress, long vectorCount, long doneBytes)
            throws IOException {
        long offset = doneBytes;
        for (long index = 0; index < vectorCount; index++) {
            ByteBuffer vector =
                    ptrace.readFully(pid, vectorAddress + index * IOVEC_BYTES, IOVEC_BYTES);
            long address = vector.getLong();
            long length = vector.getLong();
            if (offset < length) {
                return createRemainder(
                        restart.withArgument(1, address + offset), 2, length - offset);
            }
            offset -= length;
        }
        return null;
    }

    private static @Nullable Remainder createRemainder(
            Registers restart, int lengthIndex, long byteCount) {
        return byteCount > 0
                ? new Remainder(restart.withArgument(lengthIndex, byteCount), byteCount)
                : null;
    }
}
