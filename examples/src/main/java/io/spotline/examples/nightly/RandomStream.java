package io.spotline.examples.nightly;

import io.spotline.examples.SplitMix64;

/** The independent random streams of the input generator. */
enum RandomStream {
    REFERENCE(0),
    ANNOTATION(1),
    SAMPLE(2),
    CYCLE(3),
    MOLECULE(4),
    GENOTYPE(5),
    FILE(6);

    private final int streamIndex;

    RandomStream(int streamIndex) {
        this.streamIndex = streamIndex;
    }

    SplitMix64 createGenerator(long seed, long firstKey, long secondKey) {
        return new SplitMix64(seed, streamIndex, firstKey, secondKey);
    }
}
