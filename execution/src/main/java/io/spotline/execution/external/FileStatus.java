package io.spotline.execution.external;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;

/** The result of {@code stat}. Two equal results belong to the same version of a file. */
public record FileStatus(
        int mode,
        int userId,
        int groupId,
        long size,
        long inode,
        Instant modificationTime,
        Instant changeTime) {
    private static final int TYPE_MASK = 0170000;
    private static final FileStatus ABSENT = createFailure(0);
    private static final FileStatus DENIED = createFailure(1);

    /** Two changes within one tick of the kernel's clock have the same change time. */
    private static final Duration CLOCK_TICK = Duration.ofMillis(20);

    /** The tick of a file system whose times have no fraction of a second. */
    private static final Duration COARSE_TICK = Duration.ofSeconds(2);

    private static FileStatus createFailure(int mode) {
        return new FileStatus(mode, 0, 0, 0, 0, Instant.EPOCH, Instant.EPOCH);
    }

    /** A path whose lookup fails has a status too. */
    public static FileStatus readStatus(Path path, LinkOption... options) throws IOException {
        Map<String, Object> values;
        try {
            values =
                    Files.readAttributes(
                            path, "unix:mode,uid,gid,size,ino,lastModifiedTime,ctime", options);
        } catch (AccessDeniedException _) {
            return DENIED;
        } catch (FileSystemException _) {
            return ABSENT;
        }
        return new FileStatus(
                (int) getValue(values, "mode"),
                (int) getValue(values, "uid"),
                (int) getValue(values, "gid"),
                (long) getValue(values, "size"),
                (long) getValue(values, "ino"),
                ((FileTime) getValue(values, "lastModifiedTime")).toInstant(),
                ((FileTime) getValue(values, "ctime")).toInstant());
    }

    /**
     * Returns the status once any further change of {@code path} must alter it, and throws if it
     * changes until then.
     */
    public static FileStatus readSettledStatus(Path path) throws IOException {
        FileStatus status = readStatus(path);
        if (status.isSettled()) {
            return status;
        }
        try {
            Thread.sleep(status.getTick());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while examining path=" + path);
        }
        if (!status.equals(readStatus(path))) {
            throw new IOException(path + " changed while it was in use");
        }
        return status;
    }

    private static Object getValue(Map<String, Object> values, String name) {
        return Objects.requireNonNull(values.get(name));
    }

    public boolean isSettled() {
        return Duration.between(changeTime, Instant.now()).abs().compareTo(getTick()) > 0;
    }

    private Duration getTick() {
        return changeTime.equals(changeTime.truncatedTo(ChronoUnit.SECONDS))
                ? COARSE_TICK
                : CLOCK_TICK;
    }

    int getType() {
        return mode & TYPE_MASK;
    }

    public boolean exists() {
        return getType() != 0;
    }

    public boolean isRegularFile() {
        return getType() == 0100000;
    }

    public boolean isDirectory() {
        return getType() == 0040000;
    }

    public boolean isSymbolicLink() {
        return getType() == 0120000;
    }
}
