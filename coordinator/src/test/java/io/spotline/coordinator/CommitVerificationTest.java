package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.StoreIdentity;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit is decided only for files that are in the right store. */
class CommitVerificationTest extends SingleMemberFixture {
    @Test
    void rebuildsPartThatIsAbsentAtTheCommit() throws Exception {
        String jobId = group.submitJob("output");
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(1);
            LocalFiles.deleteTree(getAttemptsDirectory("output", jobId).resolve("rows"));
            worker.completeTasks(2);

            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }
        assertThat(directory.resolve("output/rows/part-00000.txt")).hasContent("0");
        assertThat(directory.resolve("output/rows/part-00001.txt")).hasContent("1");
    }

    @Test
    void rebuildsPartThatIsDamagedAtTheSameLengthAndTime() throws Exception {
        String jobId = group.submitJob("output");
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(1);
            Path attempt =
                    LocalFiles.listChildren(getAttemptsDirectory("output", jobId).resolve("rows"))
                            .getFirst();
            Path part = LocalFiles.listChildren(attempt).getFirst();
            FileTime time = Files.getLastModifiedTime(part);
            Files.setLastModifiedTime(Files.writeString(part, "x\n"), time);
            worker.completeTasks(1);
            waitUntil(
                    "the commit is verified",
                    () -> !worker.tasks.isEmpty() || Files.exists(directory.resolve("output")));
            assertThat(directory.resolve("output")).doesNotExist();
            worker.completeTasks(1);

            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }
        assertThat(directory.resolve("output/rows/part-00000.txt")).hasContent("0");
        assertThat(directory.resolve("output/rows/part-00001.txt")).hasContent("1");
    }

    @Test
    void readsEachPartInADirectoryOnce() throws Exception {
        AtomicInteger readCount = countPartReads();
        String jobId = group.submitJob("output");
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);

            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }
        assertThat(readCount).hasValue(2);
    }

    private AtomicInteger countPartReads() {
        AtomicInteger readCount = new AtomicInteger();
        group.store.callListener =
                _ -> {
                    if (Stream.of(Thread.currentThread().getStackTrace())
                            .anyMatch(frame -> frame.getMethodName().equals("hasDigest"))) {
                        readCount.incrementAndGet();
                    }
                };
        return readCount;
    }

    @Test
    void cancelsJobWhosePublicationIsDeniedAfterTheDecision() throws Exception {
        String jobId = group.submitJob("output");
        Path attempts = getAttemptsDirectory("output", jobId);
        group.store.lookupListener =
                uri -> {
                    if (uri.endsWith(OutputLayout.MANIFEST_NAME) && hasStagingDirectory(attempts)) {
                        throw new StoreAccessDeniedException(uri, new AccessDeniedException(uri));
                    }
                };
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            waitUntil(
                    "the job stalls",
                    () -> group.getJob(jobId).getStallReason().contains("cannot publish"));

            assertThat(group.cancelJob(jobId).statusCode()).isEqualTo(200);
        }
        group.store.lookupListener = _ -> {};
        group.stopMember(0);
        group.startAllMembers();

        assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("cancelled");
        assertThat(directory.resolve("output")).doesNotExist();
    }

    @Test
    void cancelsDeniedPublicationAfterALeaderChange() throws Exception {
        String jobId = runJobUntilPublicationIsDenied();

        group.stopMember(0);

        assertSuccessorCancelsJob(jobId);
    }

    @Test
    void cancelsDeniedPublicationAfterALeaderChangeDuringAnAttempt() throws Exception {
        String jobId = runJobUntilPublicationIsDenied();
        UnreliableStore.LookupListener denial = group.store.lookupListener;
        CountDownLatch attemptStart = new CountDownLatch(1);
        CountDownLatch tenureEnd = new CountDownLatch(1);
        group.store.lookupListener =
                uri -> {
                    if (uri.endsWith(OutputLayout.MANIFEST_NAME)) {
                        attemptStart.countDown();
                        tenureEnd.await();
                    }
                    denial.handleLookup(uri);
                };
        waitUntil("an attempt starts", () -> attemptStart.getCount() == 0);

        group.stopMember(0);
        tenureEnd.countDown();

        assertSuccessorCancelsJob(jobId);
    }

    private void assertSuccessorCancelsJob(String jobId) throws Exception {
        group.startAllMembers();
        awaitStalledPublication(jobId);

        assertThat(group.cancelJob(jobId).statusCode()).isEqualTo(200);
        assertThat(directory.resolve("output")).doesNotExist();
    }

    @Test
    void failsJobWhosePartIsDamagedDuringAStalledPublication() throws Exception {
        String jobId = runJobUntilPublicationIsDenied();
        Path attempt =
                LocalFiles.listChildren(getAttemptsDirectory("output", jobId).resolve("rows"))
                        .getFirst();

        Files.writeString(LocalFiles.listChildren(attempt).getFirst(), "x\n");

        assertPublicationFails(jobId);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "_manifest.json", "rows/part-00001.txt"})
    void failsJobWhoseStagedPathIsDeleted(String stagedPath) throws Exception {
        String jobId = runJobUntilPublicationIsDenied();
        group.store.lookupListener =
                uri -> {
                    if (uri.endsWith(OutputLayout.MANIFEST_NAME)) {
                        throw new StoreAccessDeniedException(uri, new AccessDeniedException(uri));
                    }
                };

        LocalFiles.deleteTree(getStagingDirectory(jobId).resolve(stagedPath));

        assertPublicationFails(jobId);
    }

    @Test
    void failsJobWhoseAttemptsAndStagedPartsAreDeleted() throws Exception {
        String jobId = runJobUntilPublicationIsDenied();

        LocalFiles.deleteTree(getStagingDirectory(jobId).resolve("rows"));
        LocalFiles.deleteTree(getAttemptsDirectory("output", jobId).resolve("rows"));

        assertPublicationFails(jobId);
    }

    @Test
    void failsJobWhoseStagedLinkIsReplacedByADamagedCopy() throws Exception {
        String jobId = runJobUntilPublicationIsDenied();
        Path part = getStagingDirectory(jobId).resolve("rows/part-00001.txt");

        Files.delete(part);
        Files.writeString(part, "x\n");

        assertPublicationFails(jobId);
    }

    @Test
    void cancelsCommittedJobWhoseAttemptsDirectoryIsDeleted() throws Exception {
        String jobId = group.submitJob("output");
        Path attempts = getAttemptsDirectory("output", jobId);
        group.store.lookupListener =
                uri -> {
                    if (uri.endsWith(OutputLayout.MANIFEST_NAME) && hasStagingDirectory(attempts)) {
                        LocalFiles.deleteTree(attempts);
                    }
                };
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            awaitStalledPublication(jobId);
        }

        assertThat(group.cancelJob(jobId).statusCode()).isEqualTo(200);
    }

    @Test
    void failsRestoredCommitWhosePublishedOutputIsDamaged() throws Exception {
        String jobId = runJobUntilPublicationIsDenied();
        group.wipeMember(0);
        group.store.lookupListener = _ -> {};
        // The atomic step of the cluster that ran after the backup.
        Path output = Files.move(getStagingDirectory(jobId), directory.resolve("output"));
        Files.writeString(output.resolve("rows/part-00001.txt"), "x\n");

        Coordinator.recoverGroup(group.getStoreUri());
        group.startAllMembers();

        assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("failed");
    }

    private void assertPublicationFails(String jobId) throws Exception {
        group.store.lookupListener = _ -> {};

        assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("failed");
        assertThat(directory.resolve("output")).doesNotExist();
    }

    private Path getStagingDirectory(String jobId) throws IOException {
        return findStagingDirectory(getAttemptsDirectory("output", jobId)).orElseThrow();
    }

    private String runJobUntilPublicationIsDenied() throws Exception {
        String jobId = group.submitJob("output");
        Path attempts = getAttemptsDirectory("output", jobId);
        group.store.lookupListener =
                uri -> {
                    if (uri.endsWith(OutputLayout.MANIFEST_NAME) && hasStagingDirectory(attempts)) {
                        throw new StoreAccessDeniedException(uri, new AccessDeniedException(uri));
                    }
                };
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            awaitStalledPublication(jobId);
        }
        return jobId;
    }

    private void awaitStalledPublication(String jobId) throws Exception {
        waitUntil(
                "the job stalls",
                () -> group.getJob(jobId).getStallReason().contains("cannot publish"));
    }

    private static boolean hasStagingDirectory(Path attempts) throws IOException {
        return findStagingDirectory(attempts).isPresent();
    }

    private static Optional<Path> findStagingDirectory(Path attempts) throws IOException {
        return LocalFiles.listChildren(attempts).stream()
                .filter(path -> path.toString().contains("/.staging-"))
                .findFirst();
    }

    @Test
    void publishesNothingUnderABareMountPoint() throws Exception {
        Path volume = Files.createDirectory(directory.resolve("volume"));
        String jobId = group.submitJob("volume/output");
        Path unmounted = Files.move(volume, directory.resolve("unmounted"));
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            waitUntil(
                    "the job stalls", () -> group.getJob(jobId).getStallReason().contains("mount"));
            assertThat(volume.resolve("output")).doesNotExist();

            LocalFiles.deleteTree(volume);
            Files.move(unmounted, volume);
            worker.completeTasks(2);

            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }
        assertThat(volume.resolve("output/rows/part-00001.txt")).hasContent("1");
    }

    @Test
    void recoveredJobCompletesAlthoughACleanupHasDeletedItsMarker() throws Exception {
        String jobId = group.submitJob("output");
        // The reply to a later submission follows the logging of the first job's marker.
        group.submitJob("other");
        group.wipeMember(0);
        LocalFiles.deleteTree(getAttemptsDirectory("output", jobId));

        Coordinator.recoverGroup(group.getStoreUri());
        group.startAllMembers();

        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            waitUntil(
                    "the marker exists",
                    () -> Files.exists(getAttemptsDirectory("output", jobId).resolve(".marker")));
            worker.completeTasks(4);
            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }
    }

    @Test
    void sendsTheStoreIdentityToWorkers() throws Exception {
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            waitUntil("the leader replies", () -> !worker.messages.isEmpty());
            StoreIdentity identity = worker.messages.getFirst().getStoreIdentity();

            assertThat(identity.getUri()).startsWith(group.getStoreUri());
            assertThat(identity.getContent().toByteArray())
                    .isNotEmpty()
                    .isEqualTo(Files.readAllBytes(StorageUris.getPath(identity.getUri())));
        }
    }

    @Test
    void cancelsJobWhoseOutputCannotBePublished() throws Exception {
        String jobId = group.submitJob("volume/output");
        LocalFiles.deleteTree(directory.resolve("volume"));
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            waitUntil(
                    "the job stalls", () -> group.getJob(jobId).getStallReason().contains("mount"));

            assertThat(group.cancelJob(jobId).statusCode()).isEqualTo(200);
        }
    }

    /** On S3, the last step of a former leader's publication withdraws a stale manifest. */
    @Test
    void endOfTenureDoesNotInterruptAPublication() throws Exception {
        String jobId = group.submitJob("output");
        Path attempts = getAttemptsDirectory("output", jobId);
        CountDownLatch publicationStart = new CountDownLatch(1);
        CountDownLatch tenureEnd = new CountDownLatch(1);
        AtomicReference<Thread> publicationThread = new AtomicReference<>();
        CountDownLatch lookupEnd = new CountDownLatch(1);
        group.store.lookupListener =
                uri -> {
                    if (uri.endsWith("/output/" + OutputLayout.MANIFEST_NAME)
                            && hasStagingDirectory(attempts)) {
                        publicationStart.countDown();
                        tenureEnd.await();
                        publicationThread.set(Thread.currentThread());
                        lookupEnd.countDown();
                    }
                };
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            waitUntil("the publication starts", () -> publicationStart.getCount() == 0);
        }

        group.stopMember(0);
        tenureEnd.countDown();

        waitUntil("the publication continues", () -> lookupEnd.getCount() == 0);
        waitUntil("the publication ends", () -> !publicationThread.get().isAlive());
        // The stopped leader cannot replicate its attempt at the atomic step.
        assertThat(directory.resolve("output")).doesNotExist();

        group.startAllMembers();
        assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        assertThat(directory.resolve("output/rows/part-00000.txt")).hasContent("0");
        assertThat(directory.resolve("output/rows/part-00001.txt")).hasContent("1");
    }

    @Test
    void clusterOnACopyOfTheStoreLeavesTheOriginalAlone() throws Exception {
        String jobId = group.submitJob("output");
        Path store = StorageUris.getPath(group.getStoreUri());
        Path checkpoint = store.resolve("checkpoints/" + jobId + "/0/0-1");
        Path attempt = getAttemptsDirectory("output", jobId).resolve("rows/part");
        for (Path file : List.of(checkpoint, attempt)) {
            Files.createDirectories(file.getParent());
            Files.createFile(file);
        }
        group.stopMember(0);
        try (TestGroup copy = new TestGroup(Files.createDirectory(directory.resolve("copy")), 1)) {
            Path copiedStore = StorageUris.getPath(copy.getStoreUri());
            try (Stream<Path> paths = Files.walk(store)) {
                for (Path path : paths.toList()) {
                    Files.copy(path, copiedStore.resolve(store.relativize(path)));
                }
            }
            Coordinator.recoverGroup(copy.getStoreUri());
            copy.cleanupDelays = List.of(Duration.ZERO);
            copy.startAllMembers();
            try (ScriptedWorker worker = connectToLeader(copy, createRegistration(1))) {
                worker.awaitNextRegistration();
                JobDefinition job =
                        worker.messages.stream()
                                .flatMap(message -> message.getStartedJobsList().stream())
                                .findFirst()
                                .orElseThrow()
                                .getDefinition();
                assertThat(job.getJarUri()).startsWith(copy.getStoreUri());
                assertThat(job.getCheckpointUri()).startsWith(copy.getStoreUri());
            }

            copy.cancelJob(jobId);
            waitUntil(
                    "the copy's checkpoints are deleted",
                    () -> Files.notExists(copiedStore.resolve("checkpoints/" + jobId)));
        }
        assertThat(checkpoint).exists();
        assertThat(attempt).exists();
    }

    private Path getAttemptsDirectory(String outputPath, String jobId) {
        return StorageUris.getPath(
                OutputLayout.getAttemptsUri(
                        StorageUris.formatFileUri(directory.resolve(outputPath)),
                        Identifiers.parseId(jobId)));
    }
}
