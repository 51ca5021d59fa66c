package io.spotline.execution.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.CsvOptions;
import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.Job;
import io.spotline.api.PinnedObject;
import io.spotline.api.Pipeline;
import io.spotline.execution.InvalidJobException;
import io.spotline.execution.JobJars;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.TestJobs;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.format.source.PinnedInputs;
import io.spotline.protocol.message.JobStart;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PinnedInputsTest {
    @TempDir Path directory;

    record Sample(String name, int lane) {}

    public static final class SheetJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            List<Sample> samples =
                    pipeline.loadCsv(pipeline.getArgument("sheet"), Sample.class, ',');
            pipeline.range(samples.size())
                    .map(Sample.class, index -> samples.get(index.intValue()))
                    .writeTsv("samples");
        }
    }

    @Test
    void examinesAnAncestorOnlyForTheFirstGlobAndAfterTheLast() throws Exception {
        String claimUri =
                StorageUris.formatFileUri(directory.toRealPath().resolve(".spotline-export"));
        AtomicInteger lookupCount = new AtomicInteger();
        try (ObjectStore store = ObjectStores.createDefault()) {
            InvocationHandler countLookups =
                    (_, method, arguments) -> {
                        lookupCount.addAndGet(claimUri.equals(arguments[0]) ? 1 : 0);
                        return method.invoke(store, arguments);
                    };
            PinnedInputs inputs = new PinnedInputs(createStore(countLookups));
            for (int index = 0; index < 10; index++) {
                inputs.loadBytes(writeFile(index + ".txt", "line"));
            }
            inputs.closeInputs();
        }

        assertThat(lookupCount).hasValue(2);
    }

    /** The time decides whether an index is stale. A reply to HEAD can end before that header. */
    @Test
    void requestsAModificationTimeThatTheLookupLacks() {
        ObjectInfo object = new ObjectInfo("s3://data/calls.vcf.gz", 1, "e");
        InvocationHandler answerCall =
                (proxy, method, arguments) ->
                        switch (method.getName()) {
                            case "findObject" ->
                                    Optional.of(object)
                                            .filter(_ -> object.uri().equals(arguments[0]));
                            case "listPage" -> new ListPage(List.of(), List.of(), null);
                            case "readModificationTime" -> Instant.ofEpochMilli(7000);
                            default -> InvocationHandler.invokeDefault(proxy, method, arguments);
                        };

        assertThat(new PinnedInputs(createStore(answerCall)).pinFiles(object.uri()))
                .extracting(PinnedObject::modificationMillis)
                .containsExactly(7000L);
    }

    private static ObjectStore createStore(InvocationHandler handler) {
        return (ObjectStore)
                Proxy.newProxyInstance(
                        PinnedInputsTest.class.getClassLoader(),
                        new Class<?>[] {ObjectStore.class},
                        handler);
    }

    @Test
    void servesSubmittedContentAfterTheFileIsDeleted() throws Exception {
        Path jar = JobJars.createJar(directory, PinnedInputsTest.class);
        String sheet = writeFile("sheet.csv", "name,lane\na,1\nb,2\n");
        JobStart start = JobJars.createJobStart(jar, SheetJob.class, Map.of("sheet", sheet));
        Files.delete(Path.of(sheet));

        try (LoadedJob job = JobLoader.loadSubmittedJob(jar, start)) {
            assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("samples"))
                    .containsExactly("a\t1", "b\t2");
        }
        JobStart.Builder otherStart = start.toBuilder();
        otherStart.getDefinitionBuilder().putArguments("sheet", "other.csv");
        assertThatThrownBy(() -> JobLoader.loadSubmittedJob(jar, otherStart.build()))
                .hasMessageContaining("define loads glob=other.csv on a worker");
    }

    /** Emits bytes 2 to 4 of the file beside each input. */
    record NeighborFormat(List<PinnedObject> neighbors) implements InputFormat<String> {
        @Override
        public InputFormat<String> pinRelatedFiles(Pipeline pipeline, String glob) {
            return new NeighborFormat(pipeline.pinFiles(glob + ".neighbor"));
        }

        @Override
        public Class<String> getRecordType() {
            return String.class;
        }

        @Override
        public boolean isSplittable() {
            return false;
        }

        @Override
        public void readRecords(FileSplit split, Emitter<String> output) throws IOException {
            for (PinnedObject neighbor : neighbors) {
                try (InputStream range = split.openPinnedRange(neighbor, 2, 3)) {
                    output.emit(new String(range.readAllBytes(), UTF_8));
                }
            }
        }
    }

    public static final class NeighborJob implements Job {
        @Override
        public void define(Pipeline pipeline) {
            pipeline.read(pipeline.getArgument("input"), new NeighborFormat(List.of()))
                    .writeText("ranges", line -> line);
        }
    }

    @Test
    void readsRangesOfPinnedFilesUntilTheyChange() throws Exception {
        Path jar = JobJars.createJar(directory, PinnedInputsTest.class);
        String input = writeFile("a.txt", "a");
        assertThat(load(pipeline -> pipeline.pinFiles(input + ".neighbor"))).isEqualTo(List.of());
        writeFile("a.txt.neighbor", "0123456789");
        JobStart start = JobJars.createJobStart(jar, NeighborJob.class, Map.of("input", input));

        try (LoadedJob job = JobLoader.loadSubmittedJob(jar, start)) {
            assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("ranges"))
                    .containsExactly("234");
            writeFile("a.txt.neighbor", "another version");
            assertThatThrownBy(() -> TestJobs.runJob(job, TestJobs.LARGE_BUDGET))
                    .hasMessageContaining("a.txt.neighbor");
        }
    }

    @Test
    void loadsFilesAsSpreadsheetsSaveThem() throws Exception {
        String csv = writeFile("a.csv", "\uFEFFLane,Name\r\n1,\"a,b\"\r\n2,c\r\n,\r\n\r\n");
        String tsv = writeFile("a.tsv", "\uFEFFname\tlane\r\na,b\t1\r\nc\t2");
        String rows = writeFile("b.tsv", "\uFEFFa,b\t1\r\nc\t2\r\n\r\n");
        List<Sample> expected = List.of(new Sample("a,b", 1), new Sample("c", 2));

        assertThat(load(pipeline -> pipeline.loadCsv(csv, Sample.class, ','))).isEqualTo(expected);
        assertThat(load(pipeline -> pipeline.loadTsvWithHeader(tsv, Sample.class)))
                .isEqualTo(expected);
        assertThat(load(pipeline -> pipeline.loadTsv(rows, Sample.class))).isEqualTo(expected);
        assertThat(load(pipeline -> pipeline.loadText(rows))).isEqualTo(List.of("a,b\t1", "c\t2"));
        assertThat(load(pipeline -> pipeline.loadBytes(rows)))
                .isEqualTo(Files.readAllBytes(Path.of(rows)));
    }

    @Test
    void concatenatesAndDecompressesMatchingFiles() throws Exception {
        writeFile("1.txt", "a\n");
        writeFile("2.txt", "");
        try (OutputStream output =
                new GZIPOutputStream(Files.newOutputStream(directory.resolve("3.txt.gz")))) {
            output.write("b\n".getBytes(UTF_8));
        }

        assertThat(load(pipeline -> pipeline.loadText(directory + "/*")))
                .isEqualTo(List.of("a", "b"));
        assertRefusal(pipeline -> pipeline.loadBytes(directory + "/*"), "matches 3");
    }

    @Test
    void readsEachGlobOnce() throws Exception {
        String file = writeFile("a.txt", "a");

        assertThat(
                        load(
                                pipeline -> {
                                    pipeline.loadText(file);
                                    assertThat(Path.of(file).toFile().delete()).isTrue();
                                    return pipeline.loadText(file);
                                }))
                .isEqualTo(List.of("a"));
    }

    @Test
    void refusesMissingAndMalformedFiles() throws Exception {
        String sheet = writeFile("sheet.csv", "name,lane\na,1\nb,x\n");

        assertRefusal(pipeline -> pipeline.loadText(directory + "/absent.txt"), "absent.txt");
        assertRefusal(pipeline -> pipeline.loadCsv(sheet, Sample.class, ','), "sheet.csv: line 3");
    }

    @Test
    void namesRowWithEmptyCellAfterNullPointerException() throws Exception {
        @SuppressWarnings("UnusedMethod") // The reader calls the constructor.
        record Stripped(String name) {
            Stripped {
                name = name.strip();
            }
        }
        String sheet = writeFile("sheet.csv", "name,lane\na,1\n,2\n");

        assertRefusal(
                pipeline -> pipeline.loadCsv(sheet, Sample.class, ',').getLast().name().length(),
                "data row 2 of " + sheet + " is Sample[name=null, lane=2]");
        assertRefusal(
                pipeline -> pipeline.loadCsv(sheet, Stripped.class, ','),
                "sheet.csv: line 3: the constructor of Stripped threw java.lang.NullPointerException");
    }

    @Test
    void loadsSectionOfIlluminaSampleSheet() throws Exception {
        String sheet =
                writeFile(
                        "SampleSheet.csv",
                        "[Header],,\r\nDate,1/2/2024,\r\n,,\r\n[Data],,\r\nLane,Name,\r\n1,a,\r\n2,b\r\n,,\r\n[Cloud_Data]\r\nx,y,z\r\n");

        assertThat(
                        load(
                                pipeline ->
                                        pipeline.loadCsv(
                                                sheet,
                                                Sample.class,
                                                CsvOptions.DEFAULT.withSection("Data"))))
                .isEqualTo(List.of(new Sample("a", 1), new Sample("b", 2)));
        assertRefusal(
                pipeline -> pipeline.loadCsv(sheet, Sample.class, ','), "withSection(\"Data\")");
        assertRefusal(
                pipeline ->
                        pipeline.loadCsv(
                                sheet, Sample.class, CsvOptions.DEFAULT.withSection("Reads")),
                "its sections are [[Header], [Data], [Cloud_Data]]");
    }

    @Test
    void refusesFilesBeyondTheLimit() throws Exception {
        String large = writeFile("large.txt", "x".repeat(PinnedInputs.MAX_BYTES));
        String small = writeFile("small.txt", "x");

        assertThat(load(pipeline -> pipeline.loadBytes(large).length))
                .isEqualTo(PinnedInputs.MAX_BYTES);
        assertRefusal(
                pipeline -> List.of(pipeline.loadText(large), pipeline.loadText(small)),
                "small.txt, define loads 16777217 bytes, which exceeds the limit of 16777216");
    }

    @Test
    void refusesToLoadInTask() throws Exception {
        String file = writeFile("a.txt", "a");
        Job job =
                pipeline ->
                        pipeline.range(1).writeText("out", _ -> pipeline.loadText(file).getFirst());

        assertThatThrownBy(() -> TestJobs.runJob(job, TestJobs.LARGE_BUDGET))
                .isInstanceOf(TaskFailedException.class)
                .hasMessageContaining("only while Job.define runs");
    }

    private static void assertRefusal(Function<Pipeline, Object> loadValue, String expectedText) {
        assertThatThrownBy(() -> load(loadValue))
                .isInstanceOf(InvalidJobException.class)
                .hasMessageContaining(expectedText);
    }

    private static Object load(Function<Pipeline, Object> loadValue) throws InvalidJobException {
        Object[] value = new Object[1];
        Job job =
                pipeline -> {
                    value[0] = loadValue.apply(pipeline);
                    pipeline.range(1).writeText("out", Object::toString);
                };
        JobLoader.loadJob(job, Map.of()).close();
        return value[0];
    }

    private String writeFile(String name, String content) throws Exception {
        return Files.writeString(directory.resolve(name), content).toString();
    }
}
