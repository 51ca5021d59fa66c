package io.spotline.storage.output;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalManifestsTest {
    @Test
    void refusesToReadALocalManifestAsTheListOfAllOutputs(@TempDir Path directory)
            throws IOException {
        Files.createDirectory(directory.resolve("listed"));
        Files.createDirectory(directory.resolve("unlisted"));
        try (ObjectStore store = ObjectStores.createDefault()) {
            LocalManifests.updateOutput(
                    store, directory, "listed", /* isListed= */ true, /* isText= */ true, null);

            assertThatThrownBy(
                            () ->
                                    new OutputReader(store)
                                            .readManifest(StorageUris.formatFileUri(directory)))
                    .hasMessageContaining("LocalRunner");
        }
    }
}
