package io.spotline.worker;

import static io.spotline.protocol.message.WorkerEvent.EventCase.CORRUPT_PARTITION;
import static io.spotline.protocol.message.WorkerEvent.EventCase.PIECE_STORED;
import static io.spotline.protocol.message.WorkerEvent.EventCase.PUBLISHING_ATTEMPT_ID;
import static io.spotline.protocol.message.WorkerEvent.EventCase.SHARDS_STORED;
import static io.spotline.protocol.message.WorkerEvent.EventCase.SPLIT;
import static io.spotline.protocol.message.WorkerEvent.EventCase.TASK_SUCCEEDED;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.ShardInventory;
import io.spotline.protocol.message.ShardUsage;
import io.spotline.protocol.message.ShardsStored;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardSendingTest extends GridCluster {
    private void leaseStripedTask(Node producer, List<Peer> peers) throws Exception {
        leaseTask(
                producer,
                createSourceTask(0, generateLines(1, 1000)).toBuilder()
                        .setRelays(createRelays(peers))
                        .build());
    }

    private static List<Integer> awaitAllShards(Node producer) throws Exception {
        List<Integer> shardIndexes = new ArrayList<>();
        for (boolean isFinal = false; !isFinal; ) {
            ShardsStored stored = awaitShards(producer);
            shardIndexes.addAll(stored.getShardIndexesList());
            isFinal = stored.getIsFinal();
        }
        return shardIndexes;
    }

    @Test
    void taskSendsEachShardToItsRelayOrToItself() throws Exception {
        List<Node> nodes = new ArrayList<>(startRelays(4));
        // Without memory, the parity is in a temporary file.
        Node producer = startNode(config -> config.setFetchBudgetBytes(0));
        nodes.add(1, producer);
        leaseStripedTask(producer, listPeers(nodes));

        producer.session().awaitEvent(PUBLISHING_ATTEMPT_ID);
        PartitionInfo file = awaitSuccess(producer.session());
        assertThat(awaitAllShards(producer)).containsExactlyInAnyOrder(0, 1, 2, 3, 4);

        nodes.get(4).session().connection().close();
        Registration registration = leader.acceptRegistration(2).registration();
        assertThat(registration.getShardInventoriesList())
                .containsExactly(
                        ShardInventory.newBuilder()
                                .setStage(SOURCE_STAGE)
                                .setRowIndex(ROW_INDEX)
                                .setColumnCount(COLUMN_COUNT)
                                .setShardIndex(4)
                                .addPartitionIndexes(0)
                                .addDigests(file.getDigest())
                                .build());
        waitUntil(() -> producer.listFiles(".parity").isEmpty(), () -> "the parity file remains");
    }

    @Test
    void taskSendsItsShardsToTheFirstRelaysThatFollowItsLease() throws Exception {
        Path gateFile = directory.resolve("gate");
        List<Peer> peers = listPeers(startRelays(5));
        Node producer = startNode();
        List<String> lines = new ArrayList<>(generateLines(1, 1000));
        lines.set(0, "block " + gateFile);
        TaskSpec task = leaseTask(producer, createSourceTask(0, lines));
        waitUntil(() -> Files.exists(directory.resolve("blocked")), () -> "the task did not start");

        LeaderMessage.Builder message = LeaderMessage.newBuilder();
        for (List<Peer> relays : List.of(peers, peers.subList(0, 2))) {
            message.addAttemptRelaysBuilder()
                    .setAttemptId(task.getAttemptId())
                    .setRelays(createRelays(relays));
        }
        // The reply to the split shows that the worker has applied the message.
        message.addSplitsBuilder().setAttemptId(task.getAttemptId()).setKeptFraction(1);
        producer.session().sendMessage(message);
        producer.session().awaitEvent(SPLIT);
        Files.createFile(gateFile);

        producer.session().awaitEvent(PUBLISHING_ATTEMPT_ID);
        assertThat(awaitAllShards(producer)).containsExactlyInAnyOrder(0, 1, 2, 3, 4);
    }

    @Test
    void taskIsReportedWhileThreeRelaysArePaused() throws Exception {
        List<Node> nodes = startRelays(5);
        Node producer = startNode(config -> config.setLoopbackTlsEnabled(true));
        try (PausedProxy first = new PausedProxy(nodes.get(0).getPeer(), 0);
                PausedProxy second = new PausedProxy(nodes.get(1).getPeer(), 0);
                PausedProxy third = new PausedProxy(nodes.get(2).getPeer(), 0)) {
            leaseStripedTask(
                    producer,
                    List.of(
                            first.getPeer(),
                            second.getPeer(),
                            third.getPeer(),
                            nodes.get(3).getPeer(),
                            nodes.get(4).getPeer()));
            awaitSuccess(producer.session());
            ShardsStored early = awaitShards(producer);
            assertThat(early.getIsFinal()).isFalse();

            first.resumeResponses();
            producer.session()
                    .sendMessage(
                            LeaderMessage.newBuilder()
                                    .addLostWorkerIds(second.getPeer().getWorkerId())
                                    .addLostWorkerIds(third.getPeer().getWorkerId()));

            ShardsStored late = awaitShards(producer);
            assertThat(late.getIsFinal()).isTrue();
            assertThat(early.toBuilder().mergeFrom(late).getShardIndexesList())
                    .containsExactlyInAnyOrder(0, 3, 4);
        }
    }

    @Test
    void runsAreReportedInOrderAndEachIsFollowedByItsShards() throws Exception {
        List<Node> nodes = startRelays(5);
        Node producer = startNode();
        Path gateFile = directory.resolve("gate");
        List<String> lines = new ArrayList<>(generateLines(1, 20_000));
        lines.set(10_000, "block " + gateFile);
        TaskSpec.Builder task =
                createSourceTask(0, lines).toBuilder()
                        .setPublishesRuns(true)
                        .setPieceIntervalMicros(1000)
                        .setPositionCount(lines.size())
                        .setRelays(createRelays(listPeers(nodes)));
        task.getLayoutBuilder().setRunStep(1);
        leaseTask(producer, task.build());
        waitUntil(() -> Files.exists(directory.resolve("blocked")), () -> "the task did not start");
        awaitCommands(producer);
        Files.createFile(gateFile);
        waitUntil(
                () ->
                        producer.session().hasEvent(TASK_SUCCEEDED)
                                && List.copyOf(producer.session().events()).getLast().getEventCase()
                                        != TASK_SUCCEEDED,
                () -> "the task did not end");

        List<WorkerEvent> events = List.copyOf(producer.session().events());
        long position = 0;
        for (int index = 0; index < events.size(); index++) {
            WorkerEvent event = events.get(index);
            if (event.hasPieceStored() || event.hasTaskSucceeded()) {
                PartitionInfo run =
                        event.hasPieceStored()
                                ? event.getPieceStored().getPiece()
                                : event.getTaskSucceeded().getPartition();
                assertThat(run.getPieceRange().getFirst()).isEqualTo(position);
                assertThat(events.get(index + 1).getShardsStored().getKey())
                        .isEqualTo(run.getKey());
                position = run.getPieceRange().getEnd();
            }
        }
        assertThat(position).isEqualTo(Positions.END);
        assertThat(producer.session().hasEvent(PIECE_STORED)).isTrue();
    }

    @Test
    void orderReportsEachFileOnceEvenIfItIsAbsent() throws Exception {
        List<Peer> peers = listPeers(startRelays(2));
        Node holder = startNode();
        List<PartitionInfo> files = new ArrayList<>();
        for (int index = 0; index < 70; index++) {
            files.add(runSourceTask(holder, index, generateLines(index, 20)));
        }
        holder.session()
                .sendMessage(
                        LeaderMessage.newBuilder().addDeletedPartitions(files.getFirst().getKey()));
        sendOrder(holder, createRelays(COLUMN_COUNT, peers, 1, 4), files);

        List<ShardsStored> reports = new ArrayList<>();
        while (reports.size() < files.size()) {
            reports.add(awaitShards(holder));
        }
        assertThat(reports)
                .allMatch(ShardsStored::getIsFinal)
                .extracting(ShardsStored::getKey)
                .doesNotHaveDuplicates();
        assertThat(reports)
                .allMatch(
                        report ->
                                report.getShardIndexesCount()
                                        == (report.getKey().getPartitionIndex() == 0 ? 0 : 2));
        assertThat(holder.session().hasEvent(SHARDS_STORED)).isFalse();
    }

    @Test
    void relayRefusesShardsBeyondItsShareOfTheDiskUntilADeletion() throws Exception {
        Node holder = startNode();
        PartitionInfo file = runSourceTask(holder, 0, generateLines(1, 1000));
        Node relay =
                startNode(config -> config.setDiskBudgetBytes(file.getStoredBytes() * 11 / 10));
        awaitCommands(relay);
        List<Peer> peers = List.of(relay.getPeer());

        assertThat(
                        storeShards(holder, createRelays(COLUMN_COUNT, peers, 0, 1, 2), file)
                                .getShardIndexesList())
                .containsExactly(0, 1);
        ShardUsage usage =
                relay.session().awaitEvent(WorkerEvent.EventCase.SHARD_USAGE).getShardUsage();
        assertThat(usage.getStagesList()).containsExactly(SOURCE_STAGE);
        assertThat(usage.getByteCounts(0)).isPositive();
        relay.session().sendMessage(LeaderMessage.newBuilder().addDeletedShards(SOURCE_STAGE));
        waitUntil(() -> relay.listFiles(".shards").isEmpty(), () -> "the shards remain");
        assertThat(
                        storeShards(holder, createRelays(COLUMN_COUNT, peers, 2), file)
                                .getShardIndexesList())
                .containsExactly(2);

        relay.session().sendMessage(LeaderMessage.newBuilder().addEndedJobIds(JOB_ID));
        waitUntil(() -> relay.listFiles(".shards").isEmpty(), () -> "the shards remain");
        assertThat(
                        storeShards(holder, createRelays(COLUMN_COUNT, peers, 2), file)
                                .getShardIndexesList())
                .isEmpty();
        assertThat(relay.session().hasEvent(CORRUPT_PARTITION)).isFalse();
    }
}
