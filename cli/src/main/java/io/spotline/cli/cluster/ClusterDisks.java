package io.spotline.cli.cluster;

import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** The data directories of a local cluster's processes, and their shared temporary directory. */
final class ClusterDisks {
    private static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");
    private static final long MIN_FREE_MEMORY_DIRECTORY_BYTES = 2L << 30;

    private final Path clusterDirectory;
    private Path coordinatorDisksDirectory;

    ClusterDisks(Path clusterDirectory) {
        this.clusterDirectory = clusterDirectory;
        coordinatorDisksDirectory = clusterDirectory.resolve("disks");
    }

    Path getDiskDirectory(String processName) {
        return (LocalCluster.isCoordinatorName(processName)
                        ? coordinatorDisksDirectory
                        : clusterDirectory.resolve("disks"))
                .resolve(processName);
    }

    Path getTemporaryDirectory() {
        return clusterDirectory.resolve("tmp");
    }

    /**
     * Assigns the coordinators' disks to a new directory in memory, and returns it for the caller
     * to delete. Returns nothing if too little memory is free.
     */
    Optional<Path> allocateCoordinatorDisksInMemory() throws IOException {
        if (Files.isWritable(MEMORY_DIRECTORY)
                && MEMORY_DIRECTORY.toFile().getUsableSpace() >= MIN_FREE_MEMORY_DIRECTORY_BYTES) {
            coordinatorDisksDirectory = Files.createTempDirectory(MEMORY_DIRECTORY, "spotline-");
            return Optional.of(coordinatorDisksDirectory);
        }
        return Optional.empty();
    }

    /** Renames the disk of {@code processName} at once, and deletes it in the background. */
    void discardDisk(String processName) throws IOException {
        Path disk = getDiskDirectory(processName);
        if (Files.exists(disk)) {
            Path trashParent =
                    disk.startsWith(clusterDirectory)
                            ? getTemporaryDirectory()
                            : coordinatorDisksDirectory;
            Path trashDirectory = Files.createTempDirectory(trashParent, processName);
            Files.move(disk, trashDirectory.resolve(processName));
            Thread.ofPlatform().daemon().start(() -> deleteTrash(trashDirectory));
        }
    }

    private static void deleteTrash(Path trashDirectory) {
        try {
            LocalFiles.deleteTree(trashDirectory);
        } catch (IOException e) {
            // Stopping the cluster deletes the same directory, possibly at this moment.
            // A static logger would make every client of a local cluster initialize SLF4J.
            LoggerFactory.getLogger(ClusterDisks.class)
                    .debug("Cannot delete {}", trashDirectory, e);
        }
    }
}
