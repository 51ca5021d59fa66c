package io.spotline.format.source;

import com.github.luben.zstd.ZstdCompressCtx;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Compresses the inputs of tests with the JDK's zlib and with zstd. */
final class TestCompression {
    static final byte[] BGZF_END_BLOCK =
            HexFormat.of().parseHex("1f8b08040000000000ff0600424302001b0003000000000000000000");

    static final List<Compression> CODECS =
            List.of(Compression.NONE, Compression.GZIP, Compression.BGZF, Compression.ZSTD);

    private TestCompression() {}

    /** Chooses any codec, and gzip most often. */
    static byte[] compressRandomly(byte[] bytes, Random random) throws IOException {
        return compressRandomly(
                random.nextBoolean() ? Compression.GZIP : CODECS.get(random.nextInt(4)),
                bytes,
                random);
    }

    /** Chooses the members or frames, and their levels, strategies and flushes. */
    static byte[] compressRandomly(Compression compression, byte[] bytes, Random random)
            throws IOException {
        if (compression == Compression.NONE) {
            return bytes;
        }
        if (compression == Compression.BGZF) {
            return compressBgzf(bytes, 200 + random.nextInt(5000));
        }
        int maxMemberBytes = random.nextBoolean() ? 4 * bytes.length : bytes.length / 8;
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        int offset = 0;
        do {
            int length = random.nextInt(8) == 0 ? 0 : random.nextInt(maxMemberBytes + 2);
            byte[] part =
                    Arrays.copyOfRange(bytes, offset, Math.min(bytes.length, offset + length));
            offset += part.length;
            try (ZstdCompressCtx context = new ZstdCompressCtx().setChecksum(true)) {
                file.write(
                        compression == Compression.ZSTD
                                ? context.compress(part)
                                : compressMember(part, random));
            }
        } while (offset < bytes.length);
        return file.toByteArray();
    }

    private static byte[] compressMember(byte[] bytes, Random random) throws IOException {
        ByteArrayOutputStream member = new ByteArrayOutputStream();
        try (GZIPOutputStream output =
                new GZIPOutputStream(member, /* syncFlush= */ true) {
                    {
                        def.setLevel(random.nextInt(Deflater.BEST_COMPRESSION + 1));
                        def.setStrategy(random.nextInt(Deflater.HUFFMAN_ONLY + 1));
                    }
                }) {
            // Frequent flushes give empty stored blocks, and short blocks with the fixed codes.
            int maxFlushBytes = random.nextInt(4) == 0 ? 100 : 4 * bytes.length;
            for (int offset = 0, length; offset < bytes.length; offset += length) {
                length = Math.min(bytes.length - offset, 1 + random.nextInt(maxFlushBytes));
                output.write(bytes, offset, length);
                if (offset + length < bytes.length) {
                    output.flush();
                }
            }
        }
        return member.toByteArray();
    }

    static byte[] compressGzip(byte[] bytes) throws IOException {
        return compressGzip(bytes, Deflater.DEFAULT_COMPRESSION);
    }

    static byte[] compressGzip(byte[] bytes, int level) throws IOException {
        ByteArrayOutputStream member = new ByteArrayOutputStream();
        try (GZIPOutputStream output =
                new GZIPOutputStream(member) {
                    {
                        def.setLevel(level);
                    }
                }) {
            output.write(bytes);
        }
        return member.toByteArray();
    }

    static byte[] compressBgzf(byte[] bytes, int blockBytes) throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        for (int offset = 0; offset < bytes.length; offset += blockBytes) {
            int end = Math.min(offset + blockBytes, bytes.length);
            file.write(createBlock(Arrays.copyOfRange(bytes, offset, end), Deflater.BEST_SPEED));
        }
        file.write(BGZF_END_BLOCK);
        return file.toByteArray();
    }

    static byte[] createBlock(byte[] bytes, int level) throws IOException {
        byte[] member = compressGzip(bytes, level);
        return ByteBuffer.allocate(member.length + 8)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(BGZF_END_BLOCK, 0, 16)
                .putShort((short) (member.length + 7))
                .put(member, 10, member.length - 10)
                .array();
    }

    static byte[] concatenate(byte[]... parts) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Arrays.stream(parts).forEach(bytes::writeBytes);
        return bytes.toByteArray();
    }
}
