package io.spotline.genomics;

import static io.spotline.genomics.InMemorySplit.WHOLE_FILE;
import static io.spotline.genomics.InMemorySplit.readRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.api.MalformedRecordException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The test files of Biopython and htslib, which are not part of this repository. */
class PublishedFilesTest {
    private static final Path DIRECTORY = Path.of("../../shared/formats");
    private static final int[] SPLIT_SIZES = {1, 2, 7, 50, 101};

    @ParameterizedTest
    @CsvSource({
        "example.fastq, 3, 75",
        "example_dos.fastq, 3, 75",
        "example.fastq.gz, 3, 75",
        "example.fastq.bgz, 3, 75",
        "r1.fq, 5, 500",
        "r2.fq, 5, 500",
        "zero_length.fastq, 5, 280",
        "misc_dna_original_sanger.fastq, 4, 153",
        "sanger_full_range_original_sanger.fastq, 2, 188",
        "illumina_full_range_original_illumina.fastq, 2, 126",
        "tricky.fastq, 4, 144",
        "wrapping_original_sanger.fastq, 3, 410",
        "longreads_original_sanger.fastq, 10, 3665"
    })
    void readsValidFastq(String name, int recordCount, int baseCount) throws IOException {
        byte[] bytes = readFile("valid/" + name);

        List<FastqRecord> records = readRecords(new FastqFormat(), bytes, WHOLE_FILE);

        assertThat(records).hasSize(recordCount);
        assertThat(records.stream().mapToInt(record -> record.bases().length).sum())
                .isEqualTo(baseCount);
        for (int splitBytes : SPLIT_SIZES) {
            assertThat(readRecords(new FastqFormat(), bytes, splitBytes))
                    .usingRecursiveComparison()
                    .isEqualTo(records);
        }
    }

    @ParameterizedTest
    @CsvSource({"example.fasta, 3, 75", "f002.fasta, 3, 1517", "dups.fasta, 5, 24"})
    void readsValidFasta(String name, int recordCount, int baseCount) throws IOException {
        for (int splitBytes : new int[] {1, 50, WHOLE_FILE}) {
            List<FastaRecord> records =
                    readRecords(new FastaFormat(), readFile("valid/" + name), splitBytes);

            assertThat(records).hasSize(recordCount);
            assertThat(records.stream().mapToInt(record -> record.bases().length).sum())
                    .isEqualTo(baseCount);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "error_no_qual.fastq, 1: found 0 qualities",
        "error_diff_ids.fastq, 3: the text after '+' differs",
        "error_short_qual.fastq, 3: found 24 qualities",
        "error_long_qual.fastq, 4: found 26 qualities",
        "error_double_seq.fastq, 4: invalid base '@'",
        "error_qual_space.fastq, 4: invalid quality ' '",
        "error_trunc_in_title.fastq, 5: the file ends",
        "error_trunc_at_plus.fastq, 5: the file ends",
        "error_trunc_in_qual.fastq, 5: found 24 qualities"
    })
    void rejectsInvalidFastq(String name, String expectedMessage) throws IOException {
        byte[] bytes = readFile("invalid/" + name);

        assertThatThrownBy(() -> readRecords(new FastqFormat(), bytes, WHOLE_FILE))
                .hasMessageContaining("FASTQ record " + expectedMessage);
        for (int splitBytes : SPLIT_SIZES) {
            assertThatThrownBy(() -> readRecords(new FastqFormat(), bytes, splitBytes))
                    .isInstanceOf(MalformedRecordException.class);
        }
    }

    private static byte[] readFile(String name) throws IOException {
        assumeTrue(Files.isDirectory(DIRECTORY), DIRECTORY + " is absent");
        byte[] bytes = Files.readAllBytes(DIRECTORY.resolve(name));
        return name.endsWith("gz")
                ? new GZIPInputStream(new ByteArrayInputStream(bytes)).readAllBytes()
                : bytes;
    }
}
