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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Two files in the format of fstab(5): the volumes that should be mounted, and those that are. */
public record MountTable(Path configuredMountsFile, Path activeMountsFile) {
    public static final MountTable SYSTEM =
            new MountTable(Path.of("/etc/fstab"), Path.of("/proc/self/mounts"));

    // ASCII without NUL, which no path has.
    private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\(?!000)([01][0-7]{2})");

    /**
     * Returns a configured mount point that contains {@code path}, if its volume is not mounted.
     */
    public Optional<Path> findBareMountPoint(Path path) throws IOException {
        Path target = StagingDirectory.resolveTarget(path);
        List<Path> activePoints = readActiveMountPoints();
        for (Path configuredPoint : readConfiguredMountPoints()) {
            if (sharesVolumes(configuredPoint, List.of(path, target), activePoints)) {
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
        List<Path> activePoints = readActiveMountPoints();
        List<Path> paths = new ArrayList<>(directories);
        for (Path point : readInactiveMountPoints()) {
            for (String prefix : treePrefixes) {
                if (point.toString().startsWith(prefix)
                        || (sharesVolumes(point, List.of(Path.of(prefix)), activePoints)
                                && StagingDirectory.resolveTarget(point)
                                        .toString()
                                        .startsWith(prefix))) {
                    paths.add(point);
                    break;
                }
            }
        }
        for (Path path : paths) {
            Optional<Path> point = findBareMountPoint(path);
            if (point.isPresent()) {
                return point;
            }
        }
        return Optional.empty();
    }

    /**
     * Returns whether each mounted volume above {@code point} contains one of {@code paths}. A
     * lookup on an unrelated volume could block on its file server.
     */
    private static boolean sharesVolumes(Path point, List<Path> paths, List<Path> activePoints) {
        return activePoints.stream()
                .filter(point::startsWith)
                .allMatch(active -> paths.stream().anyMatch(path -> path.startsWith(active)));
    }

    /** Describes a result of {@link #findBareMountPoint(Path)} for an error message. */
    public String describeBareMountPoint(Path point) {
        return "%s lists the volume at %s, which is not mounted; mount it, or give it the option noauto"
                .formatted(configuredMountsFile, point);
    }

    public List<Path> readActiveMountPoints() throws IOException {
        return readMountPoints(activeMountsFile, _ -> true);
    }

    /** Resolves no links, so a result can be another path of a mounted volume. */
    public List<Path> readInactiveMountPoints() throws IOException {
        List<Path> points = new ArrayList<>(readConfiguredMountPoints());
        points.removeAll(readActiveMountPoints());
        return points;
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
        return readText(file)
                .lines()
                .map(line -> line.strip().split("\\s+", -1))
                .filter(fields -> fields.length > 1 && !fields[0].startsWith("#"))
                .filter(isSelected)
                .map(fields -> Path.of(decodeEscapes(fields[1])))
                .filter(point -> point.isAbsolute() && point.getNameCount() > 0)
                .toList();
    }

    /** Returns "" if the system lacks {@code file}. */
    static String readText(Path file) throws IOException {
        return Files.isReadable(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
    }

    static String decodeEscapes(String field) {
        return OCTAL_ESCAPE
                .matcher(field)
                .replaceAll(
                        escape ->
                                Matcher.quoteReplacement(
                                        Character.toString(Integer.parseInt(escape.group(1), 8))));
    }
}
