package io.spotline.worker;

import static io.spotline.protocol.message.WorkerEvent.EventCase.CORRUPT_PARTITION;
import static io.spotline.protocol.message.WorkerEvent.EventCase.INPUTS_FETCHED_ATTEMPT_ID;
import static io.spotline.protocol.message.WorkerEvent.EventCase.PEER_UNREACHABLE;
import static io.spotline.protocol.message.WorkerEvent.EventCase.TASK_FAILED;
import static io.spotline.testsupport.Conditions.waitUntil;
import static io.spotline.testsupport.FileFaults.flipBit;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.spotline.protocol.message.BroadcastRelays;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.TaskSpec;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShuffleTest extends TestCluster {
    private static final List<String> LINES = generateLines(1, 1000);

    @ParameterizedTest(name = "tls={0}, fetchBudgetBytes={1}, lineCount={2}")
    @CsvSource({
        "false, 100000000, 1000",
        "true,  100000000, 100000",
        "false, 0,         1000",
        "false, 300000,    200000",
        "false, 100000000, 1"
    })
    void shufflesLocalAndRemotePartitions(boolean usesTls, long fetchBudgetBytes, int lineCount)
            throws Exception {
        Node holder = startNode();
        Node reader =
                startNode(
                        config ->
                                config.setLoopbackTlsEnabled(usesTls)
                                        .setFetchBudgetBytes(fetchBudgetBytes));
        List<String> expectedLines = new ArrayList<>();
        List<PartitionInfo> partitions = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            List<String> lines = generateLines(index, index < 2 ? lineCount : 500);
            expectedLines.addAll(lines);
            partitions.add(runSourceTask(index == 0 ? reader : holder, index, lines));
        }
        sendTable(reader, partitions, holder.getPeer());
        leaseTask(reader, createSinkTask(4, 0, 2));
        leaseTask(reader, createSinkTask(4, 1, 2));

        List<String> lines = new ArrayList<>(awaitSinkLines(reader));
        lines.addAll(awaitSinkLines(reader));
        assertSameLines(lines, expectedLines);
    }

    @Test
    void fetchesMorePartitionsThanOneRequestHolds() throws Exception {
        Node holder = startNode();
        Node reader = startNode();
        List<PartitionInfo> partitions = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            partitions.add(runSourceTask(holder, index, LINES.subList(index, index + 1)));
        }
        sendTable(reader, partitions, holder.getPeer());
        leaseTask(reader, createSinkTask(300, 0, 1));
        assertSameLines(awaitSinkLines(reader), LINES.subList(0, 300));
    }

    @Test
    void rebuildsOnTheOnlySlotWhileAReaderWaitsForADeadHolder() throws Exception {
        Node holder = startNode();
        Node reader = startNode();
        PartitionInfo partition = runSourceTask(holder, 0, LINES);
        holder.worker().close();
        sendTable(reader, List.of(partition), holder.getPeer());
        leaseTask(reader, createSinkTask(1, 0, 1));
        for (int reportCount = 0; reportCount < 2; reportCount++) {
            assertThat(
                            reader.session()
                                    .awaitEvent(PEER_UNREACHABLE)
                                    .getPeerUnreachable()
                                    .getWorkerId())
                    .isEqualTo(holder.worker().getWorkerId());
        }
        sendDelta(reader, 0);

        assertThat(runSourceTask(reader, 0, LINES).getDigest()).isEqualTo(partition.getDigest());
        sendDelta(reader, 0, reader.getPeer());
        assertSameLines(awaitSinkLines(reader), LINES);
        assertThat(reader.session().hasEvent(TASK_FAILED)).isFalse();
    }

    @ParameterizedTest(name = "isLossAnnounced={0}")
    @ValueSource(booleans = {true, false})
    void switchesFromSilentHolderToAlternate(boolean isLossAnnounced) throws Exception {
        Node holder = startNode();
        Duration peerTimeout = isLossAnnounced ? Duration.ofHours(1) : Duration.ofMillis(500);
        Node reader = startNode(config -> config.setPeerTimeout(peerTimeout));
        PartitionInfo partition = runSourceTask(holder, 0, LINES);
        try (ServerSocket silentServer = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            Peer silentPeer = createSilentPeer(holder, silentServer);
            sendTable(reader, List.of(partition), silentPeer, holder.getPeer());
            leaseTask(reader, createSinkTask(1, 0, 1));
            try (Socket _ = silentServer.accept()) {
                if (isLossAnnounced) {
                    reader.session().sendMessage(LeaderMessage.newBuilder().addLostWorkerIds(99));
                }
                assertSameLines(awaitSinkLines(reader), LINES);
            }
        }
        assertThat(reader.session().hasEvent(PEER_UNREACHABLE)).isEqualTo(!isLossAnnounced);
    }

    @Test
    void readsFromLostWorkerOnceItIsNamedAgain() throws Exception {
        Node holder = startNode();
        Node reader = startNode();
        sendTable(reader, List.of(runSourceTask(holder, 0, LINES)), holder.getPeer());
        reader.session()
                .sendMessage(
                        LeaderMessage.newBuilder().addLostWorkerIds(holder.worker().getWorkerId()));
        leaseTask(reader, createSinkTask(1, 0, 1));
        sendDelta(reader, 0, holder.getPeer());
        assertSameLines(awaitSinkLines(reader), LINES);
    }

    @ParameterizedTest(name = "{0}, isLocal={1}")
    @CsvSource({
        "flip, false",
        "flip, true",
        "truncate, false",
        "truncate, true",
        "delete, false",
        "delete, true"
    })
    void dropsDamagedFileAndReadsTheCopy(String damage, boolean isLocal) throws Exception {
        Node holder = startNode();
        Node copyHolder = startNode();
        Node reader = isLocal ? holder : startNode();
        PartitionInfo partition = runSourceTask(copyHolder, 0, LINES);
        runSourceTask(holder, 0, LINES);
        if (!damage.equals("delete")) {
            // Serving a copy caches the descriptor and the index, which then miss the damage.
            copyPartition(partition, holder, startNode());
        }
        Path file = holder.getPartitionFile();
        switch (damage) {
            case "flip" -> flipBit(file);
            case "delete" -> Files.delete(file);
            default -> {
                try (FileChannel channel = FileChannel.open(file, WRITE)) {
                    channel.truncate(channel.size() / 2);
                }
            }
        }
        sendTable(reader, List.of(partition), holder.getPeer(), copyHolder.getPeer());
        leaseTask(reader, createSinkTask(1, 0, 1));

        assertSameLines(awaitSinkLines(reader), LINES);
        assertThat(holder.session().awaitEvent(CORRUPT_PARTITION).getCorruptPartition())
                .isEqualTo(partition.getKey());
        waitUntil(() -> !Files.exists(file), () -> file + " still exists");
    }

    @Test
    void neverServesAFileWithAnotherDigest() throws Exception {
        Node staleHolder = startNode();
        Node holder = startNode();
        Node reader = startNode();
        runSourceTask(staleHolder, 0, generateLines(2, 10));
        PartitionInfo partition = runSourceTask(holder, 0, LINES);
        sendTable(reader, List.of(partition), staleHolder.getPeer(), holder.getPeer());
        leaseTask(reader, createSinkTask(1, 0, 1));
        assertSameLines(awaitSinkLines(reader), LINES);
        staleHolder.session().awaitEvent(CORRUPT_PARTITION);
    }

    @ParameterizedTest(name = "isLocal={0}")
    @ValueSource(booleans = {true, false})
    void holderReportsAPartitionThatItLacks(boolean isLocal) throws Exception {
        Node holder = startNode();
        Node reader = isLocal ? holder : startNode();
        PartitionInfo partition = runSourceTask(holder, 0, LINES);
        holder.session()
                .sendMessage(LeaderMessage.newBuilder().addDeletedPartitions(partition.getKey()));
        waitUntil(() -> holder.listFiles(".partition").isEmpty(), () -> "the file still exists");
        sendTable(reader, List.of(partition), holder.getPeer());
        leaseTask(reader, createSinkTask(1, 0, 1));
        assertThat(holder.session().awaitEvent(CORRUPT_PARTITION).getCorruptPartition())
                .isEqualTo(partition.getKey());
    }

    @Test
    void keepsFetchedSlicesWhenTheirHolderDies() throws Exception {
        Node firstHolder = startNode();
        Node secondHolder = startNode();
        Node reader = startNode();
        List<PartitionInfo> partitions =
                List.of(
                        runSourceTask(firstHolder, 0, LINES.subList(0, 500)),
                        runSourceTask(secondHolder, 1, LINES.subList(500, 1000)));
        PartitionInfo marker = runSourceTask(firstHolder, 2, List.of("marker"));
        sendTable(reader, partitions);
        sendDelta(reader, 0, firstHolder.getPeer());
        leaseTask(reader, createSinkTask(2, 0, 1));
        // Responses arrive in order, so the slice has arrived before this copy ends.
        copyPartition(marker, firstHolder, reader);
        firstHolder.worker().close();
        assertThat(reader.session().hasEvent(INPUTS_FETCHED_ATTEMPT_ID)).isFalse();

        sendDelta(reader, 1, secondHolder.getPeer());
        assertSameLines(awaitSinkLines(reader), LINES);
    }

    /** Runs a broadcast's consumer on each of {@code readerCount} new workers, all at once. */
    private List<Node> readBroadcast(
            Peer holder,
            PartitionInfo partition,
            List<String> expectedLines,
            int readerCount,
            UnaryOperator<WorkerConfig.Builder> readerSettings)
            throws Exception {
        List<Node> readers = new ArrayList<>();
        while (readers.size() < readerCount) {
            readers.add(startNode(readerSettings));
            sendTable(readers.getLast(), List.of(partition), holder);
        }
        readers.forEach(reader -> leaseTask(reader, createSinkTask(1, 0, 1)));
        for (Node reader : readers) {
            assertSameLines(awaitSinkLines(reader), expectedLines);
        }
        return readers;
    }

    /** A reader that has spilled the slice does not relay it, so the holder serves all readers. */
    @ParameterizedTest(name = "lineCount={0}, fetchBudgetBytes={1}")
    @CsvSource({"1000, 100000000, 4", "30000, 100000000, 4", "30000, 0, 8"})
    void spreadsBroadcastOverConcurrentReaders(
            int lineCount, long fetchBudgetBytes, int expectedCopyCount) throws Exception {
        defineJob(Map.of("input", "unused", "broadcast", "true"));
        Node holder = startNode();
        List<String> lines = generateLines(1, lineCount);
        PartitionInfo partition = runSourceTask(holder, 0, lines);
        int readerCount = 8;

        try (CountingProxy proxy = new CountingProxy(holder.getPeer(), readerCount)) {
            // The handshake without TLS covers the socket addresses, so it does not pass a proxy.
            readBroadcast(
                    proxy.getPeer(),
                    partition,
                    lines,
                    readerCount,
                    config ->
                            config.setLoopbackTlsEnabled(true)
                                    .setFetchBudgetBytes(fetchBudgetBytes));

            assertThat((double) proxy.getResponseBytes() / partition.getRawBytes())
                    .as("copies of the partition that its holder has sent")
                    .isCloseTo(expectedCopyCount, within(0.4));
        }
    }

    @ParameterizedTest(name = "areRelaysDead={0}")
    @ValueSource(booleans = {true, false})
    void readsBroadcastFromHolderWhenRelaysLackIt(boolean areRelaysDead) throws Exception {
        defineJob(Map.of("input", "unused", "broadcast", "true"));
        Node holder = startNode();
        PartitionInfo partition = runSourceTask(holder, 0, LINES);
        UnaryOperator<WorkerConfig.Builder> settings =
                config -> config.setFetchBudgetBytes(100_000_000);
        for (Node relay : readBroadcast(holder.getPeer(), partition, LINES, 4, settings)) {
            if (areRelaysDead) {
                relay.worker().close();
            } else {
                relay.session()
                        .sendMessage(LeaderMessage.newBuilder().addReleasedInputs(SOURCE_STAGE));
            }
        }
        readBroadcast(holder.getPeer(), partition, LINES, 1, settings);
    }

    private static void leaseBroadcastTask(Node reader, TaskSpec task, Node... relays) {
        BroadcastRelays.Builder group = BroadcastRelays.newBuilder().setStage(SOURCE_STAGE);
        Stream.of(relays).map(Node::getPeer).forEach(group::addPeers);
        reader.session()
                .sendMessage(LeaderMessage.newBuilder().addBroadcastRelays(group).addTasks(task));
    }

    @Test
    void readsBroadcastFromTheMembersOfItsGroup() throws Exception {
        defineJob(Map.of("input", "unused", "broadcast", "true"));
        Node holder = startNode();
        List<PartitionInfo> partitions =
                List.of(
                        runSourceTask(holder, 0, LINES.subList(0, 10)),
                        runSourceTask(holder, 1, LINES.subList(10, LINES.size())));
        UnaryOperator<WorkerConfig.Builder> settings =
                config -> config.setFetchBudgetBytes(100_000_000);
        Node[] members = {startNode(settings), startNode(settings)};
        for (Node member : members) {
            sendTable(member, partitions, holder.getPeer());
            leaseBroadcastTask(member, createSinkTask(2, 0, 1), members);
        }
        for (Node member : members) {
            assertSameLines(awaitSinkLines(member), LINES);
        }

        // The table names no holder. One relay has its row in memory, and the other on disk.
        Node laterReader = startNode(settings);
        sendTable(laterReader, partitions);
        leaseBroadcastTask(laterReader, createSinkTask(2, 0, 1), members[1], holder);
        assertSameLines(awaitSinkLines(laterReader), LINES);
    }

    @ParameterizedTest(name = "isMemberDead={0}")
    @ValueSource(booleans = {true, false})
    void readsBroadcastFromHolderWhenAMemberNeverFetchesIt(boolean isMemberDead) throws Exception {
        defineJob(Map.of("input", "unused", "broadcast", "true"));
        Node holder = startNode();
        Node member = startNode();
        Node reader = startNode();
        sendTable(reader, List.of(runSourceTask(holder, 0, LINES)), holder.getPeer());
        if (isMemberDead) {
            member.worker().close();
        }

        leaseBroadcastTask(reader, createSinkTask(1, 0, 1), member);

        assertSameLines(awaitSinkLines(reader), LINES);
    }

    @Test
    void fetchesBroadcastOncePerWorker() throws Exception {
        defineJob(Map.of("input", "unused", "broadcast", "true"));
        Node holder = startNode();
        Node reader = startNode();
        sendTable(reader, List.of(runSourceTask(holder, 0, LINES)), holder.getPeer());
        leaseTask(reader, createSinkTask(1, 0, 1));
        assertSameLines(awaitSinkLines(reader), LINES);

        holder.worker().close();
        leaseTask(reader, createSinkTask(1, 0, 1));
        assertSameLines(awaitSinkLines(reader), LINES);

        reader.session().sendMessage(LeaderMessage.newBuilder().addReleasedInputs(SOURCE_STAGE));
        leaseTask(reader, createSinkTask(1, 0, 1));
        sendTable(reader, List.of(PartitionInfo.getDefaultInstance()), holder.getPeer());
        reader.session().awaitEvent(PEER_UNREACHABLE);
    }
}
