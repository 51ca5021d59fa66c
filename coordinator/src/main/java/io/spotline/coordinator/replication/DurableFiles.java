package io.spotline.coordinator.replication;

import com.google.protobuf.MessageLite;
import io.spotline.coordinator.metadata.StoredFormat;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.apache.ratis.util.AtomicFileOutputStream;

/** Writes that survive a power loss. */
final class DurableFiles {
    private DurableFiles() {}

    static void writeMessage(Path file, MessageLite message) throws IOException {
        writeBytes(file, StoredFormat.encodeMessage(message));
    }

    /** Leaves {@code file} unchanged if the write fails. */
    static void writeBytes(Path file, byte[] content) throws IOException {
        AtomicFileOutputStream output = new AtomicFileOutputStream(file.toFile());
        try {
            output.write(content);
        } catch (IOException e) {
            // Closing would replace the file with the truncated content.
            output.abort();
            throw e;
        }
        output.close();
        syncDirectory(file.resolveSibling("."));
    }

    static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }
}
