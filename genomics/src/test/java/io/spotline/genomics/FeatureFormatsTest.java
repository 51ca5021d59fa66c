package io.spotline.genomics;

import static io.spotline.genomics.InMemorySplit.WHOLE_FILE;
import static io.spotline.genomics.InMemorySplit.readRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.MalformedRecordException;
import io.spotline.genomics.FeatureRecord.Attribute;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeatureFormatsTest {
    private static final String GTF =
            """
            ##description: test
            #!genome-build GRCh38
            track name=genes
            chr1\tHAVANA\tgene\t11\t20\t.\t+\t.\tgene_id "g1"; level 2; tag "a"; tag "b; c #1"; note "5" long"; # comment
            chr1\t.\tCDS\t11\t11\t0.5\t.\t2\tgene_id "g1";transcript_id ""
            ###
            """;
    private static final String GFF3 =
            """
            ##gff-version 3
            ctg%3E1\t.\tmRNA\t1\t9\t1e-3\t?\t0\tID=t1;Parent=g1,g2; Note=a%2Cb%3B %C3%BC+5%;
            ctg2\tx\tregion\t1\t4\t.\t.\t.\t.
            ##FASTA
            >ctg2\tdescription
            ACGT
            """;

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 60, WHOLE_FILE})
    void readsGtfAtAnySplitSize(int splitBytes) throws IOException {
        assertThat(readRecords(new GtfFormat(), GTF, splitBytes))
                .containsExactly(
                        new FeatureRecord(
                                "chr1",
                                "HAVANA",
                                "gene",
                                11,
                                20,
                                null,
                                "+",
                                null,
                                List.of(
                                        new Attribute("gene_id", "g1"),
                                        new Attribute("level", "2"),
                                        new Attribute("tag", "a"),
                                        new Attribute("tag", "b; c #1"),
                                        new Attribute("note", "5\" long"))),
                        new FeatureRecord(
                                "chr1",
                                null,
                                "CDS",
                                11,
                                11,
                                0.5,
                                null,
                                2,
                                List.of(
                                        new Attribute("gene_id", "g1"),
                                        new Attribute("transcript_id", ""))));
    }

    @Test
    void readsConcatenatedGff3FilesWithoutTheirSequences() throws IOException {
        List<FeatureRecord> records = readRecords(new Gff3Format(), GFF3 + GFF3, WHOLE_FILE);

        assertThat(records)
                .extracting(FeatureRecord::contig)
                .containsExactly("ctg>1", "ctg2", "ctg>1", "ctg2");
        assertThat(records.getFirst().listAttributeValues("Parent")).containsExactly("g1", "g2");
        assertThat(records.getFirst().findAttribute("Note")).isEqualTo("a,b; ü+5%");
        assertThat(records.getLast().attributes()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    a "1","2"; b "3" "4"     | 1~2~3~4
                    a "x \\"y\\" z"; b "3";  | x \\"y\\" z~3
                    a "x "#12"; b "3"; # "c" | x "#12~3
                    a "x " #12"; b "3"       | x " #12~3
                    a "1"; b "2" # 5" end    | 1~2
                    a "1"; b "2" # 5"        | 1~2
                    a "1"; b 2 # 5" end      | 1~2
                    a "1"; b 2 # c           | 1~2
                    a "1","2" # 5" end       | 1~2
                    a x #1; b 2              | x #1~2
                    """)
    void readsGtfValuesWithSeveralQuotes(String attributes, String expectedValues)
            throws IOException {
        assertThat(
                        readRecords(
                                        new GtfFormat(),
                                        "c\ts\tt\t1\t2\t.\t+\t.\t" + attributes,
                                        WHOLE_FILE)
                                .getFirst()
                                .attributes())
                .extracting(Attribute::value)
                .containsExactly(expectedValues.split("~", -1));
    }

    @Test
    void readsFilesAsWindowsSavesThem() throws IOException {
        assertThat(readRecords(new GtfFormat(), "\uFEFF" + GTF.replace("\n", " \r\n"), 7))
                .isEqualTo(readRecords(new GtfFormat(), GTF, WHOLE_FILE));
        assertThat(
                        readRecords(
                                new Gff3Format(),
                                "\uFEFF" + GFF3.replace("\n", " \r\n"),
                                WHOLE_FILE))
                .isEqualTo(readRecords(new Gff3Format(), GFF3, WHOLE_FILE));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "gtf  | c,s,t,1,2,.,+,.,ID=g1                   | use Gff3Format",
                "gtf  | c,s,t,1,2,.,+,.,gene_id \"g1            | attributes such as",
                "gtf  | c,s,t,1,2,.,+,.,a \"1\" b \"2\";        | attributes such as",
                "gtf  | c,s,t,1,2,.,+,.,\"a \"\"1\"\";\"        | attributes such as",
                "gtf  | c,s,t,1,2,.,+,.                         | found 8 tab-separated columns",
                "gtf  | c,s,t,0,2,.,+,.,.                       | column 4",
                "gtf  | c,s,t,5,4,.,+,.,.                       | column 5",
                "gff3 | c,s,t,1,2,.,x,.,.                       | a strand",
                "gff3 | c,s,t,1,2,.,+,3,.                       | column 8",
                "gff3 | c,s,t,1,2,.,+,.,gene_id \"g1\";         | use GtfFormat",
                "gff3 | c,s,t,1,2,.,+,.,Note=%FC                | UTF-8",
                "gff3 | ACGT                                    | found 1 tab-separated columns"
            })
    void rejectsMalformedLine(String format, String line, String expectedText) {
        assertThatThrownBy(
                        () ->
                                readRecords(
                                        format.equals("gtf") ? new GtfFormat() : new Gff3Format(),
                                        line.replace(',', '\t'),
                                        WHOLE_FILE))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageContainingAll("line 1", expectedText);
    }
}
