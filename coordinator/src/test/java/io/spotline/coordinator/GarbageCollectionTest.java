package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.tenure.LeaderContext;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.storage.object.StorageUris;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class GarbageCollectionTest extends SingleMemberFixture {
    @Test
    void deletesTheLogsOfAnUnlistedJobEarlyInATenure() throws Exception {
        group.stopMember(0);
        Path file =
                StorageUris.getPath(group.getStoreUri())
                        .resolve("task-logs/0000000000000001/000000/" + "0".repeat(32));
        Files.createDirectories(file.getParent());
        Files.writeString(file, "line");

        group.startAllMembers();

        waitUntil("the log is deleted", () -> Files.notExists(file));
    }

    @Test
    void deletesAJarOnAnIdleClusterOnlyAfterItsLastJob() throws Exception {
        SubmitRequest.Builder lateRequest = group.createRequest("late");
        String jobId = group.submitJob("output");
        group.cancelJob(group.submitJob("other"));
        Path jar =
                StorageUris.getPath(group.getStoreUri())
                        .resolve("jars/0/" + lateRequest.getJarSha256() + ".jar");
        group.stopMember(0);
        group.collectionInterval = Duration.ofMillis(100);
        group.startAllMembers();
        for (int index = 0; index < 4; index++) {
            awaitCollection();
        }
        assertThat(jar).exists();

        group.cancelJob(jobId);
        waitUntil("the jar is deleted", () -> Files.notExists(jar));

        group.wipeMember(0);
        Coordinator.recoverGroup(group.getStoreUri());
        group.collectionInterval = LeaderContext.DEFAULT_COLLECTION_INTERVAL;
        group.startAllMembers();
        assertError(group.postJob(lateRequest), "bad_jar", "has not been uploaded");
        group.submitJob("late");
        assertThat(jar).as("a deleted name is never used again").doesNotExist();
    }

    @Test
    void keepsTheJarOfASubmissionThatIsListingItsInputs() throws Exception {
        group.stopMember(0);
        group.collectionInterval = Duration.ofMillis(100);
        group.startAllMembers();
        // This job keeps the cluster busy until the listing has begun.
        String jobId = group.submitJob("other");
        Path input = Files.writeString(directory.resolve("input.txt"), "line");
        AtomicBoolean isFirstLookup = new AtomicBoolean(true);
        group.store.lookupListener =
                uri -> {
                    if (uri.endsWith("/input.txt") && isFirstLookup.getAndSet(false)) {
                        group.cancelJob(jobId);
                        for (int index = 0; index < 8; index++) {
                            awaitCollection();
                        }
                    }
                };

        String laterJobId =
                group.submitJob(group.createRequestWithInputs("output", List.of(input)));

        assertThat(group.listJobIds()).contains(laterJobId);
    }

    @Test
    void continuesACollectionAfterALastingErrorOfOneStep() throws Exception {
        group.stopMember(0);
        group.collectionInterval = Duration.ofMillis(100);
        group.store.callListener =
                _ -> {
                    if (StackWalker.getInstance()
                            .walk(
                                    frames ->
                                            frames.map(StackWalker.StackFrame::getMethodName)
                                                    .anyMatch("deleteJarsBefore"::equals))) {
                        throwUnchecked(new AccessDeniedException("jars"));
                    }
                };
        group.startAllMembers();

        awaitCollection();
    }

    @SuppressWarnings("unchecked")
    private static <E extends Exception> void throwUnchecked(Exception exception) throws E {
        throw (E) exception;
    }

    /** A collection ends with the deletion of the logs of unlisted jobs. */
    private void awaitCollection() throws Exception {
        Path logs = Files.createDirectories(directory.resolve("logs/000000"));
        Files.writeString(logs.resolve("0".repeat(32)), "line");
        Path target =
                Files.createDirectories(
                                StorageUris.getPath(group.getStoreUri()).resolve("task-logs"))
                        .resolve("0000000000000001");
        Files.move(directory.resolve("logs"), target, StandardCopyOption.ATOMIC_MOVE);
        waitUntil("the logs are deleted", () -> Files.notExists(target));
    }

    @Test
    void deletesExpiredResultsDespiteAnUncheckedErrorOfAnEarlierStep() throws Exception {
        String jobId = group.submitJob("output");
        group.stopMember(0);
        group.collectionInterval = Duration.ofMillis(100);
        group.store.argumentListener =
                uri -> {
                    if (uri.endsWith("/task-logs/")) {
                        throw new IllegalStateException("injected failure");
                    }
                };
        Path result = StorageUris.getPath(new StoreLayout(group.getStoreUri()).getResultUri(1));
        Files.writeString(Files.createDirectories(result).resolve("_manifest.json"), "row");

        group.startAllMembers();

        waitUntil("the result is deleted", () -> Files.notExists(result.resolve("_manifest.json")));
        assertThat(group.getJob(jobId).getLeaderChangeCount()).isLessThanOrEqualTo(1);
    }
}
