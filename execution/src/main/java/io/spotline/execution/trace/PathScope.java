package io.spotline.execution.trace;

import io.spotline.execution.external.PythonBytecode;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Decides which paths can be dependencies of a command. Its arguments contain no link. */
final class PathScope {
    static final String TEMPORARY_VARIABLE = "TMPDIR";

    /** The state of the machine or of the process, and the performance counters of JVMs. */
    private static final Pattern IGNORED_PATH =
            Pattern.compile(
                    "/(proc|sys|tmp/hsperfdata_[^/]*"
                            + "|dev/(null|zero|full|u?random|tty|ptmx|pts|fd|std(in|out|err)))(/.*)?",
                    Pattern.DOTALL);

    private static final Set<Path> STANDARD_TEMPORARY_DIRECTORIES =
            Set.of(Path.of("/tmp"), Path.of("/var/tmp"), Path.of("/dev/shm"));

    /** The value of TMPDIR. */
    private final Path temporaryDirectory;

    private final List<Path> pinnedDirectories;

    /** What the command has created or replaced. */
    private final Set<Path> ownPaths = new HashSet<>();

    PathScope(List<Path> pinnedDirectories, Path temporaryDirectory) {
        this.temporaryDirectory = temporaryDirectory;
        this.pinnedDirectories = pinnedDirectories;
        ownPaths.addAll(pinnedDirectories);
    }

    void addOwnPath(Path path) {
        ownPaths.add(path);
    }

    boolean isExternal(Path path) {
        return !isOwn(path) && !isIgnored(path) && !PythonBytecode.isCachePath(path);
    }

    static boolean isIgnored(Path path) {
        return IGNORED_PATH.matcher(path.toString()).matches();
    }

    boolean isOwn(Path path) {
        for (Path ancestor = path; ancestor != null; ancestor = ancestor.getParent()) {
            if (ownPaths.contains(ancestor)) {
                return true;
            }
        }
        return false;
    }

    boolean isPinned(Path path) {
        return pinnedDirectories.stream().anyMatch(path::startsWith);
    }

    /** Returns whether {@code path} leads to a directory that has another name on each worker. */
    boolean isWorkerSpecific(Path path) {
        return temporaryDirectory.startsWith(path)
                || pinnedDirectories.stream().anyMatch(directory -> directory.startsWith(path));
    }

    boolean isInTemporaryDirectory(Path path) {
        Path parent = path.getParent();
        return parent != null && isTemporaryDirectory(parent);
    }

    boolean isTemporaryDirectory(Path path) {
        return path.equals(temporaryDirectory) || STANDARD_TEMPORARY_DIRECTORIES.contains(path);
    }

    /** Returns whether the command can have derived {@code path} from TMPDIR. */
    boolean dependsOnTemporaryDirectory(Path path) {
        return path.startsWith(temporaryDirectory);
    }
}
