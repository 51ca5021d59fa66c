package io.spotline.storage.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.spotline.storage.directory.DirectoryObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutputManifestTest {
    private static final OutputManifest MANIFEST =
            OutputManifest.describeOutputs(
                    "job",
                    List.of("rows"),
                    Map.of(),
                    List.of(
                            new OutputManifest.Entry(
                                    "rows/a", "rows/a", 1, "0".repeat(16), null, null)));
    private static final String JSON = new String(MANIFEST.encodeJson(), UTF_8);

    @TempDir private Path directory;

    private Optional<OutputManifest> findManifest() throws IOException {
        return OutputManifest.findManifest(
                new DirectoryObjectStore(), StorageUris.formatFileUri(directory));
    }

    private Path getFile() {
        return directory.resolve(OutputLayout.MANIFEST_NAME);
    }

    @Test
    void readsAManifestAboveTheLimitOfItsWriter() throws IOException {
        int splitIndex = JSON.indexOf("\"files\"");
        byte[] padding = " ".repeat(1 << 20).getBytes(UTF_8);
        try (OutputStream output = Files.newOutputStream(getFile())) {
            output.write(JSON.substring(0, splitIndex).getBytes(UTF_8));
            for (int index = 0; index < 256; index++) {
                output.write(padding);
            }
            output.write(JSON.substring(splitIndex).getBytes(UTF_8));
        }

        assertThat(findManifest()).contains(MANIFEST);
    }

    @Test
    void readsAManifestWhoseFormatFollowsItsFiles() throws IOException {
        JsonObject fields = JsonParser.parseString(JSON).getAsJsonObject();
        fields.add("format", fields.remove("format"));
        Files.writeString(getFile(), " ".repeat(10_000) + fields);

        assertThat(findManifest()).contains(MANIFEST);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "text",
                "[\"spotline-output\"]",
                "{\"files\": 1, \"tool\": \"spotline-output\"}"
            })
    void ignoresTheManifestOfAnotherProgram(String content) throws IOException {
        Files.writeString(getFile(), content);

        assertThat(findManifest()).isEmpty();
    }

    @Test
    void refusesEachTruncationAndTrailingText() throws IOException {
        for (int length = JSON.indexOf(','); length <= JSON.lastIndexOf('}'); length++) {
            Files.writeString(getFile(), JSON.substring(0, length));
            assertThatThrownBy(this::findManifest).isInstanceOf(MalformedManifestException.class);
        }
        Files.writeString(getFile(), JSON + "{}");
        assertThatThrownBy(this::findManifest).isInstanceOf(MalformedManifestException.class);
    }
}
