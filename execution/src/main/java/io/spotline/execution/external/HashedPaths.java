package io.spotline.execution.external;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Encodes an absent path, which can be a secret that a program has tested. A hash of 24 bits
 * identifies no secret, but recognizes a file that appears later.
 */
final class HashedPaths {
    private record Listing(FileStatus status, Map<String, List<String>> namesByHash) {}

    /** A program looks up many absent names in one directory. */
    private final Map<Path, Listing> listingsByDirectory;

    /** Null unless this instance sees each directory as it was at its first lookup. */
    private final @Nullable Map<Path, Map<String, List<String>>> snapshotsByDirectory;

    HashedPaths() {
        listingsByDirectory = new ConcurrentHashMap<>();
        snapshotsByDirectory = null;
    }

    private HashedPaths(HashedPaths parent) {
        listingsByDirectory = parent.listingsByDirectory;
        snapshotsByDirectory = new HashMap<>();
    }

    /** Returns an instance for one thread and one pass, which examines each directory once. */
    HashedPaths createSnapshot() {
        return new HashedPaths(this);
    }

    /** Returns the hash of each name below the last existing directory, then that directory. */
    static String encodePath(Path path) {
        List<String> hashes = new ArrayList<>();
        Path directory = path;
        do {
            hashes.addFirst(hashName(Objects.toString(directory.getFileName())));
            directory = directory.getParent();
        } while (directory != null && !Files.isDirectory(directory));
        return String.join(",", hashes) + ":" + (directory == null ? "." : directory);
    }

    static String getDirectory(String encodedPath) {
        return encodedPath.substring(encodedPath.indexOf(':') + 1);
    }

    /** Returns 0 if no path matches {@code encodedPath}. A dangling link has a value of its own. */
    long digestPaths(String encodedPath) throws IOException {
        return findPaths(encodedPath).stream()
                .mapToLong(path -> Files.exists(path) ? 1 : 1L << 32)
                .sum();
    }

    List<Path> findPaths(String encodedPath) throws IOException {
        List<Path> paths = List.of(Path.of(getDirectory(encodedPath)));
        for (String hash : encodedPath.substring(0, encodedPath.indexOf(':')).split(",", -1)) {
            List<Path> children = new ArrayList<>();
            for (Path directory : paths) {
                getNames(directory)
                        .getOrDefault(hash, List.of())
                        .forEach(name -> children.add(directory.resolve(name)));
            }
            paths = children;
        }
        return paths;
    }

    private Map<String, List<String>> getNames(Path directory) throws IOException {
        if (snapshotsByDirectory == null) {
            return groupNames(directory);
        }
        Map<String, List<String>> names = snapshotsByDirectory.get(directory);
        if (names == null) {
            names = groupNames(directory);
            snapshotsByDirectory.put(directory, names);
        }
        return names;
    }

    /** Nothing can be found in a directory without the permission to search it. */
    private Map<String, List<String>> groupNames(Path directory) throws IOException {
        if (!Files.isExecutable(directory)) {
            return Map.of();
        }
        FileStatus status = FileStatus.readStatus(directory);
        Listing listing = listingsByDirectory.get(directory);
        if (listing == null || !listing.status.equals(status)) {
            boolean isSettled = status.isSettled();
            listing =
                    new Listing(
                            status,
                            FileDigests.listNames(directory).stream()
                                    .collect(Collectors.groupingBy(HashedPaths::hashName)));
            if (isSettled) {
                listingsByDirectory.put(directory, listing);
            }
        }
        return listing.namesByHash;
    }

    private static String hashName(String name) {
        return Long.toHexString(Hashing.xxh3_64().hashCharsToLong(name) & 0xffffff);
    }
}
