package io.spotline.execution.external;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Encodes an absent path, which can be a secret that a library has tested. A hash of 24 bits
 * identifies no secret, but recognizes a file that appears later.
 */
final class HashedPaths {
    private HashedPaths() {}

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

    /** Returns the number of existing paths that match {@code encodedPath}. */
    static long countPaths(String encodedPath) throws IOException {
        List<Path> paths = List.of(Path.of(getDirectory(encodedPath)));
        for (String hash : encodedPath.substring(0, encodedPath.indexOf(':')).split(",", -1)) {
            List<Path> children = new ArrayList<>();
            for (Path directory : paths) {
                FileDigests.listNames(directory).stream()
                        .filter(name -> hashName(name).equals(hash))
                        .forEach(name -> children.add(directory.resolve(name)));
            }
            paths = children;
        }
        return paths.stream().filter(Files::exists).count();
    }

    private static String hashName(String name) {
        return Long.toHexString(Hashing.xxh3_64().hashCharsToLong(name) & 0xffffff);
    }
}
