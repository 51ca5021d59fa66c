package io.spotline.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A condition gives the same rows with an index of htslib as without one. */
class IndexedTablesTest {
    private static final List<String> CONTIGS = List.of("chr1", "chr2", "chr3");
    // Enough for files that are not simply scanned.
    private static final int RECORDS_PER_CONTIG = 12_000;
    private static final int CONTIG_LENGTH = 20 * RECORDS_PER_CONTIG + 40_000;
    // From a BAM record's position to its name.
    private static final int POSITION_TO_NAME_BYTES = 28;
    private static final List<String> BOUNDS =
            List.of(
                    "true",
                    "start_position IS NULL",
                    "start_position < 1",
                    "end_position <= 0",
                    "start_position < 50100 AND end_position > 50000",
                    "start_position BETWEEN 100000 AND 100200",
                    "end_position = 30019",
                    "start_position > 900000");

    private static Path directory;
    private static QueryChecker checker;

    @BeforeAll
    static void createFiles(@TempDir Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        checker = new QueryChecker(directory);
        writeTextFiles();
        runScript("samtools view -u a.sam | gzip -dc > raw");
        // samtools would remove the contig of a SAM record without a position.
        byte[] bam = Files.readAllBytes(directory.resolve("raw"));
        for (String contig : CONTIGS) {
            int nameOffset = new String(bam, ISO_8859_1).indexOf("unplaced-" + contig);
            ByteBuffer.wrap(bam).putInt(nameOffset - POSITION_TO_NAME_BYTES, -1);
        }
        Files.write(directory.resolve("raw"), bam);
        runScript(
                """
                bgzip < raw > a.bam; bgzip a.vcf; samtools view -C -T genome.fa -o a.cram a.sam
                mkdir plain standard csi
                for name in plain standard csi; do cp a.bam a.cram a.vcf.gz $name; done
                samtools index standard/a.bam; samtools index standard/a.cram; tabix standard/a.vcf.gz
                samtools index -c csi/a.bam; tabix -C csi/a.vcf.gz""");
    }

    private static void writeTextFiles() throws Exception {
        Random random = new Random(1);
        StringBuilder genome = new StringBuilder();
        StringBuilder sam = new StringBuilder();
        StringBuilder vcf = new StringBuilder("##fileformat=VCFv4.2\n");
        vcf.append("##INFO=<ID=END,Number=1,Type=Integer,Description=\"\">\n");
        for (String contig : CONTIGS) {
            genome.append(
                    ">%s\n%s\n"
                            .formatted(
                                    contig,
                                    random.ints(CONTIG_LENGTH, 0, 4)
                                            .mapToObj(base -> "ACGT".substring(base, base + 1))
                                            .collect(Collectors.joining())));
            sam.append("@SQ\tSN:%s\tLN:%d\n".formatted(contig, CONTIG_LENGTH));
            vcf.append("##contig=<ID=%s>\n".formatted(contig));
        }
        vcf.append("#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n");
        for (String contig : CONTIGS) {
            sam.append("unplaced-%s\t4\t%1$s\t1\t0\t*\t*\t0\t0\t*\t*\n".formatted(contig));
            vcf.append("%s\t0\ttelomere\tN\t.\t.\t.\t.\n".formatted(contig));
            for (int position = 20; position <= 20 * RECORDS_PER_CONTIG; position += 20) {
                int gap = position % 10_000 == 0 ? 19_998 : 1;
                long name = random.nextLong();
                // An unmapped read can have a CIGAR.
                int flags = position == 40_000 ? 4 : 0;
                sam.append(
                        "r%d\t%d\t%s\t%d\t60\t1M%dN1M\t*\t0\t0\tAC\tII\n"
                                .formatted(name, flags, contig, position, gap));
                vcf.append(
                        "%s\t%d\tv%d\tA\t<DEL>\t.\t.\tEND=%d\n"
                                .formatted(contig, position, name, position + gap + 1));
            }
        }
        Files.writeString(directory.resolve("genome.fa"), genome);
        Files.writeString(directory.resolve("a.sam"), sam);
        Files.writeString(directory.resolve("a.vcf"), vcf);
    }

    private static void runScript(String script) throws Exception {
        Process process =
                new ProcessBuilder("bash", "-euo", "pipefail", "-c", script)
                        .directory(directory.toFile())
                        .redirectErrorStream(true)
                        .start();
        String output = new String(process.getInputStream().readAllBytes(), ISO_8859_1);
        assertThat(process.waitFor()).as(output).isZero();
    }

    @Test
    void takesTheFormatFromTheLastExtensionOfEachFile() throws Exception {
        runScript("cp a.bam b.sam.bam");

        assertThat(checker.queryLines("SELECT count(*) FROM read_bam('ROOT/b.sam.bam')"))
                .containsExactly("[" + CONTIGS.size() * (RECORDS_PER_CONTIG + 1) + "]");
        assertThatThrownBy(
                        () ->
                                checker.queryLines(
                                        "SELECT count(*) FROM read_bam('ROOT/a.{bam,sam}')"))
                .hasMessageContaining("formats [BAM, SAM]");
    }

    @AfterAll
    static void closeChecker() throws Exception {
        checker.close();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            textBlock =
                    """
                    standard | name | read_bam('ROOT/%s/a.bam')
                    csi | name | read_bam('ROOT/%s/a.bam')
                    standard | name | read_bam('ROOT/%s/a.cram', reference => 'ROOT/genome.fa')
                    standard | id | read_vcf('ROOT/%s/a.vcf.gz')
                    csi | id | read_vcf('ROOT/%s/a.vcf.gz')
                    """)
    void selectsTheRowsOfAFullScan(String indexKind, String nameColumn, String table)
            throws Exception {
        for (String contig : List.of("chr1", "chr2")) {
            String query =
                    BOUNDS.stream()
                            .map(
                                    bound ->
                                            "SELECT '%s', %s, start_position, end_position FROM TABLE WHERE contig = '%s' AND %1$s"
                                                    .formatted(bound, nameColumn, contig))
                            .collect(Collectors.joining(" UNION ALL "));
            List<String> expected =
                    checker.queryLines(query.replace("TABLE", table.formatted("plain")));
            assertThat(expected)
                    .filteredOn(line -> line.startsWith("[\"true"))
                    .hasSize(RECORDS_PER_CONTIG + 1);
            List<String> actual =
                    checker.queryLines(query.replace("TABLE", table.formatted(indexKind)));
            assertThat(actual).hasSameSizeAs(expected).isEqualTo(expected);
        }
    }
}
