package io.spotline.worker;

import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_PREEMPTED;
import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_WORKER;
import static io.spotline.protocol.message.TransferKind.TRANSFER_KIND_UPLOAD;
import static io.spotline.protocol.message.TransferOutcome.TRANSFER_OUTCOME_FAILED;
import static io.spotline.protocol.message.TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED;
import static io.spotline.protocol.message.WorkerEvent.EventCase.TASK_FAILED;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.testsupport.FileFaults;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The disk budget for unfinished files, and errors of the file system. */
class DiskFaultTest extends TestCluster {
    private static final int BUDGET_BYTES = 1 << 20;

    private static void awaitBudgetFailure(Node node, TaskSpec task, FailureKind expectedKind)
            throws Exception {
        TaskFailed failure = node.session().awaitEvent(TASK_FAILED).getTaskFailed();
        assertThat(failure.getAttemptId()).isEqualTo(task.getAttemptId());
        assertThat(failure.getKind()).isEqualTo(expectedKind);
        assertThat(failure.getRequiredDiskBytes() > BUDGET_BYTES)
                .isEqualTo(expectedKind == FAILURE_KIND_WORKER);
        assertThat(failure.getFailure().getMessage())
                .contains("temporaryBytes", "diskBudgetBytes=" + BUDGET_BYTES);
    }

    private List<String> generateLinesAndBlock(int lineCount) {
        List<String> lines = new ArrayList<>(generateLines(1, lineCount));
        lines.add("block " + directory.resolve("gate"));
        return lines;
    }

    @Test
    void finishesASmallJobBesideOneThatExceedsTheBudget() throws Exception {
        Node node =
                startNode(
                        config ->
                                config.setSlotCount(2)
                                        .setMemoryBudgetBytes(512 << 10)
                                        .setDiskBudgetBytes(BUDGET_BYTES));
        TaskSpec small = leaseTask(node, createSourceTask(0, generateLinesAndBlock(4000)));
        waitUntil("the small task blocks", () -> Files.exists(directory.resolve("blocked")));
        changeDefinition(definition -> definition.setJobId(JOB_ID + 1));
        TaskSpec.Builder large = createSourceTask(0, generateLinesAndBlock(50_000)).toBuilder();
        large.getKeyBuilder().setJobId(JOB_ID + 1);

        node.session()
                .sendMessage(LeaderMessage.newBuilder().addStartedJobs(jobStart).addTasks(large));

        assertThat(node.session().awaitEvent(TASK_FAILED).getTaskFailed().getAttemptId())
                .isEqualTo(large.getAttemptId());
        Files.createFile(directory.resolve("gate"));
        assertThat(awaitSuccess(node.session()).getKey()).isEqualTo(small.getKey());
    }

    @Test
    void abortsTaskWhoseSpillFilesExceedTheBudget() throws Exception {
        Node node =
                startNode(
                        config ->
                                config.setMemoryBudgetBytes(256 << 10)
                                        .setDiskBudgetBytes(BUDGET_BYTES));

        awaitBudgetFailure(
                node,
                leaseTask(node, createSourceTask(0, generateLinesAndBlock(50_000))),
                FAILURE_KIND_WORKER);

        waitUntil(() -> node.listFiles(".tmp").isEmpty(), () -> "a spill file is left");
        assertThat(runSourceTask(node, 1, generateLines(2, 1000)).getRecordCount()).isEqualTo(1000);
    }

    /**
     * The oldest attempt is the largest. Its spill files and its output fit the budget together.
     */
    @Test
    void finishesTheOldestAttemptThatFits() throws Exception {
        Node node =
                startNode(
                        config ->
                                config.setSlotCount(6)
                                        .setMemoryBudgetBytes(768 << 10)
                                        .setDiskBudgetBytes(BUDGET_BYTES));
        TaskSpec oldest = leaseTask(node, createSourceTask(0, generateLinesAndBlock(4500)));
        waitUntil("the oldest task blocks", () -> Files.exists(directory.resolve("blocked")));
        List<String> newerLines = new ArrayList<>(generateLines(1, 3000));
        newerLines.add("block " + directory.resolve("closed-gate"));
        for (int index = 1; index <= 5; index++) {
            long jobId = JOB_ID + index;
            changeDefinition(definition -> definition.setJobId(jobId));
            TaskSpec.Builder newer = createSourceTask(0, newerLines).toBuilder();
            newer.getKeyBuilder().setJobId(jobId);
            node.session()
                    .sendMessage(
                            LeaderMessage.newBuilder().addStartedJobs(jobStart).addTasks(newer));
        }

        TaskFailed failure = node.session().awaitEvent(TASK_FAILED).getTaskFailed();
        assertThat(failure.getAttemptId()).isNotEqualTo(oldest.getAttemptId());
        assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_PREEMPTED);
        Files.createFile(directory.resolve("gate"));
        assertThat(awaitSuccess(node.session()).getKey()).isEqualTo(oldest.getKey());
    }

    @ParameterizedTest
    @CsvSource({"stream, flip", "stream, truncate", "url, flip", "url, truncate", "url, delete"})
    void installsDamagedJarAgain(String readMethod, String damage) throws Exception {
        shareJar();
        leader.grantStoreReads();
        List<String> lines = List.of("resource " + readMethod);
        long expectedDigest = runSourceTask(startNode(), 0, lines).getDigest();
        Node node = startNode();
        runSourceTask(node, 1, List.of("no resource"));
        for (Path jar : node.listFiles("-1.jar")) {
            switch (damage) {
                case "flip" -> FileFaults.flipBit(jar);
                case "truncate" -> Files.write(jar, new byte[0]);
                default -> Files.delete(jar);
            }
        }

        leaseTask(node, createSourceTask(0, lines));

        TaskFailed failure = node.session().awaitEvent(TASK_FAILED).getTaskFailed();
        assertThat(failure.getKind()).isEqualTo(FAILURE_KIND_WORKER);
        assertThat(failure.getFailure().getMessage()).contains("the jar is damaged");
        assertThat(runSourceTask(node, 0, lines).getDigest()).isEqualTo(expectedDigest);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fetchesBroadcastInputAgainAfterItsFileWasDamaged(boolean isTruncated) throws Exception {
        defineJob(Map.of("input", "unused", "broadcast", "true"));
        // Only a slice of 4 MiB or more is mapped.
        List<String> lines = generateLines(1, 50_000);
        Node holder = startNode();
        Node node = startNode(config -> config.setFetchBudgetBytes(0));
        runSourceTask(holder, 0, lines);
        sendTable(node, List.of(runSourceTask(node, 0, lines)), holder.getPeer());
        Path file = node.getPartitionFile();
        leaseTask(node, createSourceTask(1, generateLinesAndBlock(1)));
        waitUntil("the slot is occupied", () -> Files.exists(directory.resolve("blocked")));
        long readerId = leaseTask(node, createSinkTask(1, 0, 1)).getAttemptId();
        WorkerEvent event;
        do {
            event = node.session().awaitEvent(WorkerEvent.EventCase.INPUTS_FETCHED_ATTEMPT_ID);
        } while (event.getInputsFetchedAttemptId() != readerId);

        if (isTruncated) {
            Files.write(file, new byte[0]);
        } else {
            FileFaults.flipBit(file);
        }
        Files.createFile(directory.resolve("gate"));

        awaitSuccess(node.session());
        assertThat(node.session().awaitEvent(TASK_FAILED).getTaskFailed().getKind())
                .isEqualTo(FAILURE_KIND_WORKER);
        leaseTask(node, createSinkTask(1, 0, 1));
        assertSameLines(awaitSinkLines(node), lines);
    }

    @Test
    void keepsPartitionThatCannotBeOpenedForAWhile() throws Exception {
        Node node = startNode();
        PartitionInfo partition = runSourceTask(node, 0, generateLines(1, 10));
        Path file = node.getPartitionFile();
        Path savedFile = Files.move(file, directory.resolve("saved"));
        // Opening this link fails with ELOOP, which says as little about the content as EMFILE.
        Files.createSymbolicLink(file, file);

        assertThat(runTransfer(node, createTransfer(TRANSFER_KIND_UPLOAD, partition)).getOutcome())
                .isEqualTo(TRANSFER_OUTCOME_FAILED);
        Files.move(savedFile, file, StandardCopyOption.ATOMIC_MOVE);

        assertThat(runTransfer(node, createTransfer(TRANSFER_KIND_UPLOAD, partition)).getOutcome())
                .isEqualTo(TRANSFER_OUTCOME_SUCCEEDED);
        assertThat(node.session().hasEvent(WorkerEvent.EventCase.CORRUPT_PARTITION)).isFalse();
    }

    @Test
    void abortsWaitingReaderBeforeTheRebuildThatItWaitsFor() throws Exception {
        Node holder = startNode();
        Node node =
                startNode(
                        config ->
                                config.setFetchBudgetBytes(0)
                                        .setMemoryBudgetBytes(256 << 10)
                                        .setDiskBudgetBytes(BUDGET_BYTES));
        List<PartitionInfo> partitions =
                List.of(
                        runSourceTask(holder, 0, generateLines(3, 8000)),
                        runSourceTask(holder, 1, List.of("lost")));
        sendTable(node, partitions);
        sendDelta(node, 0, holder.getPeer());
        TaskSpec reader = leaseTask(node, createSinkTask(2, 0, 1));

        leaseTask(node, createSourceTask(1, generateLinesAndBlock(4000)));

        awaitBudgetFailure(node, reader, FAILURE_KIND_PREEMPTED);
        Files.createFile(directory.resolve("gate"));
        assertThat(awaitSuccess(node.session()).getRecordCount()).isEqualTo(4001);
    }
}
