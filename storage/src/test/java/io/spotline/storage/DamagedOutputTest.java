package io.spotline.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A committed output that is damaged before it becomes the input of a job. */
class DamagedOutputTest {
    private final ObjectStore store = new DirectoryObjectStore();
    @TempDir Path directory;

    @Test
    @ExpectedToFail(
            value = "Tasks read ranges, but the manifest has one digest per file",
            withExceptions = AssertionError.class)
    void refusesADamagedPartOfEqualLength() throws IOException {
        String outputUri = StorageUris.formatFileUri(directory.resolve("output"));
        byte[] content = "1\n".getBytes(UTF_8);
        store.putBytes(OutputLayout.getAttemptUri(outputUri, 1, "rows", ".txt", 0, 2), content);
        List<OutputCommit.Part> parts = List.of(OutputCommit.Part.describeContent(2, content));
        new OutputPublisher(store)
                .publishOutput(
                        new OutputCommit(
                                outputUri,
                                1,
                                List.of(new OutputCommit.Output("rows", ".txt", parts, null))));

        Files.writeString(directory.resolve("output/rows/part-00000.txt"), "7\n");

        assertThatThrownBy(() -> readFirstInput(outputUri + "/rows/part-*"))
                .hasMessageContaining("is damaged");
    }

    private byte[] readFirstInput(String glob) throws IOException {
        try (InputStream input = store.openObject(Globs.expandGlob(store, glob).getFirst(), 0)) {
            return input.readAllBytes();
        }
    }
}
