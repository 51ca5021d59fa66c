package io.spotline.storage.object;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** The digests that manifests record: XXH3-64 as 16 hexadecimal digits, or CRC-32C as 8. */
public final class ContentDigests {
    /** Receives each buffer of the content. An exception ends the computation. */
    @FunctionalInterface
    public interface BufferListener {
        void acceptBuffer(byte[] buffer, int byteCount) throws IOException;
    }

    private static final int CRC_DIGIT_COUNT = 8;
    private static final int BUFFER_BYTES = 256 << 10;

    private ContentDigests() {}

    /**
     * Reads {@code input} to its end, and returns its digest by the algorithm of {@code
     * expectedDigest}.
     */
    public static String computeDigest(
            InputStream input, String expectedDigest, BufferListener listener) throws IOException {
        if (expectedDigest.length() != CRC_DIGIT_COUNT) {
            return computeXxh3(input, listener);
        }
        CRC32C crc = new CRC32C();
        readBuffers(input, (buffer, byteCount) -> crc.update(buffer, 0, byteCount), listener);
        return HexFormat.of().toHexDigits((int) crc.getValue());
    }

    public static String computeXxh3(InputStream input, BufferListener listener)
            throws IOException {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        readBuffers(input, (buffer, byteCount) -> hash.putBytes(buffer, 0, byteCount), listener);
        return HexFormat.of().toHexDigits(hash.getAsLong());
    }

    private static void readBuffers(
            InputStream input, BufferListener digester, BufferListener listener)
            throws IOException {
        byte[] buffer = new byte[BUFFER_BYTES];
        for (int byteCount; (byteCount = input.read(buffer)) >= 0; ) {
            digester.acceptBuffer(buffer, byteCount);
            listener.acceptBuffer(buffer, byteCount);
        }
    }
}
