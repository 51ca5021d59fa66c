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

    /** Each argument has the format {@code uid:gid:mode}, with an octal mode. */
    @ParameterizedTest
    @CsvSource({
        "65534:0:755, 0:0:700, 65534:0:700",
        "65534:0:755, 1:1:750, 65534:1:750",
        "0:65534:2775, 0:0:755, 0:65534:2775",
        "0:65534:775, 1:1:700, 1:65534:770",
        "0:65534:775, 0:1:770, 0:65534:770",
        "0:65534:775, 1:1:775, 1:65534:775",
        "0:65534:775, 1:65534:2770, 1:65534:2770",
        "0:0:777, 0:0:755, 0:0:777",
        "0:0:1777, 0:0:755, 0:0:755"
    })
    void rootAddsOnlyTheParentWritersToThePermissionsOfAnEmptyOutput(
            String parentPermissions, String outputPermissions, String expectedPermissions)
            throws IOException {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "chown requires root");
        Path outputDirectory = Files.createDirectory(directory.resolve("output"));
        setPermissions(directory, parentPermissions);
        setPermissions(outputDirectory, outputPermissions);
        String outputUri = StorageUris.formatFileUri(outputDirectory);

        new OutputMarker(outputUri, 1).createMarker();

        Path attempts = StorageUris.getPath(OutputLayout.getAttemptsUri(outputUri, 1));
        assertThat(
                        "%s:%s:%o"
                                .formatted(
                                        Files.getAttribute(attempts, "unix:uid"),
                                        Files.getAttribute(attempts, "unix:gid"),
                                        (int) Files.getAttribute(attempts, "unix:mode") & 07777))
                .isEqualTo(expectedPermissions);
    }

    private static void setPermissions(Path path, String permissions) throws IOException {
        String[] fields = permissions.split(":", -1);
        Files.setAttribute(path, "unix:uid", Integer.parseInt(fields[0]));
        Files.setAttribute(path, "unix:gid", Integer.parseInt(fields[1]));
        Files.setAttribute(path, "unix:mode", Integer.parseInt(fields[2], 8));
    }
}
