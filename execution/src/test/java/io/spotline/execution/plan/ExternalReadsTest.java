package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.execution.JobJars;
import io.spotline.execution.RandomlyDividedJob;
import io.spotline.execution.RecordingJob;
import io.spotline.execution.TestJobs;
import io.spotline.execution.external.DependencyDigester;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.local.LocalRunner;
import io.spotline.format.partition.Compression;
import io.spotline.protocol.message.DependencyRecord;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.StageGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a task reports about the files and variables that its functions read by themselves. */
class ExternalReadsTest {
    private static final String MEMBERS =
            """
            static class Base { static String readText() throws Exception { return Files.readString(Path.of(FILE)); } }
            public static class Scorer { public static int getValue() { return 1; } }
            static class Cache extends Base {
                static String text;
                static synchronized String getText() { return text == null ? text = callUnchecked(() -> Cache.readText()) : text; }
            }
            """;

    private static final Reads NO_READS = new Reads(true, DependencyRecord.getDefaultInstance());

    private record Reads(boolean isProven, DependencyRecord record) {
        List<String> listValues() {
            return record.getDependenciesList().stream()
                    .map(
                            value ->
                                    value.getKind().name().replace("DEPENDENCY_KIND_", "")
                                            + ":"
                                            + value.getName())
                    .toList();
        }
    }

    @TempDir Path directory;
    private Path file;

    @BeforeEach
    void createFile() throws IOException {
        file = Files.writeString(directory.resolve("threshold.txt"), "1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Files.readString(Path.of(FILE))",
                "{ try (var input = new FileInputStream(row > 0 ? null : FILE)) { return input.read(); } }",
                "{ try (var input = new RandomAccessFile(new File(FILE), \"r\")) { return input.read(); } }",
                "{ try (var input = new Scanner(Path.of(FILE))) { return input.next(); } }",
                "new File(FILE + \".new\").exists()",
                "com.vendor.library.Library.readFile(FILE)"
            })
    void editOfAFileChangesItsRecordedDigest(String body) throws Exception {
        DependencyRecord record = recordReads(body).record;
        assertThat(new DependencyDigester("").findDifference(record)).isEmpty();

        Files.writeString(file, "20");
        Files.writeString(Path.of(file + ".new"), "");

        assertThat(new DependencyDigester("").findDifference(record)).isPresent();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "javax.xml.parsers.DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(new org.xml.sax.InputSource(new StringReader(text)));",
                "javax.xml.parsers.SAXParserFactory.newInstance().newSAXParser().parse(new ByteArrayInputStream(text.getBytes(\"UTF-16\")), new org.xml.sax.helpers.DefaultHandler());",
                "var reader = javax.xml.stream.XMLInputFactory.newInstance().createXMLStreamReader(new StringReader(text)); while (reader.hasNext()) reader.next();",
                "javax.xml.transform.TransformerFactory.newInstance().newTransformer().transform(new javax.xml.transform.stream.StreamSource(new StringReader(text)), new javax.xml.transform.dom.DOMResult());"
            })
    void xmlDocumentPreventsReuseOnlyWithAnExternalEntity(String statement) throws Exception {
        String body =
                "{ String text = \"<!DOCTYPE a [<!ENTITY e %s 'file:\" + FILE + \"'>]><a>&e;</a>\"; %s return 0; }";

        assertThat(recordReads(body.formatted("", statement))).isEqualTo(NO_READS);
        assertThat(recordReads(body.formatted("SYSTEM", statement)).isProven).isFalse();
    }

    @Test
    void ownClassThatALibraryFindsByNameRequiresTheSameJar() throws Exception {
        Reads reads =
                recordReads("com.vendor.library.Library.callByName(\"org.example.Edited$Scorer\")");

        assertThat(new DependencyDigester("").findDifference(reads.record)).isEmpty();
        assertThat(new DependencyDigester("other").findDifference(reads.record).orElseThrow())
                .contains("looked up org.example.Edited$Scorer");
    }

    @Test
    void planOmitsTheArgumentsOfACommand() throws Exception {
        try (LoadedJob job =
                loadJob(
                        "pipeline.range(1).pipe(Command.create(\"tool\", \"Zq8x1\"), _ -> \"\").writeText(\"out\", line -> line);")) {
            assertThat(job.getStageGraph().toString())
                    .doesNotContain("Zq8x1")
                    .contains("has_command: true");
        }
    }

    @Test
    void omitsTheNameOfAnAbsentFile() throws Exception {
        assertThat(recordReads("new File(\"Zq8/x1\").exists()").listValues())
                .singleElement()
                .asString()
                .isNotEmpty()
                .doesNotContain("Zq8");
    }

    @Test
    void recordsVariablesAndPropertiesByName() throws Exception {
        Reads reads =
                recordReads(
                        "System.getenv(\"PATH\") + System.getenv(\"ABSENT\") + Long.getLong(\"depth\", 5)");

        assertThat(reads.listValues())
                .containsExactly("VARIABLE:ABSENT", "VARIABLE:PATH", "PROPERTY:depth");
        assertThat(new DependencyDigester("", Map.of()).findDifference(reads.record))
                .contains("the environment variable PATH has changed");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "new File(FILE).getParentFile().list().length",
                "Files.getLastModifiedTime(Path.of(FILE))",
                "Files.readString(Path.of(\"/proc/self/stat\")).length()",
                "Files.readString(Path.of(FILE)) + Files.writeString(Path.of(FILE), \"20\")",
                "new ProcessBuilder(\"true\").start().waitFor()",
                "System.getenv().size()",
                "new File(FILE) {}.length()",
                "{ new org.xml.sax.InputSource().setSystemId(FILE); return 0; }",
                "Optional.of(\"PATH\").map(System::getenv)",
                "System.class.getMethod(\"getenv\", String.class).invoke(null, \"PATH\")",
                "{ try (var input = new File(FILE).toURI().toURL().openStream()) { return input.read(); } }"
            })
    void readWithoutADigestProvesNothing(String body) throws Exception {
        assertThat(recordReads(body).isProven).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Files.writeString(Path.of(FILE).resolveSibling(\"log\"), \"row\")",
                "String.class.getMethod(\"length\").invoke(\"text\")",
                "{ try (var input = Edited.class.getResource(\"/value.txt\").openStream()) { return input.read(); } }",
                "com.vendor.library.Library.getValue()",
                "com.vendor.library.Library.callByName(\"com.vendor.library.Library\")"
            })
    void recordsNothingElse(String body) throws Exception {
        assertThat(recordReads(body)).isEqualTo(NO_READS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Files.readString(Path.of(FILE))",
                "com.vendor.library.Library.readFile(FILE)"
            })
    void cachedReadCountsForAStageWhoseOwnLoaderNeverRuns(String secondLoader) throws Exception {
        String definition =
                """
                var cache = new java.util.concurrent.ConcurrentHashMap<String, String>();
                pipeline.range(1).map(String.class, _ -> cache.computeIfAbsent(FILE, _ -> Cache.getText())).repartition()
                        .writeText("out", _ -> cache.computeIfAbsent(FILE, _ -> callUnchecked(() -> %s)));
                """
                        .formatted(secondLoader);

        assertThat(runJob(definition))
                .map(reads -> reads.listValues().size())
                .containsExactly(1, 1);
    }

    @Test
    void recordsTheReadOfAnInputRecordThatIsCalledThroughAnInterface() throws Exception {
        String definition =
                """
                interface Annotated { String getAnnotation(); }
                record Variant(long start) implements Annotated { public String getAnnotation() { return Cache.getText(); } }
                pipeline.range(1).map(Variant.class, Variant::new).keyByLong(_ -> 0)
                        .groupByKey(String.class, (_, variants, output) -> { for (Annotated variant : variants) output.emit(variant.getAnnotation()); })
                        .writeText("out", line -> line);
                """;

        assertThat(runJob(definition).getLast().listValues()).containsExactly("CONTENT:" + file);
    }

    @Test
    void readOfTheDefinitionDoesNotCountForAStageThatCannotReachIt() throws Exception {
        String definition =
                """
                new File(FILE).getParentFile().list();
                pipeline.range(1).writeText("out", _ -> "" + com.vendor.library.Library.getValue());
                """;

        assertThat(runJob(definition)).containsExactly(NO_READS);
    }

    @Test
    void cachedReadCountsOnlyForStagesThatCanRead() throws Exception {
        String definition =
                """
                pipeline.range(1).map(String.class, _ -> Cache.getText()).repartition()
                        .map(Long.class, _ -> 1L).repartition()
                        .writeText("out", _ -> Cache.getText());
                """;

        assertThat(runJob(definition))
                .map(reads -> reads.listValues().size())
                .containsExactly(1, 0, 1);
    }

    @Test
    void recordsWhatTheDefinitionReadsForAnUnreadableObject() throws Exception {
        assertThat(
                        runJob(
                                        "var mapper = new Mapper(Cache.getText()); pipeline.range(1).writeText(\"out\", _ -> \"\" + mapper.option);")
                                .getFirst()
                                .listValues())
                .containsExactly("CONTENT:" + file);
    }

    /** The function runs {@code statement} for each branch, and then throws in the second one. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            value = {
                "Files.readString(Path.of(FILE)); # true",
                "new java.net.Socket().close(); # false",
                "java.nio.channels.SocketChannel.open().close(); # false",
                "Files.readString(Path.of(FILE)); Files.writeString(Path.of(FILE), \"\"); # false"
            })
    void excludesNoBranchWhoseFunctionUsesAServerOrAChangedFile(
            String statement, boolean isExcluded) throws Exception {
        String definition =
                """
                pipeline.scatter(List.of("intact", "failing"), name -> name, Integer.class, name ->
                        pipeline.range(1).map(Integer.class, row -> {
                            callUnchecked(() -> { %s return 0; });
                            return Integer.parseInt(name.equals("intact") ? "1" : "");
                        })).writeText("out", String::valueOf);
                """
                        .formatted(statement);
        LocalRunner.Options options =
                new LocalRunner.Options(1, 64 << 20, Compression.NONE).withMaxFailedBranchCount(1);
        try (LoadedJob job = loadJob(definition)) {
            ThrowingCallable runJob =
                    () -> LocalRunner.runJob(job, options, directory.resolve("output"));

            if (isExcluded) {
                assertThatNoException().isThrownBy(runJob);
            } else {
                assertThatThrownBy(runJob).hasMessageContaining("The branch is not excluded");
            }
        }
    }

    private Reads recordReads(String lambdaBody) throws Exception {
        return runJob(
                        "pipeline.range(1).writeText(\"out\", row -> \"\" + callUnchecked(() -> %s));"
                                .formatted(lambdaBody))
                .getFirst();
    }

    private LoadedJob loadJob(String definition) throws Exception {
        Path jar =
                EditedJobs.buildJar(
                        directory,
                        MEMBERS + "static final String FILE = \"EDIT\";",
                        definition,
                        file.toString());
        JobStart start = JobJars.createJobStart(jar, "org.example.Edited", Map.of());
        if (start.getGraph().getBranchesCount() == 0) {
            return JobLoader.loadSubmittedJob(jar, start);
        }
        StageGraph graph = EditedJobs.identifyBranches(jar);
        // A worker's graph has no branches.
        return new RandomlyDividedJob(
                JobLoader.loadSubmittedJob(jar, start.toBuilder().setGraph(graph).build()), 0) {
            @Override
            public StageGraph getStageGraph() {
                return graph;
            }
        };
    }

    /** Returns the reads of each partition that has records. */
    private List<Reads> runJob(String definition) throws Exception {
        try (RecordingJob job = new RecordingJob(loadJob(definition))) {
            return TestJobs.runJob(job, TestJobs.LARGE_BUDGET).partitions().stream()
                    .filter(partition -> partition.getRecordCount() > 0)
                    .map(partition -> partition.getSideOutput().getDependencies())
                    .map(
                            summary ->
                                    new Reads(
                                            summary.getUnprovenReason().isEmpty(),
                                            job.mergeRecords(summary)))
                    .toList();
        }
    }
}
