package io.spotline.storage.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.storage.directory.DirectoryObjectStore;
import io.spotline.storage.manifest.OutputManifest.Entry;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileListsTest {
    @TempDir private Path directory;

    /** The index ".idx.gz" of the key "a" has the path of the file of the key "a.gz.idx". */
    @Test
    void refusesDifferentFilesWithOnePath() {
        assertThatThrownBy(
                        () ->
                                expandLines(
                                        FileLists.formatLine("a.gz.idx.gz", 1, 1),
                                        FileLists.formatLine("a.gz.idx.gz", 1, 2)))
                .isInstanceOf(OutputLimitException.class)
                .hasMessageContaining("path=rows/a.gz.idx.gz");
    }

    @Test
    void listsEachPathOnceInNameOrder() throws IOException {
        String line = FileLists.formatLine("b.gz", 1, 1);

        assertThat(expandLines(line, FileLists.formatLine("a.gz", 1, 2), line))
                .extracting(Entry::path)
                .containsExactly("rows/a.gz", "rows/b.gz");
    }

    /** Writes each of {@code lines} as the list of another attempt. */
    private List<Entry> expandLines(String... lines) throws IOException {
        List<Entry> lists = new ArrayList<>();
        for (String line : lines) {
            String name = "part-" + lists.size() + FileLists.SUFFIX;
            Path attemptDirectory = Files.createTempDirectory(directory, "attempt");
            byte[] content = (line + "\n").getBytes(UTF_8);
            Path file = Files.write(attemptDirectory.resolve(name), content);
            String digest = HexFormat.of().toHexDigits(Hashing.xxh3_64().hashBytesToLong(content));
            String object = directory.relativize(file).toString();
            lists.add(new Entry("rows/" + name, object, content.length, digest, null, null));
        }
        return FileLists.expandLists(
                        new FileListReader(new DirectoryObjectStore()),
                        OutputManifest.describeOutputs("job", List.of("rows"), Map.of(), lists),
                        StorageUris.formatFileUri(directory))
                .files();
    }
}
