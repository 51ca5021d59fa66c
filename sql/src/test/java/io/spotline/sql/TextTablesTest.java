package io.spotline.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spotline.api.TsvOptions;
import io.spotline.execution.local.LocalRunner;
import io.spotline.format.source.SourceReader;
import io.spotline.format.source.TsvFormat;
import io.spotline.protocol.message.PinnedFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A conversion of text is exact or fails, and so is the match of a name. */
class TextTablesTest extends CheckerFixture {
    private static final int SAMPLED_FILE_COUNT = 8;

    private void writeCsvFiles(String sampledContent, String lastContent) throws Exception {
        for (int index = 0; index <= SAMPLED_FILE_COUNT; index++) {
            Files.writeString(
                    directory.resolve(index + ".csv"),
                    index < SAMPLED_FILE_COUNT ? sampledContent : lastContent);
        }
    }

    private List<String> queryCsv(String items, String clauses) throws Exception {
        return checker.queryLines(
                "SELECT %s FROM read_csv('ROOT/*.csv', header => true) %s"
                        .formatted(items, clauses));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    "2024-01-01"        | 2024-01-02 23:30:00
                    2024-01-01 10:00:00 | 2024-01-01 10:00:00.123456789
                    12345               | 00501
                    12345               | ١٢
                    1.5                 | 007
                    1.5                 | 0x1p3
                    1.5                 | 9007199254740993
                    1.5                 | 1e-400
                    "TRUE"              | N
                    "TRUE"              | 1
                    """)
    void failsForALateCsvValueOfAnotherType(String usualValue, String lateValue) throws Exception {
        writeCsvFiles("id,field\n1," + usualValue, "id,field\n2," + lateValue);
        assertThatThrownBy(() -> queryCsv("field", ""))
                .hasMessageContainingAll(lateValue, "\"field\"", "8.csv: line 2: ");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NaN",
                "nan",
                "Infinity",
                "inf",
                "1e5",
                "25e3",
                "1E+2",
                "11.",
                "+11.5",
                "+11",
                "1000000000000000001",
                "18446744073709551615"
            })
    void ordersEachSpellingOfACsvNumberAsANumber(String text) throws Exception {
        Files.writeString(directory.resolve("a.csv"), "id,x\n1,%s\n2,10\n3,9\n".formatted(text));
        assertThat(queryCsv("id", "ORDER BY x")).containsExactly("[3]", "[2]", "[1]");
    }

    @Test
    void readsThreeDecimalsAsAFractionIfAnotherValueHasOne() throws Exception {
        Files.writeString(directory.resolve("a.csv"), "x;y\n1.200;1.200\n10.25;900\n");
        assertThat(queryCsv("*", "")).containsExactly("[1.2,\"1.200\"]", "[10.25,\"900\"]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NA", "n/a", "NULL", "."})
    void refusesToReadNumbersBesideAnUndeclaredNullMarker(String marker) throws Exception {
        Files.writeString(
                directory.resolve("a.csv"),
                "id,x,code\n1,9,EU\n2,10,%1$s\n3,%1$s,7\n".formatted(marker));
        String option = "nullstr => '%s'".formatted(marker);
        assertThatThrownBy(() -> queryCsv("max(x)", "")).hasMessageContaining(option);
        assertThat(queryCsv("max(id), count(code)", "")).containsExactly("[3,3]");
        assertThat(
                        checker.queryLines(
                                "SELECT max(x) FROM read_csv('ROOT/a.csv', %s)".formatted(option)))
                .containsExactly("[10]");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    "1","9"\\n"2","NA" | ''                | has numbers and a quoted NA; add all_varchar
                    "1","9"\\n"2","NA" | , nullstr => 'NA' | has numbers and a quoted NA; add all_varchar
                    1,9\\n2,.\\n3,NA   | , nullstr => 'NA' | has numbers and .; add all_varchar
                    1, 9\\n2, NA       | ''                | add nullstr => ' NA'
                    """)
    void givesApplicableAdviceForANullMarker(String rows, String options, String advice)
            throws Exception {
        Files.writeString(directory.resolve("a.csv"), "id,x\n" + rows.replace("\\n", "\n"));
        assertThatThrownBy(
                        () ->
                                checker.queryLines(
                                        "SELECT max(x) FROM read_csv('ROOT/a.csv'%s)"
                                                .formatted(options)))
                .hasMessageContaining(advice);
    }

    @Test
    void failsForALateNumberInACsvColumnOfNullMarkers() throws Exception {
        writeCsvFiles("id,x,note\n1,NA,.\n", "id,x,note\n2,9,a\n3,10,.\n");
        assertThat(queryCsv("min(note), max(note)", "")).containsExactly("[\".\",\"a\"]");
        assertThatThrownBy(() -> queryCsv("max(x)", ""))
                .hasMessageContainingAll("'9'", "all_varchar");
    }

    @Test
    void refusesToReadNumbersWithDecimalCommas() throws Exception {
        Files.writeString(directory.resolve("a.csv"), "id;x;note\n1;9,5;1,2\n2;10;a\n");
        assertThat(queryCsv("max(id), min(note)", "")).containsExactly("[2,\"1,2\"]");
        assertThatThrownBy(() -> queryCsv("max(x)", ""))
                .hasMessageContainingAll("9,5", "decimal comma");
        assertThat(
                        checker.queryLines(
                                "SELECT max(replace(x, ',', '.')::DOUBLE) FROM read_csv('ROOT/a.csv', all_varchar => true)"))
                .containsExactly("[10]");
    }

    @Test
    void keepsThePlusSignOfTelephoneNumbers() throws Exception {
        Files.writeString(directory.resolve("a.csv"), "phone,x\n+15555550100,+15555550100\n,-7\n");
        assertThat(queryCsv("*", ""))
                .containsExactly("[\"+15555550100\",15555550100]", "[null,-7]");
    }

    record Cell(long id, @Nullable String text) {}

    /** Marks the part as committed, as a cluster's manifest does. */
    private List<Cell> readCopiedTsv(String value, boolean hasHeader) throws Exception {
        Path output = Files.createTempDirectory(directory, "copy");
        checker.runScript(
                checker.compileScript(
                        "COPY (SELECT 1 AS id, $value AS text) TO 'a' (FORMAT tsv, HEADER %s)"
                                .formatted(hasHeader),
                        Map.of("value", value)),
                QueryChecker.DEFAULT_OPTIONS,
                output);
        List<Cell> cells = new ArrayList<>();
        Path part = output.resolve("a/part-00000.tsv");
        SourceReader.readPinnedFiles(
                List.of(
                        PinnedFile.newBuilder()
                                .setUri(part.toUri().toString())
                                .setContent(ByteString.copyFrom(Files.readAllBytes(part)))
                                .setIsCommitted(true)
                                .build()),
                hasHeader
                        ? TsvFormat.createHeaderFormat(Cell.class, TsvOptions.DEFAULT)
                        : new TsvFormat<>(Cell.class, TsvOptions.DEFAULT),
                cells::add);
        return cells;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheQuotesOfCopyInTheTsvReaders(boolean hasHeader) throws Exception {
        assertThat(readCopiedTsv("a, b", hasHeader)).containsExactly(new Cell(1, "a, b"));
        for (String value : List.of("", "II\"I", "a\nb")) {
            assertThatThrownBy(() -> readCopiedTsv(value, hasHeader))
                    .hasMessageContainingAll("quotes", "readCsv");
        }
    }

    @Test
    void readsALateBlankCsvValueAsNull() throws Exception {
        writeCsvFiles("id,x\n1,5", "\uFEFF\nx,id\n\"\",2\n\t,3");
        assertThat(queryCsv("count(*), sum(x)", "")).containsExactly("[10,40]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,CD4-\n2,1000", "id,CD4+,CD8+\n2,1,1"})
    void comparesTheHeadersOfAllCsvFiles(String lastContent) throws Exception {
        writeCsvFiles("id,CD4+\n1,1", lastContent);
        assertThatThrownBy(() -> queryCsv("*", ""))
                .hasMessageContainingAll("different columns", "8.csv");
    }

    private void writeVcf(String sample, String headerLine, String info) throws Exception {
        Files.writeString(
                directory.resolve(sample + ".vcf"),
                """
                ##fileformat=VCFv4.2
                %s
                #CHROM POS ID REF ALT QUAL FILTER INFO FORMAT %s
                chr1 5 . A C . . %s GT 0/1
                """
                        .formatted(headerLine, sample, info)
                        .replace(' ', '\t'));
    }

    @Test
    void refusesVcfFilesOfDifferentSamplesAndReferences() throws Exception {
        writeVcf("a", "##contig=<ID=chr2,length=7>", ".");
        writeVcf("b", "##contig=<ID=chr1,length=249250621>", ".");
        writeVcf("c", "##contig=<length=0249250621,ID=chr1>", ".");
        String query = "SELECT count(*) FROM read_vcf('ROOT/*.vcf')";
        assertThat(checker.queryLines(query)).containsExactly("[3]");
        writeVcf("d", "##contig=<ID=chr1,length=248956422>", ".");
        assertThatThrownBy(() -> checker.queryLines(query))
                .hasMessageContainingAll("contig chr1 has length 248956422", "b.vcf", "d.vcf");
    }

    @Test
    void comparesTheLaterHeadersOfVcfFilesWithDifferentSamples() throws Exception {
        writeVcf("a", "##contig=<ID=chr1,length=100>", ".");
        writeVcf("b", "##contig=<ID=chr1,length=100>", ".");
        Path file = directory.resolve("b.vcf");
        String content = Files.readString(file);
        String query = "SELECT count(*) FROM read_vcf('ROOT/*.vcf')";
        Files.writeString(file, content + content);
        assertThat(checker.queryLines(query)).containsExactly("[3]");
        Files.writeString(file, content + content.replace("100", "200"));
        assertThatThrownBy(() -> checker.queryLines(query))
                .hasMessageContainingAll("b.vcf", "contig chr1 has length 200");
    }

    private List<String> queryVcfField(String first, String firstInfo, String second, String info)
            throws Exception {
        writeVcf("a", "##INFO=<ID=X,Number=%s>".formatted(first), firstInfo);
        writeVcf("b", "##INFO=<ID=X,Number=%s>".formatted(second), info);
        return checker.queryLines("SELECT info.X FROM read_vcf('ROOT/*.vcf')");
    }

    @Test
    void mergesTheDefinitionsOfAVcfField() throws Exception {
        assertThat(queryVcfField("1,Type=Integer", "X=9", "1,Type=Float", "X=-nan"))
                .containsExactly("[9]", "[\"NaN\"]");
        assertThat(queryVcfField("0,Type=Flag", "X", "1,Type=Flag", "X"))
                .containsExactly("[true]", "[true]");
        assertThat(queryVcfField("1,Type=Integer", "X=9", "A,Type=Float", "X=1.5,2"))
                .containsExactly("[[9]]", "[[1.5,2]]");
        assertThatThrownBy(() -> queryVcfField("1,Type=Integer", "X=9", "1,Type=String", "X=60"))
                .hasMessageContaining("X is Integer in one header and String in another");
    }

    /** A record has the columns of all samples. */
    @Test
    void carriesOnlyTheTextOfAVcfStruct() throws Exception {
        writeVcf("a", "##INFO=<ID=X,Number=1,Type=Integer>", "X=1");
        String query =
                "SELECT info.X, genotype.GT FROM read_vcf('ROOT/a.vcf', genotypes => true) ORDER BY 1, 2 LIMIT 5";
        assertThat(checker.queryLines(query)).containsExactly("[1,\"0/1\"]");
        assertThat(checker.compileScript(query, Map.of()).explainPlans())
                .doesNotContain("record AS");
    }

    @Test
    void givesNullGenotypesToRowsWithoutAMatch() throws Exception {
        writeVcf("a", "##source=test", ".");
        assertThat(
                        checker.queryLines(
                                "SELECT genotype.GT, genotype FROM generate_series(1, 1) g LEFT JOIN read_vcf('ROOT/a.vcf', genotypes => true) ON start_position = g"))
                .containsExactly("[null,null]");
    }

    @Test
    void readsTheScoresOfBedAsNumbersUnlessTheyAreText() throws Exception {
        Files.writeString(
                directory.resolve("a.bed"),
                "track name=a\nchr1\t1\t2\ta\t900\nchr1\t1\t2\tb\t1000\nchr1\t1\t2\tc\t.\n");
        Files.writeString(directory.resolve("b.bed"), "chr1\t1\t2\ta\texon\n");
        assertThat(
                        checker.queryLines(
                                "SELECT max(a.score), max(b.score) FROM read_bed('ROOT/a.bed') a, read_bed('ROOT/b.bed') b"))
                .containsExactly("[1000,\"exon\"]");
    }

    @Test
    void readsBackAnEmptyTextInAnOnlyColumn() throws Exception {
        runCopy("COPY (VALUES ('a'), (''), (NULL)) TO 'a.csv'");
        runCopy("COPY (VALUES (''), ('a'), (NULL)) TO 'b.csv' (HEADER false)");
        Files.copy(directory.resolve("out/a/part-00000.csv"), directory.resolve("copy.csv"));

        for (String path : List.of("out/a", "copy.csv")) {
            assertThat(
                            checker.queryLines(
                                    "SELECT * FROM read_csv('ROOT/%s', header => true)"
                                            .formatted(path)))
                    .containsExactly("[\"a\"]", "[\"\"]", "[null]");
        }
        assertThat(checker.queryLines("SELECT * FROM read_csv('ROOT/out/b', header => false)"))
                .containsExactly("[\"\"]", "[\"a\"]", "[null]");
    }

    @Test
    void readsAQuotedNullInAnOnlyColumnWithCrLf() throws Exception {
        Files.writeString(directory.resolve("a.csv"), "x\r\na\r\n\"\"\r\n\r\n");
        assertThat(queryCsv("*", "")).containsExactly("[\"a\"]", "[null]");
    }

    private void runCopy(String script) throws Exception {
        checker.runScript(
                checker.compileScript(script, Map.of()),
                QueryChecker.DEFAULT_OPTIONS,
                directory.resolve("out"));
    }

    record Texts(@Nullable String first, @Nullable String second) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsThePeriodsAndNullsOfCopyInTheTsvReaders(boolean hasHeader) throws Exception {
        runCopy(
                "COPY (SELECT * FROM (VALUES ('.', NULL), (NULL, NULL), (NULL, '.')) v(first, second)) TO 'a' (FORMAT tsv, HEADER %s)"
                        .formatted(hasHeader));
        String glob = directory.resolve("out/a").toString();

        LocalRunner.runJob(
                pipeline ->
                        (hasHeader
                                        ? pipeline.readTsvWithHeader(glob, Texts.class)
                                        : pipeline.readTsv(glob, Texts.class))
                                .writeText("rows", row -> row.first() + " " + row.second()),
                Map.of(),
                directory.resolve("read"));

        assertThat(directory.resolve("read/rows/part-00000.txt"))
                .hasContent(". null\nnull null\nnull .\n");
    }

    @Test
    void refusesTheEmptyTextOfCopyInATsvFileWithoutItsManifest() throws Exception {
        Path file = Files.writeString(directory.resolve("a.tsv"), "a\t\"\"\n");
        assertThatThrownBy(
                        () ->
                                LocalRunner.runJob(
                                        pipeline ->
                                                pipeline.readTsv(file.toString(), Texts.class)
                                                        .writeTsv("rows"),
                                        Map.of(),
                                        directory.resolve("read")))
                .hasMessageContainingAll("quotes", "readCsv");
    }

    @Test
    void refusesToJoinTheLinesBetweenStrayQuotesOfATsvFile() throws Exception {
        Path file = directory.resolve("a.csv");
        Files.writeString(file, "id\tnote\tn\n1\t\"open\t5\n2\tb\t6\n3\t12\"\t7\n");
        assertThatThrownBy(() -> queryCsv("count(*)", ""))
                .hasMessageContainingAll("line 2", "stray quotes");

        Files.writeString(file, "id\tnote\tn\n1\t\"a\nb\"\t5\n2\t\"c\td\"\t6\n");
        assertThat(queryCsv("count(*)", "")).containsExactly("[2]");
        runCopy("COPY (SELECT 1 AS id, E'a\\nb\\tc' AS note) TO 'a.tsv'");
        assertThat(checker.queryLines("SELECT count(*) FROM read_csv('ROOT/out/a')"))
                .containsExactly("[1]");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    900        | 1,250
                    9          | 10,5
                    $900       | $1,250.00
                    9%         | 10%
                    900        | #DIV/0!
                    900        | None
                    0.5        | <0.01
                    0.5        | 2.1e-412
                    01/02/2024 | 31/01/2024
                    01.02.2024 | 31.01.2024 10:00
                    2024-02-01 | 31-Jan-2024
                    2024/2/1   | 2024/10/1
                    2024-02-01 | NA
                    1E2        | 2E1
                    """)
    void refusesToOrderFormattedNumbersAndDatesAsText(String first, String second)
            throws Exception {
        Files.writeString(
                directory.resolve("a.csv"), "id,x\n1,%s\n2,\"%s\"\n".formatted(first, second));
        String table = "WITH t AS (SELECT id, x FROM read_csv('ROOT/a.csv') GROUP BY 1, 2) ";

        for (String query :
                List.of(
                        "SELECT max(x) FROM t",
                        "SELECT * FROM (SELECT x FROM t UNION ALL SELECT NULL) u ORDER BY 1",
                        "SELECT id FROM t WHERE coalesce(x, '') > '1'",
                        "SELECT rank() OVER (ORDER BY x) FROM t")) {
            assertThatThrownBy(() -> checker.queryLines(table + query), query)
                    .hasMessageContainingAll("\"x\"", "is text because of");
        }
        assertThat(
                        checker.queryLines(
                                table
                                        + "SELECT x FROM t WHERE x NOT LIKE '%s' OR id = 2 ORDER BY x || ''"
                                                .formatted(first)))
                .containsExactly("[\"" + second + "\"]");
        assertThat(
                        checker.queryLines(
                                "SELECT max(x) FROM read_csv('ROOT/a.csv', header => true, all_varchar => true)"))
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "10,2,X",
                "007,010,12",
                "NA,-,None",
                "2024/01/31,2024/02/01",
                "5%,high",
                "+15555550100"
            })
    void ordersOtherTextAsText(String values) throws Exception {
        Files.writeString(directory.resolve("a.csv"), "x\n" + values.replace(',', '\n'));
        assertThat(queryCsv("x", "ORDER BY x"))
                .containsExactlyElementsOf(
                        Stream.of(values.split(",")).sorted().map("[\"%s\"]"::formatted).toList());
    }

    @Test
    void refusesToEquateADateWithTextInAnotherNotation() throws Exception {
        Files.writeString(directory.resolve("a.csv"), "x,y\n31/01/2024,2024-01-31\nNA,NA\n");
        assertThat(queryCsv("count(*)", "WHERE x = '31/01/2024' AND y = '2024-01-31'"))
                .containsExactly("[1]");
        assertThatThrownBy(() -> queryCsv("count(*)", "WHERE x = '2024-01-31'"))
                .hasMessageContaining("31/01/2024");
        assertThat(
                        queryCsv(
                                "count(*)",
                                "WHERE x IN ('31/01/2024', 'a') AND y IN ('2024-01-31', '2024-02-01')"))
                .containsExactly("[1]");
        assertThatThrownBy(() -> queryCsv("count(*)", "WHERE x IN ('2024-01-31', '2024-02-01')"))
                .hasMessageContaining("31/01/2024");
    }

    @ParameterizedTest
    @CsvSource(
            delimiterString = " => ",
            quoteCharacter = '`',
            textBlock =
                    """
                    7,a;b;c~8,d~ => ["a;b;c"]~["d"]
                    7;a,b,c~8;d~ => ["a,b,c"]~["d"]
                    7,a\tb~8,d~ => ["a\\u0009b"]~["d"]
                    7\ta,b~8\tc,d~ => ["a,b"]~["c,d"]
                    "a,b",""~c,""~d,~ => [""]~[""]~[null]
                    "a,b",""~"c","d"~ => [null]~["d"]
                    """)
    void detectsTheDialectFromAllSampledRowsWithoutAHeader(String lines, String expectedRows)
            throws Exception {
        Files.writeString(directory.resolve("a.csv"), lines.replace('~', '\n'));
        assertThat(
                        checker.queryLines(
                                "SELECT column2 FROM read_csv('ROOT/a.csv', header => false)"))
                .containsExactly(expectedRows.split("~"));
    }

    @Test
    void refusesToGuessAmongTwoSeparatorsWithoutAHeader() throws Exception {
        Files.writeString(directory.resolve("a.csv"), "7,DP=3;AF=0.5;DB\n8,DP=4;AF=0.1;DB\n");
        assertThatThrownBy(
                        () ->
                                checker.queryLines(
                                        "SELECT column1 FROM read_csv('ROOT/a.csv', header => false)"))
                .hasMessageContaining("add delim");
    }

    @Test
    void readsOneColumnOfAWideCsvFile() throws Exception {
        List<String> numbers = IntStream.range(0, 20_000).mapToObj(Integer::toString).toList();
        String row = String.join(",", numbers) + "\n";
        String header = "s" + String.join(",s", numbers) + "\n";
        writeCsvFiles(header + row, header + row);
        assertThat(queryCsv("sum(s3)", "")).containsExactly("[27]");

        Path file = Files.writeString(directory.resolve("a.txt"), row);
        String query = "SELECT column400, column3 FROM read_csv('ROOT/a.txt', header => false)";
        assertThat(checker.queryLines(query)).containsExactly("[399,2]");
        Files.writeString(file, row + row.substring(2));
        assertThatThrownBy(() -> checker.queryLines(query))
                .hasMessageContaining("found 19999 columns, expected 20000");
    }

    @Test
    void omitsTheUnnamedEmptyColumnsOfASpreadsheet() throws Exception {
        writeCsvFiles("id,n,,\r\nx,7,,\r\n", "id,n,,\r\nx,7,,\r\n");
        assertThat(queryCsv("DISTINCT *", "")).containsExactly("[\"x\",7]");
        Files.writeString(directory.resolve("0.csv"), "id,n,,\r\nx,7,,note\r\n");
        assertThatThrownBy(() -> queryCsv("*", "")).hasMessageContaining("repeats a name");
    }

    @Test
    void readsANullMarkerAmongTheScoresOfBedAsNull() throws Exception {
        String rows = "chr1\t1\t2\ta\t900\nchr1\t1\t2\tb\t1000\nchr1\t1\t2\tc\t%s\n";
        String query = "SELECT max(score), count(score) FROM read_bed('ROOT/a.bed')";
        Files.writeString(directory.resolve("a.bed"), rows.formatted("NA"));
        assertThat(checker.queryLines(query)).containsExactly("[1000,2]");
        Files.writeString(directory.resolve("a.bed"), rows.formatted("1,250"));
        assertThatThrownBy(() -> checker.queryLines(query)).hasMessageContaining("1,250");
    }

    /** The identities decide which stages a later job may reuse. */
    @Test
    void changesTheStageIdentitiesWithTheCsvOptions() throws Exception {
        Files.writeString(directory.resolve("a.csv"), "id,x\n1,a\n");
        String query = "SELECT x FROM read_csv('ROOT/a.csv', nullstr => '%s')";
        assertThat(checker.listIdentities(query.formatted("b")))
                .isEqualTo(checker.listIdentities(query.formatted("b")))
                .isNotEqualTo(checker.listIdentities(query.formatted("c")));
    }

    @Test
    void samplesTheCsvFilesThatHaveRows() throws Exception {
        writeCsvFiles("id,x\n", "id,x\n1,9\n2,10\n");
        assertThat(checker.queryLines("SELECT max(x) FROM read_csv('ROOT/*.csv')"))
                .containsExactly("[10]");
    }

    @Test
    void failsForALateNumberInACsvColumnWithoutSampledValues() throws Exception {
        writeCsvFiles("id,x,note\n1,,\n", "id,x,note\n2,9,a\n3,10,\n");
        assertThat(queryCsv("max(note)", "")).containsExactly("[\"a\"]");
        assertThatThrownBy(() -> queryCsv("max(x)", ""))
                .hasMessageContainingAll("'9'", "all_varchar");
    }
}
