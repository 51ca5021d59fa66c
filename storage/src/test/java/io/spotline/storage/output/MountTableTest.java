package io.spotline.storage.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountTableTest {
    @Test
    void resolvesAConfiguredMountPointThatIsASymbolicLink(@TempDir Path directory)
            throws IOException {
        Path volume = Files.createDirectory(directory.resolve("volume")).toRealPath();
        Path link = Files.createSymbolicLink(directory.resolve("link"), volume);
        MountTable mounts =
                new MountTable(
                        Files.writeString(directory.resolve("fstab"), "server:/data " + link),
                        Files.writeString(directory.resolve("mounts"), "/dev/sda /"));

        assertThat(mounts.findBareMountPoint(volume.resolve("output"))).contains(link);
        assertThat(mounts.findBareMountPoint(directory.resolve("output"))).isEmpty();

        Files.writeString(mounts.activeMountsFile(), "server:/data " + volume);
        assertThat(mounts.findBareMountPoint(volume.resolve("output"))).isEmpty();
    }

    @Test
    void ignoresAVolumeThatIsNotMountedAtBoot(@TempDir Path directory) throws IOException {
        MountTable mounts =
                new MountTable(
                        Files.writeString(
                                directory.resolve("fstab"),
                                "/dev/sdb " + directory + " ext4 rw,noauto"),
                        Files.writeString(directory.resolve("mounts"), "/dev/sda /"));

        assertThat(mounts.findBareMountPoint(directory.resolve("output"))).isEmpty();
    }
}
