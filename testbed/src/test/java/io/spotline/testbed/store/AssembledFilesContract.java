package io.spotline.testbed.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.input.Globs;
import io.spotline.storage.manifest.FileListReader;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputLimitException;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.Crc32c;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ObjectWriter;
import io.spotline.storage.object.ValidatedUpload;
import io.spotline.storage.object.VersionDigests;
import io.spotline.storage.output.OutputPublisher;
import io.spotline.storage.output.OutputReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every store must do for the files of a {@code FileSink}. */
interface AssembledFilesContract {
    int MIB = 1 << 20;
    long COMMITTED_ID = 0xA;
    String FILE_PATH = "key 1/part-00000.txt";

    ObjectStore getStore();

    /** Returns an empty directory, with its slash. */
    String getBaseUri();

    /** Each item is "b" for bytes or "o" for an object, and a length in KiB. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "b0",
                "b1 o1 b1",
                "o5120",
                "b1 o5120 o5121 o5119 o1 o6000 b0",
                "b3000 b3000 o5120 b1",
                "o33000 b1"
            })
    default void concatenatesBytesAndObjectsOfAnySize(String items) throws IOException {
        List<String> kinds = List.of(items.split(" ", -1));
        List<byte[]> contents =
                kinds.stream()
                        .map(item -> generateContent(Integer.parseInt(item.substring(1)) << 10))
                        .toList();
        String uri = getBaseUri() + "a +%20/file";
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        int combinedCrc = 0;
        Optional<ValidatedUpload> upload;
        try (ObjectWriter writer =
                getStore()
                        .openWriter(
                                uri, contents.stream().mapToLong(bytes -> bytes.length).sum())) {
            for (int index = 0; index < kinds.size(); index++) {
                byte[] content = contents.get(index);
                if (kinds.get(index).startsWith("b")) {
                    writer.appendBytes(content);
                } else {
                    String sourceUri = getBaseUri() + "a +%20/segment" + index;
                    getStore().putBytes(sourceUri, content);
                    writer.appendObject(sourceUri, content.length, Crc32c.computeCrc(content));
                }
                expected.write(content);
                combinedCrc =
                        Crc32c.combineCrcs(combinedCrc, Crc32c.computeCrc(content), content.length);
            }
            assertThat(getStore().findObject(uri)).isEmpty();
            upload = writer.completeObject();
        }

        String digest = HexFormat.of().toHexDigits(combinedCrc);
        assertVersionDigest(uri, upload, digest);
        assertThat(Arrays.mismatch(getStore().readBytes(uri), expected.toByteArray()))
                .isEqualTo(-1);
        assertThat(combinedCrc).isEqualTo(Crc32c.computeCrc(expected.toByteArray()));
    }

    /** The largest length takes a multipart upload. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1000, 65 * MIB})
    default void verifiesAnUploadedFileByItsListedVersion(int length, @TempDir Path directory)
            throws IOException {
        Path file = Files.write(directory.resolve("part"), generateContent(length));
        String digest =
                HexFormat.of()
                        .toHexDigits(
                                OutputCommit.Part.describeContent(0, Files.readAllBytes(file))
                                        .digest());
        String uri = getBaseUri() + "part";

        Optional<ValidatedUpload> upload = getStore().putFile(uri, file);

        assertVersionDigest(uri, upload, digest);
    }

    /** Only S3 confirms checksums, so the commit reads a file in a directory. */
    private void assertVersionDigest(String uri, Optional<ValidatedUpload> upload, String digest)
            throws IOException {
        if (!uri.startsWith("s3:")) {
            assertThat(VersionDigests.verifyUpload(uri, upload, digest))
                    .isEqualTo(VersionDigests.NONE);
            return;
        }
        assertThat(VersionDigests.verifyUpload(uri, upload, digest))
                .isEqualTo(
                        VersionDigests.computeDigest(
                                getStore().listObjects(uri).getFirst(), digest));
        assertThatThrownBy(() -> VersionDigests.verifyUpload(uri, upload, "0badc0de"))
                .hasMessageContaining("differs from the bytes");
    }

    @Test
    default void damagedSourceLeavesNoObject() throws IOException {
        byte[] content = new byte[5 * MIB];
        int crc32c = Crc32c.computeCrc(content);
        content[MIB] = 1;
        getStore().putBytes(getBaseUri() + "segment", content);

        assertThatThrownBy(
                        () -> {
                            try (ObjectWriter writer =
                                    getStore().openWriter(getBaseUri() + "file", content.length)) {
                                writer.appendObject(
                                        getBaseUri() + "segment", content.length, crc32c);
                                writer.completeObject();
                            }
                        })
                .hasMessageContaining("is corrupt");
        assertThat(getStore().findObject(getBaseUri() + "file")).isEmpty();
    }

    @Test
    default void absentSourceLeavesNoObject() throws IOException {
        assertThatThrownBy(
                        () -> {
                            try (ObjectWriter writer =
                                    getStore().openWriter(getBaseUri() + "file", 10 * MIB)) {
                                writer.appendBytes(new byte[5 * MIB]);
                                writer.appendObject(getBaseUri() + "absent", 5 * MIB, 0);
                                writer.completeObject();
                            }
                        })
                .isInstanceOf(ObjectNotFoundException.class);
        assertThat(getStore().listObjects(getBaseUri())).isEmpty();
    }

    @Test
    default void publishesOnlyTheFilesOfCommittedLists(@TempDir Path directory) throws IOException {
        String outputUri = getBaseUri() + "out";
        OutputCommit commit = addListedOutput(new OutputCommit(outputUri, 1, List.of()));
        ObjectStoreContract.finishJob(getStore(), commit);
        // A new leader repeats the publication, also when a directory has no lists any more.
        ObjectStoreContract.finishJob(getStore(), commit);

        OutputManifest manifest = new OutputReader(getStore()).downloadOutput(outputUri, directory);
        assertThat(manifest.version()).isEqualTo(2);
        assertThat(manifest.files())
                .map(OutputManifest.Entry::path)
                .containsExactly("listed/" + FILE_PATH);
        assertThat(directory.resolve("listed/" + FILE_PATH)).hasContent("attempt " + COMMITTED_ID);
        assertThat(getStore().listObjects(getBaseUri()))
                .filteredOn(object -> !object.uri().endsWith("json"))
                .isEqualTo(
                        getStore().listObjects(outputUri + "/").stream()
                                .filter(object -> object.uri().endsWith(FILE_PATH))
                                .toList())
                .hasSize(1);
        assertThat(Globs.expandGlob(getStore(), outputUri + "/listed/*/part-*")).hasSize(1);

        getStore()
                .putBytes(
                        outputUri + "/" + manifest.files().getFirst().object(),
                        "attempt 99".getBytes(UTF_8));
        assertThatThrownBy(
                        () ->
                                new OutputReader(getStore())
                                        .downloadOutput(outputUri, directory.resolve("again")))
                .hasMessageContaining("is corrupt: crc32c=");
    }

    @Test
    default void refusesADamagedListAndTooManyFiles() throws IOException {
        OutputCommit commit = addListedOutput(new OutputCommit(getBaseUri() + "out", 1, List.of()));
        String lines =
                IntStream.range(0, 120_000)
                        .mapToObj(index -> FileLists.formatLine(index + ".txt", 0, 0) + "\n")
                        .collect(Collectors.joining());
        OutputCommit.Output output = putList(commit, COMMITTED_ID, lines);
        int listCount = 20;
        var largeOutput =
                new OutputCommit.Output(
                        output.name(),
                        output.fileSuffix(),
                        Collections.nCopies(listCount, output.parts().getFirst()),
                        null,
                        Collections.nCopies(listCount, 0));
        OutputPublisher publisher = new OutputPublisher(getStore());

        assertThatThrownBy(() -> publisher.publishOutput(commit))
                .isInstanceOf(ObjectChangedException.class);
        assertThatThrownBy(
                        () ->
                                publisher.publishOutput(
                                        new OutputCommit(
                                                commit.outputUri(), 1, List.of(largeOutput))))
                .isInstanceOf(OutputLimitException.class);
        assertThat(publisher.isOutputPresent(commit.outputUri())).isFalse();
        String attemptsUri = OutputLayout.getAttemptsUri(commit.outputUri(), 1);
        OutputManifest parts =
                OutputManifest.createManifest(
                        new OutputCommit(commit.outputUri(), 1, List.of(output)), attemptsUri);
        assertThat(
                        FileLists.expandLists(new FileListReader(getStore()), parts, attemptsUri)
                                .files())
                .hasSize(120_000);
    }

    /** Writes a segment and two attempts of the output {@code listed}, and commits one of them. */
    default OutputCommit addListedOutput(OutputCommit commit) throws IOException {
        String attemptsUri = OutputLayout.getAttemptsUri(commit.outputUri(), commit.jobId());
        getStore()
                .putBytes(
                        FileLists.getSegmentUri(attemptsUri, "listed", new byte[16]), new byte[1]);
        List<OutputCommit.Output> outputs = new ArrayList<>(commit.outputs());
        for (long objectId = COMMITTED_ID; objectId <= COMMITTED_ID + 1; objectId++) {
            byte[] content = ("attempt " + objectId).getBytes(UTF_8);
            getStore()
                    .putBytes(
                            FileLists.getFileUri(attemptsUri, "listed", objectId, FILE_PATH),
                            content);
            outputs.add(
                    putList(
                            commit,
                            objectId,
                            FileLists.formatLine(
                                            FILE_PATH, content.length, Crc32c.computeCrc(content))
                                    + "\n"));
        }
        outputs.removeLast();
        return new OutputCommit(commit.outputUri(), commit.jobId(), outputs);
    }

    private OutputCommit.Output putList(OutputCommit commit, long objectId, String lines)
            throws IOException {
        byte[] list = lines.getBytes(UTF_8);
        getStore()
                .putBytes(
                        OutputLayout.getAttemptUri(
                                commit.outputUri(),
                                commit.jobId(),
                                "listed",
                                FileLists.SUFFIX,
                                0,
                                objectId),
                        list);
        return new OutputCommit.Output(
                "listed",
                FileLists.SUFFIX,
                List.of(OutputCommit.Part.describeContent(objectId, list)));
    }

    private static byte[] generateContent(int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(length).nextBytes(bytes);
        return bytes;
    }
}
