package io.spotline.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.InputFormat;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.local.LocalRunner;
import io.spotline.genomics.BamFormat;
import io.spotline.genomics.BedFormat;
import io.spotline.genomics.SamFormat;
import io.spotline.genomics.VcfFormat;
import io.spotline.protocol.message.FailureKind;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole jobs, from a glob to records, over files as other tools leave them. */
class InputFilesTest {
    private static final String INPUT = "src/test/resources/input-files/";

    record Row(String sample, Long count, Double score, String note) {}

    record Name(String name) {}

    @TempDir Path directory;

    @Test
    void refusesVcfFilesWithOtherSampleOrder() throws Exception {
        String glob = INPUT + "vcf-sample-order/*";

        assertRefused(
                pipeline -> pipeline.read(glob, new VcfFormat()),
                "chr2.vcf: sample 1 is \"S2\", but \"S1\" in",
                "chr1.vcf");
        assertThat(readRecords(glob, new VcfFormat().allowDifferentHeaders())).hasSize(2);
    }

    @Test
    void refusesVcfFilesOfDifferentReferences() throws Exception {
        String vcf = Files.readString(Path.of(INPUT, "vcf-sample-order/chr1.vcf"));
        writeInput("a.vcf", vcf.replace("ID=chr1", "ID=chr1,length=1000"));
        writeInput("b.vcf", vcf);
        assertThat(readRecords(directory + "/*.vcf", new VcfFormat())).hasSize(2);

        writeInput("c.vcf", vcf.replace("ID=chr1", "length=999,ID=chr1"));
        assertRefused(
                pipeline -> pipeline.read(directory + "/*.vcf", new VcfFormat()),
                "c.vcf: contig chr1 has length 999, but 1000 in",
                "a.vcf");
    }

    @Test
    void refusesSamFilesOfDifferentReferences() throws Exception {
        String line = "r\t0\tchr1\t1\t0\t1M\t*\t0\t0\tA\tI\n";
        String glob = directory + "/*.sam";
        writeInput("0.sam", "");
        writeInput("a.sam", "@SQ\tSN:chr1\tLN:10\n@SQ\tSN:chr2\tLN:20\n" + line);
        writeInput("b.sam", "@SQ\tSN:chr3\tLN:30\n@SQ\tSN:chr1\tLN:10\n" + line);
        writeInput("c.sam", line);
        assertThat(readRecords(glob, new SamFormat())).hasSize(3);

        writeInput("d.sam", "@SQ\tSN:chr1\tLN:11\n" + line);
        assertRefused(
                pipeline -> pipeline.read(glob, new SamFormat()),
                "d.sam: contig chr1 has length 11, but 10 in",
                "a.sam");
        assertThat(readRecords(glob, new SamFormat().allowDifferentHeaders())).hasSize(4);
    }

    @Test
    void refusesBamFilesOfDifferentReferences() throws Exception {
        Path original =
                Files.copy(Path.of(INPUT, "bam-directory-index/a.bam"), directory.resolve("a.bam"));
        byte[] content;
        try (InputStream input = new GZIPInputStream(Files.newInputStream(original))) {
            content = input.readAllBytes();
        }
        int lengthOffset = new String(content, StandardCharsets.ISO_8859_1).indexOf("chr1\0") + 5;
        ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN).putInt(lengthOffset, 999);
        Files.write(directory.resolve("b.bam"), content);
        String glob = directory + "/*.bam";

        assertRefused(
                pipeline -> pipeline.read(glob, new BamFormat()),
                "b.bam: contig chr1 has length 999",
                "a.bam");
        assertThat(readRecords(glob, new BamFormat().allowDifferentHeaders())).hasSize(2);
    }

    @Test
    void mapsColumnsByHeaderOfEachFile() throws Exception {
        writeInput("a.tsv", "sample\tcount\tscore\tnote\na\t1\t2\tx\n");
        writeInput("b.tsv", "note\tscore\tcount\tsample\nx\t2\t1\ta\n");
        String glob = directory + "/*.tsv";
        String expected = new Row("a", 1L, 2.0, "x").toString();

        assertThat(readRecords(pipeline -> pipeline.readTsvWithHeader(glob, Row.class)))
                .containsExactly(expected, expected);
        assertThat(readRecords(pipeline -> pipeline.readCsv(glob, Row.class, '\t')))
                .containsExactly(expected, expected);
    }

    @Test
    void refusesSamFilesThatSamtoolsRefuses() {
        assertRefused(
                pipeline -> pipeline.read(INPUT + "sam-truncated-tag/a.sam", new SamFormat()),
                "a.sam: line 4",
                "not \"RG\"");
        assertRefused(
                pipeline -> pipeline.read(INPUT + "sam-cigar-mismatch/a.sam", new SamFormat()),
                "\"9M\", expected * or a CIGAR for 4 bases");
    }

    @Test
    void readsPartitionDirectoryWithUnderscore() throws Exception {
        assertThat(
                        readRecords(
                                pipeline ->
                                        pipeline.readTsv(
                                                INPUT + "underscore-partition/**", Row.class)))
                .hasSize(2);
    }

    @Test
    void refusesDirectoryWithSubdirectories() {
        assertThatThrownBy(
                        () ->
                                readRecords(
                                        pipeline ->
                                                pipeline.readText(
                                                        INPUT + "directory-with-subdirectories")))
                .hasMessageContaining("day=1/part-0, which is in a subdirectory");
    }

    @Test
    void refusesUnsupportedContainers() {
        assertRefused(
                pipeline -> pipeline.readText(INPUT + "tar-gz-text/a.tar.gz"),
                "a.tar.gz: the file is a tar archive");
        assertRefused(
                pipeline -> pipeline.readText(INPUT + "bzip2-text/a.txt.bz2"),
                "a.txt.bz2: the file is bzip2");
    }

    @Test
    void readsNonFiniteNumbers() throws Exception {
        assertThat(readRecords(INPUT + "vcf-qual-nan/a.vcf", new VcfFormat()))
                .singleElement()
                .asString()
                .contains("quality=NaN");
        assertThat(
                        readRecords(
                                pipeline ->
                                        pipeline.readCsv(INPUT + "csv-inf/a.csv", Row.class, ',')
                                                .map(Double.class, Row::score)))
                .containsExactly("Infinity", "NaN");
    }

    @Test
    void readsCsvFilesWithEmptyPart() throws Exception {
        assertThat(readRecords(pipeline -> pipeline.readCsv(INPUT + "empty-csv/*", Row.class, ',')))
                .hasSize(1);
    }

    @Test
    void readsSpaceSeparatedBed() throws Exception {
        assertThat(readRecords(INPUT + "bed-spaces/a.bed", new BedFormat())).hasSize(2);
    }

    @Test
    void skipsIndexBesideInputExceptAmongSideFiles() throws Exception {
        String glob = INPUT + "bam-directory-index";
        Command command = Command.create("sh", "-c", "cat >/dev/null; ls").withSideFiles(glob);

        assertThat(readRecords(glob, new BamFormat())).hasSize(1);
        assertThat(readRecords(pipeline -> pipeline.range(1).pipe(command, String::valueOf)))
                .containsExactly("a.bam", "a.bam.bai");
    }

    @Test
    void readsIndexThatGlobSelectsAlone() throws Exception {
        writeInput("a.fa", ">a\nA\n");
        writeInput("a.fa.fai", "a\t1\t3\t1\t2\n");

        assertThat(readRecords(pipeline -> pipeline.readText(directory + "/*.fai")))
                .containsExactly("a\t1\t3\t1\t2");
    }

    @Test
    void keepsRowsOfProcessSubstitution() throws Exception {
        Command command =
                Command.create("bash", "-o", "pipefail", "-c", "cat > >(sort -n | gzip | gunzip)");

        assertThat(
                        readRecords(
                                pipeline ->
                                        pipeline.readText(INPUT + "pipe-lines.txt")
                                                .pipe(command, line -> line)))
                .hasSize(1000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ", "."})
    void writesOneColumnTsvValueUnchanged(String name) throws Exception {
        Job job =
                pipeline ->
                        pipeline.range(1).map(Name.class, _ -> new Name(name)).writeTsv("names");

        LocalRunner.runJob(job, Map.of(), directory.resolve("output"));

        try (Stream<Path> parts = Files.list(directory.resolve("output/names"))) {
            assertThat(Files.readString(parts.findFirst().orElseThrow())).isEqualTo(name + "\n");
        }
    }

    private void writeInput(String name, String text) throws IOException {
        Files.writeString(directory.resolve(name), text);
    }

    private void assertRefused(Function<Pipeline, Dataset<?>> read, String... expectedTexts) {
        assertThatThrownBy(() -> readRecords(read))
                .hasMessageContainingAll(expectedTexts)
                .isInstanceOfSatisfying(
                        TaskFailedException.class,
                        failure ->
                                assertThat(failure.getKind())
                                        .isEqualTo(FailureKind.FAILURE_KIND_FATAL));
    }

    private List<String> readRecords(String glob, InputFormat<?> format) throws Exception {
        return readRecords(pipeline -> pipeline.read(glob, format));
    }

    private List<String> readRecords(Function<Pipeline, Dataset<?>> read) throws Exception {
        Path output = Files.createTempDirectory(directory, "run").resolve("output");
        LocalRunner.runJob(
                pipeline -> read.apply(pipeline).writeText("records", String::valueOf),
                Map.of(),
                output);
        List<String> records = new ArrayList<>();
        try (Stream<Path> parts = Files.list(output.resolve("records"))) {
            for (Path part : parts.sorted().toList()) {
                records.addAll(Files.readAllLines(part));
            }
        }
        return records;
    }
}
