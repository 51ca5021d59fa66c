package io.spotline.worker.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.CRC32C;

/** A byte range that stays readable until it is closed, even if its file is deleted. */
public record FileSlice(OpenFile file, long fileId, long offset, long length)
        implements ReadableSlice {
    public static final int CHUNK_BYTES = 256 << 10;

    @FunctionalInterface
    public interface ChunkConsumer {
        void acceptChunk(long sliceOffset, ByteBuffer chunk) throws IOException;
    }

    public static FileSlice openFile(Path path) throws IOException {
        long length = Files.size(path);
        return new FileSlice(new OpenFile(path, null), 0, 0, length);
    }

    /** Creates an empty file, and returns the range that the caller is to write. */
    public static FileSlice createFile(Path path, long length) throws IOException {
        return new FileSlice(new OpenFile(path, null, CREATE_NEW, READ, WRITE), 0, 0, length);
    }

    /** Returns a part of this slice, which shares its reference to the file. */
    public FileSlice getRange(long sliceOffset, long rangeLength) {
        Objects.checkFromIndexSize(sliceOffset, rangeLength, length);
        return new FileSlice(file, fileId, offset + sliceOffset, rangeLength);
    }

    public void writeFully(long sliceOffset, ByteBuffer source) throws IOException {
        file.writeFully(offset + sliceOffset, source);
    }

    @Override
    public void readFully(long sliceOffset, ByteBuffer target) throws IOException {
        file.readFully(offset + sliceOffset, target);
    }

    /** Passes all bytes to {@code consumer}, in buffers that wrap an array from its start. */
    public void readChunks(ChunkConsumer consumer) throws IOException {
        byte[] buffer = new byte[(int) Math.min(CHUNK_BYTES, length)];
        for (long sliceOffset = 0; sliceOffset < length; sliceOffset += buffer.length) {
            ByteBuffer chunk =
                    ByteBuffer.wrap(buffer, 0, (int) Math.min(buffer.length, length - sliceOffset));
            readFully(sliceOffset, chunk);
            consumer.acceptChunk(sliceOffset, chunk.flip());
        }
    }

    public void copyTo(FileSlice target) throws IOException {
        readChunks(target::writeFully);
    }

    /** Returns the CRC32C of the range. */
    public int computeChecksum() throws IOException {
        CRC32C checksum = new CRC32C();
        readChunks((_, chunk) -> checksum.update(chunk));
        return (int) checksum.getValue();
    }

    /** Maps the range. Access throws {@link InternalError} if the file is truncated later. */
    public MemorySegment mapSlice(Arena arena) throws IOException {
        return file.mapRange(offset, length, arena);
    }

    @Override
    public void close() {
        file.release();
    }
}
