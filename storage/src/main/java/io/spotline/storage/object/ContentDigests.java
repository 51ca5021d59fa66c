package io.spotline.storage.object;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** The digests that manifests record: XXH3-64 as 16 hexadecimal digits, or CRC-32C as 8. */
public final class ContentDigests {
    /** Receives each buffer of the content. An exception ends the computation. */
    @FunctionalInterface
    public interface BufferListener {
        void acceptBuffer(byte[] buffer, int byteCount) throws IOException;
    }

    private static final int CRC_DIGIT_COUNT = 8;
    private static final int INITIAL_BUFFER_BYTES = 4 << 10;
    private static final int BUFFER_BYTES = 256 << 10;
    private static final long RANGE_BYTES = 32L << 20;

    private ContentDigests() {}

    /**
     * Reads {@code input} to its end, and returns its digest by the algorithm of {@code
     * expectedDigest}.
     */
    public static String computeDigest(
            InputStream input, String expectedDigest, BufferListener listener) throws IOException {
        return expectedDigest.length() == CRC_DIGIT_COUNT
                ? HexFormat.of().toHexDigits(computeCrc(input, listener))
                : computeXxh3(input, listener);
    }

    private static int computeCrc(InputStream input, BufferListener listener) throws IOException {
        CRC32C crc = new CRC32C();
        readBuffers(input, (buffer, byteCount) -> crc.update(buffer, 0, byteCount), listener);
        return (int) crc.getValue();
    }

    /**
     * Reads exactly the version {@code object}. For a CRC, whose ranges can be combined, it uses
     * several connections.
     */
    public static boolean hasDigest(ObjectStore store, ObjectInfo object, String expectedDigest)
            throws IOException {
        if (expectedDigest.length() != CRC_DIGIT_COUNT || object.length() <= RANGE_BYTES) {
            try (InputStream input = store.openObject(object, 0)) {
                return computeDigest(input, expectedDigest, (_, _) -> {}).equals(expectedDigest);
            }
        }
        int[] rangeCrcs = new int[Math.toIntExact(Math.ceilDiv(object.length(), RANGE_BYTES))];
        ParallelTransfers.transferAll(
                IntStream.range(0, rangeCrcs.length).boxed().toList(),
                index -> {
                    long offset = index * RANGE_BYTES;
                    long endOffset = Math.min(offset + RANGE_BYTES, object.length());
                    try (InputStream input = store.openRange(object, offset, endOffset)) {
                        rangeCrcs[index] = computeCrc(input, (_, _) -> {});
                    }
                });
        int crc = 0;
        for (int index = 0; index < rangeCrcs.length; index++) {
            long length = Math.min(RANGE_BYTES, object.length() - index * RANGE_BYTES);
            crc = Crc32c.combineCrcs(crc, rangeCrcs[index], length);
        }
        return HexFormat.of().toHexDigits(crc).equals(expectedDigest);
    }

    public static String computeXxh3(InputStream input, BufferListener listener)
            throws IOException {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        readBuffers(input, (buffer, byteCount) -> hash.putBytes(buffer, 0, byteCount), listener);
        return HexFormat.of().toHexDigits(hash.getAsLong());
    }

    /** Passes each buffer of {@code input} to both listeners. */
    public static void readBuffers(
            InputStream input, BufferListener digester, BufferListener listener)
            throws IOException {
        byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
        for (int byteCount; (byteCount = input.read(buffer)) >= 0; ) {
            digester.acceptBuffer(buffer, byteCount);
            listener.acceptBuffer(buffer, byteCount);
            if (byteCount == buffer.length && byteCount < BUFFER_BYTES) {
                buffer = new byte[BUFFER_BYTES];
            }
        }
    }
}
