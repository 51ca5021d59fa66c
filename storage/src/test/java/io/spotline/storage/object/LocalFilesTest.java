package io.spotline.storage.object;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalFilesTest {
    private static final int NOBODY_USER_ID = 65534;

    @TempDir private Path directory;

    /** Affects only the file accesses of this thread, and only if it is root's. */
    private static int setFileSystemUserId(int userId) throws Throwable {
        Linker linker = Linker.nativeLinker();
        return (int)
                linker.downcallHandle(
                                linker.defaultLookup().findOrThrow("setfsuid"),
                                FunctionDescriptor.of(JAVA_INT, JAVA_INT))
                        .invokeExact(userId);
    }

    @ParameterizedTest
    @ValueSource(strings = {"r-xr-xr-x", "rw-------", "---------"})
    void deletesADirectoryWithoutPermissionsAsAnOrdinaryUser(String permissions) throws Throwable {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
        Path tree = directory.resolve("tree");
        int previousUserId = setFileSystemUserId(NOBODY_USER_ID);
        try {
            Path reference = Files.createDirectories(tree.resolve("reference/index")).getParent();
            Files.setPosixFilePermissions(reference, PosixFilePermissions.fromString(permissions));

            LocalFiles.deleteTree(tree);
        } finally {
            setFileSystemUserId(previousUserId);
        }

        assertThat(tree).doesNotExist();
    }
}
