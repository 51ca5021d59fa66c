package io.spotline.worker.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    @TempDir Path parent;

    @Test
    void deletesOnlyTheDirectoriesOfDeadWorkers() throws IOException {
        Path userDirectory = Files.createDirectory(parent.resolve("reads"));
        Path userFile = Files.createFile(userDirectory.resolve("worker.lock"));
        Path withoutLock =
                Files.createDirectory(parent.resolve("spotline-worker-000000000000000a"));
        Files.createSymbolicLink(parent.resolve("spotline-worker-000000000000000b"), userDirectory);
        Path dead = Files.createDirectory(parent.resolve("spotline-worker-000000000000000c"));
        Files.createFile(dead.resolve("worker.lock"));
        Files.createSymbolicLink(dead.resolve("link"), userDirectory);

        try (DataDirectory other = new DataDirectory(parent, 1);
                DataDirectory own = new DataDirectory(parent, 2)) {
            Path liveFile = Files.createFile(other.allocatePath("live", ".partition"));
            own.deleteAbandonedDirectories();
            assertThat(liveFile).exists();
        }
        assertThat(dead).doesNotExist();
        assertThat(userFile).exists();
        assertThat(withoutLock).exists();
    }
}
