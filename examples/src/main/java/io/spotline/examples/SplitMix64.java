package io.spotline.examples;

/**
 * The SplitMix64 generator. The JDK does not promise the sequences of its generators across
 * versions, and the digests of generated inputs depend on this one.
 */
public final class SplitMix64 {
    private long state;

    /** Creates the independent sequence that the four values identify. */
    public SplitMix64(long seed, int streamIndex, long firstKey, long secondKey) {
        state = mixBits(mixBits(mixBits(mixBits(seed) + streamIndex) + firstKey) + secondKey);
    }

    /** Returns a bijective hash of {@code value}. */
    public static long mixBits(long value) {
        value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
        return value ^ (value >>> 31);
    }

    public long nextLong() {
        state += 0x9E3779B97F4A7C15L;
        return mixBits(state);
    }

    public int nextInt(int bound) {
        return (int) (((nextLong() >>> 32) * bound) >>> 32);
    }

    /** Returns true with probability {@code perMille / 1000}. */
    public boolean drawPerMille(int perMille) {
        return nextInt(1000) < perMille;
    }
}
