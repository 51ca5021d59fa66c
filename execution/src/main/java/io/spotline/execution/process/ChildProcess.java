package io.spotline.execution.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A program in a new session, which it does not lead. Its pipes stay open until {@link #close}, so
 * a reader sees their end only when every process has closed them. Thread-safe.
 */
public final class ChildProcess implements Closeable {
    /** Is in the command line of the session's leader, and starts its messages. */
    public static final String LAUNCHER_NAME = Launcher.NAME;

    /** __WALL | __WNOTHREAD: the children and tracees of the calling thread only. */
    private static final int WAIT_OPTIONS = 0x60000000;

    private static final int STOPPED_STATUS = 0x7f;
    private static final int SIGNAL_MASK = 0x7f;

    // struct rusage, as longs: two timevals, ru_maxrss in KiB, and 13 counters.
    private static final int USAGE_LONG_COUNT = 18;
    private static final int MAX_RESIDENT_INDEX = 4;

    private final List<Closeable> streams = new ArrayList<>();
    private final WritableByteChannel input;
    private final FileInputStream unreadInput;
    private final ReadableByteChannel output;
    private final ReadableByteChannel errors;
    private final CountDownLatch exitLatch = new CountDownLatch(1);
    private final CountDownLatch monitorEndLatch = new CountDownLatch(1);
    private final @Nullable ProcessTracer tracer;
    private volatile boolean isTraced;
    private volatile boolean isUnsignalled;
    private volatile int leaderPid;
    private volatile int programPid;
    private volatile @Nullable ProcessExit exit;

    /** Creates the process, which executes {@code arguments} after {@link #executeProgram}. */
    public ChildProcess(
            List<String> arguments,
            Map<String, String> environment,
            Path workingDirectory,
            @Nullable ProcessTracer tracer)
            throws IOException {
        this.tracer = tracer;
        CompletableFuture<Boolean> spawn = new CompletableFuture<>();
        CompletableFuture<Boolean> handshake = new CompletableFuture<>();
        try {
            try (Pipe inputPipe = Pipe.create();
                    Pipe outputPipe = Pipe.create();
                    Pipe errorPipe = Pipe.create()) {
                input = addStream(inputPipe.openWriter().getChannel());
                unreadInput = addStream(inputPipe.openReader());
                output = addStream(outputPipe.openReader().getChannel());
                errors = addStream(errorPipe.openReader().getChannel());
                Runnable monitor =
                        () -> {
                            try {
                                leaderPid =
                                        Launcher.spawnShell(
                                                arguments,
                                                environment,
                                                workingDirectory,
                                                inputPipe.readDescriptor(),
                                                outputPipe.writeDescriptor(),
                                                errorPipe.writeDescriptor());
                            } catch (Throwable failure) {
                                spawn.completeExceptionally(failure);
                                return;
                            }
                            spawn.complete(true);
                            monitorProcess(handshake);
                        };
                Thread thread =
                        Thread.ofPlatform().daemon().name("pipe-monitor").unstarted(monitor);
                // It can outlive the job, whose threads have the job's loader.
                thread.setContextClassLoader(ChildProcess.class.getClassLoader());
                thread.start();
                spawn.join();
            }
            handshake.join();
        } catch (IOException | RuntimeException | Error failure) {
            close();
            if (failure instanceof CompletionException) {
                throw new IOException(String.valueOf(failure.getCause()), failure);
            }
            throw failure;
        }
    }

    private <T extends Closeable> T addStream(T stream) {
        streams.add(stream);
        return stream;
    }

    public void executeProgram() throws IOException {
        input.write(ByteBuffer.wrap(new byte[] {'\n'}));
    }

    /** Returns the process's session, and the one that the program gets if it calls setsid(). */
    public List<Integer> listSessionIds() {
        return List.of(leaderPid, programPid);
    }

    /** A write blocks while the pipe is full, until {@link #close}. */
    public WritableByteChannel getInput() {
        return input;
    }

    public boolean hasUnreadInput() throws IOException {
        return unreadInput.available() > 0;
    }

    public ReadableByteChannel getOutput() {
        return output;
    }

    public ReadableByteChannel getErrors() {
        return errors;
    }

    /** Returns whether the program has exited. */
    public boolean waitForExit(Duration timeout) throws InterruptedException {
        return exitLatch.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** If so, the kernel kills the program and its descendants when this JVM ends. */
    public boolean isTraced() {
        return isTraced;
    }

    /** Returns whether all descendants are known to have exited, which needs a tracer. */
    public boolean waitForDescendants(Duration timeout) throws InterruptedException {
        return isTraced && monitorEndLatch.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    /**
     * Returns whether all descendants have exited, and a tracer has seen that none got a signal.
     */
    public boolean isUnsignalled() {
        return isUnsignalled;
    }

    /** See {@link ProcessTracer#findExternalSignal}. Returns 0 without a tracer. */
    public int findExternalSignal() throws InterruptedException {
        return tracer == null ? 0 : tracer.findExternalSignal();
    }

    public Optional<ProcessExit> findExit() {
        return Optional.ofNullable(exit);
    }

    /** Kills the program and its descendants, unless it has exited. */
    public void killProcesses() {
        if (exit == null) {
            for (ProcessHandle leader : ProcessHandle.of(leaderPid).stream().toList()) {
                List<ProcessHandle> descendants = leader.descendants().toList();
                // The parent goes first: it could otherwise outlive a child and exit with status 0.
                leader.destroyForcibly();
                descendants.forEach(ProcessHandle::destroyForcibly);
            }
        }
    }

    /** Ends the input, also for a blocked writer, and discards its unread bytes. */
    public void closeInput() {
        closeStreams(List.of(input, unreadInput));
    }

    /** A blocked reader gets an exception. */
    public void closeOutput() {
        closeStreams(List.of(output));
    }

    /** Closes the pipes. A blocked reader or writer gets an exception. */
    @Override
    public void close() {
        closeStreams(streams);
    }

    private static void closeStreams(List<Closeable> streams) {
        for (Closeable stream : streams) {
            try {
                stream.close();
            } catch (IOException _) {
                // A pipe has no pending write that could fail.
            }
        }
    }

    private void monitorProcess(CompletableFuture<Boolean> handshake) {
        try {
            programPid = readProgramPid();
            isTraced = tracer != null && tracer.attachProcess(programPid);
            handshake.complete(true);
        } catch (Throwable failure) {
            killProcesses();
            handshake.completeExceptionally(failure);
        }
        waitForProcesses();
        monitorEndLatch.countDown();
    }

    /** Nothing follows the line before {@link #executeProgram}, and a pipe does not divide it. */
    private int readProgramPid() throws IOException {
        ByteBuffer line = ByteBuffer.allocate(1024);
        if (output.read(line) < 0) {
            errors.read(line);
            throw new IOException(
                    "%s exited before the start of the program: %s"
                            .formatted(LAUNCHER_NAME, decodeLine(line)));
        }
        return Integer.parseInt(decodeLine(line));
    }

    private static String decodeLine(ByteBuffer line) {
        return UTF_8.decode(line.flip()).toString().strip();
    }

    /** Returns once all tracees have exited too, because their system calls need the tracer. */
    private void waitForProcesses() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment statusMemory = arena.allocate(JAVA_INT);
            MemorySegment usage = arena.allocate(JAVA_LONG, USAGE_LONG_COUNT);
            long programPeakBytes = 0;
            boolean hasKilledProcess = false;
            while (true) {
                int pid;
                do {
                    pid =
                            Libc.WAIT4.callFunction(
                                    -1, statusMemory.address(), WAIT_OPTIONS, usage.address());
                } while (pid == -Libc.EINTR);
                int status = statusMemory.get(JAVA_INT, 0);
                if (pid < 0) {
                    isUnsignalled =
                            isTraced
                                    && tracer != null
                                    && !hasKilledProcess
                                    && tracer.excludesSignals();
                    return;
                } else if (pid == leaderPid && exit == null) {
                    finishProcess(describeExit(status, usage, programPeakBytes));
                } else if (tracer != null && (status & 0xff) == STOPPED_STATUS) {
                    tracer.handleStop(pid, status);
                } else if (tracer != null) {
                    programPeakBytes = pid == programPid ? getPeakBytes(usage) : programPeakBytes;
                    hasKilledProcess |= (status & SIGNAL_MASK) != 0;
                    tracer.handleExit(pid, status);
                }
            }
        } finally {
            // The end of this thread kills the tracees.
            if (exit == null) {
                killProcesses();
                finishProcess(
                        new ProcessExit(
                                ProcessExit.SIGNAL_STATUS_BASE + ProcessExit.SIGKILL,
                                Duration.ZERO,
                                0));
            }
        }
    }

    private void finishProcess(ProcessExit result) {
        exit = result;
        exitLatch.countDown();
    }

    private static int convertStatus(int waitStatus) {
        int signal = waitStatus & SIGNAL_MASK;
        return signal == 0 ? waitStatus >> 8 & 0xff : ProcessExit.SIGNAL_STATUS_BASE + signal;
    }

    private static ProcessExit describeExit(
            int waitStatus, MemorySegment usage, long programPeakBytes) {
        long[] fields = usage.toArray(JAVA_LONG);
        long leaderPeakBytes = getPeakBytes(usage);
        Libc.GETRUSAGE.callFunction(/* RUSAGE_SELF */ 0, usage.address());
        return new ProcessExit(
                convertStatus(waitStatus),
                Duration.ofSeconds(fields[0] + fields[2], 1000 * (fields[1] + fields[3])),
                leaderPeakBytes > getPeakBytes(usage) ? leaderPeakBytes : programPeakBytes);
    }

    private static long getPeakBytes(MemorySegment usage) {
        return usage.getAtIndex(JAVA_LONG, MAX_RESIDENT_INDEX) << 10;
    }
}
