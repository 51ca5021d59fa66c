package io.spotline.format.partition;

/**
 * Chooses and applies the encodings of consecutive blocks. A <i>probe</i> tries every encoding that
 * the {@link Compression} allows, and the following blocks use the winner, which may be none. The
 * interval between probes doubles while they agree.
 */
final class BlockEncoder {
    private static final int MIN_BLOCK_BYTES = 512;
    private static final int MAX_PROBE_INTERVAL = 64;

    // The share of a block that an encoding must save to pay for its time: about 1 ns per byte for
    // bit packing, and 5 ns for zstd, both including decoding.
    private static final double MIN_PACKING_SAVING = 0.08;
    private static final double MIN_COMPRESSION_SAVING = 0.2;

    // Without a network, a byte saves only its copies in the kernel.
    private static final double MIN_LOCAL_PACKING_SAVING = 0.5;

    private final Compression compression;
    private byte[] encoded = new byte[0];
    private BlockEncoding chosenEncoding = BlockEncoding.NONE;
    private BlockEncoding lastEncoding = BlockEncoding.NONE;
    private int rowBytes;
    private int probeInterval = 1;
    private int blocksUntilProbe;

    BlockEncoder(Compression compression) {
        this.compression = compression;
    }

    /** Encodes a payload in place, and returns its stored length. */
    int encodePayload(byte[] buffer, int offset, int length) {
        lastEncoding = BlockEncoding.NONE;
        if (compression == Compression.NONE || length < MIN_BLOCK_BYTES) {
            return length;
        }
        int maxLength = BlockEncoding.computeMaxEncodedLength(length);
        if (encoded.length < maxLength) {
            encoded = new byte[Math.max(maxLength, 2 * encoded.length)];
        }
        boolean isProbe = blocksUntilProbe-- <= 0;
        int storedLength = isProbe ? length : applyEncoding(chosenEncoding, buffer, offset, length);
        if (isProbe
                || (chosenEncoding != BlockEncoding.NONE
                        && computeCost(chosenEncoding, storedLength, length) > length)) {
            storedLength = probeEncodings(buffer, offset, length);
        }
        lastEncoding = chosenEncoding;
        if (lastEncoding != BlockEncoding.NONE) {
            System.arraycopy(encoded, 0, buffer, offset, storedLength);
        }
        return storedLength;
    }

    /** Returns the encoding that the last {@link #encodePayload} applied. */
    BlockEncoding getLastEncoding() {
        return lastEncoding;
    }

    /** Sets {@code chosenEncoding}, leaves its output in {@code encoded} and returns its size. */
    private int probeEncodings(byte[] buffer, int offset, int length) {
        BlockEncoding best = BlockEncoding.NONE;
        int bestLength = length;
        if (compression == Compression.ADAPTIVE || compression == Compression.PACKED) {
            rowBytes = BitPacking.chooseRowBytes(buffer, offset, length);
            int packedLength = applyEncoding(BlockEncoding.BIT_PACKED, buffer, offset, length);
            if (computeCost(BlockEncoding.BIT_PACKED, packedLength, length) <= length) {
                best = BlockEncoding.BIT_PACKED;
                bestLength = packedLength;
            }
        }
        if (compression != Compression.PACKED) {
            BlockEncoding general =
                    compression == Compression.LZ4 ? BlockEncoding.LZ4 : BlockEncoding.ZSTD;
            int generalLength = applyEncoding(general, buffer, offset, length);
            if (computeCost(general, generalLength, length)
                    <= computeCost(best, bestLength, length)) {
                best = general;
                bestLength = generalLength;
            } else {
                applyEncoding(best, buffer, offset, length);
            }
        }
        probeInterval =
                best == chosenEncoding ? Math.min(2 * probeInterval, MAX_PROBE_INTERVAL) : 1;
        blocksUntilProbe = probeInterval;
        chosenEncoding = best;
        return bestLength;
    }

    /** Writes to {@code encoded} and returns the size, or {@code length} if it does not apply. */
    private int applyEncoding(BlockEncoding encoding, byte[] buffer, int offset, int length) {
        return switch (encoding) {
            case NONE -> length;
            case LZ4 -> BlockEncoding.encodeLz4(buffer, offset, length, encoded);
            case ZSTD -> BlockEncoding.encodeZstd(buffer, offset, length, encoded);
            case BIT_PACKED ->
                    rowBytes == 0 || length % rowBytes != 0
                            ? length
                            : BitPacking.packRows(buffer, offset, length, rowBytes, encoded);
        };
    }

    /** Returns the stored bytes plus the encoding's time, expressed in bytes. */
    private double computeCost(BlockEncoding encoding, int storedLength, int rawLength) {
        return storedLength
                + switch (encoding) {
                    case NONE -> 0;
                    case BIT_PACKED ->
                            (compression == Compression.PACKED
                                            ? MIN_LOCAL_PACKING_SAVING
                                            : MIN_PACKING_SAVING)
                                    * rawLength;
                    case LZ4, ZSTD -> MIN_COMPRESSION_SAVING * rawLength;
                };
    }
}
