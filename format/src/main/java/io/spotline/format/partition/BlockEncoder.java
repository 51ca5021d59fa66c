package io.spotline.format.partition;

import io.spotline.format.column.ColumnEncoder;
import io.spotline.format.column.Schema;
import io.spotline.format.column.Zstd;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Chooses and applies the encodings of consecutive blocks. A <i>probe</i> tries every encoding that
 * the {@link Compression} allows on a sample of a block, and the following blocks use the winner,
 * which may be none. The interval between probes grows while they agree.
 */
final class BlockEncoder {
    private static final int MIN_COLUMN_BLOCK_BYTES = 48;
    private static final int MIN_BLOCK_BYTES = 512;
    private static final int SAMPLE_BYTES = 8 << 10;

    // The bytes between two probes, as a multiple of the sample.
    private static final int MIN_PROBE_INTERVAL = 64;
    private static final int MAX_PROBE_INTERVAL = 1024;
    private static final int MAX_BYTES_BETWEEN_PROBES = 16 << 20;
    // A block that the chosen encoding does not shrink counts this many times.
    private static final int FAILED_BLOCK_WEIGHT = 32;

    // The share of a block that packing must save to pay for its time.
    private static final double MIN_PACKING_SAVING = 0.08;
    // Without a network, a byte saves only its copies in the kernel.
    private static final double MIN_LOCAL_PACKING_SAVING = 0.5;

    private final Compression compression;
    private final @Nullable ColumnEncoder columns;
    private final double minPackingSaving;
    private byte[] encoded = new byte[0];
    // Null before the first probe.
    private @Nullable BlockEncoding chosenEncoding;
    private BlockEncoding lastEncoding = BlockEncoding.NONE;
    private int rowBytes;
    private int probeInterval = MIN_PROBE_INTERVAL;
    private long bytesUntilProbe;

    BlockEncoder(Compression compression, @Nullable Schema schema) {
        this.compression = compression;
        boolean isAdaptive = compression == Compression.ADAPTIVE;
        columns = schema != null && isAdaptive ? new ColumnEncoder(schema, isAdaptive) : null;
        minPackingSaving = isAdaptive ? MIN_PACKING_SAVING : MIN_LOCAL_PACKING_SAVING;
    }

    /** Encodes a payload in place, and returns its stored length. The buffer is padded. */
    int encodePayload(byte[] buffer, int offset, int length) {
        lastEncoding = BlockEncoding.NONE;
        if (compression == Compression.NONE
                || length < (columns == null ? MIN_BLOCK_BYTES : MIN_COLUMN_BLOCK_BYTES)) {
            return length;
        }
        BlockEncoding encoding =
                chosenEncoding == null || bytesUntilProbe <= 0
                        ? probeEncodings(buffer, offset, length)
                        : chosenEncoding;
        bytesUntilProbe -= length;
        if (encoding == BlockEncoding.COLUMNS && columns != null) {
            if (columns.encodeRows(buffer, offset, length)) {
                return replacePayload(
                        encoding,
                        columns.getEncodedBytes(),
                        columns.getEncodedLength(),
                        buffer,
                        offset,
                        length);
            }
            encoding = BlockEncoding.ZSTD;
        }
        if (encoding == BlockEncoding.NONE || length < MIN_BLOCK_BYTES) {
            return length;
        }
        int storedLength = applyEncoding(encoding, buffer, offset, length);
        return replacePayload(encoding, encoded, storedLength, buffer, offset, length);
    }

    /** Returns the encoding that the last {@link #encodePayload} applied. */
    BlockEncoding getLastEncoding() {
        return lastEncoding;
    }

    private int replacePayload(
            BlockEncoding encoding,
            byte[] stored,
            int storedLength,
            byte[] buffer,
            int offset,
            int length) {
        if (storedLength + estimateTimeCost(encoding, length) > length) {
            bytesUntilProbe -= (long) FAILED_BLOCK_WEIGHT * length;
        }
        // The time of encoding is already spent, so a smaller saving suffices.
        if (storedLength + minPackingSaving * length > length) {
            return length;
        }
        lastEncoding = encoding;
        System.arraycopy(stored, 0, buffer, offset, storedLength);
        return storedLength;
    }

    /** Chooses the encoding with the least sum of stored bytes and time. */
    private BlockEncoding probeEncodings(byte[] buffer, int offset, int length) {
        int rowSampleBytes =
                columns == null ? 0 : columns.probeRows(buffer, offset, length, SAMPLE_BYTES);
        int sampleBytes = rowSampleBytes > 0 ? rowSampleBytes : length;
        BlockEncoding best = BlockEncoding.NONE;
        double bestCost = sampleBytes;
        if (sampleBytes >= MIN_BLOCK_BYTES) {
            rowBytes = BitPacking.chooseRowBytes(buffer, offset, sampleBytes);
            for (BlockEncoding encoding : compression.getGeneralEncodings()) {
                double cost =
                        applyEncoding(encoding, buffer, offset, sampleBytes)
                                + estimateTimeCost(encoding, sampleBytes);
                if (cost <= bestCost) {
                    bestCost = cost;
                    best = encoding;
                }
            }
        }
        if (columns != null
                && rowSampleBytes > 0
                && columns.getEncodedLength()
                                + columns.getTimeCost()
                                + estimateTimeCost(BlockEncoding.COLUMNS, sampleBytes)
                        < bestCost) {
            best = BlockEncoding.COLUMNS;
        }
        probeInterval =
                chosenEncoding == null || best == chosenEncoding
                        ? Math.min(4 * probeInterval, MAX_PROBE_INTERVAL)
                        : MIN_PROBE_INTERVAL;
        bytesUntilProbe = Math.min((long) probeInterval * sampleBytes, MAX_BYTES_BETWEEN_PROBES);
        chosenEncoding = best;
        return best;
    }

    /** Writes to {@code encoded} and returns the size, or {@code length} if it does not apply. */
    private int applyEncoding(BlockEncoding encoding, byte[] buffer, int offset, int length) {
        int maxLength = Zstd.computeMaxLength(length) + 4 * BitPacking.MAX_ROW_BYTES;
        if (encoded.length < maxLength) {
            encoded = new byte[Math.max(maxLength, 2 * encoded.length)];
        }
        return switch (encoding) {
            case NONE, COLUMNS -> length;
            case LZ4 ->
                    LZ4Factory.fastestInstance()
                            .fastCompressor()
                            .compress(buffer, offset, length, encoded, 0);
            case ZSTD -> Zstd.compress(buffer, offset, length, encoded, 0);
            case BIT_PACKED ->
                    rowBytes == 0 || length % rowBytes != 0
                            ? length
                            : BitPacking.packRows(buffer, offset, length, rowBytes, encoded);
        };
    }

    /** Returns the time of encoding and decoding, expressed in bytes. */
    private double estimateTimeCost(BlockEncoding encoding, int rawLength) {
        return switch (encoding) {
            case NONE -> 0;
            case BIT_PACKED, COLUMNS -> minPackingSaving * rawLength;
            case LZ4, ZSTD -> Zstd.estimateTimeCost(rawLength);
        };
    }
}
