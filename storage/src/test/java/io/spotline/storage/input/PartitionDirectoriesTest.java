package io.spotline.storage.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.spotline.storage.directory.DirectoryObjectStore;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionDirectoriesTest {
    @TempDir private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {".tmp", ".partial", ".inprogress", "._COPYING_"})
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
