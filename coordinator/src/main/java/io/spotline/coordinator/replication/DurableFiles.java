package io.spotline.coordinator.replication;

import com.google.protobuf.MessageLite;
import io.spotline.coordinator.metadata.StoredFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.apache.ratis.util.AtomicFileOutputStream;

/** Writes that survive a power loss. */
final class DurableFiles {
    private DurableFiles() {}

    static void writeMessage(Path file, MessageLite message) throws IOException {
        try (OutputStream output = new AtomicFileOutputStream(file.toFile())) {
            output.write(StoredFormat.encodeMessage(message));
        }
        syncDirectory(file.resolveSibling("."));
    }

    static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }
}
