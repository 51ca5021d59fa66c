package io.spotline.examples.nightly;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.MalformedRecordException;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

/** Compares the word-at-a-time functions with their definitions on strings. */
class BasesTest {
    @Provide
    Arbitrary<String> generateReads() {
        return Arbitraries.strings().withChars("ACGT".repeat(10) + "N").ofMaxLength(150);
    }

    @Provide
    Arbitrary<String> generateReferences() {
        return Arbitraries.strings().withChars("ACGT").ofLength(200);
    }

    @Property
    void packsEveryPrefix(@ForAll("generateReads") String read) {
        for (int length = 0; length <= read.length(); length++) {
            long[] bases = Bases.packLetters(read.getBytes(ISO_8859_1), length);
            assertThat(unpackBases(bases)).isEqualTo(read.substring(0, length));
        }
    }

    @Property
    void countsUnknownBases(@ForAll("generateReads") String read) {
        assertThat(Bases.countUnknownBases(packBases(read)))
                .isEqualTo(read.chars().filter(letter -> letter == 'N').count());
    }

    @Property
    void reversesAndComplements(@ForAll("generateReads") String read) {
        assertThat(Bases.reverseComplement(packBases(read)))
                .isEqualTo(packBases(reverseComplement(read)));
    }

    @Property
    void extractsCanonicalKmers(@ForAll("generateReads") String read) {
        long[] bases = packBases(read);
        for (int index = 0; index + Bases.KMER_LENGTH <= read.length(); index++) {
            String forward = read.substring(index, index + Bases.KMER_LENGTH);
            String reverse = reverseComplement(forward);
            long expected =
                    forward.contains("N")
                            ? Bases.UNKNOWN
                            : Math.min(2 * encodeKmer(forward), 2 * encodeKmer(reverse) + 1);
            assertThat(Bases.getKmer(bases, index)).isEqualTo(expected);
        }
    }

    @Property
    void countsDifferences(
            @ForAll("generateReads") String read,
            @ForAll("generateReferences") String reference,
            @ForAll @IntRange(max = 50) int start) {
        long expected =
                IntStream.range(0, read.length())
                        .filter(index -> read.charAt(index) != 'N')
                        .filter(index -> read.charAt(index) != reference.charAt(start + index))
                        .count();

        assertThat(Bases.countDifferences(packBases(read), packBases(reference), start))
                .isEqualTo(expected);
    }

    @Example
    void rejectsOtherLetters() {
        for (char letter = 1; letter < 256; letter++) {
            String read = "ACGTACGTAC" + letter + "GT";
            if ("ACGTN".indexOf(letter) < 0) {
                assertThatThrownBy(() -> packBases(read))
                        .isInstanceOf(MalformedRecordException.class)
                        .hasMessageContaining("bases 9 to 13");
            }
        }
    }

    private static long[] packBases(String letters) {
        return Bases.packLetters(letters.getBytes(ISO_8859_1), letters.length());
    }

    private static String unpackBases(long[] bases) {
        StringBuilder letters = new StringBuilder();
        for (int index = 0; index < Bases.getLength(bases); index++) {
            letters.append("NACGT".charAt(Bases.getCode(bases, index) + 1));
        }
        return letters.toString();
    }

    private static String reverseComplement(String letters) {
        StringBuilder result = new StringBuilder();
        letters.chars().forEach(letter -> result.append("TGCAN".charAt("ACGTN".indexOf(letter))));
        return result.reverse().toString();
    }

    private static long encodeKmer(String letters) {
        return letters.chars()
                .mapToLong("ACGT"::indexOf)
                .reduce(0, (kmer, code) -> 4 * kmer + code);
    }
}
