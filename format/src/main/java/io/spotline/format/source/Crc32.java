package io.spotline.format.source;

import java.util.zip.CRC32;

/** Arithmetic on the CRC of gzip, which {@link CRC32} lacks. */
final class Crc32 {
    private static final int POLYNOMIAL = 0xEDB88320;

    // The highest bit is the coefficient of x^0.
    private static final int X_TO_THE_8TH = 1 << 23;

    private Crc32() {}

    /** Sets {@code checksum} to {@code crc}, by the four bytes that have that CRC. */
    static void setValue(CRC32 checksum, int crc) {
        int register = ~crc;
        for (int count = 0; count < Integer.SIZE; count++) {
            register = register < 0 ? ((register ^ POLYNOMIAL) << 1) | 1 : register << 1;
        }
        checksum.reset();
        for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
            checksum.update(~register >>> shift);
        }
    }

    /** Returns the CRC of two concatenated parts. */
    static int combineValues(int firstCrc, int secondCrc, long secondLength) {
        int shifted = firstCrc;
        int power = X_TO_THE_8TH;
        for (long length = secondLength; length > 0; length >>>= 1) {
            shifted = (length & 1) == 0 ? shifted : multiplyPolynomials(shifted, power);
            power = multiplyPolynomials(power, power);
        }
        return shifted ^ secondCrc;
    }

    private static int multiplyPolynomials(int first, int second) {
        int product = 0;
        int multiple = second;
        for (int bits = first; bits != 0; bits <<= 1) {
            product ^= bits < 0 ? multiple : 0;
            multiple = (multiple >>> 1) ^ ((multiple & 1) == 0 ? 0 : POLYNOMIAL);
        }
        return product;
    }
}
