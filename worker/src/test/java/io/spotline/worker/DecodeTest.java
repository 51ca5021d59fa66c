package io.spotline.worker;

import static io.spotline.protocol.message.TransferKind.TRANSFER_KIND_DECODE;
import static io.spotline.protocol.message.TransferOutcome.TRANSFER_OUTCOME_FAILED;
import static io.spotline.protocol.message.TransferOutcome.TRANSFER_OUTCOME_SOURCE_INVALID;
import static io.spotline.protocol.message.TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.format.partition.Compression;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.ShardsStored;
import io.spotline.protocol.message.TransferFinished;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DecodeTest extends GridCluster {
    private boolean holderHasMemory = true;
    private Node holder;
    private PartitionInfo file;

    private ShardsStored storeLines(List<String> lines, Relays relays) throws Exception {
        // Without memory, a holder encodes from its file into a temporary one.
        holder = startNode(config -> config.setFetchBudgetBytes(holderHasMemory ? 1 << 28 : 0));
        file = runSourceTask(holder, 0, lines);
        ShardsStored stored = storeShards(holder, relays, file);
        assertThat(stored.getShardIndexesList())
                .containsExactlyInAnyOrderElementsOf(relays.getShardIndexesList());
        return stored;
    }

    private TransferFinished decodeFile(Node target, Relays relays) throws Exception {
        return runTransfer(target, createTransfer(TRANSFER_KIND_DECODE, file).setRelays(relays));
    }

    private void assertDecodes(Node target, Relays relays) throws Exception {
        TransferFinished result = decodeFile(target, relays);
        assertThat(result.getOutcome()).isEqualTo(TRANSFER_OUTCOME_SUCCEEDED);
        assertThat(result.getPartition()).isEqualTo(file.toBuilder().clearInputDigests().build());
        assertThat(target.getPartitionFile()).hasSameBinaryContentAs(holder.getPartitionFile());
        assertThat(target.listFiles(""))
                .noneMatch(path -> path.getFileName().toString().startsWith("decode"));
        target.session()
                .sendMessage(LeaderMessage.newBuilder().addDeletedPartitions(file.getKey()));
        waitUntil(() -> target.listFiles(".partition").isEmpty(), () -> "the file remains");
    }

    @ParameterizedTest
    @CsvSource({
        "2, 60000, true",
        "2, 60000, false",
        "3, 0, true",
        "3, 0, false",
        "3, 1, true",
        "5, 3000, true",
        "32, 3000, true",
        "32, 3000, false"
    })
    void restoresTheSameBytesFromTheFewestShards(int columnCount, int lineCount, boolean hasMemory)
            throws Exception {
        holderHasMemory = hasMemory;
        List<Node> nodes = startRelays(3);
        List<Peer> peers = listPeers(nodes);
        ShardsStored stored =
                storeLines(
                        generateLines(1, lineCount),
                        createRelays(
                                columnCount, peers, IntStream.range(0, 4 * columnCount).toArray()));
        assertThat(stored.getDataBytes())
                .isBetween(file.getStoredBytes() - 200, file.getStoredBytes());

        for (int firstIndex : List.of(0, 1, columnCount)) {
            assertDecodes(
                    nodes.getFirst(),
                    createRelays(
                            columnCount,
                            peers,
                            IntStream.range(firstIndex, firstIndex + columnCount).toArray()));
        }
        assertThat(
                        decodeFile(
                                        nodes.getFirst(),
                                        createRelays(
                                                columnCount,
                                                peers,
                                                IntStream.range(1, columnCount).toArray()))
                                .getOutcome())
                .isEqualTo(TRANSFER_OUTCOME_SOURCE_INVALID);
    }

    @ParameterizedTest
    @ValueSource(strings = {"00", "00,01,zz", "00,a,b,c,d"})
    void frequentKeysChangeNeitherTheSizeNorTheStrengthOfTheCode(String keys) throws Exception {
        List<Peer> peers = listPeers(startRelays(2));
        List<String> lines = new ArrayList<>(generateLines(1, 500));
        for (String key : keys.split(",", -1)) {
            generateLines(2, 5000).forEach(line -> lines.add((key + "0").substring(0, 2) + line));
        }
        ShardsStored stored =
                storeLines(lines, createRelays(16, peers, IntStream.range(0, 32).toArray()));
        Node target = startNode();

        assertThat(stored.getDataBytes()).isLessThan(file.getStoredBytes());
        assertThat(stored.getParityBytes()).isLessThan(file.getStoredBytes() + 32);
        for (int firstIndex : List.of(0, 1, 7, 16)) {
            assertDecodes(
                    target,
                    createRelays(
                            16, peers, IntStream.range(firstIndex, firstIndex + 16).toArray()));
        }
    }

    @Test
    void replacesCorruptAbsentAndPausedShards() throws Exception {
        List<Node> nodes = startRelays(6);
        List<Peer> peers = new ArrayList<>(listPeers(nodes));
        storeLines(generateLines(1, 3000), createRelays(COLUMN_COUNT, peers, 0, 2, 3, 4, 5));
        corruptShards(nodes.getFirst());

        try (PausedProxy proxy = new PausedProxy(peers.get(2), 0)) {
            peers.set(2, proxy.getPeer());
            assertDecodes(
                    startNode(config -> config.setLoopbackTlsEnabled(true)), createRelays(peers));
            proxy.awaitPause();
        }
    }

    @Test
    void failsWithoutBlamingTheShardsIfAnUnreachableRelayMayHaveOne() throws Exception {
        List<Node> nodes = startRelays(4);
        Relays relays = createRelays(listPeers(nodes));
        storeLines(generateLines(1, 3000), relays);
        Node target = startNode();

        corruptShards(nodes.get(0));
        nodes.get(1).worker().close();
        assertThat(decodeFile(target, relays).getOutcome()).isEqualTo(TRANSFER_OUTCOME_FAILED);
        corruptShards(nodes.get(2));
        assertThat(decodeFile(target, relays).getOutcome())
                .isEqualTo(TRANSFER_OUTCOME_SOURCE_INVALID);
        assertThat(target.listFiles(".partition")).isEmpty();
    }

    @Test
    void neverMixesCodewordsWithOneDigest() throws Exception {
        List<Peer> peers = listPeers(startRelays(2));
        List<String> lines =
                generateLines(1, 3000).stream().map(line -> line + "x".repeat(100)).toList();
        Node otherHolder = startNode(config -> config.setCompression(Compression.ZSTD));
        PartitionInfo otherFile = runSourceTask(otherHolder, 0, lines);
        storeShards(otherHolder, createRelays(COLUMN_COUNT, peers, 0, 1), otherFile);
        storeLines(lines, createRelays(COLUMN_COUNT, peers, 2, 3, 4));
        assertThat(otherFile.getDigest()).isEqualTo(file.getDigest());
        assertThat(otherFile.getStoredBytes()).isNotEqualTo(file.getStoredBytes());
        Node target = startNode();

        assertThat(decodeFile(target, createRelays(COLUMN_COUNT, peers, 0, 1, 2, 3)).getOutcome())
                .isEqualTo(TRANSFER_OUTCOME_SOURCE_INVALID);
        assertDecodes(target, createRelays(COLUMN_COUNT, peers, 0, 1, 2, 3, 4));
    }
}
