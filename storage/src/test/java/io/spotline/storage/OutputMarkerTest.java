package io.spotline.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OutputMarkerTest {
    @TempDir Path directory;

    @ParameterizedTest
    @CsvSource({"65534, 65534, 0755", "0, 65534, 0770"})
    void rootCreatesDirectoriesForTheWritersOfTheirAncestor(int userId, int groupId, int mode)
            throws IOException {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "chown requires root");
        Files.setAttribute(directory, "unix:uid", userId);
        Files.setAttribute(directory, "unix:gid", groupId);
        Files.setAttribute(directory, "unix:mode", mode);
        String outputUri = StorageUris.formatFileUri(directory.resolve("parent/output"));

        new OutputMarker(outputUri, 1).createMarker();

        Path attempts = StorageUris.getPath(OutputLayout.getAttemptsUri(outputUri, 1));
        for (Path created : List.of(directory.resolve("parent"), attempts)) {
            assertThat(Files.readAttributes(created, "unix:uid,gid,mode"))
                    .isEqualTo(Files.readAttributes(directory, "unix:uid,gid,mode"));
        }
    }

    @Test
    @ExpectedToFail("An existing output directory takes precedence over its parent as the template")
    void parentOwnerCanWriteAttemptsBesideAnEmptyOutputOfRoot() throws IOException {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "chown requires root");
        int workerUserId = 65534;
        Files.setAttribute(directory, "unix:uid", workerUserId);
        Path outputDirectory = Files.createDirectory(directory.resolve("output"));
        Files.setAttribute(outputDirectory, "unix:mode", 0755);
        String outputUri = StorageUris.formatFileUri(outputDirectory);

        new OutputMarker(outputUri, 1).createMarker();

        Path attempts = StorageUris.getPath(OutputLayout.getAttemptsUri(outputUri, 1));
        assertThat(Files.getAttribute(attempts, "unix:uid")).isEqualTo(workerUserId);
    }
}
