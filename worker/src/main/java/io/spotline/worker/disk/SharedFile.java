package io.spotline.worker.disk;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The reference count of a partition file. The inventory and every reader hold a reference, and the
 * last release deletes the file.
 */
final class SharedFile {
    private final Path path;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    SharedFile(Path path) {
        this.path = path;
    }

    Path getPath() {
        return path;
    }

    /** Adds a reference, unless the last one is gone. */
    boolean tryRetain() {
        return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void releaseFile() {
        if (referenceCount.decrementAndGet() == 0) {
            DataDirectory.deleteTree(path);
        }
    }
}
