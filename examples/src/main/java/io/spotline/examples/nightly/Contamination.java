package io.spotline.examples.nightly;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.examples.nightly.Alignment.PlacedPair;
import io.spotline.examples.nightly.Alignment.Placement;

/** Stages 16 to 18: finds the frequent k-mers of reads that match no part of the reference. */
final class Contamination {
    private static final int KMER_STRIDE = 4;

    /** {@code key} is the k-mer with the sample appended. */
    record SampleKmer(long key) {}

    record ForeignKmer(int sample, long occurrences) {}

    private Contamination() {}

    static Dataset<ForeignKmer> findForeignKmers(Dataset<PlacedPair> pairs, Weight weight) {
        return pairs.flatMap(
                        SampleKmer.class,
                        weight.wrapFlatMap(
                                (pair, output) -> {
                                    emitUnplacedKmers(pair.pair(), pair.firstMate(), output);
                                    emitUnplacedKmers(pair.pair(), pair.secondMate(), output);
                                }))
                .named("16-17 unplaced_kmers")
                .keyByLong(SampleKmer::key)
                .countByKey(
                        ForeignKmer.class,
                        (key, count) -> new ForeignKmer(Identifiers.getAppendedSample(key), count))
                .filter(kmer -> kmer.occurrences() >= 3)
                .named("18 foreign_kmers");
    }

    private static void emitUnplacedKmers(long pair, Placement read, Emitter<SampleKmer> output) {
        if (read.isPlaced()) {
            return;
        }
        int length = Bases.getLength(read.bases());
        for (int index = 0; index + Bases.KMER_LENGTH <= length; index += KMER_STRIDE) {
            long kmer = Bases.getKmer(read.bases(), index);
            if (kmer != Bases.UNKNOWN) {
                output.emit(
                        new SampleKmer(
                                Identifiers.appendSample(kmer >> 1, Identifiers.getSample(pair))));
            }
        }
    }
}
