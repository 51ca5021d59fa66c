package io.spotline.testbed.store;

import static io.spotline.testbed.store.FaultRule.createRule;
import static io.spotline.testbed.store.StoreFixtures.generateBytes;
import static io.spotline.testbed.store.StoreFixtures.startTask;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.Crc32c;
import io.spotline.storage.object.FileTransfers;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectWriter;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.object.VersionDigests;
import io.spotline.storage.output.AttemptFiles;
import io.spotline.storage.output.OutputExporter;
import io.spotline.storage.output.OutputPublisher;
import io.spotline.storage.output.OutputReader;
import io.spotline.storage.output.PartVerifier;
import io.spotline.storage.output.PartVerifier.PartId;
import io.spotline.testbed.store.FaultRule.Action;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A file is read unless the store has confirmed its checksum at the job's own upload or copy. */
class VerifiedVersionsTest extends StoreServerFixture {
    private static final String OUTPUT_URI = "s3://data/out";
    private static final String ATTEMPTS_URI = OutputLayout.getAttemptsUri(OUTPUT_URI, 1);
    private static final String SEGMENT_URI = "s3://data/segment.bin";
    private static final String FILE_URI = FileLists.getFileUri(ATTEMPTS_URI, "files", 7, "a.bin");
    private static final byte[] SEGMENT = generateBytes(5 << 20);
    private static final byte[] TRAILER = {1, 2, 3};
    private static final int FILE_CRC =
            Crc32c.combineCrcs(
                    Crc32c.computeCrc(SEGMENT), Crc32c.computeCrc(TRAILER), TRAILER.length);
    private static final PartId PART = new PartId("files", 0);

    @BeforeEach
    void uploadSegment() throws IOException {
        store.putBytes(SEGMENT_URI, SEGMENT);
    }

    /** Returns the file's version digest. */
    private long assembleFile() throws IOException {
        try (ObjectWriter writer = store.openWriter(FILE_URI, SEGMENT.length + TRAILER.length)) {
            writer.appendObject(SEGMENT_URI, SEGMENT.length, Crc32c.computeCrc(SEGMENT));
            writer.appendBytes(TRAILER);
            return VersionDigests.verifyUpload(
                    FILE_URI, writer.completeObject(), HexFormat.of().toHexDigits(FILE_CRC));
        }
    }

    private List<OutputCommit.Output> writeOutputs() throws IOException {
        long fileDigest = assembleFile();
        byte[] list =
                (FileLists.formatLine("a.bin", SEGMENT.length + TRAILER.length, FILE_CRC) + "\n")
                        .getBytes(UTF_8);
        String listUri = OutputLayout.getAttemptUri(OUTPUT_URI, 1, "files", FileLists.SUFFIX, 0, 7);
        store.putBytes(listUri, list);
        long digest = Hashing.xxh3_64().hashBytesToLong(list);
        long listDigest =
                VersionDigests.computeDigest(
                        store.headObject(listUri), HexFormat.of().toHexDigits(digest));
        var part = new OutputCommit.Part(7, list.length, digest, fileDigest + listDigest);
        return List.of(new OutputCommit.Output("files", FileLists.SUFFIX, List.of(part)));
    }

    private OutputManifest publishOutput() throws IOException {
        new OutputPublisher(store).publishOutput(new OutputCommit(OUTPUT_URI, 1, writeOutputs()));
        return new OutputReader(store).readManifest(OUTPUT_URI);
    }

    private PartVerifier createReuseVerifier(List<OutputCommit.Output> outputs) {
        return new PartVerifier(
                new AttemptFiles(store),
                new OutputCommit("s3://data/second", 2, outputs),
                Map.of(PART, ATTEMPTS_URI));
    }

    private void damageObject(String uri) throws IOException {
        Path file = directory.resolve("store").resolve(uri.substring("s3://".length()));
        byte[] content = Files.readAllBytes(file);
        content[100]++;
        Files.write(file, content);
    }

    private void damageObjectBehindEtag(String uri) throws IOException {
        ObjectInfo version = store.headObject(uri);
        Path file = directory.resolve("store").resolve(uri.substring("s3://".length()));
        FileTime time = Files.getLastModifiedTime(file);
        damageObject(uri);
        Files.setLastModifiedTime(file, time);
        assertThat(store.headObject(uri)).isEqualTo(version);
    }

    private void denyReads() throws Exception {
        faults.addRule(createRule("GET", "\\.bin$", Action.DENY).withCount(Integer.MAX_VALUE));
    }

    @Test
    void assemblesPublishesAndExportsAFileWithoutReadingIt() throws Exception {
        denyReads();

        OutputManifest manifest = publishOutput();
        new OutputExporter(store, OUTPUT_URI, manifest, "s3://data/export").exportFiles();

        faults.clearRules();
        assertThat(Crc32c.computeCrc(store.readBytes("s3://data/export/files/a.bin")))
                .isEqualTo(FILE_CRC);
    }

    private List<String> listRequestedKeys(String operation) throws IOException {
        return readRequestLog(operation).stream()
                .map(request -> request.get("key").getAsString())
                .toList();
    }

    @Test
    void commitReadsAListOnceAndListsNoSegment() throws Exception {
        var commit = new OutputCommit("s3://data/second", 2, writeOutputs());
        var files = new AttemptFiles(store);
        denyReads();

        assertThat(new PartVerifier(files, commit, Map.of(PART, ATTEMPTS_URI)).findDamagedParts())
                .isEmpty();
        var publisher = new OutputPublisher(files);
        publisher.stageOutput(commit);
        assertThat(publisher.verifyPendingParts(commit, "")).isTrue();
        publisher.publishOutput(commit);

        assertThat(listRequestedKeys("GET_OBJECT"))
                .filteredOn(key -> key.endsWith(FileLists.SUFFIX))
                .hasSize(1);
        assertThat(listRequestedKeys("LIST_OBJECTS"))
                .filteredOn(prefix -> prefix.contains("_parts"))
                .containsOnly("second/_parts/0000000000000002/files/0");
    }

    @Test
    void findsAFileThatIsReplacedAfterItsEarlyCopy() throws Exception {
        var commit = new OutputCommit("s3://data/second", 2, writeOutputs());
        String attemptsUri = OutputLayout.getAttemptsUri(commit.outputUri(), 2);
        var files = new AttemptFiles(store);
        denyReads();
        files.copyPartsEarly(
                Map.of(
                        OutputManifest.createManifest(commit, attemptsUri).files().getFirst(),
                        ATTEMPTS_URI),
                attemptsUri,
                () -> false);
        store.deletePrefix(ATTEMPTS_URI);
        Map<PartId, String> sourceUris = Map.of(PART, ATTEMPTS_URI);
        assertThat(new PartVerifier(files, commit, sourceUris).findDamagedParts()).isEmpty();

        faults.clearRules();
        damageObject(FileLists.getFileUri(attemptsUri, "files", 7, "a.bin"));

        assertThat(new PartVerifier(files, commit, sourceUris).findDamagedParts())
                .containsExactly(PART);
    }

    @Test
    void publishesNoFileWhoseListIsDeletedAfterItWasRead() throws IOException {
        var commit = new OutputCommit(OUTPUT_URI, 1, writeOutputs());
        var publisher = new OutputPublisher(store);
        publisher.stageOutput(commit);
        store.deleteObject(
                OutputLayout.getAttemptUri(OUTPUT_URI, 1, "files", FileLists.SUFFIX, 0, 7));

        assertThatThrownBy(() -> publisher.verifyPendingParts(commit, ""))
                .isInstanceOf(ObjectChangedException.class);
    }

    /** Returns an output with {@code a.bin} and its small index, in the attempts of job 1. */
    private List<OutputCommit.Output> writeIndexedFile(String outputUri) throws IOException {
        String attemptsUri = OutputLayout.getAttemptsUri(outputUri, 1);
        StringBuilder lines = new StringBuilder();
        for (var file : new TreeMap<>(Map.of("a.bin", SEGMENT, "a.bin.idx", TRAILER)).entrySet()) {
            byte[] content = file.getValue();
            store.putBytes(FileLists.getFileUri(attemptsUri, "files", 7, file.getKey()), content);
            lines.append(
                            FileLists.formatLine(
                                    file.getKey(), content.length, Crc32c.computeCrc(content)))
                    .append('\n');
        }
        byte[] list = lines.toString().getBytes(UTF_8);
        store.putBytes(
                OutputLayout.getAttemptUri(outputUri, 1, "files", FileLists.SUFFIX, 0, 7), list);
        var part = new OutputCommit.Part(7, list.length, Hashing.xxh3_64().hashBytesToLong(list));
        return List.of(new OutputCommit.Output("files", FileLists.SUFFIX, List.of(part)));
    }

    @Test
    void copiesAnIndexAfterItsFile() throws Exception {
        PartVerifier verifier = createReuseVerifier(writeIndexedFile(OUTPUT_URI));
        faults.addRule(createRule("PUT", "second/.*a\\.bin$", Action.HOLD_AFTER));
        Future<List<PartId>> damagedParts = startTask(verifier::findDamagedParts);
        faults.awaitHeldRequest(StoreFixtures.TIMEOUT);

        assertThat(store.listObjects("s3://data/second/"))
                .noneMatch(object -> object.uri().endsWith(".idx"));
        faults.releaseAllRequests();
        assertThat(damagedParts.get()).isEmpty();
    }

    @Test
    void findsASmallReusedFileThatIsDamagedBehindItsEtag() throws IOException {
        List<OutputCommit.Output> outputs = writeIndexedFile(OUTPUT_URI);
        Path index =
                directory.resolve("store").resolve((FILE_URI + ".idx").substring("s3://".length()));
        FileTime time = Files.getLastModifiedTime(index);
        Files.setLastModifiedTime(Files.write(index, new byte[TRAILER.length]), time);

        assertThat(createReuseVerifier(outputs).findDamagedParts()).containsExactly(PART);
    }

    private PartVerifier createVerifierWithRefusalTimeout(OutputCommit commit, Duration timeout) {
        return new PartVerifier(
                new AttemptFiles(store, new FileTransfers.Local(store), timeout),
                commit,
                Map.of(PART, ATTEMPTS_URI));
    }

    @ParameterizedTest
    @CsvSource({"a\\.bin$, DENY", "idx$, DENY", "list$, DENY", "a\\.bin$, INTERNAL_ERROR"})
    void findsAReusedFileLostOnlyAfterItsRefusalTimeout(String suffixPattern, Action action)
            throws Exception {
        var commit = new OutputCommit("s3://data/second", 2, writeIndexedFile(OUTPUT_URI));
        faults.addRule(
                createRule("*", "out/.*" + suffixPattern, action).withCount(Integer.MAX_VALUE));

        assertThatThrownBy(
                        createVerifierWithRefusalTimeout(commit, Duration.ofHours(1))
                                ::findDamagedParts)
                .isInstanceOf(
                        action == Action.DENY
                                ? StoreAccessDeniedException.class
                                : StoreUnavailableException.class);
        assertThat(createVerifierWithRefusalTimeout(commit, Duration.ZERO).findDamagedParts())
                .containsExactly(PART);
    }

    @Test
    void findsNoReusedFileLostIfItsDestinationIsRefused() throws Exception {
        var commit = new OutputCommit("s3://data/second", 2, writeIndexedFile(OUTPUT_URI));
        faults.addRule(createRule("PUT", "second/", Action.DENY).withCount(Integer.MAX_VALUE));

        assertThatThrownBy(
                        createVerifierWithRefusalTimeout(commit, Duration.ZERO)::findDamagedParts)
                .isInstanceOf(StoreAccessDeniedException.class);
    }

    @Test
    void requestsChecksumsOfCopiesAgainAfterOneRefusal() throws Exception {
        store.putBytes("s3://data/small", TRAILER);
        ObjectInfo source = store.headObject("s3://data/small");
        String digest = HexFormat.of().toHexDigits(Crc32c.computeCrc(TRAILER));
        faults.addRule(createRule("*", "copy-0$", Action.INVALID_REQUEST));
        List<Boolean> areVerified = new ArrayList<>();

        for (int index = 0; index < 20; index++) {
            areVerified.add(
                    store.copyObject(source, "s3://data/copy-" + index)
                            .findVerifiedVersion(digest)
                            .isPresent());
        }

        assertThat(areVerified).startsWith(false).endsWith(true);
    }

    @Test
    void readsNoCopyFromAnotherStore() throws Exception {
        String sourceUri = StorageUris.formatFileUri(directory.resolve("local"));
        var commit = new OutputCommit("s3://data/second", 2, writeIndexedFile(sourceUri));
        Map<PartId, String> sourceUris = Map.of(PART, OutputLayout.getAttemptsUri(sourceUri, 1));

        assertThat(new PartVerifier(new AttemptFiles(store), commit, sourceUris).findDamagedParts())
                .isEmpty();
        assertThat(listRequestedKeys("GET_OBJECT")).isEmpty();
    }

    @Test
    void readsASegmentWhoseChecksumTheStoreDoesNotConfirm() throws IOException {
        damageObject(SEGMENT_URI);

        assertThatThrownBy(this::assembleFile).hasMessageContaining("is corrupt");
        assertThat(store.findObject(FILE_URI)).isEmpty();
    }

    @Test
    void copiesOnlyTheVersionOfASegmentThatItHasVerified() throws Exception {
        faults.addRule(createRule("HEAD", "segment", Action.HOLD_AFTER));
        Future<Long> assembly = startTask(this::assembleFile);
        faults.awaitHeldRequest(StoreFixtures.TIMEOUT);
        store.putBytes(SEGMENT_URI, new byte[SEGMENT.length]);
        faults.releaseAllRequests();

        assertThatThrownBy(assembly::get).hasMessageContaining("is corrupt");
    }

    @Test
    void acceptsASegmentThatIsReplacedByEqualBytes() throws Exception {
        faults.addRule(createRule("HEAD", "segment", Action.HOLD_AFTER));
        Future<Long> assembly = startTask(this::assembleFile);
        faults.awaitHeldRequest(StoreFixtures.TIMEOUT);
        uploadSegment();
        faults.releaseAllRequests();

        assertThat(assembly.get()).isNotEqualTo(VersionDigests.NONE);
        assertThat(Crc32c.computeCrc(store.readBytes(FILE_URI))).isEqualTo(FILE_CRC);
    }

    @Test
    void reusesAPartWithoutReadingItAndSoDoesTheNextLeader() throws Exception {
        List<OutputCommit.Output> outputs = writeOutputs();
        denyReads();

        PartVerifier verifier = createReuseVerifier(outputs);
        assertThat(verifier.findDamagedParts()).isEmpty();

        OutputCommit.Part part = outputs.getFirst().parts().getFirst();
        var copy =
                new OutputCommit.Part(
                        7, part.length(), part.digest(), verifier.getVersionDigest(PART));
        var output = new OutputCommit.Output("files", FileLists.SUFFIX, List.of(copy));
        new OutputPublisher(store)
                .verifyPendingParts(new OutputCommit("s3://data/second", 2, List.of(output)), "");
    }

    @Test
    void readsOnlyTheOwnPartWhoseChecksumTheStoreHasNotConfirmed() throws Exception {
        List<OutputCommit.Output> outputs = writeOutputs();
        OutputCommit.Part part = outputs.getFirst().parts().getFirst();
        var unverifiedPart = new OutputCommit.Part(7, part.length(), part.digest());
        denyReads();

        assertThat(findDamagedOwnParts(outputs.getFirst())).isEmpty();
        faults.clearRules();
        damageObjectBehindEtag(FILE_URI);
        assertThat(
                        findDamagedOwnParts(
                                new OutputCommit.Output(
                                        "files", FileLists.SUFFIX, List.of(unverifiedPart))))
                .containsExactly(PART);
    }

    private List<PartId> findDamagedOwnParts(OutputCommit.Output output) throws IOException {
        return new PartVerifier(
                        new AttemptFiles(store),
                        new OutputCommit(OUTPUT_URI, 1, List.of(output)),
                        Map.of())
                .findDamagedParts();
    }

    @Test
    void findsAReusedFileThatIsDamagedBehindItsEtag() throws IOException {
        List<OutputCommit.Output> outputs = writeOutputs();
        damageObjectBehindEtag(FILE_URI);

        assertThat(createReuseVerifier(outputs).findDamagedParts()).containsExactly(PART);
        // The next leader finds the damaged copy.
        assertThat(createReuseVerifier(outputs).findDamagedParts()).containsExactly(PART);
    }

    @Test
    void exportsAFileInANewUploadAfterTheFirstHasEnded() throws Exception {
        var exporter = new OutputExporter(store, OUTPUT_URI, publishOutput(), "s3://data/export");
        faults.addRule(createRule("PUT", "export/files/a\\.bin$", Action.HOLD_AFTER));
        Future<OutputExporter.Progress> export = startTask(exporter::exportFiles);
        faults.awaitHeldRequest(StoreFixtures.TIMEOUT);
        store.abortUploads("s3://data/export");
        faults.releaseAllRequests();

        assertThat(export.get().copiedFileCount()).isEqualTo(1);
        assertThat(Crc32c.computeCrc(store.readBytes("s3://data/export/files/a.bin")))
                .isEqualTo(FILE_CRC);
    }

    @Test
    void exportsNoFileThatIsDamagedBehindItsEtag() throws IOException {
        OutputManifest manifest = publishOutput();
        damageObjectBehindEtag(FILE_URI);

        assertThatThrownBy(
                        new OutputExporter(store, OUTPUT_URI, manifest, "s3://data/export")
                                ::exportFiles)
                .hasMessageContaining("is damaged");
        assertThat(store.findObject("s3://data/export/_SUCCESS")).isEmpty();
    }

    @Test
    void findsAReusedFileThatHasChangedSinceItsUpload() throws IOException {
        List<OutputCommit.Output> outputs = writeOutputs();
        damageObject(FILE_URI);

        assertThat(createReuseVerifier(outputs).findDamagedParts()).containsExactly(PART);
    }

    @Test
    void exportsNoFileThatHasChangedSinceItsCommit() throws IOException {
        OutputManifest manifest = publishOutput();
        damageObject(FILE_URI);

        assertThatThrownBy(
                        new OutputExporter(store, OUTPUT_URI, manifest, "s3://data/export")
                                ::exportFiles)
                .hasMessageContaining("is damaged");
    }
}
