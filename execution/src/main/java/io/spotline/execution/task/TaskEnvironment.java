package io.spotline.execution.task;

import io.spotline.execution.external.DependencyDigester;
import io.spotline.execution.sidefile.SideFileCopy;
import io.spotline.format.partition.Compression;
import io.spotline.format.source.SourceEnvironment;
import io.spotline.protocol.DependencyRecords;
import io.spotline.protocol.message.CommandUsage;
import io.spotline.protocol.message.ControlFile;
import io.spotline.protocol.message.DependencyRecord;
import io.spotline.protocol.message.DependencyRecordId;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the worker provides to one task attempt. */
public interface TaskEnvironment extends SourceEnvironment {
    /**
     * Returns the blocks of input {@code inputIndex}: one segment per partition of the task's
     * {@code InputRange}, in partition order, holding the file's bytes for the range of buckets.
     * Segments can be on the heap, native or mapped, and are valid until the task returns.
     */
    List<MemorySegment> getInputSegments(int inputIndex);

    /**
     * Returns the index of the task that produced each of {@link #getInputSegments}, or null if no
     * partition has several segments: one for each of its runs and, within a run, of its stripes.
     */
    default int @Nullable [] getSegmentTaskIndexes(int inputIndex) {
        return null;
    }

    /** Returns the instance that all tasks of the process share. */
    TableBudget getTableBudget();

    /** Returns a directory for spill files, which the worker deletes after the attempt. */
    Path getScratchDirectory() throws IOException;

    /**
     * Returns a new directory on the scratch directory's file system, for a process that serves
     * several tasks of the job. The caller deletes it.
     */
    default Path createJobDirectory() throws IOException {
        return Files.createTempDirectory(getScratchDirectory(), "job");
    }

    /** Attributes the files and processes of such a {@code directory} to this attempt. */
    default void adoptJobDirectory(Path directory) {}

    /**
     * Counts {@code byteCount} bytes outside the scratch directory in the disk budget, and returns
     * the action that releases them, which may run after the attempt.
     *
     * @param evictor runs on any thread when the disk is full, and may release the bytes
     * @throws IOException if they exceed the budget
     */
    default Runnable reserveDiskBytes(long byteCount, Runnable evictor) throws IOException {
        return () -> {};
    }

    /**
     * Returns a sealed copy of each set of side files that stage {@code stageIndex} is the source
     * or the union of, on the scratch directory's file system. They are valid until the task
     * returns.
     */
    default List<SideFileCopy> getSideFiles(int stageIndex) throws IOException {
        throw new UnsupportedOperationException(getClass() + " has no side files");
    }

    /** Returns the output path. For a partition file, it can hold stale bytes of any length. */
    Path getOutputFile();

    /** Used only by the stages of a {@code FileSink}. */
    default OutputStore getOutputStore() {
        throw new UnsupportedOperationException(getClass() + " has no output store");
    }

    /**
     * Returns the codec for those blocks of the partition file that it shrinks. It affects neither
     * digests nor raw sizes.
     */
    default Compression getCompression() {
        return Compression.NONE;
    }

    /** Returns null if the attempt always covers its whole task. */
    default @Nullable RangeEnvironment getRangeEnvironment() {
        return null;
    }

    /**
     * Returns whether a later job can resume this one, and so needs the digests of its commands.
     */
    default boolean isJobResumable() {
        return true;
    }

    /** Returns the instance that the job's commands share, so that each file is hashed once. */
    default DependencyDigester getDependencyDigester() {
        return new DependencyDigester(/* jarSha256= */ "");
    }

    /** Makes {@code record} available to the jobs that resume this one. */
    default DependencyRecordId storeDependencyRecord(DependencyRecord record) {
        return DependencyRecords.createId(0, record.toByteArray());
    }

    /** Called for records that the task consumes or emits, which shows that it does not hang. */
    default void recordActivity() {}

    /** Called after each process of a command, on any thread. */
    default void recordCommandUsage(CommandUsage usage) {}

    /** Called after a success, if the task has {@code reports_control_files}. */
    default void recordControlFiles(List<ControlFile> files) {}

    /** Returns a stream whose lines go to the job's log, as those of the program {@code source}. */
    default OutputStream openLog(String source) {
        return OutputStream.nullOutputStream();
    }

    /** Polled between batches of records. */
    boolean isCancelled();

    /**
     * Returns the number of records that a stage must have processed in this JVM before its
     * operators are {@linkplain ClassSpecializer specialized}.
     */
    default long getMinSpecializedRecordCount() {
        // All threads run profiled code until C2 has compiled the copies.
        return 16_000_000L * (1 + Runtime.getRuntime().availableProcessors());
    }
}
