package io.spotline.worker.task;

import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.disk.PartitionStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps spill files and unfinished files within the disk budget. It measures files instead of
 * counting writes, so it also covers what external commands write. Confined to the worker loop.
 */
final class DiskMonitor {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    /** An attempt or a transfer. */
    interface FileWriter {
        /**
         * Returns a function that measures this writer's files. It can block, and runs off the
         * loop.
         */
        LongSupplier createSizeProbe();

        boolean isFinished();

        /** Stops and deletes the files, and reports {@code cause} as a transient failure. */
        void abortWriting(IOException cause);
    }

    private final WorkerLoop loop;
    private final PartitionStore partitions;
    private final Supplier<List<FileWriter>> writerSupplier;
    private boolean isRunning;

    /** {@code writerSupplier} lists the writers in the order in which to abort them. */
    DiskMonitor(
            WorkerLoop loop, PartitionStore partitions, Supplier<List<FileWriter>> writerSupplier) {
        this.loop = loop;
        this.partitions = partitions;
        this.writerSupplier = writerSupplier;
    }

    /** Checks periodically until no writer is left. */
    void startChecks() {
        if (!isRunning) {
            isRunning = true;
            loop.scheduleAction(CHECK_INTERVAL, this::measureWriters);
        }
    }

    private void measureWriters() {
        List<FileWriter> writers = writerSupplier.get();
        if (writers.isEmpty()) {
            isRunning = false;
            partitions.setTemporaryBytes(0);
            return;
        }
        List<LongSupplier> probes = writers.stream().map(FileWriter::createSizeProbe).toList();
        loop.runBlocking(
                () -> probes.stream().mapToLong(LongSupplier::getAsLong).toArray(),
                sizes -> {
                    enforceBudget(writers, sizes);
                    loop.scheduleAction(CHECK_INTERVAL, this::measureWriters);
                });
    }

    private void enforceBudget(List<FileWriter> writers, long[] sizes) {
        long temporaryBytes = 0;
        for (int index = 0; index < sizes.length; index++) {
            // The file of a writer that has finished since is deleted, or counts as a partition.
            sizes[index] = writers.get(index).isFinished() ? 0 : sizes[index];
            temporaryBytes += sizes[index];
        }
        partitions.setTemporaryBytes(temporaryBytes);
        long freeBytes = partitions.getBudgetBytes() - partitions.getUsedBytes();
        for (int index = 0; index < sizes.length && temporaryBytes > freeBytes; index++) {
            if (sizes[index] > 0) {
                writers.get(index)
                        .abortWriting(
                                new IOException(
                                        "temporaryBytes=%d and usedBytes=%d exceed diskBudgetBytes=%d"
                                                .formatted(
                                                        temporaryBytes,
                                                        partitions.getUsedBytes(),
                                                        partitions.getBudgetBytes())));
                temporaryBytes -= sizes[index];
            }
        }
    }
}
