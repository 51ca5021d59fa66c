package io.spotline.worker.shuffle;

import io.spotline.worker.disk.ReadableSlice;
import java.nio.ByteBuffer;

/** The payload of a probe. */
record ZeroSlice(long length) implements ReadableSlice {
    @Override
    public long fileId() {
        return 0;
    }

    @Override
    public void readFully(long sliceOffset, ByteBuffer target) {
        target.put(new byte[target.remaining()]);
    }

    @Override
    public void close() {}
}
