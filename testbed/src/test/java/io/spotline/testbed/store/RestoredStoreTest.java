package io.spotline.testbed.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restored file has a new inode. {@code cp -a} keeps nanoseconds, and tar only seconds. */
class RestoredStoreTest extends StoreServerFixture {
    private static final String URI = "s3://data/object";

    @ParameterizedTest
    @CsvSource({"7, NANOS", "7, SECONDS", "0, NANOS"})
    void servesThePinnedVersionAfterARestore(int length, ChronoUnit precision) throws IOException {
        store.putBytes(URI, new byte[length]);
        ObjectInfo pinned = store.headObject(URI);
        Path file = directory.resolve("store/data/object");
        Path copy = Files.copy(file, directory.resolve("copy"));
        Files.setLastModifiedTime(
                copy,
                FileTime.from(Files.getLastModifiedTime(file).toInstant().truncatedTo(precision)));
        Files.move(copy, file, StandardCopyOption.REPLACE_EXISTING);

        assertThat(readVersion(pinned)).hasSize(length);

        store.putBytes(URI, new byte[7]);
        assertThatThrownBy(() -> readVersion(pinned)).isInstanceOf(ObjectChangedException.class);
    }

    private byte[] readVersion(ObjectInfo version) throws IOException {
        try (InputStream input = store.openObject(version, 0)) {
            return input.readAllBytes();
        }
    }
}
