package io.spotline.storage.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.directory.DirectoryObjectStore;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.output.DestinationClaim;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Globs with credentials that can read only the directory {@code rows}. */
class DeniedManifestTest {
    @TempDir Path directory;

    @BeforeEach
    void createPart() throws IOException {
        Files.writeString(Files.createDirectory(directory.resolve("rows")).resolve("part-0"), "a");
    }

    @Test
    void refusesAnUnfinishedExport() throws IOException {
        Files.createFile(directory.resolve(DestinationClaim.NAME));

        assertThatThrownBy(() -> expandParts(true)).hasMessageContaining("unfinished export");
    }

    @ParameterizedTest
    @ValueSource(strings = {"part-00000.txt", "a.tsv", "a.tsv.gz", "a.bed", "a.bam"})
    void refusesFilesWhoseManifestIsUnreadable(String fileName) throws IOException {
        Files.move(directory.resolve("rows/part-0"), directory.resolve("rows/" + fileName));
        Files.createFile(directory.resolve(OutputLayout.MANIFEST_NAME));

        assertThatThrownBy(() -> expandParts(true))
                .isInstanceOf(StoreAccessDeniedException.class)
                .hasMessageContaining(OutputLayout.MANIFEST_NAME);
    }

    @ParameterizedTest
    @CsvSource({
        "rows/key/a.tsv, rows/key/*",
        "rows/a.tsv, ro*/a.tsv",
        "rows/a.tsv, ro**",
        "_parts/1/rows/2/a.tsv, _parts/1/rows/2/a.tsv",
        "_parts/1/counts/2/a.tsv, co*/a.tsv",
        "_parts/1/counts/2/a.tsv, counts/*",
        "rows/b/c/a.tsv, 'rows/{b/c/*,part-*}'"
    })
    void refusesEveryGlobThatTheManifestCanAffect(String path, String glob) throws IOException {
        createFileBelowManifest(path);

        assertThatThrownBy(() -> expandGlob(glob, true))
                .isInstanceOf(StoreAccessDeniedException.class)
                .hasMessageContaining(OutputLayout.MANIFEST_NAME);
    }

    @ParameterizedTest
    @CsvSource({"a.tsv, a*", "rows/b/c/a.tsv, rows/b/c/*"})
    void readsAFileThatNoManifestCanList(String path, String glob) throws IOException {
        createFileBelowManifest(path);

        assertThat(expandGlob(glob, true)).hasSize(1);
    }

    @Test
    void readsFilesBelowADirectoryThatCannotBeListed() throws IOException {
        assertThat(expandParts(false)).hasSize(1);
    }

    private void createFileBelowManifest(String path) throws IOException {
        Files.createFile(directory.resolve(OutputLayout.MANIFEST_NAME));
        Files.createDirectories(LocalFiles.getParent(directory.resolve(path)));
        Files.writeString(directory.resolve(path), "a");
    }

    private List<ObjectInfo> expandParts(boolean allowsListing) throws IOException {
        return expandGlob("rows/*", allowsListing);
    }

    private List<ObjectInfo> expandGlob(String glob, boolean allowsListing) throws IOException {
        ObjectStore store = new DirectoryObjectStore();
        ObjectStore limitedStore =
                (ObjectStore)
                        Proxy.newProxyInstance(
                                getClass().getClassLoader(),
                                new Class<?>[] {ObjectStore.class},
                                (_, method, arguments) -> {
                                    if (arguments[0] instanceof String uri
                                            && !uri.contains("/rows/")
                                            && !(allowsListing
                                                    && method.getName()
                                                            .matches("list.*|containsEntry"))) {
                                        throw new StoreAccessDeniedException(uri, null);
                                    }
                                    return method.invoke(store, arguments);
                                });
        return Globs.expandGlob(limitedStore, directory.toUri() + glob);
    }
}
