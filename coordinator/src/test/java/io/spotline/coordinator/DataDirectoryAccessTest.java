package io.spotline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Other users of a coordinator's machine can read neither the Raft log nor an uploaded jar. */
class DataDirectoryAccessTest extends SingleMemberFixture {
    @ParameterizedTest
    @ValueSource(strings = {"", "raft-storage", "temporary-jars"})
    void createsPrivateDirectory(String name) throws Exception {
        assertThat(Files.getPosixFilePermissions(group.getDataDirectory(0).resolve(name)))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"raft-storage", "temporary-jars"})
    void restrictsDirectoryOfAnEarlierRelease(String name) throws Exception {
        group.stopMember(0);
        Path path = group.getDataDirectory(0).resolve(name);
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));

        group.startAllMembers();

        assertThat(Files.getPosixFilePermissions(path))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
}
