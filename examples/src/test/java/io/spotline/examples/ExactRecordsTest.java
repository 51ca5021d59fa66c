package io.spotline.examples;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.InputFormat;
import io.spotline.api.Job;
import io.spotline.api.OutputOptions;
import io.spotline.api.Pipeline;
import io.spotline.api.TsvOptions;
import io.spotline.execution.local.LocalRunner;
import io.spotline.genomics.BamFormat;
import io.spotline.genomics.BamOutput;
import io.spotline.genomics.MergedAlignments;
import io.spotline.genomics.SamFormat;
import io.spotline.genomics.SamHeader;
import io.spotline.genomics.SamItem;
import io.spotline.genomics.SamRecord;
import io.spotline.genomics.VcfFormat;
import io.spotline.genomics.VcfHeader;
import io.spotline.genomics.VcfItem;
import io.spotline.genomics.VcfOutput;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.output.LocalManifests;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Jobs give exactly their input's records, or fail and name the cause. */
class ExactRecordsTest {
    private static final String CONTIG = "@SQ\tSN:c\tLN:9\n";
    private static final String READ = "r\t0\tc\t1\t0\t1M\t*\t0\t0\tA\tI\n";
    private static final String WIDE_TAG = "msi\1\0\0\0";
    private static final String COLUMNS = "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO";

    record Cell(@Nullable String text) {}

    @TempDir Path directory;

    @Test
    void refusesConflictingLaterHeader() throws Exception {
        assertRefused(
                new SamFormat(),
                "@RG\tID:1\tSM:normal\n" + READ + "@RG\tID:1\tSM:tumor\n" + READ,
                "read group 1");
        assertRefused(
                new VcfFormat(), createVcf("c", 1) + createVcf("c", 2), "contig c has length 2");
    }

    @Test
    void refusesToMergeALaterHeaderThatContradictsAnotherFile() throws Exception {
        String definitions = "@RG\tID:2\tSM:normal\n@SQ\tSN:other\tLN:5\n";
        writeInput("normal.sam", CONTIG + definitions + READ);

        assertThat(mergeWithLaterHeader(definitions)).hasSize(3);
        assertThatThrownBy(() -> mergeWithLaterHeader("@RG\tID:2\tSM:tumor\n"))
                .hasMessageContaining("read group 2");
        assertThatThrownBy(() -> mergeWithLaterHeader("@SQ\tSN:other\tLN:6\n"))
                .hasMessageContaining("contig other");
    }

    private List<String> mergeWithLaterHeader(String laterHeader) throws Exception {
        writeInput("tumor.sam", CONTIG + READ + laterHeader + READ);
        return readRecords(
                pipeline ->
                        MergedAlignments.readFiles(pipeline, directory + "/*.sam", new SamFormat())
                                .records()
                                .map(String.class, read -> read.readName()));
    }

    @Test
    void comparesALaterHeaderWithOtherFiles() throws Exception {
        assertLaterConflictIsRefused("b", "a");
        assertLaterConflictIsRefused("a", "b");
    }

    @Test
    void comparesALaterHeaderWithAnotherLaterFile() throws Exception {
        writeInput("a.sam", CONTIG + READ);
        assertLaterConflictIsRefused("b", "c");
    }

    @Test
    void comparesTheLaterHeadersOfTwoFiles() throws Exception {
        writeInput("a.sam", CONTIG + "@RG\tID:1\tSM:a\n" + READ);
        String laterHeader = "@RG\tID:2\tSM:normal\n";
        // First headers can differ in a read group, and a later header can repeat the first.
        writeInput("b.sam", (CONTIG + "@RG\tID:1\tSM:b\n" + READ).repeat(2) + laterHeader + READ);
        writeInput("c.sam", CONTIG + "@RG\tID:1\tSM:c\n" + READ + laterHeader + READ);
        assertThat(readNames(new SamFormat())).hasSize(6);

        writeInput("c.sam", CONTIG + READ + "@RG\tID:2\tSM:tumor\n" + READ);
        assertThatThrownBy(() -> readNames(new SamFormat()))
                .hasMessageContainingAll("read group 2", "b.sam", "c.sam", "SM:normal", "SM:tumor");
        assertThat(readNames(new SamFormat().allowDifferentHeaders())).hasSize(6);
        assertThatThrownBy(
                        () ->
                                readRecords(
                                        pipeline ->
                                                pipeline.range(
                                                                pipeline.load(
                                                                                directory
                                                                                        + "/*.sam",
                                                                                new SamFormat())
                                                                        .size())
                                                        .map(String.class, number -> "row")))
                .hasMessageContaining("read group 2");
    }

    @Test
    void acceptsALargeLaterHeaderThatRepeatsTheFirstFile() throws Exception {
        StringBuilder header = new StringBuilder(CONTIG);
        for (int index = 0; index < 30_000; index++) {
            header.append("@SQ\tSN:scaffold").append(index).append("\tLN:5\n");
        }
        writeInput("a.sam", header + READ);
        writeInput("b.sam", "@RG\tID:1\nu\t4\t*\t0\t0\t*\t*\t0\t0\tA\tI\n" + header + READ);
        writeInput("c.sam", header + "@RG\tID:2\tSM:c\n" + READ);

        assertThat(readNames(new SamFormat())).hasSize(4);
    }

    @Test
    void ignoresLeadingZerosOfALengthInALaterHeader() throws Exception {
        String contig = "@SQ\tSN:d\tLN:09\n";
        writeInput("a.sam", CONTIG + READ + contig + READ);
        writeInput("b.sam", CONTIG + contig + READ);

        assertThat(readNames(new SamFormat())).hasSize(3);
    }

    @Test
    void ignoresLeadingZerosOfALengthInMergedHeaders() {
        SamHeader samHeader = SamHeader.parseHeader(CONTIG);
        SamHeader paddedSamHeader = SamHeader.parseHeader(CONTIG.replace("LN:", "LN:0"));
        VcfHeader vcfHeader = VcfHeader.parseHeader("##contig=<ID=c,length=9>");
        VcfHeader paddedVcfHeader = VcfHeader.parseHeader("##contig=<ID=c,length=09>");

        assertThat(SamHeader.mergeHeaders(List.of(samHeader, paddedSamHeader)).getLines())
                .isEqualTo(samHeader.getLines());
        assertThat(VcfHeader.mergeHeaders(List.of(vcfHeader, paddedVcfHeader)).getLines())
                .isEqualTo(vcfHeader.getLines());
    }

    private List<String> readNames(SamFormat format) throws Exception {
        return readRecords(
                pipeline ->
                        pipeline.read(directory + "/*.sam", format)
                                .map(String.class, read -> read.readName()));
    }

    @Test
    void comparesAVcfHeaderThatDirectlyFollowsTheFirst() throws Exception {
        writeInput("a.vcf", createVcf("c", 1));
        writeInput("b.vcf", "##fileformat=VCFv4.2\n" + COLUMNS + "\n" + createVcf("other", 2));
        writeInput("c.vcf", createVcf("other", 3));
        assertThatThrownBy(
                        () ->
                                readRecords(
                                        pipeline ->
                                                pipeline.read(directory + "/*.vcf", new VcfFormat())
                                                        .map(String.class, variant -> "row")))
                .hasMessageContaining("contig other");
    }

    @Test
    void refusesToMergeAReadOfALaterProgramWithAUsedId() throws Exception {
        String program = "@PG\tID:bwa\tVN:1\n";
        String taggedRead = READ.replace("\n", "\tPG:Z:bwa\n");
        writeInput("normal.sam", CONTIG + program + taggedRead);

        assertThat(mergeWithLaterHeader(program + taggedRead)).hasSize(4);
        assertThat(mergeWithLaterHeader("@PG\tID:bwa\tVN:2\n")).hasSize(3);
        assertThatThrownBy(() -> mergeWithLaterHeader("@PG\tID:bwa\tVN:2\n" + taggedRead))
                .hasMessageContaining("PG:Z:bwa");
    }

    private void assertLaterConflictIsRefused(String concatenatedName, String otherName)
            throws IOException {
        writeInput(concatenatedName + ".sam", CONTIG + READ + "@SQ\tSN:other\tLN:6\n" + READ);
        writeInput(otherName + ".sam", CONTIG + "@SQ\tSN:other\tLN:5\n" + READ);
        assertThatThrownBy(() -> readNames(new SamFormat())).hasMessageContaining("contig other");
    }

    @Test
    void emitsLaterHeader() throws Exception {
        String file = writeInput("a", CONTIG + READ + CONTIG + READ + "@RG\tID:2\n" + READ);
        assertThat(
                        readRecords(
                                pipeline ->
                                        pipeline.read(file, new SamFormat().includeHeader())
                                                .map(
                                                        String.class,
                                                        item ->
                                                                String.valueOf(item.header())
                                                                        .strip())))
                .containsExactly(CONTIG.strip(), "null", "null", "@RG\tID:2", "null");
    }

    @Test
    void separatesHeadersWithoutRecordsBetweenThem() throws Exception {
        for (String start : List.of(CONTIG, "@HD\tVN:1.6\n" + CONTIG)) {
            List<String> headers =
                    Stream.of("a", "b", "c", "d")
                            .map(name -> start + "@PG\tID:view\tCL:" + name + "\n")
                            .toList();
            String file =
                    writeInput(
                            "a",
                            headers.get(0)
                                    + headers.get(1)
                                    + READ
                                    + headers.get(2)
                                    + headers.get(3)
                                    + READ);
            assertThat(readHeaderItems(file, new SamFormat().includeHeader(), SamItem::header))
                    .containsExactlyElementsOf(
                            headers.stream().map(header -> header.replace('\n', '|')).toList());
        }
        String vcfHeader = "##fileformat=VCFv4.2\n##source=%s\n" + COLUMNS + "\n";
        String file = writeInput("a", vcfHeader.repeat(3).formatted("a", "b", "c"));
        assertThat(readHeaderItems(file, new VcfFormat().includeHeader(), VcfItem::header))
                .hasSize(3);
    }

    private <I> List<String> readHeaderItems(
            String file, InputFormat<I> format, Function<I, @Nullable String> getHeader)
            throws Exception {
        return readRecords(
                pipeline ->
                        pipeline.read(file, format)
                                .filter(item -> getHeader.apply(item) != null)
                                .map(
                                        String.class,
                                        item ->
                                                String.valueOf(getHeader.apply(item))
                                                        .replace('\n', '|')));
    }

    @Test
    void comparesContigThatFirstFileLacks() throws Exception {
        writeInput("a.vcf", createVcf("c", 1));
        writeInput("b.vcf", createVcf("d", 2));
        writeInput("c.vcf", createVcf("d", 3));
        assertThatThrownBy(
                        () ->
                                readRecords(
                                        pipeline ->
                                                pipeline.read(
                                                        directory + "/*.vcf", new VcfFormat())))
                .hasMessageContainingAll("c.vcf: contig d has length 3, but 2", "b.vcf");
    }

    @Test
    void refusesLatin1InHeadersAndTags() throws Exception {
        assertRefused(new VcfFormat(), COLUMNS + "\tFORMAT\tMüller\n", "invalid UTF-8");
        assertRefused(new SamFormat(), "@RG\tID:1\tSM:Müller\n", "invalid UTF-8");
        String bam = readGzip(writeBam(CONTIG + "@CO\tfirst\n" + READ.strip() + "\tCO:Z:other"));
        assertRefused(new BamFormat(), bam.replace("other", "öther"), "invalid UTF-8");
        assertRefused(
                new BamFormat().includeHeader(), bam.replace("first", "fürst"), "invalid UTF-8");
    }

    @Test
    void namesEmptyVcfFile() throws Exception {
        assertRefused(new VcfFormat(), "", "the file is empty");
    }

    @Test
    void namesRemedyForMissingEndBlock() throws Exception {
        String bam = Files.readString(writeBam(CONTIG + READ), ISO_8859_1);
        int endBlockBytes = 28;
        assertRefused(new BamFormat(), bam.substring(0, bam.length() - endBlockBytes), "| bgzip");
    }

    @Test
    void keepsQualityNineOfSingleBase() throws Exception {
        String bam = readGzip(writeBam(CONTIG + READ.replace('I', '*')));
        assertThat(bam).endsWith("\377");
        String expected = bam.substring(0, bam.length() - 1) + (char) 9;
        String file = writeInput("a", expected);
        Path output =
                runJob(
                        pipeline ->
                                pipeline.read(file, new BamFormat())
                                        .toFile("a")
                                        .write(new BamOutput(SamHeader.parseHeader(CONTIG))));
        assertThat(readGzip(output.resolve("a/a.bam"))).isEqualTo(expected);
    }

    @Test
    void storesUracilAsThymine() throws Exception {
        assertThat(readGzip(writeBam(CONTIG + READ.replace('A', 'U'))))
                .isEqualTo(readGzip(writeBam(CONTIG + READ.replace('A', 'T'))));
    }

    @Test
    void keepsRepeatedComment() throws Exception {
        String comments = "@CO\tpassed\n".repeat(2);
        assertThat(readGzip(writeBam(CONTIG + comments + READ))).contains(comments);
    }

    @Test
    void keepsOrderOfHeaderLines() throws Exception {
        String header = "@RG\tID:1\n" + CONTIG;
        String bam = writeBam(header + READ).toString();
        Path output =
                runJob(
                        pipeline ->
                                pipeline.read(bam, new BamFormat())
                                        .toFile("a")
                                        .write(
                                                new BamOutput(
                                                        SamHeader.loadHeader(
                                                                pipeline, bam, new BamFormat()))));
        assertThat(readGzip(output.resolve("a/a.bam"))).contains(header);
    }

    @Test
    void keepsWidthOfIntegerTag() throws Exception {
        String file = writeBamWithWideTag();
        Path output =
                runJob(
                        pipeline ->
                                pipeline.read(file, new BamFormat())
                                        .sortBy(Integer.class, SamRecord::position)
                                        .map(
                                                SamRecord.class,
                                                read -> read.withTags("NM:i:2\t" + read.tags()))
                                        .toFile("a")
                                        .write(new BamOutput(SamHeader.parseHeader(CONTIG))));

        assertThat(readGzip(output.resolve("a/a.bam"))).endsWith("NMC\2" + WIDE_TAG);
    }

    @Test
    void hidesWidthOfIntegerTagFromValuesAndKeys() throws Exception {
        record Reads(List<SamRecord> records) {}
        String line = READ.strip() + "\tms:i:1";
        String bam = writeBamWithWideTag();
        String sam = writeInput("same.sam", CONTIG + line + "\n");

        assertThat(
                        readRecords(
                                pipeline ->
                                        pipeline.read(bam, new BamFormat())
                                                .map(
                                                        String.class,
                                                        read ->
                                                                String.join(
                                                                        "|",
                                                                        read.tags(),
                                                                        read.findTag("ms"),
                                                                        read.formatLine()))))
                .containsExactly("ms:i:1|1|" + line);
        assertThat(
                        readRecords(
                                pipeline ->
                                        pipeline.read(bam, new BamFormat())
                                                .union(pipeline.read(sam, new SamFormat()))
                                                .map(Reads.class, read -> new Reads(List.of(read)))
                                                .distinct()
                                                .map(
                                                        String.class,
                                                        reads ->
                                                                reads.records()
                                                                        .getFirst()
                                                                        .formatLine())))
                .containsExactly(line);
    }

    @Test
    void hidesWidthOfIntegerTagFromEqualsAndHashCode() throws Exception {
        String bam = writeBamWithWideTag();

        assertThat(
                        readRecords(
                                pipeline ->
                                        pipeline.read(bam, new BamFormat())
                                                .map(
                                                        String.class,
                                                        ExactRecordsTest::compareWithCopy)))
                .containsExactly("true true false");
    }

    private static String compareWithCopy(SamRecord read) {
        SamRecord copy =
                new SamRecord(
                        read.readName(),
                        read.flags(),
                        read.contig(),
                        read.position(),
                        read.mappingQuality(),
                        read.cigar(),
                        read.mateContig(),
                        read.matePosition(),
                        read.templateLength(),
                        read.bases(),
                        read.qualities(),
                        read.tags());
        return "%s %s %s"
                .formatted(
                        copy.equals(read),
                        copy.hashCode() == read.hashCode(),
                        read.withTags("ms:i:2").equals(read));
    }

    private String writeBamWithWideTag() throws Exception {
        String content =
                readGzip(writeBam(CONTIG + READ.strip() + "\tms:Z:abc\n"))
                        .replace("msZabc\0", WIDE_TAG);
        Path file = directory.resolve("wide.bam");
        try (OutputStream stream = new GZIPOutputStream(Files.newOutputStream(file))) {
            stream.write(content.getBytes(ISO_8859_1));
        }
        return file.toString();
    }

    @Test
    void writesPseudoBinFirstInCsi() throws Exception {
        Path bam = writeBam("@SQ\tSN:c\tLN:600000000\n" + READ);
        assertThat(readIndex(bam.resolveSibling("a.bam.csi")).getInt(24)).isEqualTo(299_594);
    }

    @Test
    void indexesLengthOfReferenceBlock() throws Exception {
        String file =
                writeInput(
                        "a",
                        createVcf("c", 99_999).strip()
                                + "\tFORMAT\tS\tT\nc\t16000\t.\tA\t<*>\t.\t.\t.\tGT:LEN\t0\t0:1000\n");
        Path output =
                runJob(
                        pipeline ->
                                pipeline.read(file, new VcfFormat())
                                        .toFile("a")
                                        .write(
                                                new VcfOutput(
                                                        VcfHeader.loadHeader(pipeline, file))));
        // Bin 585 is the smallest that spans the first two windows.
        assertThat(readIndex(output.resolve("a/a.vcf.gz.tbi")).getInt(42)).isEqualTo(585);
    }

    @Test
    void skipsChecksumFileInLoad() throws Exception {
        writeInput("a.txt", "S1");
        writeInput("a.txt.md5", "checksum");
        assertThat(
                        readRecords(
                                pipeline ->
                                        pipeline.range(
                                                pipeline.loadText(directory + "/a.*").size())))
                .hasSize(1);
    }

    @Test
    void keepsQuotedEmptyCsvValue() throws Exception {
        String file = writeInput("a", "text\na\n\"\"\n\nb\n");
        assertThat(readRecords(pipeline -> pipeline.readCsv(file, Cell.class, ','))).hasSize(3);
    }

    @Test
    void refusesSpreadsheetQuotesInTsv() throws Exception {
        String file = writeInput("a", "\"liver, left lobe\"\n");
        assertThatThrownBy(() -> readRecords(pipeline -> pipeline.readTsv(file, Cell.class)))
                .hasMessageContaining("quotes");
    }

    @Test
    void readsEveryValueOfOwnTsv() throws Exception {
        assertThat(writeAndReadCells("", ".")).containsExactly("", ".");
    }

    @Test
    void readsALeadingByteOrderMarkOfOwnTsv() throws Exception {
        assertThat(writeAndReadCells("\uFEFFa")).containsExactly("\uFEFFa");
    }

    @Test
    void readsEveryLineOfCommittedParts() throws Exception {
        String[] lines = {"\uFEFFa", "", "\0", ""};
        TsvOptions options = TsvOptions.DEFAULT.withNullMarker("NA");
        Path output =
                runJob(
                        pipeline -> {
                            createCells(pipeline, lines).writeText("lines", Cell::text);
                            createCells(pipeline, "\"a,b\"", "a\0")
                                    .writeTsv("cells", OutputOptions.DEFAULT, options);
                        });

        assertThat(readRecords(pipeline -> pipeline.readText(output + "/lines/part-*")))
                .containsExactly(lines);
        assertThat(
                        readRecords(
                                pipeline ->
                                        createCells(
                                                        pipeline,
                                                        pipeline
                                                                .loadTsv(
                                                                        output + "/cells/part-*",
                                                                        Cell.class,
                                                                        options)
                                                                .stream()
                                                                .map(Cell::text)
                                                                .toArray(String[]::new))
                                                .map(String.class, Cell::text)))
                .containsExactly("\"a,b\"", "a\0");
    }

    @ParameterizedTest
    @EnumSource(OutputOptions.Compression.class)
    void readsEveryLineOfLocalParts(OutputOptions.Compression compression) throws Exception {
        String[][] cases = {{"a", "", ""}, {""}, {"\uFEFFa"}, {"a\0"}, {"", "a"}};
        OutputOptions options = OutputOptions.DEFAULT.withCompression(compression);
        Path output = directory.resolve("shared");
        for (int index = 0; index < cases.length; index++) {
            String[] lines = cases[index];
            String name = "lines" + index;
            LocalRunner.runJob(
                    pipeline -> createCells(pipeline, lines).writeText(name, Cell::text, options),
                    Map.of(),
                    output);
        }

        assertThat(readRecords(pipeline -> pipeline.readText(output + "/lines*/part-*")))
                .containsExactlyElementsOf(Stream.of(cases).flatMap(Stream::of).toList());
    }

    @Test
    void writesNoManifestForOrdinaryLocalParts() throws Exception {
        Path output =
                runJob(
                        pipeline -> {
                            createCells(pipeline, "a", "b").writeText("lines", Cell::text);
                            createCells(pipeline).writeText("empty", Cell::text);
                            createCells(pipeline, "a").writeParquet("table");
                        });

        assertThat(output.resolve("_manifest.json")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "\uFEFFtext"})
    void readsAnEarlyNulBelowTheHeaderOfOwnTsv(String header) throws Exception {
        OutputOptions options = OutputOptions.DEFAULT.withHeaderInEveryPart(header);
        Path output = runJob(pipeline -> createCells(pipeline, "a\0").writeTsv("a", options));

        assertThat(readCellsWithHeader(output + "/a/*")).containsExactly("a\0");
    }

    @Test
    void refusesABinaryHeaderOfOwnTsvAndAnEarlyNulOfOtherTsv() throws Exception {
        Path output = runJob(pipeline -> createCells(pipeline, "BAM\1").writeText("a", Cell::text));
        String file = writeInput("a.tsv", "text\na\0\n");

        assertThatThrownBy(() -> readCellsWithHeader(output + "/a/*"))
                .hasMessageContaining("the file is BAM");
        assertThatThrownBy(() -> readCellsWithHeader(file)).hasMessageContaining("NUL bytes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "part-0", "part-a", "part-00000"})
    void refusesABinaryNamedFile(String key) throws Exception {

        Path output =
                runJob(
                        pipeline ->
                                createCells(pipeline, "a")
                                        .toFilePerKey("a", _ -> key)
                                        .writeBytes(".txt", _ -> new byte[] {'a', 0, '\n', 0}));
        writeManifest(output, "a");

        assertThatThrownBy(() -> readRecords(pipeline -> pipeline.readText(output + "/a/*")))
                .hasMessageContaining("NUL bytes");
    }

    @Test
    void readsAnEarlyNulOfAHeaderlessNamedTsvFile() throws Exception {
        Path output = runJob(pipeline -> createCells(pipeline, "a\0").toFile("a").writeTsv());

        assertThat(readCells(output.resolve("a"))).containsExactly("a\0");
    }

    @Test
    void readsAnEarlyNulOfALocalNamedTsvFile() throws Exception {
        OutputOptions options = OutputOptions.DEFAULT.withHeader("text");
        Path output =
                runJob(pipeline -> createCells(pipeline, "a\0").toFile("a").writeTsv(options));

        assertThat(readCellsWithHeader(output + "/a/*")).containsExactly("a\0");
    }

    @Test
    void readsAnEarlyNulOfANamedTsvFileOfAnEarlierRelease() throws Exception {
        OutputOptions options = OutputOptions.DEFAULT.withHeader("text");
        Path output =
                runJob(pipeline -> createCells(pipeline, "a\0").toFile("a").writeTsv(options));
        writeLegacyManifest(output, "a/a.tsv");

        assertThat(readCellsWithHeader(output + "/a/*")).containsExactly("a\0");
        assertThat(readCells(output.resolve("a"))).containsExactly("text", "a\0");
        assertThat(readRecords(pipeline -> pipeline.readText(output + "/a/*")))
                .containsExactly("text", "a\0");
    }

    @Test
    void refusesABinaryNamedFileOfAnEarlierRelease() throws Exception {
        Path output =
                runJob(
                        pipeline ->
                                createCells(pipeline, "BAM\1\0")
                                        .toFile("a")
                                        .writeBytes(
                                                ".bam", cell -> cell.text().getBytes(ISO_8859_1)));
        writeLegacyManifest(output, "a/a.bam");

        assertThatThrownBy(() -> readRecords(pipeline -> pipeline.readText(output + "/a/*")))
                .hasMessageContaining("the file is BAM");
    }

    @Test
    @ExpectedToFail("A manifest of 0.3.0 does not distinguish writeText from writeBytes")
    void readsEveryLineOfANamedTextFileOfAnEarlierRelease() throws Exception {
        String[] lines = {"\uFEFFa", ""};
        Path output =
                runJob(pipeline -> createCells(pipeline, lines).toFile("a").writeText(Cell::text));
        writeLegacyManifest(output, "a/a.txt");

        assertThat(readRecords(pipeline -> pipeline.readText(output + "/a/*")))
                .containsExactly(lines);
    }

    /** Lists the named file {@code path} of the output "a" as release 0.3.0 did, without "text". */
    private static void writeLegacyManifest(Path outputDirectory, String path) throws IOException {
        byte[] content = Files.readAllBytes(outputDirectory.resolve(path));
        CRC32C crc = new CRC32C();
        crc.update(content);
        Files.writeString(
                outputDirectory.resolve("_manifest.json"),
                """
                {"format": "spotline-output", "version": 2, "jobId": "0000000000000001",
                 "commitId": "0000000000000002", "outputs": ["a"],
                 "files": [{"path": "%s", "object": "%s", "length": %d, "crc32c": "%08x"}]}
                """
                        .formatted(path, path, content.length, crc.getValue()));
    }

    @Test
    void readsEveryLineOfNamedTextFiles() throws Exception {
        String[] lines = {"\uFEFFa\0", "", ""};
        Path output =
                runJob(
                        pipeline -> {
                            createCells(pipeline, lines).toFile("single").writeText(Cell::text);
                            createCells(pipeline, lines)
                                    .toDirectoryPerKey("keyed", _ -> "k")
                                    .writeText(Cell::text);
                        });

        for (String glob : List.of("/single/*", "/keyed/k/*")) {
            assertThat(readRecords(pipeline -> pipeline.readText(output + glob)))
                    .containsExactly(lines);
        }
    }

    /** Lists the binary {@code outputName} in the manifest, as a cluster does for every output. */
    private static void writeManifest(Path outputDirectory, String outputName) throws IOException {
        try (ObjectStore store = ObjectStores.createDefault()) {
            LocalManifests.updateOutput(
                    store,
                    outputDirectory,
                    outputName,
                    /* isListed= */ true,
                    /* isText= */ false,
                    null);
        }
    }

    private List<String> readCellsWithHeader(String glob) throws Exception {
        return readRecords(
                pipeline ->
                        pipeline.readTsvWithHeader(glob, Cell.class).map(String.class, Cell::text));
    }

    @Test
    void readsEveryValueOfNamedTsvFiles() throws Exception {
        String[] values = {"\uFEFFa", "", ".", " "};
        Path output =
                runJob(
                        pipeline -> {
                            createCells(pipeline, values).toFile("single").writeTsv();
                            createCells(pipeline, values)
                                    .toFilePerKey("keyed", _ -> "k")
                                    .writeTsv();
                            pipeline.range(1)
                                    .map(Cell.class, _ -> new Cell(null))
                                    .toFile("nulls")
                                    .writeTsv();
                        });

        assertThat(readCells(output.resolve("single"))).containsExactly(values);
        assertThat(readCells(output.resolve("keyed"))).containsExactly(values);
        assertThat(readCells(output.resolve("nulls"))).containsExactly("null");
    }

    @Test
    void readsOwnTsvThroughSymbolicLinks() throws Exception {
        Path output =
                runJob(pipeline -> createCells(pipeline, "", ".").toFile("a").writeTsv())
                        .resolve("a");
        Path staged = Files.createDirectory(directory.resolve("staged"));
        Files.createSymbolicLink(staged.resolve("b.tsv"), output.resolve("a.tsv"));

        assertThat(readCells(staged)).containsExactly("", ".");
        assertThat(readCells(Files.createSymbolicLink(directory.resolve("latest"), output)))
                .containsExactly("", ".");
    }

    @Test
    void describesLocalRunsThatShareADirectory() throws Exception {
        Path output = directory.resolve("shared");
        for (String name : List.of("kept", "replaced")) {
            LocalRunner.runJob(
                    pipeline -> createCells(pipeline, ".").writeTsv(name), Map.of(), output);
        }
        LocalFiles.deleteTree(output.resolve("replaced"));
        LocalRunner.runJob(
                pipeline ->
                        pipeline.range(1).map(Cell.class, _ -> new Cell(null)).writeTsv("replaced"),
                Map.of(),
                output);

        assertThat(readCells(output.resolve("kept"))).containsExactly(".");
        assertThat(readCells(output.resolve("replaced"))).containsExactly("null");
    }

    private List<String> writeAndReadCells(String... values) throws Exception {
        return readCells(
                runJob(pipeline -> createCells(pipeline, values).writeTsv("a")).resolve("a"));
    }

    private static Dataset<Cell> createCells(Pipeline pipeline, String... values) {
        return pipeline.range(values.length)
                .map(Cell.class, index -> new Cell(values[index.intValue()]));
    }

    private List<String> readCells(Path outputDirectory) throws Exception {
        return readRecords(
                pipeline ->
                        pipeline.readTsv(outputDirectory + "/*", Cell.class)
                                .map(String.class, cell -> String.valueOf(cell.text())));
    }

    @Test
    void readsVcfWithFormatButNoSamples() throws Exception {
        String site = "c\t1\t.\tA\tC\t.\t.\t.";
        String file = writeInput("a", COLUMNS + "\tFORMAT\n" + site + "\n" + site + "\tGT\n");
        assertThat(readRecords(pipeline -> pipeline.read(file, new VcfFormat()))).hasSize(2);
    }

    @Test
    void keepsLeadingByteOrderMarkInPipe() throws Exception {
        assertThat(
                        readRecords(
                                pipeline ->
                                        pipeline.range(1)
                                                .pipe(Command.create("cat"), _ -> "\uFEFFa")))
                .containsExactly("\uFEFFa");
    }

    @Test
    void refusesTrailingCarriageReturnInPipe() {
        assertThatThrownBy(
                        () ->
                                readRecords(
                                        pipeline ->
                                                pipeline.range(1)
                                                        .pipe(Command.create("cat"), _ -> "a\r")))
                .hasMessageContaining("ends with CR");
    }

    @Test
    void listsFileThatReplacedInput() throws Exception {
        assertThat(listCommandOutputs(Command.create("sed", "-i", "s/0/1/", "a")))
                .containsExactly("a");
    }

    @Test
    void letsGzipCompressInput() throws Exception {
        assertThat(listCommandOutputs(Command.create("gzip", "a"))).containsExactly("a.gz");
    }

    @Test
    void reusesHeadersOfManyKeys() throws Exception {
        int keyCount = 1025;
        int recordCount = 20 * keyCount;
        String file = writeInput("a", READ.repeat(20));
        AtomicInteger headerCount = new AtomicInteger();
        runJob(
                pipeline ->
                        pipeline.read(file, new SamFormat())
                                .flatMap(
                                        SamRecord.class,
                                        (read, output) -> {
                                            for (int key = 0; key < keyCount; key++) {
                                                output.emit(read.withTags("XK:i:" + key));
                                            }
                                        })
                                .toFilePerKey("a", read -> read.tags().substring("XK:i:".length()))
                                .write(
                                        new BamOutput(
                                                _ -> {
                                                    headerCount.incrementAndGet();
                                                    return SamHeader.parseHeader(CONTIG);
                                                })));
        assertThat(headerCount).hasValueLessThan(recordCount);
    }

    private List<String> listCommandOutputs(Command command) throws Exception {
        return readRecords(
                pipeline ->
                        pipeline.range(1)
                                .keyByLong(number -> number)
                                .pipeByKey(
                                        command,
                                        String.class,
                                        (_, numbers, call, output) -> {
                                            call.writeLines("a", numbers, String::valueOf);
                                            call.runCommand();
                                            call.listOutputFiles().forEach(output::emit);
                                        }));
    }

    private static String createVcf(String contig, int length) {
        return "##contig=<ID=" + contig + ",length=" + length + ">\n" + COLUMNS + "\n";
    }

    private Path writeBam(String sam) throws Exception {
        String file = writeInput("a.sam", sam);
        return runJob(
                        pipeline ->
                                pipeline.read(file, new SamFormat())
                                        .toFile("a")
                                        .write(
                                                new BamOutput(
                                                        SamHeader.loadHeader(
                                                                pipeline, file, new SamFormat()))))
                .resolve("a/a.bam");
    }

    private static ByteBuffer readIndex(Path file) throws IOException {
        return ByteBuffer.wrap(readGzip(file).getBytes(ISO_8859_1)).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static String readGzip(Path file) throws IOException {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            return new String(input.readAllBytes(), ISO_8859_1);
        }
    }

    private String writeInput(String name, String content) throws IOException {
        return Files.writeString(directory.resolve(name), content, ISO_8859_1).toString();
    }

    private void assertRefused(InputFormat<?> format, String content, String expectedMessage)
            throws IOException {
        String file = writeInput("refused", content);
        assertThatThrownBy(
                        () ->
                                readRecords(
                                        pipeline ->
                                                pipeline.read(file, format)
                                                        .map(String.class, _ -> "record")))
                .hasMessageContaining(expectedMessage);
    }

    private Path runJob(Job job) throws Exception {
        Path output = Files.createTempDirectory(directory, "run").resolve("output");
        LocalRunner.runJob(job, Map.of(), output);
        return output;
    }

    private List<String> readRecords(Function<Pipeline, Dataset<?>> read) throws Exception {
        Path output =
                runJob(pipeline -> read.apply(pipeline).writeText("records", String::valueOf));
        List<String> records = new ArrayList<>();
        try (Stream<Path> parts = Files.list(output.resolve("records"))) {
            for (Path part : parts.sorted().toList()) {
                records.addAll(Files.readAllLines(part));
            }
        }
        return records;
    }
}
