package io.spotline.testbed.store;

import static io.spotline.testbed.store.StoreFixtures.generateBytes;
import static io.spotline.testbed.store.StoreFixtures.writeAttempts;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.storage.ObjectStores;
import io.spotline.storage.directory.DirectoryListing;
import io.spotline.storage.input.Globs;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.OutputConflictException;
import io.spotline.storage.output.OutputMarker;
import io.spotline.storage.output.OutputPublisher;
import io.spotline.storage.output.OutputReader;
import io.spotline.testsupport.Conditions;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchService;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryContractTest extends ObjectStoreContract {
    @Override
    Backend startBackend(Path directory) {
        return new Backend(
                ObjectStores.createDefault(), StorageUris.formatFileUri(directory), () -> {});
    }

    @Test
    void noticesAnEditOfAnInputThatRestoresItsSizeAndModificationTime(@TempDir Path inputDirectory)
            throws Exception {
        Path file = Files.writeString(inputDirectory.resolve("input.txt"), "old");
        FileTime time = Files.getLastModifiedTime(file);
        Object changeTime = Files.getAttribute(file, "unix:ctime");
        ObjectInfo pinned = Globs.expandGlob(store, file.toUri().toString()).getFirst();

        Conditions.waitUntil(
                "the kernel's clock has advanced",
                () -> {
                    Files.setLastModifiedTime(Files.writeString(file, "new"), time);
                    return !changeTime.equals(Files.getAttribute(file, "unix:ctime"));
                });

        assertThatThrownBy(() -> store.openObject(pinned, 0))
                .isInstanceOf(ObjectChangedException.class);
    }

    @Test
    void readsAnInputWhoseOtherHardLinkWasRemoved(@TempDir Path inputDirectory) throws Exception {
        Path attempt = Files.writeString(inputDirectory.resolve("attempt"), "text");
        Path file = Files.createLink(inputDirectory.resolve("part-00000"), attempt);
        ObjectInfo pinned = Globs.expandGlob(store, file.toUri().toString()).getFirst();

        Files.delete(attempt);

        assertThat(store.openObject(pinned, 0)).hasContent("text");
    }

    @Test
    void noticesAModificationDuringARead() throws IOException {
        store.putBytes(base + "input", generateBytes(1 << 20));
        try (InputStream input = store.openObject(store.headObject(base + "input"), 0)) {
            assertThat(input.read()).isNotNegative();
            Files.write(StorageUris.getPath(base + "input"), new byte[1], StandardOpenOption.WRITE);
            assertThatThrownBy(input::readAllBytes).isInstanceOf(ObjectChangedException.class);
        }
    }

    @Test
    void pagesInTheOrderOfS3() throws IOException {
        putObjects("a-1", "a.b/1", "a/1", "a/b/2", "a0");
        assertThat(listEntryByEntry(true)).containsExactly("a-1", "a.b/1", "a/1", "a/b/2", "a0");
        assertThat(listEntryByEntry(false)).containsExactly("a-1", "a.b/", "a/", "a0");
    }

    @Test
    void followsLinksButNotCyclesAndReportsDanglingOnes() throws IOException {
        putObjects("in/1", "other/2");
        Path input = StorageUris.getPath(base + "in");
        Files.createSymbolicLink(input.resolve("cycle"), input);
        Files.createSymbolicLink(input.resolve("linked"), input.resolveSibling("other"));
        assertThat(expandGlob("in/**")).containsExactly("in/1", "in/linked/2");
        Files.createSymbolicLink(input.resolve("3"), input.resolve("absent"));
        assertThatThrownBy(() -> expandGlob("in/?"))
                .hasMessageContaining("in/3 is a dangling link");
    }

    @Test
    void publishesIntoAnEmptyDirectoryButNotOverOtherFiles() throws IOException {
        putObjects("occupied/notes");
        Files.createDirectory(StorageUris.getPath(base + "empty"));
        Files.createSymbolicLink(
                StorageUris.getPath(base + "link"),
                Files.createDirectory(StorageUris.getPath(base + "target")));
        for (String name : List.of("empty", "link")) {
            assertThat(new OutputPublisher(store).isOutputPresent(base + name)).isFalse();
            finishJob(store, writeAttempts(store, base + name, 1));
            assertOutput(base + name, 1);
        }
        assertThatThrownBy(() -> finishJob(store, writeAttempts(store, base + "occupied", 1)))
                .isInstanceOf(OutputConflictException.class);
        assertThat(store.listObjects(base + "occupied/")).hasSize(1);
        assertThatThrownBy(
                        () ->
                                new OutputPublisher(store)
                                        .isOutputPresent(base + "occupied/notes/out"))
                .hasMessageContaining("is not a writable directory");
    }

    @Test
    void refusesOutputWhoseNameIsTooLong() {
        for (String path : List.of("x".repeat(300), "absent/" + "x".repeat(300) + "/out")) {
            assertThatThrownBy(() -> new OutputPublisher(store).isOutputPresent(base + path))
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining("cannot create output");
        }
    }

    @Test
    void keepsPermissionsOfAnEmptyOutputDirectory() throws IOException {
        Path output = Files.createDirectories(StorageUris.getPath(base + "out"));
        Path copy = Files.createDirectories(StorageUris.getPath(base + "copy"));
        Files.setAttribute(output, "unix:mode", 02750);
        Files.setAttribute(copy, "unix:mode", 0700);

        finishJob(store, writeAttempts(store, base + "out", 1));
        new OutputReader(store).downloadOutput(base + "out", copy);

        assertThat((int) Files.getAttribute(output, "unix:mode") & 07777).isEqualTo(02750);
        assertThat((int) Files.getAttribute(copy, "unix:mode") & 07777).isEqualTo(0700);
    }

    @Test
    void keepsAclOfAnEmptyOutputDirectory() throws Throwable {
        byte[] acl = createAcl();
        Path output = Files.createDirectories(StorageUris.getPath(base + "out"));
        assumeTrue(
                callAclFunction("setxattr", output, "access", acl) == 0,
                "the file system supports ACLs");

        finishJob(store, writeAttempts(store, base + "out", 1));

        byte[] publishedAcl = new byte[acl.length];
        callAclFunction("getxattr", output, "access", publishedAcl);
        assertThat(publishedAcl).isEqualTo(acl);
    }

    @Test
    void inheritsNoAclThatTheEmptyOutputDirectoryLacks() throws Throwable {
        Path output = Files.createDirectories(StorageUris.getPath(base + "out"));
        assumeTrue(
                callAclFunction("setxattr", output.getParent(), "default", createAcl()) == 0,
                "the file system supports ACLs");

        finishJob(store, writeAttempts(store, base + "out", 1));

        assertThat(callAclFunction("getxattr", output, "access", createAcl())).isNegative();
        assertThat(callAclFunction("getxattr", output, "default", createAcl())).isNegative();
    }

    private static byte[] createAcl() {
        // user::rwx, user:12345:rwx, group::---, mask::rwx, other::---
        return HexFormat.of()
                .parseHex(
                        "02000000"
                                + "01000700ffffffff"
                                + "0200070039300000"
                                + "04000000ffffffff"
                                + "10000700ffffffff"
                                + "20000000ffffffff");
    }

    /** The JDK has no API for POSIX ACLs. {@code getxattr} ignores the last argument. */
    @SuppressWarnings("restricted")
    private static int callAclFunction(String functionName, Path path, String aclType, byte[] acl)
            throws Throwable {
        Linker linker = Linker.nativeLinker();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment value = arena.allocateFrom(JAVA_BYTE, acl);
            int result =
                    (int)
                            linker.downcallHandle(
                                            linker.defaultLookup().findOrThrow(functionName),
                                            FunctionDescriptor.of(
                                                    JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG,
                                                    JAVA_INT))
                                    .invokeExact(
                                            arena.allocateFrom(path.toString()),
                                            arena.allocateFrom("system.posix_acl_" + aclType),
                                            value,
                                            value.byteSize(),
                                            0);
            value.asByteBuffer().get(acl);
            return result;
        }
    }

    @Test
    void publishesAStagedOutputOnceAlthoughItIsMoved() throws IOException {
        var publisher = new OutputPublisher(store);
        new OutputMarker(base + "out", 1).createMarker();
        OutputCommit commit = writeAttempts(store, base + "out", 1);
        String stagingName = publisher.stageOutput(commit);
        publisher.publishOutput(commit, stagingName, () -> true);
        Files.move(StorageUris.getPath(base + "out"), StorageUris.getPath(base + "moved"));

        publisher.publishOutput(commit, stagingName, () -> true);

        assertThat(StorageUris.getPath(base + "out")).doesNotExist();
        assertOutput(base + "moved", 1);
    }

    private List<String> listEntryByEntry(boolean recursive) throws IOException {
        List<String> uris = new ArrayList<>();
        for (String token = ""; token != null; ) {
            ListPage page = DirectoryListing.listPage(base, recursive, token, 1);
            page.objects().forEach(object -> uris.add(object.uri()));
            uris.addAll(page.directoryUris());
            token = page.nextToken();
        }
        return uris.stream().map(uri -> uri.substring(base.length())).toList();
    }

    /**
     * 'spotline run' kills the leader at any point of a cleanup, and then deletes only the
     * attempts.
     */
    @Test
    void cleanupCreatesNothingBesideTheOutput() throws Exception {
        OutputCommit commit = writeAttempts(store, base + "out", 1);
        var publisher = new OutputPublisher(store);
        publisher.publishOutput(commit);
        Path parent = StorageUris.getPath(base);
        try (WatchService watcher = parent.getFileSystem().newWatchService()) {
            parent.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);

            publisher.deleteUncommittedAttempts(commit);
            Files.createFile(parent.resolve("marker"));

            assertThat(watcher.take().pollEvents().getFirst().context())
                    .isEqualTo(Path.of("marker"));
        }
        assertThat(parent.toFile().list()).containsExactlyInAnyOrder("out", "marker");
    }

    @Test
    void appliesTheManifestThroughASymbolicLink() throws IOException {
        finishJob(store, writeAttempts(store, base + "out", 1));
        Path parts = StorageUris.getPath(base + "out/counts");
        Path links = Files.createDirectory(StorageUris.getPath(base + "links"));
        Files.createSymbolicLink(links.resolve("latest"), parts);
        List<String> globs =
                List.of("links/latest/*", "links/latest", "links/*/part-*", "links/**");
        for (String glob : globs) {
            assertThat(Globs.expandGlob(store, base + glob))
                    .hasSize(3)
                    .allMatch(object -> object.uri().startsWith(base + "links/latest/"));
        }

        Path unlistedPart = Files.writeString(parts.resolve("part-00009.tsv"), "row");
        for (String glob : globs) {
            assertThatThrownBy(() -> Globs.expandGlob(store, base + glob))
                    .hasMessageContaining("manifest does not list it");
        }

        Files.delete(unlistedPart);
        Files.delete(parts.resolve("part-00001.tsv"));
        for (String glob : globs) {
            assertThatThrownBy(() -> Globs.expandGlob(store, base + glob))
                    .hasMessageContaining("is damaged");
        }
    }

    @Test
    void refusesAGlobThatContradictsTheManifest() throws IOException {
        finishJob(store, writeAttempts(store, base + "out", 1));
        Path parts = StorageUris.getPath(base + "out/counts");
        Files.writeString(parts.resolve("part-00009.tsv"), "row");
        Files.writeString(parts.resolve("summary.csv"), "row");

        assertThatThrownBy(() -> Globs.expandGlob(store, base + "out/counts/part-*"))
                .hasMessageContaining("manifest does not list it");
        assertThat(Globs.expandGlob(store, base + "out/counts/*.csv")).hasSize(1);

        Files.delete(parts.resolve("part-00009.tsv"));
        Files.delete(parts.resolve("part-00001.tsv"));
        Files.writeString(parts.resolve("part-00002.tsv"), "");
        for (String glob :
                List.of("out/counts/*[01].tsv", "**/part-*", "*/counts/part-00002.tsv")) {
            assertThatThrownBy(() -> Globs.expandGlob(store, base + glob))
                    .hasMessageContaining("is damaged");
        }

        Files.delete(parts.resolveSibling("_manifest.json"));
        assertThat(Globs.expandGlob(store, base + "out/counts/part-*")).hasSize(2);
    }
}
