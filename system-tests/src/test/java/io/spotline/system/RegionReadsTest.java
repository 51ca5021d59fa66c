package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.InputFormat;
import io.spotline.api.Pipeline;
import io.spotline.genomics.BamFormat;
import io.spotline.genomics.BamOutput;
import io.spotline.genomics.BedFormat;
import io.spotline.genomics.CramFormat;
import io.spotline.genomics.CramOutput;
import io.spotline.genomics.Regions;
import io.spotline.genomics.SamHeader;
import io.spotline.genomics.SamRecord;
import io.spotline.genomics.VcfFormat;
import io.spotline.genomics.VcfHeader;
import io.spotline.genomics.VcfOutput;
import io.spotline.genomics.VcfRecord;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares reads through an index with scans of the whole file. */
class RegionReadsTest extends GenomicFilesFixture {
    private static final long WHOLE_FILE = 1 << 30;

    /**
     * {@code convert FILE} writes sorted SAM text in the file's format, and {@code index FILE}
     * indexes it.
     */
    private static final String FUNCTIONS =
            """
            convert() {
                case $1 in
                    *.bam) samtools view --no-PG -o $1 ;;
                    *.cram) samtools view --no-PG -T ref.fa -O cram,seqs_per_slice=500 -o $1 ;;
                    *) awk -v OFS='\\t' '/^@HD/ {print "##fileformat=VCFv4.2"}
                            /^@SQ/ {print "##contig=<ID=" substr($2, 4) ">"}
                            /^@RG.ID:b/ {print "#CHROM", "POS", "ID", "REF", "ALT", "QUAL", "FILTER", "INFO"}
                            !/^@/ && $3 != "*" && $10 != "*" {print $3, $4, $1, $10, "C", ".", ".", ($6 ~ /N/ ? "END=" ($4 + 20000) : ".")}' | bgzip >$1 ;;
                esac
            }
            index() { if [[ $1 == *.gz ]]; then tabix -f $2 $1; else samtools index $2 $1; fi; }
            scan() {
                if [[ $1 != *.gz ]]; then samtools view -T ref.fa -L regions.bed $1; return; fi
                bgzip -dc $1 | awk 'NR == FNR {c[NR] = $1; s[NR] = $2; e[NR] = $3; n = NR; next} /^#/ {next}
                    {end = $8 == "." ? $2 + length($4) - 1 : substr($8, 5) + 0
                     for (i = 1; i <= n; i++) if (c[i] == $1 && $2 <= e[i] && end > s[i]) {print; next}}' regions.bed -
            }
            """;

    @BeforeEach
    void writeRegions() throws Exception {
        SplittableRandom random = new SplittableRandom(2);
        List<String> lines =
                new ArrayList<>(
                        List.of(
                                "chr1\t0\t50",
                                "chr2\t300000\t800000",
                                "HLA:7\t0\t1000",
                                "HLA:29\t990\t1000"));
        for (int index = 0; index < 30; index++) {
            int start = random.nextInt(AlignedReads.CONTIG_LENGTH);
            lines.add(
                    "chr%d\t%d\t%d"
                            .formatted(
                                    1 + random.nextInt(2),
                                    start,
                                    start + 1 + random.nextInt(1 << random.nextInt(14))));
        }
        Files.write(directory.resolve("regions.bed"), lines);
    }

    @ParameterizedTest
    @CsvSource({
        "a.bam, -b",
        "a.bam, -c",
        "a.bam, -m9",
        "a.cram, -b",
        "a.vcf.gz, -f",
        "a.vcf.gz, -C"
    })
    void readsEachOverlappingRecordOnceAtAnySplitSize(String name, String indexOption)
            throws Exception {
        runScript(
                FUNCTIONS
                        + "samtools view -h sorted.bam | convert %s; index %s %s"
                                .formatted(name, name, indexOption));

        assertEqualLines(readRegions(name, WHOLE_FILE), FUNCTIONS + "scan " + name);
        assertEqualLines(readRegions(name, 30_011), FUNCTIONS + "scan " + name);
    }

    @Test
    void readsOwnOutputsThroughTheirIndexes() throws Exception {
        runScript(FUNCTIONS + "samtools view -h sorted.bam | convert a.vcf.gz");
        runJob(
                pipeline -> {
                    SamHeader header =
                            SamHeader.loadHeader(pipeline, getPath("sorted.bam"), new BamFormat());
                    var reads = pipeline.read(getPath("sorted.bam"), new BamFormat());
                    reads.toFile("b").write(new BamOutput(header));
                    reads.toFile("c").write(new CramOutput(pinReference(pipeline), header));
                    pipeline.read(getPath("a.vcf.gz"), new VcfFormat())
                            .toFile("v")
                            .write(
                                    new VcfOutput(
                                            VcfHeader.loadHeader(pipeline, getPath("a.vcf.gz"))));
                });
        runScript("mv output written");

        for (String name : List.of("written/b/b.bam", "written/c/c.cram", "written/v/v.vcf.gz")) {
            assertEqualLines(readRegions(name, 30_011), FUNCTIONS + "scan " + name);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.bam", "a.cram", "a.vcf.gz"})
    void rejectsIndexOfAnEarlierVersionOfTheFile(String name) throws Exception {
        runScript(
                FUNCTIONS
                        + "samtools view -h sorted.bam | grep -v '\tHLA:29\t' >old.sam; convert %s <old.sam; index %s ''"
                                .formatted(name, name));

        for (String change :
                List.of(
                        "samtools view -h sorted.bam",
                        "sed 9000d old.sam",
                        "sed 9000p old.sam",
                        "sed -n 1,15000p old.sam",
                        "sed '1a @SQ\\tSN:new\\tLN:1' old.sam")) {
            runScript(
                    FUNCTIONS
                            + "%s | convert %s 2>/dev/null; touch %s.*"
                                    .formatted(change, name, name));
            assertThatThrownBy(() -> readRegions(name, WHOLE_FILE), change)
                    .hasMessageContainingAll("does not match the file", "index it again");
        }
    }

    @Test
    @ExpectedToFail(
            value =
                    "An edit that keeps every offset and the time is visible only in the edited block",
            withExceptions = AssertionError.class)
    void rejectsIndexAfterAnEditThatKeepsEveryBlockSize() throws Exception {
        editIndexedFile();
        runScript("touch a.bam.bai");

        assertThatThrownBy(() -> readRegions("a.bam", WHOLE_FILE))
                .hasMessageContaining("does not match the file");
    }

    @Test
    void scansAFileThatIsNewerThanItsIndex() throws Exception {
        editIndexedFile();
        runScript("touch -r a.bam -d '-1 second' a.bam.bai");

        assertEqualLines(readRegions("a.bam", 30_011), FUNCTIONS + "scan a.bam");
    }

    /** Extends a record into the region, and keeps the size of every block. */
    private void editIndexedFile() throws Exception {
        runScript(
                """
                writeFile() {
                    { samtools view -H --no-PG sorted.bam
                      printf 'long\\t0\\tchr2\\t1\\t0\\t1M%dN1M\\t*\\t0\\t0\\tAA\\t*\\n' $1
                      samtools view sorted.bam chr2; } | samtools view --no-PG -u -o a.bam
                }
                writeFile 1; samtools index a.bam; writeFile 400000
                printf 'chr2\\t300000\\t300100\\n' >regions.bed
                """);
    }

    @ParameterizedTest
    @CsvSource({"a.bam, 28", "a.cram, 38", "a.vcf.gz, 28"})
    void rejectsAFileWithoutItsEndMarker(String name, int markerBytes) throws Exception {
        runScript(
                FUNCTIONS
                        + "samtools view -h sorted.bam | convert %1$s; truncate -s -%2$d %1$s; index %1$s '' 2>/dev/null"
                                .formatted(name, markerBytes));

        assertThatThrownBy(() -> readRegions(name, WHOLE_FILE))
                .hasMessageContaining("is truncated");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-C"})
    void scansAVcfFileWhoseIndexHasOnlyStartPositions(String option) throws Exception {
        runScript(
                FUNCTIONS
                        + "samtools view -h sorted.bam | convert a.vcf.gz; tabix %s -s1 -b2 -e2 a.vcf.gz"
                                .formatted(option));

        assertEqualLines(readRegions("a.vcf.gz", WHOLE_FILE), FUNCTIONS + "scan a.vcf.gz");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.bam", "a.cram", "a.vcf.gz"})
    void selectsTheRecordsThatSpanAnEmptyInterval(String name) throws Exception {
        runScript(
                FUNCTIONS
                        + """
                samtools view -h sorted.bam | convert %1$s; index %1$s ''
                seq 16384 16384 900000 | awk -v OFS='\\t' '{print "chr1", $1, $1}' >regions.bed
                """
                                .formatted(name));

        assertEqualLines(readRegions(name, WHOLE_FILE), FUNCTIONS + "scan " + name);
    }

    @Test
    void namesUnknownContigOfAVcfFileWithoutContigLines() throws Exception {
        runScript(
                "printf '##fileformat=VCFv4.2\\n#CHROM POS ID REF ALT QUAL FILTER INFO\\n7 5 . A C . . .\\n' | tr ' ' '\\t' | bgzip >a.vcf.gz; tabix a.vcf.gz");

        assertThat(readVariants(new VcfFormat(), "7:5-5")).startsWith("7\t5");
        assertThatThrownBy(() -> readVariants(new VcfFormat(), "chr7"))
                .hasMessageContaining("lacks contig \"chr7\"");
        assertThatThrownBy(() -> readVariants(new VcfFormat().allowDifferentHeaders(), "7:5"))
                .hasMessageContaining("region=\"7:5\"");
    }

    private String readVariants(VcfFormat format, String region) throws Exception {
        return readLines(
                "a.vcf.gz",
                _ -> format.selectRegions(Regions.parseRegions(region)),
                VcfRecord::formatLine);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{a,b*}.bam", "{a,b\\[1]}.bam", "[ab]*bam"})
    void findsTheIndexOfEachFileUnderEitherName(String glob) throws Exception {
        runScript(
                "cp sorted.bam a.bam; cp sorted.bam 'b[1].bam'; cp sorted.bam.bai a.bam.bai; cp sorted.bam.bai 'b[1].bai'");

        assertEqualLines(readRegions(glob, WHOLE_FILE), FUNCTIONS + "{ scan a.bam; scan a.bam; }");
    }

    @Test
    void parsesNoIndexThatReplacesTheExtensionOfACramFile() throws Exception {
        runScript(
                FUNCTIONS
                        + "mkdir d; samtools view -h sorted.bam | convert d/a.cram; samtools index d/a.cram d/a.crai");

        assertEqualLines(readRegions("d/*", WHOLE_FILE), FUNCTIONS + "scan d/a.cram");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.bam", "a.cram", "a.vcf.gz"})
    void ignoresStaleIndexOfASmallFile(String name) throws Exception {
        runScript(
                FUNCTIONS
                        + """
                        samtools view -H sorted.bam | convert %1$s; index %1$s ''
                        samtools view -h -s 0.02 sorted.bam | convert %1$s
                        """
                                .formatted(name));

        assertEqualLines(readRegions(name, WHOLE_FILE), FUNCTIONS + "scan " + name);
    }

    @Test
    void readsLineOfABiobank() throws Exception {
        runScript(
                """
                awk 'BEGIN {
                    printf "##fileformat=VCFv4.2\\n#CHROM\\tPOS\\tID\\tREF\\tALT\\tQUAL\\tFILTER\\tINFO\\tFORMAT"
                    for (i = 0; i < 490000; i++) printf "\\ts%d", i
                    printf "\\nc\\t5\\t.\\tA\\tC\\t.\\t.\\t.\\tGT:PL"
                    for (i = 0; i < 490000; i++) printf "\\t0/1:%0140d", i
                    print ""
                }' | bgzip -l 1 >a.vcf.gz
                tabix a.vcf.gz
                """);

        assertThat(
                        readLines(
                                "a.vcf.gz",
                                _ -> new VcfFormat().selectRegions(Regions.parseRegions("c:5-5")),
                                record -> String.valueOf(record.samples().size())))
                .isEqualTo("490000\n");
    }

    @Test
    void readsOnlyTheBlocksOfItsRegions() throws Exception {
        String expectedText = runScript("samtools view sorted.bam chr1:1,001-2,000");
        runScript(
                "head -c 1000 /dev/zero | dd of=sorted.bam bs=1000 seek=700 conv=notrunc status=none; mv sorted.bam.bai sorted.bai");

        assertThat(
                        readLines(
                                "*.bam",
                                _ ->
                                        new BamFormat()
                                                .selectRegions(
                                                        Regions.parseRegions("chr1:1,001-2,000")),
                                SamRecord::formatLine))
                .isEqualTo(expectedText)
                .isNotEmpty();
    }

    @Test
    void namesUnknownContigAndMissingIndex() throws Exception {
        Regions regions = Regions.parseRegions("1:5-9");

        assertThatThrownBy(
                        () ->
                                readLines(
                                        "sorted.bam",
                                        _ -> new BamFormat().selectRegions(regions),
                                        SamRecord::formatLine))
                .hasMessageContaining("the header lacks contig \"1\"");
        assertThat(
                        readLines(
                                "sorted.bam",
                                _ -> new BamFormat().allowDifferentHeaders().selectRegions(regions),
                                SamRecord::formatLine))
                .isEmpty();
        runScript("rm sorted.bam.bai");
        assertThatThrownBy(() -> readRegions("sorted.bam", WHOLE_FILE))
                .hasMessageContainingAll("needs the index of", "sorted.bam", ".csi or .bai");
    }

    private String readRegions(String name, long splitBytes) throws Exception {
        if (name.endsWith(".gz")) {
            return readLines(
                    name,
                    pipeline ->
                            new SmallSplits<>(
                                    new VcfFormat().selectRegions(loadRegions(pipeline)),
                                    splitBytes),
                    VcfRecord::formatLine);
        }
        return readLines(
                name,
                pipeline -> {
                    InputFormat<SamRecord> format =
                            name.endsWith("bam")
                                    ? new BamFormat().selectRegions(loadRegions(pipeline))
                                    : new CramFormat(pinReference(pipeline))
                                            .selectRegions(loadRegions(pipeline));
                    return new SmallSplits<>(format, splitBytes);
                },
                SamRecord::formatLine);
    }

    private Regions loadRegions(Pipeline pipeline) {
        return Regions.collectIntervals(pipeline.load(getPath("regions.bed"), new BedFormat()));
    }
}
