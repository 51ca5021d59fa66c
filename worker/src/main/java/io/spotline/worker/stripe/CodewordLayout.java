package io.spotline.worker.stripe;

import io.spotline.protocol.message.Codeword;
import io.spotline.worker.disk.FileSlice;
import java.util.Collection;
import java.util.stream.IntStream;

/**
 * The positions of a file's stripes. The code covers the first {@link #getCodedBytes} of each. The
 * rest of a longer stripe is its overflow, which some parity shards carry verbatim after their
 * coded bytes, so that one frequent key does not inflate all parity.
 */
final class CodewordLayout {
    private static final int LEADING_CARRIER_COUNT = 2;
    private static final int CARRIER_INTERVAL = 8;

    private final long[] stripeOffsets;
    private final long codedBytes;

    CodewordLayout(Codeword codeword) {
        int dataCount = codeword.getStripeBytesCount();
        stripeOffsets = new long[dataCount + 1];
        long longestBytes = 0;
        for (int index = 0; index < dataCount; index++) {
            stripeOffsets[index + 1] = stripeOffsets[index] + codeword.getStripeBytes(index);
            longestBytes = Math.max(longestBytes, codeword.getStripeBytes(index));
        }
        codedBytes = Math.min(longestBytes, Math.ceilDiv(2 * getBlockBytes(), dataCount));
    }

    int getDataCount() {
        return stripeOffsets.length - 1;
    }

    long getBlockBytes() {
        return stripeOffsets[getDataCount()];
    }

    long getCodedBytes() {
        return codedBytes;
    }

    private long getStripeBytes(int stripeIndex) {
        return stripeOffsets[stripeIndex + 1] - stripeOffsets[stripeIndex];
    }

    private long getOverflowBytes(int stripeIndex) {
        return Math.max(0, getStripeBytes(stripeIndex) - codedBytes);
    }

    FileSlice getStripe(FileSlice file, int stripeIndex) {
        return file.getRange(stripeOffsets[stripeIndex], getStripeBytes(stripeIndex));
    }

    FileSlice getCodedPart(FileSlice file, int stripeIndex) {
        return file.getRange(
                stripeOffsets[stripeIndex],
                getStripeBytes(stripeIndex) - getOverflowBytes(stripeIndex));
    }

    FileSlice getOverflow(FileSlice file, int stripeIndex) {
        return file.getRange(
                stripeOffsets[stripeIndex + 1] - getOverflowBytes(stripeIndex),
                getOverflowBytes(stripeIndex));
    }

    /** Returns the copy of a stripe's overflow in the parity shard {@code carrier}. */
    FileSlice getCarriedOverflow(FileSlice carrier, int stripeIndex) {
        return carrier.getRange(
                codedBytes
                        + IntStream.range(0, stripeIndex).mapToLong(this::getOverflowBytes).sum(),
                getOverflowBytes(stripeIndex));
    }

    boolean isCarrier(int shardIndex) {
        int parityIndex = shardIndex - getDataCount();
        return parityIndex >= 0
                && (parityIndex < LEADING_CARRIER_COUNT || parityIndex % CARRIER_INTERVAL == 0);
    }

    /** Returns whether {@code shardIndexes} lack the overflow of some stripe. */
    boolean lacksOverflow(Collection<Integer> shardIndexes) {
        return shardIndexes.stream().noneMatch(this::isCarrier)
                && IntStream.range(0, getDataCount())
                        .anyMatch(
                                index ->
                                        getOverflowBytes(index) > 0
                                                && !shardIndexes.contains(index));
    }

    /** Returns whether the distinct {@code shardIndexes} determine the file. */
    boolean isDecodable(Collection<Integer> shardIndexes) {
        return shardIndexes.size() >= getDataCount() && !lacksOverflow(shardIndexes);
    }
}
