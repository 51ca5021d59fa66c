package io.spotline.storage.output;

import static io.spotline.storage.output.PosixAcls.ACCESS_ACL;
import static io.spotline.storage.output.PosixAcls.DEFAULT_ACL;
import static io.spotline.storage.output.PosixAcls.GROUP_TAG;
import static io.spotline.storage.output.PosixAcls.MASK;
import static io.spotline.storage.output.PosixAcls.OTHER;
import static io.spotline.storage.output.PosixAcls.OWNER;
import static io.spotline.storage.output.PosixAcls.OWNING_GROUP;
import static io.spotline.storage.output.PosixAcls.USER_TAG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.storage.ObjectStores;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.PosixAcls.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OutputMarkerTest {
    @TempDir Path directory;

    @ParameterizedTest
    @CsvSource({"65534, 65534, 0755", "0, 65534, 0770"})
    void rootCreatesDirectoriesForTheWritersOfTheirAncestor(int userId, int groupId, int mode)
            throws IOException {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "chown requires root");
        Files.setAttribute(directory, "unix:uid", userId);
        Files.setAttribute(directory, "unix:gid", groupId);
        Files.setAttribute(directory, "unix:mode", mode);
        String outputUri = StorageUris.formatFileUri(directory.resolve("parent/output"));

        new OutputMarker(outputUri, 1).createMarker();

        Path attempts = StorageUris.getPath(OutputLayout.getAttemptsUri(outputUri, 1));
        for (Path created : List.of(directory.resolve("parent"), attempts)) {
            assertThat(Files.readAttributes(created, "unix:uid,gid,mode"))
                    .isEqualTo(Files.readAttributes(directory, "unix:uid,gid,mode"));
        }
    }

    @Test
    void parentOwnerCanWriteAttemptsBesideAnEmptyOutputOfRoot() throws IOException {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "chown requires root");
        int workerUserId = 65534;
        Files.setAttribute(directory, "unix:uid", workerUserId);
        Path outputDirectory = Files.createDirectory(directory.resolve("output"));
        Files.setAttribute(outputDirectory, "unix:mode", 0755);
        String outputUri = StorageUris.formatFileUri(outputDirectory);

        new OutputMarker(outputUri, 1).createMarker();

        Path attempts = StorageUris.getPath(OutputLayout.getAttemptsUri(outputUri, 1));
        assertThat(Files.getAttribute(attempts, "unix:uid")).isEqualTo(workerUserId);
    }

    /** Permissions have the format {@code uid:gid:mode}. With an ACL, the mode shows its mask. */
    @ParameterizedTest
    @CsvSource({
        "65534:0:755, 0:0:700, 65534:0:700,,",
        "65534:0:755, 1:1:750, 65534:1:750,,",
        "0:65534:2775, 0:0:755, 0:0:775, 5, 7",
        "0:65534:775, 1:1:700, 1:1:770, 0, 7",
        "0:65534:775, 0:1:770, 0:1:770, 7, 7",
        "0:65534:775, 1:1:775, 1:1:775, 7, 7",
        "0:65534:775, 1:65534:2770, 1:65534:2770, 7, 7",
        "0:65534:2775, 0:60:2750, 0:60:2770, 5, 7",
        "0:65534:777, 0:0:755, 0:0:777, 7, 7",
        "0:0:1777, 0:0:755, 0:0:755,,"
    })
    void rootAddsOnlyTheParentWritersToThePermissionsOfAnEmptyOutput(
            String parentPermissions,
            String outputPermissions,
            String expectedPermissions,
            Integer expectedOutputGroupAccess,
            Integer expectedParentGroupAccess)
            throws IOException {
        Path outputDirectory = createOutput(parentPermissions, outputPermissions);
        assumeAcl(
                Files.createDirectory(directory.resolve("probe")),
                DEFAULT_ACL,
                Map.of(OWNER, 7, OWNING_GROUP, 0, OTHER, 0));

        Path attempts = createAttempts(outputDirectory);

        assertThat(readPermissions(attempts)).isEqualTo(expectedPermissions);
        Map<Principal, Integer> acl = PosixAcls.readAcl(attempts, ACCESS_ACL);
        assertThat(acl.get(OWNING_GROUP)).isEqualTo(expectedOutputGroupAccess);
        assertThat(acl.get(new Principal(GROUP_TAG, 65534))).isEqualTo(expectedParentGroupAccess);
    }

    @Test
    void attemptsInheritFromTheOutputAndAdmitNoReaderOfTheParent() throws IOException {
        Path outputDirectory = createOutput("0:50:2755", "0:60:2700");
        var writer = new Principal(USER_TAG, 65534);
        var outputDefaultAcl = Map.of(OWNER, 7, OWNING_GROUP, 5, OTHER, 0);
        assumeAcl(outputDirectory, DEFAULT_ACL, outputDefaultAcl);
        assumeAcl(directory, DEFAULT_ACL, Map.of(OWNER, 7, OWNING_GROUP, 7, OTHER, 0));
        assumeAcl(
                directory,
                ACCESS_ACL,
                Map.of(OWNER, 7, writer, 7, OWNING_GROUP, 5, MASK, 7, OTHER, 5));

        Path attempts = createAttempts(outputDirectory);

        assertThat(readPermissions(attempts.resolve(".marker"))).isEqualTo("0:60:640");
        assertThat(PosixAcls.readAcl(attempts, DEFAULT_ACL)).isEqualTo(outputDefaultAcl);
        assertThat(PosixAcls.readAcl(attempts, ACCESS_ACL))
                .isEqualTo(
                        Map.of(
                                OWNER,
                                7,
                                writer,
                                7,
                                OWNING_GROUP,
                                0,
                                new Principal(GROUP_TAG, 50),
                                0,
                                MASK,
                                7,
                                OTHER,
                                0));
    }

    @ParameterizedTest
    @CsvSource({
        "0:65534:2775, 0:0:755, 0:65534:2775",
        "0:65534:775, 1:1:700, 1:65534:770",
        "0:65534:775, 0:1:770, 0:65534:770",
        "0:65534:775, 1:1:775, 1:65534:775",
        "0:65534:775, 1:65534:2770, 1:65534:2770",
        "0:0:777, 0:0:755, 0:0:777"
    })
    void addsTheParentWritersWithoutAnAcl(
            String parentPermissions, String initialPermissions, String expectedPermissions)
            throws IOException {
        Path attempts = createOutput(parentPermissions, initialPermissions);

        OutputMarker.addWritersWithoutAcl(directory, attempts);

        assertThat(readPermissions(attempts)).isEqualTo(expectedPermissions);
    }

    @Test
    void keepsTheOutputGroupWithoutAnAcl() throws IOException {
        Path outputDirectory = createOutput("0:50:2775", "0:60:2750");
        String outputUri = StorageUris.formatFileUri(outputDirectory);
        OutputMarker.addWritersWithoutAcl(directory, createAttempts(outputDirectory));
        byte[] content = {1};
        OutputCommit.Part part = OutputCommit.Part.describeContent(1, content);

        try (ObjectStore store = ObjectStores.createDefault()) {
            store.putBytes(OutputLayout.getAttemptUri(outputUri, 1, "rows", "", 0, 1), content);
            new OutputPublisher(store)
                    .publishOutput(
                            new OutputCommit(
                                    outputUri,
                                    1,
                                    List.of(new OutputCommit.Output("rows", "", List.of(part)))));
        }

        assertThat(Files.getAttribute(outputDirectory.resolve("rows/part-00000"), "unix:gid"))
                .isEqualTo(60);
    }

    @Test
    @ExpectedToFail("A subdirectory does not inherit the ACL entries of the parent's writers")
    void admitsTheParentGroupToASubdirectoryOfTheAttempts() throws IOException {
        Path attempts = createAttempts(createOutput("0:50:2775", "0:60:2750"));
        assumeTrue(
                !PosixAcls.readAcl(attempts, ACCESS_ACL).isEmpty(), "the file system has no ACLs");

        Path subdirectory = Files.createDirectories(attempts.resolve("result"));

        var principals = new HashSet<>(PosixAcls.readAcl(subdirectory, ACCESS_ACL).keySet());
        principals.add(
                new Principal(GROUP_TAG, (int) Files.getAttribute(subdirectory, "unix:gid")));
        assertThat(principals).contains(new Principal(GROUP_TAG, 50));
    }

    @Test
    @ExpectedToFail("The output's named user entry takes precedence over the parent's group")
    void admitsAWriterOfTheParentWhoIsANamedReaderOfTheOutput() throws IOException {
        Path outputDirectory = createOutput("0:50:2775", "0:60:2750");
        var workerUser = new Principal(USER_TAG, 1001);
        assumeAcl(
                outputDirectory,
                ACCESS_ACL,
                Map.of(OWNER, 7, workerUser, 5, OWNING_GROUP, 5, MASK, 5, OTHER, 0));

        Map<Principal, Integer> acl =
                PosixAcls.readAcl(createAttempts(outputDirectory), ACCESS_ACL);

        assertThat(acl.getOrDefault(workerUser, acl.get(new Principal(GROUP_TAG, 50))))
                .isEqualTo(7);
    }

    private Path createOutput(String parentPermissions, String outputPermissions)
            throws IOException {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "chown requires root");
        Path outputDirectory = Files.createDirectory(directory.resolve("output"));
        setPermissions(directory, parentPermissions);
        setPermissions(outputDirectory, outputPermissions);
        return outputDirectory;
    }

    private static Path createAttempts(Path outputDirectory) throws IOException {
        String outputUri = StorageUris.formatFileUri(outputDirectory);
        new OutputMarker(outputUri, 1).createMarker();
        return StorageUris.getPath(OutputLayout.getAttemptsUri(outputUri, 1));
    }

    static void assumeAcl(Path path, String attributeName, Map<Principal, Integer> acl)
            throws IOException {
        assumeTrue(PosixAcls.writeAcl(path, attributeName, acl), "the file system has no ACLs");
    }

    private static String readPermissions(Path path) throws IOException {
        return "%s:%s:%o"
                .formatted(
                        Files.getAttribute(path, "unix:uid"),
                        Files.getAttribute(path, "unix:gid"),
                        (int) Files.getAttribute(path, "unix:mode") & 07777);
    }

    private static void setPermissions(Path path, String permissions) throws IOException {
        String[] fields = permissions.split(":", -1);
        Files.setAttribute(path, "unix:uid", Integer.parseInt(fields[0]));
        Files.setAttribute(path, "unix:gid", Integer.parseInt(fields[1]));
        Files.setAttribute(path, "unix:mode", Integer.parseInt(fields[2], 8));
    }
}
