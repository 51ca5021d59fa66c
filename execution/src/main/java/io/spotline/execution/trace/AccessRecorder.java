package io.spotline.execution.trace;

import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_BYTECODE;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_CONTENT;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_ENTRY;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_LINK_COUNT;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_LISTING;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_MODIFICATION_TIME;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_PERMISSIONS;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_SIZE;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_VARIABLE;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_WRITE_TARGET;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.spotline.execution.external.Dependencies;
import io.spotline.execution.external.DependencyDigester;
import io.spotline.execution.external.DependencyKey;
import io.spotline.execution.external.FileStatus;
import io.spotline.execution.external.PythonBytecode;
import io.spotline.protocol.message.DependencyKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Turns a command's accesses into dependencies. Each is recorded before the access, and compared
 * again at each later one and at the end. Callers hold the instance's lock.
 */
final class AccessRecorder {
    private static final int MAX_LINK_COUNT = 40;
    private static final int SET_ID_BITS = 06000;
    private static final Path ROOT = Path.of("/");
    private static final Path PROC = Path.of("/proc");

    /** Logs, locks, and the hidden caches and settings of programs. No later stage needs them. */
    private static final Pattern AUXILIARY_PATH =
            Pattern.compile(".*(/logs?(/.*)?|/\\..*|\\.(log|err|stderr|lock))", Pattern.DOTALL);

    /** A shell examines the directories that these name. */
    private static final List<String> DIRECTORY_VARIABLES = List.of("PWD", "OLDPWD");

    /** Called once a system call has returned. */
    interface Completion {
        void recordResult(boolean hasSucceeded) throws IOException;

        static @Nullable Completion combineCompletions(
                @Nullable Completion first, @Nullable Completion second) {
            if (first == null || second == null) {
                return first == null ? second : first;
            }
            return hasSucceeded -> {
                first.recordResult(hasSucceeded);
                second.recordResult(hasSucceeded);
            };
        }
    }

    /** The dependencies at a {@code version}, and the statuses of the files that were read. */
    private record Snapshot(
            long version, Dependencies dependencies, Map<Path, FileStatus> readStatuses) {}

    private final DependencyDigester digester;
    private final PathScope scope;
    private final boolean hasSandbox;
    private final Dependencies dependencies = new Dependencies();

    /** Content is hashed at the end, so that the command does not wait for it. */
    private final Map<Path, FileStatus> statusesByReadFile = new HashMap<>();

    private final Map<Path, FileStatus> statusesByExaminedFile = new HashMap<>();

    /**
     * The first status of each examined directory or link. It may change unless its time counts.
     */
    private final Map<Path, FileStatus> statusesByExaminedEntry = new HashMap<>();

    /** What the command has created or overwritten, and a later stage can read. */
    private final Set<Path> writtenFiles = new HashSet<>();

    private final TimeUses timeUses = new TimeUses();
    private final Set<Path> recordedDirectories = new HashSet<>();
    private final Map<Path, FileStatus> statusesByRecordedEntry = new HashMap<>();

    /** The statuses that have been read during the current stop. */
    private final Map<Path, FileStatus> currentStatuses = new HashMap<>();

    private final Set<Path> modifiedFiles = new HashSet<>();
    private final Set<String> ownPids = new HashSet<>();
    private final Set<String> examinedPids = new HashSet<>();
    private boolean usesTemporaryDirectory;
    private volatile String obstruction = "";

    /** Increases with each access that can be a dependency. */
    private long version;

    private volatile @Nullable Snapshot lastSnapshot;

    AccessRecorder(DependencyDigester digester, PathScope scope, boolean hasSandbox) {
        this.digester = digester;
        this.scope = scope;
        this.hasSandbox = hasSandbox;
    }

    boolean isProven() {
        return dependencies.isProven();
    }

    synchronized void markUnproven(String reason) {
        version++;
        dependencies.markUnproven(reason);
    }

    /** Notes that the command has done something that works only without tracing. */
    void markObstructed(String action) {
        obstruction = action;
        markUnproven("its command has " + action);
    }

    String getObstruction() {
        return obstruction;
    }

    void beginStop(int pid) {
        currentStatuses.clear();
        ownPids.add(Integer.toString(pid));
    }

    /** Call when {@code pid} has exited or has executed another program. */
    synchronized void endProgram(int pid) {
        timeUses.endThread(pid);
        version += writtenFiles.isEmpty() ? 0 : 1;
    }

    /** Records the entry of {@code path} and {@code kinds}. Returns null unless it is external. */
    @Nullable Path recordLookup(int pid, Path path, boolean followsLink, DependencyKind... kinds)
            throws IOException {
        Path file = resolveExternalPath(pid, path, followsLink);
        if (file != null) {
            recordEntry(file);
            for (DependencyKind kind : kinds) {
                recordDigest(kind, file);
                if (kind == DEPENDENCY_KIND_LISTING) {
                    timeUses.addListing(file);
                }
            }
        }
        return file;
    }

    /**
     * @param hasTime whether the result of the call has the modification time
     */
    void recordStatus(int pid, Path path, boolean followsLink, boolean hasTime) throws IOException {
        Path file = recordLookup(pid, path, followsLink);
        if (file != null) {
            FileStatus status = readStatus(file);
            boolean isDataDirectory = status.isDirectory() && !isWorkerDirectory(file);
            timeUses.addExamination(pid, file, isDataDirectory);
            if (hasTime) {
                timeUses.addFullStatus(pid, file, isDataDirectory);
            }
            recordVersion(statusesByExaminedFile, file, status);
            if (status.isDirectory() || status.isSymbolicLink()) {
                statusesByExaminedEntry.putIfAbsent(file, status);
            }
        }
    }

    void recordRead(int pid, Path path) throws IOException {
        recordContent(pid, resolvePath(pid, path, /* followsLink= */ true));
    }

    /** For a file that is opened for reading, without O_CLOEXEC. */
    void recordInheritableRead(int pid, Path path) throws IOException {
        Path file = resolvePath(pid, path, /* followsLink= */ true);
        recordContent(pid, file);
        if (file != null && statusesByReadFile.containsKey(file)) {
            timeUses.addOpenFile(pid, file);
        }
    }

    /** Call when {@code pid} has executed a program. */
    void recordInheritedFiles(int pid) throws IOException {
        timeUses.addInheritedFiles(pid);
    }

    void recordDirectoryChange(int pid, Path path) throws IOException {
        Path directory = recordLookup(pid, path, /* followsLink= */ true);
        if (directory != null) {
            timeUses.addWorkingDirectory(directory);
        }
    }

    /** Returns where this JVM can read the program, or null if its lookup fails. */
    @Nullable Path recordExecution(int pid, Path path) throws IOException {
        Path file = resolvePath(pid, path, /* followsLink= */ true);
        if (file == null) {
            return null;
        }
        recordContent(pid, file);
        FileStatus status = statusesByReadFile.get(file);
        if (status != null) {
            timeUses.addExecution(file);
            timeUses.addExecution(path);
            recordDigest(DEPENDENCY_KIND_PERMISSIONS, file);
            if ((status.mode() & SET_ID_BITS) != 0) {
                markObstructed("run the setuid or setgid program " + file);
            }
        }
        return findInSandbox(pid, file);
    }

    private void recordContent(int pid, @Nullable Path file) throws IOException {
        if (file == null || scope.isOwn(file)) {
            return;
        }
        boolean isBytecode =
                PythonBytecode.isCachePath(file) && !file.endsWith(PythonBytecode.DIRECTORY_NAME);
        FileStatus sourceStatus = isBytecode ? findExaminedSource(pid, file) : null;
        if (sourceStatus != null) {
            recordRead(pid, PythonBytecode.getSourcePath(file));
        }
        if (sourceStatus != null && !PythonBytecode.canBeOutdated(file, sourceStatus)) {
            recordDigest(DEPENDENCY_KIND_BYTECODE, file);
        } else if (isBytecode || scope.isExternal(file)) {
            timeUses.addRead(pid, file);
            recordEntry(file);
            FileStatus status = readStatus(file);
            if (status.isRegularFile()) {
                recordVersion(
                        statusesByReadFile,
                        file,
                        status.isSettled() || statusesByReadFile.containsKey(file)
                                ? status
                                : FileStatus.readSettledStatus(file));
            } else if (status.exists() && !status.isDirectory()) {
                markUnproven("its command has used the socket, FIFO or device " + file);
            }
        }
    }

    /** An import compares a cache entry with its source, but a direct execution does not. */
    private @Nullable FileStatus findExaminedSource(int pid, Path entry) throws IOException {
        return statusesByExaminedFile.get(
                resolvePath(pid, PythonBytecode.getSourcePath(entry), /* followsLink= */ true));
    }

    /** For a file that is opened for reading, and created if it is absent. */
    @Nullable Completion recordReadOrCreation(int pid, Path path) throws IOException {
        Path file = resolveExternalPath(pid, path, /* followsLink= */ true);
        if (file != null && !Files.exists(file)) {
            return recordCreation(pid, file, /* isPrivate= */ false);
        }
        recordContent(pid, file);
        return null;
    }

    private void recordVersion(Map<Path, FileStatus> statusesByFile, Path file, FileStatus status) {
        if (!status.isRegularFile()) {
            return;
        }
        if (modifiedFiles.contains(file)) {
            markUnproven("its command has used %s after modifying it".formatted(file));
        } else if (!status.equals(statusesByFile.computeIfAbsent(file, _ -> status))) {
            dependencies.markChanged(new DependencyKey(DEPENDENCY_KIND_CONTENT, file.toString()));
        }
    }

    /**
     * The content of a file that is truncated is no dependency. Without truncation, the descriptor
     * shows the earlier size to calls that are not traced, and each run changes that size.
     */
    @Nullable Completion recordWrite(int pid, Path path, boolean creates, boolean truncates)
            throws IOException {
        Path file = resolveExternalPath(pid, path, /* followsLink= */ true);
        if (file == null) {
            return null;
        }
        recordDigest(DEPENDENCY_KIND_WRITE_TARGET, file);
        if (!creates) {
            recordEntry(file);
        }
        return hasSucceeded -> {
            if (!hasSucceeded) {
                recordFailedWrite(file);
            } else if (truncates && Files.isRegularFile(file)) {
                addWrittenFile(file);
            } else {
                markUnproven("its command has appended to or written into " + file);
            }
        };
    }

    /** For a change of a file's size, mode, owner, times or attributes by its path. */
    @Nullable Completion recordModification(int pid, Path path) throws IOException {
        Path file = recordLookup(pid, path, /* followsLink= */ true);
        if (file == null) {
            return null;
        }
        return hasSucceeded -> {
            if (hasSucceeded) {
                modifiedFiles.add(file);
            } else {
                recordFailedWrite(file);
            }
        };
    }

    /**
     * A creation fails if the path exists, so it depends on its absence. That is not so for mkstemp
     * and mkdtemp, which choose another name, and whose files are private.
     */
    @Nullable Completion recordCreation(int pid, Path path, boolean isPrivate) throws IOException {
        Path file = resolveExternalPath(pid, path, /* followsLink= */ false);
        if (file == null) {
            return null;
        }
        if (!(isPrivate && scope.isInTemporaryDirectory(path))) {
            recordEntry(file);
        }
        return hasSucceeded -> {
            if (hasSucceeded) {
                addWrittenFile(file);
            } else {
                recordFailedWrite(file);
            }
        };
    }

    /** For the target of a rename. A directory replaces only an absent or empty one. */
    @Nullable Completion recordReplacement(int pid, Path path, boolean needsAbsence)
            throws IOException {
        if (needsAbsence) {
            return recordCreation(pid, path, /* isPrivate= */ false);
        }
        Path file = resolveExternalPath(pid, path, /* followsLink= */ false);
        if (file == null) {
            return null;
        }
        Dependencies earlierState = new Dependencies();
        for (DependencyKind kind : List.of(DEPENDENCY_KIND_ENTRY, DEPENDENCY_KIND_LISTING)) {
            digester.addCurrentDigest(earlierState, new DependencyKey(kind, file.toString()));
        }
        return hasSucceeded -> {
            if (!hasSucceeded) {
                recordFailedWrite(file);
                return;
            }
            if (Files.isDirectory(file, NOFOLLOW_LINKS)) {
                dependencies.addDependencies(earlierState);
            }
            addWrittenFile(file);
        };
    }

    private void addWrittenFile(Path file) {
        version++;
        scope.addOwnPath(file);
        if (!AUXILIARY_PATH.matcher(file.toString()).matches()
                && !scope.isInTemporaryDirectory(file)) {
            writtenFiles.add(file);
        }
    }

    private void recordFailedWrite(Path file) throws IOException {
        recordEntry(file);
        recordDigest(DEPENDENCY_KIND_PERMISSIONS, file);
        recordDigest(
                DEPENDENCY_KIND_PERMISSIONS, Objects.requireNonNullElse(file.getParent(), ROOT));
    }

    /** Also for the source of a rename. Whether rmdir fails depends on the listing. */
    @Nullable Completion recordRemoval(int pid, Path path) throws IOException {
        Path file = recordLookup(pid, path, /* followsLink= */ false, DEPENDENCY_KIND_LISTING);
        return file == null
                ? null
                : hasSucceeded -> {
                    if (hasSucceeded) {
                        markUnproven("its command has moved or deleted " + file);
                    }
                };
    }

    private void recordEntry(Path file) throws IOException {
        version++;
        FileStatus status = readStatus(file);
        if (!status.equals(statusesByRecordedEntry.put(file, status))) {
            recordDigest(DEPENDENCY_KIND_ENTRY, file);
        }
    }

    private FileStatus readStatus(Path path) throws IOException {
        FileStatus status = currentStatuses.get(path);
        if (status == null) {
            status = FileStatus.readStatus(path, NOFOLLOW_LINKS);
            currentStatuses.put(path, status);
        }
        return status;
    }

    private void recordDigest(DependencyKind kind, Path file) {
        version++;
        if ((kind == DEPENDENCY_KIND_ENTRY || kind == DEPENDENCY_KIND_PERMISSIONS)
                && scope.isWorkerSpecific(file)) {
            return;
        }
        usesTemporaryDirectory |= scope.dependsOnTemporaryDirectory(file);
        String name = file.toString();
        if (name.contains("\uFFFD")) {
            markUnproven("its command has used path=" + name + ", which is not UTF-8");
        }
        digester.addCurrentDigest(dependencies, new DependencyKey(kind, name));
    }

    private @Nullable Path resolveExternalPath(int pid, Path path, boolean followsLink)
            throws IOException {
        Path file = resolvePath(pid, path, followsLink);
        return file != null && scope.isExternal(file) ? file : null;
    }

    /**
     * Resolves {@code path} as the kernel does for {@code pid}, and records the directories and
     * links on the way. Returns null if the lookup fails before the last name.
     */
    private @Nullable Path resolvePath(int pid, Path path, boolean followsLink) throws IOException {
        Deque<Path> names = new ArrayDeque<>();
        path.forEach(names::add);
        Path current = ROOT;
        for (int linkCount = 0; !names.isEmpty(); ) {
            Path directory = current;
            current = resolveName(pid, directory, names.remove().toString());
            if (recordedDirectories.contains(current) || (names.isEmpty() && !followsLink)) {
                continue;
            }
            Path localPath = findInSandbox(pid, current);
            FileStatus status = readStatus(localPath);
            if (names.isEmpty() && !status.isSymbolicLink()) {
                break;
            }
            boolean isExternal = scope.isExternal(current);
            if (isExternal) {
                recordEntry(current);
            }
            if (status.isSymbolicLink() && ++linkCount <= MAX_LINK_COUNT) {
                Path target = Files.readSymbolicLink(localPath);
                for (int index = target.getNameCount() - 1; index >= 0; index--) {
                    names.addFirst(target.getName(index));
                }
                current = target.isAbsolute() ? ROOT : directory;
            } else if (status.isDirectory() && isExternal) {
                recordedDirectories.add(current);
            } else if (!status.isDirectory() && !PythonBytecode.isCachePath(current)) {
                return null;
            }
        }
        return current;
    }

    private Path resolveName(int pid, Path directory, String name) throws IOException {
        if (name.contains("\uFFFD")) {
            throw new IOException("a name in directory=" + directory + " is not UTF-8");
        }
        if (directory.equals(PROC)) {
            if (name.equals("self") || name.equals("thread-self")) {
                return PROC.resolve(Integer.toString(pid));
            }
            if (Character.isDigit(name.charAt(0)) && examinedPids.add(name)) {
                version++;
            }
        }
        return name.equals(".") || name.equals("..")
                ? directory.resolve(name).normalize()
                : directory.resolve(name);
    }

    private Path findInSandbox(int pid, Path file) {
        return hasSandbox && scope.isPinned(file) ? Path.of("/proc/" + pid + "/root" + file) : file;
    }

    /**
     * Returns the dependencies so far, which the caller must not modify. Hashes files, and takes
     * the lock only to copy its state. A process that has made no access since the previous call
     * can have seen only a change of a file that it keeps open or mapped.
     */
    Dependencies collectDependencies() {
        long currentVersion;
        synchronized (this) {
            currentVersion = version;
        }
        Snapshot last = lastSnapshot;
        if (last != null && last.version == currentVersion && areUnchanged(last.readStatuses)) {
            return last.dependencies;
        }
        Dependencies result = new Dependencies();
        Map<Path, FileStatus> readStatuses;
        Map<Path, FileStatus> examinedStatuses;
        Map<Path, FileStatus> timedStatuses;
        List<Path> finishedFiles;
        synchronized (this) {
            if (!ownPids.containsAll(examinedPids)) {
                markUnproven("its command has examined another process in /proc");
            }
            if (timeUses.hasUsedClock()) {
                markUnproven("its command has run date, whose result depends on the clock");
            }
            addLookups(result);
            if (usesTemporaryDirectory) {
                digester.addCurrentDigest(
                        result,
                        new DependencyKey(DEPENDENCY_KIND_VARIABLE, PathScope.TEMPORARY_VARIABLE));
            }
            timedStatuses = selectTimedStatuses();
            readStatuses = new HashMap<>(statusesByReadFile);
            examinedStatuses = new HashMap<>(statusesByExaminedFile);
            finishedFiles = timeUses.hasRunningProgram() ? List.of() : List.copyOf(writtenFiles);
        }
        examinedStatuses.forEach((file, status) -> addFile(result, file, status));
        timedStatuses.forEach(
                (file, status) -> {
                    if (status.isRegularFile()) {
                        addFile(result, file, status, DEPENDENCY_KIND_SIZE);
                    }
                    addFile(
                            result,
                            file,
                            status,
                            DEPENDENCY_KIND_LINK_COUNT,
                            DEPENDENCY_KIND_MODIFICATION_TIME);
                });
        finishedFiles.forEach(file -> addRemainingFile(result, file));
        readStatuses.forEach(
                (file, status) -> addFile(result, file, status, DEPENDENCY_KIND_CONTENT));
        digester.addEnvironment(result);
        lastSnapshot = new Snapshot(currentVersion, result, readStatuses);
        return result;
    }

    /**
     * Adds what was recorded before the accesses, if it still holds. An absent path can be a secret
     * that a program has tested, so it is hashed.
     */
    private void addLookups(Dependencies result) {
        Set<DependencyKey> hashedKeys = new HashSet<>();
        List<DependencyKey> keys =
                dependencies.listKeys().stream()
                        .filter(key -> !scope.isOwn(Path.of(key.name())))
                        .toList();
        Set<Path> absentPaths = new HashSet<>();
        for (DependencyKey key : keys) {
            Path path = Path.of(key.name());
            FileStatus status = statusesByRecordedEntry.get(path);
            if (status != null
                    && !status.exists()
                    && hashedKeys.add(key)
                    && absentPaths.add(path)) {
                digester.addAbsence(result, path);
            }
        }
        // This comes last, so that it notices a file that has appeared before its hash was added.
        keys.forEach(key -> digester.addCurrentDigest(dependencies, key));
        result.addDependencies(dependencies, key -> !hashedKeys.contains(key));
    }

    /**
     * A reused stage writes nothing, so it is valid only while its files are as it has left them.
     */
    private void addRemainingFile(Dependencies result, Path file) {
        if (Files.isRegularFile(file, NOFOLLOW_LINKS)) {
            digester.addCurrentDigest(
                    result, new DependencyKey(DEPENDENCY_KIND_CONTENT, file.toString()));
        } else if (Files.exists(file, NOFOLLOW_LINKS)) {
            result.markUnproven(
                    "its command has created %s, which a reused stage would not create again"
                            .formatted(file));
        }
    }

    private Map<Path, FileStatus> selectTimedStatuses() {
        Map<Path, FileStatus> statuses = new HashMap<>(statusesByExaminedEntry);
        statuses.putAll(statusesByReadFile);
        statuses.putAll(statusesByExaminedFile);
        statuses.keySet().retainAll(Set.copyOf(timeUses.selectPaths(statuses, this::isOnlyPassed)));
        return statuses;
    }

    private boolean isOnlyPassed(Path directory) {
        return recordedDirectories.contains(directory) || isWorkerDirectory(directory);
    }

    private boolean isWorkerDirectory(Path directory) {
        return scope.isWorkerSpecific(directory)
                || scope.isTemporaryDirectory(directory)
                || DIRECTORY_VARIABLES.stream()
                        .map(digester.getVariables()::get)
                        .anyMatch(directory.toString()::equals);
    }

    private static boolean areUnchanged(Map<Path, FileStatus> statusesByFile) {
        try {
            for (Map.Entry<Path, FileStatus> entry : statusesByFile.entrySet()) {
                if (!entry.getValue()
                        .equals(FileStatus.readStatus(entry.getKey(), NOFOLLOW_LINKS))) {
                    return false;
                }
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Adds the digests of {@code file}, which must still have {@code initialStatus}. */
    private void addFile(
            Dependencies result, Path file, FileStatus initialStatus, DependencyKind... kinds) {
        for (DependencyKind kind : kinds) {
            digester.addCurrentDigest(result, new DependencyKey(kind, file.toString()));
        }
        try {
            if (!initialStatus.equals(FileStatus.readStatus(file, NOFOLLOW_LINKS))) {
                result.markChanged(new DependencyKey(DEPENDENCY_KIND_CONTENT, file.toString()));
            }
        } catch (IOException exception) {
            result.markUnproven(file + " cannot be examined: " + exception.getMessage());
        }
    }
}
