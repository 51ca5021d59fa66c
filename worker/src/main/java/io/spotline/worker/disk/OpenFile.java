package io.spotline.worker.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A reference-counted descriptor. An interrupt would close it for all readers, so threads that can
 * be interrupted must not use it.
 */
public final class OpenFile extends AbstractReferenceCounted {
    private final FileChannel channel;
    private final @Nullable SharedFile sharedFile;

    /** On success, takes over one reference to {@code sharedFile}, which is {@code file}. */
    OpenFile(Path file, @Nullable SharedFile sharedFile, OpenOption... options) throws IOException {
        channel = FileChannel.open(file, options);
        this.sharedFile = sharedFile;
    }

    /** Creates a writable file, which the last release deletes. */
    public static OpenFile createTemporaryFile(Path file) throws IOException {
        return new OpenFile(file, new SharedFile(file), CREATE_NEW, READ, WRITE);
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

    void writeFully(long offset, ByteBuffer source) throws IOException {
        for (long position = offset; source.hasRemaining(); ) {
            position += channel.write(source, position);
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
