package io.spotline.storage.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.storage.input.Globs;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.Crc32c;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LocalInputsTest {
    private final ObjectStore store = new DirectoryObjectStore();
    @TempDir Path directory;

    @ParameterizedTest
    @ValueSource(longs = {3, LocalInputs.MAX_HASHED_BYTES + 1})
    void detectsAnEditAfterTheLinkCountChanged(long length) throws IOException {
        Path file = directory.resolve("input");
        writePrefix(file, "old", length);
        FileTime time = Files.getLastModifiedTime(file);
        ObjectInfo pinned = pinFile(file);

        Files.createLink(directory.resolve("backup"), file);
        writePrefix(file, "new", length);
        Files.setLastModifiedTime(file, time);

        assertThatThrownBy(() -> store.openObject(pinned, 0))
                .isInstanceOf(ObjectChangedException.class)
                .hasMessageContaining("hard link");
    }

    @Test
    void readsAnInputAfterChmodAndATemporaryLink() throws IOException {
        Path file = Files.writeString(directory.resolve("input"), "text");
        ObjectInfo pinned = pinFile(file);
        Object changeTime = Files.getAttribute(file, "unix:ctime");

        try (InputStream input = store.openObject(pinned, 0)) {
            while (changeTime.equals(Files.getAttribute(file, "unix:ctime"))) {
                Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r--r--"));
                Files.delete(Files.createLink(directory.resolve("backup"), file));
            }
            assertThat(input).hasContent("text");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"xxh3", "crc32c"})
    void readsALargePartOfAnOutputAfterItsCleanup(String algorithm) throws IOException {
        int length = Math.toIntExact(LocalInputs.MAX_HASHED_BYTES / 256);
        // This file comes first in the glob and uses all of MAX_HASHED_BYTES.
        writePrefix(directory.resolve("a"), "", LocalInputs.MAX_HASHED_BYTES);
        Path attempt = Files.write(directory.resolve(".attempt"), new byte[length]);
        Path output = directory.resolve("output");
        Files.createLink(Files.createDirectories(output.resolve("rows")).resolve("part"), attempt);
        String digest =
                algorithm.equals("xxh3")
                        ? HexFormat.of()
                                .toHexDigits(Hashing.xxh3_64().hashBytesToLong(new byte[length]))
                        : HexFormat.of().toHexDigits(Crc32c.computeCrc(new byte[length]));
        Files.writeString(
                output.resolve(OutputLayout.MANIFEST_NAME),
                """
                {"format": "spotline-output", "version": 1, "jobId": "1", "commitId": "1",
                 "outputs": ["rows"],
                 "files": [{"path": "rows/part", "object": "rows/part", "length": %d, "%s": "%s"}]}
                """
                        .formatted(length, algorithm, digest));
        ObjectInfo pinned =
                Globs.expandGlob(store, directory.toUri() + "{a,output/rows/part}").getLast();

        Files.delete(attempt);

        assertThat(store.openObject(pinned, 0)).hasBinaryContent(new byte[length]);
    }

    @Test
    @ExpectedToFail("Without a digest, a new link cannot be told from a link and an edit")
    void readsALargeInputAfterAHardLink() throws IOException {
        Path file = directory.resolve("input");
        writePrefix(file, "a", LocalInputs.MAX_HASHED_BYTES + 1);
        ObjectInfo pinned = pinFile(file);
        Files.createLink(directory.resolve("backup"), file);

        try (InputStream input = store.openObject(pinned, 0)) {
            assertThat(input.read()).isEqualTo('a');
        }
    }

    /** A write to a dirty page of a shared mapping sets no time. */
    @Test
    void detectsAWriteToALargeInputThroughASharedMapping() throws Exception {
        assumeThat(Files.getFileStore(directory).type()).isNotEqualTo("tmpfs");
        Path file = directory.resolve("input");
        writePrefix(file, "a", LocalInputs.MAX_HASHED_BYTES + 1);
        try (FileChannel channel =
                FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            MappedByteBuffer mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, 1);
            mapping.put(0, (byte) 'b');
            ObjectInfo pinned = pinFile(file);
            // Longer than a tick of the kernel's clock.
            Thread.sleep(50);

            mapping.put(0, (byte) 'c');

            assertThat(pinFile(file)).isNotEqualTo(pinned);
        }
    }

    private ObjectInfo pinFile(Path file) throws IOException {
        return Globs.expandGlob(store, file.toUri().toString()).getFirst();
    }

    private static void writePrefix(Path file, String prefix, long length) throws IOException {
        try (var output = new RandomAccessFile(file.toFile(), "rw")) {
            output.writeBytes(prefix);
            output.setLength(length);
        }
    }
}
