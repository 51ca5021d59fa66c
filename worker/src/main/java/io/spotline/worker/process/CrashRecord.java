package io.spotline.worker.process;

import io.spotline.protocol.message.ActiveAttempt;
import io.spotline.protocol.message.ProcessRecord;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.StatePosition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link ProcessRecord} current in the supervisor's file. The supervisor starts another JVM
 * if that file is not empty when this one ends. Nothing is synced, because the page cache outlives
 * the process. Thread-safe.
 */
public final class CrashRecord {
    private static final Logger LOG = LoggerFactory.getLogger(CrashRecord.class);

    private final ProcessRecord.Builder record = ProcessRecord.newBuilder();
    private final List<Entry> entries = new ArrayList<>();

    /** Null without a supervisor, and after the last write. An interrupt would close a channel. */
    private @Nullable RandomAccessFile file;

    private record Entry(ActiveAttempt attempt, JobIdentity job, @Nullable Thread thread) {}

    CrashRecord(@Nullable RandomAccessFile file) {
        this.file = file;
    }

    /** Makes the supervisor replace this JVM if it ends before {@link #clearRecord}. */
    public synchronized void beginRecord(long workerId, long diskBudgetBytes) {
        record.setWorkerId(workerId).setDiskBudgetBytes(diskBudgetBytes);
        writeRecord();
    }

    public synchronized void setLeaderState(long leaderEpoch, StatePosition resolvedPosition) {
        if (leaderEpoch != record.getLeaderEpoch()
                || !resolvedPosition.equals(record.getResolvedPosition())) {
            record.setLeaderEpoch(leaderEpoch).setResolvedPosition(resolvedPosition);
            writeRecord();
        }
    }

    /** Sets {@code ProcessRecord.discarded_slot_seconds} for the next write. */
    public synchronized void setDiscardedSlotSeconds(long slotSeconds) {
        record.setDiscardedSlotSeconds(slotSeconds);
    }

    /** Sets the jobs whose code is in this JVM, and the job that owns the next JVM or 0. */
    public synchronized void setJobs(Collection<Long> loadedJobIds, long nextOwnerJobId) {
        record.clearLoadedJobIds()
                .addAllLoadedJobIds(loadedJobIds)
                .setNextOwnerJobId(nextOwnerJobId);
        if (record.getWorkerId() != 0) {
            writeRecord();
        }
    }

    /**
     * Makes {@code task} a suspect until {@link #removeAttempt}.
     *
     * @param thread the thread that runs it, or null if it waits for the job's {@code define}
     */
    public synchronized void addAttempt(
            RunningTask task, JobIdentity job, @Nullable Thread thread) {
        ActiveAttempt attempt =
                ActiveAttempt.newBuilder()
                        .setTask(task)
                        .setThreadName(thread == null ? "" : thread.getName())
                        .build();
        entries.add(new Entry(attempt, job, thread));
        writeRecord();
    }

    public synchronized void removeAttempt(long attemptId) {
        if (entries.removeIf(entry -> entry.attempt().getTask().getAttemptId() == attemptId)) {
            writeRecord();
        }
    }

    /**
     * Ends the record with the attempt that runs on {@code caller}, or else with those of the job
     * that created {@code caller}. If there are none, as for a pool thread, all stay suspects.
     *
     * @param caller the thread that called {@code System.exit}, or null if that is unknown
     */
    synchronized void recordExitCall(@Nullable Thread caller) {
        if (caller != null) {
            Predicate<Entry> isCaller = entry -> caller.equals(entry.thread());
            Predicate<Entry> isSuspect =
                    entries.stream().anyMatch(isCaller)
                            ? isCaller
                            : entry -> entry.job().ownsThread(caller);
            if (entries.stream().anyMatch(isSuspect)) {
                entries.removeIf(isSuspect.negate());
                record.clearLoadedJobIds();
            }
        }
        record.setHasCalledExit(true);
        writeRecord();
        file = null;
    }

    /** Leaves the next JVM no partitions and no leader state, which a worker id of 0 indicates. */
    synchronized void discardState() {
        record.clear();
    }

    /** Ends the record of a JVM that is about to halt itself. */
    synchronized void recordRestart(String cause, boolean areJobsSuspect) {
        if (!areJobsSuspect) {
            entries.clear();
            record.clearLoadedJobIds();
        }
        record.setRestartCause(cause);
        writeRecord();
        file = null;
    }

    /** Makes the supervisor exit with this JVM. */
    public synchronized void clearRecord() {
        try (RandomAccessFile openFile = file) {
            if (openFile != null) {
                openFile.setLength(0);
            }
        } catch (IOException e) {
            LOG.warn("Cannot clear the crash record: {}", e.toString());
        }
        file = null;
    }

    private void writeRecord() {
        if (file == null) {
            return;
        }
        record.clearAttempts();
        entries.forEach(entry -> record.addAttempts(entry.attempt()));
        try {
            // One write call, so that a kill leaves either version.
            ByteArrayOutputStream content = new ByteArrayOutputStream();
            record.build().writeDelimitedTo(content);
            file.seek(0);
            file.write(content.toByteArray());
        } catch (IOException e) {
            // An outdated record would name the wrong suspects and the wrong resolved_position.
            LOG.warn("Cannot write the crash record, so a crash will end this worker", e);
            clearRecord();
        }
    }
}
