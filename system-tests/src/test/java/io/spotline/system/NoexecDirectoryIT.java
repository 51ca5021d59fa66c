package io.spotline.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.github.luben.zstd.Zstd;
import io.spotline.cli.cluster.Installation;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster whose temporary directory is mounted noexec, in a private mount namespace. */
class NoexecDirectoryIT {
    private static final String NAMESPACE_SCRIPT =
            """
            #!/bin/sh
            exec unshare --map-root-user --mount \\
                sh -c 'mount -t tmpfs -o noexec tmpfs "$TMPDIR" && exec "$@"' sh "$@"
            """;

    @TempDir private Path directory;

    @Test
    void readsGzipAndZstd() throws Exception {
        Path script = Files.writeString(directory.resolve("with-noexec"), NAMESPACE_SCRIPT);
        Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
        Launcher launcher =
                new Launcher(directory)
                        .setScript(script)
                        .setVariable(
                                "TMPDIR",
                                Files.createDirectory(directory.resolve("noexec")).toString());
        assumeTrue(
                launcher.runCommand("true").exitCode() == 0, "mount namespaces are not permitted");
        Path input = Files.createDirectory(directory.resolve("input"));
        byte[] text = "word\n".getBytes(UTF_8);
        Files.write(input.resolve("a.zst"), Zstd.compress(text));
        try (OutputStream output =
                new GZIPOutputStream(Files.newOutputStream(input.resolve("b.gz")))) {
            output.write(text);
        }

        launcher.checkCommand(
                Installation.getLauncher(),
                "run",
                Installation.getExamplesJar(),
                "io.spotline.examples.WordCount",
                "--workers=2",
                "--input=input",
                "--output=output");

        assertThat(directory.resolve("output/counts/part-00000.tsv")).hasContent("word\t2\n");
    }
}
