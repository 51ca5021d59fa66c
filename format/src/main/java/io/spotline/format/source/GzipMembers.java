package io.spotline.format.source;

import io.spotline.api.MalformedRecordException;
import java.io.IOException;
import java.util.zip.DataFormatException;

/** The framing of RFC 1952, and the errors of its readers. */
final class GzipMembers {
    static final String TRUNCATION_MESSAGE = "the file is truncated";

    private static final int DEFLATE_METHOD = 8;
    private static final int FLAG_HEADER_CRC = 2;
    private static final int FLAG_EXTRA = 4;
    private static final int FLAG_NAME = 8;
    private static final int FLAG_COMMENT = 16;
    private static final int RESERVED_FLAGS = 0xE0;
    // The modification time, the extra flags and the operating system.
    private static final int IGNORED_HEADER_BYTES = 6;

    @FunctionalInterface
    interface ByteSource {
        /** Returns the next unsigned byte, or throws with {@link #TRUNCATION_MESSAGE}. */
        int readByte() throws IOException, DataFormatException;
    }

    private GzipMembers() {}

    static void skipHeader(ByteSource input) throws IOException, DataFormatException {
        if ((short) readShort(input) != Compression.GZIP_MAGIC) {
            throw new DataFormatException("not a gzip header");
        }
        int method = input.readByte();
        int flags = input.readByte();
        if (method != DEFLATE_METHOD || (flags & RESERVED_FLAGS) != 0) {
            throw new DataFormatException("unknown compression method or flags");
        }
        skipBytes(input, IGNORED_HEADER_BYTES);
        if ((flags & FLAG_EXTRA) != 0) {
            skipBytes(input, readShort(input));
        }
        int stringCount = Integer.bitCount(flags & (FLAG_NAME | FLAG_COMMENT));
        while (stringCount > 0) {
            stringCount -= input.readByte() == 0 ? 1 : 0;
        }
        if ((flags & FLAG_HEADER_CRC) != 0) {
            skipBytes(input, Short.BYTES);
        }
    }

    private static int readShort(ByteSource input) throws IOException, DataFormatException {
        return input.readByte() | (input.readByte() << Byte.SIZE);
    }

    private static void skipBytes(ByteSource input, int byteCount)
            throws IOException, DataFormatException {
        for (int index = 0; index < byteCount; index++) {
            input.readByte();
        }
    }

    static MalformedRecordException createException(long memberOffset, DataFormatException cause) {
        return new MalformedRecordException(
                "corrupt gzip member at byte offset " + memberOffset + ": " + cause.getMessage());
    }

    static MalformedRecordException createEndBlockException() {
        return new MalformedRecordException(
                "the file is truncated: it lacks the BGZF end-of-file block. If its writer omits that block, as bcl2fastq does, and the file is complete, recompress it: gzip -dc FILE | bgzip > NEW_FILE");
    }
}
