package io.spotline.worker.disk;

import io.spotline.protocol.message.InventoryFile;
import io.spotline.protocol.message.PartitionInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes over the partition files of the JVM that this one replaces. */
public final class PartitionAdoption {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionAdoption.class);

    private PartitionAdoption() {}

    /**
     * Links the files in the inventory of {@code previousWorkerId} into {@code partitions}, before
     * the worker loop uses that. It verifies each file's index, length and digest. The blocks are
     * left to their readers, which verify them anyway, because a full disk takes minutes to read.
     */
    public static void adoptPartitions(
            DataDirectory directory, long previousWorkerId, PartitionStore partitions) {
        Path previousRoot = directory.getWorkerRoot(previousWorkerId);
        for (InventoryFile entry : InventoryJournal.readFiles(previousRoot)) {
            PartitionInfo info = entry.getPartition();
            PartitionId id = PartitionId.fromKey(info.getKey());
            Path previousFile = previousRoot.resolve(entry.getFileName());
            try {
                StoredPartition.readIndex(previousFile, info.getDigest());
                Path file = partitions.allocateFile(id);
                // The original stays for the next JVM, in case this one is killed during its start.
                Files.createLink(file, previousFile);
                partitions.addPartition(info, entry.getFileId(), file);
            } catch (IOException e) {
                LOG.warn("Cannot adopt partition {}: {}", id, e.toString());
            }
        }
        LOG.info(
                "Adopted partitionCount={} with usedBytes={}",
                partitions.listPartitions().size(),
                partitions.getUsedBytes());
    }
}
