package io.spotline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.coordinator.metadata.ClusterStore;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.submission.JarRepository;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A user's files in directories from which a coordinator deletes. */
class ForeignFilesTest {
    @TempDir Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "raft-storage",
                "temporary-jars",
                "raft-storage/02511d47-d67c-49a3-9011-abb3109a44c1"
            })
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

    @Test
    void deletesOnlyItsOwnObjectsUnderAPrefix() throws Exception {
        StoreLayout layout = new StoreLayout(StorageUris.formatFileUri(directory.resolve("store")));
        String id = "0123456789abcdef";
        String entryId = id + id + "-" + id;
        List<String> ownPaths =
                List.of(
                        "caches/a/0/index",
                        "caches/a/0/uses/" + id,
                        "caches/a/0/entries/" + entryId + "-7",
                        "caches/a/0/data/" + entryId + "/0/0-" + id,
                        "checkpoints/" + id + "/3/copy-0-" + id,
                        "checkpoints/" + id + "/dependencies/" + id,
                        "task-logs/" + id + "/000000/" + id + id,
                        "query-results/" + id + "/_manifest.json",
                        "query-results/" + id + "/rows/part-00000.txt");
        List<String> foreignPaths =
                List.of(
                        "caches/a/0/_manifest.json",
                        "caches/a/0/data/part-00000.txt",
                        "caches/a/0/entries/part-00000.txt",
                        "checkpoints/" + id + "/model.bin",
                        "output/rows/part-00000.txt",
                        "query-results/" + id + "/notes.txt",
                        "task-logs/" + id + "/run.log");
        try (ObjectStore store = new ClusterStore(ObjectStores.createDefault(), layout)) {
            for (String path : Stream.concat(ownPaths.stream(), foreignPaths.stream()).toList()) {
                store.putBytes(layout.storeUri() + "/" + path, new byte[1]);
            }

            for (String path : foreignPaths) {
                store.deletePrefix(layout.storeUri() + "/" + path.split("/", 2)[0]);
            }
            store.deleteObject(layout.storeUri() + "/" + foreignPaths.getFirst());

            assertThat(store.listObjects(layout.storeUri() + "/"))
                    .extracting(object -> object.uri().substring(layout.storeUri().length() + 1))
                    .isEqualTo(foreignPaths);
        }
    }

    @Test
    void continuesAnErasureAfterAnyDeletion() throws Exception {
        try (TestGroup group = new TestGroup(directory, 1);
                ObjectStore store = ObjectStores.createDefault()) {
            group.startAllMembers();
            group.submitJob("first");
            group.submitJob("second");
            group.stopMember(0);
            Path firstEntry = directory.resolve("store/decisions/000000000001");
            group.store.callListener =
                    _ -> {
                        if (Files.notExists(directory.resolve("store/jars"))) {
                            throw new IllegalStateException("interrupted");
                        }
                    };
            StoreEraser interruptedEraser =
                    new StoreEraser(group.store.createClient(0), group.getStoreUri());
            assertThatThrownBy(interruptedEraser::deleteObjects).hasMessage("interrupted");
            Files.delete(firstEntry);

            StoreEraser eraser = new StoreEraser(store, group.getStoreUri());
            assertThat(eraser.isOwnedBy(List.of(group.getDataDirectory(0)))).isTrue();
            eraser.deleteUnpublishedParts(group.getStoreUri(), /* includesS3Outputs= */ true);
            assertThatThrownBy(() -> Coordinator.recoverGroup(group.getStoreUri()))
                    .hasMessageContaining("cluster down --delete");
            eraser.deleteObjects();

            assertThat(directory.resolve("store")).isEmptyDirectory();
        }
    }
}
