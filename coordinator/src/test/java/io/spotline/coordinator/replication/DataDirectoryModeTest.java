package io.spotline.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryModeTest {
    @Test
    void acceptsARaftDirectoryThatRefusesChmod(@TempDir Path directory) throws IOException {
        try (DataDirectory dataDirectory = new DataDirectory(directory)) {
            // Linux refuses chmod on this directory even for root, so no second user is required.
            Path link =
                    Files.createSymbolicLink(
                            dataDirectory.getRaftDirectory(), Path.of("/proc/self"));
            try {
                assertThat(dataDirectory.createRaftDirectory()).isEqualTo(link);
            } finally {
                Files.delete(link);
            }
        }
    }
}
