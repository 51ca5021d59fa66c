package io.spotline.worker;

import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_WORKER;
import static io.spotline.protocol.message.WorkerEvent.EventCase.TASK_FAILED;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.TaskSpec;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The disk budget covers the files of tasks that have not finished. */
class DiskFaultTest extends TestCluster {
    private static final int BUDGET_BYTES = 1 << 20;

    private static void awaitBudgetFailure(Node node, TaskSpec task) throws Exception {
        TaskFailed failure = node.session().awaitEvent(TASK_FAILED).getTaskFailed();
        assertThat(failure.getAttemptId()).isEqualTo(task.getAttemptId());
        assertThat(failure.getKind()).isEqualTo(FAILURE_KIND_WORKER);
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
                node, leaseTask(node, createSourceTask(0, generateLinesAndBlock(50_000))));

        waitUntil(() -> node.listFiles(".tmp").isEmpty(), () -> "a spill file is left");
        assertThat(runSourceTask(node, 1, generateLines(2, 1000)).getRecordCount()).isEqualTo(1000);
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

        awaitBudgetFailure(node, reader);
        Files.createFile(directory.resolve("gate"));
        assertThat(awaitSuccess(node.session()).getRecordCount()).isEqualTo(4001);
    }
}
