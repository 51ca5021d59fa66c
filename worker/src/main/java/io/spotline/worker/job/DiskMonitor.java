package io.spotline.worker.job;

import io.spotline.execution.TaskFailedException;
import io.spotline.protocol.message.FailureKind;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.disk.DiskBudgetException;
import io.spotline.worker.disk.PartitionStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps spill files and unfinished files within the disk budget. It measures files instead of
 * counting writes, so it also covers what external commands write. Confined to the worker loop.
 */
public final class DiskMonitor {
    private static final long MIN_INTERVAL_MILLIS = 100;
    private static final long MAX_INTERVAL_MILLIS = 1000;

    /** More than one writer achieves: 2 GB/s. */
    private static final long MAX_WRITER_BYTES_PER_MILLI = 2_000_000;

    /** An attempt or a transfer. */
    public interface FileWriter {
        /**
         * Returns a function that measures this writer's files. It can block, and runs off the
         * loop.
         */
        LongSupplier createSizeProbe();

        WorkerJob getJob();

        boolean isFinished();

        /** Stops and deletes the files, and reports {@code cause}. */
        void abortWriting(TaskFailedException cause);
    }

    private record Usage(FileWriter writer, long byteCount) {}

    private final WorkerLoop loop;
    private final PartitionStore partitions;
    private final Supplier<List<FileWriter>> writerSupplier;
    private final Set<FileWriter> abortedWriters = new HashSet<>();
    private boolean isRunning;
    private long temporaryBytes;

    /** {@code writerSupplier} lists the writers in the order in which to abort them. */
    public DiskMonitor(
            WorkerLoop loop, PartitionStore partitions, Supplier<List<FileWriter>> writerSupplier) {
        this.loop = loop;
        this.partitions = partitions;
        this.writerSupplier = writerSupplier;
    }

    /** Checks periodically until no writer is left. */
    public void startChecks() {
        if (!isRunning) {
            isRunning = true;
            scheduleCheck(1);
        }
    }

    /** A check wakes two threads, so it is rare while the writers cannot fill the budget soon. */
    private void scheduleCheck(int writerCount) {
        long freeBytes =
                partitions.getBudgetBytes()
                        - partitions.getUsedBytes()
                        - partitions.getRetainedBytes()
                        - temporaryBytes;
        long fillMillis = freeBytes / MAX_WRITER_BYTES_PER_MILLI / writerCount;
        loop.scheduleAction(
                Duration.ofMillis(Math.clamp(fillMillis, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS)),
                this::measureWriters);
    }

    /** Returns the size of the writers' files at the latest check. */
    public long getTemporaryBytes() {
        return temporaryBytes;
    }

    private void measureWriters() {
        List<FileWriter> writers = writerSupplier.get();
        abortedWriters.removeIf(FileWriter::isFinished);
        if (writers.isEmpty()) {
            isRunning = false;
            temporaryBytes = 0;
            return;
        }
        List<LongSupplier> probes = writers.stream().map(FileWriter::createSizeProbe).toList();
        loop.runBlocking(
                () -> probes.stream().mapToLong(LongSupplier::getAsLong).toArray(),
                sizes -> {
                    enforceBudget(writers, sizes);
                    scheduleCheck(writers.size());
                });
    }

    private void enforceBudget(List<FileWriter> writers, long[] sizes) {
        List<Usage> usages = new ArrayList<>();
        for (int index = 0; index < sizes.length; index++) {
            // The file of a writer that has finished since is deleted, or counts as a partition.
            if (sizes[index] > 0 && !writers.get(index).isFinished()) {
                usages.add(new Usage(writers.get(index), sizes[index]));
            }
        }
        temporaryBytes = sumBytes(usages);
        usages.removeIf(usage -> abortedWriters.contains(usage.writer()));
        partitions.evictCachedFiles(partitions.getBudgetBytes() - sumBytes(usages));
        long freeBytes = Math.max(0, partitions.getBudgetBytes() - partitions.getUsedBytes());
        // The oldest writer that fits by itself always continues, so writers cannot abort each
        // other without end.
        long totalBytes = sumBytes(usages);
        long keptBytes = 0;
        for (Usage usage : usages.reversed()) {
            if (keptBytes + usage.byteCount() <= freeBytes) {
                keptBytes += usage.byteCount();
            } else {
                abortWriter(usage, totalBytes, freeBytes);
            }
        }
    }

    private void abortWriter(Usage aborted, long totalBytes, long freeBytes) {
        FailureKind kind =
                aborted.byteCount() > freeBytes
                        ? FailureKind.FAILURE_KIND_WORKER
                        : FailureKind.FAILURE_KIND_PREEMPTED;
        String message =
                ("the attempt's temporaryBytes=%d, otherTemporaryBytes=%d and the partitions'"
                                + " usedBytes=%d exceed diskBudgetBytes=%d (the worker's --disk-budget)")
                        .formatted(
                                aborted.byteCount(),
                                totalBytes - aborted.byteCount(),
                                partitions.getUsedBytes(),
                                partitions.getBudgetBytes());
        abortedWriters.add(aborted.writer());
        aborted.writer()
                .abortWriting(
                        TaskFailures.createFailure(
                                kind,
                                message,
                                new DiskBudgetException(message, aborted.byteCount())));
    }

    private static long sumBytes(List<Usage> usages) {
        return usages.stream().mapToLong(Usage::byteCount).sum();
    }
}
