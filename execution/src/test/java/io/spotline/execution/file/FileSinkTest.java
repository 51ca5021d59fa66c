package io.spotline.execution.file;

import static io.spotline.execution.TestJobs.createDataset;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdInputStream;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.OutputOptions;
import io.spotline.api.OutputOptions.Compression;
import io.spotline.execution.TestJobs;
import io.spotline.execution.local.LocalRunner;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.storage.object.KeyNames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FileSinkTest {
    record Row(String key, long id) {}

    private static final List<Row> ROWS =
            LongStream.range(0, 150_000)
                    .mapToObj(id -> new Row(id % 10 < 8 ? "large" : "key" + id % 7, id))
                    .toList();

    @TempDir private Path directory;

    @Test
    void writesRecordsInDatasetOrderAtAnyBudgetAndDivision() throws Exception {
        TestJobs.Result result =
                TestJobs.runAtBothBudgets(
                        pipeline -> {
                            Dataset<Row> rows = createDataset(pipeline, Row.class, ROWS, 7);
                            rows.toFile("all").writeTsv();
                            rows.toDirectoryPerKey("directories", Row::key).writeTsv();
                        });

        assertThat(result.getLines("all")).isEqualTo(formatRows(_ -> true));
        assertThat(result.getLines("large")).isEqualTo(formatRows("large"::equals));
        assertThat(result.getLines("key3")).isEqualTo(formatRows("key3"::equals));
    }

    @ParameterizedTest
    @EnumSource(Compression.class)
    void givesEachKeyOneValidFileWithOneHeader(Compression compression) throws Exception {
        OutputOptions options =
                OutputOptions.DEFAULT.withCompression(compression).withHeader("key\tid");
        runJob(
                pipeline ->
                        createDataset(pipeline, Row.class, ROWS, 7)
                                .toFilePerKey("rows", Row::key)
                                .withKeys(Set.of("unused"))
                                .writeTsv(options));

        assertThat(listPaths()).hasSize(9);
        for (String key : List.of("large", "key0", "key6", "unused")) {
            InputStream file =
                    Files.newInputStream(
                            directory.resolve("rows/" + key + options.getFileSuffix(".tsv")));
            try (InputStream content =
                    switch (compression) {
                        case NONE -> file;
                        case GZIP, BGZF -> new GZIPInputStream(file);
                        case ZSTD -> new ZstdInputStream(file);
                    }) {
                List<String> lines = new String(content.readAllBytes(), UTF_8).lines().toList();
                assertThat(lines.getFirst()).isEqualTo("key\tid");
                assertThat(lines.subList(1, lines.size())).isEqualTo(formatRows(key::equals));
            }
        }
    }

    @Test
    void numbersTheSeveralPartsOfALargeKey() throws Exception {
        runJob(
                pipeline ->
                        createDataset(pipeline, Row.class, ROWS, 7)
                                .toDirectoryPerKey("rows", Row::key)
                                .writeTsv(OutputOptions.DEFAULT.withHeader("header")));

        assertThat(Files.readAllLines(directory.resolve("rows/large/part-00000.tsv")).getFirst())
                .isEqualTo("header");
        assertThat(Files.readAllLines(directory.resolve("rows/large/part-00001.tsv")))
                .isNotEmpty()
                .doesNotContain("header");
    }

    @Test
    void hasAsManyStagesForAnyNumberOfKeys() throws Exception {
        List<LocalRunner.StageResult> stages =
                runJob(
                        pipeline ->
                                pipeline.range(500)
                                        .toFilePerKey("numbers", String::valueOf)
                                        .writeText(number -> "n" + number));

        assertThat(stages).hasSize(5);
        assertThat(listPaths()).hasSize(500);
        assertThat(directory.resolve("numbers/499.txt")).hasContent("n499");
    }

    @Test
    void writesOnlyTheSingleFileOfAnEmptyDataset() throws Exception {
        runJob(
                pipeline -> {
                    Dataset<Long> nothing = pipeline.range(3).filter(_ -> false);
                    nothing.toFile("single").writeTsv();
                    nothing.toFilePerKey("files", String::valueOf).writeTsv();
                });

        assertThat(listPaths()).containsExactly("single/single.tsv");
        assertThat(directory.resolve("single/single.tsv")).isEmptyFile();
        assertThat(directory.resolve("files")).isEmptyDirectory();
    }

    @Test
    void concatenatesStoredAndInlineSegments() throws Exception {
        List<Integer> lengths = List.of(100, 40 << 20, 0, 1 << 20, 6 << 20);
        runJob(
                pipeline ->
                        createDataset(pipeline, Integer.class, lengths, 5)
                                .toFile("data")
                                .writeBytes(".bin", FileSinkTest::generateBytes));

        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        lengths.forEach(length -> expected.writeBytes(generateBytes(length)));
        assertThat(
                        Arrays.mismatch(
                                Files.readAllBytes(directory.resolve("data/data.bin")),
                                expected.toByteArray()))
                .isEqualTo(-1);
    }

    @Test
    void boundsInputOfAssembler() throws Exception {
        int taskCount = 100;
        int sectionBytes = 700_000;
        List<LocalRunner.StageResult> stages =
                runJob(
                        pipeline ->
                                createDataset(
                                                pipeline,
                                                Integer.class,
                                                Collections.nCopies(taskCount, sectionBytes),
                                                taskCount)
                                        .toFile("data")
                                        .writeBytes(".bin", FileSinkTest::generateBytes));

        assertThat(directory.resolve("data/data.bin")).hasSize((long) taskCount * sectionBytes);
        assertThat(
                        stages.stream()
                                .flatMap(stage -> stage.partitions().stream())
                                .mapToLong(PartitionInfo::getRawBytes)
                                .sum())
                .isLessThan(64L << 20);
    }

    @Test
    void keepsEveryKeyInsideItsOutputAndVisibleToGlobs() throws Exception {
        List<String> keys =
                List.of(
                        "",
                        ".",
                        "..",
                        "../up",
                        "/root",
                        "a/b",
                        "a%2Fb",
                        "_SUCCESS",
                        "-rf",
                        "run.tmp",
                        "x~",
                        "*",
                        "$(id)",
                        "a\nb",
                        "a\tb",
                        "\0",
                        "s 1",
                        "sample=7");
        runJob(
                pipeline ->
                        createDataset(pipeline, String.class, keys, 2)
                                .toDirectoryPerKey("keys", key -> key)
                                .writeText(_ -> "line"));

        assertThat(listPaths())
                .map(path -> path.replace("keys/", "").replace("/part-00000.txt", ""))
                .containsExactlyInAnyOrder(
                        "%",
                        "%2E",
                        "%2E%2E",
                        "%2E.%2Fup",
                        "%2Froot",
                        "a%2Fb",
                        "a%252Fb",
                        "%5FSUCCESS",
                        "%2Drf",
                        "run%2Etmp",
                        "x%7E",
                        "%2A",
                        "%24%28id%29",
                        "a%0Ab",
                        "a%09b",
                        "%00",
                        "s 1",
                        "sample=7");
        assertThat(
                        TestJobs.runJob(
                                        pipeline ->
                                                pipeline.readText(directory + "/keys/**")
                                                        .writeTsv("lines"),
                                        TestJobs.LARGE_BUDGET)
                                .getLines("lines"))
                .hasSameSizeAs(keys);
        assertThat(KeyNames.encodeKey("Müller 山田\u202E")).isEqualTo("Müller 山田%E2%80%AE");
    }

    @Test
    void refusesAKeyThatIsTooLongForAFileName() {
        assertThatThrownBy(
                        () ->
                                runJob(
                                        pipeline ->
                                                pipeline.range(1)
                                                        .toFilePerKey("rows", _ -> "/".repeat(67))
                                                        .writeTsv()))
                .hasMessageContaining("file name of 201 bytes");
    }

    @Test
    void takesEachKeysHeaderFromItsItems() throws Exception {
        List<String> items = List.of("a1", "a#x", "b#y", "a#x", "a2");
        runJob(
                pipeline ->
                        createDataset(pipeline, String.class, items, 3)
                                .toFilePerKey("rows", item -> item.substring(0, 1))
                                .withHeaders(item -> item.contains("#") ? item.substring(1) : null)
                                .map(Integer.class, item -> Integer.parseInt(item.substring(1)))
                                .writeTsv());

        assertThat(directory.resolve("rows/a.tsv")).hasContent("#x\n1\n2");
        assertThat(directory.resolve("rows/b.tsv")).hasContent("#y");
    }

    @Test
    void refusesDifferentHeadersOfOneTextFile() {
        assertThatThrownBy(
                        () ->
                                runJob(
                                        pipeline ->
                                                pipeline.range(2)
                                                        .toFile("rows")
                                                        .withHeaders(number -> "#" + number)
                                                        .writeTsv()))
                .hasMessageContaining("different headers");
    }

    private List<LocalRunner.StageResult> runJob(Job job) throws Exception {
        return LocalRunner.runJob(job, Map.of(), directory);
    }

    private List<String> listPaths() throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile)
                    .map(path -> directory.relativize(path).toString())
                    .toList();
        }
    }

    private static List<String> formatRows(Predicate<String> includesKey) {
        return ROWS.stream()
                .filter(row -> includesKey.test(row.key()))
                .map(row -> row.key() + "\t" + row.id())
                .toList();
    }

    private static byte[] generateBytes(int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(length).nextBytes(bytes);
        return bytes;
    }
}
