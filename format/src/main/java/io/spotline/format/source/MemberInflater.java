package io.spotline.format.source;

import java.nio.ByteBuffer;
import java.util.zip.DataFormatException;

/** Streams the part of one gzip member that follows its header, and verifies its trailer. */
interface MemberInflater extends AutoCloseable {
    String CHECKSUM_MESSAGE = "the CRC or length does not match the data";

    /** Returns ISA-L's inflater if that library is installed, and otherwise the JDK's. */
    static MemberInflater createInflater() {
        return IsalInflater.isAvailable() ? new IsalInflater() : new ZlibInflater();
    }

    /**
     * Advances both direct buffers until the input is exhausted, the output is full or the member
     * ends. It never consumes a byte after the trailer.
     *
     * @return whether the member has ended
     */
    boolean inflateBytes(ByteBuffer input, ByteBuffer output) throws DataFormatException;

    @Override
    void close();
}
