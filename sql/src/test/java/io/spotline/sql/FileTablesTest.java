package io.spotline.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The table functions and COPY. */
class FileTablesTest extends CheckerFixture {

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,code,ratio,day,time,note\n1,007,1.5,2024-02-29,2024-01-01 10:00:00,\"a,\n\"\"b\"\n2,8,,,,\n",
                "\uFEFFid;code;ratio;day;time;note\r\n1;007;1.5;2024-02-29;2024-01-01T11:00:00+01;\"a,\n\"\"b\"\r\n\r\n2;8;;;;",
                "\"id\"\t\"code\"\t\"ratio\"\t\"day\"\t\"time\"\t\"note\"\n\"1\"\t\"007\"\t\"1.5\"\t\"2024-02-29\"\t\"2024-01-01 10:00\"\t\"a,\n\"\"b\"\n\"2\"\t\"8\"\t\"\"\t\"\"\t\"\"\t\n",
                "id, code, ratio, day, time, note\n1,007, 1.5, 2024-02-29, 2024-01-01 10:00:00,\"a,\n\"\"b\"\n2,8, , , ,\n"
            })
    void readsCsvAsItIsUsuallySaved(String content) throws Exception {
        Files.writeString(directory.resolve("a.csv"), content);

        assertThat(
                        checker.queryLines(
                                "SELECT id + 1, code, ratio * 2, day + 1, \"time\", note FROM read_csv('ROOT/a.csv')"))
                .containsExactly(
                        "[2,\"007\",3,\"2024-03-01\",\"2024-01-01 10:00:00\",\"a,\\u000a\\\"b\"]",
                        "[3,\"8\",null,null,null,null]");
        assertThat(checker.queryLines("SELECT count(*) FROM read_csv('ROOT/a.csv')"))
                .containsExactly("[2]");
    }

    @Test
    void keepsAmbiguousNumbersAsText() throws Exception {
        Files.writeString(directory.resolve("a.csv"), "depth;ratio;id\n1.200;0,5;2310009E13\n");

        String query = "SELECT %s FROM read_csv('ROOT/a.csv', header => true%s)";
        assertThat(checker.queryLines(query.formatted("depth, id", "")))
                .containsExactly("[\"1.200\",\"2310009E13\"]");
        assertThatThrownBy(() -> checker.queryLines(query.formatted("ratio", "")))
                .hasMessageContaining("0,5 has a decimal comma");
        assertThat(checker.queryLines(query.formatted("*", ", all_varchar => true")))
                .containsExactly("[\"1.200\",\"0,5\",\"2310009E13\"]");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
        chr1;1;30~chr1;2;31~ | header | 1 | 2
        alice;liver~bob;lung~ | header | 1 | 2
        alice;liver~ | header | 0 | 1
        chr1;NA;30~chr1;2;31~ | header | 1 | 2
        gene;2023;2024~a;5;6~ | header | 1 | 2
        a;b~1;2~;~3;4~ | skip_empty_rows | 2 | 3
        """)
    void refusesAnAmbiguousCsvFileWithoutItsOption(
            String lines, String option, int countIfTrue, int countIfFalse) throws Exception {
        Files.writeString(directory.resolve("a.csv"), lines.replace('~', '\n'));
        String query = "SELECT count(*) FROM read_csv('ROOT/a.csv'%s)";

        assertThatThrownBy(() -> checker.queryLines(query.formatted("")))
                .hasMessageContaining(option + " => false");
        assertThat(checker.queryLines(query.formatted(", " + option + " => true")))
                .containsExactly("[" + countIfTrue + "]");
        assertThat(checker.queryLines(query.formatted(", " + option + " => false")))
                .containsExactly("[" + countIfFalse + "]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(1), (NULL), (3)) v(a)",
                "('x'), (NULL)) v(a)",
                "('x', 1), ('', 2), (NULL, NULL), ('', NULL)) v(a, b)"
            })
    void readsBackTheNullsAndEmptyTextsOfCopy(String values) throws Exception {
        String query = "SELECT * FROM (VALUES " + values;
        checker.runScript(
                checker.compileScript("COPY (" + query + ") TO 'a.csv'", Map.of()),
                QueryChecker.DEFAULT_OPTIONS,
                directory.resolve("out"));

        assertThat(
                        checker.queryLines(
                                "SELECT * FROM read_csv('ROOT/out/a', header => true, skip_empty_rows => false)"))
                .isEqualTo(checker.queryLines(query));
    }

    @Test
    void replacesAViewForTheViewsThatReadIt() throws Exception {
        String script =
                """
                CREATE VIEW cohort AS SELECT 10 AS depth;
                CREATE VIEW first_row AS SELECT * FROM cohort LIMIT 1;
                CREATE VIEW summary AS SELECT * FROM first_row LIMIT 1;
                COPY (SELECT * FROM summary) TO 'a';
                CREATE OR REPLACE VIEW COHORT AS SELECT 20 AS depth;
                COPY (SELECT * FROM summary) TO 'b';
                """;
        checker.runScript(
                checker.compileScript(script, Map.of()),
                QueryChecker.DEFAULT_OPTIONS,
                directory.resolve("out"));
        assertThat(checker.queryLines("SELECT * FROM read_parquet('ROOT/out/*/*.parquet')"))
                .containsExactly("[10]", "[20]");
    }

    @Test
    void appliesCsvOptions() throws Exception {
        Files.writeString(directory.resolve("a.txt"), "1 NA x\n2 5 NA\n");

        assertThat(
                        checker.queryLines(
                                "SELECT column2, column3 FROM read_csv('ROOT/a.txt', delim => ' ', header = false, nullstr => 'NA')"))
                .containsExactly("[null,\"x\"]", "[5,null]");
    }

    @Test
    void failsForACsvValueOfAnotherTypeAfterTheSample() throws Exception {
        Files.writeString(
                directory.resolve("a.csv"), "count\n" + "1234567\n".repeat(200_000) + "1.5\n");

        assertThatThrownBy(
                        () -> checker.queryLines("SELECT sum(count) FROM read_csv('ROOT/a.csv')"))
                .hasMessageContaining("1.5");
        assertThat(
                        checker.queryLines(
                                "SELECT min(count::DOUBLE) FROM read_csv('ROOT/a.csv', all_varchar => true)"))
                .containsExactly("[1.5]");
    }

    @Test
    void mergesParquetSchemas() throws Exception {
        checker.runDuckDb(
                """
                COPY (SELECT 1 AS id, 1.5 AS price, {'x': 1} AS point, 'a' AS mixed, TIME '10:00' AS clock) TO 'ROOT/a.parquet';
                COPY (SELECT 10.25 AS price, 5000000000 AS ID, {'y': [DATE '2024-01-01'], 'x': 2} AS point, 1 AS mixed, true AS added) TO 'ROOT/b.parquet';
                """);

        assertThat(
                        checker.queryLines(
                                "SELECT * EXCLUDE (mixed, clock), point.y[1] + 1 FROM read_parquet('ROOT/*.parquet')"))
                .containsExactly(
                        "[1,1.50,{\"x\":1,\"y\":null},null,null]",
                        "[5000000000,10.25,{\"x\":2,\"y\":[\"2024-01-01\"]},true,\"2024-01-02\"]");
        assertThatThrownBy(
                        () ->
                                checker.queryLines(
                                        "SELECT mixed FROM read_parquet('ROOT/*.parquet')"))
                .hasMessageContaining("VARCHAR in one file and INTEGER in another");
        assertThatThrownBy(
                        () ->
                                checker.queryLines(
                                        "SELECT clock FROM read_parquet('ROOT/a.parquet')"))
                .hasMessageStartingWith("line 2, column 1: ")
                .hasMessageContaining("TIME is unsupported");
    }

    @Test
    void readsOnlyTheUsedColumnsOfASharedView() throws Exception {
        checker.createTable(
                "visits",
                "SELECT range AS id, range + 1 AS next_id, TIME '10:00' AS clock FROM range(3)");
        assertThat(
                        checker.queryLines(
                                """
        WITH first_rows AS (SELECT * FROM visits LIMIT 9), ranked AS (SELECT *, rank() OVER (ORDER BY id) FROM first_rows)
        SELECT count(*) FROM ranked a JOIN ranked b ON a.next_id = b.id, first_rows"""))
                .containsExactly("[6]");
    }

    @Test
    void copiesAProductOfWideDecimals() throws Exception {
        checker.runScript(
                checker.compileScript(
                        "COPY (SELECT 12.5::DECIMAL(38, 18) * 10::DECIMAL(38, 18)) TO 'a'",
                        Map.of()),
                QueryChecker.DEFAULT_OPTIONS,
                directory.resolve("out"));
        assertThat(checker.queryLines("SELECT column1 = 125 FROM read_parquet('ROOT/out/a')"))
                .containsExactly("[true]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum(x * y)", "max(x * y * x) + 1", "round(max(x * y), 34)", "max(z)"})
    void copiesValuesThatDeriveFromWideProducts(String value) throws Exception {
        String query =
                """
                SELECT %s AS total FROM (VALUES (1234567.891::DECIMAL(38, 18), 10.5::DECIMAL(38, 18),
                  0.123456789012345678901234567890123456::DECIMAL(38, 36))) v(x, y, z)"""
                        .formatted(value);
        checker.runScript(
                checker.compileScript("COPY (%s) TO 'a'".formatted(query), Map.of()),
                QueryChecker.DEFAULT_OPTIONS,
                directory.resolve("out"));
        assertThat(
                        checker.queryLines(
                                "SELECT total = (%s) FROM read_parquet('ROOT/out/a')"
                                        .formatted(query)))
                .containsExactly("[true]");
    }

    @Test
    void selectsPartitionDirectories() throws Exception {
        SmallTables.createTables(checker);
        checker.runDuckDb("COPY t1 TO 'ROOT/parts' (FORMAT parquet, PARTITION_BY (day, a))");

        checker.assertSameRows(
                "SELECT id, day, a FROM read_parquet('ROOT/parts/*/*/*.parquet') WHERE day >= '2024-02-01' OR a IS NULL");
        checker.assertSameRows(
                "SELECT count(*) FROM read_parquet('ROOT/parts/**/*.parquet') WHERE day = '2024-02-29' AND a > 0");
    }

    @Test
    void copiesToSeveralFormatsInOneJob() throws Exception {
        SmallTables.createTables(checker);
        String script =
                """
                CREATE VIEW kept AS SELECT *, d * d * d * d AS "wide value", day + INTERVAL '1' HOUR AS moment, ARRAY[d] AS prices FROM t1;
                COPY (SELECT * FROM kept) TO 'all' (FORMAT parquet);
                COPY (SELECT id, s, d, day FROM kept) TO 'text.csv';
                COPY (SELECT id, s, items FROM kept) TO 'objects' (FORMAT json, COMPRESSION gzip);
                """;

        checker.runScript(
                checker.compileScript(script, Map.of()),
                QueryChecker.DEFAULT_OPTIONS,
                directory.resolve("out"));

        assertThat(
                        checker.queryDuckDb(
                                "SELECT * EXCLUDE (\"wide value\", moment, prices) FROM 'ROOT/out/all/*.parquet'"))
                .isEqualTo(checker.queryDuckDb("FROM t1"));
        checker.assertSameRows(
                "SELECT \"wide value\", moment::TIMESTAMP, prices FROM read_parquet('ROOT/out/all/*.parquet')");
        assertThat(
                        checker.queryLines(
                                "SELECT id, s, d::DECIMAL(7, 2), day FROM read_csv('ROOT/out/text')"))
                .isEqualTo(checker.queryLines("SELECT id, s, d, day FROM t1"));
        assertThat(checker.queryDuckDb("FROM read_json('ROOT/out/objects/*.json.gz')"))
                .isEqualTo(checker.queryDuckDb("SELECT id, s, items FROM t1"));
    }

    @Test
    void givesAllFormatsTheCoordinatesOfBed() throws Exception {
        writeFile("a.bed", "chr1 9 13 gene 5 +");
        writeFile(
                "a.sam",
                "@SQ SN:chr1 LN:100",
                "r1 0 chr1 10 60 2M2D = 20 14 AC II RG:Z:x:y NM:i:2",
                "r2 4 * 0 0 * * 0 0 * *");
        writeFile("a.gtf", "chr1 src exon 10 13 . + . gene_id~\"g1\";~level~2;");
        writeFile("a.gff3", "##gff-version~3", "chr1 src gene 10 13 0.5 - 0 ID=g1;Note=a%3Bb");
        writeFile(
                "a.vcf",
                "##fileformat=VCFv4.2",
                "#CHROM POS ID REF ALT QUAL FILTER INFO",
                "chr1 10 . ACGT A . . .");

        for (String table :
                List.of(
                        "bed('ROOT/a.bed')",
                        "bam('ROOT/a.sam')",
                        "gtf('ROOT/a.gtf')",
                        "gff('ROOT/a.gff3')",
                        "vcf('ROOT/a.vcf')")) {
            assertThat(
                            checker.queryLines(
                                    "SELECT contig, start_position, end_position FROM read_"
                                            + table
                                            + " WHERE contig = 'chr1'"))
                    .containsExactly("[\"chr1\",9,13]");
        }
        assertThat(
                        checker.queryLines(
                                "SELECT name, start_position, mate_contig, mate_start_position, bases, get_tag(tags, 'RG') FROM read_bam('ROOT/a.sam')"))
                .containsExactly(
                        "[\"r1\",9,\"chr1\",19,\"AC\",\"x:y\"]",
                        "[\"r2\",null,null,null,null,null]");
        assertThat(
                        checker.queryLines(
                                "SELECT gene_id, gene_name, get_attribute(attributes, 'level') FROM read_gtf('ROOT/a.gtf')"))
                .containsExactly("[\"g1\",null,\"2\"]");
        assertThat(
                        checker.queryLines(
                                "SELECT type, score, strand, phase, get_attribute(attributes, 'Note') FROM read_gff('ROOT/a.gff3')"))
                .containsExactly("[\"gene\",0.5,\"-\",0,\"a;b\"]");
    }

    @Test
    void readsFastq() throws Exception {
        writeFile("a.fastq", "@r1~1:N:0", "ACGT", "+", "IIII");

        assertThat(
                        checker.queryLines(
                                "SELECT * EXCLUDE (file_name), file_name LIKE '%/a.fastq' FROM read_fastq('ROOT/a.fastq')"))
                .containsExactly("[\"r1\",\"1:N:0\",\"ACGT\",\"IIII\",true]");
    }

    @Test
    void typesInfoAndGenotypesOfFilesWithDifferentSamples() throws Exception {
        String header =
                """
                ##fileformat=VCFv4.2
                ##INFO=<ID=DP,Number=1,Type=Integer,Description="a,Type=Flag">
                ##INFO=<ID=AF,Number=A,Type=Float,Description="">
                ##INFO=<ID=DB,Number=0,Type=Flag,Description="">
                ##FORMAT=<ID=GT,Number=1,Type=String,Description="">
                ##FORMAT=<ID=AD,Number=R,Type=Integer,Description="">
                #CHROM POS ID REF ALT QUAL FILTER INFO FORMAT\s""";
        writeFile(
                "a.vcf",
                header + "s1 s2",
                "chr1 5 . A C,G 9 PASS XDP=1;DP=7;AF=0.5,.;DB GT:AD 0/1:3,4 ./.");
        writeFile("b.vcf", header + "s3", "chr1 6 . A T . . END=20 GT 1|1");

        assertThat(
                        checker.queryLines(
                                "SELECT end_position, info, v.info.dp FROM read_vcf('ROOT/*.vcf') v"))
                .containsExactly(
                        "[5,{\"DP\":7,\"AF\":[0.5,null],\"DB\":true},7]",
                        "[20,{\"DP\":null,\"AF\":null,\"DB\":false},null]");
        assertThat(
                        checker.queryLines(
                                "SELECT sample, genotype.GT, genotype.AD[2] FROM read_vcf('ROOT/*.vcf', genotypes => true)"))
                .containsExactly(
                        "[\"s1\",\"0/1\",4]", "[\"s2\",\"./.\",null]", "[\"s3\",\"1|1\",null]");
        assertThat(
                        checker.queryLines(
                                "SELECT info, info.DB FROM generate_series(1, 1) g LEFT JOIN read_vcf('ROOT/a.vcf') ON start_position = g"))
                .containsExactly("[null,null]");
    }

    /** A space stands for a tab, and a tilde for a space. */
    private void writeFile(String name, String... lines) throws Exception {
        Files.writeString(
                directory.resolve(name),
                String.join("\n", lines).replace(' ', '\t').replace('~', ' ') + "\n");
    }
}
