package io.spotline.execution.external;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Digests local files and lists directories. Reads each version of them once. */
final class FileDigests {
    private static final FileCache<Long> DIGESTS = new FileCache<>(/* isSoft= */ false);

    private static final FileCache<Set<String>> NAMES = new FileCache<>(/* isSoft= */ true);

    private FileDigests() {}

    /** Like {@link #readNames}, once for each version of {@code directory}. */
    static Set<String> listNames(Path directory) throws IOException {
        return Files.isDirectory(directory)
                ? NAMES.getValue(
                        List.of(directory), () -> new LinkedHashSet<>(readNames(directory)))
                : Set.of();
    }

    /** Returns the sorted entries; none if {@code directory} is absent or a file. */
    static List<String> readNames(Path directory) throws IOException {
        String[] names = directory.toFile().list();
        if (names == null && Files.isDirectory(directory)) {
            throw new IOException("cannot list directory=" + directory);
        }
        return Stream.ofNullable(names).flatMap(Arrays::stream).sorted().toList();
    }

    static String getFileName(Path file) {
        return Objects.toString(file.getFileName());
    }

    /** Returns {@code fileName} without all its extensions. */
    static String getStem(String fileName) {
        int dotIndex = fileName.indexOf('.', 1);
        return dotIndex < 0 ? fileName : fileName.substring(0, dotIndex);
    }

    /** Returns whether {@code path} shows a device, or the state of a process or of the kernel. */
    static boolean isVirtual(Path path) {
        return Stream.of("/dev", "/proc", "/sys").anyMatch(path::startsWith)
                && !path.startsWith("/dev/shm");
    }

    static boolean isStoredFile(Path path) {
        return !isVirtual(path) && Files.isRegularFile(path);
    }

    /** Returns 0 for a file that is absent or unreadable, as it is for the job. */
    static long digestFile(Path file) {
        try {
            return DIGESTS.getValue(List.of(file), () -> hashContent(file));
        } catch (IOException _) {
            return 0;
        }
    }

    /** An interrupt would close a channel, and make the file seem unreadable. */
    static InputStream openFile(Path file) throws IOException {
        return new FileInputStream(file.toFile());
    }

    private static long hashContent(Path file) throws IOException {
        HashStream64 hash = Hashing.xxh3_64().hashStream().putLong(Files.size(file));
        try (InputStream input = openFile(file)) {
            byte[] buffer = new byte[1 << 16];
            for (int length; (length = input.read(buffer)) >= 0; ) {
                hash.putBytes(buffer, 0, length);
            }
        }
        return hash.getAsLong();
    }
}
