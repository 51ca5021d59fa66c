package io.spotline.worker.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.format.partition.Compression;
import io.spotline.format.partition.PartitionWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenFileCacheTest {
    private static final int CAPACITY = 100;
    private static final int FILE_COUNT = 110;
    private static final int PASS_COUNT = 20;

    @Test
    void hitsMostlyWhenACyclicScanSlightlyExceedsTheCapacity(@TempDir Path directory)
            throws IOException {
        List<StoredPartition> partitions = new ArrayList<>();
        for (int fileId = 0; fileId < FILE_COUNT; fileId++) {
            Path file = directory.resolve("partition-" + fileId);
            try (PartitionWriter writer = new PartitionWriter(file, 1, Compression.NONE)) {
                partitions.add(
                        new StoredPartition(
                                writer.finishFile(fileId), fileId, new SharedFile(file)));
            }
        }
        OpenFileCache cache = new OpenFileCache(CAPACITY);
        int missCount = 0;

        for (int readIndex = 0; readIndex < PASS_COUNT * FILE_COUNT; readIndex++) {
            StoredPartition partition = partitions.get(readIndex % FILE_COUNT);
            OpenFileCache.Entry entry = cache.acquireEntry(partition.getFileId());
            if (entry == null) {
                missCount++;
                assertThat(partition.getFile().tryRetain()).isTrue();
                entry = cache.loadEntry(partition);
            }
            assertThat(entry.index().getRecordCount()).isEqualTo(partition.getFileId());
            entry.file().release();
        }

        assertThat(missCount)
                .isBetween(PASS_COUNT * (FILE_COUNT - CAPACITY), PASS_COUNT * FILE_COUNT / 3);
        cache.removeAllEntries();
        partitions.forEach(StoredPartition::releasePartition);
        assertThat(directory).isEmptyDirectory();
    }
}
