package io.spotline.execution.pipe;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.spotline.execution.Secrets;
import io.spotline.execution.pipe.CommandSession.ProcessStatus;
import io.spotline.execution.process.ChildProcess;
import io.spotline.execution.process.ProcessExit;
import io.spotline.execution.task.ChecksummedFile;
import io.spotline.execution.trace.CommandObserver;
import io.spotline.execution.trace.TraceListeners;
import io.spotline.protocol.message.CommandUsage;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a command, whose output a thread appends to {@code outputFile}, so that every byte has
 * a checksum before it reaches the disk. A {@link CommandFailedException} is the command's own
 * failure; an {@link IOException} is a cancellation or a fault of the machine.
 *
 * <p>Without an {@code outputFile}, the process is a server, and the task reads its responses.
 *
 * <p>Another thread passes the command's stderr to {@code errorLog}, so that it takes no disk
 * space.
 */
final class CommandProcess implements Closeable {
    /** How long the stdout of a command that has exited may stay open without output. */
    static final Duration IDLE_OUTPUT_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration TRACER_END_TIMEOUT = Duration.ofMillis(5);
    // A background process can keep the command's stderr open.
    private static final Duration ERROR_COPY_TIMEOUT = Duration.ofSeconds(1);
    // A background process that only polls uses under 5% of a core. A tick is 10 ms.
    private static final int MIN_PROGRESS_TICKS_PER_SECOND = 5;
    // Modified files justify only a bounded wait, because a logger modifies its file forever.
    private static final int MAX_IDLE_PERIOD_COUNT = 3;
    private static final Duration WAIT_LOG_DELAY = Duration.ofSeconds(5);
    private static final int INPUT_BUFFER_BYTES = 64 << 10;
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    // Redacted, because messages truncate it.
    private final String argumentText;
    private final @Nullable ChecksummedFile outputFile;
    private final ErrorLog errorLog;
    private final CommandTimer timer;
    private final Path workingDirectory;
    private final Duration idleOutputTimeout;
    private final BooleanSupplier isCancelled;
    private final Runnable outputListener;
    private final @Nullable CommandObserver observer;
    private final CommandSession session;
    private final MemoryMonitor memory = new MemoryMonitor();
    private final ChildProcess process;
    private final OutputStream input;
    private final @Nullable PipeCopier outputCopier;
    private final PipeCopier errorCopier;
    private final CountDownLatch inputEnd = new CountDownLatch(1);
    private final FutureTask<@Nullable Void> outcome;
    private volatile boolean awaitsSession;
    private volatile boolean isKilled;
    private long polledOutputBytes;

    CommandProcess(
            List<String> launcherArguments,
            List<String> arguments,
            Map<String, String> environment,
            @Nullable CommandObserver observer,
            @Nullable TraceListeners listeners,
            Path workingDirectory,
            @Nullable ChecksummedFile outputFile,
            ErrorLog errorLog,
            CommandTimer timer,
            Duration idleOutputTimeout,
            BooleanSupplier isCancelled,
            Runnable outputListener)
            throws IOException {
        this.outputListener = outputListener;
        this.argumentText = Secrets.redactText(arguments.toString());
        this.outputFile = outputFile;
        this.errorLog = errorLog;
        this.timer = timer;
        this.observer = observer;
        this.workingDirectory = workingDirectory;
        this.idleOutputTimeout = idleOutputTimeout;
        this.isCancelled = isCancelled;
        this.session = new CommandSession(workingDirectory);
        try {
            this.process =
                    session.startProcess(
                            Stream.concat(launcherArguments.stream(), arguments.stream()).toList(),
                            environment,
                            observer == null
                                    ? CommandObserver.createSignalTracer(listeners)
                                    : observer.createTracer(listeners));
        } catch (IOException exception) {
            throw new CommandFailedException(
                    "cannot start %.500s: %s".formatted(argumentText, exception.getMessage()));
        }
        this.input =
                new BufferedOutputStream(
                        new TimedInput(Channels.newOutputStream(process.getInput())),
                        INPUT_BUFFER_BYTES);
        this.outputCopier =
                outputFile == null
                        ? null
                        : new PipeCopier(
                                "output", process.getOutput(), outputFile::openAppendingStream);
        this.errorCopier = new PipeCopier("stderr", process.getErrors(), () -> errorLog);
        this.outcome =
                new FutureTask<>(
                        () -> {
                            try {
                                superviseProcesses();
                                return null;
                            } finally {
                                killProcesses();
                            }
                        });
        createThread("pipe-supervisor", outcome).start();
    }

    /**
     * Returns a thread that lacks the job's loader, so that it neither counts as the job's CPU time
     * nor keeps the job loaded.
     */
    static Thread createThread(String name, Runnable action) {
        Thread thread = Thread.ofPlatform().daemon().name(name).unstarted(action);
        thread.setContextClassLoader(CommandProcess.class.getClassLoader());
        return thread;
    }

    /**
     * Makes the run last until the command's background processes, which can write its output
     * files, have exited. Call before {@link #finishProcess}.
     */
    void includeBackgroundProcesses() {
        awaitsSession = true;
    }

    /** Writes {@code line} and a line feed, blocking while the command is busy. */
    void writeLine(byte[] line) throws IOException {
        try {
            input.write(line);
            input.write('\n');
        } catch (IOException brokenPipe) {
            waitForSuccess();
            throw brokenPipe;
        }
    }

    /** Writes the bytes of {@code source}, blocking while the command is busy. */
    void writeStream(InputStream source) throws IOException {
        byte[] buffer = new byte[INPUT_BUFFER_BYTES];
        for (int byteCount; (byteCount = source.read(buffer)) >= 0; ) {
            writeBytes(buffer, byteCount);
        }
    }

    /** Writes the start of {@code bytes}, blocking while the command is busy. */
    void writeBytes(byte[] bytes, int length) throws IOException {
        try {
            // The channel copies each write to native memory, which its thread then keeps.
            for (int offset = 0; offset < length; offset += MAX_TRANSFER_BYTES) {
                input.write(bytes, offset, Math.min(length - offset, MAX_TRANSFER_BYTES));
            }
        } catch (IOException brokenPipe) {
            waitForSuccess();
            throw brokenPipe;
        }
    }

    /** Sends the buffered input to a server, and fills the start of {@code target}. */
    void readResponse(byte[] target, int length) throws IOException {
        try {
            input.flush();
            timer.setTaskWaiting(true);
            for (int offset = 0, byteCount; offset < length; offset += byteCount) {
                int maxCount = Math.min(length - offset, MAX_TRANSFER_BYTES);
                byteCount = process.getOutput().read(ByteBuffer.wrap(target, offset, maxCount));
                if (byteCount < 0) {
                    throw new EOFException("command " + argumentText + " has closed its output");
                }
            }
            timer.setTaskWaiting(false);
        } catch (IOException brokenPipe) {
            waitForSuccess();
            throw brokenPipe;
        }
    }

    /** Gives a server's next request the whole timeout. */
    void restartTimer() {
        timer.resetTime();
    }

    /** Ends the input, and returns only if the command succeeds undisturbed. */
    void finishProcess() throws IOException {
        try {
            input.close();
            inputEnd.countDown();
        } catch (IOException brokenPipe) {
            waitForSuccess();
            throw brokenPipe;
        }
        waitForSuccess();
    }

    /** Returns whether the finished command has provably received no signal. */
    boolean isUnsignalled() {
        // The tracer ends just after the program, unless a background process remains.
        CommandSession.waitDespiteInterrupt(() -> process.waitForDescendants(TRACER_END_TIMEOUT));
        return process.isUnsignalled();
    }

    /**
     * Call before output is accepted: a signal handler can end it early, and a script can ignore a
     * killed process. A kill counts against the task, whose retry then reserves more memory.
     */
    void checkExternalSignal() throws InterruptedIOException {
        int signal;
        try {
            signal = process.findExternalSignal();
        } catch (InterruptedException _) {
            throw restoreInterruption();
        }
        if (signal == 0) {
            return;
        }
        String cause =
                "was interrupted by signal %d from outside, so its output may be incomplete"
                        .formatted(signal);
        if (signal == ProcessExit.SIGKILL) {
            memory.recordKill();
            throw createFailure(cause + "; one of its processes was killed" + describeMemoryKill());
        }
        throw new InterruptedIOException("command %s %s".formatted(argumentText, cause));
    }

    private InterruptedIOException restoreInterruption() {
        Thread.currentThread().interrupt();
        return new InterruptedIOException("interrupted while waiting for command " + argumentText);
    }

    Optional<ProcessExit> findExit() {
        return process.findExit();
    }

    /** Returns what the command has used. Its CPU time is known only after its exit. */
    CommandUsage.Builder describeUsage() {
        return CommandUsage.newBuilder()
                .setProcessCount(1)
                .setCpuSeconds(
                        process.findExit().map(exit -> exit.cpuTime().toNanos() / 1e9).orElse(0.0))
                .setPeakMemoryBytes((double) memory.getPeakBytes())
                .setMemoryKillCount(memory.isKilledForMemory() ? 1 : 0);
    }

    /** Kills the command and its descendants if they still run. */
    @Override
    public void close() {
        killProcesses();
        if (outputCopier != null) {
            outputCopier.stopCopy();
        }
        waitForEndOfErrors();
        errorLog.close();
    }

    private void waitForSuccess() throws IOException {
        timer.setTaskWaiting(true);
        try {
            outcome.get();
        } catch (InterruptedException _) {
            throw restoreInterruption();
        } catch (ExecutionException exception) {
            if (exception.getCause() instanceof CommandFailedException failure) {
                throw failure;
            }
            throw exception.getCause() instanceof IOException failure
                    ? failure
                    : new IOException(exception.getCause());
        }
    }

    /** Returns once the command has read all input, written all output and exited with status 0. */
    private void superviseProcesses() throws IOException, InterruptedException {
        while (!process.waitForExit(POLL_INTERVAL)) {
            checkCancellation();
            checkTimeout();
            pollOutput();
            memory.sampleIfDue(process.listSessionIds().getFirst());
        }
        ProcessExit exit = process.findExit().orElseThrow();
        if (!isKilled) {
            memory.recordExit(exit);
        }
        String failure = describeExitStatus(exit);
        if (failure == null && outputCopier == null) {
            failure = "exited before its response";
        }
        if (failure == null && outputCopier != null && !waitForEndOfOutput(outputCopier)) {
            failure =
                    "exited, but a background process kept its stdout open for %d s without output; redirect that process's stdout, or wait for it"
                            .formatted(idleOutputTimeout.toSeconds());
        }
        if (failure == null && hasUnreadInput()) {
            failure = "exited before it had read all of its input";
        }
        // The input has ended, so awaitsSession has its final value.
        // A search of /proc takes 30 ms of CPU time on a machine with 600 processes.
        if (failure == null && awaitsSession && process.waitForDescendants(POLL_INTERVAL)) {
            awaitsSession = false;
        }
        if (failure == null && awaitsSession) {
            failure = waitForEndOfSession();
        }
        checkCancellation();
        if (exit.status() == 0) {
            checkExternalSignal();
        }
        if (outputCopier != null) {
            outputCopier.checkFailure(argumentText);
        }
        if (failure != null) {
            waitForEndOfErrors();
        }
        errorCopier.checkFailure(argumentText);
        if (failure != null) {
            CommandFailedException exception = createFailure(failure);
            throw exit.status() != 0
                            && !memory.isKilledForMemory()
                            && process.findExternalSignal() == 0
                    ? exception.markTaskDefect()
                    : exception;
        }
    }

    private @Nullable String describeExitStatus(ProcessExit exit) {
        String signal = exit.getSignal() == 0 ? "" : " (signal " + exit.getSignal() + ")";
        return exit.status() == 0
                ? null
                : "exited with status " + exit.status() + signal + describeMemoryKill();
    }

    private String describeMemoryKill() {
        return memory.isKilledForMemory()
                ? ", probably for lack of memory, after a peak of %d MiB"
                        .formatted(Math.ceilDiv(memory.getPeakBytes(), 1 << 20))
                : "";
    }

    /** Returns false if the output neither ends nor grows for {@code idleOutputTimeout}. */
    private boolean waitForEndOfOutput(PipeCopier copier) throws IOException, InterruptedException {
        long lastOutputNanos = System.nanoTime();
        while (!copier.waitForEnd(POLL_INTERVAL)) {
            checkCancellation();
            checkTimeout();
            if (pollOutput()) {
                lastOutputNanos = System.nanoTime();
            } else if (System.nanoTime() - lastOutputNanos > idleOutputTimeout.toNanos()) {
                return false;
            }
        }
        return true;
    }

    /**
     * Returns null once the session's processes have exited. Returns a failure if they do not
     * compute for {@code idleOutputTimeout}, or for a multiple of that while they modify files.
     */
    private @Nullable String waitForEndOfSession() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        long periodStartNanos = startNanos;
        long periodStartTicks = 0;
        int idlePeriodCount = 0;
        boolean isWaitLogged = false;
        for (List<ProcessStatus> processes = session.listProcesses();
                !processes.isEmpty();
                processes = session.listProcesses()) {
            checkCancellation();
            checkTimeout();
            pollOutput();
            long nowNanos = System.nanoTime();
            if (!isWaitLogged && nowNanos - startNanos > WAIT_LOG_DELAY.toNanos()) {
                isWaitLogged = true;
                errorLog.logLine(
                        "The task waits, because the command " + describeProcesses(processes, ""));
            }
            long ticks = processes.stream().mapToLong(ProcessStatus::cpuTicks).sum();
            boolean hasComputed =
                    Math.abs(ticks - periodStartTicks)
                            >= MIN_PROGRESS_TICKS_PER_SECOND * idleOutputTimeout.toSeconds();
            if (hasComputed || nowNanos - periodStartNanos > idleOutputTimeout.toNanos()) {
                periodStartTicks = ticks;
                periodStartNanos = nowNanos;
                idlePeriodCount = hasComputed ? 0 : idlePeriodCount + 1;
                if (idlePeriodCount == MAX_IDLE_PERIOD_COUNT
                        || (!hasComputed && !hasRecentlyModifiedFile())) {
                    return describeProcesses(
                            processes,
                            "did not compute for %d s but "
                                    .formatted(idlePeriodCount * idleOutputTimeout.toSeconds()));
                }
            }
            Thread.sleep(POLL_INTERVAL);
        }
        awaitsSession = false;
        return null;
    }

    private static String describeProcesses(List<ProcessStatus> processes, String idleClause) {
        return "exited and left the background processes %.200s, which %scould still write an output file; wait for them, kill them, or start them with setsid"
                .formatted(
                        processes.stream().map(ProcessStatus::name).distinct().toList(),
                        idleClause);
    }

    private boolean hasRecentlyModifiedFile() throws IOException {
        long minMillis = System.currentTimeMillis() - idleOutputTimeout.toMillis();
        try (Stream<Path> files =
                Files.find(
                        workingDirectory,
                        Integer.MAX_VALUE,
                        (_, attributes) -> attributes.lastModifiedTime().toMillis() > minMillis)) {
            return files.findAny().isPresent();
        } catch (UncheckedIOException exception) {
            // A deletion during the search is a modification.
            return exception.getCause() instanceof NoSuchFileException;
        }
    }

    /** Returns whether the output has grown since the previous call, and reports that. */
    private boolean pollOutput() {
        long previousBytes = polledOutputBytes;
        polledOutputBytes = outputFile == null ? 0 : outputFile.getLength();
        if (polledOutputBytes > previousBytes) {
            outputListener.run();
        }
        return polledOutputBytes > previousBytes;
    }

    /** Waits until the task has written further input or has ended it. */
    private boolean hasUnreadInput() throws IOException, InterruptedException {
        while (!process.hasUnreadInput()
                && !inputEnd.await(POLL_INTERVAL.toMillis(), MILLISECONDS)) {
            checkCancellation();
        }
        return process.hasUnreadInput();
    }

    private void checkCancellation() throws InterruptedIOException {
        if (isCancelled.getAsBoolean()) {
            throw new InterruptedIOException("command " + argumentText + " was cancelled");
        }
    }

    private void checkTimeout() throws IOException {
        if (timer.addSample()) {
            // The stated timeout replaces the detection of hanging tasks.
            outputListener.run();
        }
        if (timer.hasExpired()) {
            throw createFailure(
                    "was killed after its timeout of "
                            + timer.getTimeout().toMillis() / 1e3
                            + " s");
        }
    }

    private void waitForEndOfErrors() {
        CommandSession.waitDespiteInterrupt(() -> errorCopier.waitForEnd(ERROR_COPY_TIMEOUT));
    }

    private CommandFailedException createFailure(String cause) {
        String errorText = errorLog.readTail();
        return new CommandFailedException(
                errorText.startsWith(ChildProcess.LAUNCHER_NAME)
                        ? ("cannot start %.500s, which must be installed on every worker or be a side"
                                        + " file; a script also needs its interpreter, and no CRLF: %s")
                                .formatted(argumentText, errorText)
                        : "command %.500s %s.%s End of stderr:\n%s"
                                .formatted(
                                        argumentText,
                                        cause,
                                        observer == null ? "" : observer.describeObstruction(),
                                        errorText));
    }

    private synchronized void killProcesses() {
        isKilled = true;
        boolean isIncomplete =
                process.findExit().isEmpty()
                        || outputCopier == null
                        || !outputCopier.hasEnded()
                        || (awaitsSession && !session.listProcesses().isEmpty());
        process.killProcesses();
        if (isIncomplete) {
            // A process whose parent has exited is no longer listed as a descendant.
            session.killSession();
        } else {
            session.releaseSession();
        }
        process.closeInput();
        if (outputCopier == null) {
            // A process that has left the session can keep the pipe open.
            process.closeOutput();
        }
    }

    /** Tells the timer when the task is blocked because the command does not read. */
    private final class TimedInput extends FilterOutputStream {
        TimedInput(OutputStream pipe) {
            super(pipe);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            timer.setTaskWaiting(true);
            out.write(bytes, offset, length);
            out.flush();
            timer.setTaskWaiting(false);
        }
    }
}
