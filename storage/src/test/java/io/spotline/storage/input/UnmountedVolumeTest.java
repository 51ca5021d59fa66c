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
        mounts =
                new MountTable(
                        Files.writeString(
                                directory.resolve("fstab"),
                                "/dev/sdb " + barePoint + " ext4 nofail"),
                        Files.writeString(directory.resolve("mounts"), "/dev/sda /"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"data/*/*/x.txt", "data/*/a/x.txt", "data/**", "link/**.txt", "data/two/*"})
    void refusesAGlobUntilItsVolumeIsMounted(String pattern) throws IOException {
        assertThatThrownBy(() -> expandGlob(pattern))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("data/two, which is not mounted");

        Files.writeString(
                mounts.activeMountsFile(), Files.readString(mounts.configuredMountsFile()));
        expandGlob(pattern);
    }

    @ParameterizedTest
    @ValueSource(strings = {"data/one/**", "data/o**", "data/o*/a/*", "data/*.txt"})
    void acceptsAGlobBesideTheVolume(String pattern) {
        assertThatCode(() -> expandGlob(pattern)).doesNotThrowAnyException();
    }

    private void expandGlob(String pattern) throws IOException {
        Globs.findStableMatches(
                new DirectoryObjectStore(),
                StorageUris.formatFileUri(directory) + "/" + pattern,
                new PlainDirectories(),
                mounts);
    }
}
