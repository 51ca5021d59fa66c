package io.spotline.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;

/** Generates a reference and read pairs with the features that CRAM encodes in different ways. */
final class AlignedReads {
    /** samtools must download no reference, and not warn about reads that pass a contig's end. */
    static final String SCRIPT_PREFIX =
            """
            export REF_PATH=$PWD/absent/%s REF_CACHE=$PWD/absent/%s
            samtools() { if [[ $1 == view ]]; then command samtools view --verbosity 1 "${@:2}"; else command samtools "$@"; fi; }
            """;

    static final int CONTIG_LENGTH = 1_200_000;

    private static final List<String> CIGARS =
            List.of(
                    "100M",
                    "100M",
                    "100M",
                    "5S95M",
                    "40M3I57M",
                    "40M7D60M",
                    "3H30M20000N60M10S",
                    "30=1X69=",
                    "50M1P1I49M",
                    "2I98M");
    private static final List<String> TAGS =
            List.of(
                    "",
                    "\tRG:Z:a\tAS:i:-7",
                    "\tZZ:Z:ü ü\tRG:Z:b\tAA:i:4294967295",
                    "\tML:B:C,0,255\tXs:B:s,-1\tXe:B:I\tXh:H:1AFF\tXa:A:!\tXf:f:0.5\tXz:Z:",
                    "\tNM:i:77\tMD:Z:100");

    private final SplittableRandom random;
    private final Map<String, String> basesByContig = new LinkedHashMap<>();

    private AlignedReads(long seed) {
        random = new SplittableRandom(seed);
    }

    /**
     * Writes {@code ref.fa}, the unsorted {@code input.sam} and {@code sorted.bam}, with indexes.
     */
    static void writeFiles(Path directory, long seed, int pairCount) throws Exception {
        AlignedReads reads = new AlignedReads(seed);
        reads.writeReference(directory.resolve("ref.fa"));
        reads.writePairs(directory.resolve("raw.sam"), pairCount);
        // Half of the reads get the MD and NM that CRAM omits.
        Shell.runScript(
                directory,
                SCRIPT_PREFIX
                        + """
                        samtools faidx ref.fa
                        { grep '^@' raw.sam; grep '^p[0-9]*[02468]\\s' raw.sam; } | samtools sort -u --no-PG | samtools calmd --no-PG - ref.fa >input.sam 2>/dev/null
                        grep '^p[0-9]*[13579]\\s' raw.sam >>input.sam
                        samtools sort --no-PG -o sorted.bam input.sam
                        samtools index sorted.bam
                        """);
    }

    private void writeReference(Path file) throws IOException {
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < 30; index++) {
            String name = index < 2 ? "chr" + (index + 1) : "HLA:" + index;
            String bases =
                    generateBases("ACGT", (index < 2 ? CONTIG_LENGTH : 1000) - 600)
                            + generateBases("ACGTNRY", 200)
                            + "N".repeat(150)
                            + generateBases("acgt", 250);
            basesByContig.put(name, bases.toUpperCase(Locale.ROOT));
            text.append('>')
                    .append(name)
                    .append(" description\n")
                    .append(bases.replaceAll(".{1,70}", "$0\n"));
        }
        Files.writeString(file, text);
    }

    private void writePairs(Path file, int pairCount) throws IOException {
        List<String> lines = new ArrayList<>(List.of("@HD\tVN:1.6"));
        basesByContig.forEach(
                (name, bases) -> lines.add("@SQ\tSN:" + name + "\tLN:" + bases.length()));
        lines.addAll(List.of("@RG\tID:a\tSM:s", "@RG\tID:b\tSM:s"));
        List<String> contigs = List.copyOf(basesByContig.keySet());
        for (int index = 0; index < pairCount; index++) {
            String contig =
                    contigs.get(random.nextInt(random.nextInt(10) == 0 ? contigs.size() : 2));
            int contigLength = basesByContig.getOrDefault(contig, "").length();
            int position = random.nextInt(1, contigLength);
            int matePosition =
                    Math.min(
                            contigLength,
                            position + (random.nextInt(9) == 0 ? 0 : random.nextInt(300)));
            int length = matePosition + 100 - position;
            String name = "p" + index;
            switch (random.nextInt(20)) {
                case 0 ->
                        lines.add(
                                name
                                        + "\t4\t*\t0\t0\t*\t*\t0\t0\t"
                                        + generateRead(generateBases("ACGTN", 100)));
                case 1 -> {
                    lines.add(generateLine(name, 73, contig, position, position, 0));
                    lines.add(
                            "%s\t133\t%s\t%d\t0\t*\t=\t%d\t0\t%s"
                                    .formatted(
                                            name,
                                            contig,
                                            position,
                                            position,
                                            generateRead(generateBases("ACGT", 100))));
                }
                default -> {
                    int segmentBit = random.nextBoolean() ? 0x40 : 0x80;
                    lines.add(
                            generateLine(
                                    name,
                                    0x23 | segmentBit,
                                    contig,
                                    position,
                                    matePosition,
                                    length));
                    lines.add(
                            generateLine(
                                    name,
                                    0x13 | (segmentBit ^ 0xC0),
                                    contig,
                                    matePosition,
                                    position,
                                    -length));
                }
            }
        }
        Files.write(file, lines);
    }

    private String generateLine(
            String name, int flags, String contig, int position, int matePosition, int length) {
        String reference = basesByContig.getOrDefault(contig, "");
        String cigar =
                position + 21_000 > reference.length()
                        ? "100M"
                        : CIGARS.get(random.nextInt(CIGARS.size()));
        StringBuilder bases = new StringBuilder();
        int referenceIndex = position - 1;
        for (String operation : cigar.split("(?<=\\D)(?=.)", -1)) {
            int count = Integer.parseInt(operation.substring(0, operation.length() - 1));
            char code = operation.charAt(operation.length() - 1);
            for (int index = 0; index < count && "MIS=X".indexOf(code) >= 0; index++) {
                boolean isCopied =
                        "M=".indexOf(code) >= 0
                                && referenceIndex + index < reference.length()
                                && random.nextInt(60) > 0;
                bases.append(
                        isCopied
                                ? reference.charAt(referenceIndex + index)
                                : generateBases("ACGTACGTNK", 1).charAt(0));
            }
            referenceIndex += "MDN=X".indexOf(code) >= 0 ? count : 0;
        }
        return "%s\t%d\t%s\t%d\t%d\t%s\t=\t%d\t%d\t%s"
                .formatted(
                        name,
                        flags,
                        contig,
                        position,
                        random.nextInt(61),
                        cigar,
                        matePosition,
                        length,
                        generateRead(bases.toString()));
    }

    /** Returns the columns from the bases on. */
    private String generateRead(String bases) {
        String tags = TAGS.get(random.nextInt(TAGS.size()));
        return switch (random.nextInt(50)) {
            case 0 -> "*\t*" + tags;
            case 1 -> bases + "\t*" + tags;
            default -> bases + "\t" + generateBases("#,:FFFF", bases.length()) + tags;
        };
    }

    private String generateBases(String alphabet, int count) {
        char[] bases = new char[count];
        for (int index = 0; index < count; index++) {
            bases[index] = alphabet.charAt(random.nextInt(alphabet.length()));
        }
        return new String(bases);
    }
}
