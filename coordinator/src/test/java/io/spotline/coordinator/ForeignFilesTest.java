package io.spotline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.submission.JarRepository;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A user's files in directories from which a coordinator deletes. */
class ForeignFilesTest {
    @TempDir Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"raft-storage", "temporary-jars"})
    void refusesDataDirectoryOfAnotherProgram(String name) throws Exception {
        try (TestGroup group = new TestGroup(directory, 1)) {
            Path file =
                    Files.createDirectories(group.getDataDirectory(0).resolve(name))
                            .resolve("notes");
            Files.writeString(file, "mine");

            assertThatThrownBy(() -> group.startMember(0))
                    .hasMessageContaining("no coordinator created");
            assertThat(file).hasContent("mine");
        }
    }

    @Test
    void deletesOnlyItsOwnJars() throws Exception {
        StoreLayout layout = new StoreLayout(StorageUris.formatFileUri(directory));
        String userJarUri = layout.getJarsUri() + "1/tool.jar";
        try (ObjectStore store = ObjectStores.createDefault()) {
            store.putBytes(layout.getJarUri(1, "a".repeat(64)), new byte[1]);
            store.putBytes(userJarUri, new byte[1]);

            new JarRepository(store, layout, directory).deleteJarsBefore(2);

            assertThat(store.listObjects(layout.getJarsUri()))
                    .extracting(ObjectInfo::uri)
                    .containsExactly(userJarUri);
        }
    }
}
