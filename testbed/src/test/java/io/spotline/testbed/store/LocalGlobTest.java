package io.spotline.testbed.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.ObjectStores;
import io.spotline.storage.input.Globs;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalGlobTest {
    @TempDir private Path directory;

    private String createFile(String path) throws IOException {
        Path file = directory.resolve(path);
        Files.createDirectories(file.getParent());
        return StorageUris.formatFileUri(Files.writeString(file, "row").toRealPath());
    }

    private List<String> expandGlob(String glob) throws IOException {
        try (ObjectStore store = ObjectStores.createDefault()) {
            return Globs.expandGlob(store, StorageUris.resolveGlob(glob, directory)).stream()
                    .map(ObjectInfo::uri)
                    .toList();
        }
    }

    @Test
    void resolvesALinkBeforeAParentSegment() throws IOException {
        String expected = createFile("run/reads/a.txt");
        createFile("run/results/b.txt");
        createFile("reads/a.txt");
        Files.createSymbolicLink(directory.resolve("latest"), Path.of("run/results"));

        assertThat(expandGlob("latest/../reads/*.txt")).containsExactly(expected);
    }

    @Test
    void selectsOnlyDirectoriesWithATrailingSlash() throws IOException {
        createFile("a/a.txt");
        createFile("b.txt");

        assertThat(expandGlob("*/")).hasSize(1);
    }

    @Test
    void refusesADanglingDirectoryLink() throws Exception {
        createFile("a/a.txt");
        Files.createSymbolicLink(directory.resolve("b"), Path.of("absent"));

        for (String glob : List.of("*/a.txt", "*/*.txt", "**/*.txt", "*/")) {
            assertThatThrownBy(() -> expandGlob(glob)).hasMessageContaining("dangling link");
        }
        assertThat(expandGlob("a*/a.txt")).hasSize(1);
    }

    @Test
    void refusesANameThatIsNotUtf8() throws Exception {
        createFile("a/a.txt");
        createFile("c/a.txt");
        String script = "echo row > \"$(printf 'a/M\\374ller.txt')\"; mv c \"$(printf 'b\\344r')\"";
        runScript(script);

        for (String glob : List.of("a/*.txt", "a", "*/a.txt", "**/a.txt")) {
            assertThatThrownBy(() -> expandGlob(glob)).hasMessageContaining("not UTF-8");
        }
    }

    @Test
    void ignoresUnresolvedEntriesThatCannotMatch() throws Exception {
        String expected = createFile("a/a.txt");
        createFile("c/notes.pdf");
        Files.createSymbolicLink(directory.resolve("latest.log"), Path.of("run.log"));
        runScript("echo row > \"$(printf 'M\\374ller.pdf')\"; mv c \"$(printf 'b\\344r')\"");

        for (String glob : List.of("*/a.txt", "*/*.txt", "**/*.txt")) {
            assertThat(expandGlob(glob)).containsExactly(expected);
        }
        for (String glob : List.of("*.log", "*.log/a.txt", "*/*.pdf", "**/notes.pdf", "b*")) {
            assertThatThrownBy(() -> expandGlob(glob)).hasMessageContaining("dangling link");
        }
    }

    private void runScript(String script) throws Exception {
        assertThat(
                        new ProcessBuilder("sh", "-c", script)
                                .directory(directory.toFile())
                                .start()
                                .waitFor())
                .isZero();
    }
}
