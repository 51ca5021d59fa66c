package io.spotline.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Command;
import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.Job;
import io.spotline.api.PinnedObject;
import io.spotline.execution.local.LocalRunner;
import io.spotline.genomics.SamFormat;
import io.spotline.genomics.SamHeader;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.Crc32c;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.OutputPublisher;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A committed output that is damaged before it becomes the input of a job. */
class DamagedOutputTest {
    private static final long JOB_ID = 1;
    private static final long OBJECT_ID = 2;

    @AutoClose private final ObjectStore store = ObjectStores.createDefault();

    @TempDir Path directory;

    @Test
    void refusesADamagedPartOfEqualLength() throws Exception {
        Path part = commitPart(".txt", "1\n");

        assertDamageFailsJob(part, createCopyJob(part.resolveSibling("part-*")));
    }

    @Test
    void refusesAPartWhoseLastSplitIsDamaged() throws Exception {
        Path part = commitPart(".txt", ("1".repeat(99) + "\n").repeat(100_000));

        assertThat(runJob(createCopyJob(part)).getFirst().partitions()).hasSizeGreaterThan(1);
        assertDamageFailsJob(part, createCopyJob(part));
    }

    @Test
    void refusesADamagedNamedFile() throws Exception {
        byte[] content = "1\n".getBytes(UTF_8);
        String attemptsUri = OutputLayout.getAttemptsUri(getOutputUri(), JOB_ID);
        store.putBytes(FileLists.getFileUri(attemptsUri, "rows", OBJECT_ID, "a.txt"), content);
        String line = FileLists.formatLine("a.txt", content.length, Crc32c.computeCrc(content));
        Path file = commitPart(FileLists.SUFFIX, line).resolveSibling("a.txt");

        assertDamageFailsJob(file, createCopyJob(file));
    }

    @Test
    void refusesADamagedPartBehindASymbolicLink() throws Exception {
        Path part = commitPart(".txt", "1\n");

        assertDamageFailsJob(
                part, createCopyJob(Files.createSymbolicLink(directory.resolve("link"), part)));
    }

    @Test
    void refusesADamagedPartDespiteAllowBadRecords() throws Exception {
        Path part = commitPart(".txt", "1\n");

        assertDamageFailsJob(
                part,
                pipeline -> {
                    pipeline.allowBadRecords(10, "rejects");
                    pipeline.readText(part.toString()).writeText("lines", line -> line);
                });
    }

    @Test
    void refusesToLoadADamagedPart() throws Exception {
        Path part = commitPart(".txt", "1\n");

        assertDamageFailsJob(
                part,
                pipeline ->
                        pipeline.range(pipeline.loadBytes(part.toString())[0])
                                .writeText("numbers", String::valueOf));
    }

    @Test
    void refusesADamagedSideFile() throws Exception {
        Path part = commitPart(".txt", "1\n");
        Command command = Command.create("cat").withSideFiles(part.toString());

        assertDamageFailsJob(
                part,
                pipeline ->
                        pipeline.range(1)
                                .pipe(command, String::valueOf)
                                .writeText("lines", line -> line));
    }

    @Test
    void refusesADamagedPinnedFileOutsideTheRangeThatIsRead() throws Exception {
        Path part = commitPart(".txt", "11\n");
        Path input = Files.writeString(directory.resolve("input.txt"), "a\n");

        assertDamageFailsJob(
                part,
                pipeline ->
                        pipeline.read(
                                        input.toString(),
                                        new PinnedByteFormat(
                                                pipeline.pinFiles(part.toString()).getFirst()))
                                .writeText("lines", line -> line));
    }

    /** Emits the first byte of {@code file}. */
    record PinnedByteFormat(PinnedObject file) implements InputFormat<String> {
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
            try (InputStream range = split.openPinnedRange(file, 0, 1)) {
                output.emit(new String(range.readAllBytes(), UTF_8));
            }
        }
    }

    @Test
    void refusesToLoadADamagedHeader() throws Exception {
        Path part = commitPart(".sam", "@SQ\tSN:chr1\tLN:1000\n");

        assertDamageFailsJob(
                part,
                pipeline -> {
                    var _ = SamHeader.loadHeader(pipeline, part.toString(), new SamFormat());
                    pipeline.range(1).writeText("numbers", String::valueOf);
                });
    }

    /** Runs {@code job} before and after a change of the last character in {@code file}. */
    private void assertDamageFailsJob(Path file, Job job) throws Exception {
        runJob(job);
        byte[] content = Files.readAllBytes(file);
        content[content.length - 2] = '7';
        Files.write(file, content);

        assertThatThrownBy(() -> runJob(job)).hasMessageContaining("is damaged");
    }

    private static Job createCopyJob(Path glob) {
        return pipeline -> pipeline.readText(glob.toString()).writeText("lines", line -> line);
    }

    private List<LocalRunner.StageResult> runJob(Job job) throws Exception {
        return LocalRunner.runJob(job, Map.of(), Files.createTempDirectory(directory, "run"));
    }

    private String getOutputUri() {
        return StorageUris.formatFileUri(directory.resolve("output"));
    }

    private Path commitPart(String fileSuffix, String text) throws IOException {
        byte[] content = text.getBytes(UTF_8);
        store.putBytes(
                OutputLayout.getAttemptUri(
                        getOutputUri(), JOB_ID, "rows", fileSuffix, 0, OBJECT_ID),
                content);
        var output =
                new OutputCommit.Output(
                        "rows",
                        fileSuffix,
                        List.of(OutputCommit.Part.describeContent(OBJECT_ID, content)));
        new OutputPublisher(store)
                .publishOutput(new OutputCommit(getOutputUri(), JOB_ID, List.of(output)));
        return directory.resolve("output/rows/part-00000" + fileSuffix);
    }
}
