package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;

import io.spotline.storage.StorageUris;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class GarbageCollectionTest extends SingleMemberFixture {
    @Test
    void deletesTheLogsOfAnUnlistedJobEarlyInATenure() throws Exception {
        group.stopMember(0);
        Path file =
                StorageUris.getPath(group.getStoreUri())
                        .resolve("task-logs/0000000000000001/000000/batch");
        Files.createDirectories(file.getParent());
        Files.writeString(file, "line");

        group.startAllMembers();

        waitUntil("the log is deleted", () -> Files.notExists(file));
    }
}
