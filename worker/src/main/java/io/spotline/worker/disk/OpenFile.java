package io.spotline.worker.disk;

import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A reference-counted read-only descriptor. An interrupt would close it for all readers, so threads
 * that can be interrupted must not use it.
 */
public final class OpenFile extends AbstractReferenceCounted {
    private final FileChannel channel;
    private final @Nullable SharedFile sharedFile;

    /** On success, takes over one reference to {@code sharedFile}, which is {@code file}. */
    OpenFile(Path file, @Nullable SharedFile sharedFile) throws IOException {
        channel = FileChannel.open(file);
        this.sharedFile = sharedFile;
    }

    long getSize() throws IOException {
        return channel.size();
    }

    void readFully(long offset, ByteBuffer target) throws IOException {
        for (long position = offset; target.hasRemaining(); ) {
            int byteCount = channel.read(target, position);
            if (byteCount < 0) {
                throw new EOFException("the file is truncated before offset=" + position);
            }
            position += byteCount;
        }
    }

    MemorySegment mapRange(long offset, long length, Arena arena) throws IOException {

        return channel.map(FileChannel.MapMode.READ_ONLY, offset, length, arena);
    }

    @Override
    protected void deallocate() {
        try {
            channel.close();
        } catch (IOException e) {
            LoggerFactory.getLogger(OpenFile.class).warn("Cannot close a file", e);
        }
        if (sharedFile != null) {
            sharedFile.releaseFile();
        }
    }

    @Override
    public ReferenceCounted touch(Object hint) {
        return this;
    }
}
