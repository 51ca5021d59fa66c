package io.spotline.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRotationTest {
    @Test
    void keepsTheLatestBytesOfAFileThatAWriterHoldsOpen(@TempDir Path directory)
            throws IOException {
        Path file = directory.resolve("worker.log");
        Path copy = directory.resolve("worker.log.1");
        try (OutputStream writer = Files.newOutputStream(file, CREATE, APPEND)) {
            writer.write("1234".getBytes(UTF_8));
            LogRotation.rotateFile(file, 4);
            assertThat(copy).doesNotExist();

            writer.write("56".getBytes(UTF_8));
            LogRotation.rotateFile(file, 4);
            writer.write("7".getBytes(UTF_8));
        }

        assertThat(copy).hasContent("3456");
        assertThat(file).hasContent("7");
    }
}
