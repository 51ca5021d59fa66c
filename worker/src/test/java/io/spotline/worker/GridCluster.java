package io.spotline.worker;

import static io.spotline.protocol.message.TransferKind.TRANSFER_KIND_DECODE;
import static io.spotline.protocol.message.WorkerEvent.EventCase.SHARDS_STORED;
import static java.nio.file.StandardOpenOption.WRITE;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.ShardOrder;
import io.spotline.protocol.message.ShardsStored;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** A {@link TestCluster} with a keyed job, and the messages that send its files to relays. */
abstract class GridCluster extends TestCluster {
    static final int COLUMN_COUNT = 3;
    static final int ROW_INDEX = 1;

    @BeforeEach
    void defineKeyedJob() throws Exception {
        defineJob(Map.of("input", "unused", "keyed", "true"));
    }

    /** Returns once the worker has applied the earlier messages, since it then answers this one. */
    void awaitCommands(Node node) throws Exception {
        PartitionInfo.Builder absent = PartitionInfo.newBuilder();
        absent.getKeyBuilder().setJobId(JOB_ID).setStageIndex(1);
        runTransfer(
                node,
                createTransfer(TRANSFER_KIND_DECODE, absent.build())
                        .setRelays(Relays.newBuilder().setColumnCount(1)));
    }

    List<Node> startRelays(int count) throws Exception {
        List<Node> nodes = new ArrayList<>();
        while (nodes.size() < count) {
            nodes.add(startNode());
            awaitCommands(nodes.getLast());
        }
        return nodes;
    }

    static List<Peer> listPeers(List<Node> nodes) {
        return nodes.stream().map(Node::getPeer).toList();
    }

    /** Assigns shard i to peer i. */
    static Relays createRelays(List<Peer> peers) {
        return createRelays(COLUMN_COUNT, peers, IntStream.range(0, peers.size()).toArray());
    }

    /** Assigns shard i to peer i modulo their number. */
    static Relays createRelays(int columnCount, List<Peer> peers, int... shardIndexes) {
        Relays.Builder relays =
                Relays.newBuilder().setRowIndex(ROW_INDEX).setColumnCount(columnCount);
        for (int shardIndex : shardIndexes) {
            relays.addShardIndexes(shardIndex).addPeers(peers.get(shardIndex % peers.size()));
        }
        return relays.build();
    }

    static void sendOrder(Node holder, Relays relays, List<PartitionInfo> files) {
        ShardOrder.Builder order = ShardOrder.newBuilder().setRelays(relays).setIsBackground(true);
        files.forEach(file -> order.addKeys(file.getKey()).addDigests(file.getDigest()));
        holder.session().sendMessage(LeaderMessage.newBuilder().addShardOrders(order));
    }

    static ShardsStored storeShards(Node holder, Relays relays, PartitionInfo file)
            throws Exception {
        sendOrder(holder, relays, List.of(file));
        return awaitShards(holder);
    }

    static ShardsStored awaitShards(Node holder) throws Exception {
        return holder.session().awaitEvent(SHARDS_STORED).getShardsStored();
    }

    static void corruptShards(Node relay) throws IOException {
        Path file = relay.listFiles(".shards").getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes, WRITE);
    }
}
