package io.spotline.worker.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.spotline.format.partition.Compression;
import io.spotline.format.partition.PartitionWriter;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.worker.concurrent.WorkerLoop;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reader of a deleted partition must never see the partition that is written next. */
class PartitionStoreTest {
    private static final PartitionId DELETED = new PartitionId(1, 0, 0);

    private final WorkerLoop loop = new WorkerLoop(new EmbeddedChannel().eventLoop(), _ -> {});
    private DataDirectory directory;
    private PartitionStore store;
    private long digest;
    private byte[] expectedContent;

    @BeforeEach
    void createStore(@TempDir Path parent) throws IOException {
        directory = new DataDirectory(parent, 1);
        store = new PartitionStore(loop, _ -> {}, directory, Long.MAX_VALUE);
        digest = writePartition(DELETED);
        expectedContent = Files.readAllBytes(store.findPartition(DELETED, digest).getPath());
    }

    @AfterEach
    void closeStore() {
        store.close();
        directory.close();
    }

    private long writePartition(PartitionId id) throws IOException {
        Path file = store.allocateFile(id);
        byte[] records = new byte[1 << 20];
        Arrays.fill(records, (byte) id.partitionIndex());
        try (PartitionWriter writer = new PartitionWriter(file, 1, Compression.NONE)) {
            writer.appendRecords(0, records, 0, records.length);
            PartitionInfo index = writer.finishFile(1);
            PartitionInfo.Builder info =
                    PartitionInfo.newBuilder()
                            .setKey(id.toKey())
                            .setDigest(index.getDigest())
                            .setStoredBytes(index.getStoredBytes());
            store.addPartition(info.build(), id.partitionIndex() + 1, file);
            return index.getDigest();
        }
    }

    private void replacePartition() throws IOException {
        store.deletePartitions(List.of(DELETED));
        // Waits for the deletion, which runs on a pool thread.
        loop.close();
        writePartition(new PartitionId(1, 0, 1));
    }

    @Test
    void openSliceKeepsItsContent() throws IOException {
        try (FileSlice slice = store.openWholeFile(DELETED, digest)) {
            replacePartition();
            byte[] content = new byte[expectedContent.length];
            slice.readFully(0, ByteBuffer.wrap(content));
            assertThat(content).isEqualTo(expectedContent);
        }
    }

    @Test
    void mappingKeepsItsContentAfterTheSliceIsClosed() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mapping;
            try (FileSlice slice = store.openWholeFile(DELETED, digest)) {
                mapping = slice.mapSlice(arena);
            }
            replacePartition();
            assertThat(mapping.mismatch(MemorySegment.ofArray(expectedContent))).isEqualTo(-1);
        }
    }

    @Test
    void acquiredPartitionKeepsItsPathUntilReleased() throws IOException {
        StoredPartition partition = store.acquirePartition(DELETED, digest);
        replacePartition();
        assertThat(partition.getPath()).hasBinaryContent(expectedContent);
        partition.releasePartition();
        assertThat(partition.getPath()).doesNotExist();
    }
}
