package io.spotline.execution.external;

import static io.spotline.storage.output.NativeFunctions.callFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/**
 * Observes with inotify whether any process of this machine reads certain files. {@code
 * WatchService} does not report reads. Thread-safe.
 */
final class ReadWatcher implements Closeable {
    private static final int IN_NONBLOCK = 0x800;
    private static final int IN_CLOEXEC = 0x80000;
    private static final int IN_ACCESS = 0x1;
    private static final int IN_CLOSE_NOWRITE = 0x10;
    private static final int IN_DELETE_SELF = 0x400;
    private static final int IN_MOVE_SELF = 0x800;
    private static final int IN_ISDIR = 0x40000000;

    // The layout of struct inotify_event.
    private static final int MASK_OFFSET = 4;
    private static final int NAME_LENGTH_OFFSET = 12;
    private static final int NAME_OFFSET = 16;

    private static final int BUFFER_BYTES = 64 << 10;

    /** Bounds the time for which the reads of other files in a directory can delay the caller. */
    private static final int MAX_BUFFER_COUNT = 16;

    private final Set<String> absentFileNames = new HashSet<>();
    private final int descriptor;
    private boolean isClosed;

    ReadWatcher() throws IOException {
        descriptor =
                (int)
                        callFunction(
                                "inotify_init1",
                                FunctionDescriptor.of(JAVA_INT, JAVA_INT),
                                IN_NONBLOCK | IN_CLOEXEC);
        if (descriptor < 0) {
            throw new IOException("inotify_init1 failed");
        }
    }

    /** If {@code file} does not exist, its directory must. */
    synchronized void addFile(Path file) throws IOException {
        Path watchedPath = file;
        if (!Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
            absentFileNames.add(FileDigests.getFileName(file));
            watchedPath = file.resolveSibling(".");
        }
        try (Arena arena = Arena.ofConfined()) {
            if (callFunction(
                            "inotify_add_watch",
                            FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT),
                            descriptor,
                            arena.allocateFrom(watchedPath.toString()),
                            IN_ACCESS | IN_CLOSE_NOWRITE | IN_DELETE_SELF | IN_MOVE_SELF)
                    < 0) {
                throw new IOException("inotify_add_watch failed for path=" + watchedPath);
            }
        }
    }

    /** Returns false if a file was read, moved or deleted, or events were lost. Call once. */
    synchronized boolean areFilesUnread() throws IOException {
        if (isClosed) {
            return false;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment buffer = arena.allocate(BUFFER_BYTES, Integer.BYTES);
            for (int bufferIndex = 0; bufferIndex < MAX_BUFFER_COUNT; bufferIndex++) {
                long byteCount =
                        callFunction(
                                "read",
                                FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG),
                                descriptor,
                                buffer,
                                buffer.byteSize());
                if (byteCount <= 0) {
                    return true;
                }
                if (hasRelevantEvent(buffer.asSlice(0, byteCount))) {
                    return false;
                }
            }
            return false;
        }
    }

    /** An event has a name only if it concerns an entry of a watched directory. */
    private boolean hasRelevantEvent(MemorySegment events) {
        for (long offset = 0; offset < events.byteSize(); ) {
            int nameLength = events.get(JAVA_INT, offset + NAME_LENGTH_OFFSET);
            int mask = events.get(JAVA_INT, offset + MASK_OFFSET);
            boolean isListing =
                    (mask & IN_ISDIR) != 0 && (mask & (IN_ACCESS | IN_CLOSE_NOWRITE)) != 0;
            if (!isListing
                    && (nameLength == 0
                            || absentFileNames.contains(events.getString(offset + NAME_OFFSET)))) {
                return true;
            }
            offset += NAME_OFFSET + nameLength;
        }
        return false;
    }

    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        try {
            callFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT), descriptor);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
