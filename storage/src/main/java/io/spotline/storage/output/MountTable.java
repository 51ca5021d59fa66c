package io.spotline.storage.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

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
        for (Path configuredPoint : readConfiguredMountPoints()) {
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

    /**
     * Returns a configured mount point whose volume is not mounted, and that is at or above one of
     * {@code directories}, or has a path that starts with one of {@code treePrefixes}.
     */
    public Optional<Path> findBareMountPoint(
            Collection<Path> directories, Collection<String> treePrefixes) throws IOException {
        List<Path> inactivePoints = new ArrayList<>(readConfiguredMountPoints());
        inactivePoints.removeAll(readActiveMountPoints());
        if (inactivePoints.isEmpty()) {
            return Optional.empty();
        }
        List<Path> paths = new ArrayList<>(directories);
        inactivePoints.stream()
                .filter(point -> treePrefixes.stream().anyMatch(point.toString()::startsWith))
                .forEach(paths::add);
        for (Path path : paths) {
            Optional<Path> point = findBareMountPoint(path);
            if (point.isPresent()) {
                return point;
            }
        }
        return Optional.empty();
    }

    /** Describes a result of {@link #findBareMountPoint(Path)} for an error message. */
    public String describeBareMountPoint(Path point) {
        return "%s lists the volume at %s, which is not mounted; mount it, or give it the option noauto"
                .formatted(configuredMountsFile, point);
    }

    public List<Path> readActiveMountPoints() throws IOException {
        return readMountPoints(activeMountsFile, _ -> true);
    }

    /** Omits the volumes that are mounted only on request. */
    private List<Path> readConfiguredMountPoints() throws IOException {
        return readMountPoints(
                configuredMountsFile,
                fields ->
                        fields.length < 4 || !List.of(fields[3].split(",", -1)).contains("noauto"));
    }

    private static List<Path> readMountPoints(Path file, Predicate<String[]> isSelected)
            throws IOException {
        if (!Files.isReadable(file)) {
            return List.of();
        }
        return new String(Files.readAllBytes(file), UTF_8)
                .lines()
                .map(line -> line.strip().split("\\s+", -1))
                .filter(fields -> fields.length > 1 && !fields[0].startsWith("#"))
                .filter(isSelected)
                .map(fields -> Path.of(fields[1].replace("\\040", " ")))
                .filter(point -> point.isAbsolute() && point.getNameCount() > 0)
                .toList();
    }
}
