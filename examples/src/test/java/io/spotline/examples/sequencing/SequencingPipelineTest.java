package io.spotline.examples.sequencing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.execution.local.LocalRunner;
import io.spotline.genomics.SamRecord;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The input that the example refuses before any tool runs. SequencingPipelineIT runs the tools. */
class SequencingPipelineTest {
    private static final String READ = "@r\nACGT\n+\nFFFF\n";

    @TempDir Path directory;

    @BeforeEach
    void writeInput() throws IOException {
        for (String name : List.of("genome.fa", "genome.fa.bwt", "one.fastq")) {
            Files.writeString(directory.resolve(name), READ);
        }
        Files.writeString(directory.resolve("two.fastq"), READ + READ);
        Files.writeString(directory.resolve("genome.fa.fai"), "chr1\t4\t6\t4\t5\n");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    S1,one.fastq,two.fastq   | the file ends after 1 reads
                    S1,one.fastq,one.fastq   | repeats a file
                    S1,one.fastq,            | each row needs fastq_1, fastq_2
                    S 1,one.fastq,two.fastq  | a sample of letters, digits
                    ''                       | has no rows
                    """)
    void namesFaultOfSampleSheet(String row, String expectedMessage) throws Exception {
        Path sheet =
                Files.writeString(
                        directory.resolve("samples.csv"), "sample,fastq_1,fastq_2\r\n" + row);
        Map<String, String> arguments =
                Map.of("sheet", sheet.toString(), "reference", directory + "/genome.fa");

        assertThatThrownBy(
                        () ->
                                LocalRunner.runJob(
                                        new SequencingPipeline(),
                                        arguments,
                                        directory.resolve("output")))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void generatorKeepsExistingGenome() {
        assertThatThrownBy(() -> GenerateSamples.writeInputs(directory, 1, 10, 1))
                .isInstanceOf(FileAlreadyExistsException.class);
        assertThat(directory.resolve("genome.fa")).hasContent(READ);
    }

    @Test
    void countsNoBasesOfEmptyRead() {
        byte[] absent = {'*'};
        SamRecord read = new SamRecord("r", 4, "*", 0, 0, "*", "*", 0, 0, absent, absent, "");
        assertThat(SampleQc.countRead("S1", read).baseCount()).isZero();
    }
}
