package io.spotline.testbed.store;

import static io.spotline.testbed.store.StoreFixtures.formatPart;
import static io.spotline.testbed.store.StoreFixtures.generateBytes;
import static io.spotline.testbed.store.StoreFixtures.runConcurrently;
import static io.spotline.testbed.store.StoreFixtures.writeAttempts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.storage.input.Globs;
import io.spotline.storage.manifest.FailedBranch;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.object.WriteGuard;
import io.spotline.storage.output.AttemptFiles;
import io.spotline.storage.output.DirectoryUploader;
import io.spotline.storage.output.OutputConflictException;
import io.spotline.storage.output.OutputPublisher;
import io.spotline.storage.output.OutputReader;
import io.spotline.storage.output.PartVerifier;
import io.spotline.storage.output.PartVerifier.PartId;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every store must do. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
abstract class ObjectStoreContract implements ExportContract {
    static final long PART_BYTES = 5 << 20;

    record Backend(ObjectStore store, String rootUri, AutoCloseable server) {}

    private interface Step {
        void runStep() throws IOException;
    }

    Backend backend;
    ObjectStore store;
    String base;
    Path localDirectory;

    abstract Backend startBackend(Path directory) throws Exception;

    @Override
    public ObjectStore getStore() {
        return store;
    }

    @Override
    public String getBaseUri() {
        return base;
    }

    @BeforeAll
    void startStore(@TempDir Path directory) throws Exception {
        backend = startBackend(directory);
        store = backend.store();
    }

    @AfterAll
    void stopStore() throws Exception {
        if (backend != null) {
            store.close();
            backend.server().close();
        }
    }

    @BeforeEach
    void selectPrefix(@TempDir Path directory) {
        base = backend.rootUri() + "/" + UUID.randomUUID() + "/";
        localDirectory = directory;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 700_001, 5 << 20, (10 << 20) + 1})
    void readsBackAFile(int length) throws IOException {
        byte[] content = generateBytes(length);
        store.putFile(base + "file", Files.write(localDirectory.resolve("file"), content));
        assertThat(Arrays.mismatch(store.readBytes(base + "file"), content)).isEqualTo(-1);
        ObjectInfo object = store.headObject(base + "file");
        assertThat(store.listObjects(base)).containsExactly(object);
        try (InputStream input = store.openRange(object, length / 3, length / 2)) {
            assertThat(input.readAllBytes())
                    .isEqualTo(Arrays.copyOfRange(content, length / 3, length / 2));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"a b", "a+b", "100%", "a%20b", "a?b#c", "a&b=c;d", "<a>'\"", "a*[b]{c}~"})
    void treatsSpecialCharactersLiterally(String name) throws IOException {
        String uri = base + name + "/" + name;
        store.putBytes(uri, name.getBytes(UTF_8));
        store.putBytes(uri + "2", new byte[0]);
        assertThat(store.readBytes(uri)).asString(UTF_8).isEqualTo(name);
        assertThat(store.listAllPages(base, false).directoryUris())
                .containsExactly(base + name + "/");
        assertThat(Globs.expandGlob(store, StorageUris.escapeGlob(uri) + "*"))
                .extracting(ObjectInfo::uri)
                .containsExactly(uri, uri + "2");
        store.deletePrefix(base + name);
        assertThat(store.listObjects(base)).isEmpty();
    }

    @Test
    void closesAStreamOnAnInterruptedThread() throws IOException {
        store.putBytes(base + "large", new byte[4 << 20]);
        InputStream input = store.openObject(store.headObject(base + "large"), 0);
        assertThat(input.read()).isZero();

        Thread.currentThread().interrupt();
        try {
            input.close();
        } finally {
            assertThat(Thread.interrupted()).isTrue();
        }
    }

    @Test
    void reportsAnAbsentObject() throws IOException {
        putObjects("directory/file");
        for (String name : List.of("absent", "directory", "directory/file/child")) {
            assertThat(store.findObject(base + name)).isEmpty();
        }
        assertThatThrownBy(() -> store.readBytes(base + "absent"))
                .isInstanceOf(ObjectNotFoundException.class)
                .hasMessageContaining(base + "absent");
        store.deleteObject(base + "absent");
    }

    @Test
    void readsTheModificationTime() throws IOException {
        Instant startTime = Instant.now();
        store.putBytes(base + "timed", new byte[1]);

        assertThat(store.readModificationTime(base + "timed"))
                .isBetween(startTime.minusSeconds(2), Instant.now());
    }

    @Test
    void refusesToReadAChangedOrDeletedObject() throws IOException {
        store.putBytes(base + "input", new byte[] {1});
        ObjectInfo pinned = store.headObject(base + "input");
        store.putBytes(base + "input", new byte[] {2});
        assertThatThrownBy(() -> readPinned(pinned))
                .isInstanceOf(ObjectChangedException.class)
                .hasMessageContaining(pinned.uri());
        store.deleteVersion(pinned);
        store.deleteVersion(store.headObject(pinned.uri()));
        assertThat(store.findObject(pinned.uri())).isEmpty();
        assertThatThrownBy(() -> readPinned(pinned)).isInstanceOf(ObjectChangedException.class);
    }

    @Test
    void listsAndDeletesMoreThanOnePage() throws Exception {
        List<String> uris =
                IntStream.range(0, 1_050).mapToObj(index -> base + "1/" + index).sorted().toList();
        runConcurrently(
                10,
                threadIndex -> {
                    for (int index = threadIndex; index < uris.size(); index += 10) {
                        store.putBytes(uris.get(index), new byte[0]);
                    }
                    return true;
                });
        assertThat(store.listObjects(base)).extracting(ObjectInfo::uri).isEqualTo(uris);
        putObjects("10/kept");
        store.deletePrefix(base + "1");
        assertThat(store.listObjects(base))
                .extracting(ObjectInfo::uri)
                .containsExactly(base + "10/kept");
    }

    @Test
    void conditionalPutHasOneWinner() throws Exception {
        for (int round = 0; round < 20; round++) {
            String uri = base + round;
            List<Boolean> results =
                    runConcurrently(8, index -> store.putIfAbsent(uri, new byte[] {(byte) index}));
            assertThat(results).containsOnlyOnce(true);
            byte[] expected = {(byte) results.indexOf(true)};
            assertThat(store.readBytes(uri)).isEqualTo(expected);
            assertThat(store.putIfAbsent(uri, expected)).isTrue();
        }
    }

    @Test
    void expandsGlobsInNameOrder() throws IOException {
        putObjects(
                "a.gz",
                "a/1.gz",
                "a/2.txt",
                "a/_SUCCESS",
                "a/.hidden",
                "a/x/3.gz",
                "a/_tmp/4.gz",
                "b/1.gz");
        assertThat(expandGlob("*.gz")).containsExactly("a.gz");
        assertThat(expandGlob("b")).containsExactly("b/1.gz");
        assertThat(expandGlob("b/")).containsExactly("b/1.gz");
        assertThat(expandGlob("?/1.gz")).containsExactly("a/1.gz", "b/1.gz");
        assertThat(expandGlob("**/*.gz")).containsExactly("a.gz", "a/1.gz", "a/x/3.gz", "b/1.gz");
        assertThat(expandGlob("a/**")).containsExactly("a/1.gz", "a/2.txt", "a/x/3.gz");
        assertThat(expandGlob("{b,a,{a,b}}/[0-1].*")).containsExactly("a/1.gz", "b/1.gz");
        assertThat(expandGlob("a/[!1].*")).containsExactly("a/2.txt");
        assertThat(expandGlob("a/_S*")).containsExactly("a/_SUCCESS");
        assertThat(expandGlob("absent/*")).isEmpty();
        for (String glob : List.of("a/{1", "a/[1", "a/[9-0]")) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> expandGlob(glob))
                    .withMessageContaining(glob);
        }
    }

    @Test
    void refusesGlobThatWouldSkipDataFile() throws IOException {
        putObjects("a/1", "a/day=1/2", "b/1", "b/_old/2");
        for (String glob : List.of("a", "a/", "[a]", "**/a")) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> expandGlob(glob))
                    .withMessageContaining("a/day=1/2, which is in a subdirectory");
        }
        assertThatIllegalArgumentException()
                .isThrownBy(() -> expandGlob("b/**"))
                .withMessageContaining("b/_old/2, because");
        assertThat(expandGlob("{a,a/day=1}")).containsExactly("a/1", "a/day=1/2");
        assertThat(expandGlob("**/day=1")).containsExactly("a/day=1/2");
        assertThat(expandGlob("b/{*,_old}")).containsExactly("b/1", "b/_old/2");
        assertThat(expandGlob("b/[!_]*")).containsExactly("b/1");
    }

    @Test
    void findsTheUploadTimeOfAMatch() throws IOException {
        assumeTrue(StorageUris.isS3Uri(base), "a local file has no upload time");
        putObjects("a");

        for (String glob : List.of("a", "a*")) {
            assertThat(Globs.expandGlob(store, base + glob).getFirst().uploadMillis() / 1000)
                    .isEqualTo(store.readModificationTime(base + "a").getEpochSecond());
        }
    }

    @Test
    void refusesAbsentAlternative() throws IOException {
        putObjects("a.txt", "a/1.txt");
        for (String glob : List.of("{a,b}.txt", "{a,b}/*.txt", "{a,b}*.txt")) {
            assertThatThrownBy(() -> expandGlob(glob))
                    .isInstanceOf(ObjectNotFoundException.class)
                    .hasMessageContaining(base + "b");
        }
        assertThat(expandGlob("*.{txt,tsv}")).containsExactly("a.txt");
    }

    @Test
    void readsPartitionDirectoriesButNoMarkerOrTemporaryFile() throws IOException {
        putObjects(
                "_batch=1/0",
                "batch=2/0",
                "batch=2/1.tmp",
                "batch=2/0~",
                "batch=2/2._COPYING_",
                "batch=2/_SUCCESS",
                "batch=2/_temporary/0/3",
                "batch=2_$folder$");
        store.putBytes(base + "_READY", new byte[0]);
        assertThat(expandGlob("**")).containsExactly("_batch=1/0", "batch=2/0");
        assertThat(expandGlob("*")).containsExactly("_batch=1/0", "batch=2/0");
        assertThat(expandGlob("*/*.tmp")).containsExactly("batch=2/1.tmp");
    }

    @Test
    void skipsNoDirectoryForTheNameOfAMarkerOrTemporaryFile() throws IOException {
        putObjects("a/type=.tmp/1", "a/type=~/1", "b/1", "b/run.partial/2", "c/1", "c/_logs/2");
        putObjects("d/type=x/1", "d/type=x~/1");

        assertThat(expandGlob("a/**")).containsExactly("a/type=.tmp/1", "a/type=~/1");
        assertThatThrownBy(() -> expandGlob("d/**")).hasMessageContaining("d/type=x~/1, because");
        assertThat(expandGlob("a/*/1")).hasSize(2);
        assertThatThrownBy(() -> expandGlob("b/**"))
                .hasMessageContaining("b/run.partial/2, because");
        assertThatThrownBy(() -> expandGlob("c/**")).hasMessageContaining("c/_logs/2, because");
        assertThat(expandGlob("b/*.partial/*")).containsExactly("b/run.partial/2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"_delta_log", "_spark_metadata", ".hoodie"})
    void refusesTheFilesOfATableWithATransactionLog(String logName) throws IOException {
        putObjects("t/day=1/0.parquet", "t/" + logName + "/0.json", "u/0.parquet");

        for (String glob : List.of("t/**", "**/*.parquet", "t/*/*.parquet", "t/day=1")) {
            assertThatIllegalArgumentException()
                    .as(glob)
                    .isThrownBy(() -> expandGlob(glob))
                    .withMessageContaining(logName);
        }
        assertThat(expandGlob("t/day=1/0.parquet")).hasSize(1);
        assertThat(expandGlob("u/*.parquet")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"_delta_log/0.json", "metadata/v1.metadata.json"})
    void findsTheLogOfALaterTableInListedAndUnlistedDirectories(String logPath) throws IOException {
        putObjects("run=1/part-0.parquet", "run=2/part-0.parquet", "run=2/" + logPath);

        for (String glob : List.of("*/*.parquet", "run=*/part-*.parquet", "**/*.parquet")) {
            assertThatIllegalArgumentException()
                    .as(glob)
                    .isThrownBy(() -> expandGlob(glob))
                    .withMessageContaining("run=2/");
        }
        assertThat(expandGlob("run=1/*.parquet")).hasSize(1);
    }

    @Test
    void refusesAPatternThatIsAlsoTheNameOfAFile() throws IOException {
        putObjects("a/S[1].fq", "a/S1.fq", "a/S{1}.fq", "a/S2.fq", "r[1]/x", "r1/x", "r{1}/x");

        for (String glob :
                List.of(
                        "a/S[1].fq",
                        "a/S[1].*",
                        "*/S[1].fq",
                        "**/S[1].fq",
                        "r[1]/x",
                        "r[1]",
                        "**/r[1]",
                        "a/S{1}.fq",
                        "r{1}/*")) {
            assertThatIllegalArgumentException()
                    .as(glob)
                    .isThrownBy(() -> expandGlob(glob))
                    .withMessageContaining("for the character");
        }
        assertThat(expandGlob("a/S\\[1].fq")).containsExactly("a/S[1].fq");
        assertThat(expandGlob("a/S\\{1}.fq")).containsExactly("a/S{1}.fq");
        assertThat(expandGlob("a/S[12].fq")).containsExactly("a/S1.fq", "a/S2.fq");
    }

    @Test
    void findsOutputInWhichAnotherJobHasWritten() throws IOException {
        finishJob(store, writeAttempts(store, base + "runs/monday", 1));
        finishJob(store, writeAttempts(store, base + "runs/tuesday", 2));
        finishJob(store, writeAttempts(store, base + "runs/monday/counts-2", 3));
        assertThat(expandGlob("runs/*/counts")).hasSize(6);
        assertThat(expandGlob("runs/*/counts/part-*")).hasSize(6);
        assertThat(expandGlob("runs/**/part-*")).hasSize(9);
    }

    @Test
    void uploadsADirectory() throws IOException {
        Files.writeString(Files.createDirectory(localDirectory.resolve("x y")).resolve("1"), "one");
        Files.writeString(localDirectory.resolve("2"), "two");
        DirectoryUploader.uploadDirectory(store, localDirectory, base + "in", _ -> {});
        assertThat(expandGlob("**")).containsExactly("in/2", "in/x y/1");
        assertThat(store.readBytes(base + "in/x y/1")).asString(UTF_8).isEqualTo("one");
    }

    @Test
    void publishesOnlyTheListedAttempts() throws IOException {
        var publisher = new OutputPublisher(store);
        OutputCommit commit = writeAttempts(store, base + "out", 1);
        assertThat(publisher.isOutputPresent(base + "out")).isFalse();
        assertThat(expandGlob("**")).isEmpty();
        finishJob(store, commit);
        finishJob(store, commit);
        assertThat(publisher.isOutputPresent(base + "out")).isTrue();
        assertThat(store.listObjects(base)).hasSize(4);
        assertOutput(base + "out", 1);
        for (String glob : List.of("out/counts/part-*", "out/counts", "out/*", "*/*/*.tsv", "**")) {
            List<ObjectInfo> parts = Globs.expandGlob(store, base + glob);
            assertThat(parts)
                    .as(glob)
                    .extracting(part -> StorageUris.getFileName(part.uri()))
                    .containsExactly("part-00000.tsv", "part-00001.tsv", "part-00002.tsv");
            assertThat(readPinned(parts.get(2))).asString(UTF_8).isEqualTo(formatPart(1, 2));
        }
        assertThat(expandGlob("out/counts/part-00001.tsv")).hasSize(1);
    }

    @Test
    void ignoresTheAttemptsOfANestedOutputUntilItIsPublished() throws IOException {
        assumeTrue(StorageUris.isS3Uri(base), "a rename requires an empty directory");
        var publisher = new OutputPublisher(store);
        OutputCommit nestedCommit = writeAttempts(store, base + "out/counts", 1);
        assertThat(publisher.holdsOutput(writeAttempts(store, base + "out", 2))).isFalse();

        finishJob(store, nestedCommit);

        assertThat(publisher.isOutputPresent(base + "out")).isTrue();
    }

    @Test
    void refusesToPublishAnAbsentOrTruncatedPart() throws IOException {
        var publisher = new OutputPublisher(store);
        OutputCommit commit = writeAttempts(store, base + "out", 1);
        String partUri = OutputLayout.getAttemptUri(base + "out", 1, "counts", ".tsv", 1, 8);
        store.putBytes(partUri, new byte[2]);
        assertThatThrownBy(() -> publisher.publishOutput(commit))
                .isInstanceOf(ObjectChangedException.class);
        store.deleteObject(partUri);
        assertThatThrownBy(() -> publisher.publishOutput(commit))
                .isInstanceOf(ObjectNotFoundException.class)
                .hasMessageContaining(partUri);
        publisher.deleteUnpublishedAttempts(base + "out", 1);
        assertThat(store.listObjects(base)).isEmpty();
    }

    @Test
    void downloadsNothingOfACorruptOutput() throws IOException {
        finishJob(store, writeAttempts(store, base + "out", 1));
        ObjectInfo part = Globs.expandGlob(store, base + "out/counts").getLast();
        store.putBytes(part.uri(), new byte[(int) part.length()]);
        assertThatThrownBy(
                        () ->
                                new OutputReader(store)
                                        .downloadOutput(
                                                base + "out", localDirectory.resolve("copy")))
                .hasMessageContaining(part.uri() + " is corrupt");
        assertThat(localDirectory).isEmptyDirectory();
    }

    @Test
    void refusesANewerOrEscapingManifest() throws IOException {
        finishJob(store, writeAttempts(store, base + "out", 1));
        String uri = OutputLayout.getManifestUri(base + "out");
        String manifest = new String(store.readBytes(uri), UTF_8);
        var reader = new OutputReader(store);
        store.putBytes(uri, manifest.replace("\"version\": 1", "\"version\": 3").getBytes(UTF_8));
        assertThatThrownBy(() -> reader.readManifest(base + "out"))
                .hasMessageContaining("version=3");
        store.putBytes(uri, manifest.replace("\"path\": \"", "\"path\": \"../").getBytes(UTF_8));
        assertThatThrownBy(() -> reader.readManifest(base + "out"))
                .hasMessageContaining("is not inside the output");
    }

    @Test
    void leadersOfTwoJobsRaceForOneOutput() throws Exception {
        for (int round = 0; round < 15; round++) {
            String outputUri = base + round;
            List<OutputCommit> commits =
                    List.of(writeAttempts(store, outputUri, 0), writeAttempts(store, outputUri, 1));
            List<Boolean> results =
                    runConcurrently(
                            6,
                            index -> {
                                try {
                                    finishJob(store, commits.get(index % 2));
                                    return true;
                                } catch (OutputConflictException _) {
                                    return false;
                                }
                            });
            int winnerId = results.indexOf(true);
            assertThat(results)
                    .isEqualTo(
                            IntStream.range(0, 6)
                                    .mapToObj(index -> index % 2 == winnerId)
                                    .toList());
            new OutputPublisher(store).deleteUnpublishedAttempts(outputUri, 1 - winnerId);
            assertOutput(outputUri, winnerId);
        }
        assertThat(store.listObjects(base)).hasSize(15 * 4);
    }

    /** What happens during the pause: the new leader publishes; a user deletes; job 2 publishes. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void formerLeaderPausedBeforeAnyCallDamagesNothing(int eventCount) throws IOException {
        for (int callIndex = 0; ; callIndex++) {
            String outputUri = base + callIndex;
            OutputCommit commit = addListedOutput(writeAttempts(store, outputUri, 1));
            AtomicInteger remainingCallCount = new AtomicInteger(callIndex);
            ObjectStore pausingStore =
                    createPausingStore(
                            remainingCallCount,
                            () -> {
                                finishJob(store, commit);
                                if (eventCount >= 2) {
                                    store.deletePrefix(outputUri);
                                }
                                if (eventCount == 3) {
                                    finishJob(store, writeAttempts(store, outputUri, 2));
                                }
                            });
            try {
                finishJob(pausingStore, commit);
            } catch (OutputConflictException | ObjectNotFoundException | ObjectChangedException e) {
                assertThat(eventCount).as("%s", e).isGreaterThan(1);
            }
            if (remainingCallCount.get() >= 0) {
                assertThat(callIndex).isGreaterThan(1);
                return;
            }
            if (eventCount == 2) {
                assertThat(store.listObjects(outputUri + "/")).isEmpty();
            } else {
                assertOutput(outputUri, eventCount == 1 ? 1 : 2);
            }
        }
    }

    /** A former leader's PUT arrives after a user has deleted the output, and that leader dies. */
    @Test
    void orphanedManifestBlocksNoLaterJob() throws IOException {
        assumeTrue(StorageUris.isS3Uri(base), "a stale rename finds no source directory");
        var publisher = new OutputPublisher(store);
        String outputUri = base + "out";
        String manifestUri = OutputLayout.getManifestUri(outputUri);
        finishJob(store, writeAttempts(store, outputUri, 1));
        byte[] staleManifest = store.readBytes(manifestUri);
        store.deleteObject(Globs.expandGlob(store, outputUri + "/counts").getFirst().uri());
        assertThat(publisher.isOutputPresent(outputUri)).as("partly deleted").isTrue();
        store.deletePrefix(outputUri);

        store.putBytes(manifestUri, staleManifest);
        assertThat(publisher.isOutputPresent(outputUri)).isFalse();

        OutputCommit laterCommit = writeAttempts(store, outputUri, 2);
        store.putBytes(manifestUri, staleManifest);
        finishJob(store, laterCommit);
        assertOutput(outputUri, 2);
    }

    /** A user moves the output in key order, or with the manifest last, during a cleanup. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void cleanupSparesAnOutputThatIsBeingMoved(boolean isManifestFirst) throws IOException {
        assumeTrue(StorageUris.isS3Uri(base), "a directory output is outside the attempts");
        OutputCommit commit = writeAttempts(store, base + "out", 1);
        finishJob(store, commit);
        List<String> partUris =
                Globs.expandGlob(store, base + "out/counts").stream().map(ObjectInfo::uri).toList();
        store.deleteObjects(
                isManifestFirst ? List.of(OutputLayout.getManifestUri(base + "out")) : partUris);
        List<ObjectInfo> expectedObjects = store.listObjects(base);

        new OutputPublisher(store).deleteUncommittedAttempts(commit);

        assertThat(store.listObjects(base)).isNotEmpty().isEqualTo(expectedObjects);
    }

    @Test
    void cleanupSparesAUsersIndexBesideAPart() throws IOException {
        OutputCommit commit = writeAttempts(store, base + "out", 1);
        finishJob(store, commit);
        String indexUri = Globs.expandGlob(store, base + "out/counts").getFirst().uri() + ".tbi";
        store.putBytes(indexUri, new byte[1]);

        new OutputPublisher(store).deleteUncommittedAttempts(commit);

        assertThat(store.findObject(indexUri)).isPresent();
    }

    @Test
    void cleanupDeletesAnOutputThatOnlyAFailedBranchHasWritten() throws IOException {
        OutputCommit commit = writeAttempts(store, base + "out", 1);
        finishJob(store, commit);
        String uri =
                OutputLayout.getAttemptsUri(commit.outputUri(), commit.jobId())
                        + "/somatic/0000000000000007/tumor.txt";
        store.putBytes(uri, new byte[1]);

        new OutputPublisher(store)
                .deleteUncommittedAttempts(
                        new OutputCommit(
                                commit.outputUri(),
                                commit.jobId(),
                                commit.outputs(),
                                List.of(new FailedBranch("tumor", "call", "damaged")),
                                null));

        assertThat(store.findObject(uri)).isEmpty();
        assertThat(Globs.expandGlob(store, base + "out/counts")).isNotEmpty();
    }

    /** After the restore of a backup, a job runs again and decides on other attempts. */
    @Test
    void repeatedJobKeepsItsFirstOutput() throws IOException {
        String outputUri = base + "out";
        finishJob(store, writeAttempts(store, outputUri, 1));
        store.putBytes(
                OutputLayout.getAttemptUri(outputUri, 1, "counts", ".tsv", 0, 50), new byte[1]);
        var parts = List.of(OutputCommit.Part.describeContent(50, new byte[1]));
        var secondCommit =
                new OutputCommit(
                        outputUri, 1, List.of(new OutputCommit.Output("counts", ".tsv", parts)));

        new OutputPublisher(store).deleteUncommittedAttempts(secondCommit);
        assertOutput(outputUri, 1);
        finishJob(store, secondCommit);
        assertOutput(outputUri, 1);
    }

    @Test
    void orphanedManifestIsAnIncompleteOutputOfItsOwnJob() throws IOException {
        assumeTrue(StorageUris.isS3Uri(base), "a directory output is outside the attempts");
        String outputUri = base + "out";
        OutputCommit commit = writeAttempts(store, outputUri, 1);
        OutputPublisher publisher = new OutputPublisher(store);
        assertThat(publisher.holdsEarlierOutput(commit)).isFalse();
        finishJob(store, commit);
        store.deletePrefix(OutputLayout.getAttemptsUri(outputUri, 1));

        assertThat(publisher.holdsEarlierOutput(commit)).isTrue();
        assertThat(publisher.holdsIntactOutput(outputUri, 1)).isFalse();
        assertThat(publisher.holdsEarlierOutput(writeAttempts(store, outputUri, 2))).isFalse();
    }

    @Test
    void cleanupOfARepeatedJobDeletesOnlyItsNewAttempts() throws IOException {
        assumeTrue(StorageUris.isS3Uri(base), "a directory output is outside the attempts");
        String outputUri = base + "out";
        finishJob(store, writeAttempts(store, outputUri, 1));
        String partUri =
                StorageUris.joinUri(
                        outputUri,
                        OutputManifest.findManifest(store, outputUri)
                                .orElseThrow()
                                .files()
                                .getFirst()
                                .object());
        store.putBytes(partUri + ".md5", new byte[1]);
        String repeatedUri = OutputLayout.getAttemptUri(outputUri, 1, "counts", ".tsv", 0, 50);
        store.putBytes(repeatedUri, new byte[1]);
        OutputPublisher publisher = new OutputPublisher(store);

        publisher.deleteRepeatedAttempts(outputUri, 1);
        assertThat(store.findObject(repeatedUri)).isEmpty();
        publisher.deleteUnpublishedAttempts(outputUri, 1);
        store.deleteObject(OutputLayout.getManifestUri(outputUri));
        publisher.deleteRepeatedAttempts(outputUri, 1);

        assertThat(store.findObject(partUri)).isPresent();
        assertThat(store.findObject(partUri + ".md5")).isPresent();
    }

    @Test
    void refusesToPublishBesideForeignData() throws IOException {
        OutputCommit commit = writeAttempts(store, base + "out", 1);
        putObjects("out/counts/part-00007.tsv");

        assertThatThrownBy(() -> finishJob(store, commit))
                .isInstanceOf(OutputConflictException.class);
        assertThat(store.findObject(OutputLayout.getManifestUri(base + "out"))).isEmpty();
    }

    @Test
    void copiesReusedPartsAndFindsTheDamagedOnes() throws IOException {
        OutputCommit source = writeAttempts(store, base + "old", 1);
        store.putBytes(
                OutputLayout.getAttemptUri(base + "old", 1, "counts", ".tsv", 1, 8),
                formatPart(2, 1).getBytes(UTF_8));
        store.deleteObject(OutputLayout.getAttemptUri(base + "old", 1, "counts", ".tsv", 2, 7));
        List<PartId> parts =
                IntStream.range(0, 3).mapToObj(index -> new PartId("counts", index)).toList();
        String sourceUri = OutputLayout.getAttemptsUri(base + "old", 1);

        List<PartId> damagedParts =
                new PartVerifier(
                                new AttemptFiles(store),
                                new OutputCommit(base + "new", 2, source.outputs()),
                                parts.stream()
                                        .collect(Collectors.toMap(part -> part, _ -> sourceUri)))
                        .findDamagedParts();

        assertThat(damagedParts).isEqualTo(parts.subList(1, 3));
        assertThat(
                        store.readBytes(
                                OutputLayout.getAttemptUri(
                                        base + "new", 2, "counts", ".tsv", 0, 9)))
                .asString(UTF_8)
                .isEqualTo(formatPart(1, 0));
    }

    @Test
    void reportsAnOrphanedManifestOnlyAfterTheDeletionOfItsLastPart() throws IOException {
        assumeTrue(StorageUris.isS3Uri(base));
        OutputCommit commit = writeAttempts(store, base + "out", 1);
        finishJob(store, commit);
        var publisher = new OutputPublisher(store);

        for (OutputManifest.Entry file :
                new OutputReader(store).readManifest(base + "out").files()) {
            assertThat(publisher.hasOrphanedManifest(commit)).isFalse();
            store.deleteObject(base + "out/" + file.object());
        }

        assertThat(publisher.hasOrphanedManifest(commit)).isTrue();
    }

    @Test
    void formerLeaderWithdrawsManifestAfterLostReply() throws IOException {
        assumeTrue(StorageUris.isS3Uri(base), "a stale rename finds no source directory");
        OutputCommit commit = writeAttempts(store, base + "out", 1);
        var staleStore =
                (ObjectStore)
                        Proxy.newProxyInstance(
                                getClass().getClassLoader(),
                                new Class<?>[] {ObjectStore.class},
                                (_, method, arguments) -> {
                                    if (isGuardedPut(method)) {
                                        putAfterPause(
                                                arguments, () -> store.deletePrefix(base + "out"));
                                        throw new StoreUnavailableException(base, null);
                                    }
                                    try {
                                        return method.invoke(store, arguments);
                                    } catch (InvocationTargetException e) {
                                        throw e.getCause();
                                    }
                                });

        assertThatThrownBy(() -> new OutputPublisher(staleStore).publishOutput(commit))
                .isInstanceOf(IOException.class);
        assertThat(store.listObjects(base)).isEmpty();
    }

    private static boolean isGuardedPut(Method method) {
        return method.getName().equals("putIfAbsent") && method.getParameterCount() == 3;
    }

    /** Calls the store's guarded PUT, and runs {@code duringPause} after the guard's last check. */
    private boolean putAfterPause(Object[] arguments, Step duringPause) throws IOException {
        WriteGuard guard = (WriteGuard) arguments[2];
        return store.putIfAbsent(
                (String) arguments[0],
                (byte[]) arguments[1],
                new WriteGuard() {
                    @Override
                    public boolean wasRefused() {
                        return guard.wasRefused();
                    }

                    @Override
                    public void beginAttempt() throws IOException {
                        guard.beginAttempt();
                        duringPause.runStep();
                    }

                    @Override
                    public void recordRefusal() throws IOException {
                        guard.recordRefusal();
                    }
                });
    }

    private ObjectStore createPausingStore(AtomicInteger remainingCallCount, Step duringPause) {
        Step beforeCall =
                () -> {
                    if (remainingCallCount.getAndDecrement() == 0) {
                        duringPause.runStep();
                    }
                };
        return (ObjectStore)
                Proxy.newProxyInstance(
                        getClass().getClassLoader(),
                        new Class<?>[] {ObjectStore.class},
                        (_, method, arguments) -> {
                            if (isGuardedPut(method)) {
                                return putAfterPause(arguments, beforeCall);
                            }
                            beforeCall.runStep();
                            try {
                                return method.invoke(store, arguments);
                            } catch (InvocationTargetException e) {
                                throw e.getCause();
                            }
                        });
    }

    static void finishJob(ObjectStore leaderStore, OutputCommit commit) throws IOException {
        var publisher = new OutputPublisher(leaderStore);
        publisher.publishOutput(commit);
        publisher.deleteUncommittedAttempts(commit);
    }

    void assertOutput(String outputUri, long expectedJobId) throws IOException {
        Path copy = Files.createTempDirectory(localDirectory, "copy");
        new OutputReader(store).downloadOutput(outputUri, copy);
        assertThat(copy.resolve("empty")).isEmptyDirectory();
        assertThat(copy.resolve("counts").toFile().list()).hasSize(3);
        for (int index = 0; index < 3; index++) {
            assertThat(copy.resolve("counts/part-0000" + index + ".tsv"))
                    .hasContent(formatPart(expectedJobId, index));
        }
    }

    void putObjects(String... names) throws IOException {
        for (String name : names) {
            store.putBytes(base + name, name.getBytes(UTF_8));
        }
    }

    List<String> expandGlob(String glob) throws IOException {
        return Globs.expandGlob(store, base + glob).stream()
                .map(object -> object.uri().substring(base.length()))
                .toList();
    }

    byte[] readPinned(ObjectInfo object) throws IOException {
        try (InputStream input = store.openObject(object, 0)) {
            return input.readAllBytes();
        }
    }
}
