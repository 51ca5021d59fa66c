package io.spotline.testbed.store;

import static io.spotline.testbed.store.StoreFixtures.writeAttempts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.storage.input.Globs;
import io.spotline.storage.manifest.JobTotals;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.CopyResult;
import io.spotline.storage.object.Crc32c;
import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.object.ValidatedUpload;
import io.spotline.storage.output.DirectoryUploader;
import io.spotline.storage.output.OutputConflictException;
import io.spotline.storage.output.OutputExporter;
import io.spotline.storage.output.OutputPublisher;
import io.spotline.storage.output.OutputReader;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What every store must do for a copy, and every S3 store for an export. */
interface ExportContract extends AssembledFilesContract {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5 << 20, (10 << 20) + 1})
    default void copiesOnlyThePinnedVersion(int length) throws IOException {
        String sourceUri = getBaseUri() + "a +%20?\u00e9/source";
        byte[] content = StoreFixtures.generateBytes(length);
        getStore().putBytes(sourceUri, content);
        ObjectInfo source = getStore().headObject(sourceUri);

        ValidatedUpload copy =
                getStore().copyObject(source, getBaseUri() + "copy +%20").validatedCopy();

        assertThat(copy)
                .isIn(
                        null,
                        new ValidatedUpload(
                                getStore().headObject(getBaseUri() + "copy +%20"),
                                HexFormat.of().toHexDigits(Crc32c.computeCrc(content))));
        assertThat(Arrays.mismatch(getStore().readBytes(getBaseUri() + "copy +%20"), content))
                .isEqualTo(-1);
        getStore().putBytes(sourceUri, new byte[length + 1]);
        assertThatThrownBy(() -> getStore().copyObject(source, getBaseUri() + "stale"))
                .isInstanceOf(ObjectChangedException.class);
        getStore().deleteObject(sourceUri);
        assertThatThrownBy(() -> getStore().copyObject(source, getBaseUri() + "stale"))
                .isInstanceOf(ObjectChangedException.class);
        assertThat(getStore().findObject(getBaseUri() + "stale")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, (10 << 20) + 1})
    default void copiesOverNoObject(int length) throws IOException {
        getStore().putBytes(getBaseUri() + "source", new byte[length]);
        getStore().putBytes(getBaseUri() + "copy", new byte[2]);

        assertThat(
                        getStore()
                                .copyObject(
                                        getStore().headObject(getBaseUri() + "source"),
                                        getBaseUri() + "copy")
                                .isCreated())
                .isFalse();
        assertThat(getStore().headObject(getBaseUri() + "copy").length()).isEqualTo(2);
    }

    private void commitOutput(String name, long jobId) throws IOException {
        assumeTrue(StorageUris.isS3Uri(getBaseUri()));
        ObjectStoreContract.finishJob(
                getStore(), addListedOutput(writeAttempts(getStore(), getBaseUri() + name, jobId)));
    }

    private OutputExporter.Progress exportOutput(
            String name, String destinationName, String... outputNames) throws IOException {
        OutputManifest manifest =
                new OutputReader(getStore())
                        .readManifest(getBaseUri() + name)
                        .selectOutputs(List.of(outputNames));
        return new OutputExporter(
                        getStore(), getBaseUri() + name, manifest, getBaseUri() + destinationName)
                .exportFiles();
    }

    private List<String> listPaths(String directoryName) throws IOException {
        String prefix = getBaseUri() + directoryName + "/";
        return getStore().listObjects(prefix).stream()
                .map(object -> object.uri().substring(prefix.length()))
                .toList();
    }

    @Test
    default void exportsPlainKeysAndCopiesOnlyWhatIsMissing(@TempDir Path directory)
            throws Exception {
        commitOutput("out", 1);

        StoreFixtures.runConcurrently(3, _ -> exportOutput("out", "plain/"));
        getStore().deleteObject(getBaseUri() + "plain/counts/part-00001.tsv");

        assertThat(exportOutput("out", "plain").copiedFileCount()).isEqualTo(1);
        assertThat(exportOutput("out", "plain").copiedFileCount()).isZero();
        assertThat(listPaths("plain"))
                .containsExactly(
                        ".spotline-export",
                        "_SUCCESS",
                        "_manifest.json",
                        "counts/part-00000.tsv",
                        "counts/part-00001.tsv",
                        "counts/part-00002.tsv",
                        "listed/" + FILE_PATH);
        assertThat(Globs.expandGlob(getStore(), getBaseUri() + "plain/**")).hasSize(4);
        new OutputReader(getStore()).downloadOutput(getBaseUri() + "plain", directory);
        assertThat(directory.resolve("counts/part-00001.tsv"))
                .hasContent(StoreFixtures.formatPart(1, 1));
    }

    /** A client of 0.5.0 writes the manifest without the fields that it does not know. */
    @Test
    default void continuesTheExportOfAnEarlierRelease() throws IOException {
        OutputCommit commit = writeAttempts(getStore(), getBaseUri() + "out", 1);
        assumeTrue(StorageUris.isS3Uri(getBaseUri()));
        ObjectStoreContract.finishJob(
                getStore(),
                new OutputCommit(
                        commit.outputUri(),
                        commit.jobId(),
                        commit.outputs(),
                        List.of(),
                        new JobTotals(Map.of("rows", 3L), 0)));
        new OutputExporter(
                        getStore(),
                        commit.outputUri(),
                        OutputManifest.createManifest(commit, commit.outputUri()),
                        getBaseUri() + "plain")
                .exportFiles();
        getStore().deleteObject(getBaseUri() + "plain/counts/part-00001.tsv");

        assertThat(exportOutput("out", "plain").copiedFileCount()).isEqualTo(1);
        assertThat(listPaths("plain")).contains("_SUCCESS", "counts/part-00001.tsv");
    }

    @Test
    default void replacesADamagedCopyOfEqualLength() throws IOException {
        commitOutput("out", 1);
        exportOutput("out", "plain");
        String uri = getBaseUri() + "plain/counts/part-00001.tsv";
        byte[] expected = getStore().readBytes(uri);
        getStore().putBytes(uri, new byte[expected.length]);

        exportOutput("out", "plain");

        assertThat(getStore().readBytes(uri)).isEqualTo(expected);
    }

    @Test
    default void leavesALaterExportUnchangedAfterAPause() throws IOException {
        commitOutput("out", 1);
        commitOutput("other", 2);
        AtomicBoolean isReplaced = new AtomicBoolean();
        CountDownLatch copyStarts = new CountDownLatch(4);
        InvocationHandler replaceBeforeCopy =
                (_, method, arguments) -> {
                    if (method.getName().equals("copyObject")) {
                        copyStarts.countDown();
                        copyStarts.await();
                    }
                    synchronized (isReplaced) {
                        if (method.getName().equals("copyObject") && !isReplaced.getAndSet(true)) {
                            getStore().deleteObject(getBaseUri() + "plain/.spotline-export");
                            exportOutput("other", "plain", "counts");
                        }
                        return invokeStore(method, arguments);
                    }
                };
        ObjectStore pausedStore = createStoreProxy(replaceBeforeCopy);
        String outputUri = getBaseUri() + "out";
        var exporter =
                new OutputExporter(
                        pausedStore,
                        outputUri,
                        new OutputReader(getStore()).readManifest(outputUri),
                        getBaseUri() + "plain");

        assertThatThrownBy(exporter::exportFiles).isInstanceOf(OutputConflictException.class);

        assertThat(listPaths("plain")).doesNotContain("listed/" + FILE_PATH);
        assertThat(getStore().readBytes(getBaseUri() + "plain/counts/part-00001.tsv"))
                .asString()
                .isEqualTo(StoreFixtures.formatPart(2, 1));
    }

    @Test
    default void refusesAGlobOnAnUnfinishedExport() throws IOException {
        commitOutput("out", 1);
        exportOutput("out", "exports/plain");
        getStore().deleteObject(getBaseUri() + "exports/plain/_manifest.json");

        for (String glob : List.of("plain/*/part-*", "plain/counts/part-*", "**", "*/counts/")) {
            assertThatThrownBy(() -> Globs.expandGlob(getStore(), getBaseUri() + "exports/" + glob))
                    .hasMessageContaining("unfinished export");
        }
    }

    @Test
    default void givesTheFilesOfAnOutputTheUrisThatTheGlobMatched() throws IOException {
        commitOutput("out", 1);

        assertThat(Globs.expandGlob(getStore(), getBaseUri() + "out/counts/*1.tsv"))
                .extracting(ObjectInfo::logicalUri)
                .containsExactly(getBaseUri() + "out/counts/part-00001.tsv");
    }

    @Test
    default void failsEveryExportOfADamagedSource() throws IOException {
        commitOutput("out", 1);
        ObjectInfo part =
                Globs.expandGlob(getStore(), getBaseUri() + "out/counts/*1.tsv").getFirst();
        getStore().putBytes(part.uri(), new byte[(int) part.length()]);

        for (int count = 0; count < 2; count++) {
            assertThatThrownBy(() -> exportOutput("out", "plain"))
                    .hasMessageContaining("is damaged");
            assertThat(listPaths("plain")).doesNotContain("_SUCCESS", "_manifest.json");
            // A repetition must delete a marker that is beside a damaged copy.
            getStore().putBytes(getBaseUri() + "plain/_SUCCESS", new byte[0]);
        }
    }

    private void exportThroughProxy(InvocationHandler handler) throws IOException {
        String outputUri = getBaseUri() + "out";
        new OutputExporter(
                        createStoreProxy(handler),
                        outputUri,
                        new OutputReader(getStore()).readManifest(outputUri),
                        getBaseUri() + "plain")
                .exportFiles();
    }

    @Test
    default void deletesAnEditedFileBeforeItsConditionalCopy() throws IOException {
        commitOutput("out", 1);
        exportOutput("out", "plain");
        getStore().putBytes(getBaseUri() + "plain/counts/part-00001.tsv", new byte[1]);
        List<Object> copyResults = new CopyOnWriteArrayList<>();

        exportThroughProxy(
                (_, method, arguments) -> {
                    Object result = invokeStore(method, arguments);
                    if (method.getName().equals("copyObject")) {
                        copyResults.add(((CopyResult) result).isCreated());
                    }
                    return result;
                });

        // A refused copy is an error if a concurrent export then deletes the edited file.
        assertThat(copyResults).containsExactly(true);
    }

    @Test
    default void keepsOlderVersionsOfAReplacedCopy() throws IOException {
        commitOutput("out", 1);
        exportOutput("out", "plain");
        getStore().putBytes(getBaseUri() + "plain/counts/part-00001.tsv", new byte[1]);
        List<String> methodNames = new CopyOnWriteArrayList<>();

        exportThroughProxy(
                (_, method, arguments) -> {
                    methodNames.add(method.getName());
                    return invokeStore(method, arguments);
                });

        // The other deletion methods also delete the older versions.
        assertThat(methodNames)
                .filteredOn(name -> name.startsWith("delete"))
                .containsOnly("deleteVersion");
    }

    /** A copy between shards is not atomic: it writes even after the deletion of its source. */
    @ParameterizedTest
    @CsvSource({
        "_manifest.json, true",
        "_SUCCESS, true",
        "_manifest.json, false",
        "_SUCCESS, false"
    })
    default void withdrawsItsMarkersFromAReusedDestination(
            String markerName, boolean isCopyAtomic, @TempDir Path directory) throws IOException {
        commitOutput("out", 1);
        commitOutput("other", 2);
        new OutputReader(getStore()).downloadOutput(getBaseUri() + "out", directory);
        Files.createFile(directory.resolve("_SUCCESS"));
        String prefix = getBaseUri() + "plain/";
        List<Executable> laterWriters =
                List.of(
                        () -> {},
                        () -> exportOutput("other", "plain"),
                        () -> {
                            exportOutput("other", "plain");
                            getStore()
                                    .deleteObjects(
                                            List.of(
                                                    prefix + "_manifest.json",
                                                    prefix + "_SUCCESS"));
                        },
                        () ->
                                DirectoryUploader.uploadDirectory(
                                        getStore(), directory, prefix, _ -> {}));

        for (Executable laterWriter : laterWriters) {
            List<String> expectedPaths = new CopyOnWriteArrayList<>();
            InvocationHandler replaceBeforeMarker =
                    (_, method, arguments) -> {
                        if (isWriteOf(prefix + markerName, method, arguments)) {
                            byte[] content = getStore().readBytes((String) arguments[0]);
                            getStore().deletePrefix(prefix);
                            laterWriter.execute();
                            expectedPaths.addAll(listPaths("plain"));
                            if (!isCopyAtomic) {
                                getStore().putIfAbsent(prefix + markerName, content);
                            }
                        }
                        return invokeStore(method, arguments);
                    };

            assertThatThrownBy(() -> exportThroughProxy(replaceBeforeMarker))
                    .isInstanceOf(OutputConflictException.class);

            assertThat(listPaths("plain")).isEqualTo(expectedPaths);
            getStore().deletePrefix(prefix);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"_manifest.json", "_SUCCESS"})
    default void leavesNoMarkerIfKilledAfterALateWrite(String markerName) throws IOException {
        commitOutput("out", 1);
        String prefix = getBaseUri() + "plain/";
        AtomicBoolean isKilled = new AtomicBoolean();
        InvocationHandler killAfterMarker =
                (_, method, arguments) -> {
                    if (isWriteOf(prefix + markerName, method, arguments)) {
                        getStore().deletePrefix(prefix);
                        invokeStore(method, arguments);
                        isKilled.set(true);
                    }
                    if (isKilled.get()) {
                        throw new IllegalStateException("killed");
                    }
                    return invokeStore(method, arguments);
                };

        assertThatThrownBy(() -> exportThroughProxy(killAfterMarker)).hasMessage("killed");

        assertThat(listPaths("plain")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"_manifest.json", "_SUCCESS"})
    default void leavesNoMarkerIfKilledAfterAnOverlappingDeletion(String markerName)
            throws IOException {
        commitOutput("out", 1);
        String prefix = getBaseUri() + "plain/";
        Set<String> listedPaths = ConcurrentHashMap.newKeySet();
        AtomicBoolean isKilled = new AtomicBoolean();
        InvocationHandler killAfterMarker =
                (_, method, arguments) -> {
                    if (isWriteOf(prefix + markerName, method, arguments)) {
                        getStore()
                                .deleteObjects(
                                        listedPaths.stream().map(path -> prefix + path).toList());
                        invokeStore(method, arguments);
                        isKilled.set(true);
                    }
                    if (isKilled.get()) {
                        throw new IllegalStateException("killed");
                    }
                    Object result = invokeStore(method, arguments);
                    // The deletion lists the destination at the earliest time that it has a file.
                    synchronized (listedPaths) {
                        if (method.getName().equals("copyObject") && listedPaths.isEmpty()) {
                            listedPaths.addAll(listPaths("plain"));
                        }
                    }
                    return result;
                };

        assertThatThrownBy(() -> exportThroughProxy(killAfterMarker)).hasMessage("killed");

        assertThat(listPaths("plain")).doesNotContain("_SUCCESS", markerName);
    }

    @Test
    @ExpectedToFail("S3 cannot make a marker depend on the continued existence of other keys")
    default void leavesNoMarkerAfterADeletionThatEndsAfterTheExport() throws IOException {
        commitOutput("out", 1);
        String prefix = getBaseUri() + "plain/";
        List<String> listedPaths = new CopyOnWriteArrayList<>();
        exportThroughProxy(
                (_, method, arguments) -> {
                    if (isWriteOf(prefix + "_manifest.json", method, arguments)) {
                        listedPaths.addAll(listPaths("plain"));
                    }
                    return invokeStore(method, arguments);
                });

        getStore().deleteObjects(listedPaths.stream().map(path -> prefix + path).toList());

        assertThat(listPaths("plain")).doesNotContain("_SUCCESS");
    }

    @Test
    default void keepsItsMarkersIfAConsumerRemovesAFileAfterTheSuccessMarker() throws IOException {
        commitOutput("out", 1);
        String prefix = getBaseUri() + "plain/";

        exportThroughProxy(
                (_, method, arguments) -> {
                    Object result = invokeStore(method, arguments);
                    if (isWriteOf(prefix + "_SUCCESS", method, arguments)) {
                        getStore()
                                .deleteObject(
                                        Globs.expandGlob(getStore(), prefix + "**")
                                                .getFirst()
                                                .uri());
                    }
                    return result;
                });

        assertThat(listPaths("plain")).contains("_SUCCESS", "_manifest.json");
    }

    @Test
    default void keepsTheMarkersOfAConcurrentExportAfterAConsumerRemovesAFile() throws IOException {
        commitOutput("out", 1);
        String prefix = getBaseUri() + "plain/";

        exportThroughProxy(
                (_, method, arguments) -> {
                    Object result = invokeStore(method, arguments);
                    if (isWriteOf(prefix + "_manifest.json", method, arguments)) {
                        exportOutput("out", "plain");
                        getStore().deleteObject(prefix + "counts/part-00001.tsv");
                    }
                    return result;
                });

        assertThat(listPaths("plain")).contains("_SUCCESS", "_manifest.json");
    }

    @Test
    default void writesAConsumedSuccessMarkerOnlyOnce() throws IOException {
        commitOutput("out", 1);
        String markerUri = getBaseUri() + "plain/_SUCCESS";
        AtomicBoolean isConsumed = new AtomicBoolean();

        exportThroughProxy(
                (_, method, arguments) -> {
                    Object result = invokeStore(method, arguments);
                    if (isWriteOf(markerUri, method, arguments) && !isConsumed.getAndSet(true)) {
                        getStore().deleteObject(markerUri);
                    }
                    return result;
                });

        assertThat(listPaths("plain")).doesNotContain("_SUCCESS");
    }

    @Test
    @ExpectedToFail("A deletion just before the success marker equals that of a consumer after it")
    default void leavesNoSuccessMarkerIfAFileIsDeletedBeforeItsCopy() throws IOException {
        commitOutput("out", 1);
        String prefix = getBaseUri() + "plain/";

        var _ =
                catchThrowable(
                        () ->
                                exportThroughProxy(
                                        (_, method, arguments) -> {
                                            if (isWriteOf(prefix + "_SUCCESS", method, arguments)) {
                                                getStore()
                                                        .deleteObject(
                                                                prefix + "counts/part-00001.tsv");
                                            }
                                            return invokeStore(method, arguments);
                                        }));

        assertThat(listPaths("plain")).doesNotContain("_SUCCESS");
    }

    @Test
    default void repeatsAnExportOfWhichOnlyTheMarkersRemain() throws IOException {
        commitOutput("out", 1);
        exportOutput("out", "plain");
        for (String path : listPaths("plain")) {
            if (!path.startsWith("_")) {
                getStore().deleteObject(getBaseUri() + "plain/" + path);
            }
        }

        assertThat(exportOutput("out", "plain").copiedFileCount()).isEqualTo(4);

        assertThat(listPaths("plain")).contains("_SUCCESS");
        assertThat(Globs.expandGlob(getStore(), getBaseUri() + "plain/**")).hasSize(4);
    }

    @Test
    default void writesNoMarkerIntoAnUnfinishedRepetitionOfItself() throws IOException {
        commitOutput("out", 1);
        String prefix = getBaseUri() + "plain/";
        AtomicBoolean isReplaced = new AtomicBoolean();
        InvocationHandler replaceAfterFileCheck =
                (_, method, arguments) -> {
                    if (method.getName().equals("abortUploads") && !isReplaced.getAndSet(true)) {
                        byte[] claim = getStore().readBytes(prefix + ".spotline-export");
                        getStore().deletePrefix(prefix);
                        getStore().putBytes(prefix + ".spotline-export", claim);
                    }
                    return invokeStore(method, arguments);
                };

        assertThatThrownBy(() -> exportThroughProxy(replaceAfterFileCheck))
                .isInstanceOf(OutputConflictException.class);

        assertThat(listPaths("plain")).containsExactly(".spotline-export");
    }

    private static boolean isWriteOf(String uri, Method method, Object[] arguments) {
        return method.getName().matches("(put|copy).*") && Arrays.asList(arguments).contains(uri);
    }

    @Test
    default void deletesTheStagedMarkerOfAKilledExport() throws IOException {
        commitOutput("out", 1);
        getStore().putBytes(getBaseUri() + "plain/.spotline-export-1", new byte[0]);

        exportOutput("out", "plain");

        assertThat(listPaths("plain")).contains("_SUCCESS").doesNotContain(".spotline-export-1");
    }

    @Test
    default void exportsWithoutDeletePermission() throws IOException {
        commitOutput("out", 1);

        exportThroughProxy(
                (_, method, arguments) -> {
                    if (method.getName().startsWith("delete")) {
                        throw new StoreAccessDeniedException(getBaseUri(), null);
                    }
                    return invokeStore(method, arguments);
                });

        assertThat(listPaths("plain")).contains("_SUCCESS");
        assertThat(Globs.expandGlob(getStore(), getBaseUri() + "plain/**")).hasSize(4);
    }

    @Test
    default void uploadsAnOutputWithoutDeletePermission(@TempDir Path directory)
            throws IOException {
        commitOutput("out", 1);
        new OutputReader(getStore()).downloadOutput(getBaseUri() + "out", directory);
        ObjectStore restrictedStore =
                createStoreProxy(
                        (_, method, arguments) -> {
                            if (method.getName().startsWith("delete")) {
                                throw new StoreAccessDeniedException(getBaseUri(), null);
                            }
                            return invokeStore(method, arguments);
                        });

        DirectoryUploader.uploadDirectory(
                restrictedStore, directory, getBaseUri() + "copy", _ -> {});

        assertThat(Globs.expandGlob(getStore(), getBaseUri() + "copy/counts/*")).hasSize(3);
    }

    @Test
    default void appliesTheManifestToALiteralLastSegment() throws IOException {
        commitOutput("out", 1);
        getStore().putBytes(getBaseUri() + "out/counts/part-00001.tsv", new byte[1]);
        getStore().putBytes(getBaseUri() + "out/counts/extra.tsv", new byte[1]);

        assertThat(
                        Globs.expandGlob(getStore(), getBaseUri() + "out/c*/part-00001.tsv")
                                .getFirst()
                                .uri())
                .contains("/_parts/");
        assertThatThrownBy(() -> Globs.expandGlob(getStore(), getBaseUri() + "out/c*/extra.tsv"))
                .hasMessageContaining("manifest does not list it");
        assertThat(Globs.expandGlob(getStore(), getBaseUri() + "out/counts/extra.tsv")).hasSize(1);
    }

    @Test
    default void uploadsAManifestLastAndOnlyWithItsOwnFiles(@TempDir Path directory)
            throws IOException {
        commitOutput("out", 1);
        new OutputReader(getStore()).downloadOutput(getBaseUri() + "out", directory);
        Files.createFile(directory.resolve("_SUCCESS"));
        List<String> uris = new CopyOnWriteArrayList<>();
        DirectoryUploader.uploadDirectory(
                getStore(), directory, getBaseUri() + "copy", file -> uris.add(file.uri()));
        Files.writeString(
                directory.resolve("counts/part-00001.tsv"), StoreFixtures.formatPart(2, 1));

        assertThat(uris.stream().distinct().toList().reversed().get(1)).endsWith("_manifest.json");
        assertThat(uris.getLast()).endsWith("_SUCCESS");
        assertThatThrownBy(
                        () ->
                                DirectoryUploader.uploadDirectory(
                                        getStore(), directory, getBaseUri() + "copy", _ -> {}))
                .hasMessageContaining("differs from its entry");
    }

    @Test
    default void refusesAGlobOnAnInterruptedUpload(@TempDir Path directory) throws IOException {
        commitOutput("out", 1);
        new OutputReader(getStore()).downloadOutput(getBaseUri() + "out", directory);
        String glob = getBaseUri() + "copy/counts/*";

        assertThatThrownBy(
                        () ->
                                DirectoryUploader.uploadDirectory(
                                        getStore(),
                                        directory,
                                        getBaseUri() + "copy",
                                        _ -> {
                                            throw new IllegalStateException("interrupted");
                                        }))
                .hasMessageContaining("interrupted");

        assertThat(listPaths("copy")).doesNotContain("_manifest.json");
        assertThatThrownBy(() -> Globs.expandGlob(getStore(), glob))
                .hasMessageContaining("unfinished");
        DirectoryUploader.uploadDirectory(getStore(), directory, getBaseUri() + "copy", _ -> {});
        assertThat(Globs.expandGlob(getStore(), glob)).hasSize(3);
        assertThat(listPaths("copy")).doesNotContain(".spotline-export");
    }

    @Test
    default void readsAnEmptyRangeOfAFileThatAGlobMatched() throws IOException {
        commitOutput("out", 1);
        ObjectInfo part = Globs.expandGlob(getStore(), getBaseUri() + "out/counts/*").getFirst();

        try (var input = getStore().openObject(part, part.length())) {
            assertThat(input.read()).isEqualTo(-1);
        }
    }

    @Test
    default void refusesAnUploadThroughALinkIntoAnOutput(@TempDir Path directory)
            throws IOException {
        commitOutput("out", 1);
        new OutputReader(getStore()).downloadOutput(getBaseUri() + "out", directory.resolve("out"));
        Path link = Files.createSymbolicLink(directory.resolve("latest"), Path.of("out/counts"));
        Path file = Files.writeString(directory.resolve("part-00001.tsv"), "row");

        assertThatThrownBy(
                        () ->
                                DirectoryUploader.uploadDirectory(
                                        getStore(), file, StorageUris.formatFileUri(link), _ -> {}))
                .isInstanceOf(OutputConflictException.class);
    }

    @Test
    default void ignoresAnotherProgramsManifestThatIsNotJson(@TempDir Path directory)
            throws IOException {
        Files.writeString(directory.resolve("_manifest.json"), "{}\n{}\n");

        DirectoryUploader.uploadDirectory(getStore(), directory, getBaseUri() + "copy", _ -> {});

        assertThat(getStore().findObject(getBaseUri() + "copy/_manifest.json")).isPresent();
    }

    @Test
    default void refusesWritesIntoACommittedOutput(@TempDir Path directory) throws IOException {
        commitOutput("out", 1);
        commitOutput("other", 2);
        Path file = Files.writeString(directory.resolve("part-00009.tsv"), "row");

        assertThatThrownBy(() -> exportOutput("other", "out/counts"))
                .isInstanceOf(OutputConflictException.class);
        assertThatThrownBy(
                        () ->
                                DirectoryUploader.uploadDirectory(
                                        getStore(), file, getBaseUri() + "out/counts", _ -> {}))
                .isInstanceOf(OutputConflictException.class);
    }

    @Test
    default void refusesAGlobOnAnObjectThatTheManifestLacks() throws IOException {
        commitOutput("out", 1);
        getStore().putBytes(getBaseUri() + "out/counts/part-00009.tsv", new byte[1]);

        for (String glob : List.of("out/counts/part-*", "out/counts", "out/counts/")) {
            assertThatThrownBy(() -> Globs.expandGlob(getStore(), getBaseUri() + glob))
                    .hasMessageContaining("manifest does not list it");
        }
    }

    @Test
    default void neverMixesAnExportWithOtherData() throws IOException {
        commitOutput("out", 1);
        commitOutput("other", 2);
        exportOutput("out", "plain", "listed");
        getStore().putBytes(getBaseUri() + "used/file", new byte[1]);

        assertThatThrownBy(() -> exportOutput("other", "plain", "listed"))
                .isInstanceOf(OutputConflictException.class);
        assertThatThrownBy(() -> exportOutput("out", "plain"))
                .isInstanceOf(OutputConflictException.class);
        assertThatThrownBy(() -> exportOutput("out", "used"))
                .isInstanceOf(OutputConflictException.class);
        assertThatThrownBy(() -> exportOutput("out", "out/plain"))
                .hasMessageContaining("is inside the output");
        assertThatThrownBy(() -> exportOutput("out", "a/../b"))
                .hasMessageContaining("must be s3://bucket/prefix");
        assertThatThrownBy(() -> exportOutput("out", "new", "count"))
                .hasMessageContaining("the outputs are [counts, empty, listed]");
        assertThat(listPaths("plain"))
                .containsExactly(
                        ".spotline-export", "_SUCCESS", "_manifest.json", "listed/" + FILE_PATH);
        assertThat(listPaths("used")).containsExactly("file");
    }

    /** Such as a success marker, or an empty rejects output that a second leader uploads. */
    @Test
    default void repeatsTheConditionalWriteOfAnEmptyObject() throws IOException {
        for (int count = 0; count < 3; count++) {
            assertThat(getStore().putIfAbsent(getBaseUri() + "empty", new byte[0])).isTrue();
        }
    }

    @Test
    default void writesNothingBeforeTheAttemptThatFollowsARefusal() throws IOException {
        String uri = getBaseUri() + "object";
        RecordingGuard guard =
                new RecordingGuard() {
                    @Override
                    public void beginAttempt() throws IOException {
                        assertThat(getStore().findObject(uri)).isEmpty();
                        super.beginAttempt();
                    }
                };
        guard.recordRefusal();

        assertThat(getStore().putIfAbsent(uri, new byte[] {1}, guard)).isTrue();

        assertThat(guard.events).containsExactly("refusal", "attempt");
    }

    @Test
    default void requiresOnlyTheMatchedFilesOfAnExport() throws IOException {
        commitOutput("out", 1);
        exportOutput("out", "plain");
        String prefix = getBaseUri() + "plain/counts/";
        getStore().deleteObject(prefix + "part-00001.tsv");

        assertThat(Globs.expandGlob(getStore(), prefix + "part-0000[02].tsv")).hasSize(2);
        for (String glob : List.of("", "part-*", "part-00001.tsv", "**")) {
            assertThatThrownBy(() -> Globs.expandGlob(getStore(), prefix + glob))
                    .hasMessageContaining("is damaged");
        }
    }

    @Test
    default void acceptsAChecksumBesideACommittedFile(@TempDir Path directory) throws IOException {
        commitOutput("out", 1);
        exportOutput("out", "plain");
        Path checksum = Files.writeString(directory.resolve("part-00000.tsv.md5"), "0");

        for (String name : List.of("out/counts", "plain/counts")) {
            DirectoryUploader.uploadDirectory(getStore(), checksum, getBaseUri() + name, _ -> {});

            assertThat(Globs.expandGlob(getStore(), getBaseUri() + name + "/part-*")).hasSize(4);
        }
    }

    @Test
    default void refusesToUploadAnotherOutputDuringAnUpload(@TempDir Path directory)
            throws IOException {
        commitOutput("out", 1);
        commitOutput("other", 2);
        for (String name : List.of("out", "other")) {
            new OutputReader(getStore())
                    .downloadOutput(getBaseUri() + name, directory.resolve(name));
        }
        String copyUri = getBaseUri() + "copy";

        DirectoryUploader.uploadDirectory(
                getStore(),
                directory.resolve("out"),
                copyUri,
                _ ->
                        assertThatThrownBy(
                                        () ->
                                                DirectoryUploader.uploadDirectory(
                                                        getStore(),
                                                        directory.resolve("other"),
                                                        copyUri,
                                                        _ -> {}))
                                .isInstanceOf(OutputConflictException.class));

        new OutputReader(getStore()).downloadOutput(copyUri, directory.resolve("copy"));
        assertThat(directory.resolve("copy/counts/part-00001.tsv"))
                .hasContent(StoreFixtures.formatPart(1, 1));
    }

    /**
     * Commits an output whose only part is {@code content}, and downloads it to {@code directory}.
     */
    private Path createLocalOutput(Path directory, long jobId, byte[] content) throws IOException {
        String outputUri = getBaseUri() + "job" + jobId;
        getStore()
                .putBytes(OutputLayout.getAttemptUri(outputUri, jobId, "rows", "", 0, 1), content);
        var part =
                new OutputCommit.Part(
                        1, content.length, Hashing.xxh3_64().hashBytesToLong(content));
        ObjectStoreContract.finishJob(
                getStore(),
                new OutputCommit(
                        outputUri,
                        jobId,
                        List.of(new OutputCommit.Output("rows", "", List.of(part)))));
        new OutputReader(getStore()).downloadOutput(outputUri, directory);
        return directory;
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 5 << 20, (10 << 20) + 1})
    default void leavesALaterUploadUnchangedAfterAPause(int length, @TempDir Path directory)
            throws IOException {
        byte[] expected = StoreFixtures.generateBytes(length);
        Path firstOutput = createLocalOutput(directory.resolve("first"), 1, new byte[length]);
        Path laterOutput = createLocalOutput(directory.resolve("later"), 2, expected);
        String copyUri = getBaseUri() + "copy";
        String partUri = copyUri + "/rows/part-00000";
        InvocationHandler replaceBeforePut =
                (_, method, arguments) -> {
                    if (method.getName().startsWith("put") && arguments[0].equals(partUri)) {
                        getStore().deletePrefix(copyUri);
                        DirectoryUploader.uploadDirectory(
                                getStore(), laterOutput, copyUri, _ -> {});
                    }
                    return invokeStore(method, arguments);
                };
        ObjectStore pausedStore = createStoreProxy(replaceBeforePut);

        assertThatThrownBy(
                        () ->
                                DirectoryUploader.uploadDirectory(
                                        pausedStore, firstOutput, copyUri, _ -> {}))
                .isInstanceOf(OutputConflictException.class);

        assertThat(Arrays.mismatch(getStore().readBytes(partUri), expected)).isEqualTo(-1);
    }

    @Test
    default void replacesADifferentFileInARepeatedUpload(@TempDir Path directory)
            throws IOException {
        byte[] expected = StoreFixtures.generateBytes(100);
        createLocalOutput(directory, 1, expected);
        String partUri = getBaseUri() + "copy/rows/part-00000";
        DirectoryUploader.uploadDirectory(getStore(), directory, getBaseUri() + "copy", _ -> {});
        getStore().putBytes(partUri, new byte[expected.length]);

        DirectoryUploader.uploadDirectory(getStore(), directory, getBaseUri() + "copy", _ -> {});

        assertThat(getStore().readBytes(partUri)).isEqualTo(expected);
    }

    @Test
    default void uploadsEachLocalFileOnce(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("rows.txt"), "row");

        assertThat(
                        DirectoryUploader.uploadDirectory(
                                getStore(), directory, getBaseUri() + "copy", _ -> {}))
                .hasSize(1);
    }

    @Test
    default void repeatsAnExportAfterAnUploadOfTheSameOutput(@TempDir Path directory)
            throws IOException {
        commitOutput("out", 1);
        exportOutput("out", "plain");
        new OutputReader(getStore()).downloadOutput(getBaseUri() + "plain", directory);

        DirectoryUploader.uploadDirectory(getStore(), directory, getBaseUri() + "plain", _ -> {});

        assertThat(listPaths("plain")).contains(".spotline-export");
        assertThat(exportOutput("out", "plain").copiedFileCount()).isZero();
    }

    private ObjectStore createStoreProxy(InvocationHandler handler) {
        return (ObjectStore)
                Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, handler);
    }

    private Object invokeStore(Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(getStore(), arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    @Test
    default void findsAForeignObjectAfterAnEmptyPage() throws IOException {
        commitOutput("out", 1);
        String destinationUri = getBaseUri() + "plain";
        getStore().putBytes(destinationUri + "/counts/part-00000.tsv", new byte[1]);
        InvocationHandler handler =
                (proxy, method, arguments) -> {
                    if (method.isDefault()) {
                        return InvocationHandler.invokeDefault(proxy, method, arguments);
                    }
                    if (method.getName().equals("listPage")) {
                        if (arguments[2] == null) {
                            return new ListPage(List.of(), List.of(), "first");
                        }
                        arguments[2] = arguments[2].equals("first") ? null : arguments[2];
                    }
                    return invokeStore(method, arguments);
                };
        ObjectStore store = createStoreProxy(handler);
        String outputUri = getBaseUri() + "out";
        var exporter =
                new OutputExporter(
                        store,
                        outputUri,
                        new OutputReader(store).readManifest(outputUri),
                        destinationUri);

        assertThatThrownBy(exporter::exportFiles).hasMessageContaining("no export has written");
        assertThat(new OutputPublisher(store).isOutputPresent(destinationUri)).isTrue();
    }

    @Test
    default void addsNoFileToAnOutputInARepeatedUpload(@TempDir Path directory) throws IOException {
        commitOutput("out", 1);
        new OutputReader(getStore()).downloadOutput(getBaseUri() + "out", directory);
        exportOutput("out", "copy");
        Files.writeString(directory.resolve("counts/part-00000.sorted.tsv"), "derived");

        assertThatThrownBy(
                        () ->
                                DirectoryUploader.uploadDirectory(
                                        getStore(), directory, getBaseUri() + "copy", _ -> {}))
                .hasMessageContaining("counts/part-00000.sorted.tsv would change");
    }

    @Test
    default void repeatsTheUploadOfAnOutputWithAnUnlistedFile(@TempDir Path directory)
            throws IOException {
        commitOutput("out", 1);
        new OutputReader(getStore()).downloadOutput(getBaseUri() + "out", directory);
        Path unlistedFile = Files.writeString(directory.resolve("counts/.DS_Store"), "first");
        String uri = getBaseUri() + "copy";
        DirectoryUploader.uploadDirectory(getStore(), directory, uri, _ -> {});

        DirectoryUploader.uploadDirectory(getStore(), directory, uri, _ -> {});

        Files.writeString(unlistedFile, "other");
        assertThatThrownBy(
                        () ->
                                DirectoryUploader.uploadDirectory(
                                        getStore(), directory, uri, _ -> {}))
                .hasMessageContaining("counts/.DS_Store would change");
        assertThat(getStore().readBytes(uri + "/counts/.DS_Store")).asString().isEqualTo("first");
    }

    @Test
    default void refusesToUploadAnOutputThatLacksAFile(@TempDir Path directory) throws IOException {
        commitOutput("out", 1);
        new OutputReader(getStore()).downloadOutput(getBaseUri() + "out", directory);
        Files.delete(directory.resolve("counts/part-00001.tsv"));

        assertThatThrownBy(
                        () ->
                                DirectoryUploader.uploadDirectory(
                                        getStore(), directory, getBaseUri() + "copy", _ -> {}))
                .hasMessageContaining("part-00001.tsv is absent");
    }

    @Test
    default void refusesToRepeatAnExportBesideAnUnlistedFile() throws IOException {
        commitOutput("out", 1);
        exportOutput("out", "plain");
        getStore().putBytes(getBaseUri() + "plain/counts/part-00009.tsv", new byte[1]);

        assertThatThrownBy(() -> exportOutput("out", "plain"))
                .hasMessageContaining("part-00009.tsv");
    }

    @Test
    default void repeatedExportLeavesAnotherCommitUnchanged(@TempDir Path directory)
            throws IOException {
        commitOutput("out", 1);
        commitOutput("other", 2);
        exportOutput("out", "first");
        exportOutput("other", "plain");
        getStore()
                .putBytes(
                        getBaseUri() + "plain/.spotline-export",
                        getStore().readBytes(getBaseUri() + "first/.spotline-export"));

        assertThatThrownBy(() -> exportOutput("out", "plain"))
                .isInstanceOf(OutputConflictException.class);

        new OutputReader(getStore()).downloadOutput(getBaseUri() + "plain", directory);
        assertThat(directory.resolve("counts/part-00001.tsv"))
                .hasContent(StoreFixtures.formatPart(2, 1));
    }
}
