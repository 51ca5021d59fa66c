package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.storage.LocalFiles;
import io.spotline.storage.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A restored backup continues a decision log that another cluster has already continued. */
class BackupRestoreTest extends SingleMemberFixture {
    @Test
    void continuationsOfOneLogUseDistinctAttemptIds() throws Exception {
        group.submitJob("output");
        createBackup();
        long originalId = awaitFirstAttemptId();
        restoreBackup();
        long restoredId = awaitFirstAttemptId();
        restoreBackup();

        assertThat(new long[] {originalId, restoredId, awaitFirstAttemptId()})
                .doesNotHaveDuplicates();
    }

    @Test
    void publishedJobIsNotCancelledAfterARestore() throws Exception {
        String jobId = group.submitJob("output");
        createBackup();
        completeJob(jobId);
        restoreBackup();

        assertThat(group.cancelJob(jobId).body()).contains("cannot be cancelled: it has completed");
        group.wipeMember(0);
        Coordinator.recoverGroup(group.getStoreUri());
        group.startAllMembers();

        assertThat(group.getJob(jobId).getState()).isEqualTo("completed");
        assertThat(directory.resolve("output/rows/part-00001.txt")).hasContent("1");
    }

    @Test
    void repeatedJobHasAFullReport() throws Exception {
        String jobId = group.submitJob("output");
        createBackup();
        completeJob(jobId);
        restoreBackup();
        completeJob(jobId);

        assertThat(group.getJob(jobId).getStagesList()).isNotEmpty();
    }

    private void completeJob(String jobId) throws Exception {
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }
    }

    private long awaitFirstAttemptId() throws Exception {
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.awaitNextRegistration();
            return worker.tasks.element().getAttemptId();
        }
    }

    private void createBackup() throws Exception {
        group.stopMember(0);
        copyTree(StorageUris.getPath(group.getStoreUri()), directory.resolve("backup"));
        group.startAllMembers();
    }

    private void restoreBackup() throws Exception {
        group.wipeMember(0);
        Path store = StorageUris.getPath(group.getStoreUri());
        LocalFiles.deleteTree(store);
        copyTree(directory.resolve("backup"), store);
        Coordinator.recoverGroup(group.getStoreUri());
        group.startAllMembers();
    }

    private static void copyTree(Path source, Path destination) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, destination.resolve(source.relativize(path)));
            }
        }
    }
}
