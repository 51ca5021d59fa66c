package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.protocol.message.PublicationState.PUBLICATION_STATE_DENIED;
import static io.spotline.protocol.message.PublicationState.PUBLICATION_STATE_STARTED;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PublicationState;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A decided commit that has never been visible can be cancelled, also after a recovery. */
class RefusedPublicationTest extends SingleMemberFixture {
    @Test
    void logsAnAttemptAndItsDenialWithoutAClientRequest() throws Exception {
        String jobId;
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            // The leader's first garbage collection flushes the log, so one job is insufficient.
            runJobUntilDenialIsLogged(worker, "first-output");
            jobId = runJobUntilDenialIsLogged(worker, "second-output");
        }

        group.wipeMember(0);
        Coordinator.recoverGroup(group.getStoreUri());
        // The cancellation of a recovered job needs the manifest's lookup, so only the check of
        // the staged files, which precedes every attempt, is denied from now on.
        LocalFiles.deleteTree(directory.resolve("second-output"));
        group.store.lookupListener =
                uri -> {
                    if (uri.contains("/.staging-")) {
                        throw new StoreAccessDeniedException(uri, null);
                    }
                };
        group.startAllMembers();

        assertThat(group.cancelJob(jobId).statusCode()).isEqualTo(200);
    }

    private String runJobUntilDenialIsLogged(ScriptedWorker worker, String outputName)
            throws Exception {
        String jobId = group.submitJob(outputName);
        CompletableFuture<List<PublicationState>> statesDuringAttempt = new CompletableFuture<>();
        UnreliableStore.LookupListener previousListener = group.store.lookupListener;
        group.store.lookupListener =
                uri -> {
                    if (!isManifestLookupAfterDecision(uri, outputName, jobId)) {
                        previousListener.handleLookup(uri);
                        return;
                    }
                    if (Files.exists(directory.resolve(outputName))) {
                        statesDuringAttempt.complete(readLoggedStates(jobId));
                        throw new StoreAccessDeniedException(uri, null);
                    }
                    // A nonempty output makes the attempt repeat the lookup of the manifest.
                    Files.createFile(
                            Files.createDirectory(directory.resolve(outputName)).resolve("file"));
                };
        worker.completeTasks(2);
        waitUntil(
                "the denial is logged",
                () -> readLoggedStates(jobId).contains(PUBLICATION_STATE_DENIED));
        assertThat(statesDuringAttempt).isCompletedWithValue(List.of(PUBLICATION_STATE_STARTED));
        return jobId;
    }

    @ParameterizedTest
    @CsvSource({"1, completed", "x, failed"})
    void verifiesThePublishedOutputOfARestoredAttempt(String line, String expectedState)
            throws Exception {
        String jobId = group.submitJob("output");
        CompletableFuture<Path> stagedManifest = new CompletableFuture<>();
        CountDownLatch tenureEnd = new CountDownLatch(1);
        group.store.lookupListener =
                uri -> {
                    if (uri.contains("/.staging-")
                            && readLoggedStates(jobId).contains(PUBLICATION_STATE_STARTED)) {
                        stagedManifest.complete(StorageUris.getPath(uri));
                        tenureEnd.await();
                    }
                };
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            waitUntil("the attempt is logged", stagedManifest::isDone);
        }
        group.wipeMember(0);
        // The atomic step of the cluster that ran after the backup.
        Path output =
                Files.move(LocalFiles.getParent(stagedManifest.get()), directory.resolve("output"));
        tenureEnd.countDown();
        group.store.lookupListener = _ -> {};
        Path part = Files.writeString(output.resolve("rows/part-00001.txt"), line + "\n");

        Coordinator.recoverGroup(group.getStoreUri());
        group.startAllMembers();

        assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo(expectedState);
        assertThat(part).hasContent(line);
    }

    /** The exception is injected because file modes do not restrict root. */
    @Test
    void cancelsJobWhoseParentDirectoryBecomesUnwritable() throws Exception {
        String jobId = group.submitJob("output");
        group.store.lookupListener =
                uri -> {
                    if (isManifestLookupAfterDecision(uri, "output", jobId)) {
                        throw new StorageException(
                                uri, directory + " is not a writable directory", null);
                    }
                };
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            waitUntil(
                    "the job stalls",
                    () -> group.getJob(jobId).getStallReason().contains("cannot publish"));

            assertThat(group.cancelJob(jobId).statusCode()).isEqualTo(200);
        }
        assertThat(directory.resolve("output")).doesNotExist();
    }

    private boolean isManifestLookupAfterDecision(String uri, String outputName, String jobId)
            throws IOException {
        return uri.endsWith("/" + outputName + "/" + OutputLayout.MANIFEST_NAME)
                && readLoggedRecords(jobId).stream().anyMatch(MetadataRecord::hasCommitDecided);
    }
}
