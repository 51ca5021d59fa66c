package io.spotline.format.column;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Compresses blocks and columns with zstd. Thread-safe. */
public final class Zstd {
    private static final int LEVEL = 1;

    // Creating a context takes longer than compressing a block of a few KiB. The pools hold at most
    // one context for each thread that has used them concurrently.
    private static final Deque<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedDeque<>();
    private static final Deque<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedDeque<>();

    private Zstd() {}

    public static int computeMaxLength(int length) {
        return length + length / 128 + 128;
    }

    /**
     * Returns the bytes that compressing {@code length} bytes must save to pay for its time: about
     * 5 ns per byte with decoding, and the time to build the tables.
     */
    public static int estimateTimeCost(int length) {
        return length / 5 + 100;
    }

    /** Returns the compressed length. */
    public static int compress(
            byte[] source, int offset, int length, byte[] target, int targetOffset) {
        ZstdCompressCtx context = COMPRESSORS.pollFirst();
        if (context == null) {
            context = new ZstdCompressCtx().setLevel(LEVEL);
        }
        try {
            return context.compressByteArray(
                    target, targetOffset, target.length - targetOffset, source, offset, length);
        } finally {
            COMPRESSORS.addFirst(context);
        }
    }

    /** Returns the decompressed length, which is at most {@code maxLength}. */
    public static int decompress(
            byte[] source, int offset, int length, byte[] target, int targetOffset, int maxLength) {
        ZstdDecompressCtx context = DECOMPRESSORS.pollFirst();
        if (context == null) {
            context = new ZstdDecompressCtx();
        }
        try {
            return context.decompressByteArray(
                    target, targetOffset, maxLength, source, offset, length);
        } finally {
            DECOMPRESSORS.addFirst(context);
        }
    }
}
