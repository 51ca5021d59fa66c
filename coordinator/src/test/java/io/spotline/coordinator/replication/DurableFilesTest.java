package io.spotline.coordinator.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.spotline.coordinator.metadata.StoredFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
    @TempDir Path directory;

    /** Writes 1 MiB to the file that its argument names. */
    static final class LargeMessageWriter {
        private LargeMessageWriter() {}

        public static void main(String[] arguments) throws IOException {
            StoredFormat.writeMessage(Path.of(arguments[0]), StringValue.of("x".repeat(1 << 20)));
        }
    }

    /** Like a full disk, a file size limit fails the write but not the fsync or the rename. */
    @Test
    void keepsOldFileWhenWriteFails() throws Exception {
        Path file = directory.resolve("identity");
        StoredFormat.writeMessage(file, StringValue.of("old"));
        byte[] expectedContent = Files.readAllBytes(file);

        Process writer =
                new ProcessBuilder(
                                "sh",
                                "-c",
                                "ulimit -f 128 && exec \"$@\"",
                                "sh",
                                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                                "-cp",
                                System.getProperty("java.class.path"),
                                LargeMessageWriter.class.getName(),
                                file.toString())
                        .redirectErrorStream(true)
                        .start();
        String output = new String(writer.getInputStream().readAllBytes(), UTF_8);

        assertThat(writer.waitFor()).as(output).isEqualTo(1);
        assertThat(output).contains("java.io.IOException");
        assertThat(file).hasBinaryContent(expectedContent);
        assertThat(directory.toFile().list()).containsExactly("identity");
    }
}
