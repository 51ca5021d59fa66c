package io.spotline.api;

import java.io.IOException;
import java.io.InputStream;

/**
 * The decompressed content of a file from the start of a split. The stream continues past the end
 * of the split, so that a format can finish its last record. Corrupt compressed data causes a
 * {@link MalformedRecordException}; an {@link IOException} is always a failure of the storage.
 */
public abstract class SplitInputStream extends InputStream {
    /**
     * Returns how many bytes of this stream belong to the split. May return {@link Long#MAX_VALUE}
     * until a byte past the end of the split has been read.
     */
    public abstract long getSplitLength();

    /** Describes, for an error message, where byte {@code offset} of this stream is in the file. */
    public abstract String describeOffset(long offset);

    @Override
    public abstract int read(byte[] target, int offset, int length) throws IOException;

    @Override
    public int read() throws IOException {
        byte[] target = new byte[1];
        return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
    }
}
