package io.spotline.examples;

/** The CPU load of the benchmark jobs. One round takes about 3 ns. */
public final class Hashing {
    private Hashing() {}

    public static long hashRepeatedly(long seed, int roundCount) {
        long state = seed;
        for (int round = 0; round < roundCount; round++) {
            state = mixBits(state + round);
        }
        return state;
    }

    public static long mixBits(long value) {
        long product = (value ^ (value >>> 31)) * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> 29);
    }
}
