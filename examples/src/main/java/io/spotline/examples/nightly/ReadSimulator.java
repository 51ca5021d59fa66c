package io.spotline.examples.nightly;

import static io.spotline.examples.nightly.SyntheticGenome.MAX_INSERT_LENGTH;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.spotline.api.Emitter;
import io.spotline.examples.SplitMix64;
import io.spotline.examples.nightly.SequencingRun.Chunk;
import io.spotline.examples.nightly.SequencingRun.Sample;

/** Generates the FASTQ records of a chunk, with duplicates, chimeras and sequencing errors. */
final class ReadSimulator {
    private static final int READ_LENGTH = 150;
    private static final byte[] ADAPTER = "AGATCGGAAGAGCACACGTCTGAACTCCAGTCAC".getBytes(US_ASCII);

    private final long seed;
    private final SyntheticGenome genome;

    ReadSimulator(long seed, SyntheticGenome genome) {
        this.seed = seed;
        this.genome = genome;
    }

    /** Emits four lines per read, whose title ends with {@code indexField}. */
    void emitReads(
            Chunk chunk,
            String indexField,
            Emitter<String> firstMateLines,
            Emitter<String> secondMateLines) {
        Sample sample = chunk.sample();
        SplitMix64 random =
                RandomStream.FILE.createGenerator(seed, sample.id(), chunk.firstPairIndex());
        byte[] insert = new byte[MAX_INSERT_LENGTH];
        long endIndex = chunk.firstPairIndex() + chunk.pairCount();
        for (long index = chunk.firstPairIndex(); index < endIndex; index++) {
            // A PCR duplicate reuses the molecule of any pair of the sample, from any lane.
            long molecule =
                    random.drawPerMille(sample.duplicatePerMille())
                            ? (random.nextLong() >>> 1) % sample.pairCount()
                            : index;
            int insertLength = generateInsert(sample, molecule, insert);
            // (tile, x, y) is injective in index.
            long tile = 1101 + (index >> 19);
            long x = 1000 + (index & 31) * 1000 + random.nextInt(1000);
            long y = 1000 + ((index >> 5) & 16383) * 2;
            String name = "@A00917:412:HV7MKDSX5:" + chunk.lane() + ":" + tile + ":" + x + ":" + y;
            String suffix = (random.drawPerMille(10) ? ":Y:0:" : ":N:0:") + indexField;
            for (int mate = 1; mate <= 2; mate++) {
                Emitter<String> lines = mate == 1 ? firstMateLines : secondMateLines;
                lines.emit(name + " " + mate + suffix);
                emitSequence(random, insert, insertLength, chunk.lane(), mate, lines);
                reverseComplement(insert, insertLength);
            }
        }
    }

    /** Writes the bases of {@code molecule} to {@code insert} and returns their count. */
    private int generateInsert(Sample sample, long molecule, byte[] insert) {
        SplitMix64 random = RandomStream.MOLECULE.createGenerator(seed, sample.id(), molecule);
        int length =
                sample.meanInsertLength()
                        - 150
                        + random.nextInt(101)
                        + random.nextInt(101)
                        + random.nextInt(101);
        if (random.drawPerMille(40)) {
            // Includes inserts shorter than a read.
            length = 30 + random.nextInt(MAX_INSERT_LENGTH - 30);
        }
        if (random.drawPerMille(sample.foreignPerMille())) {
            genome.copyForeignBases(random, insert, length);
        } else {
            int start = genome.drawOffset(random, length);
            int category = random.nextInt(1000);
            if (category < 20) { // Amplicon: both ends are fixed.
                start = genome.drawHotSpotOffset(random);
                length = 280;
            } else if (category < 35) { // Capture target: high depth, variable ends.
                start = genome.drawHotSpotOffset(random) + random.nextInt(MAX_INSERT_LENGTH);
            }
            int haplotype = 2 * sample.id() + random.nextInt(2);
            genome.copyHaplotype(haplotype, start, insert, 0, length);
            if (random.drawPerMille(10)) { // Chimera: the second half comes from another locus.
                genome.copyHaplotype(
                        haplotype, genome.drawOffset(random, length), insert, length / 2, length);
            }
        }
        if (random.drawPerMille(500)) {
            reverseComplement(insert, length);
        }
        return length;
    }

    private static void reverseComplement(byte[] codes, int length) {
        for (int left = 0, right = length - 1; left <= right; left++, right--) {
            byte leftCode = codes[left];
            codes[left] = (byte) (3 - codes[right]);
            codes[right] = (byte) (3 - leftCode);
        }
    }

    /** Emits the last three lines of a record. Qualities are binned to 2, 11, 25 and 37. */
    private void emitSequence(
            SplitMix64 random,
            byte[] insert,
            int insertLength,
            int lane,
            int mate,
            Emitter<String> lines) {
        int noisyCycle = RandomStream.CYCLE.createGenerator(seed, lane, mate).nextInt(READ_LENGTH);
        int degradedFromCycle =
                random.drawPerMille(60) ? 20 + random.nextInt(READ_LENGTH - 20) : READ_LENGTH;
        int deletionCycle = random.drawPerMille(5) ? random.nextInt(READ_LENGTH) : READ_LENGTH;
        // A two-color instrument calls G without signal.
        boolean isPolyG = mate == 2 && random.drawPerMille(6);
        byte[] bases = new byte[READ_LENGTH];
        byte[] qualities = new byte[READ_LENGTH];
        for (int cycle = 0; cycle < READ_LENGTH; cycle++) {
            int source = cycle < deletionCycle ? cycle : cycle + 1;
            byte base = 'G';
            if (!isPolyG && source < insertLength) {
                base = SyntheticGenome.getLetter(insert[source]);
            } else if (!isPolyG && source - insertLength < ADAPTER.length) {
                base = ADAPTER[source - insertLength];
            }
            long bits = random.nextLong();
            int qualityDraw = (int) (bits & 0xFFFF);
            int lowQualityLimit =
                    cycle >= degradedFromCycle ? 58_000 : 700 + 8 * cycle + 200 * mate;
            byte quality = 'F';
            int errorLimit = 13; // Error probabilities are in units of 1/65536.
            if (qualityDraw < 50) {
                quality = '#';
            } else if (qualityDraw < lowQualityLimit) {
                quality = ',';
                errorLimit = 5200;
            } else if (qualityDraw < lowQualityLimit + 3000) {
                quality = ':';
                errorLimit = 207;
            }
            if (((bits >>> 16) & 0xFFFF) < errorLimit + (cycle == noisyCycle ? 2600 : 0)) {
                byte substitute = SyntheticGenome.getLetter((int) ((bits >>> 32) % 3));
                base = substitute == base ? (byte) 'T' : substitute;
            }
            bases[cycle] = quality == '#' && ((bits >>> 16) & 1) == 0 ? (byte) 'N' : base;
            qualities[cycle] = quality;
        }
        lines.emit(new String(bases, US_ASCII));
        lines.emit("+");
        lines.emit(new String(qualities, US_ASCII));
    }
}
