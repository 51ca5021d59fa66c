package io.spotline.execution.sidefile;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.spotline.storage.output.NativeFunctions;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * An inotify watch of one file. It sees a write through any hard link, also if the writer restores
 * the modification time. The change time cannot serve for that, because each new link sets it. The
 * JDK's {@code WatchService} watches only directories, and delivers its events with a delay.
 */
final class WriteWatch {
    private static final int IN_MODIFY = 0x2;
    private static final int IN_CLOSE_WRITE = 0x8;
    private static final int IN_Q_OVERFLOW = 0x4000;
    private static final int IN_IGNORED = 0x8000;
    private static final int IN_NONBLOCK = 0x800;
    private static final int IN_CLOEXEC = 0x80000;

    /** The size of a {@code struct inotify_event} without a name. */
    private static final int EVENT_BYTES = 16;

    private static final Map<Integer, WriteWatch> WATCHES_BY_DESCRIPTOR = new HashMap<>();
    private static final MemorySegment EVENTS = Arena.global().allocate(256 * EVENT_BYTES, 8);

    /** All watches share one instance, because a user has only 128. Negative until it exists. */
    private static int instanceDescriptor = -1;

    /** Negative if the kernel's limits allow no further watch. */
    private final int descriptor;

    private long eventCount;
    private volatile boolean isModified;

    private WriteWatch(int descriptor) {
        this.descriptor = descriptor;
    }

    static synchronized WriteWatch watchFile(Path file) throws IOException {
        if (instanceDescriptor < 0) {
            instanceDescriptor =
                    (int)
                            NativeFunctions.callFunction(
                                    "inotify_init1",
                                    FunctionDescriptor.of(JAVA_INT, JAVA_INT),
                                    IN_NONBLOCK | IN_CLOEXEC);
        }
        try (Arena arena = Arena.ofConfined()) {
            int descriptor =
                    (int)
                            NativeFunctions.callFunction(
                                    "inotify_add_watch",
                                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT),
                                    instanceDescriptor,
                                    arena.allocateFrom(file.toString()),
                                    IN_MODIFY | IN_CLOSE_WRITE);
            WriteWatch watch = new WriteWatch(descriptor);
            if (descriptor >= 0) {
                WATCHES_BY_DESCRIPTOR.put(descriptor, watch);
            }
            return watch;
        }
    }

    /** Makes {@link #getEventCount} include every write that has returned. */
    static synchronized void readEvents() throws IOException {
        for (long byteCount = EVENTS.byteSize(); byteCount == EVENTS.byteSize(); ) {
            byteCount =
                    NativeFunctions.callFunction(
                            "read",
                            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG),
                            instanceDescriptor,
                            EVENTS,
                            EVENTS.byteSize());
            for (long offset = 0; offset < byteCount; offset += EVENT_BYTES) {
                WriteWatch watch = WATCHES_BY_DESCRIPTOR.get(EVENTS.get(JAVA_INT, offset));
                if (watch != null) {
                    watch.eventCount++;
                    watch.isModified |=
                            (EVENTS.get(JAVA_INT, offset + Integer.BYTES) & IN_MODIFY) != 0;
                    if ((EVENTS.get(JAVA_INT, offset + Integer.BYTES) & IN_IGNORED) != 0) {
                        watch.releaseWatch();
                    }
                } else if ((EVENTS.get(JAVA_INT, offset + Integer.BYTES) & IN_Q_OVERFLOW) != 0) {
                    WATCHES_BY_DESCRIPTOR.values().forEach(other -> other.eventCount++);
                }
            }
        }
    }

    /** Returns a number that starts at 0, and grows whenever the file may have been written. */
    long getEventCount() {
        synchronized (WriteWatch.class) {
            return descriptor < 0 ? ++eventCount : eventCount;
        }
    }

    /** Returns whether the file is known to have been written or truncated. */
    boolean isModified() {
        return isModified;
    }

    /** The kernel removes the watch with the file's last link. */
    void releaseWatch() {
        synchronized (WriteWatch.class) {
            WATCHES_BY_DESCRIPTOR.remove(descriptor);
        }
    }
}
