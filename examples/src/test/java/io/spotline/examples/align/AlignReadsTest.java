package io.spotline.examples.align;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.local.LocalRunner;
import io.spotline.execution.plan.JobLoader;
import io.spotline.format.partition.Compression;
import io.spotline.genomics.BamFormat;
import io.spotline.genomics.SamRecord;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AlignReadsTest {
    private static final int PAIR_COUNT = 10_000;
    private static final int READ_LENGTH = 100;
    private static final int FRAGMENT_LENGTH = 300;
    private static final List<String> CONTIGS = List.of("chr2", "chr10");

    @TempDir Path directory;

    @BeforeEach
    void generateInput() throws Exception {
        assumeTrue(isInstalled("bwa") && isInstalled("samtools"), "needs bwa and samtools");
        Random random = new Random(1);
        List<String> sequences =
                List.of(generateBases(random, 50_000), generateBases(random, 50_000));
        Files.writeString(
                directory.resolve("genome.fa"),
                ">chr2\n" + sequences.get(0) + "\n>chr10\n" + sequences.get(1) + "\n");
        runCommand("bwa", "index", "genome.fa");
        StringBuilder first = new StringBuilder();
        StringBuilder second = new StringBuilder();
        for (int index = 0; index < PAIR_COUNT; index++) {
            int contigIndex = random.nextInt(2);
            int start = random.nextInt(50_000 - FRAGMENT_LENGTH);
            boolean isForeign = index % 100 == 0;
            String fragment =
                    isForeign
                            ? generateBases(random, FRAGMENT_LENGTH)
                            : sequences.get(contigIndex).substring(start, start + FRAGMENT_LENGTH);
            String name =
                    (isForeign ? "*:0" : CONTIGS.get(contigIndex) + ":" + (start + 1))
                            + ":"
                            + index;
            first.append(formatRead(name + "/1", fragment));
            second.append(formatRead(name + "/2 comment", reverseComplement(fragment)));
        }
        Files.writeString(directory.resolve("r1.fastq"), first);
        Files.writeString(directory.resolve("r2.fastq"), second);
    }

    @Test
    void writesSortedAlignmentsThatSamtoolsIndexes() throws Exception {
        byte[] bytes = alignReads("output", 4, 64 << 20);
        Files.write(directory.resolve("all.sam.gz"), bytes);

        runCommand("samtools", "view", "-b", "-o", "all.bam", "all.sam.gz");
        runCommand("samtools", "index", "all.bam");
        assertThat(runCommand("samtools", "view", "-H", "all.bam"))
                .startsWith(
                        "@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:chr2\tLN:50000\n@SQ\tSN:chr10\tLN:50000\n@PG");
        assertThat(
                        runCommand("samtools", "view", "-f", "64", "all.bam")
                                .lines()
                                .map(line -> line.split("\t")))
                .hasSize(PAIR_COUNT)
                .allMatch(fields -> fields[0].startsWith(fields[2] + ":" + fields[3] + ":"));
        assertThat(alignReads("spilled", 1, 1 << 20)).isEqualTo(bytes);
        assertThat(readBamInSplits().equals(runCommand("samtools", "view", "all.bam"))).isTrue();
    }

    @Test
    void namesReadWithoutMate() throws Exception {
        Files.writeString(directory.resolve("r1.fastq"), "@single\nA\n+\nI\n", APPEND);

        assertThatThrownBy(() -> alignReads("output", 2, 64 << 20))
                .hasMessage("read single must occur once in first and once in second");
    }

    private byte[] alignReads(String outputName, int threadCount, long memoryBudgetBytes)
            throws Exception {
        Map<String, String> arguments =
                Map.of(
                        "first",
                        directory + "/r1.fastq",
                        "second",
                        directory + "/r2.fastq",
                        "reference",
                        directory + "/genome.fa");
        try (LoadedJob job = JobLoader.loadJob(new AlignReads(), arguments)) {
            LocalRunner.Options options =
                    new LocalRunner.Options(threadCount, memoryBudgetBytes, Compression.NONE);
            LocalRunner.runJob(job, options, directory.resolve(outputName));
        }
        return concatenateParts(directory.resolve(outputName).resolve("alignments"));
    }

    private String readBamInSplits() throws Exception {
        // Without compression, the file is large enough to be split.
        runCommand("samtools", "view", "-u", "-o", "large.bam", "all.bam");
        List<LocalRunner.StageResult> stages =
                LocalRunner.runJob(
                        pipeline ->
                                pipeline.read(directory + "/large.bam", new BamFormat())
                                        .writeText("lines", SamRecord::formatLine),
                        Map.of(),
                        directory);
        assertThat(stages.getFirst().partitions()).hasSizeGreaterThan(1);
        return new String(concatenateParts(directory.resolve("lines")), UTF_8);
    }

    private static byte[] concatenateParts(Path outputDirectory) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (Stream<Path> parts = Files.list(outputDirectory)) {
            for (Path part : parts.sorted().toList()) {
                Files.copy(part, bytes);
            }
        }
        return bytes.toByteArray();
    }

    private String runCommand(String... arguments) throws Exception {
        Process process =
                new ProcessBuilder(arguments)
                        .directory(directory.toFile())
                        .redirectErrorStream(true)
                        .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as("%.1000s", output).isZero();
        return output;
    }

    private static boolean isInstalled(String program) {
        return Stream.of(System.getenv("PATH").split(":", -1))
                .anyMatch(entry -> Files.isExecutable(Path.of(entry, program)));
    }

    private static String generateBases(Random random, int baseCount) {
        StringBuilder bases = new StringBuilder();
        random.ints(baseCount, 0, 4).forEach(index -> bases.append("ACGT".charAt(index)));
        return bases.toString();
    }

    private static String reverseComplement(String bases) {
        StringBuilder complement = new StringBuilder();
        bases.chars().forEach(base -> complement.append("TGCA".charAt("ACGT".indexOf(base))));
        return complement.reverse().toString();
    }

    private static String formatRead(String title, String bases) {
        return "@"
                + title
                + "\n"
                + bases.substring(0, READ_LENGTH)
                + "\n+\n"
                + "I".repeat(READ_LENGTH)
                + "\n";
    }
}
