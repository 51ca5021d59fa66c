package io.spotline.coordinator;

import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** What a power loss or a faulty disk leaves in the data directory of a stopped coordinator. */
enum DiskDamage {
    EMPTY_SNAPSHOTS("snapshot\\.\\d+_\\d+", DiskDamage::emptyFile),
    ABSENT_SNAPSHOT_DIRECTORY("sm", LocalFiles::deleteTree),
    EMPTY_SNAPSHOT_DIGESTS(".*\\.md5", DiskDamage::emptyFile),
    UNRENAMED_SNAPSHOT_DIGESTS(".*\\.md5", file -> Files.move(file, Path.of(file + ".tmp"))),
    TORN_IDENTITY("identity", DiskDamage::truncateFile),
    TORN_CONFIGURATION_COPY("configuration-copy", DiskDamage::truncateFile),
    EMPTY_VOTE("raft-meta", DiskDamage::emptyFile),
    ABSENT_VOTE("raft-meta", Files::delete),
    TORN_OPEN_SEGMENT("log_inprogress_\\d+", DiskDamage::truncateFile),
    ABSENT_OPEN_SEGMENT("log_inprogress_\\d+", Files::delete),
    TORN_CLOSED_SEGMENTS("log_\\d+-\\d+", DiskDamage::truncateFile),
    ABSENT_CLOSED_SEGMENTS("log_\\d+-\\d+", Files::delete),
    EMPTY_CLOCK_FILES("clock-.*", DiskDamage::emptyFile);

    @FunctionalInterface
    private interface FileChange {
        void changeFile(Path file) throws IOException;
    }

    private final String namePattern;

    @SuppressWarnings("ImmutableEnumChecker")
    private final FileChange change;

    DiskDamage(String namePattern, FileChange change) {
        this.namePattern = namePattern;
        this.change = change;
    }

    /** Returns the changed paths. */
    List<Path> damageDisk(Path dataDirectory) throws IOException {
        List<Path> files = findFiles(dataDirectory, namePattern);
        for (Path file : files) {
            change.changeFile(file);
        }
        return files;
    }

    static List<Path> findFiles(Path directory, String namePattern) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(path -> path.toFile().getName().matches(namePattern)).toList();
        }
    }

    private static void emptyFile(Path file) throws IOException {
        Files.write(file, new byte[0]);
    }

    private static void truncateFile(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(content, content.length / 2));
    }
}
