package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.TransferKind.TRANSFER_KIND_DECODE;
import static io.spotline.protocol.message.TransferOutcome.TRANSFER_OUTCOME_SOURCE_INVALID;
import static io.spotline.protocol.message.TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.spotline.protocol.message.CheckpointSaved;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.ShardOrder;
import io.spotline.protocol.message.ShardsStored;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.message.StageReport;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with a completed stage of one file per worker, striped on a grid of 3 by 3. */
class GridTest {
    private static final int WORKER_COUNT = 9;
    private static final int COLUMN_COUNT = 3;
    private static final int PARITY_COUNT = 2;
    private static final long DIGEST = 1;
    private static final long SHARD_BYTES = 333;
    private static final long DISK_BUDGET_BYTES = 1_000_000;
    private static final StageKey STAGE =
            StageKey.newBuilder().setJobId(ScriptedCluster.JOB_ID).build();

    private record Decoding(long workerId, Transfer transfer) {}

    private ScriptedCluster cluster;
    private long computeMicros = 1000;
    private List<Lease> producers;

    /** The producer whose file a test observes. */
    private Lease producer;

    @BeforeEach
    void completeStripedStage() {
        cluster = new ScriptedCluster();
        LongStream.rangeClosed(1, WORKER_COUNT)
                .forEach(
                        workerId ->
                                cluster.registerWorker(
                                        cluster.createRegistration(workerId, 1)
                                                .setDiskBudgetBytes(DISK_BUDGET_BYTES)));
        cluster.submitChain(
                3, WORKER_COUNT, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.ADAPTIVE_GRID);
        producers = List.copyOf(cluster.leases);
        producer = producers.getFirst();
        for (Lease lease : producers) {
            cluster.leases.remove(lease);
            WorkerEvent.Builder success = WorkerEvent.newBuilder();
            success.getTaskSucceededBuilder()
                    .setAttemptId(lease.task().getAttemptId())
                    .setPartition(describeFile(lease.task().getKey()));
            cluster.reportEvent(
                    lease.workerId(),
                    success,
                    createAcknowledgement(lease.task().getKey(), DIGEST, lease.task().getRelays()));
        }
    }

    /** Starts again with a stage whose work is worth parity against bursts. */
    private void completeExpensiveStage() {
        computeMicros = 200_000;
        completeStripedStage();
    }

    private PartitionInfo describeFile(PartitionKey key) {
        return PartitionInfo.newBuilder()
                .setKey(key)
                .setDigest(DIGEST)
                .setRawBytes(1000)
                .setStoredBytes(1000)
                .setComputeMicros(computeMicros)
                .build();
    }

    private static WorkerEvent.Builder createAcknowledgement(
            PartitionKey key, long digest, Relays relays) {
        return WorkerEvent.newBuilder()
                .setShardsStored(
                        ShardsStored.newBuilder()
                                .setKey(key)
                                .setDigest(digest)
                                .setRowIndex(relays.getRowIndex())
                                .addAllShardIndexes(relays.getShardIndexesList())
                                .addAllRelayIds(listRelayIds(relays))
                                .setDataBytes(SHARD_BYTES * relays.getShardIndexesCount())
                                .setIsFinal(true));
    }

    private static List<Long> listRelayIds(Relays relays) {
        return relays.getPeersList().stream().map(Peer::getWorkerId).toList();
    }

    @Test
    void attributesCopiedBytesToFirstShardsAndRefills() {
        cluster.removeWorker(listOtherRelayIds(1).getFirst());
        acknowledgeOrders(producer.workerId());

        JobReport report = cluster.createReport();
        assertThat(report.getCopiedBytesByCauseMap())
                .containsOnly(
                        entry("stripes", (double) WORKER_COUNT * COLUMN_COUNT * SHARD_BYTES),
                        entry("parity", (double) WORKER_COUNT * PARITY_COUNT * SHARD_BYTES),
                        entry("refill_after_loss", (double) SHARD_BYTES))
                .isEqualTo(report.getStages(0).getCopiedBytesByCauseMap());
        assertThat(report.getCopiedBytes())
                .isEqualTo((WORKER_COUNT * (COLUMN_COUNT + PARITY_COUNT) + 1.0) * SHARD_BYTES);
    }

    @Test
    void movesOnlyTheShardsOfARelayWhoseDiskIsFull() {
        long relayId = listOtherRelayIds(1).getFirst();
        cluster.partitionBytes = DISK_BUDGET_BYTES * 79 / 100;
        cluster.finishTask(
                cluster.leases.stream()
                        .filter(lease -> lease.workerId() == relayId)
                        .findFirst()
                        .orElseThrow(),
                DIGEST);
        cluster.advanceTime(200_000);

        cluster.messagesByWorkerId.forEach(
                (workerId, messages) ->
                        assertThat(
                                        messages.stream()
                                                .anyMatch(
                                                        message ->
                                                                message.getDeletedShardsList()
                                                                        .contains(STAGE)))
                                .isEqualTo(workerId == relayId));
        assertThat(cluster.messagesByWorkerId.get(producer.workerId()))
                .flatMap(LeaderMessage::getShardOrdersList)
                .filteredOn(order -> order.getKeysList().contains(producer.task().getKey()))
                .isNotEmpty()
                .allSatisfy(
                        order ->
                                assertThat(listRelayIds(order.getRelays()))
                                        .doesNotContain(relayId));
    }

    /** Returns the relays of the observed file's first {@code count} shards that are on peers. */
    private List<Long> listOtherRelayIds(int count) {
        return listRelayIds(producer.task().getRelays()).stream()
                .filter(workerId -> workerId != producer.workerId())
                .limit(count)
                .toList();
    }

    private List<ShardOrder> listOrders(long workerId) {
        return cluster.messagesByWorkerId.get(workerId).stream()
                .flatMap(message -> message.getShardOrdersList().stream())
                .filter(order -> order.getKeysList().contains(producer.task().getKey()))
                .toList();
    }

    /** Acknowledges the shards of the observed file that {@code workerId} was ordered to send. */
    private void acknowledgeOrders(long workerId) {
        for (int index = 0; index < listOrders(workerId).size(); index++) {
            Relays relays = listOrders(workerId).get(index).getRelays();
            cluster.reportEvent(
                    workerId, createAcknowledgement(producer.task().getKey(), DIGEST, relays));
        }
    }

    private List<Decoding> listDecodings() {
        List<Decoding> decodings = new ArrayList<>();
        cluster.transfersByWorkerId.forEach(
                (workerId, transfers) ->
                        transfers.stream()
                                .filter(transfer -> transfer.getKind() == TRANSFER_KIND_DECODE)
                                .filter(
                                        transfer ->
                                                transfer.getKey().equals(producer.task().getKey()))
                                .forEach(
                                        transfer ->
                                                decodings.add(new Decoding(workerId, transfer))));
        return decodings;
    }

    private void finishDecoding(Decoding decoding, TransferOutcome outcome) {
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.getTransferFinishedBuilder()
                .setTransferId(decoding.transfer.getTransferId())
                .setKind(TRANSFER_KIND_DECODE)
                .setOutcome(outcome)
                .setPartition(describeFile(decoding.transfer.getKey()));
        cluster.reportEvent(decoding.workerId, event);
    }

    private boolean isRebuilding() {
        return cluster.leases.stream()
                .anyMatch(lease -> lease.task().getKey().equals(producer.task().getKey()));
    }

    /** Registers all workers but {@code lostIds} with a new leader, with their files and shards. */
    private void replaceLeader(Set<Long> lostIds, long shardDigest) {
        cluster.replaceLeader();
        for (Lease worker : producers) {
            if (lostIds.contains(worker.workerId())) {
                continue;
            }
            Registration.Builder registration =
                    cluster.createRegistration(worker.workerId(), 1)
                            .addPartitions(describeFile(worker.task().getKey()));
            for (int rowIndex = 0; rowIndex < WORKER_COUNT / COLUMN_COUNT; rowIndex++) {
                addShardInventory(registration, rowIndex, shardDigest);
            }
            cluster.registerWorker(registration);
        }
        cluster.advanceTime(10 * ScriptedCluster.GRACE_MICROS);
    }

    private void addShardInventory(Registration.Builder registration, int rowIndex, long digest) {
        List<Lease> senders =
                producers.stream()
                        .filter(lease -> lease.task().getRelays().getRowIndex() == rowIndex)
                        .toList();
        int shardIndex =
                listRelayIds(senders.getFirst().task().getRelays())
                        .indexOf(registration.getPeer().getWorkerId());
        if (shardIndex >= 0) {
            var inventory =
                    registration
                            .addShardInventoriesBuilder()
                            .setStage(STAGE)
                            .setRowIndex(rowIndex)
                            .setColumnCount(COLUMN_COUNT)
                            .setShardIndex(shardIndex);
            for (Lease sender : senders) {
                inventory
                        .addPartitionIndexes(sender.task().getKey().getPartitionIndex())
                        .addDigests(digest);
            }
        }
    }

    @Test
    void placesEachShardOfAFileOnAnotherRelayAndEachStripeOffItsProducer() {
        Set<Long> stripeRelayIds = new HashSet<>();
        for (Lease lease : producers) {
            List<Long> relayIds = listRelayIds(lease.task().getRelays());
            assertThat(relayIds).hasSize(COLUMN_COUNT + PARITY_COUNT).doesNotHaveDuplicates();
            assertThat(relayIds.subList(0, COLUMN_COUNT)).doesNotContain(lease.workerId());
            stripeRelayIds.addAll(relayIds.subList(0, COLUMN_COUNT));
        }
        assertThat(stripeRelayIds).hasSize(WORKER_COUNT);
        assertThat(cluster.locationUpdates.getFirst().getGridRowsList())
                .hasSize(WORKER_COUNT)
                .doesNotContain(0);
        assertThat(cluster.locationUpdates.getFirst().getCellRelaysList())
                .hasSize(WORKER_COUNT)
                .doesNotContain(0);
    }

    @Test
    void sendsTheStripeOfALostRelayToANewOneAtOnce() {
        List<Long> relayIds = listRelayIds(producer.task().getRelays());
        acknowledgeOrders(producer.workerId());

        cluster.removeWorker(relayIds.getFirst());

        ShardOrder order = listOrders(producer.workerId()).getLast();
        assertThat(order.getRelays().getShardIndexesList()).containsExactly(0);
        assertThat(listRelayIds(order.getRelays())).doesNotContainAnyElementsOf(relayIds);
        assertThat(order.getIsBackground()).isFalse();
    }

    private List<Long> listNeighborIds(long workerId) {
        return cluster.messagesByWorkerId.get(workerId).stream()
                .flatMap(message -> message.getNeighborsList().stream())
                .map(Peer::getWorkerId)
                .toList();
    }

    @Test
    void introducesAReplacementAndItsNeighborsToEachOther() {
        List<Long> relayIds = listRelayIds(producer.task().getRelays()).subList(0, COLUMN_COUNT);
        long newWorkerId = WORKER_COUNT + 1;
        assertThat(listNeighborIds(producer.workerId())).hasSize(4).containsAll(relayIds);

        cluster.removeWorker(relayIds.getFirst());
        cluster.addWorker(newWorkerId, 1);
        cluster.advanceTime(1_000_000);

        assertThat(listNeighborIds(newWorkerId))
                .containsExactlyInAnyOrderElementsOf(listNeighborIds(relayIds.getFirst()));
        assertThat(listNeighborIds(producer.workerId())).contains(newWorkerId);
    }

    @Test
    void sendsNoStripeToANewWorkerWhileOlderOnesCanTakeIt() {
        List<Long> relayIds = listRelayIds(producer.task().getRelays());
        long newWorkerId = WORKER_COUNT + 1;
        cluster.advanceTime(30_000_000);
        acknowledgeOrders(producer.workerId());
        cluster.addWorker(newWorkerId, 1);

        cluster.removeWorker(relayIds.getFirst());

        Relays relays = listOrders(producer.workerId()).getLast().getRelays();
        assertThat(relays.getShardIndexesList()).containsExactly(0);
        assertThat(listRelayIds(relays)).doesNotContain(newWorkerId);
    }

    @Test
    void decodesTheFileOfALostProducerAndRepairsFromItsNewHolder() {
        cluster.removeWorker(producer.workerId());

        assertThat(isRebuilding()).isFalse();
        assertThat(listDecodings()).hasSize(1);
        Decoding decoding = listDecodings().getFirst();
        finishDecoding(decoding, TRANSFER_OUTCOME_SUCCEEDED);
        acknowledgeOrders(decoding.workerId);
        cluster.removeWorker(listOtherRelayIds(1).getFirst());
        assertThat(listOrders(decoding.workerId).getLast().getRelays().getShardIndexesList())
                .contains(0);
    }

    @Test
    void rebuildsAFileOnlyOnceItLacksMoreShardsThanItHasParity() {
        List<Long> relayIds = listOtherRelayIds(PARITY_COUNT + 1);
        cluster.removeWorker(producer.workerId());

        relayIds.subList(0, PARITY_COUNT).forEach(cluster::removeWorker);
        assertThat(isRebuilding()).isFalse();

        cluster.removeWorker(relayIds.getLast());
        assertThat(isRebuilding()).isTrue();
    }

    @Test
    void widensTheCodeInTheBackgroundToTheParityCountOfThePolicy() {
        completeExpensiveStage();
        assertThat(listOrders(producer.workerId())).isEmpty();
        cluster.advanceTime(2_000_000);
        int parityCount = cluster.createReport().getStages(0).getParityCount();
        acknowledgeOrders(producer.workerId());
        List<ShardOrder> orders = listOrders(producer.workerId());

        assertThat(parityCount).isGreaterThan(PARITY_COUNT);
        assertThat(orders).allMatch(ShardOrder::getIsBackground);
        assertThat(
                        orders.stream()
                                .flatMap(order -> order.getRelays().getShardIndexesList().stream()))
                .containsExactlyElementsOf(
                        IntStream.range(COLUMN_COUNT + PARITY_COUNT, COLUMN_COUNT + parityCount)
                                .boxed()
                                .toList());
        listOtherRelayIds(PARITY_COUNT + 1).forEach(cluster::removeWorker);
        cluster.removeWorker(producer.workerId());
        assertThat(isRebuilding()).isFalse();
    }

    @Test
    void copiesAFileWhoseShardsTheRelaysRefuse() {
        listOtherRelayIds(PARITY_COUNT + 1).forEach(cluster::removeWorker);
        for (int index = 0; index < listOrders(producer.workerId()).size(); index++) {
            Relays.Builder noRelays =
                    listOrders(producer.workerId()).get(index).getRelays().toBuilder()
                            .clearPeers()
                            .clearShardIndexes();
            cluster.reportEvent(
                    producer.workerId(),
                    createAcknowledgement(producer.task().getKey(), DIGEST, noRelays.build()));
        }
        cluster.advanceTime(1_000_000);

        assertThat(cluster.transfersByWorkerId.values().stream().flatMap(List::stream))
                .anyMatch(
                        transfer ->
                                transfer.getKind() == TransferKind.TRANSFER_KIND_COPY
                                        && transfer.getKey().equals(producer.task().getKey()));
    }

    @Test
    void evictsReportedShardsThatBelongToNoCodeword() {
        long relayId = listOtherRelayIds(1).getFirst();
        StageKey unstripedStage = STAGE.toBuilder().setStageIndex(2).build();
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.getShardUsageBuilder()
                .addStages(unstripedStage)
                .addByteCounts(DISK_BUDGET_BYTES * 79 / 100);

        cluster.reportEvent(relayId, event);
        cluster.advanceTime(200_000);

        assertThat(cluster.messagesByWorkerId.get(relayId))
                .flatMap(LeaderMessage::getDeletedShardsList)
                .containsExactly(unstripedStage);
    }

    @Test
    void rebuildsAFileWhoseShardsAreInvalid() {
        cluster.removeWorker(producer.workerId());

        finishDecoding(listDecodings().getFirst(), TRANSFER_OUTCOME_SOURCE_INVALID);

        assertThat(isRebuilding()).isTrue();
    }

    @Test
    void repeatsTheDecodingOfALostWorker() {
        cluster.removeWorker(producer.workerId());

        cluster.removeWorker(listDecodings().getFirst().workerId);

        assertThat(listDecodings()).hasSize(2);
        assertThat(isRebuilding()).isFalse();
    }

    @Test
    void countsNoShardOfAnotherDigestOrOfAFormerRelay() {
        listOtherRelayIds(PARITY_COUNT + 1).forEach(cluster::removeWorker);
        PartitionKey key = producer.task().getKey();
        cluster.reportEvent(
                producer.workerId(),
                createAcknowledgement(key, DIGEST, producer.task().getRelays()));
        Relays newRelays = listOrders(producer.workerId()).getLast().getRelays();
        assertThat(newRelays.getShardIndexesList()).contains(0);
        cluster.reportEvent(producer.workerId(), createAcknowledgement(key, DIGEST + 1, newRelays));

        cluster.removeWorker(producer.workerId());

        assertThat(listDecodings()).isEmpty();
        assertThat(isRebuilding()).isTrue();
    }

    @Test
    void newLeaderDecodesFromAdoptedShards() {
        replaceLeader(Set.of(producer.workerId(), listOtherRelayIds(1).getFirst()), DIGEST);

        assertThat(isRebuilding()).isFalse();
        assertThat(listDecodings()).hasSize(1);
        assertThat(listRelayIds(listDecodings().getFirst().transfer.getRelays()))
                .isEqualTo(
                        listOtherRelayIds(COLUMN_COUNT + PARITY_COUNT).stream().skip(1).toList());
    }

    @Test
    void newLeaderAdoptsNoShardsOfAnUnacceptedAttempt() {
        replaceLeader(Set.of(producer.workerId()), DIGEST + 1);

        assertThat(listDecodings()).isEmpty();
        assertThat(isRebuilding()).isTrue();
    }

    @Test
    void newLeaderReportsTheCodeOfAStageWithoutShards() {
        completeExpensiveStage();
        cluster.advanceTime(2_000_000);
        StageReport expected = cluster.createReport().getStages(0);

        cluster.replaceLeader();

        StageReport actual = cluster.createReport().getStages(0);
        assertThat(actual.getStripeCount()).isEqualTo(COLUMN_COUNT);
        assertThat(actual.getParityCount()).isPositive().isEqualTo(expected.getParityCount());
    }

    @Test
    void deletesTheShardsOfAStageThatNoRebuildCanRead() {
        cluster.finishStagesBefore(2);
        CheckpointSaved.Builder checkpoint = CheckpointSaved.newBuilder().setStageIndex(1);
        LongStream.rangeClosed(1, WORKER_COUNT).forEach(checkpoint::addObjectIds);
        assertThat(countWorkersWithShardDeletion()).isZero();

        cluster.commitRecord(
                MetadataRecord.newBuilder()
                        .setJobId(ScriptedCluster.JOB_ID)
                        .setCheckpointSaved(checkpoint));

        assertThat(countWorkersWithShardDeletion()).isEqualTo(WORKER_COUNT);
    }

    private long countWorkersWithShardDeletion() {
        return cluster.messagesByWorkerId.values().stream()
                .filter(
                        messages ->
                                messages.stream()
                                        .map(LeaderMessage::getDeletedShardsList)
                                        .anyMatch(stages -> stages.contains(STAGE)))
                .count();
    }
}
