package io.spotline.execution.external;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Encodes names that do not exist on this machine, and so can be secrets. A hash of 24 bits
 * identifies no secret, but recognizes a variable or a file that appears later.
 */
final class HashedNames {
    private static final int HASH_LENGTH = 4;

    private HashedNames() {}

    static String encodeNames(Collection<String> names) {
        return names.stream()
                .map(HashedNames::hashName)
                .distinct()
                .sorted()
                .collect(Collectors.joining(","));
    }

    static List<String> selectNames(String encodedNames, Stream<String> existingNames) {
        Set<String> hashes = Set.of(encodedNames.split(",", -1));
        return existingNames
                .filter(name -> hashes.contains(hashName(name)))
                .distinct()
                .sorted()
                .toList();
    }

    /**
     * Returns the hash and length of each name below the last existing directory, then its path.
     */
    static String encodePath(Path path) {
        List<String> hashes = new ArrayList<>();
        Path directory = path;
        do {
            String name = FileDigests.getFileName(directory);
            hashes.addFirst(hashName(name) + name.length());
            directory = directory.getParent();
        } while (directory != null && !Files.isDirectory(directory));
        return String.join(",", hashes) + ":" + (directory == null ? "." : directory);
    }

    /** Returns the existing paths that are {@code encodedPath} followed by an accepted suffix. */
    static List<Path> findPaths(String encodedPath, Predicate<String> isAcceptedSuffix)
            throws IOException {
        String[] fields = encodedPath.split(":", 2);
        String[] hashes = fields[0].split(",", -1);
        List<Path> paths = List.of(Path.of(fields[1]));
        for (int index = 0; index < hashes.length; index++) {
            int length = Integer.parseInt(hashes[index].substring(HASH_LENGTH));
            Predicate<String> isSuffix =
                    index == hashes.length - 1 ? isAcceptedSuffix : String::isEmpty;
            List<Path> children = new ArrayList<>();
            for (Path directory : paths) {
                for (String name : FileDigests.listNames(directory)) {
                    if (name.length() >= length
                            && hashes[index].startsWith(hashName(name.substring(0, length)))
                            && isSuffix.test(name.substring(length))) {
                        children.add(directory.resolve(name));
                    }
                }
            }
            paths = children;
        }
        return paths;
    }

    private static String hashName(String name) {
        long hash = Hashing.xxh3_64().hashCharsToLong(name);
        return Base64.getUrlEncoder()
                .encodeToString(new byte[] {(byte) hash, (byte) (hash >> 8), (byte) (hash >> 16)});
    }
}
