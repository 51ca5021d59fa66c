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
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectWriter;
import io.spotline.storage.object.VersionDigests;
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
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
                store,
                new OutputCommit("s3://data/second", 2, outputs),
                Map.of(PART, ATTEMPTS_URI),
                ConcurrentHashMap.newKeySet());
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
                .verifyPendingParts(
                        new OutputCommit("s3://data/second", 2, List.of(output)),
                        "",
                        ConcurrentHashMap.newKeySet());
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
                        store,
                        new OutputCommit(OUTPUT_URI, 1, List.of(output)),
                        Map.of(),
                        ConcurrentHashMap.newKeySet())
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
