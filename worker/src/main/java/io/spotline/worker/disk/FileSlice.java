package io.spotline.worker.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** A byte range that stays readable until it is closed, even if its file is deleted. */
public record FileSlice(OpenFile file, long fileId, long offset, long length)
        implements ReadableSlice {
    @Override
    public void readFully(long sliceOffset, ByteBuffer target) throws IOException {
        file.readFully(offset + sliceOffset, target);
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
