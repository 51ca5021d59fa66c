package io.spotline.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Test
    void refusesAnExportWhoseManifestIsUnreadable() throws IOException {
        Files.move(directory.resolve("rows/part-0"), directory.resolve("rows/a.bam"));
        Files.createFile(directory.resolve(OutputLayout.MANIFEST_NAME));
        assertThat(expandParts(true)).hasSize(1);

        Files.createFile(directory.resolve(OutputExporter.SUCCESS_MARKER_NAME));
        assertThatThrownBy(() -> expandParts(true))
                .isInstanceOf(StoreAccessDeniedException.class)
                .hasMessageContaining(OutputLayout.MANIFEST_NAME);
    }

    @ParameterizedTest
    @ValueSource(strings = {"part-00000.txt", "a.tsv", "a.tsv.gz"})
    void refusesAnUploadWhoseManifestIsUnreadable(String fileName) throws IOException {
        Files.move(directory.resolve("rows/part-0"), directory.resolve("rows/" + fileName));
        Files.createFile(directory.resolve(OutputLayout.MANIFEST_NAME));

        assertThatThrownBy(() -> expandParts(true))
                .isInstanceOf(StoreAccessDeniedException.class)
                .hasMessageContaining(OutputLayout.MANIFEST_NAME);
    }

    @Test
    @ExpectedToFail("Only file names distinguish an upload from files below an unrelated manifest.")
    void refusesAnUploadOfTsvFilesWithAnotherExtension() throws IOException {
        refusesAnUploadWhoseManifestIsUnreadable("a.bed");
    }

    @Test
    void readsFilesBelowADirectoryThatCannotBeListed() throws IOException {
        assertThat(expandParts(false)).hasSize(1);
    }

    private List<ObjectInfo> expandParts(boolean allowsListing) throws IOException {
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
                                                    && method.getName().startsWith("list"))) {
                                        throw new StoreAccessDeniedException(uri, null);
                                    }
                                    return method.invoke(store, arguments);
                                });
        return Globs.expandGlob(limitedStore, directory.toUri() + "rows/*");
    }
}
