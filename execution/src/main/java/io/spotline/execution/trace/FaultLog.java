package io.spotline.execution.trace;

import com.google.common.collect.Maps;
import io.spotline.execution.external.FileStatus;
import io.spotline.protocol.message.ControlFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a command has observed of its machine. It shows whether something else than the
 * command's input can explain a failure. Much that looks like a fault is routine, such as the
 * search for an optional program, so it counts only beyond what a successful run has had.
 * Thread-safe.
 */
public final class FaultLog {
    private static final int MAX_PATH_COUNT = 100_000;
    private static final int MAX_DESCRIBED_EVENT_COUNT = 3;
    private static final int MAX_CONTROL_FILE_COUNT = 500;

    /** Covers a file system's coarse times, and the skew of synchronized clocks. */
    private static final Duration MAX_CLOCK_ERROR = Duration.ofSeconds(5);

    /** A runtime throws these for its own limit, or from its caches, without a failed call. */
    private static final Pattern RUNTIME_ERROR_TYPE =
            Pattern.compile(
                    "\\b(\\w*MemoryError|\\w*OOMError\\w*|ModuleNotFoundError|ImportError|MODULE_NOT_FOUND|NoClassDefFoundError|ClassNotFoundException)\\b");

    final MissingFiles missingFiles = new MissingFiles();
    private final Path ownDirectory;
    private final boolean observesResults;
    private final Instant startTime = Instant.now();
    private final Map<Path, FileStatus> firstStatusesByPath = new HashMap<>();
    private final Set<Path> writtenPaths = new HashSet<>();
    private final Set<Path> listedDirectories = new HashSet<>();

    /** For the directory of each written path, whether it was writable before the first write. */
    private final Map<Path, Boolean> isWritableByDirectory = new HashMap<>();

    private final SortedMap<String, Integer> countsByEvent = new TreeMap<>();
    private final SortedSet<String> suspiciousEvents = new TreeSet<>();
    private final Supplier<String> readErrorText;
    private @Nullable String fault = "its command could not be observed";
    private boolean usesServer;

    /**
     * @param ownDirectory has the command's working directory, and contains no link
     * @param observesResults whether the command stops at every system call, which slows it. Only
     *     then does the absence of a doubt mean that no call has failed.
     * @param readErrorText returns the end of the command's stderr
     */
    public FaultLog(Path ownDirectory, boolean observesResults, Supplier<String> readErrorText) {
        this.readErrorText = readErrorText;
        this.ownDirectory = ownDirectory;
        this.observesResults = observesResults;
    }

    public boolean observesResults() {
        return observesResults;
    }

    /**
     * Returns what else than its input can have made the command fail.
     *
     * @param baseline of a run of the same operator in a task that has succeeded on this machine
     */
    public synchronized Optional<String> findDoubt(Baseline baseline) {
        String errorText = readErrorText.get();
        return Stream.of(
                        Stream.ofNullable(fault),
                        Stream.of("its command uses a server")
                                .filter(_ -> usesServer || baseline.usesServer),
                        Stream.of(describeEvents(baseline)).filter(text -> !text.isEmpty()),
                        streamChanges(baseline),
                        streamDeletions(baseline),
                        baseline.writableDirectories.stream()
                                .filter(path -> !isWritableByDirectory.getOrDefault(path, true))
                                .map(path -> path + " is no longer writable"),
                        missingFiles
                                .streamNamedPaths(errorText)
                                .filter(path -> !baseline.lacksFile(path))
                                .map(path -> "its command could not access " + path),
                        RUNTIME_ERROR_TYPE
                                .matcher(errorText)
                                .results()
                                .map(MatchResult::group)
                                .filter(type -> !baseline.errorText.contains(type))
                                .map(type -> "its command has reported " + type))
                .flatMap(doubts -> doubts)
                .findFirst();
    }

    /** A copy of a log, which can still grow if its process serves further tasks. */
    public record Baseline(
            Map<String, Integer> countsByEvent,
            Map<Path, FileStatus> statusesByPath,
            Set<Path> writableDirectories,
            String errorText,
            boolean usesServer) {
        public static final Baseline EMPTY = new Baseline(Map.of(), Map.of(), Set.of(), "", false);

        boolean lacksFile(Path path) {
            FileStatus status = statusesByPath.get(path);
            return status != null && !status.exists();
        }
    }

    /** A run can succeed with the part of a file that remains, so a truncation stays a change. */
    public synchronized Baseline createBaseline(Baseline earlierBaseline) {
        Map<Path, FileStatus> statuses = new HashMap<>(firstStatusesByPath);
        statuses.keySet().removeAll(writtenPaths);
        statuses.replaceAll(
                (path, status) -> {
                    FileStatus earlierStatus =
                            earlierBaseline.statusesByPath.getOrDefault(path, status);
                    return earlierStatus.isRegularFile() && earlierStatus.size() > status.size()
                            ? earlierStatus
                            : status;
                });
        return new Baseline(
                new HashMap<>(countsByEvent),
                statuses,
                new TreeSet<>(
                        Maps.filterValues(isWritableByDirectory, Boolean::booleanValue).keySet()),
                readErrorText.get(),
                usesServer);
    }

    /** Returns the largest files that the command has read, for workers without a baseline. */
    public synchronized List<ControlFile> listControlFiles() {
        return firstStatusesByPath.entrySet().stream()
                .filter(
                        entry ->
                                entry.getValue().isRegularFile()
                                        && !writtenPaths.contains(entry.getKey()))
                // Each machine generates some of these at its start.
                .filter(entry -> !entry.getKey().startsWith("/etc"))
                .map(
                        entry ->
                                ControlFile.newBuilder()
                                        .setPath(entry.getKey().toString())
                                        .setSizeBytes(entry.getValue().size())
                                        .setObservationEpochMillis(startTime.toEpochMilli())
                                        .build())
                .sorted(Comparator.comparingLong(ControlFile::getSizeBytes).reversed())
                .limit(MAX_CONTROL_FILE_COUNT)
                .toList();
    }

    /** A smaller file that is older than the observation is this machine's own version. */
    public synchronized Optional<String> findTruncation(List<ControlFile> controlFiles) {
        for (ControlFile file : controlFiles) {
            Path path = Path.of(file.getPath());
            FileStatus status = firstStatusesByPath.get(path);
            if (status != null
                    && status.isRegularFile()
                    && !writtenPaths.contains(path)
                    && status.size() < file.getSizeBytes()
                    && status.changeTime().plus(MAX_CLOCK_ERROR).toEpochMilli()
                            >= file.getObservationEpochMillis()) {
                return Optional.of(path + " has shrunk since its command succeeded");
            }
        }
        return Optional.empty();
    }

    private String describeEvents(Baseline baseline) {
        return suspiciousEvents.stream()
                .filter(
                        event ->
                                countsByEvent.getOrDefault(event, 0)
                                        > baseline.countsByEvent.getOrDefault(event, 0))
                .limit(MAX_DESCRIBED_EVENT_COUNT)
                .collect(Collectors.joining(", and "));
    }

    private Stream<String> streamChanges(Baseline baseline) {
        return firstStatusesByPath.entrySet().stream()
                .filter(
                        entry -> {
                            FileStatus expected = baseline.statusesByPath.get(entry.getKey());
                            return expected != null
                                    && !writtenPaths.contains(entry.getKey())
                                    && (hasChanged(expected, entry.getValue())
                                            || hasChanged(expected, readStatus(entry.getKey())));
                        })
                .map(entry -> entry.getKey() + " has changed since its command last succeeded")
                .sorted();
    }

    /** A command that searches a directory, as by a glob, makes no call for an absent file. */
    private Stream<String> streamDeletions(Baseline baseline) {
        return baseline.statusesByPath.entrySet().stream()
                .filter(entry -> entry.getValue().isRegularFile())
                .map(Map.Entry::getKey)
                .filter(
                        path ->
                                Stream.iterate(path, Objects::nonNull, Path::getParent)
                                        .anyMatch(listedDirectories::contains))
                .filter(path -> !writtenPaths.contains(path) && !Files.exists(path))
                .map(path -> path + " has disappeared since its command last succeeded")
                .sorted();
    }

    private static boolean hasChanged(FileStatus expected, @Nullable FileStatus actual) {
        return expected.isRegularFile()
                ? !expected.equals(actual)
                : expected.exists() && (actual == null || !actual.exists());
    }

    private static @Nullable FileStatus readStatus(Path path) {
        try {
            return FileStatus.readStatus(path);
        } catch (IOException _) {
            return null;
        }
    }

    Path getOwnDirectory() {
        return ownDirectory;
    }

    /** Call before the program starts, if its system calls can be observed. */
    synchronized void startObservation() {
        fault = null;
    }

    /** Records what a successful run does not excuse. */
    synchronized void recordFault(String description) {
        if (fault == null) {
            fault = description;
        }
    }

    synchronized void recordServerUse() {
        usesServer = true;
    }

    /** Only a run that {@link #observesResults} can always tell whether an event is suspicious. */
    synchronized void recordEvent(String description, boolean isSuspicious) {
        countsByEvent.merge(description, 1, Integer::sum);
        if (isSuspicious) {
            suspiciousEvents.add(description);
        }
    }

    synchronized void removeEvent(String description) {
        countsByEvent.remove(description);
    }

    synchronized void recordListing(Path directory) {
        if (listedDirectories.size() < MAX_PATH_COUNT) {
            listedDirectories.add(directory);
        }
    }

    /** Call before an access to a path outside the command's own files. */
    void recordAccess(Path path, boolean isWrite) {
        synchronized (this) {
            if (firstStatusesByPath.size() >= MAX_PATH_COUNT) {
                recordFault("its command has used over " + MAX_PATH_COUNT + " paths");
                return;
            }
            if (isWrite) {
                writtenPaths.add(path);
            }
            if (firstStatusesByPath.containsKey(path)) {
                return;
            }
        }
        // A blocked mount must not block the readers of this log.
        FileStatus status = readStatus(path);
        if (status != null) {
            synchronized (this) {
                firstStatusesByPath.put(path, status);
            }
        }
        Path directory = isWrite ? path.getParent() : null;
        if (directory != null) {
            boolean isWritable = Files.isWritable(directory);
            synchronized (this) {
                isWritableByDirectory.putIfAbsent(directory, isWritable);
            }
        }
    }
}
