package io.spotline.examples.nightly;

import static io.spotline.examples.nightly.Bases.KMER_LENGTH;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.examples.nightly.Inputs.Tile;
import io.spotline.examples.nightly.Pairing.ReadPair;

/** Stages 6 to 10: finds the loci at which the k-mers of each read occur in the reference. */
final class Seeding {
    private static final int SEED_STRIDE = 32;
    private static final int MAX_KMER_OCCURRENCES = 8;

    /** {@code target} is {@code 2 * locus + flipped}. */
    record ReferenceKmer(long kmer, long target) {}

    /** The most numerous row, so it is packed: kmer:42, flipped:1, mate:1, length:8, offset:8. */
    record Seed(long pair, long bits) {
        long getKmer() {
            return bits >> 18;
        }

        Hit createHit(long target) {
            long strand = (bits >> 17 ^ target) & 1;
            long length = bits >> 8 & 255;
            long offset = bits & 255;
            long start = (target >> 1) - (strand == 0 ? offset : length - offset - KMER_LENGTH);
            return new Hit(pair, start << 2 | strand << 1 | (bits >> 16 & 1));
        }
    }

    /** {@code bits} is {@code 4 * start + 2 * strand + mate index}. */
    record Hit(long pair, long bits) {}

    private Seeding() {}

    static Dataset<Hit> findHits(Dataset<ReadPair> pairs, Dataset<Tile> tiles, Weight weight) {
        Dataset<ReferenceKmer> referenceKmers =
                tiles.flatMap(ReferenceKmer.class, weight.wrapFlatMap(Seeding::emitReferenceKmers))
                        .named("6 reference_kmers");
        Dataset<Seed> seeds =
                pairs.flatMap(Seed.class, weight.wrapFlatMap(Seeding::emitSeeds)).named("9 seeds");
        return referenceKmers
                .keyByLong(ReferenceKmer::kmer)
                .coGroup(
                        seeds.keyByLong(Seed::getKmer),
                        Hit.class,
                        weight.wrapCoGroup(
                                (_, occurrences, kmerSeeds, output) ->
                                        emitHits(occurrences, kmerSeeds, output)))
                .named("7-8 seed_index, 10 hits");
    }

    private static void emitReferenceKmers(Tile tile, Emitter<ReferenceKmer> output) {
        int kmerCount =
                Math.min(Identifiers.TILE_STRIDE, Bases.getLength(tile.bases()) - KMER_LENGTH + 1);
        for (int index = 0; index < kmerCount; index++) {
            long kmer = Bases.getKmer(tile.bases(), index);
            if (kmer != Bases.UNKNOWN) {
                output.emit(new ReferenceKmer(kmer >> 1, (tile.locus() + index) << 1 | (kmer & 1)));
            }
        }
    }

    private static void emitSeeds(ReadPair pair, Emitter<Seed> output) {
        for (int mateIndex = 0; mateIndex < 2; mateIndex++) {
            long[] bases = mateIndex == 0 ? pair.firstBases() : pair.secondBases();
            int length = Bases.getLength(bases);
            for (int offset = 0; offset + KMER_LENGTH <= length; offset += SEED_STRIDE) {
                long kmer = Bases.getKmer(bases, offset);
                if (kmer != Bases.UNKNOWN) {
                    output.emit(
                            new Seed(
                                    pair.pair(),
                                    kmer << 17 | mateIndex << 16 | length << 8 | offset));
                }
            }
        }
    }

    private static void emitHits(
            Iterable<ReferenceKmer> occurrences, Iterable<Seed> seeds, Emitter<Hit> output) {
        long[] targets = new long[MAX_KMER_OCCURRENCES];
        int targetCount = 0;
        for (ReferenceKmer occurrence : occurrences) {
            if (targetCount == MAX_KMER_OCCURRENCES) {
                return; // 7 and 8: a repeat is not in the index.
            }
            targets[targetCount++] = occurrence.target();
        }
        if (targetCount == 0) {
            return;
        }
        for (Seed seed : seeds) {
            for (int index = 0; index < targetCount; index++) {
                output.emit(seed.createHit(targets[index]));
            }
        }
    }
}
