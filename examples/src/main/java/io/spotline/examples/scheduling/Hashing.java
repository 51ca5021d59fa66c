package io.spotline.examples.scheduling;

/** The CPU load of this package's jobs. One round takes about 3 ns. */
final class Hashing {
    private Hashing() {}

    static long hashRepeatedly(long seed, int roundCount) {
        long state = seed;
        for (int round = 0; round < roundCount; round++) {
            state = mixBits(state + round);
        }
        return state;
    }

    static long mixBits(long value) {
        long product = (value ^ (value >>> 31)) * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> 29);
    }
}
