package io.spotline.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.examples.sequencing.SequencingPipeline;
import io.spotline.execution.local.LocalRunner;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sequencing example with its tools, on unusual references and reads. */
class SequencingInputsTest {
    private static final String GENOME =
            new Random(1)
                    .ints(600, 0, 4)
                    .mapToObj(index -> "ACGT".substring(index, index + 1))
                    .collect(Collectors.joining());

    @TempDir private Path directory;
    private String otherRows = "";

    @Test
    void callsVariantOnContigWithColon() throws Exception {
        String read =
                GENOME.substring(0, 50)
                        + (GENOME.charAt(50) == 'A' ? 'C' : 'A')
                        + GENOME.substring(51, 100);
        assertThat(callVariants("HLA-A*01:01:01", "", read)).contains("\nHLA-A*01:01:01\t51\t");
    }

    @Test
    void writesHeaderWithoutMappedReads() throws Exception {
        assertThat(callVariants("c", "", "N".repeat(100))).endsWith("FORMAT\tS1\n");
    }

    @Test
    void findsIndexWith64Suffix() throws Exception {
        assertThat(callVariants("c", "-6", GENOME.substring(0, 100))).endsWith("FORMAT\tS1\n");
    }

    @Test
    void givesMissingGenotypeToSampleWithoutReads() throws Exception {
        Files.writeString(directory.resolve("empty1.fq"), "");
        Files.writeString(directory.resolve("empty2.fq"), "");
        otherRows = "S0,empty1.fq,empty2.fq\n";
        String read =
                GENOME.substring(0, 50)
                        + (GENOME.charAt(50) == 'A' ? 'C' : 'A')
                        + GENOME.substring(51, 100);

        assertThat(callVariants("c", "", read))
                .contains("FORMAT\tS0\tS1\n")
                .containsPattern("\nc\t51\t.*\t\\./\\.[^\t]*\t1/1");
        assertThat(directory.resolve("output/bams/S0.bam")).isNotEmptyFile();
    }

    private String callVariants(String contig, String indexOption, String read) throws Exception {
        assumeTrue(
                Stream.of("bwa", "samtools", "bcftools").allMatch(TestFiles::isOnPath),
                "bwa, samtools or bcftools is not on PATH");
        Files.writeString(directory.resolve("g.fa"), ">" + contig + "\n" + GENOME + "\n");
        StringBuilder firstReads = new StringBuilder();
        StringBuilder secondReads = new StringBuilder();
        for (int index = 0; index < 30; index++) {
            StringBuilder mate = new StringBuilder();
            GENOME.substring(200 + index, 300 + index)
                    .chars()
                    .forEach(base -> mate.append("TGCA".charAt("ACGT".indexOf(base))));
            firstReads.append(formatRead(index, read));
            secondReads.append(
                    formatRead(index, read.startsWith("N") ? read : mate.reverse().toString()));
        }
        Files.writeString(directory.resolve("1.fq"), firstReads);
        Files.writeString(directory.resolve("2.fq"), secondReads);
        Files.writeString(
                directory.resolve("s.csv"),
                "sample,fastq_1,fastq_2\n" + otherRows + "S1,1.fq,2.fq\n");
        Process indexer =
                new ProcessBuilder(
                                "sh",
                                "-c",
                                "bwa index " + indexOption + " g.fa && samtools faidx g.fa")
                        .directory(directory.toFile())
                        .start();
        assertThat(indexer.waitFor()).isZero();
        LocalRunner.runJob(
                new SequencingPipeline(),
                Map.of("sheet", directory + "/s.csv", "reference", directory + "/g.fa"),
                directory.resolve("output"));
        try (InputStream input =
                new GZIPInputStream(
                        Files.newInputStream(
                                directory.resolve("output/variants/variants.vcf.gz")))) {
            return new String(input.readAllBytes(), ISO_8859_1);
        }
    }

    private static String formatRead(int index, String bases) {
        return "@r" + index + "\n" + bases + "\n+\n" + "I".repeat(bases.length()) + "\n";
    }
}
