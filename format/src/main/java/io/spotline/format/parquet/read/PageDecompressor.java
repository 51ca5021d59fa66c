package io.spotline.format.parquet.read;

import com.github.luben.zstd.Zstd;
import io.airlift.compress.v3.lz4.Lz4JavaDecompressor;
import io.spotline.api.MalformedRecordException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;

/** The compression codecs of pages. */
@SuppressWarnings("ByteBufferBackingArray") // No buffer is a slice.
final class PageDecompressor {
    /** The arrays of both buffers need this many bytes after their limits. */
    static final int PADDING_BYTES = SnappyDecoder.PADDING_BYTES;

    private PageDecompressor() {}

    /** Decompresses the remaining bytes of {@code source} to exactly those of {@code target}. */
    static void decompressPage(CompressionCodec codec, ByteBuffer source, ByteBuffer target)
            throws IOException {
        byte[] input = source.array();
        int offset = source.position();
        int length = source.remaining();
        byte[] output = target.array();
        int start = target.position();
        int expectedLength = target.remaining();
        if (expectedLength == 0) {
            return;
        }
        long actualLength =
                switch (codec) {
                    case UNCOMPRESSED -> {
                        source.get(output, start, expectedLength);
                        yield length;
                    }
                    case SNAPPY -> {
                        SnappyDecoder.decodeBlock(
                                input,
                                offset,
                                offset + length,
                                output,
                                start,
                                start + expectedLength);
                        yield expectedLength;
                    }
                    case ZSTD ->
                            Zstd.decompressByteArray(
                                    output, start, expectedLength, input, offset, length);
                    case LZ4_RAW -> decompressLz4(source, length, target);
                    case LZ4 -> decompressLegacyLz4(source, target);
                    case GZIP, BROTLI -> {
                        InputStream stored = new ByteArrayInputStream(input, offset, length);
                        try (InputStream content =
                                codec == CompressionCodec.GZIP
                                        ? new GZIPInputStream(stored)
                                        : new BrotliInputStream(stored)) {
                            int byteCount = content.readNBytes(output, start, expectedLength);
                            yield byteCount + content.readNBytes(1).length;
                        }
                    }
                    case LZO ->
                            throw new MalformedRecordException("LZO compression is unsupported");
                };
        if (actualLength != expectedLength) {
            throw new MalformedRecordException(
                    "a page has %d bytes, expected %d".formatted(actualLength, expectedLength));
        }
    }

    /**
     * The codec LZ4 has Hadoop's frames in files of parquet-java, and none in those of fastparquet.
     */
    private static int decompressLegacyLz4(ByteBuffer source, ByteBuffer target) {
        try {
            if (decompressHadoopLz4(source.duplicate(), target.duplicate()) == target.remaining()) {
                return target.remaining();
            }
        } catch (RuntimeException _) {
            // The page has no frames, or it is damaged, which the raw block then reports.
        }
        return decompressLz4(source, source.remaining(), target);
    }

    /** A frame is its uncompressed length and its blocks, each after its compressed length. */
    private static int decompressHadoopLz4(ByteBuffer source, ByteBuffer target) {
        int byteCount = 0;
        while (source.hasRemaining()) {
            for (int end = byteCount + source.getInt(); byteCount < end; ) {
                byteCount += decompressLz4(source, source.getInt(), target);
            }
        }
        return byteCount;
    }

    private static int decompressLz4(ByteBuffer source, int length, ByteBuffer target) {
        int byteCount =
                new Lz4JavaDecompressor()
                        .decompress(
                                source.array(),
                                source.position(),
                                length,
                                target.array(),
                                target.position(),
                                target.remaining());
        source.position(source.position() + length);
        target.position(target.position() + byteCount);
        return byteCount;
    }
}
