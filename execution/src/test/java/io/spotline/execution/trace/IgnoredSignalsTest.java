package io.spotline.execution.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An ignored signal has no effect on the system calls of a traced program. */
@Timeout(60)
@EnabledOnOs(architectures = "amd64")
class IgnoredSignalsTest {
    /** A child sends SIGWINCH until its parent exits, and ends that parent after 20 s. */
    private static final String PREAMBLE =
            """
            import ctypes, os, signal, socket, struct, sys, time
            libc = ctypes.CDLL(None, use_errno=True)
            parent_pid = os.getpid()
            if os.fork() == 0:
                os.closerange(0, 3)
                deadline = time.monotonic() + 20
                while os.getppid() == parent_pid:
                    os.kill(parent_pid, signal.SIGWINCH if time.monotonic() < deadline else 9)
                    time.sleep(0.005)
                os._exit(0)
            data = bytes(range(256)) * 4000
            """;

    private TracedScripts scripts;

    @BeforeEach
    void createMachine(@TempDir Path directory) throws Exception {
        scripts = new TracedScripts(directory);
    }

    private void compareOutputs(String script) throws Exception {
        String expected = scripts.runUntraced(script).output();

        assertThat(expected).isNotEmpty();
        assertThat(scripts.traceScript(script).result().output()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "trap '' PIPE; seq 200000 >rows; timeout 20 cat rows | head -n 1; echo ${PIPESTATUS[@]}",
                "seq 200000 >rows; timeout 20 python3 -c 'import os; print(os.system(\"cat rows | head -n 1\"))'",
                "timeout 20 python3 -c 'import os; os.write(1, bytes(1 << 20))' | head -c 1 | wc -c; echo ${PIPESTATUS[@]}",
                "trap '' XFSZ; ulimit -f 1; timeout 20 head -c 100000 /dev/zero >rows; echo $?; wc -c <rows"
            })
    void endsWriteThatTheKernelRefuses(String script) throws Exception {
        compareOutputs(script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "os.write(1, b'%d' % os.write(1, data))",
                "os.write(1, b'%d' % os.writev(1, [b'a', data, b'', data[7:], b'b']))",
                "left, right = socket.socketpair()\nif os.fork() == 0: left.close(); time.sleep(0.2); right.makefile('rb').read(); os._exit(0)\nprint(left.send(data))",
                "left, right = socket.socketpair()\nif os.fork() == 0: right.send(b'a'); time.sleep(0.2); right.send(b'b'); os._exit(0)\nprint(left.recv(2, socket.MSG_WAITALL))",
                "left, right = socket.socketpair()\nif os.fork() == 0: left.close(); time.sleep(0.2); os.write(1, right.makefile('rb').read()); os._exit(0)\nsize = left.sendmsg([b'a', data, b'', data[7:]]); left.close(); os.wait(); print(size)",
                "left, right = socket.socketpair()\nif os.fork() == 0: right.send(b'a'); time.sleep(0.2); right.send(b'bc'); os._exit(0)\nbuffers = [bytearray(2), bytearray(1)]; print(left.recvmsg_into(buffers, 0, socket.MSG_WAITALL), buffers)",
                "left, right = socket.socketpair(); left.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)\nif os.fork() == 0: left.close(); time.sleep(0.2); os.write(1, right.makefile('rb').read()); os._exit(0)\nimport fcntl; reader, writer = os.pipe(); fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 1 << 20); os.write(writer, data); size = os.splice(reader, left.fileno(), 1 << 20); left.close(); os.wait(); print(size)",
                "left, right = socket.socketpair(); open('file', 'wb').write(data)\nif os.fork() == 0: left.close(); time.sleep(0.2); os.write(1, right.makefile('rb').read()); os._exit(0)\nsize = os.sendfile(left.fileno(), os.open('file', 0), None, 1 << 30); left.close(); os.wait(); print(size)",
                // A datagram is complete, although it is shorter than the buffer.
                "left, right = socket.socketpair(type=socket.SOCK_DGRAM); sizes = set()\nfor _ in range(3000): right.send(b'a'); right.send(b'b'); sizes |= {len(left.recv(2, socket.MSG_WAITALL)), len(left.recvmsg(2, 0, socket.MSG_WAITALL)[0])}\nprint(sizes)",
                "left, right = socket.socketpair(); left.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack('ll', 30, 0))\nif os.fork() == 0: time.sleep(0.2); right.send(b'a'); os._exit(0)\nprint(libc.read(left.fileno(), bytes(8), 8))"
            })
    void completesBlockedTransfer(String statements) throws Exception {
        scripts.variables.put("PROGRAM", PREAMBLE + statements);

        compareOutputs("python3 -c \"$PROGRAM\" | (sleep 0.5; cksum)");
    }

    @Test
    @ExpectedToFail("A continuation could lose the descriptors that it receives")
    void completesAMessageWithAControlBuffer() throws Exception {
        completesBlockedTransfer(
                "left, right = socket.socketpair()\nif os.fork() == 0: right.send(b'a'); time.sleep(1); right.send(b'b'); os._exit(0)\nprint(left.recvmsg(2, 64, socket.MSG_WAITALL)[0])");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            value = {
                "0.05 # libc.epoll_wait(libc.epoll_create1(0), bytes(12), 1, 50)",
                "0.3 # libc.epoll_wait(libc.epoll_create1(0), bytes(12), 1, 300)",
                "0.3 # libc.epoll_pwait(libc.epoll_create1(0), bytes(12), 1, 300, None)",
                "0.3 # libc.sigtimedwait(bytes(128), None, struct.pack('ll', 0, 300000000))",
                "0.3 # libc.poll(None, 0, 300)",
                "0.3 # libc.usleep(300000)"
            })
    void keepsTimeoutOfWait(double timeoutSeconds, String call) throws Exception {
        scripts.variables.put(
                "PROGRAM",
                PREAMBLE
                        + """
                        for _ in range(2):
                            ctypes.set_errno(0)
                            start = time.monotonic()
                            print(%s, ctypes.get_errno(), time.monotonic() - start >= %s)
                        """
                                .formatted(call, timeoutSeconds));

        compareOutputs("python3 -c \"$PROGRAM\"");
    }
}
