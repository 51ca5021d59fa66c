package io.spotline.worker;

import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_CANCELLED;
import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_FATAL;
import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_TASK;
import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_WORKER;
import static io.spotline.protocol.message.WorkerEvent.EventCase.ACTIVE_ATTEMPT_ID;
import static io.spotline.protocol.message.WorkerEvent.EventCase.INPUTS_FETCHED_ATTEMPT_ID;
import static io.spotline.protocol.message.WorkerEvent.EventCase.STARTED_ATTEMPT_ID;
import static io.spotline.protocol.message.WorkerEvent.EventCase.TASK_FAILED;
import static io.spotline.protocol.message.WorkerEvent.EventCase.TASK_SUCCEEDED;
import static io.spotline.testsupport.Conditions.waitUntil;
import static io.spotline.testsupport.FileFaults.flipBit;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.SideFilePeers;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.storage.object.StorageUris;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskTest extends TestCluster {
    private static final List<String> LINES = generateLines(1, 1000);

    private static TaskFailed awaitFailure(Node node, FailureKind expectedKind) throws Exception {
        TaskFailed failure = node.session().awaitEvent(TASK_FAILED).getTaskFailed();
        assertThat(failure.getKind()).as(failure.toString()).isEqualTo(expectedKind);
        return failure;
    }

    private static void awaitNoFiles(Node node, String suffix) throws Exception {
        waitUntil(() -> node.listFiles(suffix).isEmpty(), () -> node.listFiles(suffix).toString());
    }

    private TaskSpec occupySlot(Node node) throws Exception {
        TaskSpec task =
                leaseTask(node, createSourceTask(0, List.of("block " + directory.resolve("gate"))));
        waitUntil(() -> Files.exists(directory.resolve("blocked")), () -> "the task did not start");
        return task;
    }

    @Test
    void reportsActivityOfARunningTaskThatHasEmitted() throws Exception {
        Node node = startNode();

        TaskSpec task =
                leaseTask(
                        node,
                        createSourceTask(
                                0, List.of("emitted", "block " + directory.resolve("gate"))));

        assertThat(node.session().awaitEvent(ACTIVE_ATTEMPT_ID).getActiveAttemptId())
                .isEqualTo(task.getAttemptId());
    }

    @Test
    void startsQueuedTasksByPriority() throws Exception {
        Node node = startNode();
        occupySlot(node);
        leaseTask(node, createSourceTask(1, LINES).toBuilder().setPriority(5).build());
        leaseTask(node, createSourceTask(2, LINES).toBuilder().setPriority(-5).build());
        for (int taskCount = 0; taskCount < 3; taskCount++) {
            node.session().awaitEvent(INPUTS_FETCHED_ATTEMPT_ID);
        }
        Files.createFile(directory.resolve("gate"));
        for (int expectedIndex : new int[] {0, 2, 1}) {
            PartitionInfo partition = awaitSuccess(node.session());
            assertThat(partition.getKey().getPartitionIndex()).isEqualTo(expectedIndex);
            assertThat(partition.getComputeMicros()).isPositive();
        }
    }

    @Test
    void isolatedTaskSharesTheSlotsWithNoOther() throws Exception {
        Node node = startNode(config -> config.setSlotCount(2));
        occupySlot(node);
        Path secondGate = Files.createDirectory(directory.resolve("second")).resolve("gate");
        leaseTask(
                node,
                createSourceTask(1, List.of("block " + secondGate)).toBuilder()
                        .setIsolated(true)
                        .build());
        leaseTask(node, createSourceTask(2, LINES).toBuilder().setPriority(-5).build());
        for (int taskCount = 0; taskCount < 3; taskCount++) {
            node.session().awaitEvent(INPUTS_FETCHED_ATTEMPT_ID);
        }

        Files.createFile(directory.resolve("gate"));
        waitUntil(
                "the isolated task runs", () -> Files.exists(secondGate.resolveSibling("blocked")));
        Files.createFile(secondGate);

        Supplier<List<WorkerEvent.EventCase>> slotEvents =
                () ->
                        node.session().events().stream()
                                .map(WorkerEvent::getEventCase)
                                .filter(
                                        kind ->
                                                kind == STARTED_ATTEMPT_ID
                                                        || kind == TASK_SUCCEEDED)
                                .toList();
        waitUntil("all tasks have ended", () -> slotEvents.get().size() == 6);
        assertThat(slotEvents.get())
                .startsWith(
                        STARTED_ATTEMPT_ID,
                        TASK_SUCCEEDED,
                        STARTED_ATTEMPT_ID,
                        TASK_SUCCEEDED,
                        STARTED_ATTEMPT_ID);
        for (int expectedIndex = 0; expectedIndex < 3; expectedIndex++) {
            assertThat(awaitSuccess(node.session()).getKey().getPartitionIndex())
                    .isEqualTo(expectedIndex);
        }
    }

    @Test
    void absentInputIsRetriedBecauseOnlyThisWorkerMayLackIt() throws Exception {
        Node node = startNode();
        TaskSpec task = createSourceTask(0, LINES);
        String uri = task.getSplits(0).getUri();
        Files.delete(StorageUris.getPath(uri));
        leaseTask(node, task);
        assertThat(awaitFailure(node, FAILURE_KIND_TASK).getFailure().getMessage()).contains(uri);
    }

    @Test
    void cancelsFetchingQueuedAndBlockedAttempts() throws Exception {
        Node node = startNode();
        TaskSpec blocked = occupySlot(node);
        TaskSpec queued = leaseTask(node, createSourceTask(1, LINES));
        TaskSpec fetching = leaseTask(node, createSinkTask(1, 0, 1));
        for (TaskSpec task : List.of(fetching, queued, blocked)) {
            node.session()
                    .sendMessage(
                            LeaderMessage.newBuilder().addCancelledAttemptIds(task.getAttemptId()));
            assertThat(awaitFailure(node, FAILURE_KIND_CANCELLED).getAttemptId())
                    .isEqualTo(task.getAttemptId());
        }
        awaitNoFiles(node, ".partition");
        assertThat(runSourceTask(node, 2, LINES).getRecordCount()).isEqualTo(LINES.size());
    }

    @Test
    void endedJobFreesItsFilesAndReportsNothing() throws Exception {
        shareJar();
        Node node = startNode();
        leaseWithJarPeers(node, SideFilePeers.newBuilder().setReadsStore(true));
        awaitSuccess(node.session());
        runSourceTask(node, 1, LINES);
        occupySlot(node);
        node.session().sendMessage(LeaderMessage.newBuilder().addEndedJobIds(JOB_ID));
        waitUntil(
                () -> node.listFiles(".jar").size() == 1, () -> "more than the cached jar is left");
        awaitNoFiles(node, ".partition");

        Files.delete(getJarFile());
        node.session().sendMessage(LeaderMessage.newBuilder().addStartedJobs(jobStart));
        assertThat(runSourceTask(node, 2, LINES).getKey().getPartitionIndex()).isEqualTo(2);
        assertThat(node.session().hasEvent(TASK_FAILED)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"throw, thrown by the test job", "exhaust-heap, OutOfMemoryError"})
    void survivesUserError(String command, String expectedMessage) throws Exception {
        Node node = startNode();
        leaseTask(node, createSourceTask(0, List.of(command)));
        assertThat(awaitFailure(node, FAILURE_KIND_TASK).getFailure().getMessage())
                .contains(expectedMessage);
        assertThat(runSourceTask(node, 0, LINES).getRecordCount()).isEqualTo(LINES.size());
    }

    @Test
    void namesChangedInput() throws Exception {
        Node node = startNode();
        TaskSpec task = createSourceTask(0, LINES);
        String uri = task.getSplits(0).getUri();
        Files.writeString(StorageUris.getPath(uri), "changed");
        leaseTask(node, task);
        assertThat(awaitFailure(node, FAILURE_KIND_FATAL).getFailure().getMessage()).contains(uri);
    }

    @Test
    void rejectsAnotherFingerprint() throws Exception {
        changeDefinition(definition -> definition.setFingerprint("other"));
        Node node = startNode();
        leaseTask(node, createSourceTask(0, LINES));
        assertThat(awaitFailure(node, FAILURE_KIND_FATAL).getFailure().getMessage())
                .contains("fingerprint");
    }

    @Test
    void reportsAnExceptionOfDefineAsRetryable() throws Exception {
        changeDefinition(definition -> definition.removeArguments("input"));
        Node node = startNode();
        leaseTask(node, createSourceTask(0, LINES));
        assertThat(awaitFailure(node, FAILURE_KIND_TASK).getFailure().getMessage())
                .contains("input");
    }

    @Test
    void rejectsJarWithAnotherHash() throws Exception {
        flipBit(getJarFile());
        Node node = startNode();
        leaseTask(node, createSourceTask(0, LINES));
        assertThat(awaitFailure(node, FAILURE_KIND_FATAL).getFailure().getMessage())
                .contains("sha256");
    }

    @Test
    void takesJarFromPeer() throws Exception {
        shareJar();
        Node holder = startNode();
        leaseWithJarPeers(holder, SideFilePeers.newBuilder().setReadsStore(true));
        long expectedDigest = awaitSuccess(holder.session()).getDigest();
        Files.delete(getJarFile());

        Node reader = startNode();
        leaseWithJarPeers(reader, SideFilePeers.newBuilder().addPeers(holder.getPeer()));

        assertThat(awaitSuccess(reader.session()).getDigest()).isEqualTo(expectedDigest);
    }

    @Test
    void readsJarFromStoreIfNoPeerDeliversIt() throws Exception {
        shareJar();
        Peer peerWithoutJar = startNode().getPeer();
        Node reader = startNode();

        leaseWithJarPeers(reader, SideFilePeers.newBuilder().addPeers(peerWithoutJar));

        assertThat(awaitSuccess(reader.session()).getRecordCount()).isEqualTo(LINES.size());
    }

    @Test
    void rejectsSharedJarWithAnotherHash() throws Exception {
        shareJar();
        flipBit(getJarFile());
        Node node = startNode();

        leaseWithJarPeers(node, SideFilePeers.newBuilder().setReadsStore(true));

        assertThat(awaitFailure(node, FAILURE_KIND_FATAL).getFailure().getMessage())
                .contains("sha256");
    }

    private void leaseWithJarPeers(Node node, SideFilePeers.Builder peers) throws Exception {
        leaseTask(node, createSourceTask(0, LINES));
        peers.setKey(
                node.session()
                        .awaitEvent(WorkerEvent.EventCase.REQUESTED_SIDE_FILE_KEY)
                        .getRequestedSideFileKey());
        node.session().sendMessage(LeaderMessage.newBuilder().addSideFilePeers(peers));
    }

    @Test
    void exceededDiskBudgetIsTransientUntilSpaceIsFreed() throws Exception {
        long storedBytes = runSourceTask(startNode(), 0, LINES).getStoredBytes();
        Node node = startNode(config -> config.setDiskBudgetBytes(storedBytes * 3 / 2));
        PartitionInfo first = runSourceTask(node, 0, LINES);
        leaseTask(node, createSourceTask(1, LINES));
        TaskFailed failure = awaitFailure(node, FAILURE_KIND_WORKER);
        assertThat(failure.getFailure().getMessage()).contains("diskBudgetBytes");
        assertThat(failure.getExceedsDiskBudget()).isTrue();

        node.session().sendMessage(LeaderMessage.newBuilder().addDeletedPartitions(first.getKey()));
        awaitNoFiles(node, ".partition");
        assertThat(runSourceTask(node, 1, LINES).getRecordCount()).isEqualTo(LINES.size());
    }

    @Test
    void releasesTheLeaseOfAnUnwritableOutputAndReportsNoOutage() throws Exception {
        Path link =
                Files.createSymbolicLink(directory.resolve("results"), directory.resolve("absent"));
        changeDefinition(definition -> definition.setOutputUri(link.toUri() + "/run"));
        Node node = startNode();
        sendTable(node, List.of(runSourceTask(node, 0, LINES)), node.getPeer());

        leaseTask(node, createSinkTask(1, 0, 1));

        assertThat(awaitFailure(node, FailureKind.FAILURE_KIND_STORE).getFailure().getMessage())
                .contains(link.toString());
        assertThat(node.session().hasEvent(WorkerEvent.EventCase.STORE_REACHABLE)).isFalse();
    }

    @Test
    void releasesTheLeaseOfAJobWhoseJarIsUnreadable() throws Exception {
        shareJar();
        leader.grantStoreReads();
        Node node = startNode();
        runSourceTask(node, 0, LINES);
        Path link = directory.resolve("cyclic.jar");
        Files.createSymbolicLink(link, link);
        changeDefinition(
                definition ->
                        definition
                                .setJobId(JOB_ID + 1)
                                .setJarSha256("0".repeat(64))
                                .setJarUri("file://" + link));
        TaskSpec.Builder task = createSourceTask(0, LINES).toBuilder();
        task.getKeyBuilder().setJobId(JOB_ID + 1);

        node.session()
                .sendMessage(LeaderMessage.newBuilder().addStartedJobs(jobStart).addTasks(task));

        assertThat(awaitFailure(node, FailureKind.FAILURE_KIND_STORE).getFailure().getMessage())
                .contains(link.toString());
    }

    @Test
    void secondAttemptReportsItsDigestAndKeepsTheFirstFile() throws Exception {
        Node node = startNode();
        PartitionInfo first = runSourceTask(node, 0, LINES);
        PartitionInfo second = runSourceTask(node, 0, generateLines(2, 10));
        assertThat(second.getDigest()).isNotEqualTo(first.getDigest());

        sendTable(node, List.of(first), node.getPeer());
        leaseTask(node, createSinkTask(1, 0, 1));
        assertSameLines(awaitSinkLines(node), LINES);
    }
}
