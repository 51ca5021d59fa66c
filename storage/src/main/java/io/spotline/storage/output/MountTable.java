package io.spotline.storage.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Two files in the format of fstab(5): the volumes that should be mounted, and those that are. */
public record MountTable(Path configuredMountsFile, Path activeMountsFile) {
    public static final MountTable SYSTEM =
            new MountTable(Path.of("/etc/fstab"), Path.of("/proc/self/mounts"));

    /**
     * Returns a configured mount point that contains {@code path}, if its volume is not mounted.
     */
    public Optional<Path> findBareMountPoint(Path path) throws IOException {
        Path target = StagingDirectory.resolveTarget(path);
        List<Path> activePoints = readActiveMountPoints();
        for (Path configuredPoint : readMountPoints(configuredMountsFile)) {
            // A lookup on an unrelated volume could block on its file server.
            if (activePoints.stream()
                    .filter(configuredPoint::startsWith)
                    .allMatch(active -> path.startsWith(active) || target.startsWith(active))) {
                Path point = StagingDirectory.resolveTarget(configuredPoint);
                if (target.startsWith(point)
                        && activePoints.stream()
                                .noneMatch(
                                        active ->
                                                active.startsWith(point)
                                                        && target.startsWith(active))) {
                    return Optional.of(configuredPoint);
                }
            }
        }
        return Optional.empty();
    }

    public List<Path> readActiveMountPoints() throws IOException {
        return readMountPoints(activeMountsFile);
    }

    private static List<Path> readMountPoints(Path file) throws IOException {
        if (!Files.isReadable(file)) {
            return List.of();
        }
        return new String(Files.readAllBytes(file), UTF_8)
                .lines()
                .map(line -> line.strip().split("\\s+", -1))
                .filter(fields -> fields.length > 1 && !fields[0].startsWith("#"))
                .map(fields -> Path.of(fields[1].replace("\\040", " ")))
                .filter(point -> point.isAbsolute() && point.getNameCount() > 0)
                .toList();
    }
}
