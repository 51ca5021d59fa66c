package io.spotline.worker.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.InvalidProtocolBufferException;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.ProcessCrash;
import io.spotline.protocol.message.ProcessRecord;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This JVM's interface to the process that supervises it, if there is one. Thread-safe. */
public final class Supervisor {
    /** Is 1 in the environment of a planner, which belongs to no job. */
    public static final String PLANNER_VARIABLE = ChildProcesses.PLANNER_VARIABLE;

    private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
    private static final int RESTART_EXIT_STATUS = 8;
    // As in bin/supervise-worker.sh.
    private static final int UNDELAYED_RESTART_EXIT_STATUS = 75;
    // The rest of HotSpot's report describes the whole process, and includes its environment.
    private static final String ERROR_REPORT_END = "\nRegisters:";
    private static final int MAX_ERROR_REPORT_LENGTH = 16 << 10;

    private final boolean isPresent;
    private final CrashRecord crashRecord;
    private final @Nullable Predecessor predecessor;

    /** The JVM that ran before this one. */
    public record Predecessor(ProcessRecord record, ProcessCrash crash) {}

    private Supervisor(@Nullable RandomAccessFile recordFile, @Nullable Predecessor predecessor) {
        isPresent = recordFile != null;
        crashRecord = new CrashRecord(recordFile);
        this.predecessor = predecessor;
    }

    /** Returns the interface for a worker that shares its JVM, which nothing restarts. */
    public static Supervisor createAbsent() {
        return new Supervisor(null, null);
    }

    /**
     * Reads the files that the launcher's system properties name, and kills the predecessor's child
     * processes. The predecessor's record stays until the worker has started, so that a kill in
     * between leads to another JVM. If the start fails, call {@link CrashRecord#clearRecord}.
     */
    public static Supervisor attachToLauncher() throws IOException {
        String recordPath = System.getProperty("spotline.crashRecord");
        if (recordPath == null) {
            return createAbsent();
        }
        // The path exists only while the supervisor does. That covers a kill of the supervisor
        // before this process's parent-death signal was set.
        ProcessRecord record;
        try (InputStream input = Files.newInputStream(Path.of(recordPath))) {
            record = ProcessRecord.parseDelimitedFrom(input);
        } catch (InvalidProtocolBufferException e) {
            Files.write(Path.of(recordPath), new byte[0]);
            throw e;
        }

        return new Supervisor(
                new RandomAccessFile(recordPath, "rw"),
                record == null ? null : examinePredecessor(record));
    }

    private static Predecessor examinePredecessor(ProcessRecord record) throws IOException {
        ChildProcesses.listProcesses().forEach(ProcessHandle::destroyForcibly);
        Path reportFile = Path.of(System.getProperty("spotline.errorReport"));
        String report = Files.readString(reportFile, ISO_8859_1).split(ERROR_REPORT_END, 2)[0];
        Files.write(reportFile, new byte[0]);
        ProcessCrash crash =
                CrashAnalysis.describeCrash(
                        record, Integer.getInteger("spotline.previousExitStatus"), report);
        LOG.warn(
                "Replacing worker {}, which ended with suspectCount={}: {}",
                Identifiers.formatId(record.getWorkerId()),
                crash.getSuspectsCount(),
                crash.getCause());
        if (!report.isEmpty()) {
            LOG.warn(
                    "Its error report:\n{}",
                    report.substring(0, Math.min(report.length(), MAX_ERROR_REPORT_LENGTH)));
        }
        return new Predecessor(record, crash);
    }

    public boolean isPresent() {
        return isPresent;
    }

    public CrashRecord getCrashRecord() {
        return crashRecord;
    }

    public Optional<Predecessor> getPredecessor() {
        return Optional.ofNullable(predecessor);
    }

    /** Returns the processes that jobs have started; none if the worker shares its JVM. Blocks. */
    public List<ProcessHandle> listChildProcesses() {
        return isPresent ? ChildProcesses.listProcesses() : List.of();
    }

    /** Halts this JVM and leaves its files to the next. Does nothing without a supervisor. */
    public void restartJvm(String cause, boolean areJobsSuspect) {
        haltJvm(cause, areJobsSuspect, RESTART_EXIT_STATUS);
    }

    /**
     * Like {@link #restartJvm}, for a JVM that belongs to {@code nextOwnerJobId}, or to no job if
     * that is 0.
     */
    public void replaceJvm(long nextOwnerJobId) {
        crashRecord.setJobs(List.of(), nextOwnerJobId);
        haltJvm(
                "a planned restart, for "
                        + (nextOwnerJobId == 0
                                ? "a shared JVM"
                                : "a JVM dedicated to job " + Identifiers.formatId(nextOwnerJobId)),
                /* areJobsSuspect= */ false,
                UNDELAYED_RESTART_EXIT_STATUS);
    }

    /** Like {@link #restartJvm}, but the next JVM adopts nothing from this one. */
    public void restartJvmWithoutState(String cause) {
        crashRecord.discardState();
        restartJvm(cause, /* areJobsSuspect= */ false);
    }

    private void haltJvm(String cause, boolean areJobsSuspect, int exitStatus) {
        if (isPresent) {
            try {
                crashRecord.recordRestart(cause, areJobsSuspect);
            } finally {
                Runtime.getRuntime().halt(exitStatus);
            }
        }
    }

    /** Call this from a shutdown hook if job code has called {@code System.exit}. */
    public void recordExitCall() {
        // The stacks of virtual threads are not among these.
        crashRecord.recordExitCall(
                Thread.getAllStackTraces().entrySet().stream()
                        .filter(
                                stack ->
                                        Arrays.stream(stack.getValue())
                                                .anyMatch(Supervisor::runsHooks))
                        .map(Map.Entry::getKey)
                        .findFirst()
                        .orElse(null));
        JvmShutdown.scheduleHalt(RESTART_EXIT_STATUS);
    }

    private static boolean runsHooks(StackTraceElement frame) {
        return frame.getClassName().equals("java.lang.Shutdown")
                && frame.getMethodName().equals("runHooks");
    }
}
