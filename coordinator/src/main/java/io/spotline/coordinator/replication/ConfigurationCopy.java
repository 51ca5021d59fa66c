package io.spotline.coordinator.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A checksummed copy of the last applied Raft configuration. Ratis's own file has no checksum, and
 * a write to a full disk leaves it empty. Thread-safe.
 */
final class ConfigurationCopy {
    static final String FILE_NAME = "configuration-copy";

    private static final Logger LOG = LoggerFactory.getLogger(ConfigurationCopy.class);

    private final Path ratisFile;
    private final Path copyFile;
    private @Nullable LogEntryProto pendingEntry;

    /** {@code logDirectory} is the directory in which Ratis keeps the log segments. */
    ConfigurationCopy(Path logDirectory) {
        ratisFile = logDirectory.resolve("raft-meta.conf");
        copyFile = logDirectory.resolve(FILE_NAME);
    }

    /** If the write fails, {@code entry} stays pending until {@link #writePendingEntry}. */
    synchronized void saveEntry(LogEntryProto entry) {
        pendingEntry = entry;
        try {
            writePendingEntry();
        } catch (IOException e) {
            LOG.warn("cannot write {}; retrying at the next snapshot: {}", copyFile, e.toString());
        }
    }

    /** Must succeed before a snapshot is written, because the log entry is then purged. */
    synchronized void writePendingEntry() throws IOException {
        if (pendingEntry != null) {
            StoredFormat.writeMessage(
                    copyFile, BytesValue.of(ByteString.copyFrom(pendingEntry.toByteArray())));
            pendingEntry = null;
        }
    }

    /** Call before the server starts. Ratis reads any later configuration from its log. */
    void restoreRatisFile() throws IOException {
        if (!Files.exists(copyFile)) {
            if (Files.exists(ratisFile) && Files.size(ratisFile) == 0) {
                Files.delete(ratisFile);
            }
            return;
        }
        byte[] entry =
                StoredFormat.readMessage(copyFile, BytesValue.parser()).getValue().toByteArray();
        if (!Files.exists(ratisFile) || !Arrays.equals(Files.readAllBytes(ratisFile), entry)) {
            LOG.warn("restoring {} from {}", ratisFile, copyFile);
            LocalFiles.replaceFile(ratisFile, entry);
        }
    }
}
