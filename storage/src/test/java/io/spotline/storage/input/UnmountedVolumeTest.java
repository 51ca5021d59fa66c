package io.spotline.storage.input;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.directory.DirectoryObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.MountTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnmountedVolumeTest {
    @TempDir private Path directory;
    private MountTable mounts;

    @BeforeEach
    void createVolumes() throws IOException {
        Files.writeString(
                Files.createDirectories(directory.resolve("data/one/a")).resolve("x.txt"), "x");
        Path barePoint = Files.createDirectory(directory.resolve("data/two")).toRealPath();
        Files.createSymbolicLink(directory.resolve("link"), barePoint.getParent());
        Path inputDirectory = Files.createDirectory(directory.resolve("inputs"));
        Files.createSymbolicLink(inputDirectory.resolve("one"), barePoint.resolveSibling("one"));
        Files.createSymbolicLink(inputDirectory.resolve("two"), barePoint);
        Files.createSymbolicLink(inputDirectory.resolve("outer"), directory);
        Files.createSymbolicLink(
                Files.createDirectory(directory.resolve("project")).resolve("data"),
                barePoint.getParent());
        mounts =
                new MountTable(
                        Files.writeString(
                                directory.resolve("fstab"),
                                "/dev/sdb " + barePoint + " ext4 nofail"),
                        Files.writeString(directory.resolve("mounts"), "/dev/sda /"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "data/*/*/x.txt",
                "data/*/a/x.txt",
                "data/**",
                "link/**.txt",
                "data/two/*",
                "inputs/**",
                "project/**/x.txt"
            })
    void refusesAGlobUntilItsVolumeIsMounted(String pattern) throws IOException {
        assertThatThrownBy(() -> expandGlob(pattern))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("data/two, which is not mounted");

        Files.writeString(
                mounts.activeMountsFile(), Files.readString(mounts.configuredMountsFile()));
        expandGlob(pattern);
    }

    @ParameterizedTest
    @ValueSource(strings = {"data/one/**", "data/o**", "data/o*/a/*", "data/*.txt", "inputs/o**"})
    void acceptsAGlobBesideTheVolume(String pattern) {
        assertThatCode(() -> expandGlob(pattern)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"link/two", "data/t\\167o"})
    void resolvesLinksAndEscapesInAMountPoint(String point) throws IOException {
        Files.writeString(
                mounts.configuredMountsFile(), "/dev/sdb " + directory + "/" + point + " ext4");

        assertThatThrownBy(() -> expandGlob("data/**"))
                .hasMessageContaining("two, which is not mounted");
    }

    @ParameterizedTest
    @ValueSource(strings = {"data/*/a/x.txt", "link/*/a/x.txt"})
    void refusesAGlobThatWouldMatchAnAbsentMountPoint(String pattern) throws IOException {
        Files.delete(directory.resolve("data/two"));

        assertThatThrownBy(() -> expandGlob(pattern))
                .hasMessageContaining("data/two, which is not mounted");
        expandGlob("data/o*/a/*");
    }

    private void expandGlob(String pattern) throws IOException {
        Globs.findStableMatches(
                new DirectoryObjectStore(),
                StorageUris.formatFileUri(directory) + "/" + pattern,
                new PlainDirectories(),
                mounts);
    }
}
