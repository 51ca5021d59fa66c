package io.spotline.execution.sidefile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a command's hard link to a side file by a copy before the command changes its mode or
 * times, which concurrent commands would see. The copy must not be written either, so that a
 * command has the same outcome where it cannot be observed. Thread-safe.
 */
public final class PrivateCopies {
    private final List<SideFileCopy> sharedCopies;
    private final Path workingDirectory;
    private final Map<Path, WriteWatch> watchesByPath = new LinkedHashMap<>();
    private @Nullable IOException failure;

    /** The parent of {@code workingDirectory} belongs to the command too. */
    public PrivateCopies(List<SideFileCopy> sharedCopies, Path workingDirectory)
            throws IOException {
        this.sharedCopies = sharedCopies;
        this.workingDirectory = workingDirectory.toRealPath();
    }

    /** Call before a change of {@code path}. Does nothing unless that leads to a side file. */
    public synchronized void isolateFile(Path path) {
        Path link = findSharedLink(path);
        if (link == null) {
            return;
        }
        try {
            Path copy = Files.createTempFile(workingDirectory.resolveSibling(""), "side", null);
            copyFile(link, copy);
            watchesByPath.put(workingDirectory.relativize(link), WriteWatch.watchFile(copy));
            Files.move(copy, link, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException exception) {
            failure = exception;
        }
    }

    /**
     * Each process that this JVM starts holds its descriptors for a moment. One that is open for
     * writing {@code target} would make its execution fail with ETXTBSY, so cp writes it.
     */
    private static void copyFile(Path source, Path target) throws IOException {
        ProcessBuilder builder =
                new ProcessBuilder(
                                "cp",
                                "--preserve=mode,timestamps",
                                source.toString(),
                                target.toString())
                        .redirectErrorStream(true);
        builder.environment().put("LC_ALL", "C");
        Process process = builder.start();
        String errorText = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
        int status = process.onExit().join().exitValue();
        if (status != 0) {
            throw new IOException(
                    "the copy of side file %s failed with status %d: %s"
                            .formatted(source, status, errorText));
        }
    }

    private @Nullable Path findSharedLink(Path path) {
        try {
            if (!Files.isRegularFile(path) || (int) Files.getAttribute(path, "unix:nlink") == 1) {
                return null;
            }
            Path link = path.toRealPath();
            Object key = Files.getAttribute(link, "fileKey");
            return link.startsWith(workingDirectory)
                            && Files.isWritable(link.resolveSibling(""))
                            && sharedCopies.stream().anyMatch(copy -> copy.hasFileKey(key))
                    ? link
                    : null;
        } catch (IOException _) {
            // The command's own call fails too.
            return null;
        }
    }

    /** Throws if a copy has been written, or could not be made. */
    public synchronized void verifyFiles() throws IOException {
        if (failure != null) {
            throw failure;
        }
        if (!watchesByPath.isEmpty()) {
            WriteWatch.readEvents();
        }
        for (Map.Entry<Path, WriteWatch> entry : watchesByPath.entrySet()) {
            if (entry.getValue().isModified()) {
                throw new IOException(
                        SideFileCopy.describeDamage(
                                entry.getKey().toString(), SideFileCopy.WRITE_PROBLEM));
            }
        }
    }
}
