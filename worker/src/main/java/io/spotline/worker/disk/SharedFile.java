package io.spotline.worker.disk;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The reference count of a partition file. The inventory and every reader hold a reference, because
 * after the last one another partition can overwrite the file with blocks whose checksums are
 * valid.
 */
final class SharedFile {
    // An older file may have left the page cache, and overwriting it would read it back.
    private static final Duration MAX_RECYCLING_AGE = Duration.ofMinutes(1);

    private final Path path;
    private final long byteCount;
    private final FileRecycler recycler;
    private final long createdNanos = System.nanoTime();
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private volatile boolean isRecyclable = true;

    SharedFile(Path path, long byteCount, FileRecycler recycler) {
        this.path = path;
        this.byteCount = byteCount;
        this.recycler = recycler;
    }

    Path getPath() {
        return path;
    }

    /** Adds a reference, unless the last one is gone. */
    boolean tryRetain() {
        return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    /** Makes the last release delete the file, which leaves its content to existing mappings. */
    void preventRecycling() {
        isRecyclable = false;
    }

    void releaseFile() {
        if (referenceCount.decrementAndGet() > 0) {
            return;
        }
        if (isRecyclable && System.nanoTime() - createdNanos < MAX_RECYCLING_AGE.toNanos()) {
            recycler.recycleFile(path, byteCount);
        } else {
            DataDirectory.deleteTree(path);
        }
    }
}
