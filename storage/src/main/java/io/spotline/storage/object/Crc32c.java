package io.spotline.storage.object;

import java.util.zip.CRC32C;

/** The checksum of a file that no process has read as a whole. */
public final class Crc32c {
    // In the reflected representation, the highest bit is the coefficient of x^0.
    private static final int POLYNOMIAL = 0x82F63B78;
    private static final int X_TO_THE_8TH = 1 << 23;

    private Crc32c() {}

    public static int computeCrc(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    /** Returns the CRC of the concatenation of two byte sequences. */
    public static int combineCrcs(int firstCrc, int secondCrc, long secondLength) {
        int shiftedCrc = firstCrc;
        int factor = X_TO_THE_8TH;
        for (long length = secondLength; length > 0; length >>= 1) {
            if ((length & 1) != 0) {
                shiftedCrc = multiplyPolynomials(shiftedCrc, factor);
            }
            factor = multiplyPolynomials(factor, factor);
        }
        return shiftedCrc ^ secondCrc;
    }

    private static int multiplyPolynomials(int left, int right) {
        int product = 0;
        int term = right;
        for (int coefficients = left; coefficients != 0; coefficients <<= 1) {
            product ^= coefficients < 0 ? term : 0;
            term = (term >>> 1) ^ (-(term & 1) & POLYNOMIAL);
        }
        return product;
    }
}
