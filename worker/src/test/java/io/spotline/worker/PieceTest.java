package io.spotline.worker;

import static io.spotline.protocol.message.WorkerEvent.EventCase.AWAITING_PIECES_ATTEMPT_ID;
import static io.spotline.protocol.message.WorkerEvent.EventCase.SPLIT;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.AttemptPieces;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.SplitRequest;
import io.spotline.protocol.message.TaskSpec;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PieceTest extends TestCluster {
    private static final int LINE_COUNT = 100;

    private TaskSpec leaseRange(Node node, List<String> lines, long first, long end)
            throws Exception {
        return leaseTask(
                node,
                createSourceTask(0, lines).toBuilder()
                        .setRange(Positions.createRange(first, end))
                        .setPositionCount(LINE_COUNT)
                        .build());
    }

    private static void sendPieces(Node node, TaskSpec head, PartitionInfo... pieces) {
        sendPieces(node, head, List.of(node.getPeer()), pieces);
    }

    private static void sendPieces(
            Node node, TaskSpec head, List<Peer> holders, PartitionInfo... pieces) {
        AttemptPieces.Builder message =
                AttemptPieces.newBuilder()
                        .setAttemptId(head.getAttemptId())
                        .setFirstPosition(pieces[0].getPieceRange().getFirst())
                        .setFirstInputDigest(pieces[0].getInputDigests().getBeforeFirst());
        message.getPiecesBuilder().setStage(SOURCE_STAGE).addAllPeers(holders);
        for (PartitionInfo piece : pieces) {
            message.getPiecesBuilder()
                    .addPieceIds(piece.getKey().getPieceId())
                    .addDigests(piece.getDigest())
                    .addPrimaryHolders(1)
                    .addAlternateHolders(holders.size() > 1 ? 2 : 0);
        }
        node.session().sendMessage(LeaderMessage.newBuilder().addAttemptPieces(message));
    }

    @Test
    void headLeavesASilentHolderForAnAlternateThatIsNamedLater() throws Exception {
        List<String> lines = generateLines(1, LINE_COUNT);
        Node holder = startNode();
        Node reader =
                startNode(
                        config ->
                                config.setPeerTimeout(Duration.ofHours(1))
                                        .setSlowPeerTimeout(Duration.ofMillis(200)));
        leaseRange(holder, lines, 50, Positions.END);
        PartitionInfo piece = awaitSuccess(holder.session());
        TaskSpec head = leaseRange(reader, lines, 0, 50);
        reader.session().awaitEvent(AWAITING_PIECES_ATTEMPT_ID);

        try (ServerSocket silentServer = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            Peer silentPeer = createSilentPeer(holder, silentServer);
            sendPieces(reader, head, List.of(silentPeer), piece);
            try (Socket _ = silentServer.accept()) {
                sendPieces(reader, head, List.of(silentPeer, holder.getPeer()), piece);

                assertThat(awaitSuccess(reader.session()).getDigest())
                        .isEqualTo(runSourceTask(startNode(), 0, lines).getDigest());
            }
        }
    }

    @Test
    void headThatIsSplitAfterFetchingItsPiecesWaitsForTheNewOnes() throws Exception {
        Path gateFile = directory.resolve("gate");
        List<String> lines = new ArrayList<>(generateLines(1, LINE_COUNT));
        lines.set(0, "block " + gateFile);
        Node node = startNode(config -> config.setSlotCount(2));
        leaseRange(node, lines, 50, Positions.END);
        PartitionInfo lastPiece = awaitSuccess(node.session());
        TaskSpec head = leaseRange(node, lines, 0, 50);
        waitUntil(() -> Files.exists(directory.resolve("blocked")), () -> "the head did not start");
        sendPieces(node, head, lastPiece);

        node.session()
                .sendMessage(
                        LeaderMessage.newBuilder()
                                .addSplits(
                                        SplitRequest.newBuilder()
                                                .setAttemptId(head.getAttemptId())
                                                .setPartCount(1)));
        long headEnd =
                node.session().awaitEvent(SPLIT).getSplit().getRanges(0).getRange().getFirst();
        leaseRange(node, lines, headEnd, 50);
        PartitionInfo middlePiece = awaitSuccess(node.session());
        Files.createFile(gateFile);
        node.session().awaitEvent(AWAITING_PIECES_ATTEMPT_ID);
        sendPieces(node, head, middlePiece, lastPiece);

        PartitionInfo result = awaitSuccess(node.session());
        assertThat(result.getRecordCount()).isEqualTo(LINE_COUNT);
        assertThat(result.getDigest()).isEqualTo(runSourceTask(startNode(), 0, lines).getDigest());
    }
}
