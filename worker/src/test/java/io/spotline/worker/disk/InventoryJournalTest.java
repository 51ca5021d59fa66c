package io.spotline.worker.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InventoryFile;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InventoryJournalTest {
    @TempDir Path directory;

    /** A changed partition index would give a valid file to another task. */
    @Test
    void returnsNoEntryWithFlippedBit() throws Exception {
        List<StoredPartition> inventory = new ArrayList<>();
        InventoryJournal journal = new InventoryJournal(directory, inventory);
        for (int index = 1; index <= 2; index++) {
            PartitionInfo info =
                    PartitionInfo.newBuilder()
                            .setKey(PartitionKey.newBuilder().setJobId(1).setPartitionIndex(index))
                            .build();
            inventory.add(
                    new StoredPartition(
                            info, index, new SharedFile(directory.resolve("partition-" + index))));
            journal.recordAddition(inventory.getLast());
        }
        journal.closeJournal();
        List<InventoryFile> intactFiles = List.copyOf(InventoryJournal.readFiles(directory));
        assertThat(intactFiles).hasSize(2);
        Path file = directory.resolve("inventory.journal");
        byte[] intactBytes = Files.readAllBytes(file);

        for (int bitIndex = 0; bitIndex < Byte.SIZE * intactBytes.length; bitIndex++) {
            byte[] damagedBytes = intactBytes.clone();
            damagedBytes[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            Files.write(file, damagedBytes);

            assertThat(InventoryJournal.readFiles(directory))
                    .hasSizeLessThan(2)
                    .isSubsetOf(intactFiles);
        }
    }
}
