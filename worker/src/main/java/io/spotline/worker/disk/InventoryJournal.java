package io.spotline.worker.disk;

import io.spotline.protocol.message.InventoryChange;
import io.spotline.protocol.message.InventoryFile;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the inventory's files for the JVM that replaces this one after a crash. File names do not
 * suffice: a file can be unfinished, or deleted but still in use by a reader.
 */
final class InventoryJournal {
    private static final Logger LOG = LoggerFactory.getLogger(InventoryJournal.class);
    private static final String FILE_NAME = "inventory.journal";
    private static final int MIN_ENTRY_COUNT_FOR_COMPACTION = 10_000;

    private final Path file;
    private final Collection<StoredPartition> inventory;
    private @Nullable OutputStream output;
    private int entryCount;
    private boolean hasFailed;

    /** {@code inventory} is a live view, which includes each change before it is recorded here. */
    InventoryJournal(Path directory, Collection<StoredPartition> inventory) {
        file = directory.resolve(FILE_NAME);
        this.inventory = inventory;
    }

    /**
     * Returns the files of the journal in {@code directory}, up to the first truncated or damaged
     * entry.
     */
    static Collection<InventoryFile> readFiles(Path directory) {
        Map<Long, InventoryFile> filesById = new LinkedHashMap<>();
        try (InputStream input =
                new BufferedInputStream(Files.newInputStream(directory.resolve(FILE_NAME)))) {
            for (InventoryChange change; (change = readEntry(input)) != null; ) {
                change.getAddedFilesList().forEach(file -> filesById.put(file.getFileId(), file));
                change.getRemovedFileIdsList().forEach(filesById::remove);
            }
        } catch (NoSuchFileException _) {
            // The worker never had a partition.
        } catch (IOException e) {
            LOG.warn("The journal in {} is incomplete: {}", directory, e.toString());
        }
        return filesById.values();
    }

    /** Returns null at the end of the journal. */
    private static @Nullable InventoryChange readEntry(InputStream input) throws IOException {
        CRC32C checksum = new CRC32C();
        InventoryChange change =
                InventoryChange.parseDelimitedFrom(new CheckedInputStream(input, checksum));
        if (change != null && new DataInputStream(input).readInt() != (int) checksum.getValue()) {
            throw new IOException("an entry has an incorrect checksum");
        }
        return change;
    }

    /** Writes the delimited message and its CRC32C with one system call. */
    private static void writeEntry(InventoryChange.Builder change, OutputStream output)
            throws IOException {
        ByteArrayOutputStream entry = new ByteArrayOutputStream();
        CRC32C checksum = new CRC32C();
        change.build().writeDelimitedTo(new CheckedOutputStream(entry, checksum));
        new DataOutputStream(entry).writeInt((int) checksum.getValue());
        entry.writeTo(output);
    }

    void recordAddition(StoredPartition partition) {
        appendChange(InventoryChange.newBuilder().addAddedFiles(describeFile(partition)));
    }

    void recordRemovals(Collection<StoredPartition> partitions) {
        if (inventory.isEmpty()) {
            deleteJournal();
            hasFailed = false;
            return;
        }
        InventoryChange.Builder change = InventoryChange.newBuilder();
        partitions.forEach(partition -> change.addRemovedFileIds(partition.getFileId()));
        appendChange(change);
    }

    private static InventoryFile describeFile(StoredPartition partition) {
        return InventoryFile.newBuilder()
                .setFileId(partition.getFileId())
                .setFileName(partition.getPath().getFileName().toString())
                .setPartition(partition.getInfo())
                .build();
    }

    private synchronized void appendChange(InventoryChange.Builder change) {
        try {
            if (++entryCount > MIN_ENTRY_COUNT_FOR_COMPACTION + inventory.size()
                    || (output == null && !hasFailed)) {
                rewriteJournal();
            } else if (output != null) {
                writeEntry(change, output);
            }
        } catch (IOException e) {
            LOG.warn(
                    "Cannot write {}, so a crash would lose the partitions: {}",
                    file,
                    e.toString());
            hasFailed = true;
            deleteJournal();
        }
    }

    private void deleteJournal() {
        closeJournal();
        DataDirectory.deleteTree(file);
    }

    private void rewriteJournal() throws IOException {
        closeJournal();
        entryCount = 0;
        InventoryChange.Builder snapshot = InventoryChange.newBuilder();
        inventory.forEach(partition -> snapshot.addAddedFiles(describeFile(partition)));
        Path newFile = file.resolveSibling(FILE_NAME + ".new");
        output = new FileOutputStream(newFile.toFile());
        writeEntry(snapshot, output);
        Files.move(newFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    synchronized void closeJournal() {
        try (OutputStream _ = output) {
            output = null;
        } catch (IOException e) {
            LOG.warn("Cannot close {}: {}", file, e.toString());
        }
    }
}
