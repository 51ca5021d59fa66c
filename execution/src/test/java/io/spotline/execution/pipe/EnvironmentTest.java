package io.spotline.execution.pipe;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.api.Command;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.environment.EnvironmentTools;
import io.spotline.execution.local.LocalRunner;
import io.spotline.protocol.message.FailureKind;
import io.spotline.testsupport.TestEnvironments;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EnvironmentTest {
    @TempDir Path directory;

    @BeforeEach
    void checkTools() {
        assumeTrue(EnvironmentTools.findFault().isEmpty(), "this machine cannot run environments");
    }

    private List<String> runScript(Path archive, String script) throws Exception {
        Path output = Files.createTempDirectory(directory, "output");
        Command command =
                Command.create("sh", "-ec", "read -r number; " + script)
                        .withSideFiles(
                                Files.writeString(directory.resolve("index"), "side\n").toString())
                        .withEnvironment(archive.toString());
        LocalRunner.runJob(
                pipeline ->
                        pipeline.range(1)
                                .pipe(command, String::valueOf)
                                .writeText("lines", line -> line),
                Map.of(),
                output);
        try (Stream<Path> parts = Files.list(output.resolve("lines"))) {
            return Files.readAllLines(parts.findAny().orElseThrow());
        }
    }

    private Path packConda() throws Exception {
        return TestEnvironments.packCondaEnvironment(
                directory,
                Map.of(
                        "bin/tool",
                        "#!/bin/sh\necho tool in " + TestEnvironments.PLACEHOLDER + "\n",
                        "etc/conda/activate.d/tool.sh",
                        "echo activating\nexport TOOL_HOME=$CONDA_PREFIX/share\n"));
    }

    @Test
    void runsARelocatedAndActivatedCondaEnvironment() throws Exception {
        assertThat(runScript(packConda(), "tool; echo $TOOL_HOME; cat index; ls"))
                .containsExactly(
                        "tool in /spotline-environment",
                        "/spotline-environment/share",
                        "side",
                        "index");
    }

    @Test
    void keepsACondaEnvironmentReadOnly() {
        assertThatThrownBy(() -> runScript(packConda(), "echo changed >$CONDA_PREFIX/bin/tool"))
                .hasMessageContainingAll("command [sh, -ec", "Read-only file system");
    }

    /** The upper layer deletes a file, empties a directory, and replaces a link by a directory. */
    private Path packImage() throws Exception {
        return TestEnvironments.packImage(
                directory,
                List.of("GREETING=a b=c", "LANG=de_DE", "PATH=/opt/bin"),
                "mkdir -p opt/bin data/old; cp /bin/sh opt/bin; ldd /bin/sh | grep -o '/[^ ]*' | xargs cp --parents -t .;"
                        + " touch data/deleted data/kept data/old/file; chmod 555 data; ln -s "
                        + directory
                        + " link",
                "mkdir -p data/old link; touch data/.wh.deleted data/old/.wh..wh..opq data/old/new link/escaped");
    }

    @Test
    void runsTheLayersOfAnImageWithoutTheMachinesFiles() throws Exception {
        assertThat(
                        runScript(
                                packImage(),
                                "echo /data/* /data/old/* /link/* /usr/bin/env*; echo $GREETING $LANG;"
                                        + " read -r line <index; echo $line >/tmp/file; read -r line </tmp/file; echo $line"))
                .containsExactly(
                        "/data/kept /data/old /data/old/new /link/escaped /usr/bin/env*",
                        "a b=c C.UTF-8",
                        "side");
        assertThat(directory.resolve("escaped")).doesNotExist();
    }

    /** The second layer renames a file, by a hard link and a whiteout. */
    @Test
    void resolvesAHardLinkToALowerLayer() throws Exception {
        Path image =
                TestEnvironments.packImage(
                        directory,
                        List.of("PATH=/bin"),
                        "mkdir bin old; cp /bin/sh bin; ldd /bin/sh | grep -o '/[^ ]*' | xargs cp --parents -t .; echo content >old/file",
                        "touch a .wh.old; ln a renamed; export TAR_OPTIONS='--sort=name --transform=flags=h;s,a$,old/file,'");

        assertThat(runScript(image, "read -r line </renamed; echo $line /ol[d]"))
                .containsExactly("content /ol[d]");
    }

    @Test
    void keepsAnImageReadOnly() {
        assertThatThrownBy(() -> runScript(packImage(), "echo changed >/data/kept"))
                .hasMessageContaining("Read-only file system");
    }

    @Test
    void refusesAnImageWithADamagedBlob() throws Exception {
        Path archive = packImage();
        byte[] bytes = Files.readAllBytes(archive);
        bytes[new String(bytes, ISO_8859_1).indexOf("GREETING")]++;

        assertThatThrownBy(() -> runScript(Files.write(archive, bytes), ""))
                .hasMessageContainingAll("image.tar", "is damaged");
    }

    @Test
    void namesAnArchiveThatIsTruncatedOrNoEnvironment() throws Exception {
        byte[] bytes = Files.readAllBytes(packConda());
        Path truncated =
                Files.write(
                        directory.resolve("truncated.tar.gz"),
                        Arrays.copyOf(bytes, bytes.length / 2));
        Path empty = Files.write(directory.resolve("empty.tar"), new byte[10_240]);

        TaskFailedException failure =
                catchThrowableOfType(TaskFailedException.class, () -> runScript(truncated, ""));

        assertThat(failure)
                .hasMessageContainingAll("cannot unpack the environment", "truncated.tar.gz");
        assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_TASK);
        assertThatThrownBy(() -> runScript(empty, ""))
                .hasMessageContaining("neither bin/conda-unpack nor oci-layout");
    }
}
