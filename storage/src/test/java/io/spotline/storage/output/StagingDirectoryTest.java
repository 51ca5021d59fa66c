package io.spotline.storage.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StagingDirectoryTest {
    @TempDir Path directory;

    /** Runs in a process that may not change a directory's group. */
    static final class DirectoryCreator {
        private DirectoryCreator() {}

        public static void main(String[] arguments) throws IOException {
            StagingDirectory.createDirectoryLike(Path.of(arguments[0]), Path.of(arguments[1]));
        }
    }

    @ParameterizedTest
    @CsvSource({"rwxr-xr-x, rwxr-xr-x", "rwxrwxr-x, rwxr-xr-x", "rwxrwx---, rwx------"})
    void givesASubstituteGroupOnlyTheAccessOfAllUsers(String sourceMode, String expectedMode)
            throws Exception {
        Path target = copyWithoutGroup(createSource(sourceMode));

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(target)))
                .isEqualTo(expectedMode);
    }

    @Test
    void limitsASubstituteGroupInTheDefaultAcl() throws Exception {
        Path source = createSource("rwxrwxr-x");
        OutputMarkerTest.assumeAcl(
                source,
                PosixAcls.DEFAULT_ACL,
                Map.of(PosixAcls.OWNER, 7, PosixAcls.OWNING_GROUP, 7, PosixAcls.OTHER, 5));

        Path file = Files.createFile(copyWithoutGroup(source).resolve("part"));

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-r--r--");
    }

    private Path createSource(String mode) throws IOException {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "chown requires root");
        Path source = Files.createDirectory(directory.resolve("source"));
        Files.setAttribute(source, "unix:gid", 65534);
        return Files.setPosixFilePermissions(source, PosixFilePermissions.fromString(mode));
    }

    private Path copyWithoutGroup(Path source) throws Exception {
        Path target = directory.resolve("target");
        Process process =
                new ProcessBuilder(
                                "setpriv",
                                "--inh-caps=-chown",
                                "--bounding-set=-chown",
                                System.getProperty("java.home") + "/bin/java",
                                "-cp",
                                System.getProperty("java.class.path"),
                                DirectoryCreator.class.getName(),
                                source.toString(),
                                target.toString())
                        .redirectErrorStream(true)
                        .start();
        String output = process.inputReader().readAllAsString();

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(Files.getAttribute(target, "unix:gid")).isNotEqualTo(65534);
        return target;
    }
}
