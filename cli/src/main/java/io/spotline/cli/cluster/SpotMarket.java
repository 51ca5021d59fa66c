package io.spotline.cli.cluster;

import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The slots of an autoscaled local cluster that a trace has revoked and not yet restored. Each is a
 * file, because the chaos driver and the fleet driver are separate processes.
 */
final class SpotMarket {
    private final Path directory;

    SpotMarket(Path clusterDirectory) {
        directory = clusterDirectory.resolve("revoked-slots");
    }

    void createMarket() throws IOException {
        Files.createDirectories(directory);
    }

    void deleteMarket() throws IOException {
        LocalFiles.deleteTree(directory);
    }

    /** Returns whether a fleet driver starts the cluster's workers. */
    boolean hasDriver() {
        return Files.exists(directory);
    }

    void revokeSlot(int slot) throws IOException {
        if (hasDriver()) {
            Files.writeString(getFile(slot), "");
        }
    }

    void restoreSlot(int slot) throws IOException {
        Files.deleteIfExists(getFile(slot));
    }

    boolean isRevoked(int slot) {
        return Files.exists(getFile(slot));
    }

    private Path getFile(int slot) {
        return directory.resolve(Integer.toString(slot));
    }
}
