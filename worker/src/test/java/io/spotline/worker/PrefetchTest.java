package io.spotline.worker;

import static io.spotline.protocol.message.WorkerEvent.EventCase.CORRUPT_PARTITION;
import static io.spotline.protocol.message.WorkerEvent.EventCase.PEER_UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Prefetch;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.message.TaskSpec;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The reader prefetches partition 0 from a holder that then stops, and holds partition 1. */
class PrefetchTest extends TestCluster {
    private static final List<String> LINES = generateLines(1, 1000);
    private static final StageKey SINK_STAGE = SOURCE_STAGE.toBuilder().setStageIndex(1).build();

    private Node holder;
    private Node reader;
    private List<PartitionInfo> partitions;
    private TaskSpec task;

    @BeforeEach
    void prefetchFirstPartition() throws Exception {
        holder = startNode();
        reader = startNode();
        partitions =
                List.of(
                        runSourceTask(holder, 0, LINES.subList(0, 500)),
                        runSourceTask(reader, 1, LINES.subList(500, 1000)));
        PartitionInfo marker = runSourceTask(holder, 2, List.of("marker"));
        task = createSinkTask(2, 0, 1);
        reader.session()
                .sendMessage(
                        LeaderMessage.newBuilder()
                                .addPartialLocations(
                                        LocationUpdate.newBuilder()
                                                .setStage(SOURCE_STAGE)
                                                .setPartitionCount(2)
                                                .addPeers(holder.getPeer())
                                                .addPartitionIndexes(0)
                                                .addDigests(partitions.getFirst().getDigest())
                                                .addPrimaryHolders(1)
                                                .addAlternateHolders(0))
                                .addPrefetches(
                                        Prefetch.newBuilder()
                                                .setConsumer(SINK_STAGE)
                                                .setRange(task.getInputs(0))));
        // A copy does not overtake a prefetch, so the slice has arrived before this copy ends.
        copyPartition(marker, holder, reader);
        holder.worker().close();
    }

    @Test
    void taskAdoptsPrefetchAndKeepsPartitionWhoseDigestWasUnknown() throws Exception {
        sendTable(reader, partitions);
        leaseTask(reader, task);

        assertSameLines(awaitSinkLines(reader), LINES);
        assertThat(reader.session().hasEvent(CORRUPT_PARTITION)).isFalse();
    }

    @Test
    void ignoresPrefetchOfADigestThatWasNotCommitted() throws Exception {
        Node newHolder = startNode();
        PartitionInfo committed = runSourceTask(newHolder, 0, LINES.subList(400, 500));
        sendTable(reader, List.of(committed, partitions.getLast()), newHolder.getPeer());
        leaseTask(reader, task);

        assertSameLines(awaitSinkLines(reader), LINES.subList(400, 1000));
    }

    @Test
    void fetchesAgainAfterTheLeaderHasDroppedThePrefetch() throws Exception {
        reader.session().sendMessage(LeaderMessage.newBuilder().addDroppedPrefetches(SINK_STAGE));
        sendTable(reader, partitions, holder.getPeer());
        leaseTask(reader, task);

        assertThat(reader.session().awaitEvent(PEER_UNREACHABLE).getPeerUnreachable().getWorkerId())
                .isEqualTo(holder.worker().getWorkerId());
    }
}
