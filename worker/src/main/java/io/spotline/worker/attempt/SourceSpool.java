package io.spotline.worker.attempt;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.format.partition.BlockReader;
import io.spotline.format.partition.Compression;
import io.spotline.format.partition.PartitionWriter;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.PartitionInfo;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the blocks of input objects that one attempt has read on disk, so that the store delivers
 * them once for its scan, its parser, its count and the attempts that it is divided among.
 * Thread-safe.
 */
final class SourceSpool {
    private static final int BLOCK_BYTES = 64 << 10;

    // The index of the URI, the index of the block, and its length.
    private static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;

    private record BlockId(int uriIndex, long blockIndex) {}

    private record Extent(long fileOffset, int length, long checksum) {}

    private final Path path;
    private final List<String> uris;
    private final long maxBytes;
    private final Map<BlockId, Extent> extentsById = new LinkedHashMap<>();
    // Unlike a channel, it stays open if one of its users is interrupted.
    private @Nullable RandomAccessFile file;
    private volatile long byteCount;
    private int referenceCount = 1;

    /** Keeps up to twice the size of {@code splits}, because a mate's range is an estimate. */
    SourceSpool(Path path, List<InputSplit> splits) {
        this.path = path;
        uris = splits.stream().map(InputSplit::getUri).toList();
        maxBytes =
                2
                        * splits.stream()
                                .mapToLong(split -> split.getEndOffset() - split.getStartOffset())
                                .sum();
    }

    long getByteCount() {
        return byteCount;
    }

    /**
     * Returns the stored bytes of {@code object} from {@code offset}.
     *
     * @param openUncached opens the object at an offset, for the blocks that are not on disk
     */
    InputStream openStream(InputSplit object, long offset, LongFunction<InputStream> openUncached) {
        int uriIndex = uris.indexOf(object.getUri());
        return uriIndex < 0
                ? openUncached.apply(offset)
                : new BlockStream(uriIndex, object.getObjectLength(), offset, openUncached);
    }

    /** Returns null for a block that is absent or corrupt. */
    private synchronized byte @Nullable [] readBlock(BlockId id) throws IOException {
        Extent extent = extentsById.get(id);
        if (extent == null || file == null) {
            return null;
        }
        byte[] block = new byte[extent.length()];
        file.seek(extent.fileOffset());
        file.readFully(block);
        return Hashing.xxh3_64().hashBytesToLong(block) == extent.checksum() ? block : null;
    }

    private synchronized void writeBlock(BlockId id, byte[] block) throws IOException {
        if (referenceCount == 0 || byteCount >= maxBytes) {
            return;
        }
        if (file == null) {
            file = new RandomAccessFile(path.toFile(), "rw");
            Files.delete(path);
        }
        long fileOffset = byteCount;
        file.seek(fileOffset);
        file.write(block);
        extentsById.put(
                id, new Extent(fileOffset, block.length, Hashing.xxh3_64().hashBytesToLong(block)));
        byteCount = fileOffset + block.length;
    }

    private synchronized List<BlockId> listBlocks() {
        return List.copyOf(extentsById.keySet());
    }

    /** Makes each of {@code files} a partition file of the blocks, for {@link #addExtracts}. */
    List<PartitionInfo> writeExtracts(List<Path> files) throws IOException {
        PartitionInfo extract = writeExtract(files.getFirst());
        for (Path link : files.subList(1, files.size())) {
            Files.deleteIfExists(link);
            Files.createLink(link, files.getFirst());
        }
        return Collections.nCopies(files.size(), extract);
    }

    private PartitionInfo writeExtract(Path extractFile) throws IOException {
        try (PartitionWriter writer = new PartitionWriter(extractFile, 1, Compression.NONE)) {
            ByteBuffer record = ByteBuffer.allocate(RECORD_HEADER_BYTES + BLOCK_BYTES);
            for (BlockId id : listBlocks()) {
                byte[] block = readBlock(id);
                if (block != null) {
                    record.clear().putInt(id.uriIndex()).putLong(id.blockIndex());
                    record.putInt(block.length).put(block);
                    writer.appendRecords(0, record.array(), 0, record.position());
                }
            }
            return writer.finishFile(0);
        }
    }

    void addExtracts(List<MemorySegment> extracts) throws IOException {
        for (MemorySegment extract : extracts) {
            addExtract(extract);
        }
    }

    private void addExtract(MemorySegment extract) throws IOException {
        for (BlockReader reader = new BlockReader(extract); reader.hasBlock(); ) {
            ByteBuffer records = ByteBuffer.allocate(reader.getRawLength());
            reader.readBlock(records.array(), 0);
            while (records.hasRemaining()) {
                BlockId id = new BlockId(records.getInt(), records.getLong());
                byte[] block = new byte[records.getInt()];
                records.get(block);
                writeBlock(id, block);
            }
        }
    }

    /** Keeps the blocks for a pass that can outlast the attempt. */
    synchronized void retainBlocks() {
        referenceCount++;
    }

    /** The last reference frees the disk space. Streams then continue from the store. */
    synchronized void releaseBlocks() {
        if (--referenceCount > 0) {
            return;
        }
        byteCount = 0;
        extentsById.clear();
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException _) {
            // The file is deleted, and nothing reads it again.
        }
    }

    private final class BlockStream extends InputStream {
        private final int uriIndex;
        private final long objectLength;
        private final LongFunction<InputStream> openUncached;
        private long offset;
        private long blockIndex = -1;
        private byte[] block = {};

        /** If not null, it is at the block after {@link #blockIndex}. */
        private @Nullable InputStream uncached;

        BlockStream(
                int uriIndex,
                long objectLength,
                long offset,
                LongFunction<InputStream> openUncached) {
            this.uriIndex = uriIndex;
            this.objectLength = objectLength;
            this.offset = offset;
            this.openUncached = openUncached;
        }

        @Override
        public int read() throws IOException {
            byte[] target = new byte[1];
            return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
        }

        @Override
        public int read(byte[] target, int targetOffset, int length) throws IOException {
            if (offset == objectLength) {
                return -1;
            }
            if (offset / BLOCK_BYTES != blockIndex) {
                loadBlock(offset / BLOCK_BYTES);
            }
            int start = (int) (offset % BLOCK_BYTES);
            int readCount = Math.min(length, block.length - start);
            System.arraycopy(block, start, target, targetOffset, readCount);
            offset += readCount;
            return readCount;
        }

        private void loadBlock(long index) throws IOException {
            BlockId id = new BlockId(uriIndex, index);
            byte[] content = readBlock(id);
            if (content != null) {
                close();
            } else {
                if (uncached == null) {
                    uncached = openUncached.apply(index * BLOCK_BYTES);
                }
                content = new byte[(int) Math.min(BLOCK_BYTES, objectLength - index * BLOCK_BYTES)];
                new DataInputStream(uncached).readFully(content);
                writeBlock(id, content);
            }
            block = content;
            blockIndex = index;
        }

        @Override
        public void close() throws IOException {
            if (uncached != null) {
                uncached.close();
                uncached = null;
            }
        }
    }
}
