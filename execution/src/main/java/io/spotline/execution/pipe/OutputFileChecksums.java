package io.spotline.execution.pipe;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.spotline.execution.task.ChecksummedFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The checksums of the files that the commands of one key have written, as of the last exit. */
final class OutputFileChecksums {
    /** Two changes within this time can have the same change time. */
    private static final Duration TIMESTAMP_RESOLUTION = Duration.ofSeconds(2);

    private record Scan(ChecksummedFile file, Instant changeTime, Instant scanTime) {
        boolean isCurrent(Instant currentChangeTime) {
            return changeTime.equals(currentChangeTime)
                    && changeTime.plus(TIMESTAMP_RESOLUTION).isBefore(scanTime);
        }
    }

    private Map<Path, Scan> scansByPath = Map.of();

    /** Call when a command has exited. Reads those of {@code paths} that it may have changed. */
    void scanFiles(List<Path> paths) throws IOException {
        Map<Path, Scan> newScansByPath = new HashMap<>();
        for (Path path : paths) {
            if (Files.isRegularFile(path, NOFOLLOW_LINKS) && Files.isReadable(path)) {
                Path realPath = path.toRealPath();
                Instant scanTime = Instant.now();
                Instant changeTime =
                        ((FileTime) Files.getAttribute(path, "unix:ctime")).toInstant();
                Scan scan = scansByPath.get(realPath);
                newScansByPath.put(
                        realPath,
                        scan != null && scan.isCurrent(changeTime)
                                ? scan
                                : new Scan(
                                        ChecksummedFile.scanFile(realPath), changeTime, scanTime));
            }
        }
        scansByPath = newScansByPath;
    }

    /** For a scanned file, the stream throws before it would return a byte that has changed. */
    InputStream openFile(Path path) throws IOException {
        Scan scan = scansByPath.get(path.toRealPath());
        return scan == null ? Files.newInputStream(path) : scan.file().openStream();
    }
}
