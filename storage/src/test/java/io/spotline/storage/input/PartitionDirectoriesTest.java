package io.spotline.storage.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.spotline.storage.directory.DirectoryObjectStore;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionDirectoriesTest {
    @TempDir private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {".tmp", ".partial", ".inprogress", "._COPYING_", "~", ".~1~"})
    void refusesAPartitionThatCanBeAStagingDirectory(String suffix) throws IOException {
        createFiles("day=1/a.csv", "day=2" + suffix + "/a.csv");

        for (String glob : List.of("**", "*/a.csv", "day=*/*")) {
            assertThatIllegalArgumentException()
                    .as(glob)
                    .isThrownBy(() -> expandGlob(glob))
                    .withMessageContaining("day=2" + suffix);
        }
        assertThat(expandGlob("day=*[0-9]/*")).hasSize(1);
        assertThat(expandGlob("day=2" + suffix + "/*")).hasSize(1);
        assertThat(expandGlob("{*,*" + suffix + "}/*")).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"run=7/day=*/*.parquet", "run=*/*/*.parquet", "run=7/day=1"})
    void findsTheTransactionLogOfATableThatIsNamedLikeAPartition(String glob) throws IOException {
        createFiles("run=7/day=1/0.parquet", "run=7/_delta_log/0.json");

        assertThatIllegalArgumentException()
                .isThrownBy(() -> expandGlob(glob))
                .withMessageContaining("run=7/_delta_log/");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "v1.metadata.json",
                "v12.gz.metadata.json",
                "v3.metadata.json.gz",
                "00001-0f3c5a1e-7b2d-4c88-9e41-d6a0b5c7e912.metadata.json"
            })
    void refusesTheFilesOfAnIcebergTable(String metadataName) throws IOException {
        createFiles(
                "a/data/0.parquet",
                "t/data/day=1/0.parquet",
                "t/metadata/0.avro",
                "t/metadata/" + metadataName);

        for (String glob : List.of("**/*.parquet", "t/data/*/*.parquet", "t/data/day=1")) {
            assertThatIllegalArgumentException()
                    .as(glob)
                    .isThrownBy(() -> expandGlob(glob))
                    .withMessageContaining("t/metadata/");
        }
        assertThat(expandGlob("t/data/day=1/0.parquet")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"metadata", "metadata/s1.metadata.json", "metadata/2024-01.metadata.json"})
    void readsFilesBesideMetadataThatIsNotFromIceberg(String path) throws IOException {
        createFiles("t/data/0.parquet", "t/" + path);

        assertThat(expandGlob("t/data/*.parquet")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "run=*/*.parquet, run=8/0.parquet, run=8/_delta_log/0.json",
        "t/*/*.parquet, t/day=1/0.parquet, t/metadata/v1.metadata.json",
        "t/*.parquet, t/0.parquet, t/metadata/v1.metadata.json",
        "link/*.parquet, t/day=1/0.parquet, t/_delta_log/0.json"
    })
    void findsTheLogAroundAnyMatchedFile(String glob, String dataPath, String logPath)
            throws IOException {
        createFiles("run=7/0.parquet", dataPath, logPath);
        Files.createSymbolicLink(
                directory.resolve("link"), directory.resolve(dataPath).getParent());

        assertThatIllegalArgumentException()
                .isThrownBy(() -> expandGlob(glob))
                .withMessageContaining(Path.of(logPath).getParent() + "/");
    }

    @ParameterizedTest
    @ValueSource(strings = {"metadata", "metadata/samples.csv"})
    void ignoresALinkCycleWhereALogCouldBe(String linkPath) throws IOException {
        createFiles("t/0.parquet");
        Path link = directory.resolve(linkPath);
        Files.createDirectories(link.getParent());
        Files.createSymbolicLink(link, link.getFileName());

        assertThat(expandGlob("t/*.parquet")).hasSize(1);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void ignoresAFifoWhereALogCouldBe() throws Exception {
        createFiles("t/0.parquet");
        assertThat(
                        new ProcessBuilder("mkfifo", directory.resolve("metadata").toString())
                                .start()
                                .waitFor())
                .isZero();

        assertThat(expandGlob("t/*.parquet")).hasSize(1);
    }

    @Test
    void readsLinksToSelectedFilesOfATable() throws IOException {
        createFiles("t/0.parquet", "t/_delta_log/0.json", "current/README");
        Files.createSymbolicLink(
                directory.resolve("current/0.parquet"), directory.resolve("t/0.parquet"));

        assertThat(expandGlob("current/*.parquet")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "_delta_log/00000000000000000000.json",
                "_delta_log/_last_checkpoint",
                ".hoodie/hoodie.properties",
                "metadata/version-hint.text"
            })
    void findsALogThatItMayNotList(String logPath) throws IOException {
        createFiles("t/data/0.parquet");
        ObjectStore files = new DirectoryObjectStore();
        ObjectStore store =
                (ObjectStore)
                        Proxy.newProxyInstance(
                                getClass().getClassLoader(),
                                new Class<?>[] {ObjectStore.class},
                                (_, method, arguments) -> {
                                    if (method.getName().equals("containsEntry")) {
                                        throw new StoreAccessDeniedException(
                                                (String) arguments[0], null);
                                    }
                                    return method.invoke(files, arguments);
                                });
        String glob = StorageUris.formatFileUri(directory) + "/t/data/*.parquet";
        assertThat(Globs.expandGlob(store, glob)).hasSize(1);

        createFiles("t/" + logPath);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Globs.expandGlob(store, glob))
                .withMessageContaining("transaction log");
    }

    private void createFiles(String... paths) throws IOException {
        for (String path : paths) {
            Files.createDirectories(directory.resolve(path).getParent());
            Files.writeString(directory.resolve(path), "x");
        }
    }

    private List<ObjectInfo> expandGlob(String glob) throws IOException {
        return Globs.expandGlob(
                new DirectoryObjectStore(), StorageUris.formatFileUri(directory) + "/" + glob);
    }
}
