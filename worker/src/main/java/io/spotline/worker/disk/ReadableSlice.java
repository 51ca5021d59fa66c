package io.spotline.worker.disk;

import java.io.IOException;
import java.nio.ByteBuffer;

/** A byte range that a peer can request. */
public interface ReadableSlice extends AutoCloseable {
    /** Differs between any two sources that can differ in their bytes, on any worker. */
    long fileId();

    long length();

    /** Fills {@code target} from {@code sliceOffset}. */
    void readFully(long sliceOffset, ByteBuffer target) throws IOException;

    @Override
    void close();
}
