package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import htsjdk.samtools.SAMFileWriter;
import htsjdk.samtools.SAMFileWriterFactory;
import htsjdk.samtools.SamReader;
import htsjdk.samtools.SamReaderFactory;
import htsjdk.samtools.ValidationStringency;
import io.spotline.api.Command;
import io.spotline.genomics.BamFormat;
import io.spotline.genomics.CramFormat;
import io.spotline.genomics.CramOutput;
import io.spotline.genomics.ReferenceGenome;
import io.spotline.genomics.SamFormat;
import io.spotline.genomics.SamItem;
import io.spotline.genomics.SamRecord;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares CRAM input and output with those of samtools. */
class CramTest extends GenomicFilesFixture {
    private static final long WHOLE_FILE = 1 << 30;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "sorted.bam | version=3.0",
                "sorted.bam | version=2.1",
                "sorted.bam | version=3.1,archive",
                "sorted.bam | version=3.0,use_bzip2,use_lzma,seqs_per_slice=300,slices_per_container=3",
                "sorted.bam | version=3.1,lossy_names,seqs_per_slice=1000",
                "sorted.bam | embed_ref",
                "sorted.bam | no_ref",
                "input.sam  | multi_seq_per_slice"
            })
    void readsTheRecordsOfSamtoolsAtAnySplitSize(String input, String options) throws Exception {
        runScript("samtools view -T ref.fa -O cram," + options + " -o reads.cram " + input);

        assertEqualLines(readCram(WHOLE_FILE), "samtools view -T ref.fa reads.cram");
        assertEqualLines(readCram(40_009), "samtools view -T ref.fa reads.cram");
    }

    @Test
    void derivesTheTagsOfSamtoolsForAnEmptyDeletion() throws Exception {
        runScript(
                """
                printf 'r\\t0\\tchr1\\t3\\t0\\t%s\\t*\\t0\\t0\\tACGT\\t*\\n' 2M0D2M 4M0D 1M0D1D3M |
                    samtools view -T ref.fa -o reads.cram
                """);

        String lines = readCram(WHOLE_FILE);

        assertThat(lines).contains("^0");
        assertEqualLines(lines, "samtools view -T ref.fa reads.cram");
    }

    @Test
    void readsEachContainerOnceWhereverASplitStarts() throws Exception {
        runScript(
                "samtools view -h sorted.bam | sed -n 1,37p | samtools view -T ref.fa -O cram,seqs_per_slice=2 -o reads.cram");

        assertEqualLines(readCram(1), "samtools view -T ref.fa reads.cram");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "bgzip <ref.fa >other.fa.gz",
                "sed 's/$/\\r/' ref.fa >other.fa",
                "head -c -1 ref.fa >other.fa"
            })
    void readsReferenceInOtherForms(String conversion) throws Exception {
        runScript(
                "samtools view -T ref.fa -o reads.cram sorted.bam; "
                        + conversion
                        + "; samtools faidx other.fa*");
        String path = getPath(conversion.substring(conversion.lastIndexOf('>') + 1));

        assertEqualLines(
                readLines(
                        "reads.cram",
                        pipeline -> new CramFormat(ReferenceGenome.pinFasta(pipeline, path)),
                        SamRecord::formatLine),
                "samtools view -T ref.fa reads.cram");
    }

    @Test
    void readsOutputOfACommandButLoadsNoReferenceInDefine() throws Exception {
        runScript("samtools view -T ref.fa -o reads.cram sorted.bam");

        assertThatThrownBy(
                        () ->
                                runJob(
                                        pipeline ->
                                                pipeline.load(
                                                        getPath("reads.cram"),
                                                        new CramFormat(pinReference(pipeline)))))
                .hasMessageContaining("use read instead of load");
        runJob(
                pipeline ->
                        pipeline.range(1)
                                .pipe(
                                        Command.create(
                                                "sh",
                                                "-c",
                                                "cat >/dev/null; cat \"$0\"",
                                                getPath("reads.cram")),
                                        String::valueOf,
                                        new CramFormat(pinReference(pipeline)))
                                .toFile("lines")
                                .writeText(SamRecord::formatLine));
        assertEqualLines(
                Files.readString(directory.resolve("output/lines/lines.txt")),
                "samtools view -T ref.fa reads.cram");
    }

    @Test
    void continuesAfterAnEndOfFileContainer() throws Exception {
        runScript(
                """
                samtools view -T ref.fa --write-index -o one.cram sorted.bam
                { cat one.cram; tail -c +$(($(gzip -dc one.cram.crai | sed -n 1p | cut -f4) + 1)) one.cram; } >reads.cram
                """);

        assertEqualLines(readCram(100_003), "samtools view -T ref.fa reads.cram");
    }

    @Test
    void readsFileWithoutReferenceOnlyIfItNeedsNone() throws Exception {
        runScript(
                "samtools view -T ref.fa -O cram,no_ref -o plain.cram sorted.bam; samtools view -T ref.fa -o reads.cram sorted.bam");

        assertEqualLines(
                readLines("plain.cram", _ -> new CramFormat(), SamRecord::formatLine),
                "samtools view plain.cram");
        assertThatThrownBy(
                        () -> readLines("reads.cram", _ -> new CramFormat(), SamRecord::formatLine))
                .hasMessageContainingAll("needs the reference of", "SN:chr1", "pinFasta");
        assertThatThrownBy(
                        () -> readLines("reads.cram", _ -> new BamFormat(), SamRecord::formatLine))
                .hasMessageContaining("use CramFormat");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "sorted.bam | sed -i '100y/AC/CA/' ref.fa                        | another reference than",
                "input.sam  | sed -i '100y/AC/CA/' ref.fa                        | contig chr1 has M5:",
                "sorted.bam | sed -i 's/^>chr2/>2/' ref.fa; samtools faidx ref.fa | is absent from the reference",
                "sorted.bam | sed -i 100d ref.fa; samtools faidx ref.fa          | has length 1200000 in the header, but 1199930",
                "sorted.bam | sed -i 100d ref.fa                                 | ref.fa.fai does not match",
                "input.sam  | samtools view -H --no-PG reads.cram >h; sed -i 's/.M5:[0-9a-f]*//' h; samtools reheader -i h reads.cram | cannot verify the reference",
                "sorted.bam | rm ref.fa.fai                                      | create it with samtools faidx",
                "sorted.bam | truncate -s -38 reads.cram                         | lacks the end-of-file container",
                "sorted.bam | cat reads.cram reads.cram >2; mv 2 reads.cram      | samtools cat",
                "sorted.bam | cp sorted.bam reads.cram                           | not a CRAM file"
            })
    void namesWrongReferenceOrFile(String input, String change, String expectedText)
            throws Exception {
        runScript(
                "samtools view -T ref.fa -O cram,multi_seq_per_slice=%d -o reads.cram %s; %s"
                        .formatted(input.endsWith("sam") ? 1 : 0, input, change));

        assertThatThrownBy(() -> readCram(WHOLE_FILE)).hasMessageContaining(expectedText);
    }

    @Test
    void readsTheDefaultOutputOfHtsjdk() throws Exception {
        runScript(
                "samtools dict ref.fa >ref.dict; { cat ref.dict; samtools view -F 4 sorted.bam chr1:1-20000 | cut -f1-11 | awk '$6 ~ /^[0-9]+M$/'; } >plain.sam");
        try (SamReader reader =
                        SamReaderFactory.makeDefault()
                                .validationStringency(ValidationStringency.SILENT)
                                .open(directory.resolve("plain.sam"));
                SAMFileWriter writer =
                        new SAMFileWriterFactory()
                                .makeWriter(
                                        reader.getFileHeader(),
                                        true,
                                        directory.resolve("reads.cram"),
                                        directory.resolve("ref.fa"))) {
            reader.forEach(writer::addAlignment);
        }

        assertEqualLines(readCram(WHOLE_FILE), "samtools view -T ref.fa reads.cram");
    }

    @Test
    void rejectsEachTruncationAndFlippedBit() throws Exception {
        runScript(
                "samtools view -h sorted.bam | sed -n 1,200p | samtools view -T ref.fa -O cram,seqs_per_slice=40 -o reads.cram");
        Path file = directory.resolve("reads.cram");
        byte[] original = Files.readAllBytes(file);
        String expectedText = readCram(WHOLE_FILE);
        SplittableRandom random = new SplittableRandom(1);
        for (int trialIndex = 0; trialIndex < 60; trialIndex++) {
            int offset = random.nextInt(1, original.length);
            byte[] damaged =
                    Arrays.copyOf(original, trialIndex % 3 == 0 ? offset : original.length);
            damaged[offset - 1] ^= (byte) (trialIndex % 3 == 0 ? 0 : 1 << random.nextInt(8));
            Files.write(file, damaged);
            String text;
            try {
                text = readCram(random.nextInt(500, 5000));
            } catch (Exception exception) {
                assertThat(exception).as("offset=%d", offset).hasMessageContaining("reads.cram: ");
                continue;
            }
            // The file's id and the padding of its header affect no record.
            assertThat(damaged).as("offset=%d", offset).hasSameSizeAs(original);
            assertThat(text).as("offset=%d", offset).isEqualTo(expectedText);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"input.sam", "header.sam", "long.sam"})
    void writesTheRecordsAndTheIndexOfSamtools(String input) throws Exception {
        Files.writeString(
                directory.resolve("long.txt"),
                "long\t0\tchr1\t3\t0\t%s1M\t*\t0\t0\t%s\t*\tXa:i:1\n"
                        .formatted("1M9D".repeat(40_000), "A".repeat(40_001)));
        runScript(
                "samtools view --no-PG -H input.sam >header.sam; cat header.sam long.txt >long.sam");

        writeCram(input);

        runScript(
                """
                samtools sort --no-PG %s | samtools view --no-PG -T ref.fa --write-index -o expected.cram
                cp output/reads/* .
                samtools quickcheck reads.cram
                """
                        .formatted(input));
        for (String regions :
                new String[] {"", "chr1:500000-500900 chr2:1199000 HLA:7 HLA:29:900-910 '*'"}) {
            assertEqualLines(
                    runScript("samtools view --no-PG -h -T ref.fa reads.cram " + regions),
                    "samtools view --no-PG -h -T ref.fa expected.cram "
                            + regions
                            + " | sed 's/\tUR:[^\t]*//'");
        }
        assertThat(readCram(50_021)).isEqualTo(runScript("samtools view -T ref.fa reads.cram"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "s/^@SQ.SN:chr2.*/&\\tM5:00000000000000000000000000000000/ | contig chr2 has M5:0000",
                "s/chr2/chr3/                                              | is absent from the reference",
                "$a r\\t0\\tchr1\\t5\\t0\\t*\\t*\\t0\\t0\\tA\\t*           | without a contig, position or CIGAR"
            })
    void refusesToWriteWhatTheReferenceOrCramCannotHold(String edit, String expectedText)
            throws Exception {
        runScript("sed -i '" + edit + "' input.sam");

        assertThatThrownBy(() -> writeCram("input.sam")).hasMessageContaining(expectedText);
    }

    private void writeCram(String input) throws Exception {
        runJob(
                pipeline ->
                        pipeline.read(getPath(input), new SamFormat().includeHeader())
                                .toFile("reads")
                                .withHeaders(SamItem::header)
                                .map(SamRecord.class, SamItem::record)
                                .write(new CramOutput(pinReference(pipeline))));
    }

    private String readCram(long splitBytes) throws Exception {
        return readLines(
                "reads.cram",
                pipeline -> new SmallSplits<>(new CramFormat(pinReference(pipeline)), splitBytes),
                SamRecord::formatLine);
    }
}
