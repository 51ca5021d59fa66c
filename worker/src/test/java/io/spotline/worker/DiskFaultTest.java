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
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The disk budget for unfinished files, and errors of the file system. */
class DiskFaultTest extends TestCluster {
    private static final int BUDGET_BYTES = 1 << 20;

    private static void awaitBudgetFailure(Node node, TaskSpec task, FailureKind expectedKind)
            throws Exception {
        TaskFailed failure = node.session().awaitEvent(TASK_FAILED).getTaskFailed();
        assertThat(failure.getAttemptId()).isEqualTo(task.getAttemptId());
        assertThat(failure.getKind()).isEqualTo(expectedKind);
        assertThat(failure.getFailure().getMessage())
                .contains("temporaryBytes", "diskBudgetBytes=" + BUDGET_BYTES);
    }

    private List<String> generateLinesAndBlock(int lineCount) {
        List<String> lines = new ArrayList<>(generateLines(1, lineCount));
        lines.add("block " + directory.resolve("gate"));
        return lines;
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

    @Test
    void abortsOnlyTheJobWithTheMostTemporaryBytes() throws Exception {
        Node node =
                startNode(
                        config ->
                                config.setSlotCount(2)
                                        .setMemoryBudgetBytes(512 << 10)
                                        .setDiskBudgetBytes(BUDGET_BYTES));
        TaskSpec large = leaseTask(node, createSourceTask(0, generateLinesAndBlock(8000)));
        waitUntil("the large task blocks", () -> Files.exists(directory.resolve("blocked")));
        changeDefinition(definition -> definition.setJobId(JOB_ID + 1));
        TaskSpec.Builder small = createSourceTask(0, generateLinesAndBlock(4000)).toBuilder();
        small.getKeyBuilder().setJobId(JOB_ID + 1);

        node.session()
                .sendMessage(LeaderMessage.newBuilder().addStartedJobs(jobStart).addTasks(small));

        awaitBudgetFailure(node, large, FAILURE_KIND_WORKER);
        Files.createFile(directory.resolve("gate"));
        assertThat(awaitSuccess(node.session()).getKey()).isEqualTo(small.getKey());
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
