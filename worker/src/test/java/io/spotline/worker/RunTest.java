package io.spotline.worker;

import static io.spotline.protocol.message.WorkerEvent.EventCase.TASK_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.AttemptPieces;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunTest extends GridCluster {
    private static final int LINE_COUNT = 300;
    private final List<String> lines = generateLines(1, LINE_COUNT);

    private TaskSpec.Builder createRange(long first, long end) throws Exception {
        TaskSpec.Builder task =
                createSourceTask(1, lines).toBuilder()
                        .setRange(Positions.createRange(first, end))
                        .setPositionCount(LINE_COUNT);
        task.getLayoutBuilder().setRunStep(1);
        return task;
    }

    private PartitionInfo publishRun(Node node, long first, long end) throws Exception {
        leaseTask(node, createRange(first, end).setPublishesRuns(true).build());
        return awaitSuccess(node.session());
    }

    private List<String> readRows(Node reader, Node holder, PartitionInfo... rows)
            throws Exception {
        LocationUpdate.Builder table =
                LocationUpdate.newBuilder().setStage(SOURCE_STAGE).addPeers(holder.getPeer());
        for (PartitionInfo row : rows) {
            table.addDigests(row.getDigest())
                    .addTaskIndexes(row.getKey().getPartitionIndex())
                    .addPrimaryHolders(1)
                    .addAlternateHolders(0);
        }
        reader.session().sendMessage(LeaderMessage.newBuilder().addLocations(table));
        leaseTask(reader, createSinkTask(2, 0, 1));
        return awaitSinkLines(reader);
    }

    @Test
    void consumerReadsRunsInTheOrderOfTheUndividedTask() throws Exception {
        Node holder = startNode();
        PartitionInfo other = runSourceTask(holder, 0, generateLines(2, 50));
        PartitionInfo whole = publishRun(holder, 0, Positions.END);
        PartitionInfo firstRun = publishRun(holder, 0, 100);
        PartitionInfo lastRun = publishRun(holder, 100, Positions.END);
        assertThat(publishRun(holder, 0, 100).getKey()).isEqualTo(firstRun.getKey());
        Node copyHolder = startNode();
        for (PartitionInfo file : List.of(other, firstRun, lastRun)) {
            copyPartition(file, holder, copyHolder);
        }

        assertThat(whole.getKey().getRunId()).isZero();
        assertThat(firstRun.getKey().getRunId()).isEqualTo(firstRun.getDigest());
        assertThat(readRows(startNode(), copyHolder, other, firstRun, lastRun))
                .hasSize(LINE_COUNT + 50)
                .isEqualTo(readRows(startNode(), holder, other, whole));
    }

    @Test
    void dividedRebuildOfARunHasItsDigest() throws Exception {
        PartitionInfo run = publishRun(startNode(), 100, 250);
        Node pieceHolder = startNode();
        leaseTask(
                pieceHolder,
                createRange(170, 250)
                        .setKey(run.getKey())
                        .setRunRange(run.getPieceRange())
                        .build());
        PartitionInfo piece = awaitSuccess(pieceHolder.session());
        Node node = startNode();
        TaskSpec head =
                leaseTask(
                        node,
                        createRange(100, 170)
                                .setKey(run.getKey())
                                .setRunRange(run.getPieceRange())
                                .build());
        AttemptPieces.Builder pieces =
                AttemptPieces.newBuilder()
                        .setAttemptId(head.getAttemptId())
                        .setFirstPosition(170)
                        .setRecordCount(piece.getRecordCount())
                        .setFirstInputDigest(piece.getInputDigests().getBeforeFirst());
        pieces.getPiecesBuilder()
                .setStage(SOURCE_STAGE)
                .addPeers(pieceHolder.getPeer())
                .addPieceIds(piece.getKey().getPieceId())
                .addDigests(piece.getDigest())
                .addPrimaryHolders(1)
                .addAlternateHolders(0);
        node.session().sendMessage(LeaderMessage.newBuilder().addAttemptPieces(pieces));

        PartitionInfo rebuilt = awaitSuccess(node.session());
        assertThat(rebuilt.getKey()).isEqualTo(run.getKey());
        assertThat(rebuilt.getDigest()).isEqualTo(run.getDigest());
        assertThat(rebuilt.getPieceRange()).isEqualTo(run.getPieceRange());
    }

    @Test
    void fetchDoesNotMixTablesWithDifferentDigests() throws Exception {
        Node reader = startNode();
        sendTable(reader, List.of(PartitionInfo.newBuilder().setDigest(1).build()));
        leaseTask(reader, createSinkTask(1, 0, 1));
        sendTable(reader, List.of(PartitionInfo.newBuilder().setDigest(2).build()));

        assertThat(reader.session().awaitEvent(TASK_FAILED).getTaskFailed().getKind())
                .isEqualTo(FailureKind.FAILURE_KIND_PREEMPTED);
    }

    /** A copy can be the only report of a run that a new leader receives. */
    @Test
    void copyOfARunReportsTheSameBucketSample() throws Exception {
        Node holder = startNode();
        TaskSpec.Builder task = createRange(0, 100).setPublishesRuns(true);
        task.getLayoutBuilder().setBucketSampleStride(2);
        leaseTask(holder, task.build());
        PartitionInfo run = awaitSuccess(holder.session());

        TransferFinished copy =
                runTransfer(
                        startNode(),
                        createTransfer(TransferKind.TRANSFER_KIND_COPY, run)
                                .setSource(holder.getPeer())
                                .setBucketSampleStride(2));

        assertThat(run.getSampledBucketBytesList()).anyMatch(byteCount -> byteCount > 0);
        assertThat(copy.getPartition().getSampledBucketBytesList())
                .isEqualTo(run.getSampledBucketBytesList());
    }
}
