package io.spotline.worker.disk;

import io.spotline.execution.partition.CorruptPartitionException;
import io.spotline.execution.partition.PartitionFile;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.PartitionInfo;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A partition file in the inventory.
 *
 * @param fileId the id of the attempt or transfer that wrote {@code file}
 */
public record StoredPartition(PartitionInfo info, long fileId, Path file) {
    public PartitionId getId() {
        return PartitionId.fromKey(info.getKey());
    }

    /** Verifies every checksum of {@code file} and its digest. */
    public static PartitionFile verifyFile(Path file, long expectedDigest) throws IOException {
        return readFile(file, expectedDigest, true);
    }

    PartitionFile readIndex() throws IOException {
        return readFile(file, info.getDigest(), false);
    }

    private static PartitionFile readFile(Path file, long expectedDigest, boolean verifiesBlocks)
            throws IOException {
        PartitionFile index;
        try {
            index = verifiesBlocks ? PartitionFile.verifyFile(file) : PartitionFile.readIndex(file);
        } catch (InternalError e) {
            // The JVM's translation of SIGBUS: a truncated or unreadable mapped file.
            throw new CorruptPartitionException(file + " cannot be read", e);
        }
        if (index.getDigest() != expectedDigest) {
            throw new CorruptPartitionException(
                    "%s has digest=%s instead of %s"
                            .formatted(
                                    file,
                                    Identifiers.formatId(index.getDigest()),
                                    Identifiers.formatId(expectedDigest)));
        }
        return index;
    }
}
