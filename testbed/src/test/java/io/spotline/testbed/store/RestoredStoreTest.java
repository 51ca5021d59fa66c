package io.spotline.testbed.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.storage.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The store serves the ETags of {@link LocalFiles#findFile}. */
class RestoredStoreTest {
    @Test
    @ExpectedToFail(
            "the ETag contains the inode; see journal/bugs/restored-local-store-changes-etags.md")
    void keepsEtagOfAnObjectThatIsRestoredFromACopy(@TempDir Path directory) throws IOException {
        Path object = Files.writeString(directory.resolve("object"), "content");
        Path restored = Files.copy(object, directory.resolve("restored"));
        Files.setLastModifiedTime(restored, Files.getLastModifiedTime(object));

        assertThat(LocalFiles.findFile(restored).orElseThrow().etag())
                .isEqualTo(LocalFiles.findFile(object).orElseThrow().etag());
    }
}
