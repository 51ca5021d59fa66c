package io.spotline.examples.nightly;

import io.spotline.api.Emitter;
import io.spotline.examples.SplitMix64;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The generated reference with its variants and annotations. Bases are the codes 0 to 3 for ACGT,
 * and an offset is an index into the concatenation of all contigs. Immutable after construction.
 */
final class SyntheticGenome {
    static final int CONTIG_COUNT = 8;
    static final int MAX_INSERT_LENGTH = 1000;
    private static final String LETTERS = "ACGT";
    private static final int TILE_STRIDE = 1024;
    private static final int TILE_LENGTH = 1280;

    /** Alternate allele frequencies in units of 1/256, indexed by frequency class. */
    private static final int[] ALLELE_FREQUENCIES = {4, 8, 16, 26, 40, 64, 110, 200};

    private final long seed;

    /**
     * Per offset, 4 * variant + base. The variant is 0, or 4 * frequency class + d, where the
     * alternate base is (base + d) mod 4.
     */
    private final byte[] sites;

    private final byte[] foreignGenome;
    private final int[] contigOffsets = new int[CONTIG_COUNT + 1];
    private final int[] hotSpotOffsets;

    SyntheticGenome(long seed, long pairCount) {
        this.seed = seed;
        // 1.25 reference bases per pair give a mean depth of 20 per sample.
        int length = Math.clamp(pairCount * 5 / 4, 25_000, 1_000_000_000);
        SplitMix64 random = RandomStream.REFERENCE.createGenerator(seed, 0, 0);
        sites = generateBases(random, length);
        insertRepeats(random);
        foreignGenome = generateBases(random, Math.max(3000, length / 100));
        for (int offset = random.nextInt(60); offset < length; offset += 1 + random.nextInt(119)) {
            int variant = 4 * random.nextInt(ALLELE_FREQUENCIES.length) + 1 + random.nextInt(3);
            sites[offset] = (byte) (variant << 2 | sites[offset]);
        }
        long cumulativeWeight = 0;
        for (int contig = 0; contig < CONTIG_COUNT; contig++) {
            cumulativeWeight += 12 - contig; // The weights 12 to 5 sum to 68.
            contigOffsets[contig + 1] = (int) (length * cumulativeWeight / 68);
        }
        hotSpotOffsets = new int[2 + length / 2_000_000];
        Arrays.setAll(hotSpotOffsets, _ -> random.nextInt(length - 3 * MAX_INSERT_LENGTH));
    }

    static byte[] generateBases(SplitMix64 random, int length) {
        byte[] bases = new byte[length];
        for (int index = 0; index < length; index++) {
            bases[index] = (byte) random.nextInt(4);
        }
        return bases;
    }

    /** Returns the ASCII letter of the base in the low two bits of {@code code}. */
    static byte getLetter(int code) {
        return (byte) LETTERS.charAt(code & 3);
    }

    static String formatBases(byte[] codes, int start, int end) {
        byte[] letters = new byte[end - start];
        for (int index = start; index < end; index++) {
            letters[index - start] = getLetter(codes[index]);
        }
        return new String(letters, StandardCharsets.US_ASCII);
    }

    /** Inserts interspersed repeats, microsatellites, satellites and segmental duplications. */
    private void insertRepeats(SplitMix64 random) {
        int length = sites.length;
        byte[] interspersedUnit = generateBases(random, 300);
        for (int copy = 0; copy < length / 4000; copy++) {
            insertCopies(random, interspersedUnit, 300, 20 + random.nextInt(100));
        }
        for (int copy = 0; copy < length / 6000; copy++) {
            byte[] unit = generateBases(random, 1 + random.nextInt(3));
            insertCopies(random, unit, 30 + random.nextInt(120), 5);
        }
        byte[] satelliteUnit = generateBases(random, 171);
        for (int copy = 0; copy < length / 200_000; copy++) {
            insertCopies(random, satelliteUnit, 171 * 12, 10);
        }
        for (int copy = 0; copy <= length / 50_000; copy++) {
            int source = random.nextInt(length - 2000);
            insertCopies(random, Arrays.copyOfRange(sites, source, source + 2000), 2000, 12);
        }
    }

    private void insertCopies(SplitMix64 random, byte[] unit, int length, int mutationPerMille) {
        int start = random.nextInt(sites.length - length);
        for (int index = 0; index < length; index++) {
            int shift = random.drawPerMille(mutationPerMille) ? 1 + random.nextInt(3) : 0;
            sites[start + index] = (byte) ((unit[index % unit.length] + shift) & 3);
        }
    }

    /** Returns an offset at which an insert of {@code length} bases fits. */
    int drawOffset(SplitMix64 random, int length) {
        return random.nextInt(sites.length - length);
    }

    int drawHotSpotOffset(SplitMix64 random) {
        // The nested draw makes low hot spot indexes the most frequent.
        return hotSpotOffsets[random.nextInt(1 + random.nextInt(hotSpotOffsets.length))];
    }

    void copyForeignBases(SplitMix64 random, byte[] insert, int length) {
        int start = random.nextInt(foreignGenome.length - length);
        System.arraycopy(foreignGenome, start, insert, 0, length);
    }

    /** Fills {@code insert[fromIndex..toIndex)} for an insert that begins at {@code start}. */
    void copyHaplotype(int haplotype, int start, byte[] insert, int fromIndex, int toIndex) {
        for (int index = fromIndex; index < toIndex; index++) {
            int offset = start + index;
            int variant = sites[offset] >> 2;
            boolean hasAlternate =
                    variant != 0
                            && RandomStream.GENOTYPE
                                            .createGenerator(seed, haplotype, offset)
                                            .nextInt(256)
                                    < ALLELE_FREQUENCIES[variant >> 2];
            insert[index] = (byte) ((sites[offset] + (hasAlternate ? variant : 0)) & 3);
        }
    }

    /** Emits the lines of reference.tsv for {@code contig}, which starts at 1. */
    void emitTiles(int contig, Emitter<String> lines) {
        int contigStart = contigOffsets[contig - 1];
        int contigEnd = contigOffsets[contig];
        for (int start = contigStart; start < contigEnd; start += TILE_STRIDE) {
            String bases = formatBases(sites, start, Math.min(contigEnd, start + TILE_LENGTH));
            lines.emit(contig + "\t" + (start - contigStart) + "\t" + bases);
        }
    }

    /** Emits the lines of genes.bed and known_sites.tsv, which share one random stream. */
    void emitAnnotations(Emitter<String> geneLines, Emitter<String> siteLines) {
        SplitMix64 random = RandomStream.ANNOTATION.createGenerator(seed, 0, 0);
        int geneCount = 0;
        int siteCount = 0;
        for (int contig = 1; contig <= CONTIG_COUNT; contig++) {
            int contigStart = contigOffsets[contig - 1];
            int length = contigOffsets[contig] - contigStart;
            for (int start = random.nextInt(1500);
                    start < length;
                    start += 200 + random.nextInt(16_000)) {
                int end = Math.min(length, start + 500 + random.nextInt(8000));
                geneLines.emit(contig + "\t" + start + "\t" + end + "\tGENE" + ++geneCount);
            }
            for (int position = 0; position < length; position++) {
                int site = sites[contigStart + position];
                int variant = site >> 2;
                // The probability that a variant is known increases with its frequency class.
                if (variant != 0 && random.drawPerMille(580 + 60 * (variant >> 2))) {
                    char alternate = (char) getLetter(site + variant);
                    siteLines.emit(
                            contig + "\t" + position + "\t" + alternate + "\trs" + ++siteCount);
                }
            }
        }
    }
}
