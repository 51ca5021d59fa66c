package io.spotline.worker.disk;

import io.spotline.worker.concurrent.WorkerLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Keeps the files of deleted partitions for a few seconds, for new partitions to overwrite. Writing
 * to cached pages takes a third to a thirtieth of the CPU time of allocating new ones (see
 * journal/shuffle-transport.md). Thread-safe; all methods can block.
 */
final class FileRecycler {
    private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(10);
    private static final long MIN_FILE_BYTES = 256 << 10;
    private static final int MAX_FILE_COUNT = 1024;

    private final WorkerLoop loop;
    private final DataDirectory directory;
    private final LongSupplier capacityBytes;
    private final List<FreeFile> freeFiles = new ArrayList<>();
    private long freeBytes;
    private boolean isExpiryScheduled;

    private record FreeFile(Path path, long byteCount, long freedNanos) {}

    /** {@code capacityBytes} is the part of the disk budget that partitions do not use. */
    FileRecycler(WorkerLoop loop, DataDirectory directory, LongSupplier capacityBytes) {
        this.loop = loop;
        this.directory = directory;
        this.capacityBytes = capacityBytes;
    }

    /** Keeps or deletes {@code file}, which no reader may ever access again. */
    void recycleFile(Path file, long byteCount) {
        if (byteCount < MIN_FILE_BYTES || !addFile(file, byteCount)) {
            DataDirectory.deleteTree(file);
        }
    }

    private synchronized boolean addFile(Path file, long byteCount) {
        if (freeFiles.size() >= MAX_FILE_COUNT
                || freeBytes + byteCount > capacityBytes.getAsLong()) {
            return false;
        }
        Path freePath = directory.allocatePath("recycled", ".free");
        if (!renameFile(file, freePath)) {
            return false;
        }
        freeFiles.add(new FreeFile(freePath, byteCount, System.nanoTime()));
        freeBytes += byteCount;
        scheduleExpiry();
        return true;
    }

    /** Moves the file whose size is closest to {@code expectedBytes}, if any, to {@code target}. */
    void reuseFile(Path target, long expectedBytes) {
        if (expectedBytes < MIN_FILE_BYTES) {
            return;
        }
        FreeFile closest;
        synchronized (this) {
            if (freeFiles.isEmpty()) {
                return;
            }
            closest =
                    Collections.min(
                            freeFiles,
                            Comparator.comparingLong(
                                    file -> Math.abs(file.byteCount() - expectedBytes)));
            freeFiles.remove(closest);
            freeBytes -= closest.byteCount();
        }
        if (!renameFile(closest.path(), target)) {
            DataDirectory.deleteTree(closest.path());
        }
    }

    private static boolean renameFile(Path source, Path target) {
        try {
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private synchronized void scheduleExpiry() {
        if (!isExpiryScheduled && !freeFiles.isEmpty()) {
            isExpiryScheduled = true;
            loop.scheduleAction(
                    MAX_IDLE_TIME.dividedBy(4), () -> loop.runBlocking(this::deleteExpiredFiles));
        }
    }

    private void deleteExpiredFiles() {
        deleteFiles(
                file ->
                        System.nanoTime() - file.freedNanos() > MAX_IDLE_TIME.toNanos()
                                || freeBytes > capacityBytes.getAsLong());
        synchronized (this) {
            isExpiryScheduled = false;
            scheduleExpiry();
        }
    }

    void deleteAllFiles() {
        deleteFiles(_ -> true);
    }

    private void deleteFiles(Predicate<FreeFile> condition) {
        List<FreeFile> selected;
        synchronized (this) {
            selected = freeFiles.stream().filter(condition).toList();
            freeFiles.removeAll(selected);
            freeBytes -= selected.stream().mapToLong(FreeFile::byteCount).sum();
        }
        selected.forEach(file -> DataDirectory.deleteTree(file.path()));
    }
}
