package io.spotline.storage.output;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.storage.directory.DirectoryObjectStore;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AttemptFilesTest {
    private final AttemptFiles files = new AttemptFiles(new DirectoryObjectStore());

    @TempDir private Path directory;

    /** Workers of another user write their own parts of the same output afterwards. */
    @Test
    void copiesIntoADirectoryWithTheWritersOfTheAttempts() throws IOException {
        Path outputDirectory = Files.createDirectory(directory.resolve("output"));
        Files.setAttribute(outputDirectory, "unix:mode", 02777);
        if (Files.getAttribute(directory, "unix:uid").equals(0)) {
            Files.setAttribute(outputDirectory, "unix:uid", 65534);
        }
        String outputUri = StorageUris.formatFileUri(outputDirectory);
        new OutputMarker(outputUri, 1).createMarker();
        String attemptsUri = OutputLayout.getAttemptsUri(outputUri, 1);
        String object = "calls/0000000000000007/part-00000.tsv";
        Path source = directory.resolve("cache").resolve(object);
        Files.createDirectories(source.getParent());
        byte[] content = {1};
        Files.write(source, content);
        String digest = HexFormat.of().toHexDigits(Hashing.xxh3_64().hashBytesToLong(content));

        files.copyPartsEarly(
                Map.of(
                        new OutputManifest.Entry(
                                "calls/part-00000.tsv", object, 1, digest, null, null),
                        StorageUris.formatFileUri(directory.resolve("cache"))),
                attemptsUri,
                () -> false);

        Path attemptsDirectory = StorageUris.getPath(attemptsUri);
        assertThat(attemptsDirectory.resolve(object)).hasBinaryContent(content);
        assertThat(Files.readAttributes(attemptsDirectory.resolve("calls"), "unix:uid,gid,mode"))
                .isEqualTo(Files.readAttributes(attemptsDirectory, "unix:uid,gid,mode"));
    }

    /** A rebuilt partition can have another codec than the one whose length is recorded. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100, PartCopier.MAX_SMALL_FILE_BYTES + 1})
    void copiesACheckpointObjectOfAnotherLength(int length) throws IOException {
        Path source = Files.write(directory.resolve("source"), new byte[length]);
        Path copy = directory.resolve("copy");

        files.getCopier()
                .copyObject(StorageUris.formatFileUri(source), StorageUris.formatFileUri(copy), 10);

        assertThat(copy).hasSameBinaryContentAs(source);
    }
}
